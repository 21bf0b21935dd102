//! The verifiers: the production judge and settlement clocks, behind a model of the replicated log.
//!
//! Raft itself is not run here. What is modelled is when there is a leader. A replica that restarts
//! really does restore the judge from its snapshot and replay the log, and the pool carries on with
//! that judge.

use bytes::Bytes;
use hearthmesh_dispatch::{Clock, MAJORITY_LEASE_MS};
use hearthmesh_judge::{Judge, Verdict};
use hearthmesh_protocol::{
    Batch, BatchId, Cell, Identity, LoggedDraws, Notice, Peer, Pool, Progress, Report, Settled,
    decode, encode,
};

use super::settings::{Settings, budget_of};
use crate::scenario::{Harm, Node, PoolPlan};

/// A replica that is further behind than this is sent a snapshot.
const LOG_MAX: usize = 4_096;

pub struct Verifiers<'a> {
    plan: &'a PoolPlan,
    pub judge: Judge,
    pub draws: LoggedDraws,
    replicas: Vec<Replica>,
    pub leader: Option<usize>,
    term: u64,
    /// One for each cell.
    clocks: Vec<Clock>,
    /// A leader that has lost its majority still answers until its lease runs out.
    answers_until_ms: u64,
    /// The last batch saved. Its gateway may not have heard, so a new leader is given it again.
    last_saved: Option<Batch>,
    /// For each restart: whether the restored judge was the same, bit for bit.
    pub replays: Vec<bool>,
    pub work: Work,
}

/// What the gateways have had the leader do.
#[derive(Default)]
pub struct Work {
    pub batches: u64,
    pub progress_reports: u64,
    /// In all answers to those.
    pub laggards_sent: u64,
    pub roster_changes_sent: u64,
}

#[derive(Default)]
struct Replica {
    faults: u32,
    lost_state: bool,
    /// From a kill until enough peers have shown it all that it may have promised: a snapshot, and
    /// each batch since with the number of its verdicts.
    rejoins_with: Option<(Bytes, Vec<(Batch, usize)>)>,
}

/// Tells the judge that the pool has a language model, whose machines may serve their stages side by side.
fn language_pool(plan: &PoolPlan) -> Batch {
    let peer = |seed| {
        let key = Identity::from_seed([seed; 32]).public_key();
        vec![Peer { key, address: String::new(), url: String::new(), cell: Cell::FIRST }]
    };
    let (root, [gateways, auditors, verifiers]) =
        (Identity::from_seed([0; 32]), [1, 2, 3].map(peer));
    let pool = Pool {
        root: root.public_key(),
        manifest: vec![0; 32],
        stages: plan.stages,
        width: plan.width,
        max_rows: 1,
        gateways,
        auditors,
        verifiers,
        ..Pool::default()
    };
    let reports = vec![Report::Notice(Notice::Pool(pool.sign(&root).expect("it makes sense")))];
    let id = BatchId { gateway: BatchId::VERIFIER, incarnation: 0, sequence: 0 };
    Batch { id, time_ms: 0, entropy: [0; 32], reports }
}

impl<'a> Verifiers<'a> {
    pub fn new(plan: &'a PoolPlan, settings: Settings) -> Self {
        let mut judge = Judge::new(settings.budget.unwrap_or(budget_of(plan)));
        if plan.model.is_some() && !plan.machines.is_empty() {
            judge.apply_unnumbered(&language_pool(plan));
        }
        Self {
            plan,
            judge,
            draws: LoggedDraws::default(),
            replicas: (0..plan.verifiers).map(|_| Replica::default()).collect(),
            leader: Some(0),
            term: 1,
            clocks: clocks(plan, 1, 0),
            answers_until_ms: u64::MAX,
            last_saved: None,
            replays: Vec::new(),
            work: Work::default(),
        }
    }

    pub fn has_majority(&self) -> bool {
        self.replicas.iter().filter(|it| it.votes()).count() >= self.plan.majority()
    }

    /// Whether a replica besides `index` has lost state and not caught up.
    pub fn has_another_lost_state(&self, index: usize) -> bool {
        self.replicas.iter().enumerate().any(|(other, it)| other != index && it.lost_state)
    }

    pub fn handle_progress(&mut self, now_ms: u64, progress: Progress) -> Option<Settled> {
        if now_ms >= self.answers_until_ms {
            return None;
        }
        let roster = self.judge.roster_since(progress.roster_version);
        let cell = self.plan.cell_of(Node::Gateway(progress.gateway.into()));
        self.work.progress_reports += 1;
        self.work.roster_changes_sent +=
            self.judge.roster().version.saturating_sub(progress.roster_version);
        let settled = self.clocks[cell.index()].handle(
            now_ms,
            progress,
            (self.judge.now_ms(), roster),
            &self.draws,
        )?;
        self.work.laggards_sent += settled.marks.laggards.len() as u64;
        Some(settled)
    }

    /// Only while there is a leader.
    pub fn save(&mut self, batch: Batch) -> Vec<Verdict> {
        let verdicts = self.judge.apply(&batch);
        self.work.batches += 1;
        for (snapshot, log) in self.replicas.iter_mut().flat_map(|it| &mut it.rejoins_with) {
            log.push((batch.clone(), verdicts.len()));
            if log.len() > LOG_MAX {
                (*snapshot, *log) = (encode(&self.judge), Vec::new());
            }
        }
        self.last_saved = Some(batch);
        verdicts
    }

    pub fn harm(&mut self, now_ms: u64, index: usize, harm: Harm) {
        let replica = &mut self.replicas[index];
        replica.faults += 1;
        if harm.kills() {
            replica.lost_state |= harm.loses_state();
            replica.rejoins_with.get_or_insert_with(|| (encode(&self.judge), Vec::new()));
        }
        if self.leader.is_some() && !self.has_majority() {
            self.answers_until_ms = now_ms + MAJORITY_LEASE_MS;
        }
        self.leader.take_if(|leader| *leader == index);
        if !self.has_majority() {
            self.leader = None;
        }
        if self.leader_of(self.term) == index {
            self.answers_until_ms = self.answers_until_ms.min(now_ms);
        }
    }

    pub fn heal(&mut self, index: usize) {
        self.replicas[index].faults -= 1;
        let count = |test: fn(&Replica) -> bool| self.replicas.iter().filter(|it| test(it)).count();
        let (up, lost) = (count(|it| it.faults == 0), count(|it| it.lost_state));
        let (all, majority) = (self.replicas.len(), self.plan.majority());
        if up < all.min(majority + 1) || lost > all - majority {
            return;
        }
        for replica in self.replicas.iter_mut().filter(|it| it.faults == 0) {
            let Some((snapshot, log)) = std::mem::take(replica).rejoins_with else { continue };
            let mut judge: Judge = decode(&snapshot).expect("a judge reads its own snapshot");
            let differing = log.iter().filter(|(batch, count)| judge.apply(batch).len() != *count);
            self.replays.push(differing.count() == 0 && encode(&judge) == encode(&self.judge));
            self.judge = judge;
        }
    }

    /// Chooses a leader, if there is none and there can be one.
    pub fn elect(&mut self, now_ms: u64) {
        if self.leader.is_some() || !self.has_majority() {
            return;
        }
        let may_lead = |term: &u64| self.replicas[self.leader_of(*term)].votes();
        let term = (self.term + 1..).find(may_lead).expect("a majority has a member");
        (self.term, self.clocks) = (term, clocks(self.plan, term, now_ms));
        (self.leader, self.answers_until_ms) = (Some(self.leader_of(term)), u64::MAX);
        if let Some(batch) = self.last_saved.take() {
            let before = self.judge.tally();
            self.save(batch);
            self.replays.extend((self.judge.tally() != before).then_some(false));
        }
    }

    /// Terms go round the replicas.
    fn leader_of(&self, term: u64) -> usize {
        (term - 1) as usize % self.replicas.len()
    }
}

fn clocks(plan: &PoolPlan, term: u64, now_ms: u64) -> Vec<Clock> {
    let gateways = |cell| plan.indices_in(cell, plan.gateways).map(|it| it as u16).collect();
    Cell::all(plan.cells).map(|cell| Clock::of_cell(term, gateways(cell), now_ms)).collect()
}

impl Replica {
    fn votes(&self) -> bool {
        self.faults == 0 && self.rejoins_with.is_none()
    }
}
