//! Counts what a drill's [`Record`] shows of each promise, for the [`rules`]. Nothing here does I/O.

mod answers;
mod blame;
mod detection;
mod figures;
mod given_up;
mod health;
mod history;
mod no_majority;
mod on_time;
mod replays;
mod saved_verdicts;
mod service;
#[cfg(test)]
mod tests;
mod warnings;

pub use self::health::without_auditor;
use self::{health::Health, history::History};
use crate::{
    record::Record,
    report::{Promises, Report},
    rules::{self, Career, Ruling},
    scenario::Scenario,
};

/// All of a report that follows from the record.
pub fn judge(scenario: &Scenario, record: &Record) -> Report {
    let history = &History::new(scenario, record);
    let careers: &Vec<_> =
        &scenario.cheaters.iter().map(|it| detection::career(history, it)).collect();
    let flagged: Vec<_> = history.flagged.keys().copied().collect();
    let mut report = figures::report(history);
    report.cheaters = careers.iter().map(Career::report).collect();
    blame::enter(history, &mut report);
    on_time::enter(history, &mut report);
    for (name, ruling) in [
        ("detection", rules::detection(careers)),
        ("saved_verdicts", saved_verdicts::check(record)),
        ("no_majority", no_majority::check(history)),
        ("right_answers", answers::check(history)),
        ("no_work_after_verdict", warnings::no_work_after_verdict(history)),
        ("tainted_receipts", warnings::tainted_receipts(history)),
        ("evidence_stands_alone", warnings::evidence(record)),
        ("flagged_stay_out", rules::flagged_stay_out(record.comebacks.clone().into_iter())),
        ("colluders", rules::colluders(scenario, careers, &flagged)),
        ("stays_audited", no_majority::stays_audited(history)),
        ("answers_through_faults", service::answers_through_faults(history)),
        ("nobody_stops_the_pool", service::nobody_stops_the_pool(history)),
        ("one_answer_or_error", service::one_answer_or_error(history)),
        ("verdicts_resume", service::verdicts_resume(history)),
        ("audits_drain", service::audits_drain(history)),
        ("signs_own_results", signs_own_results(scenario, record)),
        ("no_crashes", Ruling::new(true, record.crashes.iter().cloned())),
    ] {
        ruling.enter(name, &mut report);
    }
    report
}

/// On the stand-in's ordinary traffic the self-check replaces nothing, or it would hide a bound that is
/// too tight.
fn signs_own_results(scenario: &Scenario, record: &Record) -> Ruling {
    let is_ordinary = scenario.pool.model.is_none()
        && scenario.cheaters.is_empty()
        && scenario.pool.flip_rate == 0.0
        && !scenario.traffic.is_crafted();
    let replacers = record.replacers.iter().filter(|_| is_ordinary);
    Ruling::new(is_ordinary, replacers.map(|name| format!("{name} signed the reference")))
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
