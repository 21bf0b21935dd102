//! One life of a replica: start, survey the peers, run Raft, catch up.
//!
//! Invariants:
//! - The new incarnation is on disk before any peer hears of it.
//! - Raft does not exist until the survey has concluded and its vote is on disk. Until then the
//!   replica answers surveys, and nothing else.
//! - A replica that is short of its pin says so in every testimony.
//! - No read is served until the log has reached the floor, and the chain its pin.

mod comeback;
mod hand_over;
mod loss;
mod read;
mod serve;

use std::{
    convert::Infallible,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use openraft::{Raft, async_runtime::WatchReceiver};
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout_at},
};

use crate::{
    Fault, Machine, Network, Record, Refusal, Seat, Settings,
    peers::{Link, Peers},
    raft::{self, LeaderId, LogId, Types, Vote},
    rejoin::{Condition, Findings, Incarnation, Incarnations, Survey},
    storage::{Applied, Applier, Log, Standing, Store},
    wire::{Reply, Request, Testimony},
};

/// The pause between two rounds of asking a peer that has not given a usable answer.
const SURVEY_RETRY: Duration = Duration::from_millis(100);

/// How long a survey that has heard enough waits for the rest. The promise does not need them, but
/// if two disks were rolled back at once, the last peer may be the only one that can tell.
const SURVEY_GRACE: Duration = Duration::from_millis(300);

/// How often a replica that is catching up looks at its log, and how often it asks for a new floor.
const CATCH_UP_POLL: Duration = Duration::from_millis(20);
const POLLS_PER_SURVEY: u32 = 25;

/// A backup knows of no later starts and terms. A restored replica counts both on from this plus the
/// date, so that any disk from before that restore is the old one. To count higher is always safe.
const BEFORE_A_RESTORE: u64 = 1 << 20;

/// A replica between one start and the fault or the stop that ends it.
pub struct Replica<M: Machine> {
    pub peers: Arc<Peers>,
    pub applied: Arc<Mutex<Applied<M>>>,
    pub raft: OnceLock<Raft<Types, Applier<M>>>,
    pub seats: usize,
    /// The log has reached the floor, and the chain its pin.
    caught_up: AtomicBool,
    /// Told whenever the machine has applied more.
    progress: watch::Sender<()>,
    rounds: read::Rounds,
    /// The incarnations that are surely on disk.
    saved: Mutex<Incarnations>,
    arriving: Mutex<serve::Arriving>,
    /// The latest leader to have said that it holds the pin.
    holder_of_pin: Mutex<Option<(LeaderId, Incarnation)>>,
}

impl<M: Machine> Replica<M> {
    /// Begins a life that follows both the disk's last and `outlived`, the latest that peers named.
    pub async fn start(
        settings: &Settings,
        store: Arc<Store>,
        network: Arc<dyn Network>,
        machine: M,
        (outlived, nonce): (Incarnation, u32),
    ) -> Result<(Self, Applier<M>), Fault> {
        let Settings { seat, seats, date_ms, compact_after_bytes, .. } = *settings;
        let founded_with = store.contents().standing.known.0.len();
        if founded_with != 0 && founded_with != seats {
            return Err(Fault::OtherPool(founded_with));
        }
        let leap = BEFORE_A_RESTORE + date_ms;
        let begin = |Standing { known, condition }: &mut Standing| {
            known.0.resize(seats, Incarnation::default());
            if outlived > known.of(seat) && *condition == Condition::Whole {
                *condition = Condition::Damaged;
            }
            if *condition == Condition::Restored {
                known.0[seat].count = known.0[seat].count.max(leap);
            }
            known.0[seat] = outlived.max(known.of(seat)).next(nonce);
        };
        store.save_standing(begin).await?;
        let is_restored = store.contents().standing.condition == Condition::Restored;
        if is_restored && store.contents().vote.is_none_or(|vote| vote.leader_id.term < leap) {
            store.save_vote(Vote::new(leap, 0)).await?;
        }
        let progress = watch::Sender::new(());
        let applier = Applier::new(store.clone(), machine, progress.clone(), compact_after_bytes)?;
        let replica = Self {
            peers: Arc::new(Peers::new(seat, seats, store, network)),
            applied: applier.applied(),
            raft: OnceLock::new(),
            seats,
            caught_up: AtomicBool::new(false),
            progress,
            rounds: read::Rounds::default(),
            saved: Mutex::default(),
            arriving: Mutex::default(),
            holder_of_pin: Mutex::default(),
        };
        Ok((replica, applier))
    }

    /// Rejoins, and then runs until something fails.
    pub async fn run(&self, applier: Applier<M>, settings: &Settings) -> Result<Infallible, Fault> {
        let (store, log) = (&self.peers.store, Log(self.peers.store.clone()));
        let Findings { vote, floor } = self.survey().await;
        *self.peers.floor.lock() = floor;
        // Raft wants a vote no older than its log, and the first entry is of term 0.
        let vote = vote.max(LeaderId { term: 1, node_id: 0 });
        // As a vote that nobody has won yet, or Raft would grant a new lease to a leader from before.
        store.save_vote(Vote::new(vote.term, vote.node_id)).await?;
        log.begin(self.seats).await?;

        let (id, link) = (self.peers.me as u64, Link::factory(self.peers.clone()));
        let config = raft::config(settings.lagging_entries);
        let raft = Raft::new(id, config, link, log, applier).await;
        let raft = raft.map_err(|error| Fault::Raft(error.to_string()))?;
        let raft = self.raft.get_or_init(|| raft);
        let serve = async {
            self.catch_up().await?;
            self.keep_to_pin().await
        };
        tokio::select! {
            biased;
            fault = watch_role(raft) => Err(fault),
            fault = self.find_loss() => Err(fault),
            fault = self.retime_disk() => Err(fault),
            ended = serve => ended,
            never = self.stand_again(raft) => match never {},
            never = self.reclaim(raft) => match never {},
        }
    }

    /// Raft, or else why this replica cannot be relied on yet.
    pub fn ready(&self) -> Result<&Raft<Types, Applier<M>>, Refusal> {
        let store = &self.peers.store;
        if store.hangs() {
            return Err(Fault::Hung.into());
        }
        match self.raft.get().filter(|_| self.caught_up.load(Ordering::Acquire)) {
            Some(raft) => Ok(raft),
            None => Err(match store.contents().short_of() {
                Some(pin) => Refusal::ShortOfPin(pin.head.count),
                None => Refusal::Rejoining,
            }),
        }
    }

    /// The seat that Raft takes for the leader.
    pub fn leader(&self) -> Option<Seat> {
        let leader = self.raft.get()?.server_metrics().borrow_watched().current_leader;
        leader.map(|seat| seat as Seat)
    }

    /// Shows the machine, and the verdicts that it has reached.
    pub fn look<T>(&self, look: impl FnOnce(&M, &[Record]) -> T) -> T {
        let (applied, contents) = (self.applied.lock(), self.peers.store.contents());
        look(&applied.machine, &contents.verdicts[..applied.head.count as usize])
    }

    fn testimony(&self) -> Testimony {
        let contents = self.peers.store.contents();
        Testimony {
            known: contents.standing.known.clone(),
            condition: contents.standing.condition,
            vote: contents.vote.map_or(LeaderId { term: 0, node_id: 0 }, |vote| vote.leader_id),
            // Every log begins with the same entry, which is no history.
            last: contents.last_held().filter(|last| last.index > 0),
            lacks: contents.short_of().map(|pin| pin.entry),
            pinned: contents.pin.head.count,
        }
    }

    /// Asks every peer, again and again, until the answers are enough.
    async fn survey(&self) -> Findings<LeaderId, Option<LogId>> {
        let me = self.peers.me;
        let ask = |seat, pause| async move {
            sleep(pause).await;
            (seat, self.peers.call(seat, Request::Testify).await)
        };
        let others = (0..self.seats).filter(|&seat| seat != me);
        let mut calls: FuturesUnordered<_> = others.map(|s| ask(s, Duration::ZERO)).collect();
        let mut survey = Survey::new(me, self.seats);
        let (mut grace_ends, mut has_warned) = (None, false);
        loop {
            let own = self.testimony();
            if survey.is_in_vain(&own) && !std::mem::replace(&mut has_warned, true) {
                tracing::warn!("every verifier has answered, and too much is lost to go on");
            }
            let findings = survey.conclude(&own);
            grace_ends = findings.and(grace_ends.or_else(|| Some(Instant::now() + SURVEY_GRACE)));
            let answer = match grace_ends {
                Some(_) if survey.has_heard_all() => None,
                Some(end) => timeout_at(end, calls.next()).await.ok().flatten(),
                None => calls.next().await,
            };
            match (answer, findings) {
                (None, Some(findings)) => return findings,
                // The only seat is short of its pin.
                (None, None) => std::future::pending().await,
                (Some((seat, reply)), _) => {
                    if let Some((Reply::Testimony(testimony), _)) = reply {
                        survey.hear(seat, testimony);
                    }
                    calls.push(ask(seat, SURVEY_RETRY));
                }
            }
        }
    }

    /// Waits for a leader to bring the log up to the floor, and to the pin.
    async fn catch_up(&self) -> Result<(), Fault> {
        let reached = async {
            let is_short =
                |own: Testimony| own.last < *self.peers.floor.lock() || own.lacks.is_some();
            while is_short(self.testimony()) {
                sleep(CATCH_UP_POLL).await;
            }
        };
        // The floor may be an uncommitted entry of a peer that has since died, which would bar
        // every candidate left. Any later survey is as sound as the first.
        let lower_floor = async {
            loop {
                sleep(CATCH_UP_POLL * POLLS_PER_SURVEY).await;
                let found = self.survey().await.floor;
                let mut floor = self.peers.floor.lock();
                *floor = found.min(*floor);
            }
        };
        tokio::select! { biased; () = reached => {}, () = lower_floor => {} }
        self.peers.store.save_standing(|standing| standing.condition = Condition::Whole).await
    }

    /// Opens the replica to readers once its chain holds the pin, and moves the pin on from there.
    /// Within promise 3 that takes one commit; beyond it, the replica stays shut.
    async fn keep_to_pin(&self) -> Result<Infallible, Fault> {
        let (store, mut progress) = (&self.peers.store, self.progress.subscribe());
        loop {
            let (applied, pin, is_short) = {
                let contents = store.contents();
                (contents.applied, contents.pin, contents.short_of().is_some())
            };
            if applied.head.count >= pin.head.count && !is_short {
                if !self.caught_up.swap(true, Ordering::Release) {
                    tracing::info!("the replica has caught up");
                }
                if applied.head != pin.head {
                    store.pin(applied).await?;
                }
            }
            progress.changed().await.map_err(|_| Fault::Closed)?;
        }
    }
}

/// Logs each change of role, until Raft stops.
async fn watch_role<M: Machine>(raft: &Raft<Types, Applier<M>>) -> Fault {
    let (mut server, mut logged) = (raft.server_metrics(), None);
    while let Ok(now) =
        server.wait_until(|now| logged != Some((now.state, now.current_leader))).await
    {
        logged = Some((now.state, now.current_leader));
        tracing::info!(role = ?now.state, leader = now.current_leader, "the replica's role changed");
    }
    let why = raft.metrics().borrow_watched().running_state.clone().err();
    Fault::Raft(why.map(|why| why.to_string()).unwrap_or_default())
}
