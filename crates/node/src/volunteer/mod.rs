//! The volunteer: serves one stage, signs for each hop, and keeps its tensors for the auditors.
//!
//! Links are served on the caller's runtime. The arithmetic and the disk each have one thread of
//! their own, so that neither a long hop nor a slow disk delays a ping or an opening.

mod conduct;
mod door;
mod download;
mod gate;
mod home;
mod membership;
mod segments;
mod sessions;
mod store;
mod worker;

use std::{
    collections::VecDeque,
    io,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Instant,
};

pub use conduct::{Arrival, Conduct, Honest};
use hearthmesh_engine::Backend;
use hearthmesh_model::Class;
use hearthmesh_protocol::{
    Address, Identity, Invitation, Pool, RequestId, SealKey, Stage,
    message::{Hello, Refusal, Welcome},
};
use hearthmesh_transport::{Endpoint, Listen, RelayPass, Wire};
pub use home::Home;
use parking_lot::Mutex;
use tokio::task::JoinSet;

use self::{door::Door, membership::Membership, sessions::Sessions, store::Store, worker::Queue};

/// Only the few stages before this one have a reason to dial it.
const LOBBY_SEATS: usize = 32;

/// What a volunteer needs. Start from [`Config::new`].
#[derive(Clone)]
pub struct Config {
    /// Its node key.
    pub identity: Identity,
    /// The pool that it joins.
    pub pool: Arc<Pool>,
    /// Its leave to join, which names its stage.
    pub invitation: Invitation,
    /// The class that it declares.
    pub class: Class,
    /// What computes its stage in that class. The caller has checked that it uses the pool's weights.
    pub backend: Arc<dyn Backend>,
    /// What computes it in `exact`, for the tickets that ask for that.
    pub exact: Arc<dyn Backend>,
    /// The speed of that, as a share of the speed of `backend`.
    pub exact_speed: f32,
    /// Where the stage before it delivers.
    pub listen: Listen,
    /// The address to give out, if not the one that it listens on.
    pub advertise: Option<Address>,
    /// A folder for its recent hops alone. With none they are kept in memory.
    pub hops_dir: Option<PathBuf>,
    /// The most that those hops may take.
    pub kept_bytes: u64,
    /// What it does with each hop and opening.
    pub conduct: Arc<dyn Conduct>,
    /// Delays and cuts, for tests.
    pub wire: Option<Arc<dyn Wire>>,
}

impl Config {
    /// An honest volunteer on a free loopback port, with no disk.
    pub fn new(
        identity: Identity,
        pool: Arc<Pool>,
        invitation: Invitation,
        class: Class,
        [backend, exact]: [Arc<dyn Backend>; 2],
    ) -> Self {
        Self {
            // Enough for every kept hop to be of the largest size.
            kept_bytes: (segments::HOPS_MAX * pool.max_message_bytes(2)) as u64,
            identity,
            pool,
            invitation,
            class,
            backend,
            exact,
            exact_speed: 1.0,
            listen: Listen::Tcp(([127, 0, 0, 1], 0).into()),
            advertise: None,
            hops_dir: None,
            conduct: Arc::new(Honest),
            wire: None,
        }
    }

    /// None unless it serves `class`: signing as another than it computes in would get it flagged.
    fn backend(&self, class: Class) -> Option<&dyn Backend> {
        let exact = (class == Class::Exact).then_some(&*self.exact);
        (class == self.class).then_some(&*self.backend).or(exact)
    }

    fn stage(&self) -> Stage {
        self.invitation.terms.stage
    }
}

/// A running volunteer. Dropping it stops it at once; see [`Volunteer::leave`].
pub struct Volunteer {
    node: Arc<Node>,
    _tasks: JoinSet<()>,
}

/// What a volunteer's tasks and threads share.
struct Node {
    config: Config,
    endpoint: Endpoint,
    membership: Membership,
    store: Store,
    sessions: Sessions,
    queue: Queue,
    hops_served: AtomicU64,
    started: Instant,
    backlog: Mutex<hearthmesh_dispatch::Backlog>,
    /// The latest steps that it passed on, each by the row at which it ends.
    passed_on: Mutex<VecDeque<(RequestId, u32)>>,
}

impl Node {
    /// Ends a session, if it is open, and frees its KV cache.
    fn close(&self, request: RequestId) {
        self.queue.free(self.sessions.close(request));
    }

    async fn close_idle_sessions(self: Arc<Self>) {
        loop {
            tokio::time::sleep(sessions::IDLE_MAX / 4).await;
            self.queue.free(self.sessions.close_idle());
        }
    }
}

impl Volunteer {
    /// Starts serving and dialling. It joins in the background; see [`Volunteer::joined`].
    pub async fn start(config: Config) -> io::Result<Self> {
        let invitation = config.invitation;
        let endpoint = Endpoint::bind(hearthmesh_transport::Config {
            relay: config.pool.relay.clone().map(|relay| RelayPass { relay, invitation }),
            wire: config.wire.clone(),
            frame_limit_bytes: config.pool.max_message_bytes(2),
            queue_bytes: worker::backlog_bytes(&config.pool),
            lobby_seats: LOBBY_SEATS,
            ..hearthmesh_transport::Config::new(config.identity.clone(), config.listen.clone())
        })
        .await?;
        let address = config.advertise.clone().or_else(|| endpoint.address());
        let hello = Hello {
            invitation,
            class: config.class,
            address: address.ok_or_else(|| io::Error::other("a volunteer must listen"))?,
            model: config.pool.model,
            seal_key: SealKey::of(&config.identity),
            sessions_max: config.backend.sessions_max(),
            exact_speed: config.exact_speed,
        };
        let (queue, inbox) = Queue::new(&config.pool);
        let node = Arc::new(Node {
            membership: Membership::new(hello, &config.pool),
            store: Store::open(
                config.hops_dir.clone(),
                config.kept_bytes,
                config.pool.gateways.len(),
            )?,
            sessions: Sessions::default(),
            queue,
            hops_served: AtomicU64::new(0),
            started: Instant::now(),
            backlog: Mutex::default(),
            passed_on: Mutex::default(),
            endpoint,
            config,
        });
        inbox.serve(Arc::downgrade(&node))?;
        node.endpoint.serve(Arc::new(Door::new(node.clone())));
        let mut tasks = membership::keep_links(&node);
        tasks.spawn(node.clone().close_idle_sessions());
        Ok(Self { _tasks: tasks, node })
    }

    /// Waits for the first gateway's final answer.
    pub async fn joined(&self) -> Result<Welcome, Refusal> {
        self.node.membership.answer(|_| true).await
    }

    /// Waits until a gateway turns this volunteer away for good. It still answers auditors.
    pub async fn refused(&self) -> Refusal {
        self.node.membership.answer(Result::is_err).await.expect_err("only a refusal was wanted")
    }

    /// How many hops it has passed on since it started.
    pub fn hops_served(&self) -> u64 {
        self.node.hops_served.load(Relaxed)
    }

    /// How many sessions it has a KV cache for now.
    pub fn open_sessions(&self) -> usize {
        self.node.sessions.count()
    }

    /// Asks for no more work, and serves until its last hop is audited. False if some gateway did
    /// not confirm that in time.
    pub async fn leave(&self) -> bool {
        let drained = self.node.membership.leave().await;
        self.node.store.flush().await;
        drained
    }

    /// Stops at once, and tells its peers so.
    pub async fn close(self) {
        self.node.endpoint.close().await;
    }
}

impl Drop for Volunteer {
    fn drop(&mut self) {
        // That drops the door, and with it the node, whose end stops the worker and the disk.
        self.node.endpoint.shut_down();
    }
}
