//! What the ledger remembers of each run of a gateway, so that its records can come in any order, any number of times.
//!
//! Invariant: whatever is forgotten here is counted again if it comes again. That only makes a run of hops longer.

use std::collections::{BTreeMap, VecDeque};

use hearthmesh_protocol::{Counts, KeyTag, PublicKey, Report};
use roaring::RoaringTreemap;
use serde::{Deserialize, Serialize};

/// So many runs of each gateway are remembered, and the totals of so many of the latest.
const RUNS_KEPT: usize = 256;
const RUNS_WITH_TOTALS: usize = 4;
/// More volunteers than one run meets, unless its key is stolen.
const TOTALS_MAX: usize = 1 << 18;
const DAY_MS: u64 = 24 * 3_600_000;
const SEQUELS_MAX: usize = 1_024;

/// For each gateway, the most recently heard first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Runs(BTreeMap<u16, VecDeque<Run>>);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Run {
    id: u64,
    /// None of its hops was counted before the judge's time was this.
    pub heard_ms: u64,
    /// The numbers of the findings that have been taken.
    findings: RoaringTreemap,
    totals: BTreeMap<KeyTag, Total>,
    /// So many days after `heard_ms` those were last tidied.
    tidied_day: u64,
    /// What came of silences that may be yet to come, each with its finding's number.
    sequels: VecDeque<(u64, Report)>,
}

/// A run's hops at one volunteer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Total {
    /// The highest that it has told of.
    told: u64,
    /// Those of them that the judge has not been given, since a restore had lost the volunteer.
    owed: u64,
}

impl Runs {
    /// This `run` of a `gateway`, which has just been heard from. If that is the first time, it gets `heard_ms`.
    pub fn hear(&mut self, gateway: u16, run: u64, heard_ms: u64) -> &mut Run {
        let all = self.0.entry(gateway).or_default();
        let known = all.iter().position(|it| it.id == run).and_then(|at| all.remove(at));
        all.push_front(known.unwrap_or_else(|| Run { id: run, heard_ms, ..Run::default() }));
        all.truncate(RUNS_KEPT);
        if let Some(older) = all.get_mut(RUNS_WITH_TOTALS) {
            (older.totals, older.sequels) = Default::default();
        }
        &mut all[0]
    }

    pub fn has_finding(&self, gateway: u16, run: u64, number: u64) -> bool {
        let mut all = self.0.get(&gateway).into_iter().flatten();
        all.any(|it| it.id == run && it.findings.contains(number))
    }

    fn get(&self, gateway: u16, run: u64) -> Option<&Run> {
        self.0.get(&gateway)?.iter().find(|it| it.id == run)
    }

    /// See [`Run::heard_ms`].
    pub fn heard_ms(&self, gateway: u16, run: u64) -> Option<u64> {
        self.get(gateway, run).map(|it| it.heard_ms)
    }

    pub fn has_counts(&self, gateway: u16, run: u64, counts: &Counts) -> bool {
        let Some(run) = self.get(gateway, run) else {
            return false;
        };
        counts.0.iter().all(|it| run.totals.get(&it.tag).is_some_and(|own| own.told >= it.begun))
    }

    /// Gives up all hops that any run owes the volunteer with this `key`.
    pub fn take_owed(&mut self, key: PublicKey) -> u64 {
        let runs = self.0.values_mut().flat_map(|all| all.iter_mut().take(RUNS_WITH_TOTALS));
        runs.map(|run| run.take_owed(KeyTag::new(run.id, key))).fold(0, u64::saturating_add)
    }
}

impl Run {
    /// It tells of so many hops `begun` in all at one volunteer.
    pub fn raise(&mut self, tag: KeyTag, begun: u64) {
        if self.totals.len() >= TOTALS_MAX && !self.totals.contains_key(&tag) {
            self.totals.pop_first();
        }
        let total = self.totals.entry(tag).or_default();
        total.owed += begun.saturating_sub(total.told);
        total.told = total.told.max(begun);
    }

    /// Once a day by the judge's time, drops the totals of those who have been members and are no longer.
    pub fn tidy(&mut self, now_ms: u64, is_member: impl Fn(&KeyTag) -> bool) {
        let day = now_ms.saturating_sub(self.heard_ms) / DAY_MS;
        if std::mem::replace(&mut self.tidied_day, day) < day {
            self.totals.retain(|tag, total| total.owed > 0 || is_member(tag));
        }
    }

    /// Gives up the hops at that volunteer which the judge has not been given.
    pub fn take_owed(&mut self, tag: KeyTag) -> u64 {
        self.totals.get_mut(&tag).map_or(0, |total| std::mem::take(&mut total.owed))
    }

    /// Takes the finding with this `number`, which makes this `report`. Gives the later ones that have overtaken
    /// it, and may tell what came of its silence.
    pub fn add_finding(&mut self, number: u64, report: &Report) -> Vec<Report> {
        self.findings.insert(number);
        let overtaking = self.sequels.iter().filter(|(later, _)| *later > number);
        let sequels = overtaking.map(|(_, it)| it).filter(|it| is_sequel(it, report));
        let sequels = sequels.cloned().collect();
        if matches!(report, Report::Shown(..) | Report::Withheld(_) | Report::Spoilt(_)) {
            self.sequels.drain(..self.sequels.len().saturating_sub(SEQUELS_MAX - 1));
            self.sequels.push_back((number, report.clone()));
        }
        // One that has no gap before it overtakes nothing.
        self.sequels.retain(|(number, _)| self.findings.rank(*number) <= *number);
        sequels
    }
}

/// Whether `later` may tell what came of a silence in `earlier`.
fn is_sequel(later: &Report, earlier: &Report) -> bool {
    let Report::Audit(audit) = earlier else { return false };
    let has_silence = !audit.findings.unopened.union(audit.findings.withheld).is_empty();
    match later {
        Report::Shown(_, request) => has_silence && *request == audit.request,
        Report::Withheld(volunteer) | Report::Spoilt(volunteer) => {
            has_silence && audit.route.contains(volunteer)
        }
        _ => false,
    }
}
