//! The ledger as its host sees it: one handle that outlives the replica's faults and restarts.

use std::{
    convert::Infallible,
    future::{pending, ready},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::{Stream, StreamExt, stream::FuturesUnordered};
use openraft::{Instant, LogIdOptionExt, async_runtime::WatchReceiver};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::{
    Disk, Fault, Hash, Head, Machine, Network, Phase, Record, Refusal, Seat, Settings, Status,
    raft::{Command, LEASE, Runtime},
    rejoin::Incarnation,
    replica::Replica,
    storage::{Store, export},
    wire::{Reply, Request},
};

/// How long a proposer waits, unless the disk is slow. Its command may still commit afterwards.
const PROPOSAL_TIMEOUT: Duration = Duration::from_secs(3);

/// How often a disk that has failed is tried again.
const FAULT_RETRY: Duration = Duration::from_millis(500);

/// How long a leader stays away whose machine has failed on the log, as it would again. Any sooner, it
/// could win every election, since followers let their own leader campaign first.
const LEADER_RETRY: Duration = Duration::from_secs(5);

/// A handle on one replica. Cheap to clone.
pub struct Ledger<M: Machine>(Arc<Mutex<Present<M>>>);

/// The present life, or why there is none.
type Present<M> = Result<Arc<Replica<M>>, Refusal>;

impl<M: Machine> Clone for Ledger<M> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<M: Machine> Ledger<M> {
    /// Makes a replica, and the task that runs it for as long as it is polled. `blank` makes a
    /// machine that has applied nothing.
    pub fn new<B: Fn() -> M + Send + Sync + 'static>(
        settings: Settings,
        disk: Arc<dyn Disk>,
        network: Arc<dyn Network>,
        blank: B,
    ) -> (Self, impl Future<Output = Infallible> + Send + 'static) {
        let ledger = Self(Arc::new(Mutex::new(Err(Refusal::Rejoining))));
        let lives = ledger.clone().live(settings, disk, network, blank);
        (ledger, Runtime::scope(settings.seed, lives))
    }

    /// Answers a call that another seat made through its [`Network`]. The host must have checked
    /// that the caller is one of the pool's verifiers.
    pub async fn handle(&self, request: &[u8]) -> Bytes {
        match self.replica() {
            Ok(replica) => replica.handle(request).await,
            Err(_) => Bytes::new(),
        }
    }

    /// On the leader: once `command` is synced on a majority and applied here, shows the machine.
    pub async fn propose<T>(
        &self,
        command: impl Into<Command>,
        look: impl FnOnce(&M) -> T,
    ) -> Result<T, Refusal> {
        let replica = self.replica()?;
        let raft = replica.ready()?;
        if !raft.is_leader() {
            return Err(Refusal::NotLeader(self.leader()));
        }
        let command = command.into();
        if !replica.peers.store.contents().lacks(&command.attachments).is_empty() {
            return Err(Refusal::LacksAttachment);
        }
        match replica.peers.store.patiently(PROPOSAL_TIMEOUT, raft.client_write(command)).await {
            Some(Ok(_)) => Ok(look(&replica.applied.lock().machine)),
            _ => Err(Refusal::NoMajority),
        }
    }

    /// Those of `attachments` that this replica has yet to be given.
    pub fn lacks(&self, attachments: &[Hash]) -> Result<Vec<Hash>, Refusal> {
        Ok(self.replica()?.peers.store.contents().lacks(attachments))
    }

    /// Keeps an attachment, ahead of the command that names it. It goes to the others at once, so
    /// that the command need not wait; whoever misses it is sent it again with the command.
    pub async fn attach(&self, bytes: Bytes) -> Result<(), Refusal> {
        let replica = self.replica()?;
        let others = (0..replica.seats).filter(|seat| *seat != replica.peers.me);
        let calls = others.map(|seat| replica.peers.call(seat, Request::Attach(bytes.clone())));
        let kept = calls.collect::<FuturesUnordered<_>>();
        let kept = kept.filter(|reply| ready(matches!(reply, Some((Reply::More, _)))));
        let own = replica.peers.store.save_attachment(bytes.clone());
        Ok(tokio::join!(own, kept.take(replica.seats / 2).count()).0?)
    }

    /// An attachment that this replica has synced. It has all that its verdicts name.
    pub async fn attachment(&self, hash: Hash) -> Result<Bytes, Refusal> {
        self.replica()?.peers.store.attachment(hash).await?.ok_or(Refusal::LacksAttachment)
    }

    /// On any replica: a linearizable look at the machine and at all saved verdicts.
    pub async fn read<T>(&self, look: impl FnOnce(&M, &[Record]) -> T) -> Result<T, Refusal> {
        let replica = self.replica()?;
        replica.become_current().await?;
        Ok(replica.look(look))
    }

    /// A linearizable read of the chain's head, for a witness to whom a read had given `seen` by the date
    /// `seen_ms`. If the chain has lost that, and not by a restore, this replica stops. The host must
    /// have checked that the witness does not make it up.
    pub async fn hear_witness(&self, seen: Head, seen_ms: u64) -> Result<Head, Refusal> {
        self.replica()?.hear_witness(seen, seen_ms).await
    }

    /// A look at what this replica has applied, without asking anybody. All that it shows is
    /// saved, but more may be: after a restart it even shows less than it did before.
    pub fn peek<T>(&self, look: impl FnOnce(&M, &[Record]) -> T) -> Result<T, Refusal> {
        Ok(self.replica()?.look(look))
    }

    /// The evidence of the verdict at `index`, or `None` if surely no such verdict is saved.
    pub async fn evidence(&self, index: u64) -> Result<Option<Bytes>, Refusal> {
        let replica = self.replica()?;
        replica.become_current().await?;
        if !(1..=replica.applied.lock().head.count).contains(&index) {
            return Ok(None);
        }
        let read = replica.peers.store.evidence(index..=index, 0).await?;
        Ok(read.into_iter().next().map(|(_, evidence)| evidence))
    }

    /// The bytes of a backup that holds all that was saved when the call began.
    pub async fn backup(
        &self,
    ) -> Result<impl Stream<Item = Result<Bytes, Fault>> + use<M>, Refusal> {
        let replica = self.replica()?;
        replica.become_current().await?;
        let raft = replica.ready()?;
        let snapshot = raft.with_state_machine(|applier| Box::pin(ready(applier.capture()))).await;
        let (meta, image) = snapshot.map_err(|_| Refusal::Rejoining)?;
        // The snapshot names attachments that may still be on their way to the disk.
        replica.peers.store.save_standing(|_| {}).await?;
        Ok(export(replica.peers.store.clone(), meta, image))
    }

    /// The term, if this replica leads, has applied all that earlier leaders committed, and a
    /// majority acknowledged a call that it made `within` the last while. Asks nobody.
    pub fn leading(&self, within: Duration) -> Option<u64> {
        self.leadership().filter(|(_, age)| *age <= within).map(|(term, _)| term)
    }

    /// How long ago it made that call, if it leads. No later leader is older.
    pub fn majority_age(&self) -> Option<Duration> {
        self.leadership().map(|(_, age)| age)
    }

    fn leadership(&self) -> Option<(u64, Duration)> {
        let replica = self.replica().ok()?;
        let metrics = replica.ready().ok()?.metrics();
        let metrics = metrics.borrow_watched();
        let leads =
            metrics.state.is_leader() && metrics.last_applied?.leader_id == metrics.vote.leader_id;
        let age = match replica.seats {
            1 => Duration::ZERO,
            _ => metrics.last_quorum_acked?.elapsed(),
        };
        leads.then_some((metrics.current_term, age))
    }

    /// Whether it has lately heard from a majority, or from a leader: a sign of health, no promise.
    pub fn is_in_touch(&self) -> bool {
        let contact = || {
            let metrics = self.replica().ok()?.ready().ok()?.metrics();
            metrics.borrow_watched().last_leader_contact
        };
        self.leading(LEASE).is_some() || contact().is_some_and(|at| at.elapsed() <= LEASE)
    }

    /// The seat that this replica takes for the leader.
    pub fn leader(&self) -> Option<Seat> {
        self.replica().ok()?.leader()
    }

    /// For a host that is about to stop: stands in no more elections, and if it leads, has another elected.
    /// Gives that one.
    pub async fn hand_over(&self) -> Option<Seat> {
        self.replica().ok()?.hand_over().await
    }

    /// What this replica is doing.
    pub fn status(&self) -> Status {
        let (phase, head) = (Phase::Surveying, Head::default());
        let blank = Status { phase, term: 0, applied_entries: 0, log_entries: 0, head };
        let replica = match self.replica() {
            Ok(replica) => replica,
            Err(Refusal::Failed(why)) => return Status { phase: Phase::Failed(why), ..blank },
            Err(_) => return blank,
        };
        let phase = match replica.ready() {
            Ok(raft) if raft.is_leader() => Phase::Leading,
            Ok(_) => Phase::Following(replica.leader()),
            Err(Refusal::Failed(why)) => Phase::Failed(why),
            Err(_) if replica.raft.get().is_some() => Phase::CatchingUp,
            Err(_) => Phase::Surveying,
        };
        let (applied, contents) = (replica.applied.lock(), replica.peers.store.contents());
        Status {
            phase,
            term: contents.vote.map_or(0, |vote| vote.leader_id.term),
            applied_entries: applied.meta.last_log_id.next_index(),
            log_entries: contents.entries.len(),
            head: applied.head,
        }
    }

    fn replica(&self) -> Present<M> {
        self.0.lock().clone()
    }

    /// Runs one life after another. A fault is handled as a crash is: by starting from the disk.
    async fn live(
        self,
        settings: Settings,
        disk: Arc<dyn Disk>,
        network: Arc<dyn Network>,
        blank: impl Fn() -> M,
    ) -> Infallible {
        let mut outlived = Incarnation::default();
        let mut nonce = settings.seed as u32;
        loop {
            nonce = nonce.wrapping_add(1);
            let opened = Store::open(disk.clone()).await;
            let life = async {
                let (store, network) = (opened.clone()?, network.clone());
                let (replica, applier) =
                    Replica::start(&settings, store.clone(), network, blank(), (outlived, nonce))
                        .await?;
                let replica = Arc::new(replica);
                *self.0.lock() = Ok(replica.clone());
                tokio::select! {
                    biased;
                    fault = store.failed() => Err(fault),
                    ended = replica.run(applier, &settings) => ended,
                }
            };
            let Err(fault) = life.await;
            self.stop(&fault).await;
            let vote = opened.as_ref().ok().and_then(|store| store.contents().vote);
            let led =
                vote.is_some_and(|it| it.committed && it.leader_id.node_id == settings.seat as u64);
            if let Ok(store) = opened {
                store.close().await;
            }
            match fault {
                Fault::Outlived(later) => outlived = later,
                _ if fault.is_lasting() => return pending().await,
                Fault::Forked(_) | Fault::Unreadable(_) if led => sleep(LEADER_RETRY).await,
                _ => sleep(FAULT_RETRY).await,
            }
        }
    }

    async fn stop(&self, fault: &Fault) {
        let refusal = Refusal::from(fault.clone());
        let before = std::mem::replace(&mut *self.0.lock(), Err(refusal.clone()));
        if before.as_ref().err() != Some(&refusal) {
            match fault {
                _ if fault.is_lasting() => tracing::error!(%fault, "the replica stopped"),
                _ => tracing::error!(%fault, "the replica stopped, and will start again"),
            }
        }
        if let Some(raft) = before.as_ref().ok().and_then(|replica| replica.raft.get()) {
            raft.shutdown().await.ok();
        }
    }
}
