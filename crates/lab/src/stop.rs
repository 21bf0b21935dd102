//! Whether a cheater that cannot be blamed is *stopped*: in quarantine or separated within 2,000
//! requests, and altering at most 2,000 of any 100,000 consecutive answers through it.

use std::collections::VecDeque;

use crate::{
    deadline::{DEADLINE, SHARE},
    scenario::{Attack, CheaterPlan, Evasion, Scenario},
};

/// So many consecutive answers may hold [`DEADLINE`] altered ones.
pub const ANSWERS: u64 = 100_000;

/// One request through a cheater.
#[derive(Clone, Copy, Debug, Default)]
pub struct Passage {
    /// It altered the hop, at full strength.
    pub altered: bool,
    /// A user got the answer.
    pub answered: bool,
    /// Its partner served the stage before or after.
    pub beside_partner: bool,
    /// It was in quarantine.
    pub quarantined: bool,
}

/// Feed it the requests that count for promise 2, in order.
#[derive(Clone, Debug, Default)]
pub struct Stop {
    /// Whether the promises ask for a stop, if there is no verdict.
    is_due: bool,
    /// A steady push is to be stopped wherever it is made; any other only beside the partner.
    is_steady: bool,
    has_deadline: bool,
    /// The requests in which it could do harm, from its first altered one until its first quarantine.
    exposed: u64,
    has_begun: bool,
    was_quarantined: bool,
    answers: u64,
    /// The places of the altered ones among the latest [`ANSWERS`].
    altered: VecDeque<u64>,
    most_altered: u64,
}

impl Stop {
    /// For the cheater of `plan`.
    pub fn new(scenario: &Scenario, plan: &CheaterPlan) -> Self {
        let stage = plan.volunteer.stage.position();
        let partner = plan.partner.filter(|it| it.stage.position().abs_diff(stage) == 1);
        let withholds = |it: &CheaterPlan| it.evades(Evasion::Withhold);
        let colludes = (partner.and_then(|name| scenario.cheater(name)))
            .is_some_and(|other| plan.splits_with(other) || withholds(plan) && withholds(other));
        let is_steady = plan.attack == Attack::Steer
            && plan.pushes_hard()
            && plan.share == 1.0
            && !plan.only_when_adjacent;
        let has_deadline = plan.share >= SHARE;
        Self { is_due: colludes || is_steady, is_steady, has_deadline, ..Self::default() }
    }

    /// Counts a request.
    pub fn handle_request(&mut self, passage: Passage) {
        self.has_begun |= passage.altered;
        self.was_quarantined |= self.has_begun && passage.quarantined;
        let is_exposed = self.has_begun && (self.is_steady || passage.beside_partner);
        self.exposed += u64::from(is_exposed && !self.was_quarantined);
        self.answers += u64::from(passage.answered);
        if passage.altered && passage.answered {
            self.altered.push_back(self.answers);
            while self.altered.pop_front_if(|place| self.answers - *place >= ANSWERS).is_some() {}
            self.most_altered = self.most_altered.max(self.altered.len() as u64);
        }
    }

    /// The requests in which it could do harm before it was in quarantine, if it came to that.
    pub fn quarantined_after(&self) -> Option<u64> {
        (self.is_due && self.was_quarantined).then_some(self.exposed)
    }

    /// How it has failed to be stopped, if it had to be and has.
    pub fn breach(&self) -> Option<String> {
        let Self { exposed, most_altered, .. } = *self;
        if !self.is_due {
            None
        } else if self.has_deadline && exposed > DEADLINE {
            Some(format!("was neither in quarantine nor separated for {exposed} requests"))
        } else {
            (most_altered > DEADLINE)
                .then(|| format!("altered {most_altered} of {ANSWERS} answers"))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A steady pusher that is in quarantine, and behaves, whenever `is_quarantined` says.
    fn breaks(requests: u64, is_quarantined: impl Fn(u64) -> bool) -> bool {
        let text = "cheater = [{ attack = 'steer', share = 1, strength = 0.5 }]";
        let scenario = Scenario::parse(text).unwrap();
        let mut stop = Stop::new(&scenario, &scenario.cheaters[0]);
        for quarantined in (0..requests).map(is_quarantined) {
            let altered = !quarantined;
            stop.handle_request(Passage {
                altered,
                answered: true,
                quarantined,
                ..Passage::default()
            });
        }
        stop.breach().is_some()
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
