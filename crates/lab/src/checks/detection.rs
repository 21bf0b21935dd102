//! Sets each cheater's own log against what clients saw.
//!
//! Where the record leaves doubt whether a request counts for promise 2, it counts.

use hearthmesh_protocol::Name;
use rustc_hash::{FxHashMap, FxHashSet};

use super::{
    given_up::{HANG_UP_S, Requests},
    history::History,
};
use crate::{
    record::{Answer, Exchange, LoggedHop, ReceiptStatus},
    rules::{Career, Passage},
    scenario::CheaterPlan,
};

pub fn career(history: &History, plan: &CheaterPlan) -> Career {
    let (scenario, health, name) = (history.scenario, &history.health, plan.volunteer);
    let is_next = |other: &Name| other.stage.previous() == Some(name.stage);
    let next_cheaters = scenario.cheaters.iter().map(|it| it.volunteer).filter(is_next);
    let altered_next =
        next_cheaters.flat_map(|it| with_answers(history, it)).filter(|it| it.0.altered);
    let altered_next: FxHashSet<_> = altered_next.filter_map(|it| Some(&it.1?.receipt)).collect();

    let (mut career, flagged_s) = (Career::new(scenario, plan), history.flagged.get(&name));
    let requests = Requests::new(history);
    // Promise 2 counts a request against a machine, whichever of its stages has altered it.
    let attempt = |hop: &LoggedHop| (hop.input, hop.gateway, hop.issued_s.to_bits());
    let others = scenario.pool.stages_of(name).into_iter().filter(|it| *it != name);
    let others = others.filter_map(|it| history.record.cheater_hops.get(&it)).flatten();
    let altered_beside: FxHashMap<_, _> =
        others.filter(|it| it.altered).map(|it| (attempt(it), it.beyond)).collect();
    for (hop, answer) in with_answers(history, name) {
        let LoggedHop { at_s, gateway, exact, altered, beyond, hidden_by_both, .. } = *hop;
        let beside = altered_beside.get(&attempt(hop));
        let (altered, beyond) = (altered || beside.is_some(), beyond || beside == Some(&true));
        let (later, route) = answer.map_or((None, &[][..]), |it| (it.later, &it.route));
        let audited =
            answer.is_some_and(|it| it.audited) && later != Some(ReceiptStatus::Unverified);
        // A taint hides whether an answer had turned unverified; these two do not.
        let vouched_for = matches!(later, Some(ReceiptStatus::Audited | ReceiptStatus::Checked))
            && !health.is_recovering(gateway, at_s);
        let counts = scenario.pool.verification
            && (audited || answer.is_none())
            && (vouched_for || health.is_served(gateway, at_s, at_s))
            && flagged_s.is_none_or(|flagged_s| at_s <= *flagged_s);
        // Of several who served the next stage in turn, a cheater is the one that matters.
        let next =
            route.iter().filter(|it| is_next(it)).max_by_key(|it| scenario.cheater(**it).is_some());
        career.handle_hop(Passage {
            at_s,
            exact,
            counts,
            given_up: answer.is_none() && requests.have_given_up(plan, hop),
            altered,
            beyond,
            hidden_by_both,
            quarantined: history.is_quarantined(name, at_s),
            beside_partner: plan.partner.is_some_and(|it| route.contains(&it)),
            answered: answer.is_some(),
            audited,
            tainted: later == Some(ReceiptStatus::Tainted),
            wrong: answer.is_some_and(|it| it.right == Some(false)),
            next: next.zip(answer).map(|(next, it)| (*next, altered_next.contains(&it.receipt))),
        });
    }
    flagged_s.inspect(|at_s| career.handle_verdict(**at_s));
    career
}

/// An answer came of the last hop with its input, or a replay of it, that ran at its gateway while
/// it was awaited. A canary has none, nor has a failed attempt.
fn with_answers<'a>(history: &History<'a>, name: Name) -> Vec<(&'a LoggedHop, Option<&'a Answer>)> {
    let hops = history.record.cheater_hops.get(&name).map_or(&[][..], Vec::as_slice);
    let mut awaited = FxHashMap::<_, Vec<(&Exchange, &Answer)>>::default();
    for pair in history.record.answers().filter(|pair| pair.1.route.contains(&name)) {
        let replays = pair.1.stream.iter().flat_map(|stream| &stream.replays);
        for input in replays.chain([&pair.0.input]) {
            awaited.entry((*input, pair.0.gateway)).or_default().push(pair);
        }
    }
    let mut taken = FxHashSet::default();
    let matched = hops.iter().rev().map(|hop| {
        let candidates = awaited.get(&(hop.input, hop.gateway)).into_iter().flatten().rev();
        let mut during = candidates.filter(|(it, answer)| {
            let until_s = it.done_s + if answer.is_cancelled() { HANG_UP_S } else { 0.0 };
            (it.sent_s..=until_s).contains(&hop.at_s)
        });
        (hop, during.find(|(_, answer)| taken.insert(&answer.receipt)).map(|pair| pair.1))
    });
    let mut matched: Vec<_> = matched.collect();
    matched.reverse();
    matched
}
