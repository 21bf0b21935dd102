//! The volunteer: serves one stage, signs for each hop, and keeps its tensors for the auditors.
//!
//! Links are served on the caller's runtime. The arithmetic and the disk each have one thread of
//! their own, so that neither a long hop nor a slow disk delays a ping or an opening.

mod conduct;
mod download;
mod giving;
mod handler;
mod home;
mod lessons;
mod machine;
mod membership;
mod next_model;
mod placing;
mod prefixes;
mod ram_folder;
mod redo;
mod segments;
mod sessions;
mod setback;
mod store;
mod tickets;
mod upload;
mod worker;

use std::{
    collections::VecDeque,
    io,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use bytes::Bytes;
pub use conduct::{Arrival, Conduct, Honest};
use futures::future::try_join_all;
pub use giving::Giving;
use hearthmesh_engine::{Backend, Booking};
use hearthmesh_host::{Keyring, operator::Role};
use hearthmesh_model::{Class, Element, Embedding, Model, Tensor};
use hearthmesh_protocol::{
    Address, Cell, Identity, Invitation, MacKey, Pool, PublicKey, Relay, RequestId, STEP_ROWS_MAX,
    SignedHop, Stage, Ticket, digest_of, encode,
    message::{Hello, Refusal, Return, ToGateway, Welcome},
};
use hearthmesh_transport::{Endpoint, Link, Listen, RelayPass, Scope, Wire};
pub use home::{Home, fetch_stage};
pub use machine::Machine;
pub use membership::UNREACHABLE;
use parking_lot::Mutex;
pub use placing::Placing;
pub use ram_folder::RamFolder;
pub use setback::Setback;
use tokio::task::JoinSet;
pub use worker::NICENESS;

use self::{
    handler::LinkHandler, membership::Membership, sessions::Sessions, store::Store, upload::Upload,
    worker::Queue,
};

/// Only the few stages before this one have a reason to dial it.
const STRANGER_SEATS: usize = 32;
/// Leaves room for a pool file.
const FRAME_BYTES_MIN: usize = 1 << 20;
const HEARD_WITHIN: Duration = Duration::from_secs(2);
const LOOK_AT_RELAY_EVERY: Duration = Duration::from_secs(2);
const STATUS_EVERY_S: u64 = 5;
/// Volunteers start afresh within this time of hearing that their cell has a further gateway.
const RESTARTS_SPREAD: Duration = Duration::from_secs(20);

/// What a volunteer needs. Start from [`Config::new`].
#[derive(Clone)]
pub struct Config {
    /// Its node key.
    pub identity: Identity,
    /// The pool that it joins.
    pub pool: Arc<Pool>,
    /// Where later editions of the pool file are kept, if anywhere.
    pub pool_file: Option<PathBuf>,
    /// The address that it joined through, which may outlast those in its pool file.
    pub join_url: Option<String>,
    /// Where the verifiers' signed word that it has joined is kept, if anywhere.
    pub binding_file: Option<PathBuf>,
    /// Its leave to join, which names its stage.
    pub invitation: Invitation,
    /// The class that it declares.
    pub class: Class,
    /// What computes its stage in that class. The caller has checked that it uses the pool's weights.
    pub backend: Arc<dyn Backend>,
    /// What computes it in `exact`, for the tickets that ask for that.
    pub exact: Arc<dyn Backend>,
    /// How that gives its rows.
    pub exact_element: Element,
    /// With it, a first stage is sent token ids in place of rows.
    pub embedding: Option<Arc<Embedding>>,
    /// How the pool counts sessions' KV caches.
    pub booking: Booking,
    /// The speed of that, as a share of the speed of `backend`.
    pub exact_speed: f32,
    /// See `Model::slow_row_time`. Sessions and tickets last longer on a large model.
    pub slow_row_time: Duration,
    /// The largest job that it takes. Anybody may send one before it is known who they are.
    pub job_bytes: usize,
    /// Where the stage before it delivers.
    pub listen: Listen,
    /// The address to give out, if not the one that it listens on.
    pub advertise: Option<Address>,
    /// The most private addresses at which it dials the next stage.
    pub scope: Scope,
    /// What it shares with any other stages of this process.
    pub machine: Machine,
    /// The most that its machine sends, packets' headers included.
    pub upload_bytes_per_s: Option<f64>,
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
    /// What a step may take beyond the usual: its own passage, behind that of a few chunks.
    fn slack(&self) -> Duration {
        self.slow_row_time * 4 * STEP_ROWS_MAX
    }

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
            job_bytes: pool.max_message_bytes(1),
            identity,
            pool,
            pool_file: None,
            join_url: None,
            binding_file: None,
            invitation,
            class,
            backend,
            exact,
            exact_element: Element::F32,
            embedding: None,
            booking: Booking::Doubling,
            exact_speed: 1.0,
            slow_row_time: Duration::ZERO,
            listen: Listen::Tcp(([127, 0, 0, 1], 0).into()),
            advertise: None,
            scope: Scope::Machine,
            machine: Machine::default(),
            upload_bytes_per_s: None,
            hops_dir: None,
            conduct: Arc::new(Honest),
            wire: None,
        }
    }

    /// With all that follows from the pool's `model`. Blocks, while a first stage loads the embedding. It
    /// can serve without that, as from a folder that has only its own stage.
    pub fn for_model(self, model: &Model) -> Self {
        let language = model.language().filter(|_| self.stage() == Stage::FIRST);
        let embedding = language.and_then(|it| {
            it.embedding()
                .inspect_err(|error| tracing::warn!("{error}; it will be sent rows, not tokens"))
                .ok()?
        });
        Self {
            exact_element: model.exact_element(),
            embedding: embedding.cloned(),
            booking: Booking::of(model),
            slow_row_time: model.slow_row_time(),
            job_bytes: self.pool.max_job_bytes(model),
            ..self
        }
    }

    /// How it passes on the rows that it computes in `class`.
    fn element(&self, class: Class) -> Element {
        if class == Class::Exact { self.exact_element } else { class.element() }
    }

    /// One hash runs over all of a session's steps, so each `output` is stored alike.
    fn stored(&self, class: Class, output: Tensor) -> Tensor {
        let element = self.element(class);
        if output.element() == element { output } else { Tensor::round(&output.unpack(), element) }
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

/// A volunteer's node key, from the `seed` in its key file. The pool binds a key to one invitation,
/// so each has its own.
pub fn identity(seed: [u8; 32], invitation_serial: u64) -> Identity {
    Identity::from_seed(digest_of("hearthmesh volunteer key", &(seed, invitation_serial)))
}

/// A running volunteer. Dropping it stops it at once; see [`Volunteer::leave`].
pub struct Volunteer {
    node: Arc<Node>,
    _tasks: JoinSet<()>,
}

/// What a volunteer's tasks and threads share.
struct Node {
    config: Config,
    keyring: Arc<Keyring>,
    endpoint: Endpoint,
    membership: Membership,
    store: Store,
    sessions: Sessions,
    lessons: lessons::Lessons,
    /// Held while a lost hop is computed again.
    redoing: tokio::sync::Mutex<()>,
    queue: Queue,
    hops_served: AtomicU64,
    rows_served: AtomicU64,
    upload: Arc<Upload>,
    started: Instant,
    backlog: Mutex<hearthmesh_dispatch::Backlog>,
    /// The latest steps that it passed on, each by the row at which it ends.
    passed_on: Mutex<VecDeque<(RequestId, u32)>>,
}

impl Node {
    fn cell(&self) -> Cell {
        self.config.invitation.terms.cell()
    }

    /// Where `key` sits among the nodes of `role`. Those of other cells are strangers here.
    fn seat(&self, role: Role, key: PublicKey) -> Option<usize> {
        self.keyring.seat_in(self.cell(), role, key)
    }

    /// The key of the gateway in this seat, and the one for the MACs that the two share.
    fn gateway(&self, seat: u16) -> Option<(PublicKey, MacKey)> {
        let key = self.keyring.pool().gateways.get(usize::from(seat))?.key;
        self.seat(Role::Gateway, key).map(|_| (key, MacKey::of(&self.config.identity, key)))
    }

    /// Returns a step to the gateway of its checked ticket. With no link, the gateway's timeout has to do.
    fn give_back(&self, ticket: &Ticket, signed_hops: Vec<SignedHop>, output: Tensor) {
        let (request, priority) = (ticket.request, upload::priority(ticket, &output));
        if let Some(link) = self.membership.link(ticket) {
            let message = encode(&ToGateway::Return(Return { request, signed_hops, output }));
            _ = self.upload.pacer.send(&link, message, request.0, priority);
        }
    }

    /// Ends a session, if it is open, and frees its KV cache.
    fn close(&self, request: RequestId) {
        self.queue.free(self.sessions.close(request));
    }

    /// Finds the pool's other relay, or the same again, soon after its own has gone.
    async fn keep_a_relay(self: Arc<Self>) {
        loop {
            tokio::time::sleep(LOOK_AT_RELAY_EVERY).await;
            self.endpoint.reachable().await;
        }
    }

    async fn close_idle_sessions(self: Arc<Self>) {
        loop {
            tokio::time::sleep(sessions::IDLE_MAX / 4).await;
            self.queue.free(self.sessions.close_idle(self.config.slack()));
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
            frame_limit_bytes: config.job_bytes.max(FRAME_BYTES_MIN),
            queue_bytes: worker::backlog_bytes(&config.pool),
            scope: config.scope,
            stranger_seats: STRANGER_SEATS,
            ..hearthmesh_transport::Config::new(config.identity.clone(), config.listen.clone())
        })
        .await?;
        let address = config.advertise.clone().or_else(|| endpoint.address());
        let hello = Hello {
            invitation,
            binding: membership::saved_binding(&config).map(Box::new),
            class: config.class,
            address: address.ok_or_else(|| io::Error::other("a volunteer must listen"))?,
            link: 0,
            model: config.pool.model,
            mac_key: MacKey::of(&config.identity, config.pool.gateways[0].key),
            sessions_max: config.backend.sessions_max(),
            exact_speed: config.exact_speed,
        };
        let (queue, inbox) = Queue::new(&config.pool);
        let node = Arc::new(Node {
            keyring: Keyring::new(config.pool.clone(), config.pool_file.clone()),
            membership: Membership::new(hello, &config.pool, config.slack()),
            store: Store::open(
                config.hops_dir.clone(),
                config.kept_bytes,
                config.pool.gateways.len(),
            )?,
            sessions: Sessions::new(config.booking),
            lessons: Default::default(),
            redoing: Default::default(),
            queue,
            hops_served: AtomicU64::new(0),
            rows_served: AtomicU64::new(0),
            upload: (config.machine)
                .upload(|| Upload::new(&config, worker::backlog_bytes(&config.pool))),
            started: Instant::now(),
            backlog: Mutex::default(),
            passed_on: Mutex::default(),
            endpoint,
            config,
        });
        inbox.serve(Arc::downgrade(&node))?;
        let handler = Arc::new(LinkHandler::new(node.clone()));
        node.endpoint.serve(handler.clone());
        let mut tasks = membership::keep_links(&node);
        tasks.spawn(node.config.machine.serve(node.config.identity.public_key(), handler));
        tasks.spawn(node.clone().close_idle_sessions());
        tasks.spawn(node.clone().keep_a_relay());
        tasks.spawn(node.upload.clone().run());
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

    /// Waits until it has saved a pool file that it can follow only by starting afresh.
    pub async fn outdated(&self) {
        let (keyring, started) = (&self.node.keyring, &self.node.config.pool);
        let cannot_serve = |latest: &Pool| {
            // For another model it stays until the gateways have taken that.
            let has_other_rules =
                latest.max_rows != started.max_rows || latest.exact != started.exact;
            // Among several, one that proves a new key would hide another that holds on with the old.
            let [relay, first_relay] = [latest, started].map(|it| {
                let Relay { key, address, other_addresses } = it.relay.as_ref()?;
                Some((address, other_addresses, (!other_addresses.is_empty()).then_some(key)))
            });
            relay != first_relay
                || latest.verification != started.verification
                || latest.model == started.model && has_other_rules
        };
        let lacks_a_gateway = async {
            let count = |pool: &Pool| pool.gateways_in(self.node.cell()).count();
            keyring.until(|it| count(it) > count(started) || !it.keeps_cells_of(started)).await;
            // By its key, so that not all volunteers are away at once.
            let turn = f64::from(self.node.config.identity.public_key().0[0]) / 256.0;
            tokio::time::sleep(RESTARTS_SPREAD.mul_f64(turn)).await;
        };
        tokio::select! {
            _ = keyring.until(cannot_serve) => {}
            () = lacks_a_gateway => {}
            () = self.follow_relay_key() => {}
        }
        keyring.until_saved().await;
    }

    /// Takes each new key of the relay without a restart. Returns if a replaced one is still heard.
    async fn follow_relay_key(&self) {
        let key_in = |pool: &Pool| pool.relay.as_ref().map(|it| it.key);
        let other_than = async |key| {
            let pool = self.node.keyring.until(|it| key_in(it).is_some_and(|it| Some(it) != key));
            key_in(&*pool.await).expect("it was waited for")
        };
        let mut key = other_than(key_in(&self.node.config.pool)).await;
        loop {
            key = tokio::select! {
                () = self.node.endpoint.replace_relay_key(key) => return,
                next = other_than(Some(key)) => next,
            };
        }
    }

    /// How many hops it has passed on since it started.
    pub fn hops_served(&self) -> u64 {
        self.node.hops_served.load(Relaxed)
    }

    /// Watches it for some seconds, and says in a line what it is doing.
    pub async fn status(&self) -> String {
        let Node { rows_served, endpoint, membership, .. } = &*self.node;
        let (rows, bytes) = (rows_served.load(Relaxed), endpoint.traffic().sent_bytes);
        tokio::time::sleep(Duration::from_secs(STATUS_EVERY_S)).await;
        let tokens = (rows_served.load(Relaxed) - rows).div_ceil(STATUS_EVERY_S);
        let kbit = (endpoint.traffic().sent_bytes - bytes) * 8 / 1_000 / STATUS_EVERY_S;
        let (sessions, standing) =
            (self.open_sessions(), membership.standing(endpoint.lacks_relay()));
        format!("{sessions} sessions, {tokens} tokens/s, {kbit} kbit/s up; {standing}")
    }

    /// How many sessions it has a KV cache for now.
    pub fn open_sessions(&self) -> usize {
        self.node.sessions.count()
    }

    /// Asks for no more work, and serves until its last hop is audited. False if some gateway did
    /// not confirm that in time.
    pub async fn leave(&self) -> bool {
        let drained = membership::leave(&self.node).await;
        self.flush().await;
        drained
    }

    /// Waits until the hops that it keeps are written.
    pub async fn flush(&self) {
        self.node.store.flush().await;
    }

    /// Whether each gateway to which it has a link soon answers on that.
    pub async fn is_heard(&self) -> bool {
        let pool = self.node.keyring.pool();
        let links = pool.gateways.iter().flat_map(|it| self.node.endpoint.dialled(it.key));
        let probe = async |link: Link| {
            link.call(encode(&ToGateway::Probe(Bytes::new())), HEARD_WITHIN).await
        };
        try_join_all(links.map(probe)).await.is_ok()
    }

    /// Stops at once, and tells its peers so.
    pub async fn close(self) {
        self.node.endpoint.close().await;
    }
}

impl Drop for Volunteer {
    fn drop(&mut self) {
        // That drops the handler, and with it the node, whose end stops the worker and the disk.
        self.node.endpoint.shut_down();
    }
}
