//! Promise 4: without a majority, verdicts wait and answers go on, marked unverified; afterwards
//! everything resumes unaided.

use hearthmesh_protocol::Name;

use super::{given_up::Requests, history::History, service, warnings};
use crate::{
    record::{Exchange, LoggedHop, ReceiptStatus},
    rules::{NOTICE_S, RECOVERY_S, Ruling, one_in_a_thousand},
    scenario::{Harm, Node},
};

/// So many hops beyond the bound escape the draw less than once in a million times.
const EARNS_A_VERDICT: usize = 93;

pub fn check(history: &History) -> Ruling {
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
        if answer.audited
            && answer.decided.is_none()
            && (!frozen || noticed(exchange.sent_s, exchange.done_s))
        {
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
    let dropped =
        record.cheater_hops.iter().filter_map(|(name, hops)| dropped_verdict(history, *name, hops));
    ruling.breaches.extend(dropped);
    ruling.and(failures).and(stays_audited(history))
}

/// From 5 s after a majority and auditors are back, 99.9% of results are audited, and stay so.
pub fn stays_audited(history: &History) -> Ruling {
    let answers = history.record.marked_answers().filter(|_| history.scenario.pool.verification);
    let calm: Vec<_> = answers
        .filter(|(it, _)| history.health.is_calm(it.gateway, it.sent_s, it.done_s))
        .collect();
    let marked = calm.iter().filter(|(_, answer)| !answer.audited);
    // Only some receipts are looked up in a long run; they stand for the others.
    let lasting = calm.iter().filter(|(it, answer)| answer.audited && could_settle(history, it));
    let stopped = warnings::may_be_stopped(history);
    let lasting = lasting.filter(|(it, answer)| {
        !answer.route.iter().filter_map(|name| stopped.get(name)).any(|at_s| it.sent_s <= *at_s)
    });
    let looked_up = lasting.clone().filter(|(_, answer)| answer.later.is_some());
    let turned = looked_up.clone().filter(|it| it.1.later == Some(ReceiptStatus::Unverified));
    let later = turned.clone().count() * lasting.count() / looked_up.count().max(1);
    let first_s = marked.clone().chain(turned).map(|(it, _)| it.done_s).fold(f64::MAX, f64::min);
    let what = format!(
        "answers with a majority and auditors long there are unverified, from {first_s:.2} s on; \
         {later} became so later"
    );
    one_in_a_thousand((marked.count() + later) as u64, calm.len() as u64, &what)
}

/// Whether no outage cut short the audits that bear on it, and its gateway kept what it knew.
fn could_settle(history: &History, exchange: &Exchange) -> bool {
    let (gateway, done_s) = (Node::Gateway(exchange.gateway), exchange.done_s);
    let since = history.record.faults.iter().filter(|it| it.nodes.contains(&gateway));
    let harms = since.filter(|it| it.end_s() >= done_s).map(|it| it.fault.harm);
    let forgot = harms.clone().any(Harm::loses_state)
        || (harms.clone().any(Harm::kills) && harms.clone().any(|it| it == Harm::FullDisk));
    !forgot && history.health.is_calm(exchange.gateway, done_s, done_s + RECOVERY_S)
}

/// A verdict earned during an outage is saved after it.
fn dropped_verdict(history: &History, name: Name, hops: &[LoggedHop]) -> Option<String> {
    let (health, end_s) = (&history.health, history.record.end_s);
    let auditors =
        || (0..history.scenario.pool.auditors).map(|it| health.harmed(Node::Auditor(it)));
    let earned = hops.iter().filter(|hop| {
        let audited =
            auditors().any(|harmed| !harmed.touch(hop.at_s - NOTICE_S, hop.at_s + NOTICE_S));
        let kept = !health.harmed(Node::Gateway(hop.gateway)).touch(hop.at_s, end_s);
        let in_time = health.no_majority.touch(hop.at_s, hop.at_s);
        let saveable = health.is_calm(hop.gateway, end_s, end_s);
        hop.beyond && !hop.hidden_by_both && audited && kept && in_time && saveable
    });
    let (requests, plan) = (Requests::new(history), history.scenario.cheater(name)?);
    let earned = earned.filter(|hop| !requests.have_given_up(plan, hop)).count();
    (earned >= EARNS_A_VERDICT && !history.flagged.contains_key(&name))
        .then(|| format!("{name} altered {earned} hops during an outage, and was never flagged"))
}
