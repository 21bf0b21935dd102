//! Whether one more draft is worth its cost. journal/drafts.md has the measurements.
//!
//! A draft is of use only if it and all before it are right. It then saves what a token takes at the
//! session's present speed. Right or wrong, it costs the drafter's time, a row on each hop, and a row in audits.
//!
//! On an idle route a draft can also follow in a step of its own. It then holds up the token's step only if that gains
//! more than following would lose.
//!
//! Invariant: odds are learned from the session's own text, so its drafts tell nothing of anybody else's.

use std::time::Duration;

use crate::trips::Trip;

/// A row with less chance than this is not worth its audit, however slow the links are.
const CHANCE_MIN: f32 = 0.15;
/// How often a draft is right, before the drafter has said how sure it is.
const USUAL_CHANCE: f32 = 0.65;
/// The same for a token to which the drafter gave no probability, and for one to which it gave all.
const CHANCE_RANGE: [f32; 2] = [0.35, 0.97];
/// Those figures weigh as much as so many right drafts of the session's own.
const PRIOR_WEIGHT: f32 = 6.0;
/// What the session has shown fades by this with each token, so that one which gave drafts up tries again.
const FADING: f32 = 0.99;

/// How often a session's drafts have been right, against how often they should have been.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Odds {
    right: f32,
    expected: f32,
}

impl Odds {
    /// Notes a token, and if it was drafted, the draft's probability and whether it was right.
    pub fn handle_token(&mut self, draft: Option<(f32, bool)>) {
        let (expected, right) = draft.map_or((0.0, false), |it| (usual_chance(it.0), it.1));
        self.expected = self.expected * FADING + expected;
        self.right = self.right * FADING + f32::from(right);
    }

    fn correct(self, chance: f32) -> f32 {
        (chance * (self.right + PRIOR_WEIGHT) / (self.expected + PRIOR_WEIGHT)).min(CHANCE_RANGE[1])
    }
}

fn usual_chance(probability: f32) -> f32 {
    CHANCE_RANGE[0] + probability * (CHANCE_RANGE[1] - CHANCE_RANGE[0])
}

/// The drafts of one step, as they are added.
#[derive(Clone, Copy, Debug)]
pub(super) struct Plan {
    odds: Odds,
    row_time: Duration,
    draft_time: Duration,
    /// What the step takes so far, and the tokens that it is expected to bring.
    time: Duration,
    tokens: f32,
    /// That all its drafts are right, and all that are out before them.
    chance: f32,
    /// The most that a right draft gains by going in this step.
    gain_max: Duration,
}

impl Plan {
    /// For a step on `trip`, with a drafter that takes `draft_time` for a token.
    pub fn new(trip: Trip, odds: Odds, draft_time: Duration) -> Self {
        Self {
            odds,
            row_time: trip.row_time,
            draft_time,
            time: trip.time,
            tokens: 1.0,
            chance: 1.0,
            gain_max: trip.following.unwrap_or(Duration::MAX),
        }
    }

    /// The same for a step of drafts alone, behind those that are out with these `probabilities`.
    pub fn behind(self, probabilities: impl Iterator<Item = f32>) -> Self {
        let chance = probabilities.map(|it| self.odds.correct(usual_chance(it))).product();
        Self { chance, gain_max: Duration::MAX, ..self }
    }

    /// Whether the drafter should compute another.
    pub fn wants_another(&self) -> bool {
        self.pays(self.chance * self.odds.correct(USUAL_CHANCE), self.draft_time + self.row_time)
    }

    /// Takes a draft to which the drafter gave this `probability`, if it is worth sending.
    pub fn take(&mut self, probability: f32) -> bool {
        let chance = self.chance * self.odds.correct(usual_chance(probability));
        let pays = self.pays(chance, self.row_time);
        if pays {
            self.time += self.draft_time + self.row_time;
            (self.tokens, self.chance) = (self.tokens + chance, chance);
        }
        pays
    }

    fn pays(&self, chance: f32, cost: Duration) -> bool {
        let gain = self.time.div_f32(self.tokens).min(self.gain_max);
        chance >= CHANCE_MIN && gain.mul_f32(chance) > cost
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn drafts([trip_ms, row_ms, draft_ms]: [u64; 3], odds: Odds, probability: f32) -> usize {
        let [time, row_time, draft_time] = [trip_ms, row_ms, draft_ms].map(Duration::from_millis);
        let mut plan = Plan::new(Trip { time, row_time, ..Trip::default() }, odds, draft_time);
        (0..8).take_while(|_| plan.wants_another() && plan.take(probability)).count()
    }

    #[test]
    fn drafts_are_many_where_trips_are_long_and_they_are_cheap_and_sure() {
        let odds = Odds::default();
        assert_eq!(drafts([200, 1, 5], odds, 1.0), 8);
        assert!((3..6).contains(&drafts([200, 1, 5], odds, 0.5)));
        assert_eq!(drafts([200, 1, 5], odds, 0.0), 1);
        assert!((1..3).contains(&drafts([200, 60, 5], odds, 0.5)), "on thin uplinks");
        assert_eq!(drafts([200, 1, 150], odds, 0.5), 0, "with a slow drafter");
        assert_eq!(drafts([8, 1, 5], odds, 0.5), 0, "on a short trip");
    }

    #[test]
    fn on_an_idle_route_only_sure_drafts_hold_up_a_token_and_others_follow_while_they_may_be_right()
    {
        let [time, row_time, draft_time, following] = [300, 6, 5, 25].map(Duration::from_millis);
        let trip = Trip { time, row_time, following: Some(following), ..Trip::default() };
        let count =
            |mut plan: Plan| (0..8).take_while(|_| plan.wants_another() && plan.take(0.5)).count();
        let plan = Plan::new(trip, Odds::default(), draft_time);
        let behind = |out: &[f32]| count(plan.behind(out.iter().copied()));
        assert_eq!(
            [count(plan), behind(&[0.5]), behind(&[1.0; 8]), behind(&[0.5; 4])],
            [1, 3, 3, 0]
        );
    }

    #[test]
    fn a_session_whose_drafts_fail_gives_them_up_and_tries_again_later() {
        let mut odds = Odds::default();
        (0..40).for_each(|_| odds.handle_token(Some((0.8, false))));
        assert_eq!(drafts([200, 1, 5], odds, 0.8), 0);
        (0..40).for_each(|_| odds.handle_token(None));
        assert_eq!(drafts([200, 1, 5], odds, 0.8), 1);
    }
}
