//! An HTTP/1.1 server for clients that may be hostile.
//!
//! Invariant: at most [`MAX_CONNECTIONS`] are open. When that many are, those that have gone
//! longest without a request are closed, so that idle sockets cannot keep a real client out. One
//! that waits in [`keep_open`] is not idle: closing those would waste all work under an overload.

use std::{
    collections::HashMap,
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Context, Result};
use axum::{
    Router,
    http::{Method, Request, StatusCode, Uri},
    response::Response,
};
use hyper::{body::Incoming, server::conn::http1, service::service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::{
    io::{AsyncRead, AsyncWrite, AsyncWriteExt},
    net::{TcpListener, TcpSocket, TcpStream},
    task::{AbortHandle, Id, JoinSet, yield_now},
    time::{Instant, sleep, timeout},
};
use tower_service::Service;

use super::{Certificate, Problem, line::Line, stall::Impatient};
use crate::Trusted;

const MAX_CONNECTIONS: usize = 8192;
/// How many may wait in [`keep_open`] at once, so that others are left to be closed.
pub const KEPT_OPEN_MAX: usize = MAX_CONNECTIONS / 4 * 3;
/// For a handshake, and for a request's head; so also how long an idle connection is kept.
const MAX_HEAD_WAIT: Duration = Duration::from_secs(30);
/// Bounds a request's head, and what is read at once.
const MAX_BUFFER_BYTES: usize = 128 << 10;
const MAX_LINGER: Duration = Duration::from_secs(2);
/// New connections are taken this many at a time, between the runtime's other tasks.
const ACCEPTED_PER_ROUND: usize = 32;
/// Soon each will cost another client its connection, and that one will only dial again.
const ACCEPTED_PER_CROWDED_ROUND: usize = 4;

/// Serves `router` at the node's HTTP address. Ends only if it cannot listen there.
pub async fn serve(node: &Trusted, router: Router) -> Result<()> {
    let listen = || {
        let socket = if node.http.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(node.http)?;
        socket.listen(MAX_CONNECTIONS as u32)
    };
    let listener = listen().with_context(|| {
        format!("cannot serve HTTP at {}; free that port, or give --http another", node.http)
    })?;
    tracing::info!(address = %node.http, tls = node.certificate.is_some(), "serving HTTP");

    // Giving the state now builds each route once, not for each request.
    let router = router.fallback(no_such_path).method_not_allowed_fallback(no_such_method);
    let (router, certificate) = (router.with_state(()), node.certificate.clone());
    let site = Arc::new(Site { router, certificate, line: Line::default() });
    // As tasks they take turns with all others. A runtime's main future would go ahead of those.
    let mut tasks = JoinSet::new();
    tasks.spawn(accept(listener, site.clone()));
    tasks.spawn(async move { site.line.keep_moving().await });
    tasks.join_all().await;
    Ok(())
}

/// What all connections share.
struct Site {
    router: Router,
    certificate: Option<Certificate>,
    line: Line,
}

async fn accept(listener: TcpListener, site: Arc<Site>) {
    let (mut crowd, started) = (Crowd::default(), Instant::now());
    loop {
        let is_crowded = crowd.open.len() > KEPT_OPEN_MAX;
        for _ in 0..if is_crowded { ACCEPTED_PER_CROWDED_ROUND } else { ACCEPTED_PER_ROUND } {
            match listener.accept().await {
                Ok((stream, _)) => {
                    let activity = Activity::new(started);
                    crowd.admit(activity.clone(), greet(stream, site.clone(), activity));
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    crowd.thin();
                    sleep(Duration::from_millis(50)).await;
                }
            }
        }
        yield_now().await;
    }
}

async fn no_such_path(uri: Uri) -> Problem {
    Problem::not_found(format_args!("nothing is at {:.80}", uri.path()))
}

async fn no_such_method(method: Method, uri: Uri) -> Problem {
    let message = format!("{:.80} does not take {:.16}", uri.path(), method.as_str());
    Problem::new(StatusCode::METHOD_NOT_ALLOWED, message)
}

tokio::task_local! {
    static CONNECTION: Activity;
}

/// Does a handler's `work`, during which its connection is the last to be closed for room.
pub async fn keep_open<T>(work: impl Future<Output = T>) -> T {
    _ = CONNECTION.try_with(|activity| activity.last_ms.store(u64::MAX, Relaxed));
    let outcome = work.await;
    _ = CONNECTION.try_with(Activity::note);
    outcome
}

/// When a connection last began a request, or ended its wait in [`keep_open`].
#[derive(Clone)]
struct Activity {
    since: Instant,
    last_ms: Arc<AtomicU64>,
}

impl Activity {
    fn new(since: Instant) -> Self {
        let activity = Self { since, last_ms: Arc::default() };
        activity.note();
        activity
    }

    fn note(&self) {
        self.last_ms.store(self.since.elapsed().as_millis() as u64, Relaxed);
    }
}

/// The open connections.
#[derive(Default)]
struct Crowd {
    tasks: JoinSet<()>,
    open: HashMap<Id, (Activity, AbortHandle)>,
}

impl Crowd {
    fn admit(&mut self, activity: Activity, task: impl Future<Output = ()> + Send + 'static) {
        self.forget_ended();
        if self.open.len() >= MAX_CONNECTIONS {
            self.thin();
        }
        let task = self.tasks.spawn(CONNECTION.scope(activity.clone(), task));
        self.open.insert(task.id(), (activity, task));
    }

    fn forget_ended(&mut self) {
        while let Some(ended) = self.tasks.try_join_next_with_id() {
            self.open.remove(&ended.map_or_else(|error| error.id(), |(id, ())| id));
        }
    }

    /// Closes the idlest sixteenth, so that one sort pays for many arrivals.
    fn thin(&mut self) {
        self.forget_ended();
        let ages =
            self.open.iter().map(|(id, (activity, _))| (activity.last_ms.load(Relaxed), *id));
        let mut ages: Vec<_> = ages.collect();
        ages.sort_unstable_by_key(|(last_ms, _)| *last_ms);
        for (_, id) in &ages[..ages.len() / 16] {
            self.open.remove(id).inspect(|(_, task)| task.abort());
        }
    }
}

async fn greet(stream: TcpStream, site: Arc<Site>, activity: Activity) {
    _ = stream.set_nodelay(true);
    let stream = Impatient::new(stream);
    let Some(Certificate(acceptor)) = &site.certificate else {
        return converse(stream, site, activity).await;
    };
    if let Ok(Ok(stream)) = timeout(MAX_HEAD_WAIT, acceptor.accept(stream)).await {
        converse(stream, site, activity).await;
    }
}

async fn converse(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    site: Arc<Site>,
    activity: Activity,
) {
    let service = service_fn(move |request| {
        activity.note();
        respond(request, site.clone())
    });
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(MAX_HEAD_WAIT)
        .max_buf_size(MAX_BUFFER_BYTES)
        .serve_connection(TokioIo::new(stream), service);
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

async fn respond(mut request: Request<Incoming>, site: Arc<Site>) -> Result<Response, Infallible> {
    if let Err(excess) = site.line.turn().await {
        request.extensions_mut().insert(excess);
    }
    site.router.clone().call(request).await
}
