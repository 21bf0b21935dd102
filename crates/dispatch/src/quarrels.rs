//! Hops that failed. One failure does not tell whose fault it was, so the two volunteers are only
//! kept apart, for longer each time. So one that fails now and then runs out of neighbours, while
//! each of those has lost only one. One that fails with a second neighbour, or twice by itself,
//! with no success between, is rested. A failure may take seconds to show, so a pair that meets again
//! has one attempt at a time, until one succeeds.
//!
//! Invariant: a pair stays apart for longer than either rests. So an honest volunteer between two
//! that fail every trip wakes up to other neighbours, and clears its name.

use hearthmesh_protocol::{Route, VolunteerId};
use rustc_hash::FxHashMap;

/// A rest or a parting is twice as long each time, from the first to the longest.
const FIRST_MS: u64 = 2_000;
const LONGEST_MS: u64 = 32_000;
/// Failures are forgotten this long after the last rest or parting.
const MEMORY_MS: u64 = 60_000;

#[derive(Debug, Default)]
pub(crate) struct Quarrels {
    /// Upstream first.
    partings: FxHashMap<(VolunteerId, VolunteerId), Term>,
    /// The pairs of those with no success since, and whether each has an attempt out.
    trials: FxHashMap<(VolunteerId, VolunteerId), bool>,
    /// Those whose last hop failed.
    streaks: FxHashMap<VolunteerId, Streak>,
}

#[derive(Debug)]
struct Streak {
    first_neighbour: Option<VolunteerId>,
    rest: Term,
}

#[derive(Debug, Default)]
struct Term {
    length_ms: u64,
    until_ms: u64,
}

impl Term {
    /// Trips that were under way together count as one failure.
    fn renew(&mut self, now_ms: u64) {
        if self.until_ms <= now_ms {
            self.length_ms = (2 * self.length_ms).clamp(FIRST_MS, LONGEST_MS);
            self.until_ms = now_ms + self.length_ms;
        }
    }
}

impl Quarrels {
    pub(crate) fn handle_failure(&mut self, now_ms: u64, first: VolunteerId, second: VolunteerId) {
        self.forget(now_ms);
        let rest_ms = [(first, second), (second, first)]
            .map(|(id, neighbour)| self.strike(now_ms, id, Some(neighbour)));
        self.trials.entry((first, second)).or_default();
        let parting = self.partings.entry((first, second)).or_default();
        parting.renew(now_ms);
        parting.until_ms = parting.until_ms.max(now_ms + FIRST_MS + rest_ms[0].max(rest_ms[1]));
    }

    /// A failure that can be nobody else's.
    pub(crate) fn handle_own_failure(&mut self, now_ms: u64, id: VolunteerId) {
        self.forget(now_ms);
        self.strike(now_ms, id, None);
    }

    /// Rests it at once.
    pub(crate) fn rest(&mut self, now_ms: u64, id: VolunteerId) {
        let new = Streak { first_neighbour: None, rest: Term::default() };
        self.streaks.entry(id).or_insert(new).rest.renew(now_ms);
    }

    fn forget(&mut self, now_ms: u64) {
        self.partings.retain(|_, parting| parting.until_ms + MEMORY_MS > now_ms);
        self.trials.retain(|pair, _| self.partings.contains_key(pair));
        self.streaks.retain(|_, streak| streak.rest.until_ms + MEMORY_MS > now_ms);
    }

    /// Gives the length of the volunteer's rest.
    fn strike(&mut self, now_ms: u64, id: VolunteerId, neighbour: Option<VolunteerId>) -> u64 {
        let Some(streak) = self.streaks.get_mut(&id) else {
            let rest = Term { length_ms: 0, until_ms: now_ms };
            self.streaks.insert(id, Streak { first_neighbour: neighbour, rest });
            return 0;
        };
        if streak.rest.length_ms > 0 || neighbour.is_none() || neighbour != streak.first_neighbour {
            streak.rest.renew(now_ms);
        }
        streak.rest.length_ms
    }

    /// An attempt through `route` has begun, or is over.
    pub(crate) fn handle_attempt(&mut self, route: &Route, is_out: bool) {
        for pair in route.windows(2) {
            self.trials.get_mut(&(pair[0], pair[1])).into_iter().for_each(|it| *it = is_out);
        }
    }

    pub(crate) fn handle_success(&mut self, route: &Route) {
        if !self.trials.is_empty() {
            route.windows(2).for_each(|pair| _ = self.trials.remove(&(pair[0], pair[1])));
        }
        if !self.streaks.is_empty() {
            route.iter().for_each(|id| _ = self.streaks.remove(id));
        }
    }

    pub(crate) fn keeps_apart(&self, now_ms: u64, pair: (VolunteerId, VolunteerId)) -> bool {
        self.partings.get(&pair).is_some_and(|parting| parting.until_ms > now_ms)
            || self.trials.get(&pair) == Some(&true)
    }

    /// Whether it was rested, and has had no success since.
    pub(crate) fn is_on_trial(&self, id: VolunteerId) -> bool {
        self.streaks.get(&id).is_some_and(|streak| streak.rest.length_ms > 0)
    }

    /// Whether it has failed after each rest, up to the longest.
    pub(crate) fn keeps_failing(&self, id: VolunteerId) -> bool {
        self.streaks.get(&id).is_some_and(|streak| streak.rest.length_ms == LONGEST_MS)
    }

    pub(crate) fn rests(&self, now_ms: u64, id: VolunteerId) -> bool {
        self.streaks.get(&id).is_some_and(|streak| streak.rest.until_ms > now_ms)
    }
}
