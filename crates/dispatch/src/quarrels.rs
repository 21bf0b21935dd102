//! Hops that failed. One failure does not tell whose fault it was, so the two volunteers are only
//! kept apart. One that fails with a second neighbour, and with no success between, is rested.
//!
//! Invariant: a pair stays apart for longer than either rests. So an honest volunteer between two
//! that fail every trip wakes up to other neighbours, and clears its name.

use hearthmesh_protocol::{Route, VolunteerId};
use rustc_hash::FxHashMap;

const APART_MS: u64 = 2_000;
/// A rest is twice as long each time, from the first to the longest.
const FIRST_REST_MS: u64 = 2_000;
const LONGEST_REST_MS: u64 = 32_000;
/// Failures are forgotten this long after the last rest.
const MEMORY_MS: u64 = 60_000;

#[derive(Debug, Default)]
pub(crate) struct Quarrels {
    /// Upstream first.
    apart_until_ms: FxHashMap<(VolunteerId, VolunteerId), u64>,
    /// Those whose last hop failed.
    streaks: FxHashMap<VolunteerId, Streak>,
}

#[derive(Debug)]
struct Streak {
    first_neighbour: VolunteerId,
    rest_ms: u64,
    rests_until_ms: u64,
}

impl Quarrels {
    pub(crate) fn handle_failure(&mut self, now_ms: u64, first: VolunteerId, second: VolunteerId) {
        self.apart_until_ms.retain(|_, until_ms| *until_ms > now_ms);
        self.streaks.retain(|_, streak| streak.rests_until_ms + MEMORY_MS > now_ms);
        let rest_ms = self.strike(now_ms, first, second).max(self.strike(now_ms, second, first));
        self.apart_until_ms.insert((first, second), now_ms + APART_MS + rest_ms);
    }

    /// Gives the length of the volunteer's rest.
    fn strike(&mut self, now_ms: u64, id: VolunteerId, neighbour: VolunteerId) -> u64 {
        let new = Streak { first_neighbour: neighbour, rest_ms: 0, rests_until_ms: now_ms };
        let streak = self.streaks.entry(id).or_insert(new);
        let at_fault = streak.rest_ms > 0 || streak.first_neighbour != neighbour;
        // Trips that were under way together count as one failure.
        if at_fault && streak.rests_until_ms <= now_ms {
            streak.rest_ms = (2 * streak.rest_ms).clamp(FIRST_REST_MS, LONGEST_REST_MS);
            streak.rests_until_ms = now_ms + streak.rest_ms;
        }
        streak.rest_ms
    }

    pub(crate) fn handle_success(&mut self, route: &Route) {
        if !self.streaks.is_empty() {
            route.iter().for_each(|id| _ = self.streaks.remove(id));
        }
    }

    pub(crate) fn keeps_apart(&self, now_ms: u64, pair: (VolunteerId, VolunteerId)) -> bool {
        self.apart_until_ms.get(&pair).is_some_and(|until_ms| *until_ms > now_ms)
    }

    pub(crate) fn rests(&self, now_ms: u64, id: VolunteerId) -> bool {
        self.streaks.get(&id).is_some_and(|streak| streak.rests_until_ms > now_ms)
    }
}
