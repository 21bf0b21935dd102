//! An HTTP/1.1 server for clients that may be hostile.
//!
//! Everything that a connection costs, from its handshake to its last byte, is run in a [`Lane`] and
//! charged to whoever it works for. Which lane depends on what is known of it, see [`Site`].
//!
//! Invariant: no request is refused for another party's flood. Only one that has itself waited
//! too long for its turn, in an [`Overload`] or beyond [`OVERDUE_AFTER`], is marked as [`Excess`].

mod overload;
mod patience;
mod plain;

use std::{
    convert::Infallible,
    net::SocketAddr,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{self, Poll, ready},
    time::Duration,
};

use anyhow::{Context, Result};
use axum::{
    Router,
    http::{HeaderValue, Method, Request, StatusCode, Uri, header},
    response::Response,
};
use futures::{TryStreamExt, stream};
use hearthmesh_transport::{Lane, Party, Seat, admit, listen, party_at};
use hyper::{
    body::{Body, Bytes, Frame, Incoming, SizeHint},
    server::conn::http1,
    service::service_fn,
};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWrite, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    time::{Instant, timeout},
};
use tower_service::Service;

use self::{overload::Overload, patience::Patient};
use super::{
    Certificate, Problem, bearer,
    capacity::connections_max,
    timer::{Wakeful, wait_until},
};
use crate::{Keyring, Trusted};

/// For a handshake, and for a request's head; so also how long an idle connection is kept.
const MAX_HEAD_WAIT: Duration = Duration::from_secs(30);
/// Some proxies add long heads. Anybody can make every connection hold this much, so no more is read
/// or queued at once either.
const MAX_HEAD_BYTES: usize = 32 << 10;
const MAX_LINGER: Duration = Duration::from_secs(2);
/// The first byte of TLS, with which no request of HTTP begins.
const TLS_HANDSHAKE: u8 = 22;
/// Of those that have waited too long. The rest are served, or refusals could take all the time.
const REFUSED_SHARE: f64 = 0.75;
/// A request that has had no turn by then is refused, in time that is set aside for that. Each connection can
/// have one such in that long, which bounds the cost.
const OVERDUE_AFTER: Duration = Duration::from_secs(10);

/// Marks a request for which there is no time. A handler that would bring much work refuses it;
/// others answer as ever, so that an overloaded node can still be watched.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Excess;

/// Marks a request that did not come over TLS.
#[derive(Clone, Copy, Debug)]
struct Plain;

/// What all connections share.
struct Site {
    router: Router,
    certificate: Option<Certificate>,
    keyring: Arc<Keyring>,
    /// The lane of requests with no token. Each address is a party.
    public: Lane,
    /// That of users' requests, until they wait for the pool. Each user is a party.
    requests: Lane,
    /// That of those which have waited there for too long.
    overdue: Lane,
    /// That of users' requests from then on. Finishing work goes before beginning more.
    answers: Lane,
    /// That of streams that have begun. Each is a party, since admission has decided how many a user may have.
    streams: Lane,
    overload: Mutex<Overload>,
}

#[derive(Clone)]
struct Connection {
    site: Arc<Site>,
    seat: Seat,
    address: Party,
    is_streaming: Arc<AtomicBool>,
    /// The pool has worked for its present request.
    is_answer: Arc<AtomicBool>,
}

pub(super) fn bind(address: SocketAddr) -> Result<TcpListener> {
    listen(address).with_context(|| {
        format!("cannot serve HTTP at {address}; free that port, or give --http another")
    })
}

pub(super) async fn serve_on(listener: TcpListener, node: &Trusted, router: Router) -> Result<()> {
    let (tls, connections) =
        (node.certificate.as_ref().is_some_and(|it| !it.is_optional()), connections_max());
    tracing::info!(address = %node.http, tls, connections, "serving HTTP");
    let router = plain::guard(router, node);
    serve_site(listener, router, node.certificate.clone(), node.keyring.clone(), connections).await;
    Ok(())
}

pub(super) async fn serve_site(
    listener: TcpListener,
    router: Router,
    certificate: Option<Certificate>,
    keyring: Arc<Keyring>,
    connections: usize,
) {
    // Giving the state now builds each route once, not for each request.
    let router = router.fallback(no_such_path).method_not_allowed_fallback(no_such_method);
    let router = router.with_state(());
    // The slices say how a thread with too much to do is shared.
    let [new, public, overdue, answers, streams] =
        [1_000, 250, 8_000, 8_000, 8_000].map(|us| Lane::new(Duration::from_micros(us)));
    let requests = Lane::passing_on(Duration::from_micros(2_000), OVERDUE_AFTER, overdue.clone());
    let site = Arc::new(Site {
        router,
        certificate,
        keyring,
        public,
        requests,
        overdue,
        answers,
        streams,
        overload: Mutex::default(),
    });
    let arrivals = stream::poll_fn(|cx| listener.poll_accept(cx).map(Some));
    let arrivals = arrivals.map_ok(|arrival| (Some(party_at(arrival.1.ip())), arrival));
    admit((connections, new), arrivals, |(stream, from), seat| {
        let connection = Connection {
            site: site.clone(),
            seat,
            address: party_at(from.ip()),
            is_streaming: Arc::default(),
            is_answer: Arc::default(),
        };
        CONNECTION.scope(connection.clone(), connection.greet(stream))
    })
    .await;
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
    let note = |waits| {
        _ = CONNECTION.try_with(|it| {
            it.is_answer.store(true, Relaxed);
            let Site { answers, streams, .. } = &*it.site;
            it.seat
                .set_served(waits, if it.is_streaming.load(Relaxed) { streams } else { answers });
        })
    };
    note(true);
    let outcome = work.await;
    note(false);
    outcome
}

/// The present request has had its first token.
pub fn note_streaming() {
    _ = CONNECTION.try_with(|it| {
        it.is_streaming.store(true, Relaxed);
        it.seat.take_own_turns();
    });
}

impl Connection {
    async fn greet(self, stream: TcpStream) {
        _ = stream.set_nodelay(true);
        let deadline = std::time::Instant::now() + MAX_HEAD_WAIT;
        let (mut certificate, mut first) = (self.site.certificate.as_ref(), [0]);
        if certificate.is_some_and(Certificate::is_optional) {
            tokio::select! {
                biased;
                _ = stream.peek(&mut first) => certificate.take_if(|_| first != [TLS_HANDSHAKE]),
                () = wait_until(deadline) => return,
            };
        }
        let mut stream = Patient::new(stream, self.is_answer.clone());
        if let Some(certificate) = certificate {
            let greeted = tokio::select! {
                greeted = certificate.accept(&mut stream) => greeted,
                () = wait_until(deadline) => return,
            };
            let Ok(encrypted) = greeted else { return };
            self.converse(encrypted, false).await;
        } else {
            self.converse(&mut stream, true).await;
        }
        stream.close().await;
    }

    async fn converse(&self, stream: impl AsyncRead + AsyncWrite + Unpin, is_plain: bool) {
        let connection = http1::Builder::new()
            .timer(Wakeful)
            .header_read_timeout(MAX_HEAD_WAIT)
            .max_header_size(MAX_HEAD_BYTES)
            .max_buf_size(MAX_HEAD_BYTES)
            .serve_connection(
                TokioIo::new(stream),
                service_fn(|request| self.respond(request, is_plain)),
            );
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

    async fn respond(
        &self,
        mut request: Request<Incoming>,
        is_plain: bool,
    ) -> Result<Response, Infallible> {
        let Site { router, keyring, public, requests, overdue, overload, .. } = &*self.site;
        self.is_streaming.store(false, Relaxed);
        self.is_answer.store(false, Relaxed);
        // A bad token is its handler's to refuse. Here it only says whom to charge.
        let user = bearer(request.headers(), keyring).ok().map(|it| it.user_id().0);
        let (lane, at) = (if user.is_some() { requests } else { public }, Instant::now());
        self.seat.queue_in(lane, user.unwrap_or(self.address), user).await;
        let now = Instant::now();
        let (is_late, is_overdue) =
            (overload.lock().handle_turn(at, now), user.is_some() && now > at + OVERDUE_AFTER);
        if is_overdue {
            self.seat.set_served(false, overdue);
        }
        if is_overdue || is_late && rand::random_bool(REFUSED_SHARE) {
            request.extensions_mut().insert(Excess);
        }
        if is_plain {
            request.extensions_mut().insert(Plain);
        }
        let is_read = Arc::new(AtomicBool::new(request.body().is_end_stream()));
        let request = request.map(|body| WatchedBody { body, is_read: is_read.clone() });
        let mut response = router.clone().call(request).await?;
        // An unread body ends the connection. Unless it is told, a client would lose its next request.
        if !is_read.load(Relaxed) {
            response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
        }
        Ok(response)
    }
}

/// A request's body, which notes when it has been read to its end.
struct WatchedBody {
    body: Incoming,
    is_read: Arc<AtomicBool>,
}

impl Body for WatchedBody {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut task::Context<'_>,
    ) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        let frame = ready!(Pin::new(&mut self.body).poll_frame(context));
        self.is_read.store(frame.is_none() || self.body.is_end_stream(), Relaxed);
        Poll::Ready(frame)
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}
