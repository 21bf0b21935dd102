//! The order in which a volunteer serves attempts of one step. No I/O.
//!
//! A gateway closes a session that it gives up, but says nothing about an attempt of one step.
//! Served in turn, a queue that does not drain would make every answer too late to be of use.
//! journal/given-up-attempts.md has the figures.
//!
//! Invariant: only the times of arrival decide, so a canary is served like any other step.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use crate::tickets::TICKET_LIFE_MS;

/// A step that has waited so long is not computed.
const WAIT_MAX: Duration = Duration::from_millis(TICKET_LIFE_MS);
/// Once a step has waited so long, the newest goes first. Until then a gateway may well be waiting
/// for them all, in a pool that is slow throughout, and overtaking would only make some of them late.
const STANDING: Duration = Duration::from_millis(TICKET_LIFE_MS / 4);

/// Steps that wait, each with when it came, oldest first.
pub struct OnlySteps<T>(VecDeque<(Instant, T)>);

impl<T> Default for OnlySteps<T> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<T> OnlySteps<T> {
    pub fn push(&mut self, came: Instant, step: T) {
        self.0.push_back((came, step));
    }

    /// When the step came that has waited longest.
    pub fn oldest(&self) -> Option<Instant> {
        self.0.front().map(|(came, _)| *came)
    }

    /// Takes out a step that has waited too long.
    pub fn pop_expired(&mut self, now: Instant) -> Option<T> {
        self.0.pop_front_if(|(came, _)| now - *came > WAIT_MAX).map(|(_, step)| step)
    }

    /// Takes out the step to serve now.
    pub fn pop_next(&mut self, now: Instant) -> Option<T> {
        let is_standing = now - self.oldest()? > STANDING;
        let next = if is_standing { self.0.pop_back() } else { self.0.pop_front() };
        next.map(|(_, step)| step)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GAP: Duration = Duration::from_millis(100);

    /// What became of each step, by its number.
    #[derive(Default)]
    struct Outcome {
        /// With how long it had waited.
        served: Vec<(u32, Duration)>,
        expired: Vec<u32>,
    }

    /// So many `steps` come, one each [`GAP`], and each takes `gaps_per_step` to serve.
    fn serve(steps: u32, gaps_per_step: u32) -> Outcome {
        let (start, mut queue) = (Instant::now(), OnlySteps::default());
        let mut outcome = Outcome::default();
        for tick in 0..steps * gaps_per_step {
            let now = start + GAP * tick;
            if tick < steps {
                queue.push(now, tick);
            }
            if tick % gaps_per_step == 0 {
                outcome.expired.extend(std::iter::from_fn(|| queue.pop_expired(now)));
                outcome.served.extend(queue.pop_next(now).map(|step| (step, GAP * (tick - step))));
            }
        }
        outcome
    }

    #[test]
    fn a_burst_of_a_few_seconds_is_served_whole_and_in_turn() {
        let order = serve(70, 2).served.into_iter().map(|(step, _)| step);
        assert_eq!(Vec::from_iter(order), Vec::from_iter(0..70));
    }

    #[test]
    fn at_twice_the_load_that_it_can_serve_half_of_the_steps_are_served_at_once() {
        let served = serve(3_000, 2).served;
        let prompt = served.iter().filter(|(step, waited)| *step >= 200 && waited.is_zero());
        assert_eq!(prompt.count(), 1_400);
    }

    /// A burst has left seven seconds of work, and from then on steps come just as fast as they are served.
    #[test]
    #[should_panic(expected = "it loses every race")]
    fn known_issue_k70_a_queue_that_stands_just_under_the_limit_makes_every_step_late() {
        let (start, mut queue) = (Instant::now(), OnlySteps::default());
        let waits = (0..3_000).filter_map(|tick| {
            let now = start + GAP * tick;
            queue.push(now, now);
            (tick >= 70).then(|| now - queue.pop_next(now).unwrap())
        });
        assert!(waits.min().unwrap() < Duration::from_secs(3), "it loses every race");
    }

    #[test]
    fn each_step_is_either_served_within_a_ticket_s_life_or_expires() {
        let Outcome { served, expired } = serve(3_000, 2);
        assert!(served.iter().all(|(_, waited)| *waited <= WAIT_MAX));
        let mut all = Vec::from_iter(served.iter().map(|(step, _)| *step).chain(expired));
        all.sort_unstable();
        assert_eq!(all, Vec::from_iter(0..3_000));
    }
}
