//! `hearthmesh relay`: lets volunteers behind NATs reach each other.

use std::{
    net::{SocketAddr, UdpSocket},
    path::PathBuf,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use hearthmesh_host::{
    Keyring, Revocations,
    http::{Monitored, Registry, monitoring, publish, serve_by_key},
    operator::read_secret,
};
use hearthmesh_protocol::{Identity, Pool, Relay};
use hearthmesh_transport::{Config, Endpoint, Listen, RelayServer};

use super::{Outcome, run_node};
use crate::settings::{PoolArgs, socket_for};

/// As from the other roles' links to their HTTP.
const HTTP_PORT_ABOVE: u16 = 1_000;
const REPORT_EVERY: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pool: PoolArgs,
    /// The relay's key file [default: keys/relay.key, beside the pool file]
    #[arg(long, env = "HEARTHMESH_KEY_FILE", value_name = "FILE")]
    key: Option<PathBuf>,
    /// Where to take TCP and UDP [default: the port that the pool file has for this machine]
    #[arg(long, env = "HEARTHMESH_LISTEN", value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// Where to serve /healthz, /readyz and /metrics [default: 1,000 ports above that]
    #[arg(long, env = "HEARTHMESH_HTTP", value_name = "IP:PORT")]
    http: Option<SocketAddr>,
}

/// What the operator's monitoring sees.
struct Watched {
    server: RelayServer,
    endpoint: Endpoint,
    keyring: Arc<Keyring>,
}

impl Monitored for Watched {
    fn trouble(&self) -> Option<&'static str> {
        (self.keyring.register().version == 0)
            .then_some("this relay has yet to hear from the verifiers")
    }

    fn metrics(&self, registry: &mut Registry) {
        let own = [
            ("relay_volunteers", "Volunteers that are connected", self.server.volunteers() as u64),
            ("relay_bytes_total", "Bytes carried between volunteers", self.server.carried_bytes()),
        ];
        publish(registry, self.endpoint.traffic(), &own);
    }
}

/// The first of its addresses that is this machine's and is free, or else the first of all.
fn own_address(relay: &Relay) -> &String {
    relay
        .addresses()
        .find(|it| relay.other_addresses.is_empty() || UdpSocket::bind(it).is_ok())
        .unwrap_or(&relay.address)
}

pub fn run(args: Args) -> Result<Outcome> {
    let pool = Arc::new(args.pool.load()?);
    let relay = pool.relay.as_ref().context("the pool file has no [relay]; see `init --relay`")?;
    let path = args.key.unwrap_or_else(|| args.pool.dir().relay_key_file());
    let identity = Identity::from_seed(read_secret(&path).context("give --key the relay's key")?);
    ensure!(identity.public_key() == relay.key, "{} is not this relay's key", path.display());
    let revoked = path.with_extension("revoked");
    let revocations = Revocations::open(revoked.clone(), &pool)
        .with_context(|| format!("cannot read {}", revoked.display()))?;
    let keyring =
        Keyring::with_revocations(pool.clone(), Some(args.pool.pool.clone()), revocations);
    let address = own_address(relay);
    let listen = args.listen.or_else(|| socket_for(address)).with_context(|| {
        format!("the relay's address `{address}` in the pool file must be `host:port`")
    })?;
    let has_moved = |pool: &Pool| {
        let own = pool.relay.as_ref().filter(|it| it.key == relay.key && args.listen.is_none());
        own.is_some_and(|it| it.addresses().all(|it| socket_for(it).is_some_and(|it| it != listen)))
    };
    // A start then finds its new key file, or says that it lacks that.
    let is_replaced = |pool: &Pool| pool.relay.as_ref().is_some_and(|it| it.key != relay.key);
    let outdated = async {
        keyring.until(|pool| has_moved(pool) || is_replaced(pool)).await;
        keyring.until_saved().await;
    };
    let serve = async {
        let keys = keyring.clone();
        let door = Box::new(move |it: &_, key| keys.admit(it, Some(key)).map(drop));
        let server = RelayServer::start(&identity, listen, door).await;
        let server = server.with_context(|| format!("cannot listen on {listen}"))?;
        let endpoint = Endpoint::bind(Config::new(identity.clone(), Listen::Nowhere)).await?;
        let watched = Arc::new(Watched { server, endpoint, keyring: keyring.clone() });
        let Watched { server, endpoint, .. } = &*watched;
        let http = async {
            let usual = (listen.ip(), listen.port().wrapping_add(HTTP_PORT_ABOVE)).into();
            let router = monitoring(&keyring, watched.clone());
            let served =
                serve_by_key(args.http.unwrap_or(usual), (&identity, keyring.clone()), router)
                    .await;
            match served {
                // Its port was nobody's choice, and volunteers need the relay more than the operator needs that.
                Err(error) if args.http.is_none() => tracing::warn!("{error:#}"),
                served => return served,
            }
            std::future::pending().await
        };
        let report = async {
            loop {
                tracing::info!(carried_bytes = server.carried_bytes(), "relaying on {listen}");
                tokio::time::sleep(REPORT_EVERY).await;
                // An unused invitation expires with no change to the register.
                server.review();
            }
        };
        tokio::select! {
            never = keyring.keep_members(path.with_extension("members")) => never,
            never = report => never,
            failed = http => failed,
            never = keyring.follow_verifiers(endpoint, || server.review()) => never,
        }
    };
    run_node(std::thread::available_parallelism()?.get(), None, serve, outdated)
}
