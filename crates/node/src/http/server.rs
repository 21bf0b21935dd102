//! An HTTP/1.1 server for clients that may be hostile.
//!
//! Everything that a connection costs, from its handshake to its last byte, is run in a [`Lane`] and
//! charged to whoever it works for. Which lane depends on what is known of it, see [`Lanes`].
//!
//! Invariant: no request is refused for another party's flood. Only one that has itself waited
//! [`WAIT_MAX`] for its turn is marked as [`Excess`].

use std::{
    convert::Infallible,
    hash::{BuildHasher, RandomState},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result};
use axum::{
    Router,
    http::{Method, Request, StatusCode, Uri},
    response::Response,
};
use hearthmesh_transport::{Lane, Party, Place};
use hyper::{body::Incoming, server::conn::http1, service::service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWrite, AsyncWriteExt},
    net::{TcpListener, TcpSocket, TcpStream},
    time::{Instant, sleep, timeout},
};
use tower_service::Service;

use super::{
    Certificate, Problem, bearer,
    crowd::{Activity, CONNECTIONS_MAX, Crowd},
    stall::Impatient,
};
use crate::{Trusted, operator::TokenKey};

/// How many may wait in [`keep_open`] at once, so that others are left to be closed.
pub const KEPT_OPEN_MAX: usize = CONNECTIONS_MAX / 4 * 3;
/// For a handshake, and for a request's head; so also how long an idle connection is kept.
const MAX_HEAD_WAIT: Duration = Duration::from_secs(30);
/// Each connection may hold a head of this size, and some proxies add long ones.
const MAX_HEAD_BYTES: usize = 32 << 10;
/// What is read at once.
const MAX_BUFFER_BYTES: usize = 128 << 10;
const MAX_LINGER: Duration = Duration::from_secs(2);
/// New connections are taken this many at a time, and then wait until those have been read.
const ACCEPTED_PER_TURN: usize = 64;
const WAIT_MAX: Duration = Duration::from_secs(2);
/// Of those that have waited too long. The rest are served, or refusals could take all the time.
const REFUSED_SHARE: f64 = 0.75;

/// Marks a request for which there is no time. A handler that would bring much work refuses it;
/// others answer as ever, so that an overloaded node can still be watched.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Excess;

/// The slices say how a thread with too much to do is shared.
struct Lanes {
    /// Connections before their first request, in the order of arrival.
    new: Lane,
    /// Requests with no token. Each address is a party.
    public: Lane,
    /// Users' requests, until they wait for the pool. Each user is a party.
    requests: Lane,
    /// The same from then on. Finishing work goes before beginning more.
    answers: Lane,
}

impl Lanes {
    fn start() -> Self {
        let [new, public, requests, answers] =
            [1_000, 250, 2_000, 8_000].map(|us| Lane::new(Duration::from_micros(us)));
        Self { new, public, requests, answers }
    }
}

/// Serves `router` at the node's HTTP address. Ends only if it cannot listen there.
pub async fn serve(node: &Trusted, router: Router) -> Result<()> {
    let listen = || {
        let socket = if node.http.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(node.http)?;
        socket.listen(CONNECTIONS_MAX as u32)
    };
    let listener = listen().with_context(|| {
        format!("cannot serve HTTP at {}; free that port, or give --http another", node.http)
    })?;
    tracing::info!(address = %node.http, tls = node.certificate.is_some(), "serving HTTP");

    // Giving the state now builds each route once, not for each request.
    let router = router.fallback(no_such_path).method_not_allowed_fallback(no_such_method);
    let (router, certificate) = (router.with_state(()), node.certificate.clone());
    let (tokens, lanes) = (TokenKey::new(&node.secret), Lanes::start());
    let site = Arc::new(Site { router, certificate, tokens, lanes });
    let place = site.lanes.new.place(0);
    place.clone().spawn(accept(listener, site, place)).await;
    Ok(())
}

/// What all connections share.
struct Site {
    router: Router,
    certificate: Option<Certificate>,
    tokens: TokenKey,
    lanes: Lanes,
}

#[derive(Clone)]
struct Connection {
    site: Arc<Site>,
    place: Place,
    address: Party,
    activity: Arc<Mutex<Activity>>,
}

async fn accept(listener: TcpListener, site: Arc<Site>, own_place: Place) {
    let (mut crowd, hasher) = (Crowd::default(), RandomState::new());
    loop {
        for _ in 0..ACCEPTED_PER_TURN {
            match listener.accept().await {
                Ok((stream, from)) => {
                    let activity =
                        Activity { user: None, waits_for_pool: false, at: Instant::now() };
                    let (activity, place) =
                        (Arc::new(Mutex::new(activity)), site.lanes.new.place(0));
                    let connection = Connection {
                        site: site.clone(),
                        place: place.clone(),
                        address: hasher.hash_one(from.ip()),
                        activity: activity.clone(),
                    };
                    let serve = CONNECTION.scope(connection.clone(), connection.greet(stream));
                    crowd.admit(activity, place.spawn(serve));
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    crowd.thin();
                    sleep(Duration::from_millis(50)).await;
                }
            }
        }
        own_place.queue_in(&site.lanes.new, 0).await;
    }
}

async fn no_such_path(uri: Uri) -> Problem {
    Problem::not_found(format_args!("nothing is at {:.80}", uri.path()))
}

/// For a path that has other methods.
pub async fn no_such_method(method: Method, uri: Uri) -> Problem {
    let message = format!("{:.80} does not take {:.16}", uri.path(), method.as_str());
    Problem::new(StatusCode::METHOD_NOT_ALLOWED, message)
}

tokio::task_local! {
    static CONNECTION: Connection;
}

/// Waits for the pool to do a user's `work`. Meanwhile the connection is the last to be closed for
/// room, and until its next request it goes ahead of work that has not begun.
pub async fn keep_open<T>(work: impl Future<Output = T>) -> T {
    let note = |waits_for_pool| {
        _ = CONNECTION.try_with(|Connection { site, place, activity, .. }| {
            let mut activity = activity.lock();
            *activity = Activity { waits_for_pool, at: Instant::now(), ..*activity };
            activity.user.inspect(|user| place.change(&site.lanes.answers, user.0));
        });
    };
    note(true);
    let outcome = work.await;
    note(false);
    outcome
}

impl Connection {
    async fn greet(self, stream: TcpStream) {
        _ = stream.set_nodelay(true);
        let stream = Impatient::new(stream);
        let Some(Certificate(acceptor)) = &self.site.certificate else {
            return self.converse(stream).await;
        };
        if let Ok(Ok(stream)) = timeout(MAX_HEAD_WAIT, acceptor.accept(stream)).await {
            self.converse(stream).await;
        }
    }

    async fn converse(&self, stream: impl AsyncRead + AsyncWrite + Unpin) {
        let connection = http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(MAX_HEAD_WAIT)
            .max_header_size(MAX_HEAD_BYTES)
            .max_buf_size(MAX_BUFFER_BYTES)
            .serve_connection(TokioIo::new(stream), service_fn(|request| self.respond(request)));
        let Ok(parts) = connection.without_shutdown().await else { return };

        // Closing with a refused body unread would reset the connection, and a client that is still
        // sending would never see why it was refused.
        let mut stream = parts.io.into_inner();
        let linger = async {
            stream.shutdown().await?;
            tokio::io::copy(&mut stream, &mut tokio::io::sink()).await
        };
        _ = timeout(MAX_LINGER, linger).await;
    }

    async fn respond(&self, mut request: Request<Incoming>) -> Result<Response, Infallible> {
        let Site { router, tokens, lanes, .. } = &*self.site;
        // A revoked token is its handler's to refuse. Here it only says whom to charge.
        let user = bearer(request.headers(), tokens, |_| false).ok().map(|grant| grant.user_id());
        let at = Instant::now();
        *self.activity.lock() = Activity { user, waits_for_pool: false, at };
        match user {
            Some(user) => self.place.queue_in(&lanes.requests, user.0).await,
            None => self.place.queue_in(&lanes.public, self.address).await,
        }
        if at.elapsed() > WAIT_MAX && rand::random_bool(REFUSED_SHARE) {
            request.extensions_mut().insert(Excess);
        }
        router.clone().call(request).await
    }
}
