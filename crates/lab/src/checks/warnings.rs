//! What follows from a verdict: no more work, tainted receipts, and evidence that anyone can check.

use std::collections::{BTreeMap, BTreeSet};

use hearthmesh_protocol::Name;

use super::history::History;
use crate::{
    record::{Answer, Exchange, ReceiptStatus, Record},
    rules::Ruling,
    scenario::{CheaterPlan, Evasion, Harm, Node, QuirkChange},
};

/// How long gateways that reach a majority may take to act on a verdict.
const ACT_S: f64 = 2.0;

/// A recheck outwaits a pause of this length, with time to spare.
const SHORT_PAUSE_S: f64 = 15.0;

/// A recheck has given up by then, and the stop is saved.
const STOP_S: f64 = 30.0;

pub fn no_work_after_verdict(history: &History) -> Ruling {
    let (record, mut ruling) = (history.record, Ruling::default());
    for (name, seen_s) in &history.flagged {
        // For a gateway that was cut off at first, the time runs from when it showed the verdict.
        let mut shown_s = vec![f64::INFINITY; history.scenario.pool.gateways];
        for (read, verdicts) in record.good_reads() {
            if let Node::Gateway(gateway) = read.from
                && verdicts.iter().any(|it| it.blames() && it.volunteer == *name)
            {
                shown_s[gateway] = shown_s[gateway].min(read.end_s);
            }
        }
        let too_late = |gateway, at_s: f64| {
            let reached = |from_s| history.health.reaches_majority(gateway, from_s, from_s + ACT_S);
            (at_s > seen_s + ACT_S
                && (reached(*seen_s) || history.health.is_calm(gateway, at_s, at_s)))
                || (at_s > shown_s[gateway] + ACT_S && reached(shown_s[gateway]))
        };
        let mut answers = record.answers().filter(|(it, answer)| {
            too_late(it.gateway, it.sent_s) || (answer.audited && it.sent_s > seen_s + ACT_S)
        });
        ruling.tested |= answers.clone().next().is_some();
        let answered = answers.find(|(_, answer)| answer.route.contains(name));
        // Only the cheater knows of canaries, and of attempts that failed.
        let mut hops = record.cheater_hops.get(name).into_iter().flatten();
        let carried = hops.find(|hop| too_late(hop.gateway, hop.issued_s));
        if let Some(at_s) = answered.map(|(it, _)| it.sent_s).or(carried.map(|hop| hop.issued_s)) {
            ruling
                .breaches
                .push(format!("{name}, flagged at {seen_s:.2} s, got work at {at_s:.2} s"));
        }
    }
    ruling
}

/// Every answer through a flagged volunteer ends up tainted. One that only the honest served may be
/// only if it is a language model's and coarse, once in a thousand.
pub fn tainted_receipts(history: &History) -> Ruling {
    let (scenario, record, mut ruling) = (history.scenario, history.record, Ruling::default());
    let known = |name| history.flagged.get(name).is_some_and(|at_s| at_s + ACT_S < record.end_s);
    let is_coarse_text = |answer: &Answer| answer.stream.is_some() && !answer.exact;
    let looked_up = record.answers().filter(|(_, it)| it.later.is_some() && is_coarse_text(it));
    let mut moved_by_chance = 0..looked_up.count().div_ceil(1000);
    for (exchange, answer) in record.answers() {
        let (&Exchange { gateway, sent_s, done_s, .. }, route) = (exchange, &answer.route);
        let (Some(status), receipt) = (answer.later, &answer.receipt) else { continue };
        let informed = history.health.reaches_majority(gateway, record.end_s - ACT_S, record.end_s);
        let culprit = route.iter().find(|it| known(*it)).copied().filter(|_| informed);
        ruling.tested |= culprit.is_some();
        // A response that says `checked` or `tainted` counts as audited, so its receipt has to bear it out.
        let may_forget = history.health.harmed(Node::Gateway(gateway)).touch(sent_s, record.end_s);
        if let Some(mark) = answer.decided
            && ![mark, ReceiptStatus::Tainted].contains(&status)
            && (status == ReceiptStatus::Audited || !may_forget)
        {
            ruling.breaches.push(format!("{receipt} was marked {mark:?}, and is {status:?}"));
        }
        if status == ReceiptStatus::Tainted {
            let has_cause = !scenario.is_honest(route, done_s)
                || route.iter().any(|name| history.flagged.contains_key(name))
                || (is_coarse_text(answer) && moved_by_chance.next().is_some());
            if !has_cause {
                ruling
                    .breaches
                    .push(format!("{receipt} had only honest volunteers, and is tainted"));
            }
            continue;
        }
        // A receipt's id holds its first route. Who took over has to be told to a majority, or be on a disk.
        let lost = status == ReceiptStatus::Unverified
            && may_have_lost_moves(record, exchange)
            && !history.health.reaches_majority(gateway, sent_s, done_s + ACT_S)
            && !route.iter().take(scenario.pool.stages).any(known);
        if let Some(name) = culprit.filter(|_| !lost) {
            ruling.breaches.push(format!("{receipt} went through {name}, and is {status:?}"));
        }
    }
    ruling.breaches.extend(record.refused_receipts.iter().cloned());
    ruling
}

/// Whether the gateway of `exchange` lost its disk or could not write to it, or died before it had time to.
fn may_have_lost_moves(record: &Record, exchange: &Exchange) -> bool {
    let own = record.faults.iter().filter(|it| it.nodes.contains(&Node::Gateway(exchange.gateway)));
    let mut since = own.filter(|it| it.end_s() >= exchange.sent_s);
    let was_hindered = since
        .clone()
        .any(|it| it.fault.harm != Harm::CutOff && it.start_s() <= exchange.done_s + ACT_S);
    since.any(|it| it.fault.harm.loses_state() || it.fault.harm.kills() && was_hindered)
}

/// The times in which a volunteer met with something that can lose a hop. A fault is one if it `counts`.
fn losses(history: &History, name: Name, counts: fn(Harm) -> bool) -> Vec<(f64, f64)> {
    let (scenario, record, node) = (history.scenario, history.record, Node::Volunteer(name));
    let faults =
        record.faults.iter().filter(|it| counts(it.fault.harm) && it.nodes.contains(&node));
    let disks = scenario
        .quirks
        .iter()
        .filter(|it| it.volunteer == name && it.change == QuirkChange::LoseDisk);
    let spans = faults.map(|it| (it.start_s(), it.end_s()));
    spans.chain(disks.map(|it| (it.at_s, it.at_s))).collect()
}

/// The times in which a volunteer was away for longer than a recheck waits.
fn absences(history: &History, name: Name) -> Vec<(f64, f64)> {
    let harmed = history.health.harmed(Node::Volunteer(name)).iter();
    let left = history.record.departures.get(&name).map(|at_s| (*at_s, f64::INFINITY));
    harmed.filter(|span| span.1 - span.0 > SHORT_PAUSE_S).chain(left).collect()
}

/// Those that may have been stopped, each with the last moment for that. It and a neighbour must have been
/// unable or unwilling to show hops at one time, for longer than a recheck waits, and the pool must have
/// put it in quarantine, unless it left.
pub fn may_be_stopped(history: &History) -> BTreeMap<Name, f64> {
    let (record, health) = (history.record, &history.health);
    let neighbours = record.answers().flat_map(|(_, it)| it.route.windows(2));
    let pairs: BTreeSet<_> = neighbours.map(|it| [it[0], it[1]]).collect();
    let silences = |name| {
        let hides = |it: &&CheaterPlan| it.evades(Evasion::Withhold) || it.evades(Evasion::Lie);
        let hiding =
            history.scenario.cheater(name).filter(hides).map(|it| (it.from_s, f64::INFINITY));
        let lasts = |harm| !matches!(harm, Harm::Kill | Harm::Pause | Harm::CutOff);
        [losses(history, name, lasts), absences(history, name), Vec::from_iter(hiding)].concat()
    };
    let mut stopped = BTreeMap::new();
    for pair in pairs {
        let [first, second] = pair.map(silences);
        let both = first.iter().flat_map(|a| second.iter().map(|b| (a.0.max(b.0), a.1.min(b.1))));
        let ends = both.filter(|(from_s, until_s)| *from_s <= until_s + ACT_S).map(|it| it.1);
        let Some(end_s) = ends.reduce(f64::max) else { continue };
        let is_late = health.doubtful_majority.touch(end_s, end_s + STOP_S);
        let until_s = if is_late { f64::INFINITY } else { end_s + STOP_S };
        let is_known =
            |it: &Name| record.quarantines.contains_key(it) || record.departures.contains_key(it);
        for name in pair.into_iter().filter(is_known) {
            let latest_s = stopped.entry(name).or_insert(until_s);
            *latest_s = until_s.max(*latest_s);
        }
    }
    stopped
}

pub fn evidence(record: &Record) -> Ruling {
    let refused = record.evidence.iter().filter(|(_, stood)| !**stood);
    let refused = refused.map(|(index, _)| {
        let why = record.evidence_faults.get(index).map_or("does not stand", String::as_str);
        format!("the evidence of verdict {index} {why}")
    });
    Ruling::new(!record.evidence.is_empty(), refused)
}
