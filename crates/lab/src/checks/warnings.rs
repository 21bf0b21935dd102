//! What follows from a verdict: no more work, tainted receipts, and evidence that anyone can check.

use hearthmesh_protocol::{Name, Stage, StageSet};

use super::{History, Ruling};
use crate::{
    record::{Answer, Node, ReceiptStatus, Record},
    scenario::{Harm, QuirkChange},
};

/// How long gateways that reach a majority may take to act on a verdict.
const ACT_S: f64 = 2.0;

/// A recheck outwaits a pause of this length, with time to spare.
const SHORT_PAUSE_S: f64 = 15.0;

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
        // Only the cheater knows of canaries, and of trips that failed.
        let mut hops = record.confessions.get(name).into_iter().flatten();
        let carried = hops.find(|hop| too_late(hop.gateway, hop.issued_s));
        if let Some(at_s) = answered.map(|(it, _)| it.sent_s).or(carried.map(|hop| hop.issued_s)) {
            ruling
                .breaches
                .push(format!("{name}, flagged at {seen_s:.2} s, got work at {at_s:.2} s"));
        }
    }
    ruling
}

/// Every answer through a flagged volunteer ends up tainted. One that only the honest served may be if
/// both holders of a tensor were hurt by more than a short pause; or else, if it is a language model's
/// and coarse, once in a thousand.
pub fn tainted_receipts(history: &History) -> Ruling {
    let (scenario, record, mut ruling) = (history.scenario, history.record, Ruling::default());
    let may_lose = |name| {
        let node = Node::Volunteer(name);
        let mut injuries = record.injuries.iter().filter(|injury| injury.nodes.contains(&node));
        let hurt = injuries.any(|injury| injury.fault.harm != Harm::Pause)
            || history.health.harmed(node).iter().any(|span| span.1 - span.0 > SHORT_PAUSE_S);
        let mut quirks = scenario.quirks.iter().filter(|quirk| quirk.volunteer == name);
        let odd = quirks.any(|quirk| quirk.change == QuirkChange::LoseDisk);
        hurt || odd || record.departures.contains_key(&name)
    };
    let may_taint = |route: &[Name]| {
        let stages: StageSet =
            route.iter().filter(|it| may_lose(**it)).map(|it| it.stage).collect();
        route.iter().any(|name| scenario.cheater(*name).is_some())
            || stages.iter().filter_map(Stage::previous).any(|before| stages.contains(before))
    };
    let is_coarse_text = |answer: &Answer| answer.stream.is_some() && !answer.exact;
    let looked_up = record.answers().filter(|(_, it)| it.later.is_some() && is_coarse_text(it));
    let mut moved_by_chance = 0..looked_up.count().div_ceil(1000);
    for (exchange, answer) in record.answers() {
        let Some(status) = answer.later else { continue };
        let known =
            |name| history.flagged.get(name).is_some_and(|at_s| at_s + ACT_S < record.end_s);
        let informed =
            history.health.reaches_majority(exchange.gateway, record.end_s - ACT_S, record.end_s);
        let blamed = answer.route.iter().find(|name| informed && known(*name));
        // A receipt's id holds its first route. Who took over has to be told to a majority.
        let (gateway, sent_s) = (exchange.gateway, exchange.sent_s);
        let lost = status == ReceiptStatus::Unverified
            && history.health.harmed(Node::Gateway(gateway)).touch(sent_s, record.end_s)
            && !history.health.reaches_majority(gateway, sent_s, exchange.done_s + ACT_S)
            && !answer.route.iter().take(scenario.pool.stages).any(known);
        let (tainted, receipt) = (status == ReceiptStatus::Tainted, &answer.receipt);
        if let Some(name) = blamed.filter(|_| !tainted && !lost) {
            ruling.breaches.push(format!("{receipt} went through {name}, and is {status:?}"));
        }
        if tainted
            && !may_taint(&answer.route)
            && !(is_coarse_text(answer) && moved_by_chance.next().is_some())
        {
            ruling.breaches.push(format!("{receipt} had only honest volunteers, and is tainted"));
        }
        ruling.tested |= blamed.is_some();
    }
    ruling.breaches.extend(record.refused_receipts.iter().cloned());
    ruling
}

pub fn evidence(record: &Record) -> Ruling {
    let refused = record.evidence.iter().filter(|(_, stood)| !**stood);
    let refused = refused.map(|(index, _)| format!("verdict {index} fails `evidence check`"));
    Ruling::new(!record.evidence.is_empty(), refused)
}

pub fn flagged_stay_out(record: &Record) -> Ruling {
    let back = record.comebacks.iter().filter(|(_, let_in)| **let_in);
    let back = back.map(|(name, _)| format!("{name} got back in under a new key"));
    Ruling::new(!record.comebacks.is_empty(), back)
}
