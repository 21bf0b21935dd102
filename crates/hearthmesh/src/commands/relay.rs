//! `hearthmesh relay`: lets volunteers behind NATs reach each other.

use std::{net::SocketAddr, path::PathBuf, time::Duration};

use anyhow::{Context, Result, ensure};
use hearthmesh_node::operator::read_secret;
use hearthmesh_protocol::Identity;
use hearthmesh_transport::RelayServer;

use super::{Outcome, run_node};
use crate::settings::{PoolArgs, socket_for};

const REPORT_EVERY: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pool: PoolArgs,
    /// The relay's key file [default: keys/relay.key, beside the pool file]
    #[arg(long, env = "HEARTHMESH_KEY_FILE", value_name = "FILE")]
    key: Option<PathBuf>,
    /// Where to take TCP and UDP [default: the port of its `address` in the pool file]
    #[arg(long, env = "HEARTHMESH_LISTEN", value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
}

pub fn run(args: Args) -> Result<Outcome> {
    let pool = args.pool.load()?;
    let relay = pool.relay.context("the pool file has no [relay]; see `init --relay`")?;
    let path = args.key.unwrap_or_else(|| args.pool.dir().relay_key_file());
    let identity = Identity::from_seed(read_secret(&path).context("give --key the relay's key")?);
    ensure!(identity.public_key() == relay.key, "{} is not this relay's key", path.display());
    let listen = args.listen.or_else(|| socket_for(&relay.address)).with_context(|| {
        format!("the relay's address `{}` in the pool file must be `host:port`", relay.address)
    })?;
    run_node(std::thread::available_parallelism()?.get(), async {
        let server = RelayServer::start(&identity, listen, pool.authority).await;
        let server = server.with_context(|| format!("cannot listen on {listen}"))?;
        loop {
            tracing::info!(carried_bytes = server.carried_bytes(), "relaying on {listen}");
            tokio::time::sleep(REPORT_EVERY).await;
        }
    })
}
