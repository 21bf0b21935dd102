//! Promise 2's count of the requests through one cheater.

use std::collections::VecDeque;

/// Requests within which a cheater must be flagged.
pub const DEADLINE: u64 = 2000;
/// The count starts in any this many requests that hold `ENOUGH` beyond the bound.
const WINDOW: u64 = 1850;
const ENOUGH: usize = 93;
/// It also starts in a window whose every request is beyond the bound with this probability.
pub const SHARE: f64 = 0.05;
/// Such a window holds fewer beyond the bound than this less than once in a million times.
const FEWEST_BY_CHANCE: usize = 50;

/// Feed it the requests that count, in order, until a reader can see the verdict.
#[derive(Clone, Debug, Default)]
pub struct Deadline {
    requests: u64,
    /// Where the latest requests beyond the bound stand; fewer than `ENOUGH`.
    latest: VecDeque<u64>,
    first_beyond: Option<u64>,
    /// The present run of requests at risk: its length, and its first that is beyond the bound.
    run: (u64, Option<u64>),
    /// Whether an attempt beyond the bound was given up. If that befalls those more than others, the
    /// requests that are left have lower odds than the cheater's coin.
    is_thinned: bool,
    start: Option<u64>,
}

impl Deadline {
    /// Counts a request. It is `at_risk` if it was beyond the bound with a probability of at least
    /// [`SHARE`], whatever came of that.
    pub fn handle_request(&mut self, beyond: bool, at_risk: bool) {
        let place = self.requests;
        self.requests += 1;
        let here = beyond.then_some(place);
        self.first_beyond = self.first_beyond.or(here);
        self.run = if at_risk { (self.run.0 + 1, self.run.1.or(here)) } else { (0, None) };
        self.latest.extend(here);
        let by_chance = self.run.1.filter(|_| self.run.0 >= WINDOW);
        let by_chance =
            if self.is_thinned { by_chance.and_then(|_| self.likely_start()) } else { by_chance };

        let oldest = if self.latest.len() == ENOUGH { self.latest.pop_front() } else { None };
        let by_number = oldest.filter(|oldest| place - oldest < WINDOW);
        self.start = [self.start, by_chance, by_number].into_iter().flatten().min();
    }

    /// Notes an attempt that was beyond the bound, and of which no request came.
    pub fn handle_thinning(&mut self) {
        self.is_thinned = true;
    }

    /// The first beyond the bound in the latest window, unless that has too few to be of coin tosses.
    fn likely_start(&self) -> Option<u64> {
        let first = self.latest.partition_point(|place| place + WINDOW < self.requests);
        (self.latest.len() - first >= FEWEST_BY_CHANCE).then(|| self.latest[first])
    }

    /// Requests since the count started or, if it has not, since the first beyond the bound.
    pub fn elapsed(&self) -> Option<u64> {
        self.start.or(self.first_beyond).map(|start| self.requests - start)
    }

    /// Whether the count has run out.
    pub fn is_missed(&self) -> bool {
        self.start.is_some_and(|start| self.requests - start > DEADLINE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(requests: u64, beyond: impl Fn(u64) -> bool, at_risk: bool) -> Deadline {
        let mut deadline = Deadline::default();
        (0..requests).for_each(|place| deadline.handle_request(beyond(place), at_risk));
        deadline
    }

    #[test]
    fn every_twentieth_request_runs_out_after_exactly_two_thousand() {
        let beyond = |place| place >= 100 && place % 20 == 0;
        assert!(!after(2100, beyond, false).is_missed());
        assert!(after(2101, beyond, false).is_missed());
    }

    #[test]
    fn a_smaller_share_starts_the_count_only_if_it_was_bad_luck() {
        let beyond = |place| place % 21 == 0;
        assert!(!after(10_000, beyond, false).is_missed());
        assert!(after(2001, beyond, true).is_missed());
    }

    #[test]
    fn given_up_attempts_excuse_only_a_window_that_coin_tosses_could_not_have_made() {
        let is_missed = |one_in: u64| {
            let mut deadline = Deadline::default();
            deadline.handle_thinning();
            (0..2001).for_each(|place| deadline.handle_request(place % one_in == 0, true));
            deadline.is_missed()
        };
        assert_eq!([21, 37, 38].map(is_missed), [true, true, false]);

        let mut chance = (1.0 - SHARE).powi(WINDOW as i32);
        let mut of_fewer = 0.0;
        for count in (0..FEWEST_BY_CHANCE).map(|count| count as f64) {
            of_fewer += chance;
            chance *= (WINDOW as f64 - count) / (count + 1.0) * SHARE / (1.0 - SHARE);
        }
        assert!(of_fewer < 1e-6, "{of_fewer}");
    }

    #[test]
    fn an_early_stray_does_not_start_the_count() {
        let deadline = after(6000, |place| place == 0 || place >= 5000, false);
        assert_eq!(deadline.elapsed(), Some(1000));
    }
}
