//! The machines of one schedule, and the calls between them.

use std::{
    cell::{Cell, RefCell},
    sync::Arc,
    time::Duration,
};

use hearthmesh_host::{courier, operator::Role};
use hearthmesh_ledger::Pin;
use hearthmesh_protocol::{NodeStart, PublicKey, Record};
use hearthmesh_testbed::{Cluster, Drive, Process, Weather};
use hearthmesh_trust::outbox::Outbox;
use parking_lot::MutexGuard;
use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use tokio::{
    task::spawn_local,
    time::{Instant, timeout},
};

use crate::{
    bugs::Bug,
    history::{Event, NodeId},
    keys::Keys,
    node::{Disk, Node},
    observer::Observer,
    plan::Plan,
    replicas::Replicas,
    volunteers::Volunteer,
};

/// The date at which every schedule begins.
const FIRST_DATE_MS: u64 = 1_800_000_000_000;

pub struct World {
    pub plan: Plan,
    pub bug: Option<Bug>,
    pub keys: RefCell<Keys>,
    pub volunteers: Vec<Volunteer>,
    /// The verifiers' replicas, and the links between all nodes.
    pub cluster: Arc<Cluster<Replicas>>,
    pub observer: &'static Observer,
    /// By node. A gateway that has been cloned goes on with a disk that is no longer here.
    pub disks: Vec<Cell<&'static Disk>>,
    /// Every record that was ever sent to a leader, if the plan has them replayed.
    pub sent: RefCell<Vec<Record>>,
    /// The operator has begun to revoke the tokens below this.
    pub tokens_revoked: Cell<u64>,
    /// How many processes have started.
    starts: Cell<u64>,
    /// The latest process of each node.
    nodes: Vec<Cell<Option<&'static Node>>>,
}

/// Keeps `value` until the schedule's process ends.
pub fn leak<T>(value: T) -> &'static T {
    Box::leak(Box::new(value))
}

pub async fn sleep_ms(ms: u64) {
    tokio::time::sleep(Duration::from_millis(ms)).await;
}

impl World {
    /// With every node down.
    pub fn draw(seed: u64, bug: Option<Bug>, narrates: bool) -> &'static Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let plan = Plan::draw(&mut rng);
        let keys = Keys::draw(&plan, &mut rng);
        let volunteers = Volunteer::draw_all(&plan, &keys, &mut rng);
        let observer = leak(Observer::new(volunteers.iter().map(|it| it.key).collect(), narrates));
        let weather =
            Weather { delay_ms: plan.delay_ms, retransmits: rng.random(), ..Weather::default() };
        let drive = |_| {
            let lag = Duration::from_millis(rng.random_range(0..8));
            Drive { lag, pin: Some(Pin::default()), ..Drive::default() }
        };
        let drives = plan.verifiers.clone().map(drive).collect();
        let cluster = Cluster::new(Replicas::new(&keys, observer), drives, rng);
        *cluster.weather.lock() = weather;
        leak(Self {
            bug,
            keys: keys.into(),
            volunteers,
            cluster,
            observer,
            disks: plan.nodes().map(|_| leak(Disk::default()).into()).collect(),
            sent: RefCell::default(),
            tokens_revoked: Cell::default(),
            starts: Cell::default(),
            nodes: plan.nodes().map(|_| Cell::default()).collect(),
            plan,
        })
    }

    pub fn rng(&self) -> MutexGuard<'_, ChaCha8Rng> {
        self.cluster.rng()
    }

    pub fn chance(&self, share: f64) -> bool {
        self.rng().random_bool(share)
    }

    pub fn date_ms(&self) -> u64 {
        FIRST_DATE_MS + self.observer.now_ms()
    }

    pub fn has(&self, bug: Bug) -> bool {
        self.bug == Some(bug)
    }

    pub fn log(&self, event: Event) {
        self.observer.log(event);
    }

    /// Says something that no invariant reads.
    pub fn note(&self, text: impl Into<String>) {
        self.log(Event::Note(text.into()));
    }

    pub fn volunteer(&self, key: PublicKey) -> &Volunteer {
        self.volunteers.iter().find(|it| it.key == key).expect("only these ever enrol")
    }

    /// Makes a new `process` the one that answers for node `id`.
    pub fn boot(&self, id: NodeId, process: Arc<Process>) -> &'static Node {
        let kind_of = |id| courier::kind_of(self.plan.seat_of(id).0);
        let mut peers = Vec::from_iter(self.plan.nodes().filter(|peer| *peer != id));
        peers.shuffle(&mut *self.rng());
        let node = leak(Node {
            id,
            role: self.plan.seat_of(id).0,
            start: NodeStart(self.starts.replace(self.starts.get() + 1)),
            process,
            identity: self.keys.borrow().nodes[id].clone(),
            keyring: self.cluster.program.keyring(id),
            disk: self.disks[id].get(),
            outbox: Outbox::new(
                kind_of(id),
                self.keys.borrow().nodes[id].clone(),
                peers.iter().copied().map(kind_of),
            )
            .into(),
            peers,
            listener: Default::default(),
            passes: RefCell::default(),
            started: Instant::now(),
            majority_ms: Cell::default(),
            changed: Default::default(),
        });
        self.nodes[id].set(Some(node));
        self.note(format!("node {id} starts"));
        node
    }

    /// The process of node `id`, unless it is down. It may be paused.
    pub fn node(&self, id: NodeId) -> Option<&'static Node> {
        self.nodes[id].get().filter(|node| node.process.is_alive())
    }

    /// Whether this process has the disk that the next in its seat will start from. One that was cloned has not.
    pub fn is_its_seats(&self, node: &Node) -> bool {
        std::ptr::eq(self.disks[node.id].get(), node.disk)
    }

    /// Notes a `record` that is being sent, whether or not it arrives.
    pub fn overhear(&self, record: &Record) {
        if self.plan.replays_records && !self.sent.borrow().contains(record) {
            self.sent.borrow_mut().push(record.clone());
        }
    }

    /// Whether a call would get through just now, and its reply come back.
    pub fn is_in_reach(&self, from: &Node, to: NodeId) -> bool {
        let is_up = |it: &Node| it.process.is_running() && it.accepts(from) && from.accepts(it);
        let cuts = &self.cluster.weather.lock().cuts;
        self.node(to).is_some_and(is_up)
            && !cuts.contains(&(from.id, to))
            && !cuts.contains(&(to, from.id))
    }

    /// Has node `to` do some work. None if it refuses, or no reply comes within `limit_ms`. It carries on even if the
    /// caller gives up or dies.
    pub async fn call<T: 'static>(
        &'static self,
        (from, to): (&'static Node, NodeId),
        limit_ms: u64,
        answer: impl AsyncFnOnce(&'static Node) -> Option<T> + 'static,
    ) -> Option<T> {
        let exchange = spawn_local(async move {
            self.cluster.carry(from.id, to).await;
            let callee = self.node(to).filter(|it| it.accepts(from) && from.accepts(it));
            let reply = match callee {
                Some(callee) => callee.process.run(answer(callee)).await.flatten(),
                None => None,
            };
            let majority_ms = self.observer.majority_ms();
            self.cluster.carry(to, from.id).await;
            if callee?.role == Role::Verifier {
                from.majority_ms.update(|before_ms| before_ms.max(majority_ms));
            }
            reply
        });
        timeout(Duration::from_millis(limit_ms), exchange).await.ok()?.ok()?
    }
}
