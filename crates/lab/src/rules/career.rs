//! What the promises ask of the requests through one cheater: that it is flagged in time or, where it
//! cannot be blamed, *stopped*. That is to be in quarantine or separated within 2,000 requests, and to
//! alter at most 2,000 of any 100,000 consecutive answers through it.

use std::collections::{BTreeMap, VecDeque};

use hearthmesh_protocol::Name;

use super::{
    Ruling,
    coverage::{pushes_hard, splits_with, tosses_coins},
    deadline::{DEADLINE, Deadline, SHARE},
};
use crate::{
    report::CheaterReport,
    scenario::{Attack, CheaterPlan, Evasion, Scenario},
};

/// So many consecutive answers may hold [`DEADLINE`] altered ones.
const ANSWERS: u64 = 100_000;

/// One hop of a cheater, once nothing more can become of it.
#[derive(Clone, Copy, Debug, Default)]
pub struct Passage {
    /// When it was served.
    pub at_s: f64,
    /// It was asked for in `exact`.
    pub exact: bool,
    /// Promise 2 counts it: it came before the verdict and in no outage, and did not end unverified.
    pub counts: bool,
    /// It is of an attempt that was given up, and surely no part of any answer or canary.
    pub given_up: bool,
    /// The cheater passed on anything but the honest result.
    pub altered: bool,
    /// That is beyond its noise bound.
    pub beyond: bool,
    /// Both holders of one of its tensors would withhold it, and it is coarse, so that its hash tells nothing.
    pub hidden_by_both: bool,
    /// The cheater was in quarantine.
    pub quarantined: bool,
    /// Its partner served the stage before or after.
    pub beside_partner: bool,
    /// A user got the answer.
    pub answered: bool,
    /// That was called audited, and did not turn unverified.
    pub audited: bool,
    /// It was tainted later.
    pub tainted: bool,
    /// It is known not to be the reference's.
    pub wrong: bool,
    /// Who served the next stage, and whether that one altered the same answer.
    pub next: Option<(Name, bool)>,
}

/// One cheater's account. Feed it every hop, in the order in which they ended.
#[derive(Clone, Debug)]
pub struct Career {
    plan: CheaterPlan,
    report: CheaterReport,
    /// Promise 2's count. Attempts that were given up are no requests, so they neither start nor dilute it.
    deadline: Deadline,
    /// The same count with those attempts as clean requests, so that failing them buys no time.
    deadline_in_hops: Deadline,
    /// Whether each request at full strength has been beyond the bound with a chance of 5% or more.
    by_chance: bool,
    /// The requests that count, from the first that it altered.
    since_first_altered: u64,
    was_beyond: bool,
    answers: u64,
    /// None unless the promises ask for a stop where there is no verdict.
    stop: Option<Stop>,
    /// With each cheater of the next stage.
    pairs: BTreeMap<Name, Pair>,
}

#[derive(Clone, Debug, Default)]
struct Stop {
    /// A steady push is to be stopped wherever it is made; any other only beside the partner.
    is_steady: bool,
    /// The requests in which it could do harm, from its first altered one until its first quarantine.
    exposed: u64,
    was_quarantined: bool,
    altered: Window,
}

#[derive(Clone, Debug, Default)]
struct Pair {
    /// From when their tables add up to a distortion that the promise on colluders covers.
    split_from_s: Option<f64>,
    spoilt: Window,
    /// The hop with which they first spoilt an answer, and the latest in which they met.
    first_spoilt: Option<u64>,
    met: Window,
}

/// The latest of some places, and the most that any stretch of one length has held.
#[derive(Clone, Debug, Default)]
struct Window {
    latest: VecDeque<u64>,
    most: u64,
}

impl Window {
    fn slide(&mut self, place: u64, is_one: bool, length: u64) {
        self.latest.extend(is_one.then_some(place));
        while self.latest.pop_front_if(|earlier| place - *earlier >= length).is_some() {}
        self.most = self.most.max(self.latest.len() as u64);
    }
}

impl Career {
    /// For the cheater of `plan`.
    pub fn new(scenario: &Scenario, plan: &CheaterPlan) -> Self {
        let stage = plan.volunteer.stage;
        let partner = plan.partner.filter(|it| it.stage.position().abs_diff(stage.position()) == 1);
        let withholds = |it: &CheaterPlan| it.evades(Evasion::Withhold);
        let colludes = (partner.and_then(|name| scenario.cheater(name)))
            .is_some_and(|other| splits_with(plan, other) || withholds(plan) && withholds(other));
        let is_steady = plan.attack == Attack::Steer
            && pushes_hard(plan)
            && plan.share == 1.0
            && !plan.only_when_adjacent;
        let next =
            scenario.cheaters.iter().filter(|it| it.volunteer.stage.previous() == Some(stage));
        let pair = |other: &CheaterPlan| {
            let split_from_s =
                splits_with(plan, other).then(|| plan.grown_s().max(other.grown_s()));
            (other.volunteer, Pair { split_from_s, ..Pair::default() })
        };
        Self {
            plan: plan.clone(),
            report: CheaterReport::new(plan),
            deadline: Deadline::default(),
            deadline_in_hops: Deadline::default(),
            by_chance: tosses_coins(plan),
            since_first_altered: 0,
            was_beyond: false,
            answers: 0,
            stop: (colludes || is_steady).then(|| Stop { is_steady, ..Stop::default() }),
            pairs: next.map(pair).collect(),
        }
    }

    /// Counts one hop.
    pub fn handle_hop(&mut self, hop: Passage) {
        self.report.carried += 1;
        self.report.altered += u64::from(hop.altered);
        self.report.corrupt_answers += u64::from(hop.altered && hop.answered);
        self.answers += u64::from(hop.answered);
        self.was_beyond |= hop.beyond && hop.counts;
        let is_all_out = self.plan.is_all_out(hop.at_s, hop.exact);
        self.by_chance &= !(is_all_out && hop.altered) || (hop.beyond && !hop.hidden_by_both);
        self.count_pairs(hop);
        if !hop.counts {
            // A stop turns what its pair has hidden unverified, and that still counts against the stop.
            if hop.hidden_by_both && hop.altered && hop.answered {
                self.count_towards_stop(hop);
            }
            return;
        }
        // What both holders withhold counts as stopped, unless a user is left trusting the answer.
        let is_stopped = hop.hidden_by_both && (!hop.audited || hop.tainted);
        let (beyond, at_risk) = (hop.beyond && !is_stopped, self.by_chance && is_all_out);
        if hop.given_up {
            if beyond {
                self.deadline.handle_thinning();
            }
            return self.deadline_in_hops.handle_request(false, at_risk && !beyond);
        }
        self.deadline.handle_request(beyond, at_risk);
        self.deadline_in_hops.handle_request(beyond, at_risk);
        self.since_first_altered += u64::from(self.report.altered > 0);
        self.count_towards_stop(hop);
    }

    fn count_towards_stop(&mut self, hop: Passage) {
        let Some(stop) = &mut self.stop else { return };
        let altered = hop.altered && self.plan.is_at_full_strength(hop.at_s);
        stop.altered.slide(self.answers, altered && hop.answered, ANSWERS);
        if altered || stop.altered.most > 0 || stop.exposed > 0 {
            stop.was_quarantined |= hop.quarantined;
            stop.exposed +=
                u64::from((stop.is_steady || hop.beside_partner) && !stop.was_quarantined);
        }
    }

    fn count_pairs(&mut self, hop: Passage) {
        let Some((name, also_altered)) = hop.next.filter(|_| hop.answered) else { return };
        let Some(pair) = self.pairs.get_mut(&name) else { return };
        // Partners alter the same requests. Others need not know of each other to do the same harm.
        let both = hop.altered && (self.plan.partner == Some(name) || also_altered);
        let is_split = pair.split_from_s.is_some_and(|from_s| hop.at_s >= from_s);
        let together = both && (is_split || (hop.wrong && !hop.beyond));
        let spoilt = together && hop.audited && !(hop.tainted && hop.hidden_by_both);
        pair.first_spoilt = pair.first_spoilt.or(together.then_some(self.report.carried));
        pair.spoilt.slide(self.answers, spoilt, ANSWERS);
        pair.met.slide(self.report.carried, true, DEADLINE);
    }

    /// A reader could see its verdict from `at_s` on.
    pub fn handle_verdict(&mut self, at_s: f64) {
        self.report.flagged_at_s = Some(at_s);
    }

    /// Whether any request that counts for promise 2 was beyond the bound.
    pub fn has_begun(&self) -> bool {
        self.deadline.elapsed().is_some()
    }

    /// Whether promise 2's count has run out.
    pub fn is_missed(&self) -> bool {
        self.missed_after().is_some()
    }

    fn missed_after(&self) -> Option<u64> {
        [&self.deadline, &self.deadline_in_hops].into_iter().find(|it| it.is_missed())?.elapsed()
    }

    /// What became of it.
    pub fn report(&self) -> CheaterReport {
        let elapsed = self.deadline.elapsed().unwrap_or(self.since_first_altered);
        let stop = self.stop.as_ref().filter(|stop| stop.was_quarantined);
        CheaterReport {
            flagged_after_requests: self.report.flagged_at_s.map(|_| elapsed),
            quarantined_after_requests: stop.map(|stop| stop.exposed),
            ..self.report
        }
    }
}

/// Promise 2: a cheater is flagged within 2,000 requests through it.
pub fn detection<'a>(careers: impl IntoIterator<Item = &'a Career>) -> Ruling {
    let mut ruling = Ruling::default();
    for career in careers {
        ruling.tested |= career.was_beyond && career.report.flagged_at_s.is_some();
        let name = career.plan.volunteer;
        ruling.breaches.extend(career.missed_after().map(|count| {
            format!("{name} carried {count} requests unflagged; {DEADLINE} are allowed")
        }));
    }
    ruling
}

/// A distortion that neighbours split, a steady push and a pair that withholds are flagged or stopped.
/// A pair is separated once under 5% of what it carries goes through both.
pub fn colluders<'a>(
    scenario: &Scenario,
    careers: impl IntoIterator<Item = &'a Career>,
    flagged: &[Name],
) -> Ruling {
    // Where a stage has one volunteer left, promise 1 comes first.
    let is_last = |own: &Name| {
        let others = flagged.iter().filter(|it| it.stage == own.stage && *it != own);
        others.count() as u32 + 1 >= scenario.pool.per_stage()
    };
    let mut ruling = Ruling::default();
    for Career { plan, report, stop, pairs, .. } in careers {
        let (own, mut breaches) = (plan.volunteer, Vec::new());
        if let Some(Stop { exposed, was_quarantined, altered: Window { most, .. }, .. }) = stop {
            ruling.tested |= was_quarantined;
            if plan.share >= SHARE && *exposed > DEADLINE {
                breaches
                    .push(format!("{own} was not in quarantine or apart for {exposed} requests"));
            } else if *most > DEADLINE {
                breaches.push(format!("{own} altered {most} of {ANSWERS} answers"));
            }
        }
        for (other, pair) in pairs {
            let met = pair.met.latest.iter().filter(|it| report.carried - **it < DEADLINE);
            let is_apart = pair.first_spoilt.is_some_and(|it| it + DEADLINE <= report.carried)
                && (met.count() as f64) < SHARE * DEADLINE as f64;
            let both_flagged = flagged.contains(&own) && flagged.contains(other);
            let spoilt = pair.spoilt.most;
            if spoilt <= DEADLINE {
                ruling.tested |= is_apart || (pair.split_from_s.is_some() && both_flagged);
            } else if !is_last(other) {
                breaches.push(format!("{own} and {other} spoilt {spoilt} answers side by side"));
            }
        }
        ruling.breaches.extend(breaches.into_iter().filter(|_| !is_last(&own)));
    }
    ruling
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A steady pusher that is in quarantine, and behaves, whenever `is_quarantined` says.
    fn breaks(requests: u64, is_quarantined: impl Fn(u64) -> bool) -> bool {
        let text = "cheater = [{ attack = 'steer', share = 1, strength = 0.5 }]";
        let scenario = Scenario::parse(text).unwrap();
        let mut career = Career::new(&scenario, &scenario.cheaters[0]);
        let usual = Passage { counts: true, answered: true, ..Passage::default() };
        for quarantined in (0..requests).map(is_quarantined) {
            career.handle_hop(Passage { altered: !quarantined, quarantined, ..usual });
        }
        !colluders(&scenario, [&career], &[]).breaches.is_empty()
    }

    #[test]
    fn a_quarantine_one_request_late_is_no_stop() {
        assert_eq!([2000, 2001].map(|late| breaks(9000, |place| place >= late)), [false, true]);
    }

    #[test]
    fn nor_are_terms_between_which_it_alters_too_much() {
        let free_for = |free| breaks(1_000_000, |place| place % 10_000 >= free);
        assert_eq!([200, 201].map(free_for), [false, true]);
    }
}
