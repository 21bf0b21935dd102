//! What is known of one run's answers. A gateway's book, a record and the ledger's table all hold this.
//!
//! Invariant: knowledge only grows. Rows can be [merged](Rows::merge) in any order, any number of times, with the
//! same result.

use std::collections::{BTreeMap, BTreeSet};

use hearthmesh_protocol::{CheckError, Flag, Holder, Mark, Name, Stage};
use roaring::RoaringTreemap;
use serde::{Deserialize, Serialize};

use crate::RunId;

/// So many numbers in a set take about the room of one later volunteer.
const NUMBERS_FOR_A_HOLDER: u64 = 8;

/// Something that is true of an answer, and stays true.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fact {
    /// It was handed over, or broke off. Nobody else will serve it.
    Ended,
    /// All audits that bear on it have ended, so it stays `audited` if its gateway goes, unless it is reopened.
    Settled,
    /// Sampling was not live, or an audit that it was due can no longer be made.
    Doubted,
    /// Every hop was recomputed, and passed.
    Checked,
    /// A hop failed, or both holders of a tensor withheld it.
    Tainted,
    /// Every hop was in the class `exact`.
    Exact,
    /// Trusted machines computed some or all of it. A receipt with no first route says so by itself.
    ByGateway,
}

impl Fact {
    /// In the order in which they are stored.
    pub const ALL: [Self; 7] = {
        use Fact::*;
        [Ended, Settled, Doubted, Checked, Tainted, Exact, ByGateway]
    };

    /// Whether it can only lower a label, so that any trusted node may say it of any answer.
    fn is_bad(self) -> bool {
        matches!(self, Self::Doubted | Self::Tainted)
    }

    /// Whether it is still known after its answer has expired. `Ended` then says that the whole route is, of which
    /// `ByGateway` is a part.
    fn outlasts_expiry(self) -> bool {
        matches!(self, Self::Ended | Self::Tainted | Self::ByGateway)
    }
}

/// How an answer's latest full check stands, unless it has passed or has found a taint. The greater is the later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Check {
    /// How many came before it.
    pub earlier: u32,
    /// Why it came to nothing. None while it runs.
    pub failure: Option<CheckError>,
}

/// What is known of one answer, beside what its receipt holds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Row {
    facts: [bool; Fact::ALL.len()],
    /// Who served it beside its first route, in the order in which they joined.
    pub later: Vec<Holder>,
    /// Its latest full check.
    pub check: Option<Check>,
    /// The roster's version at its end, if it was all in `exact` and a volunteer of it was stopped while it was open.
    /// Otherwise 0. Such a stop does not doubt it: it is drawn after the stop, and its audit asks no volunteer.
    pub outlived_stops: u64,
}

impl Row {
    /// Whether `fact` is known.
    pub fn has(&self, fact: Fact) -> bool {
        self.facts[fact as usize]
    }

    /// Says whether `fact` is known.
    pub fn set(&mut self, fact: Fact, is_known: bool) {
        self.facts[fact as usize] = is_known;
    }

    /// Whether `later` is whole. An answer is checked only when all of it has been computed.
    pub fn is_route_complete(&self) -> bool {
        self.has(Fact::Ended) || self.has(Fact::Checked)
    }

    /// The part that can still taint its answer after that has expired.
    pub(crate) fn lasting_bad_news(&self) -> Self {
        let mut row = Self { later: self.later.clone(), ..Self::default() };
        row.set(Fact::Tainted, self.has(Fact::Tainted));
        row
    }

    /// Whether it has all of `other` that a look-up shows.
    pub(crate) fn covers(&self, other: &Self) -> bool {
        let is_decided = self.has(Fact::Checked) || self.has(Fact::Tainted);
        Fact::ALL.into_iter().all(|it| it == Fact::Settled || self.has(it) || !other.has(it))
            && other.later.iter().all(|it| self.later.contains(it))
            && self.outlived_stops >= other.outlived_stops
            && (is_decided || self.check >= other.check)
    }
}

/// A [`Holder`] in fewer bytes, since its name is encoded as text.
type PackedHolder = (Stage, u32, Mark);

/// The rows of one run, by number. Each fact is a compressed set, so an answer takes under two bits on average.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Rows {
    facts: [RoaringTreemap; Fact::ALL.len()],
    later: BTreeMap<u64, Vec<PackedHolder>>,
    checks: BTreeMap<u64, Check>,
    outlived_stops: BTreeMap<u64, u64>,
    /// Answers, each with [caches](RunId::of_caches) that it stands on and whose giver may not know of it.
    caches: BTreeSet<(u64, RunId)>,
}

/// [`Rows`] as format 2 stores them.
#[derive(Serialize, Deserialize)]
pub(crate) struct RowsV2 {
    facts: [RoaringTreemap; Fact::ALL.len()],
    later: BTreeMap<u64, Vec<PackedHolder>>,
    checks: BTreeMap<u64, Check>,
}

impl From<RowsV2> for Rows {
    fn from(RowsV2 { facts, later, checks }: RowsV2) -> Self {
        Self { facts, later, checks, ..Self::default() }
    }
}

impl From<Rows> for RowsV2 {
    fn from(Rows { facts, later, checks, .. }: Rows) -> Self {
        Self { facts, later, checks }
    }
}

impl Rows {
    /// Says one `fact` of the answers with these `numbers`.
    pub(crate) fn all_with(fact: Fact, numbers: RoaringTreemap) -> Self {
        let mut rows = Self::default();
        rows.facts[fact as usize] = numbers;
        rows
    }

    /// The numbers of the answers of which `fact` is known.
    pub fn with(&self, fact: Fact) -> &RoaringTreemap {
        &self.facts[fact as usize]
    }

    /// One answer's. It is blank if nothing is known.
    pub fn row(&self, number: u64) -> Row {
        let unpack = |&(stage, index, mark)| Holder { name: Name { stage, index }, mark };
        Row {
            facts: Fact::ALL.map(|it| self.with(it).contains(number)),
            later: self.later.get(&number).into_iter().flatten().map(unpack).collect(),
            check: self.checks.get(&number).copied(),
            outlived_stops: self.outlived_stops.get(&number).copied().unwrap_or(0),
        }
    }

    /// Adds what `row` says of one answer.
    pub fn add(&mut self, number: u64, row: &Row) {
        let pack = |it: &Holder| (it.name.stage, it.name.index, it.mark);
        self.add_later(number, row.later.iter().map(pack));
        row.check.into_iter().for_each(|check| self.add_check(number, check));
        self.add_outlived_stops(number, row.outlived_stops);
        for fact in Fact::ALL.into_iter().filter(|it| row.has(*it)) {
            self.add_fact(number, fact);
        }
    }

    /// Adds one fact, and says whether it is new.
    pub fn add_fact(&mut self, number: u64, fact: Fact) -> bool {
        if matches!(fact, Fact::Checked | Fact::Tainted) {
            self.checks.remove(&number);
        }
        self.facts[fact as usize].insert(number)
    }

    fn add_later(&mut self, number: u64, holders: impl Iterator<Item = PackedHolder>) {
        for holder in holders {
            let known = self.later.entry(number).or_default();
            if !known.contains(&holder) {
                known.push(holder);
            }
        }
    }

    fn add_check(&mut self, number: u64, check: Check) {
        if [Fact::Checked, Fact::Tainted].iter().all(|it| !self.with(*it).contains(number)) {
            let known = self.checks.entry(number).or_insert(check);
            *known = check.max(*known);
        }
    }

    /// See [`Row::outlived_stops`].
    pub(crate) fn add_outlived_stops(&mut self, number: u64, version: u64) {
        if version > self.outlived_stops.get(&number).copied().unwrap_or(0) {
            self.outlived_stops.insert(number, version);
        }
    }

    pub(crate) fn add_caches(&mut self, number: u64, caches: RunId) {
        self.caches.insert((number, caches));
    }

    /// The answers that are tainted if some caches are, each with those.
    pub(crate) fn on_caches(&self) -> impl Iterator<Item = (u64, RunId)> {
        self.caches.iter().copied()
    }

    /// Adds all that `other` knows.
    pub fn merge(&mut self, other: &Self) {
        self.caches.extend(&other.caches);
        self.facts.iter_mut().zip(&other.facts).for_each(|(own, more)| *own |= more);
        if !self.checks.is_empty() {
            let decided = other.with(Fact::Checked) | other.with(Fact::Tainted);
            self.checks.retain(|number, _| !decided.contains(*number));
        }
        other.later.iter().for_each(|(number, it)| self.add_later(*number, it.iter().copied()));
        other.checks.iter().for_each(|(number, check)| self.add_check(*number, *check));
        other.outlived_stops.iter().for_each(|(number, it)| self.add_outlived_stops(*number, *it));
    }

    /// All that it knows of the answers with these `numbers`.
    pub fn select(&self, numbers: &RoaringTreemap) -> Self {
        Self {
            facts: Fact::ALL.map(|it| numbers & self.with(it)),
            later: numbers
                .iter()
                .filter_map(|it| Some((it, self.later.get(&it)?.clone())))
                .collect(),
            checks: numbers.iter().filter_map(|it| Some((it, *self.checks.get(&it)?))).collect(),
            outlived_stops: numbers
                .iter()
                .filter_map(|it| Some((it, *self.outlived_stops.get(&it)?)))
                .collect(),
            caches: numbers
                .iter()
                .flat_map(|it| self.caches.range((it, RunId(0))..=(it, RunId(u64::MAX))).copied())
                .collect(),
        }
    }

    /// The part that can only lower a label: taints, doubts, later volunteers and caches.
    pub fn bad_news(&self) -> Self {
        let if_bad =
            |it: Fact| if it.is_bad() { self.with(it).clone() } else { Default::default() };
        let (later, caches) = (self.later.clone(), self.caches.clone());
        Self { facts: Fact::ALL.map(if_bad), later, caches, ..Self::default() }
    }

    /// Whether it has more than that.
    pub(crate) fn has_good_news(&self) -> bool {
        Fact::ALL.iter().any(|it| !it.is_bad() && !self.with(*it).is_empty())
            || !self.checks.is_empty()
            || !self.outlived_stops.is_empty()
    }

    /// The numbers of the answers that have later volunteers, each with those.
    pub fn moves(&self) -> impl Iterator<Item = (u64, Vec<Holder>)> {
        self.later.keys().map(|number| (*number, self.row(*number).later))
    }

    /// Whether it has all that `other` knows.
    pub(crate) fn covers(&self, other: &Self) -> bool {
        let has_facts = self.facts.iter().zip(&other.facts).all(|(own, more)| more.is_subset(own));
        let mut with_more =
            other.later.keys().chain(other.checks.keys()).chain(other.outlived_stops.keys());
        has_facts
            && other.caches.is_subset(&self.caches)
            && with_more.all(|number| self.row(*number).covers(&other.row(*number)))
    }

    /// The lowest number of which it knows anything.
    pub fn first(&self) -> Option<u64> {
        let others = [
            self.later.keys().next().copied(),
            self.checks.keys().next().copied(),
            self.caches.first().map(|it| it.0),
        ];
        self.facts.iter().map(RoaringTreemap::min).chain(others).flatten().min()
    }

    /// The run has gone, and its audits and checks with it. The answers below `number` have expired.
    pub(crate) fn doubt_unsettled_from(&mut self, number: u64) {
        let mut unsettled = self.with(Fact::Ended) - self.with(Fact::Settled);
        unsettled.remove_range(..number);
        self.facts[Fact::Doubted as usize] |= unsettled;
        for check in self.checks.values_mut() {
            check.failure.get_or_insert(CheckError::TooOld);
        }
    }

    /// Of the answers below `number`, keeps only who served them and whether they are tainted.
    pub(crate) fn expire_below(&mut self, number: u64) {
        for (fact, numbers) in Fact::ALL.into_iter().zip(&mut self.facts) {
            if !fact.outlasts_expiry() {
                numbers.remove_range(..number);
            }
            numbers.optimize();
        }
        self.checks = self.checks.split_off(&number);
        self.outlived_stops = self.outlived_stops.split_off(&number);
        self.caches = self.caches.split_off(&(number, RunId(0)));
    }

    /// Keeps nothing of them, as format 2 did.
    pub(crate) fn drop_below(&mut self, number: u64) {
        for numbers in &mut self.facts {
            numbers.remove_range(..number);
            numbers.optimize();
        }
        self.later = self.later.split_off(&number);
        self.checks = self.checks.split_off(&number);
    }

    /// The room that the routes of the answers below `number` take, in later volunteers.
    pub(crate) fn route_size_below(&self, number: u64) -> usize {
        let later: usize = self.later.range(..number).map(|(_, later)| later.len()).sum();
        let by_gateway = number.checked_sub(1).map_or(0, |it| self.with(Fact::ByGateway).rank(it));
        later + (by_gateway / NUMBERS_FOR_A_HOLDER) as usize
    }

    /// Gives up the routes of the older half of the answers below `number` whose receipts do not name all who served
    /// them. Those that one of these `flags` taints stay tainted.
    pub(crate) fn forget_older_routes(&mut self, number: u64, flags: &[Flag]) {
        let mut all = self.with(Fact::ByGateway) | RoaringTreemap::from_iter(self.later.keys());
        all.remove_range(number..);
        for number in all.iter().take(all.len().div_ceil(2) as usize) {
            if self
                .row(number)
                .later
                .iter()
                .any(|holder| flags.iter().any(|flag| flag.blames(holder)))
            {
                self.add_fact(number, Fact::Tainted);
            }
            self.later.remove(&number);
            self.facts[Fact::Ended as usize].remove(number);
            self.facts[Fact::ByGateway as usize].remove(number);
        }
    }
}
