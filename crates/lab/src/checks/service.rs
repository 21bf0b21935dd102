//! Faults may cost time, but neither answers nor more than 3 s of verdicts.

use std::collections::BTreeSet;

use hearthmesh_protocol::{Name, Stage};

use super::{History, Ruling, health::Spans};
use crate::{
    limits::over_one_in_a_thousand,
    record::{Exchange, Injury, Node},
    scenario::{Attack, Target},
};

/// How soon after the leader's loss verdicts are to be read again.
const RESUME_S: f64 = 3.0;
/// A read that set out this soon after a fault may have beaten it.
const RACE_S: f64 = 0.05;
/// How long a gateway that was hit may take to be of use again.
const RETURN_S: f64 = 5.0;
/// The largest part of the volunteers whose loss at once is to go unnoticed, in percent.
const BEARABLE_PERCENT: f64 = 10.0;

pub fn answers_through_faults(history: &History) -> Ruling {
    let injuries = history.record.injuries.iter().map(|it| (it.start_s(), it.end_s()));
    let stallers = history.scenario.cheaters.iter().filter(|it| it.attack == Attack::Stall);
    let stalls = stallers.map(|it| (it.from_s, it.until_s.unwrap_or(history.record.end_s)));
    failures(history, &Spans::new(injuries.chain(stalls)))
}

/// Of the requests that were under way `during` these times and that the pool had the means to
/// answer, 99.9% are answered.
pub fn failures(history: &History, during: &Spans) -> Ruling {
    let exchanges = history.record.exchanges.iter();
    let due = exchanges.filter(|it| during.touch(it.due_s, it.done_s) && has_means(history, it));
    let due: Vec<_> = due.collect();
    // That another gateway stepped in does not excuse one that was well.
    let failed = due.iter().filter_map(|exchange| {
        let refusal = exchange.refusals.iter().find(|it| is_well(history, it.0, exchange));
        Some((exchange.due_s, exchange.outcome.as_ref().err().or(refusal.map(|it| &it.1))?))
    });
    let failed: Vec<_> = failed.collect();
    let breach = over_one_in_a_thousand(failed.len() as u64, due.len() as u64).then(|| {
        let (failed, due, (first_s, why)) = (failed.len(), due.len(), failed[0]);
        format!("{failed} of {due} requests failed, the first at {first_s:.2} s: {why}")
    });
    Ruling::new(!due.is_empty(), breach)
}

fn is_well(history: &History, gateway: usize, exchange: &Exchange) -> bool {
    let harmed = history.health.harmed(Node::Gateway(gateway));
    !harmed.touch(exchange.due_s - RETURN_S, exchange.done_s)
}

/// Whether a gateway was well, and enough volunteers of every stage.
fn has_means(history: &History, exchange: &Exchange) -> bool {
    let (pool, from_s, until_s) = (&history.scenario.pool, exchange.due_s, exchange.done_s);
    if !(0..pool.gateways).any(|gateway| is_well(history, gateway, exchange)) {
        return false;
    }
    let injuries = history.record.injuries.iter();
    let injuries = injuries.filter(|it| it.start_s() <= until_s && from_s - RETURN_S <= it.end_s());
    let (mut percent, mut lost) = (0.0, BTreeSet::<Name>::new());
    for injury in injuries {
        if let Target::Volunteers(share) = injury.fault.target {
            percent += share;
        }
        lost.extend(injury.nodes.iter().filter_map(|node| match node {
            Node::Volunteer(name) => Some(name),
            _ => None,
        }));
    }
    lost.extend(history.scenario.cheaters.iter().map(|cheater| cheater.volunteer));
    let left =
        |stage| lost.iter().filter(|it| it.stage == stage).count() < pool.per_stage() as usize;
    percent <= BEARABLE_PERCENT && Stage::all(pool.stages).all(left)
}

/// No cost may be hidden in a queue.
pub fn audits_drain(history: &History) -> Ruling {
    let (left, end_s) = (history.record.audits_left, history.record.end_s);
    let able =
        (0..history.scenario.pool.gateways).all(|it| history.health.is_calm(it, end_s, end_s));
    let tested = able && history.scenario.pool.verification;
    Ruling::new(tested, (able && left > 0).then(|| format!("{left} audits were never finished")))
}

pub fn verdicts_resume(history: &History) -> Ruling {
    let injuries = history.record.injuries.iter();
    let waits: Vec<_> =
        injuries.filter_map(|it| Some((it, resumed_after_s(history, it)?))).collect();
    let late = waits.iter().filter(|(_, wait_s)| *wait_s > RESUME_S).map(|(injury, wait_s)| {
        format!("after the leader's loss at {:.2} s, none for {wait_s:.2} s", injury.start_s())
    });
    Ruling::new(!waits.is_empty(), late)
}

/// If `injury` took the leader and left a majority in peace: how long no read succeeded.
pub fn resumed_after_s(history: &History, injury: &Injury) -> Option<f64> {
    let (record, lost_s) = (history.record, injury.start_s());
    let reads = record.good_reads().filter(|(read, _)| !injury.nodes.contains(&read.from));
    let reads = reads.filter(|(read, _)| read.start_s > lost_s + RACE_S);
    let read_s = reads.map(|(read, _)| read.end_s).fold(record.end_s, f64::min);
    let until_s = read_s.min(lost_s + RESUME_S);
    let again = |it: &Injury| it.hit_leader && lost_s < it.start_s() && it.start_s() < until_s;
    let in_peace = !history.health.doubtful_majority.touch(lost_s, until_s)
        && !record.injuries.iter().any(again);
    let known = read_s < record.end_s || read_s > lost_s + RESUME_S;
    (injury.hit_leader && in_peace && known).then_some(read_s - lost_s)
}
