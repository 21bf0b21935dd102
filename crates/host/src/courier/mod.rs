//! The shell around a trusted node's [`Outbox`]: its disk, and its calls to the leader and to other nodes.
//! Gateways, auditors and verifiers all run this same code.

mod format_1;
mod sending;
mod table;
mod writing;

use std::{
    io,
    sync::{Arc, mpsc},
    thread,
    time::Duration,
};

use bytes::Bytes;
use hearthmesh_protocol::{
    Ban, Carried, NodeStart, Offered, Parcel, Record, ToOutbox, encode, message::Unavailable,
};
use hearthmesh_transport::{Endpoint, Reply};
use hearthmesh_trust::outbox::{NodeKind, Outbox, is_worth_carrying};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::{
    sync::{Semaphore, watch},
    task::spawn_blocking,
    time::{Instant, timeout},
};

pub use self::format_1::set_aside;
use self::{table::Table, writing::DiskState};
use crate::{Client, Trusted, copies::Spare, operator::Role};

/// Above any call from one outbox to another, or to the leader.
pub const CALL_BYTES_MAX: usize = 4 << 20;

const FILE: &str = "outbox.redb";
/// Less than the caller waits, which would take silence for a stalled link.
const WRITE_WAIT: Duration = Duration::from_millis(1_400);
/// For a thread to check the signatures of an offer. It is less than the giver waits.
const CHECK_WAIT: Duration = Duration::from_secs(1);
/// No honest call has more, so a thief's costs only so many checks of signatures.
const RECORDS_PER_CALL_MAX: usize = 2_048;
/// Each other node makes one call at a time. Further ones are declined.
const CALLS_MAX: usize = 128;

/// Is shown each record that is read from the disk or copied to this node.
pub type Listener = Box<dyn Fn(&Record) + Send + Sync>;

/// One for each trusted node.
pub struct Courier {
    node: Trusted,
    start: NodeStart,
    /// In the order in which the outbox knows them.
    peers: Vec<Client>,
    listener: Listener,
    outbox: Mutex<Outbox>,
    started: Instant,
    changed: watch::Sender<()>,
    is_read: watch::Sender<bool>,
    write_due: mpsc::SyncSender<()>,
    disk: Mutex<DiskState>,
    calls: Arc<Semaphore>,
    /// A verifier has one.
    spare: Option<Spare>,
}

impl Courier {
    /// Begins to read the outbox of this `node`, which has this `role`. Nothing is sent before [`keep`](Self::keep).
    pub fn start(
        node: &Trusted,
        role: Role,
        endpoint: &Endpoint,
        listener: Listener,
    ) -> io::Result<Arc<Self>> {
        let peers = peers_in_order(node, role, endpoint);
        let (write_due, woken) = mpsc::sync_channel(1);
        let courier = Arc::new(Self {
            node: node.clone(),
            start: NodeStart(rand::random()),
            outbox: Outbox::new(
                kind_of(role),
                node.identity.clone(),
                peers.iter().map(|it| kind_of(it.role)),
            )
            .into(),
            peers,
            listener,
            started: Instant::now(),
            changed: watch::Sender::default(),
            is_read: watch::Sender::default(),
            write_due,
            disk: DiskState::Idle.into(),
            calls: Semaphore::new(CALLS_MAX).into(),
            spare: (role == Role::Verifier).then(|| Spare::new(node.data_dir.join("copies"))),
        });
        let (weak, table) = (Arc::downgrade(&courier), Table::new(node.data_dir.join(FILE)));
        thread::Builder::new().name("outbox".into()).spawn(move || {
            writing::run(&weak, table, &woken);
        })?;
        _ = courier.write_due.try_send(());
        Ok(courier)
    }

    /// Sees a record that this node has made or checked into the ledger. Waits for nothing.
    pub fn add(&self, parcel: impl Into<Parcel>) {
        if !self.change(|outbox, _| outbox.add(parcel)) {
            tracing::error!("the outbox is full; bad news is lost until a majority is back");
        }
    }

    /// For reading the outbox.
    pub fn look<T>(&self, look: impl FnOnce(&Outbox) -> T) -> T {
        look(&self.outbox.lock())
    }

    /// Changes the outbox at the present time, and starts whatever work follows from that.
    pub fn change<T>(&self, change: impl FnOnce(&mut Outbox, u64) -> T) -> T {
        let mut outbox = self.outbox.lock();
        let outcome = change(&mut outbox, self.now_ms());
        if !outbox.is_all_written() {
            _ = self.write_due.try_send(());
        }
        self.changed.send_replace(());
        outcome
    }

    /// Tells of each change to the outbox from now on.
    pub fn changes(&self) -> watch::Receiver<()> {
        self.changed.subscribe()
    }

    /// Returns once a change has made the outbox meet a `condition`, which is given the time too.
    pub async fn until(&self, condition: impl Fn(&Outbox, u64) -> bool) {
        let mut changes = self.changes();
        while !self.look(|outbox| condition(outbox, self.now_ms())) {
            _ = changes.changed().await;
        }
    }

    /// Returns once the outbox has what an earlier start left on the disk.
    pub async fn until_read(&self) {
        _ = self.is_read.subscribe().wait_for(|it| *it).await;
    }

    /// The name, meaning and value of the outbox's gauge.
    pub fn metric(&self) -> (&'static str, &'static str, u64) {
        let meaning = "Findings on this node's disk that wait for the ledger";
        ("findings_waiting", meaning, self.look(Outbox::findings_on_disk) as u64)
    }

    /// The outbox's time.
    pub fn now_ms(&self) -> u64 {
        self.started.elapsed().as_millis() as u64
    }

    /// Answers a call of another trusted node, which has this seat if it is a `gateway`.
    pub fn answer(self: &Arc<Self>, gateway: Option<usize>, call: ToOutbox, reply: Reply) {
        let Ok(place) = self.calls.clone().try_acquire_owned() else { return };
        let this = self.clone();
        tokio::spawn(async move {
            let dir = this.node.data_dir.clone();
            reply.send(match call {
                ToOutbox::Carry(start, records) => {
                    let is_caller =
                        |it: &Client| it.role == Role::Gateway && Some(it.seat) == gateway;
                    let giver = this.peers.iter().position(is_caller).map(|peer| (peer, start));
                    told(this.carry(giver, records).await)
                }
                // Copied, since a slice would keep the whole call.
                ToOutbox::Piece(piece) => {
                    this.outbox.lock().handle_piece(Bytes::copy_from_slice(&piece));
                    told(Some(()))
                }
                ToOutbox::Copies(call) => match (&this.spare, gateway) {
                    (Some(spare), Some(_)) => told(spare.answer(call).await),
                    _ => told(None::<()>),
                },
                ToOutbox::Format1Piece(number) => {
                    let read = move || format_1::read_piece(&dir, gateway?, number).ok();
                    told(spawn_blocking(read).await.ok().flatten())
                }
                ToOutbox::Format1Imported => {
                    let set_aside = move || format_1::set_copies_aside(&dir, gateway?).ok();
                    told(spawn_blocking(set_aside).await.ok().flatten())
                }
            });
            drop(place);
        });
    }

    /// None if there is no room for the `records`, or the disk does not take them in time.
    async fn carry(
        &self,
        giver: Option<(usize, NodeStart)>,
        records: Vec<Record>,
    ) -> Option<Offered<Carried>> {
        (records.len() <= RECORDS_PER_CALL_MAX).then_some(())?;
        let pool = self.node.keyring.pool();
        let is_only_a_question = records.is_empty();
        // The pool file does not name an issuer that format 2 has replaced.
        let register = self.node.keyring.register();
        let is_saved = move |record: &Record| matches!(record, Record::Ban(Ban::Revocation(serial, by)) if register.revoked.get(serial) == Some(by));
        let check = move || {
            records.into_iter().partition(|it| is_saved(it) || is_worth_carrying(it, &pool))
        };
        // If threads hang, it still has to reply. Silence would have the giver close their link, which would
        // start a gateway's watch for that very hang anew.
        let (records, declined): (Vec<_>, _) = match is_only_a_question {
            true => check(),
            false => timeout(CHECK_WAIT, spawn_blocking(check)).await.ok()?.ok()?,
        };
        records.iter().for_each(|it| self.heed(it));
        let ids = match self.change(|outbox, now_ms| outbox.handle_offer(now_ms, giver, records))? {
            Offered::Lacks(hashes) => return Some(Offered::Lacks(hashes)),
            Offered::Taken(ids) => ids,
        };
        let written = self.until(|outbox, _| ids.iter().all(|id| outbox.is_written(*id)));
        timeout(WRITE_WAIT, written).await.ok()?;
        let declined = declined.iter().map(Record::id).collect();
        let is_read = *self.is_read.borrow();
        let reply = self.look(|it| it.reply(self.now_ms(), self.start, declined));
        Some(Offered::Taken(Carried { is_clear: is_read && reply.is_clear, ..reply }))
    }

    /// Acts on a record that this start of the node has not made itself.
    fn heed(&self, record: &Record) {
        if let Record::Ban(Ban::Revocation(serial, signature)) = *record {
            self.node.keyring.revocations.extend(&[(serial, signature)].into());
        }
        (self.listener)(record);
    }
}

/// What an outbox knows of a node with this `role`.
pub fn kind_of(role: Role) -> NodeKind {
    match role {
        Role::Gateway => NodeKind::Gateway,
        Role::Auditor => NodeKind::Other,
        Role::Verifier => NodeKind::Verifier,
    }
}

/// All other trusted nodes, best carriers first. The roles take turns, so that two copies are seldom on one machine,
/// and each node begins after its own seat, so that the work is spread.
fn peers_in_order(node: &Trusted, own_role: Role, endpoint: &Endpoint) -> Vec<Client> {
    let own_seat = node.keyring.seat(own_role, node.identity.public_key()).unwrap_or(0);
    let mut ranked = Vec::new();
    for role in [Role::Auditor, Role::Gateway, Role::Verifier] {
        let mut clients = Client::all(endpoint, node, role);
        let first = own_seat % clients.len().max(1);
        clients.rotate_left(first);
        let others = clients.into_iter().skip(usize::from(role == own_role));
        ranked.extend(others.filter(|it| !it.is_foreign).enumerate());
    }
    ranked.sort_by_key(|(rank, _)| *rank);
    ranked.into_iter().map(|(_, client)| client).collect()
}

/// A reply that is a `Result<_, Unavailable>`. With no `answer`, it says that this node cannot give one.
pub fn told(answer: Option<impl Serialize>) -> Bytes {
    encode(&answer.ok_or(Unavailable))
}
