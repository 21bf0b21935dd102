//! The ledger's table of answers.
//!
//! Invariants:
//! - It is a function of the log, and records may come in any order, any number of times.
//! - Good news of a run comes from one gateway's key, the first to give any, and only while the pool file lists it.
//! - Any trusted node may give bad news of any answer, even under a key since replaced as a routine.
//! - When a run is lost, whatever it has left unsettled or reopened is doubted.
//! - The horizon never goes back, and rows expire only behind it.

use std::collections::{BTreeMap, BTreeSet};

use hearthmesh_protocol::{
    AnswerUpdate, AnswerUpdates, Epoch, Flag, Peer, Pool, PublicKey, Roster, SignedAnswers,
};
use roaring::RoaringTreemap;
use serde::{Deserialize, Serialize};

use crate::{
    Answers, Fact, Reading, Receipt, Reopened, Rows, RunId, Tick, Voucher, flagged_among,
    stops::Stops,
    window::{Window, WindowV2, expire_all},
};

/// What a majority has committed about all answers in the retention window, and what can taint earlier ones.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Table {
    epoch: Option<Epoch>,
    horizon_ms: u64,
    runs: BTreeMap<RunId, Run>,
    stops: Stops,
    taint_count: u64,
    /// By the run that looks at them.
    reopened: BTreeMap<RunId, Reopened>,
    /// Only format 3 stores it, whose log has to replay to the same bytes. No label rests on it.
    #[serde(skip)]
    remembers_from_ms: Option<u64>,
}

/// A [`Table`] as format 3 stores it.
#[derive(Serialize, Deserialize)]
pub struct TableV3 {
    epoch: Option<Epoch>,
    horizon_ms: u64,
    runs: BTreeMap<RunId, Run>,
    stops: Stops,
    taint_count: u64,
    remembers_from_ms: Option<u64>,
}

impl From<TableV3> for Table {
    fn from(table: TableV3) -> Self {
        let TableV3 { epoch, horizon_ms, runs, stops, taint_count, remembers_from_ms } = table;
        Self { epoch, horizon_ms, runs, stops, taint_count, remembers_from_ms, ..Self::default() }
    }
}

impl From<Table> for TableV3 {
    fn from(table: Table) -> Self {
        let Table { epoch, horizon_ms, runs, stops, taint_count, remembers_from_ms, .. } = table;
        Self { epoch, horizon_ms, runs, stops, taint_count, remembers_from_ms }
    }
}

/// A [`Table`] as format 2 stores it.
#[derive(Serialize, Deserialize)]
pub struct TableV2 {
    epoch: Option<Epoch>,
    horizon_ms: u64,
    runs: BTreeMap<RunId, RunV2>,
    stops: Stops,
    taint_count: u64,
}

impl From<TableV2> for Table {
    fn from(TableV2 { epoch, horizon_ms, runs, stops, taint_count }: TableV2) -> Self {
        let runs = runs.into_iter().map(|(id, run)| (id, run.into())).collect();
        Self { epoch, horizon_ms, runs, stops, taint_count, ..Self::default() }
    }
}

impl From<Table> for TableV2 {
    fn from(Table { epoch, horizon_ms, runs, stops, taint_count, .. }: Table) -> Self {
        let runs = runs.into_iter().map(|(id, run)| (id, run.into())).collect();
        Self { epoch, horizon_ms, runs, stops, taint_count }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Run {
    owner: Option<Owner>,
    window: Window,
    /// Whether its gateway has spoken since the leader last gave it up.
    may_be_unsettled: bool,
}

/// A [`Run`] as format 2 stores it.
#[derive(Serialize, Deserialize)]
struct RunV2 {
    owner: Option<Owner>,
    window: WindowV2,
    may_be_unsettled: bool,
}

impl From<RunV2> for Run {
    fn from(RunV2 { owner, window, may_be_unsettled }: RunV2) -> Self {
        Self { owner, window: window.into(), may_be_unsettled }
    }
}

impl From<Run> for RunV2 {
    fn from(Run { owner, window, may_be_unsettled }: Run) -> Self {
        Self { owner, window: window.into(), may_be_unsettled }
    }
}

/// The gateway that gives a run's good news.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Owner {
    seat: u16,
    key: PublicKey,
    /// The one in which it first did so.
    epoch: Option<Epoch>,
}

/// What came of a record that has been applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Commit {
    /// The table has it.
    Taken,
    /// It has, but the leader had doubted some answer that the record settles. Promise 2 must not count that one.
    Overruled,
}

// What the log does to it.
impl Table {
    /// What a ledger of format 1 begins with, at its first entry of a later one.
    pub fn from_v1(updates: &AnswerUpdates, roster: &Roster) -> Self {
        let mut table = Self::default();
        table.handle_v1_updates(updates.iter());
        // Format 1's receipts hold no version. Its gateways import those that a stop was against as doubted.
        table.stops.follow(&roster.stops, 0);
        table
    }

    /// Merges a record, as far as its signer is believed in the ledger's `pool` file.
    pub fn handle_answers(&mut self, signed: &SignedAnswers, pool: &Pool) {
        let Some(record) = Answers::open(signed).filter(|_| is_heard(signed.key, pool)) else {
            return;
        };
        let (run, key) = (self.runs.entry(record.run).or_default(), signed.key);
        if let Some(seat) = Peer::index_in(&pool.gateways, key)
            && (record.rows.has_good_news() || record.reopened.version > 0)
            && run.owner.get_or_insert(Owner { seat: seat as u16, key, epoch: self.epoch }).key
                == key
        {
            self.taint_count += run.window.merge(&record.rows, record.expires_ms);
            run.may_be_unsettled = true;
            if self.is_later_list(&record) {
                self.reopened.insert(record.run, record.reopened.clone());
            }
        } else {
            self.add_bad_news(&record);
        }
        self.taint_those_on_spoilt_caches(&record);
    }

    fn is_later_list(&self, record: &Answers) -> bool {
        record.reopened.version > self.reopened.get(&record.run).map_or(0, |it| it.version)
    }

    /// Either half may come last, in this `record`: that caches are spoilt, or that an answer stands on them.
    fn taint_those_on_spoilt_caches(&mut self, record: &Answers) {
        let candidates = match record.rows.with(Fact::Tainted).contains(0) {
            true => Vec::from_iter(self.runs.iter().map(|(id, run)| (*id, &run.window.rows))),
            false => vec![(record.run, &record.rows)],
        };
        let are_spoilt = |caches: &RunId| {
            self.runs.get(caches).is_some_and(|it| it.window.rows.with(Fact::Tainted).contains(0))
        };
        let mut heirs = Vec::new();
        for (id, rows) in candidates {
            let spoilt = rows.on_caches().filter(|(_, caches)| are_spoilt(caches));
            heirs.extend(spoilt.map(|(number, _)| (id, number)));
        }
        for (id, number) in heirs {
            let rows = &mut self.runs.entry(id).or_default().window.rows;
            self.taint_count += u64::from(rows.add_fact(number, Fact::Tainted));
        }
    }

    /// Takes what a waiting batch of format 1 has of answers.
    pub fn handle_v1_updates<'a>(&mut self, updates: impl IntoIterator<Item = &'a AnswerUpdate>) {
        Answers::from_v1(updates).iter().for_each(|record| self.add_bad_news(record));
    }

    fn add_bad_news(&mut self, record: &Answers) {
        let window = &mut self.runs.entry(record.run).or_default().window;
        self.taint_count += window.merge(&record.rows.bad_news(), record.expires_ms);
    }

    /// Takes the leader's word. The `flags` are the ledger's.
    pub fn handle_tick(&mut self, tick: &Tick, flags: &[Flag]) {
        self.horizon_ms = self.horizon_ms.max(tick.horizon_ms);
        expire_all(self.runs.values_mut().map(|it| &mut it.window), self.horizon_ms, flags);
        self.runs
            .retain(|id, run| run.window.rows.first().is_some() || self.reopened.contains_key(id));
        self.follow_runs(tick);
    }

    /// The same in a log of format 3.
    pub fn handle_v3_tick(&mut self, tick: &Tick, flags: &[Flag]) {
        self.handle_tick(tick, flags);
        self.remembers_from_ms.get_or_insert(self.horizon_ms);
    }

    /// And of format 2.
    pub fn handle_v2_tick(&mut self, tick: &Tick) {
        self.horizon_ms = self.horizon_ms.max(tick.horizon_ms);
        self.runs.values_mut().for_each(|run| run.window.drop_expired(self.horizon_ms));
        self.runs.retain(|_, run| run.window.last_expiry_ms().is_some());
        self.follow_runs(tick);
    }

    fn follow_runs(&mut self, tick: &Tick) {
        let epoch = *self.epoch.get_or_insert(tick.epoch);
        for (id, run) in &mut self.runs {
            if let Some(owner) = &mut run.owner {
                owner.epoch.get_or_insert(epoch);
            }
            if tick.lost_runs.contains(id) {
                run.window.rows.doubt_unsettled_from(run.window.start());
                run.may_be_unsettled = false;
            }
        }
        tick.lost_runs.iter().for_each(|id| self.doubt_reopened(*id));
    }

    /// The `lost` run may have warned of any of them.
    fn doubt_reopened(&mut self, lost: RunId) {
        let Some(reopened) = self.reopened.get_mut(&lost) else { return };
        for (id, numbers) in std::mem::take(&mut reopened.answers) {
            let window = &mut self.runs.entry(id).or_default().window;
            window.merge(&Rows::all_with(Fact::Doubted, numbers), reopened.expires_ms);
        }
    }

    /// The ledger was restored from a backup. The next tick begins a new epoch.
    pub fn handle_loss(&mut self) {
        self.epoch = None;
    }

    /// Notes the stops on the `roster`, after an entry that has changed it.
    pub fn follow(&mut self, roster: &Roster) {
        self.stops.follow(&roster.stops, roster.version);
    }
}

// What it says.
impl Table {
    /// None in a new or restored ledger, until the first tick.
    pub fn epoch(&self) -> Option<Epoch> {
        self.epoch
    }

    /// The ledger's time. Answers that expire before it are gone. 0 before the first tick.
    pub fn horizon_ms(&self) -> u64 {
        self.horizon_ms
    }

    /// All that [`label`](crate::label) needs for this `receipt`, given the ledger's `roster` at the same moment.
    pub fn read(&self, receipt: &Receipt, roster: &Roster) -> Reading {
        let run = self.runs.get(&receipt.id.run);
        let mut row = run.map(|it| it.window.rows.row(receipt.id.number)).unwrap_or_default();
        if row.has(Fact::Ended) && run.is_some_and(|it| receipt.id.number < it.window.start()) {
            // Its row has expired, and any doubt with it, whatever time its receipt gives.
            row.set(Fact::Doubted, true);
        }
        let is_stolen = |key| roster.register.pool.as_ref().is_some_and(|it| it.is_stolen(key));
        let voucher = match run.and_then(|it| it.owner) {
            None => Voucher::Nobody,
            Some(owner) if owner.seat != receipt.gateway || is_stolen(owner.key) => Voucher::Thief,
            Some(owner) => Voucher::Gateway(owner.epoch),
        };
        let route = receipt.route(&row.later);
        let (flagged, stopped_at) =
            (flagged_among(&route, &roster.flags), self.stops.latest(&route));
        let unsettled = Some(receipt.id.run).filter(|_| !row.has(Fact::Settled));
        let reopened = self.reopened.iter().filter(|(_, it)| it.has(receipt.id)).map(|it| *it.0);
        let with_seat = |id: RunId| Some((self.runs.get(&id)?.owner?.seat, id));
        let open_at = unsettled.into_iter().chain(reopened).filter_map(with_seat).collect();
        let (epoch, horizon_ms) = (self.epoch, self.horizon_ms);
        Reading { row, voucher, flagged, stopped_at, epoch, horizon_ms, open_at }
    }

    /// What to tell the gateway that signed a record that has been applied. None if it was refused. It is the same
    /// however often the record is sent.
    pub fn commit_of(&self, signed: &SignedAnswers, pool: &Pool) -> Option<Commit> {
        Peer::index_in(&pool.gateways, signed.key)?;
        let Answers { run, rows, .. } = Answers::open(signed)?;
        let vouched_for = rows.with(Fact::Settled) - rows.with(Fact::Doubted);
        let doubted = self.runs.get(&run).map(|it| it.window.rows.with(Fact::Doubted));
        let is_overruled = doubted.is_some_and(|it| !it.is_disjoint(&vouched_for));
        Some(if is_overruled { Commit::Overruled } else { Commit::Taken })
    }

    /// Whether a record says anything that the table lacks.
    pub(crate) fn is_news(&self, signed: &SignedAnswers) -> bool {
        Answers::unchecked(signed).is_some_and(|it| self.is_later_list(&it) || !self.covers(it))
    }

    /// Whether a record that the log has had needs no further try under another `pool` file.
    pub(crate) fn has_taken(&self, signed: &SignedAnswers, pool: &Pool) -> bool {
        let Some(mut record) = Answers::unchecked(signed) else { return true };
        if is_heard(signed.key, pool) {
            // If its good news does not count now, it never will.
            record.rows = record.rows.bad_news();
        }
        self.covers(record)
    }

    fn covers(&self, Answers { run, expires_ms, mut rows, .. }: Answers) -> bool {
        if expires_ms < self.horizon_ms {
            rows.expire_below(u64::MAX);
        }
        rows.first().is_none() || self.runs.get(&run).is_some_and(|it| it.window.rows.covers(&rows))
    }

    /// The numbers of the answers that audits have tainted, expired or not, for each run that has any.
    pub fn taints(&self) -> impl Iterator<Item = (RunId, RoaringTreemap)> {
        let all =
            self.runs.iter().map(|(id, run)| (*id, run.window.rows.with(Fact::Tainted).clone()));
        all.filter(|(_, numbers)| !numbers.is_empty())
    }

    /// The seats of the gateways that have answers in the window.
    pub fn seats(&self) -> BTreeSet<u16> {
        let runs = self.runs.values().filter(|run| run.window.last_expiry_ms().is_some());
        runs.filter_map(|run| Some(run.owner?.seat)).collect()
    }

    /// How many there have ever been.
    pub fn taint_count(&self) -> u64 {
        self.taint_count
    }

    /// Whether all of its answers have expired.
    pub(crate) fn is_empty(&self) -> bool {
        self.runs.values().all(|run| run.window.last_expiry_ms().is_none())
    }

    /// The runs that have to hold a lease, or be doubted, each with its gateway's seat.
    pub(crate) fn unsettled_runs(&self) -> impl Iterator<Item = (u16, RunId)> {
        let runs = self.runs.iter().filter(|(_, run)| run.may_be_unsettled);
        runs.filter_map(|(id, run)| Some((run.owner?.seat, *id)))
    }
}

/// Whether the table takes bad news that this `key` has signed.
pub(crate) fn is_heard(key: PublicKey, pool: &Pool) -> bool {
    let mut nodes = [&pool.gateways, &pool.auditors, &pool.verifiers].into_iter().flatten();
    nodes.any(|it| it.key == key) || pool.routine_keys.contains(&key)
}
