//! Promise 4: without a majority, verdicts wait and answers go on, marked unverified; afterwards
//! everything resumes unaided.

use super::{History, Ruling, detection::Career, service};
use crate::{
    limits::{NOTICE_S, over_one_in_a_thousand},
    record::Node,
};

/// So many hops beyond the bound escape the draw less than once in a million times.
const EARNS_A_VERDICT: usize = 93;

pub fn check(history: &History, careers: &[Career]) -> Ruling {
    let (record, outages) = (history.record, &history.health.no_majority);
    let noticed = |from_s, until_s| outages.cover(from_s - NOTICE_S, until_s);
    let mut ruling = Ruling::default();
    if outages.iter().next().is_none() || !history.scenario.pool.verification {
        return ruling;
    }
    for (exchange, answer) in
        record.marked_answers().filter(|(it, _)| noticed(it.done_s, it.done_s))
    {
        // A gateway that was frozen may hand over an answer that it had made before.
        let gateway = history.health.harmed(Node::Gateway(exchange.gateway));
        let frozen = gateway.touch(exchange.sent_s, exchange.done_s);
        if answer.audited && (!frozen || noticed(exchange.sent_s, exchange.done_s)) {
            ruling
                .breaches
                .push(format!("an answer at {:.2} s is marked audited", exchange.done_s));
        }
        ruling.tested = true;
    }
    for (read, _) in record.good_reads().filter(|(read, _)| noticed(read.start_s, read.end_s)) {
        ruling.breaches.push(format!("{} answered a read at {:.2} s", read.from, read.start_s));
    }
    let failures = service::failures(history, outages);
    let dropped = careers.iter().filter_map(|career| dropped_verdict(history, career));
    ruling.breaches.extend(dropped);
    ruling.and(failures).and(stays_audited(history))
}

/// From 5 s after a majority and auditors are back, 99.9% of results are marked audited.
pub fn stays_audited(history: &History) -> Ruling {
    let answers = history.record.marked_answers();
    let calm: Vec<_> = answers
        .filter(|(it, _)| history.health.is_calm(it.gateway, it.sent_s, it.done_s))
        .collect();
    let unverified: Vec<_> = calm.iter().filter(|(_, answer)| !answer.audited).collect();
    let promised = history.scenario.pool.verification && !calm.is_empty();
    let too_many = over_one_in_a_thousand(unverified.len() as u64, calm.len() as u64);
    let breach = (promised && too_many).then(|| {
        let (first_s, last_s) = (unverified[0].0.done_s, unverified[unverified.len() - 1].0.done_s);
        format!(
            "{} of {} answers were unverified with a majority and auditors long there, \
             the first at {first_s:.2} s and the last at {last_s:.2} s",
            unverified.len(),
            calm.len(),
        )
    });
    Ruling::new(promised, breach)
}

/// A verdict earned during an outage is saved after it.
fn dropped_verdict(history: &History, career: &Career) -> Option<String> {
    let (health, end_s) = (&history.health, history.record.end_s);
    let auditors =
        || (0..history.scenario.pool.auditors).map(|it| health.harmed(Node::Auditor(it)));
    let earned = career.hops.iter().filter(|(hop, _)| {
        let audited =
            auditors().any(|harmed| !harmed.touch(hop.at_s - NOTICE_S, hop.at_s + NOTICE_S));
        let kept = !health.harmed(Node::Gateway(hop.gateway)).touch(hop.at_s, end_s);
        let in_time = health.no_majority.touch(hop.at_s, hop.at_s);
        let saveable = health.is_calm(hop.gateway, end_s, end_s);
        hop.beyond && !hop.hidden_by_both && audited && kept && in_time && saveable
    });
    let (name, earned) = (career.plan.volunteer, earned.count());
    (earned >= EARNS_A_VERDICT && career.flagged_s.is_none())
        .then(|| format!("{name} altered {earned} hops during an outage, and was never flagged"))
}
