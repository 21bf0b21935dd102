//! What every trusted node has: a process, a key, a keyring, an outbox and a disk for that.

use std::{
    cell::{Cell, OnceCell, RefCell},
    collections::BTreeMap,
    sync::Arc,
    time::Duration,
};

use hearthmesh_dispatch::Passes;
use hearthmesh_host::{Keyring, operator::Role};
use hearthmesh_protocol::{Identity, NodeStart, Record, RecordId, SignedPool};
use hearthmesh_testbed::Process;
use hearthmesh_trust::outbox::{Outbox, Stored};
use tokio::{
    sync::Notify,
    task::spawn_local,
    time::{Instant, timeout_at},
};

use crate::history::NodeId;

/// Is shown each record that is read from the disk or copied to the node.
pub type Listener = Box<dyn Fn(&Record)>;

/// One process of a trusted node.
pub struct Node {
    pub id: NodeId,
    pub role: Role,
    pub start: NodeStart,
    pub process: Arc<Process>,
    pub identity: Identity,
    pub keyring: Arc<Keyring>,
    pub disk: &'static Disk,
    pub outbox: RefCell<Outbox>,
    /// The other nodes, in the order in which the outbox knows them.
    pub peers: Vec<NodeId>,
    pub listener: OnceCell<Listener>,
    /// The audits that it can vouch for, if it is an auditor.
    pub passes: RefCell<Passes>,
    pub started: Instant,
    /// For the history: when a majority was last together, as of this node's last reply from any verifier.
    pub majority_ms: Cell<u64>,
    pub changed: Notify,
}

/// The table of an outbox. Each write is one transaction, so a kill leaves all of it or none.
#[derive(Default)]
pub struct Disk {
    pub records: RefCell<BTreeMap<RecordId, Stored>>,
    /// So many faults keep every write from ending.
    pub hangs: Cell<u32>,
}

impl Node {
    /// Its own steady clock.
    pub fn now_ms(&self) -> u64 {
        self.started.elapsed().as_millis() as u64
    }

    /// Starts a task that is paused and killed with the process.
    pub fn spawn(&'static self, work: impl Future + 'static) {
        spawn_local(async { drop(self.process.run(work).await) });
    }

    /// Has every task of it look for work.
    pub fn wake(&self) {
        self.changed.notify_waiters();
    }

    /// Returns at `due_ms` on its own clock, or once it is woken.
    pub async fn idle_until(&self, due_ms: Option<u64>) {
        let woken = self.changed.notified();
        match due_ms {
            Some(due_ms) => {
                _ = timeout_at(self.started + Duration::from_millis(due_ms), woken).await
            }
            None => woken.await,
        }
    }

    /// Returns once a change to the node has made it meet a `condition`.
    pub async fn until(&self, condition: impl Fn() -> bool) {
        while !condition() {
            self.idle_until(None).await;
        }
    }

    /// Changes the outbox at the present time, and starts whatever work follows from that.
    pub fn change_outbox<T>(&self, change: impl FnOnce(&mut Outbox, u64) -> T) -> T {
        self.wake();
        change(&mut self.outbox.borrow_mut(), self.now_ms())
    }

    pub fn pool_file(&self) -> SignedPool {
        self.keyring.pool().text.clone().try_into().expect("the root has signed it")
    }

    /// Whether its pool file lists the key of `other`.
    pub fn accepts(&self, other: &Self) -> bool {
        self.keyring.seat(other.role, other.identity.public_key()).is_some()
    }
}
