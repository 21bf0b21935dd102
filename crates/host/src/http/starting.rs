//! A trusted node's HTTP port while it reads its disk, which may hang.

use std::{net::SocketAddr, sync::Arc, thread, time::Duration};

use anyhow::Result;
use axum::{Router, routing::any};
use hearthmesh_protocol::Identity;
use tokio::{net::TcpListener, runtime::Builder, sync::oneshot, time::sleep};

use super::{
    Certificate, Problem,
    server::{bind, serve_on, serve_site},
};
use crate::{Keyring, Trusted};

/// So long connections wait for the node itself.
const START_WAIT: Duration = Duration::from_secs(8);
const CONNECTIONS_MAX: usize = 256;
const STARTING: &str = "this node is still reading its disk; try another, or again shortly";

/// A port that is taken before there is anything to serve. If that lasts, each request gets a 503.
pub struct ReservedPort {
    listener: std::net::TcpListener,
    /// Dropping it ends those refusals.
    refusing: oneshot::Sender<()>,
}

impl ReservedPort {
    /// Needs no runtime.
    pub fn take(address: SocketAddr, certificate: Option<Certificate>) -> Result<Self> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let listener = runtime.block_on(async { anyhow::Ok(bind(address)?.into_std()?) })?;
        let (shared, (refusing, is_over)) = (listener.try_clone()?, oneshot::channel());
        let refuse = async move {
            sleep(START_WAIT).await;
            let Ok(listener) = TcpListener::from_std(shared) else { return };
            let refusal = any(async || Problem::unavailable(STARTING));
            let router = Router::new().route("/", refusal.clone()).route("/{*path}", refusal);
            let nobody = Keyring::new(Arc::default(), None);
            serve_site(listener, router, certificate, nobody, CONNECTIONS_MAX).await;
        };
        let until_over = async move {
            tokio::select! {
                _ = is_over => {}
                () = refuse => {}
            }
        };
        thread::Builder::new()
            .name("starting".into())
            .spawn(move || runtime.block_on(until_over))?;
        Ok(Self { listener, refusing })
    }
}

/// Serves `router` for a node that has only its `identity` and a `keyring`. Fails at once, or never ends.
pub async fn serve_by_key(
    address: SocketAddr,
    (identity, keyring): (&Identity, Arc<Keyring>),
    router: Router,
) -> Result<()> {
    let certificate = Some(Certificate::of_node(identity)?);
    serve_site(bind(address)?, router, certificate, keyring, CONNECTIONS_MAX).await;
    Ok(())
}

/// Serves `router` on the node's HTTP `port`, for ever.
pub async fn serve(port: ReservedPort, node: &Trusted, router: Router) -> Result<()> {
    drop(port.refusing);
    serve_on(TcpListener::from_std(port.listener)?, node, router).await
}
