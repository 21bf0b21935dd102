//! The verifiers: the production judge and settlement clock, behind a model of the replicated log.
//!
//! Raft itself is not run here. What is modelled is when there is a leader, and how long saving
//! takes. A replica that restarts really does restore the judge from its snapshot and replay the
//! log, and the pool carries on with that judge.

use std::time::{Duration, Instant};

use hearthmesh_dispatch::{Clock, MAJORITY_LEASE_MS};
use hearthmesh_judge::{Judge, Verdict};
use hearthmesh_protocol::{Batch, Progress, Settled, decode, encode};

use super::{Settings, agenda::MS};
use crate::scenario::{Harm, PoolPlan};

/// From sending a batch until a majority has synced it.
pub const SAVE_US: u64 = 8 * MS;
/// From losing a leader, or regaining a majority, until there is a leader.
pub const ELECTION_US: u64 = 1_500 * MS;
/// A replica that is further behind than this is sent a snapshot.
const LOG_MAX: usize = 4_096;

pub struct Verifiers {
    pub judge: Judge,
    replicas: Vec<Replica>,
    majority: usize,
    gateways: usize,
    leader: Option<usize>,
    clock: Clock,
    /// A leader that has lost its majority still answers until its lease runs out.
    answers_until_ms: u64,
    /// The last batch saved. Its gateway may not have heard, so a new leader is given it again.
    last_saved: Option<Batch>,
    verdicts: u64,
    /// For each restart: whether the restored judge was the same, bit for bit.
    pub replays: Vec<bool>,
    load: Option<Load>,
}

/// What every replica has had to log and apply.
#[derive(Default)]
struct Load {
    batches: u64,
    bytes: u64,
    applying: Duration,
}

#[derive(Default)]
struct Replica {
    harms: u32,
    /// Since a restart, until enough peers have shown it all that it may have promised.
    rejoining: bool,
    lost_state: bool,
    /// Kept only while it is dead, since only then will it be read.
    disk: Option<Disk>,
}

struct Disk {
    snapshot: Vec<u8>,
    verdicts: u64,
    log: Vec<Batch>,
}

impl Verifiers {
    pub fn new(pool: &PoolPlan, settings: Settings) -> Self {
        Self {
            judge: Judge::new(settings.budget.unwrap_or(super::budget_of(pool))),
            replicas: (0..pool.verifiers).map(|_| Replica::default()).collect(),
            majority: pool.majority(),
            gateways: pool.gateways,
            leader: Some(0),
            clock: Clock::new(1, pool.gateways, 0),
            answers_until_ms: u64::MAX,
            last_saved: None,
            verdicts: 0,
            replays: Vec::new(),
            load: settings.measures_ledger.then(Load::default),
        }
    }

    pub fn leader(&self) -> Option<usize> {
        self.leader
    }

    pub fn has_majority(&self) -> bool {
        self.voters().count() >= self.majority
    }

    /// Whether a replica besides `index` has lost state and not caught up.
    pub fn is_another_amnesiac(&self, index: usize) -> bool {
        self.replicas.iter().enumerate().any(|(other, it)| other != index && it.lost_state)
    }

    pub fn handle_progress(&mut self, now_ms: u64, progress: Progress) -> Option<Settled> {
        if now_ms >= self.answers_until_ms {
            return None;
        }
        let roster = self.judge.roster_since(progress.roster_version);
        self.clock.handle(now_ms, progress, (self.judge.now_ms(), roster))
    }

    /// Only while there is a leader.
    pub fn save(&mut self, batch: Batch) -> Vec<Verdict> {
        let began = Instant::now();
        let verdicts = self.judge.apply(&batch);
        if let Some(load) = &mut self.load {
            load.applying += began.elapsed();
            (load.batches, load.bytes) =
                (load.batches + 1, load.bytes + encode(&batch).len() as u64);
        }
        self.verdicts += verdicts.len() as u64;
        for disk in self.replicas.iter_mut().filter_map(|replica| replica.disk.as_mut()) {
            disk.log.push(batch.clone());
            if disk.log.len() > LOG_MAX {
                *disk = Disk::of(&self.judge, self.verdicts);
            }
        }
        self.last_saved = Some(batch);
        verdicts
    }

    /// The ledger's load, if it was measured. Exhibits are hollow, so it leaves out their rows.
    pub fn figures(&self) -> impl Iterator<Item = (&'static str, f64)> {
        self.load.iter().flat_map(|load| {
            [
                ("ledger_batches", load.batches as f64),
                ("ledger_bytes", load.bytes as f64),
                ("judge_s", load.applying.as_secs_f64()),
                ("snapshot_bytes", encode(&self.judge).len() as f64),
                ("roster_bytes", encode(self.judge.roster()).len() as f64),
            ]
        })
    }

    pub fn harm(&mut self, now_ms: u64, index: usize, harm: Harm) {
        let replica = &mut self.replicas[index];
        replica.harms += 1;
        if harm.kills() {
            replica.rejoining = true;
            replica.lost_state |= harm.loses_state();
            replica.disk.get_or_insert_with(|| Disk::of(&self.judge, self.verdicts));
        }
        if self.leader.is_some() && !self.has_majority() {
            self.answers_until_ms = now_ms + MAJORITY_LEASE_MS;
        }
        if self.leader == Some(index) || !self.has_majority() {
            self.leader = None;
        }
        if self.clock_holder() == index {
            self.answers_until_ms = self.answers_until_ms.min(now_ms);
        }
    }

    pub fn heal(&mut self, index: usize) {
        self.replicas[index].harms -= 1;
        let count = |test: fn(&Replica) -> bool| self.replicas.iter().filter(|it| test(it)).count();
        let (up, lost) = (count(|it| it.harms == 0), count(|it| it.lost_state));
        let all = self.replicas.len();
        if up < all.min(self.majority + 1) || lost > all - self.majority {
            return;
        }
        for index in 0..all {
            let replica = &mut self.replicas[index];
            if replica.harms == 0 {
                (replica.rejoining, replica.lost_state) = (false, false);
                if let Some(disk) = replica.disk.take() {
                    self.restore(disk);
                }
            }
        }
    }

    /// Chooses a leader, if there is none and there can be one.
    pub fn elect(&mut self, now_ms: u64) {
        if self.leader.is_some() || !self.has_majority() {
            return;
        }
        // Terms go round the replicas, so that a term tells who led it.
        let all = self.replicas.len() as u64;
        let may_lead = |term: &u64| self.voters().any(|index| index as u64 == (term - 1) % all);
        let term = (self.clock.term() + 1..).find(may_lead).expect("a majority has a member");
        self.clock = Clock::new(term, self.gateways, now_ms);
        (self.leader, self.answers_until_ms) = (Some(self.clock_holder()), u64::MAX);
        if let Some(batch) = self.last_saved.take() {
            let before = self.judge.tally();
            self.save(batch);
            if self.judge.tally() != before {
                self.replays.push(false);
            }
        }
    }

    fn restore(&mut self, disk: Disk) {
        let Ok(mut judge) = decode::<Judge>(&disk.snapshot) else {
            return self.replays.push(false);
        };
        let replayed: usize = disk.log.iter().map(|batch| judge.apply(batch).len()).sum();
        let same_verdicts = disk.verdicts + replayed as u64 == self.verdicts;
        self.replays.push(same_verdicts && encode(&judge) == encode(&self.judge));
        self.judge = judge;
    }

    fn clock_holder(&self) -> usize {
        (self.clock.term() - 1) as usize % self.replicas.len()
    }

    fn voters(&self) -> impl Iterator<Item = usize> {
        let replicas = self.replicas.iter().enumerate();
        replicas.filter(|(_, it)| it.harms == 0 && !it.rejoining).map(|(index, _)| index)
    }
}

impl Disk {
    fn of(judge: &Judge, verdicts: u64) -> Self {
        Self { snapshot: encode(judge).into(), verdicts, log: Vec::new() }
    }
}
