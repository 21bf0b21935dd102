//! Faults and hostile volunteers may cost time, but neither answers nor more than 3 s of verdicts.

use std::collections::{BTreeMap, BTreeSet};

use hearthmesh_protocol::Name;

use super::{health::Spans, history::History};
use crate::{
    record::{AppliedFault, Exchange},
    rules::{Ruling, one_in_a_thousand},
    scenario::{Attack, Node, QuirkChange, Target},
};

/// How soon after the leader's loss verdicts are to be read again.
const RESUME_S: f64 = 3.0;
/// A read that set out this soon after a fault may have beaten it.
const RACE_S: f64 = 0.05;
/// How long a gateway that was hit may take to be of use again.
const RETURN_S: f64 = 5.0;
/// How long a gateway's process may take until it first asks its peers.
const START_S: f64 = 1.0;
/// A request had room if the pool had, for this long before and after it was due.
const ROOM_S: f64 = 0.5;
/// With room for this long before a client gave up, a gateway could have ended its request.
const HANGING_S: f64 = 5.0;
/// The largest part of the volunteers whose loss at once is to go unnoticed, in percent.
const BEARABLE_PERCENT: f64 = 10.0;

pub fn answers_through_faults(history: &History) -> Ruling {
    let faults = history.record.faults.iter().map(|it| (it.start_s(), it.end_s()));
    let stallers = history.scenario.cheaters.iter().filter(|it| it.attack == Attack::Stall);
    let stalls = stallers.map(|it| (it.from_s, it.until_s.unwrap_or(history.record.end_s)));
    failures(history, &Spans::new(faults.chain(stalls)))
}

/// Of the requests that were under way `during` these times and that the pool had the means to
/// answer, 99.9% are answered.
pub fn failures(history: &History, during: &Spans) -> Ruling {
    let exchanges = history.record.exchanges.iter();
    let due = exchanges.filter(|it| during.touch(it.due_s, it.done_s) && has_means(history, it));
    few_fail(history, due)
}

/// Slow or hostile volunteers, or one user, cost everybody else at most 0.1% of their requests,
/// while the rest of the pool has room. Failures at other times leave that untested.
pub fn nobody_stops_the_pool(history: &History) -> Ruling {
    let (trouble, room) = (trouble(history), Spans::new(history.record.room.iter().copied()));
    let mut sent = BTreeMap::<u32, usize>::new();
    history.record.exchanges.iter().for_each(|it| *sent.entry(it.user).or_default() += 1);
    let heaviest = sent.iter().max_by_key(|(_, count)| **count).filter(|_| sent.len() > 1);
    let due = history.record.exchanges.iter().filter(|it| {
        let is_throttled = heaviest.is_some_and(|(user, _)| *user == it.user)
            && failure(history, it).is_some_and(|why| why.starts_with("429"));
        trouble.touch(it.due_s, it.done_s) && has_rest(history, it) && !is_throttled
    });
    let overall = few_fail(history, due.clone());
    if overall.breaches.is_empty() {
        return overall;
    }
    let has_room = |it: &&Exchange| room.cover((it.due_s - ROOM_S).max(0.5), it.due_s + ROOM_S);
    let breaches = few_fail(history, due.filter(has_room)).breaches.into_iter();
    Ruling::new(false, breaches.map(|breach| format!("with CPU to spare, {breach}")))
}

/// When a volunteer was slow or hostile, or users sent inputs that were crafted against the pool.
fn trouble(history: &History) -> Spans {
    let (scenario, never) = (history.scenario, f64::INFINITY);
    let cheating = scenario.cheaters.iter().map(|it| {
        let flagged_s = history.flagged.get(&it.volunteer).map_or(never, |at_s| at_s + RETURN_S);
        (it.from_s, it.until_s.unwrap_or(never).min(flagged_s))
    });
    let slow = scenario.quirks.iter().filter(|it| it.change == QuirkChange::Slow);
    let faults = history.record.faults.iter();
    let hurt = faults.filter(|it| it.nodes.iter().any(|it| matches!(it, Node::Volunteer(_))));
    let throughout =
        (scenario.traffic.is_crafted() || !scenario.pool.far_ms.is_empty()).then_some((0.0, never));
    let others = slow.map(|it| (it.at_s, never)).chain(hurt.map(|it| (it.start_s(), it.end_s())));
    Spans::new(cheating.chain(others).chain(throughout))
}

/// Whatever the load, a gateway that is well ends each request with an answer or an error. Clients
/// share the pool's cores, so without CPU to spare it may be they who hang.
pub fn one_answer_or_error(history: &History) -> Ruling {
    let room = Spans::new(history.record.room.iter().copied());
    let due = || history.record.exchanges.iter().filter(|it| is_well(history, it.gateway, it));
    let hung =
        due().filter(|it| it.outcome.as_ref().is_err_and(|why| why.starts_with(Exchange::NO_WORD)));
    let tested = due().next().is_some() && hung.clone().next().is_none();
    let hung = hung.filter(|it| room.cover(it.done_s - HANGING_S, it.done_s - ROOM_S));
    let hung = hung
        .map(|it| format!("gateway:{} left the request of {:.2} s hanging", it.gateway, it.due_s));
    Ruling::new(tested, hung)
}

fn few_fail<'a>(history: &History, due: impl Iterator<Item = &'a Exchange>) -> Ruling {
    let due: Vec<_> = due.map(|it| (it.due_s, failure(history, it))).collect();
    let failed = due.iter().filter_map(|(due_s, why)| Some((due_s, (*why)?)));
    let first = failed
        .clone()
        .map(|(at_s, why)| format!("requests failed, the first at {at_s:.2} s: {why}"))
        .next();
    one_in_a_thousand(failed.count() as u64, due.len() as u64, &first.unwrap_or_default())
}

/// That another gateway stepped in does not excuse one that was well.
pub fn failure<'a>(history: &History, exchange: &'a Exchange) -> Option<&'a str> {
    let refusal = exchange.refusals.iter().find(|it| is_well(history, it.0, exchange));
    let error = exchange.outcome.as_ref().err().or(refusal.map(|it| &it.1));
    let is_mixed = exchange.outcome.as_ref().is_ok_and(|it| it.by_gateway && !it.route.is_empty());
    let has_auditor_failed = || {
        let pool = &history.scenario.pool;
        let is_own = |it: &Node| pool.cell_of(*it) == pool.cell_of(Node::Gateway(exchange.gateway));
        let mut auditors = (0..pool.auditors).map(Node::Auditor).filter(is_own);
        auditors.any(|it| history.health.harmed(it).touch(exchange.due_s, exchange.done_s))
    };
    let mixed = (is_mixed && !has_auditor_failed())
        .then_some("volunteers took over from an auditor that was well");
    error.map(String::as_str).or(mixed)
}

fn is_well(history: &History, gateway: usize, exchange: &Exchange) -> bool {
    let harmed = history.health.harmed(Node::Gateway(gateway));
    !harmed.touch(exchange.due_s - RETURN_S, exchange.done_s)
        && !may_be_catching_up(history, gateway, exchange)
}

/// A gateway that starts while it reaches neither a majority nor a serving peer refuses until it does. A peer
/// that no fault has hit in that outage is still serving.
fn may_be_catching_up(history: &History, gateway: usize, exchange: &Exchange) -> bool {
    let (health, node) = (&history.health, Node::Gateway(gateway));
    let outages = health.doubtful_majority.iter();
    let mut outages =
        outages.filter(|it| it.0 <= exchange.done_s && exchange.due_s <= it.1 + RETURN_S);
    outages.any(|(from_s, until_s)| {
        let until_s = until_s.min(exchange.done_s);
        let restarts = |it: &AppliedFault| {
            it.fault.harm.kills()
                && it.nodes.contains(&node)
                && (from_s - START_S..=until_s).contains(&it.end_s())
        };
        let is_hit = |peer| health.harmed(Node::Gateway(peer)).touch(from_s - START_S, until_s);
        history.record.faults.iter().any(restarts)
            && (0..history.scenario.pool.gateways).all(is_hit)
    })
}

/// Whether it [had the rest](has_rest) of the pool, and that was nine tenths of the volunteers.
fn has_means(history: &History, exchange: &Exchange) -> bool {
    let shares = faults_around(history, exchange).map(|applied| match applied.fault.target {
        Target::Volunteers(percent) => percent,
        Target::Region(_) | Target::LeadersRegion => 100.0 / history.scenario.pool.regions as f64,
        _ => 0.0,
    });
    shares.sum::<f64>() <= BEARABLE_PERCENT && has_rest(history, exchange)
}

/// Whether a gateway was well, and in every stage a volunteer that had not begun to cheat.
fn has_rest(history: &History, exchange: &Exchange) -> bool {
    let pool = &history.scenario.pool;
    let hurt = faults_around(history, exchange).flat_map(|applied| &applied.nodes);
    let hurt = hurt.filter_map(|node| match node {
        Node::Volunteer(name) => Some(*name),
        _ => None,
    });
    let cheaters = history.scenario.cheaters.iter().filter(|it| it.from_s <= exchange.done_s);
    let mut lost = vec![Vec::new(); pool.stages];
    hurt.chain(cheaters.map(|it| it.volunteer)).for_each(|it| lost[it.stage.position()].push(it));
    let all = pool.per_stage() as usize;
    // Some may be listed twice. Finding those for each request would take a large run minutes.
    let left = |lost: Vec<Name>| lost.len() < all || BTreeSet::from_iter(lost).len() < all;
    (0..pool.gateways).any(|gateway| is_well(history, gateway, exchange))
        && lost.into_iter().all(left)
}

fn faults_around<'a>(
    history: &History<'a>,
    exchange: &Exchange,
) -> impl Iterator<Item = &'a AppliedFault> {
    let (from_s, until_s) = (exchange.due_s - RETURN_S, exchange.done_s);
    history.record.faults.iter().filter(move |it| it.start_s() <= until_s && from_s <= it.end_s())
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
    let faults = history.record.faults.iter();
    let waits: Vec<_> = faults.filter_map(|it| Some((it, resumed_after_s(history, it)?))).collect();
    let late = waits.iter().filter(|(_, wait_s)| *wait_s > RESUME_S).map(|(applied, wait_s)| {
        format!("after the leader's loss at {:.2} s, none for {wait_s:.2} s", applied.start_s())
    });
    Ruling::new(!waits.is_empty(), late)
}

/// If `applied` took the leader and left a majority in peace: how long no read succeeded.
pub fn resumed_after_s(history: &History, applied: &AppliedFault) -> Option<f64> {
    let (record, lost_s) = (history.record, applied.start_s());
    let reads = record.good_reads().filter(|(read, _)| !applied.nodes.contains(&read.from));
    let reads = reads.filter(|(read, _)| read.start_s > lost_s + RACE_S);
    let read_s = reads.map(|(read, _)| read.end_s).fold(record.end_s, f64::min);
    let until_s = read_s.min(lost_s + RESUME_S);
    let again =
        |it: &AppliedFault| it.hit_leader && lost_s < it.start_s() && it.start_s() < until_s;
    let in_peace = !history.health.doubtful_majority.touch(lost_s, until_s)
        && !record.faults.iter().any(again);
    let known = read_s < record.end_s || read_s > lost_s + RESUME_S;
    (applied.hit_leader && in_peace && known).then_some(read_s - lost_s)
}
