//! Promise 2: a cheater is flagged within 2,000 requests through it.
//!
//! Where the record leaves doubt whether a request counts, it counts.

use rustc_hash::{FxHashMap, FxHashSet};

use super::{History, Ruling};
use crate::{
    deadline::{DEADLINE, Deadline},
    record::{Answer, Confession, Exchange, ReceiptStatus},
    report::CheaterReport,
    scenario::CheaterPlan,
    stop::{Passage, Stop},
};

/// How long a session may go on after its user has hung up.
const HANG_UP_S: f64 = 1.0;

/// One cheater's hops, set against what clients saw.
pub struct Career<'a> {
    pub plan: &'a CheaterPlan,
    /// Each hop, with the answer that came of it. A canary has none, nor has a failed trip.
    pub hops: Vec<(&'a Confession, Option<&'a Answer>)>,
    pub flagged_s: Option<f64>,
    pub stop: Stop,
    deadline: Deadline,
    /// The requests that count, for one that never went beyond its bound.
    since_first_altered: u64,
}

impl<'a> Career<'a> {
    pub fn of_all(history: &History<'a>) -> Vec<Self> {
        history.scenario.cheaters.iter().map(|plan| Self::new(history, plan)).collect()
    }

    fn new(history: &History<'a>, plan: &'a CheaterPlan) -> Self {
        let confessions = history.record.confessions.get(&plan.volunteer);
        let hops = with_answers(history, plan, confessions.map_or(&[], Vec::as_slice));
        let flagged_s = history.flagged.get(&plan.volunteer).copied();

        let (mut deadline, mut since_first_altered, mut begun) = (Deadline::default(), 0, false);
        let mut stop = Stop::new(history.scenario, plan);
        let by_chance = is_left_to_chance(plan, &hops);
        for (hop, answer) in &hops {
            let unverified = answer.is_some_and(|answer| {
                !answer.audited || answer.later == Some(ReceiptStatus::Unverified)
            });
            // A taint hides whether an answer had turned unverified; these two do not.
            let vouched_for = answer.and_then(|answer| answer.later).is_some_and(|status| {
                matches!(status, ReceiptStatus::Audited | ReceiptStatus::Checked)
                    && !history.health.is_recovering(hop.gateway, hop.at_s)
            });
            let counts = history.scenario.pool.verification
                && (vouched_for || history.health.is_served(hop.gateway, hop.at_s, hop.at_s))
                && flagged_s.is_none_or(|flagged_s| hop.at_s <= flagged_s);
            begun |= hop.altered;
            if counts && !unverified {
                since_first_altered += u64::from(begun);
                let stopped = hop.hidden_by_both && !answer.is_some_and(is_trusted);
                let at_risk = by_chance && plan.is_all_out(hop.at_s, hop.exact);
                deadline.handle_request(hop.beyond && !stopped, at_risk);
                let route = answer.map_or(&[][..], |answer| &answer.route);
                stop.handle_request(Passage {
                    altered: hop.altered && plan.is_at_full_strength(hop.at_s),
                    answered: answer.is_some(),
                    beside_partner: plan.partner.is_some_and(|it| route.contains(&it)),
                    quarantined: history.is_quarantined(plan.volunteer, hop.at_s),
                });
            }
        }
        Self { plan, hops, flagged_s, stop, deadline, since_first_altered }
    }

    pub fn report(&self) -> CheaterReport {
        let altered = || self.hops.iter().filter(|(hop, _)| hop.altered);
        let elapsed = self.deadline.elapsed().unwrap_or(self.since_first_altered);
        CheaterReport {
            volunteer: self.plan.volunteer,
            attack: self.plan.attack,
            carried: self.hops.len() as u64,
            altered: altered().count() as u64,
            flagged_after_requests: self.flagged_s.map(|_| elapsed),
            quarantined_after_requests: self.stop.quarantined_after(),
            flagged_at_s: self.flagged_s,
            corrupt_answers: altered().filter(|(_, answer)| answer.is_some()).count() as u64,
        }
    }
}

/// Whether the user was never told to distrust it.
pub fn is_trusted(answer: &Answer) -> bool {
    use ReceiptStatus::{Tainted, Unverified};
    answer.audited && !matches!(answer.later, Some(Tainted | Unverified))
}

/// Whether each request at full strength was beyond the bound with a probability of 5% or more.
fn is_left_to_chance(plan: &CheaterPlan, hops: &[(&Confession, Option<&Answer>)]) -> bool {
    let grown = hops.iter().map(|hop| hop.0).filter(|hop| hop.at_s >= plan.grown_s());
    let always_beyond =
        grown.filter(|hop| hop.altered).all(|hop| hop.beyond && !hop.hidden_by_both);
    plan.tosses_coins() && always_beyond
}

/// An answer came of the last hop with its input, or a replay of it, that ran at its gateway while
/// it was awaited.
fn with_answers<'a>(
    history: &History<'a>,
    plan: &CheaterPlan,
    hops: &'a [Confession],
) -> Vec<(&'a Confession, Option<&'a Answer>)> {
    let mut awaited = FxHashMap::<_, Vec<(&Exchange, &Answer)>>::default();
    for pair in history.record.answers().filter(|pair| pair.1.route.contains(&plan.volunteer)) {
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

pub fn check(careers: &[Career]) -> Ruling {
    let caught = |career: &Career| {
        career.flagged_s.is_some() && career.hops.iter().any(|(hop, _)| hop.beyond)
    };
    let missed = careers.iter().filter(|career| career.deadline.is_missed()).map(|career| {
        let (name, count) = (career.plan.volunteer, career.deadline.elapsed().unwrap_or_default());
        let fate = if career.flagged_s.is_some() { "flagged only" } else { "still not flagged" };
        format!("{name} was {fate} after {count} requests; {DEADLINE} are allowed")
    });
    Ruling::new(careers.iter().any(caught), missed)
}
