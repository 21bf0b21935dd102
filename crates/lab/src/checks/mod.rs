//! Holds a drill's [`Record`] to each promise. One file for each; none does I/O.
//!
//! Invariant: a promise that the record does not put to the test is never reported as kept.

mod answers;
mod colluders;
mod detection;
mod figures;
mod health;
mod no_false_blame;
mod no_majority;
mod quarantine;
mod saved_verdicts;
mod service;
#[cfg(test)]
mod tests;
mod warnings;

use std::collections::BTreeMap;

use hearthmesh_protocol::Name;

use self::{detection::Career, health::Health, quarantine::Terms};
use crate::{
    record::Record,
    report::{Promises, Report},
    scenario::Scenario,
};

/// The most breaches of one promise that a report spells out.
const BREACHES_SHOWN: usize = 5;

/// The record, with what several checks need worked out.
struct History<'a> {
    scenario: &'a Scenario,
    record: &'a Record,
    health: Health,
    /// When a reader first saw each of the blamed.
    flagged: BTreeMap<Name, f64>,
    quarantines: BTreeMap<Name, Terms>,
}

impl History<'_> {
    fn is_quarantined(&self, name: Name, at_s: f64) -> bool {
        self.quarantines.get(&name).is_some_and(|terms| terms.spans.touch(at_s, at_s))
    }
}

/// What one check found.
#[derive(Debug, Default)]
struct Ruling {
    tested: bool,
    breaches: Vec<String>,
}

impl Ruling {
    fn new(tested: bool, breaches: impl IntoIterator<Item = String>) -> Self {
        Self { tested, breaches: breaches.into_iter().collect() }
    }

    /// Adds the breaches of a check that cannot by itself put the promise to the test.
    fn and(mut self, other: Self) -> Self {
        self.breaches.extend(other.breaches);
        self
    }

    fn enter(self, name: &str, violations: &mut Vec<String>) -> Option<bool> {
        let shown = self.breaches.iter().take(BREACHES_SHOWN);
        violations.extend(shown.map(|breach| format!("{name}: {breach}")));
        if self.breaches.len() > BREACHES_SHOWN {
            violations.push(format!("{name}: and {} more", self.breaches.len() - BREACHES_SHOWN));
        }
        if self.breaches.is_empty() { self.tested.then_some(true) } else { Some(false) }
    }
}

/// All of a report that follows from the record.
pub fn judge(scenario: &Scenario, record: &Record) -> Report {
    let health = Health::new(scenario, record);
    let (flagged, quarantines) = (record.flagged(), Terms::of_all(record));
    let history = &History { scenario, record, health, flagged, quarantines };
    let careers = &Career::of_all(history);
    let mut report = figures::report(history, careers);
    report.honest_flagged = no_false_blame::honest_flagged(history);

    let shares = no_false_blame::shares(history);
    let least = shares.iter().map(|share| share.part()).reduce(f64::min);
    report.figures.extend(least.map(|least| ("least_share_of_due".into(), least)));
    let (quarantined, seldom_in_quarantine) = quarantine::check(history);
    report.figures.insert("honest_hops_in_quarantine".into(), quarantined);

    let Report { promises, also_promised, violations, .. } = &mut report;
    let no_blame = no_false_blame::check(history).and(no_false_blame::fair_shares(record, &shares));
    promises.no_false_blame = no_blame.enter("no_false_blame", violations);
    promises.detection = detection::check(careers).enter("detection", violations);
    promises.saved_verdicts = saved_verdicts::check(record).enter("saved_verdicts", violations);
    promises.no_majority = no_majority::check(history, careers).enter("no_majority", violations);
    let others = [
        ("right_answers", answers::check(history)),
        ("seldom_in_quarantine", seldom_in_quarantine),
        ("no_work_after_verdict", warnings::no_work_after_verdict(history)),
        ("tainted_receipts", warnings::tainted_receipts(history)),
        ("evidence_stands_alone", warnings::evidence(record)),
        ("flagged_stay_out", warnings::flagged_stay_out(record)),
        ("colluders", colluders::check(history, careers)),
        ("stays_audited", no_majority::stays_audited(history)),
        ("answers_through_faults", service::answers_through_faults(history)),
        ("nobody_stops_the_pool", service::nobody_stops_the_pool(history)),
        ("one_answer_or_error", service::one_answer_or_error(history)),
        ("verdicts_resume", service::verdicts_resume(history)),
        ("audits_drain", service::audits_drain(history)),
        ("no_crashes", Ruling::new(true, record.crashes.iter().cloned())),
    ];
    for (name, ruling) in others {
        also_promised.insert(name.to_owned(), ruling.enter(name, violations));
    }
    report
}

/// As much of a report as can be told without knowing what was done to the pool.
pub fn judge_blind(scenario: &Scenario, record: &Record) -> Report {
    const WHATEVER_THE_FAULTS: [&str; 3] =
        ["right_answers", "evidence_stands_alone", "saved_verdicts"];
    let mut report = judge(scenario, record);
    report.also_promised.retain(|name, _| WHATEVER_THE_FAULTS.contains(&name.as_str()));
    report.violations.retain(|it| WHATEVER_THE_FAULTS.iter().any(|name| it.starts_with(name)));
    let no_false_blame = report.promises.no_false_blame.map(|_| report.honest_flagged.is_empty());
    let saved_verdicts = report.promises.saved_verdicts;
    let promises = Promises { no_false_blame, saved_verdicts, ..Promises::default() };
    Report { promises, cheaters: Vec::new(), ..report }
}

/// By when the pool has to be over the last outage in `record`; none if that never ends.
pub fn recovered_s(scenario: &Scenario, record: &Record) -> Option<f64> {
    Health::new(scenario, record).recovered_s()
}
