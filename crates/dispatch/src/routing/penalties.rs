//! Route penalties, which keep work away from whatever has just failed, and blame nobody.
//!
//! The rule: a failure penalises the two neighbours between whom it happened as a pair, and each of
//! them by itself too if it has had no success since its last failure. A penalty lasts twice as long
//! each time. After it comes a probation, until an attempt gives a token: only one at a time may
//! await that. A stream may last for minutes, and its user may hang up, so its end is not waited for.
//!
//! So a volunteer that fails now and then runs out of neighbours, while each of those loses only one.
//!
//! Invariant: a volunteer's own penalty ends before that of any pair that it is on probation in. So an
//! honest one between two that fail every attempt comes back to other neighbours, and clears its name.

use hearthmesh_protocol::{Route, VolunteerId};
use rustc_hash::FxHashMap;

/// How long a penalty lasts after so many earlier failures. A pair's first is the second of these.
const LENGTHS_MS: [u64; 6] = [0, 2_000, 4_000, 8_000, 16_000, 32_000];
/// Failures are forgotten this long after the end of their penalty.
const MEMORY_MS: u64 = 60_000;

/// What a penalty is on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Party {
    One(VolunteerId),
    /// Upstream first.
    Pair(VolunteerId, VolunteerId),
}

#[derive(Debug)]
struct Penalty {
    /// An index into [`LENGTHS_MS`].
    level: usize,
    until_ms: u64,
    probation: Probation,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Probation {
    /// The party may have one attempt.
    Due,
    /// It has one out. A failure may take seconds to show.
    Running,
    Over,
}

#[derive(Debug, Default)]
pub(crate) struct Penalties(FxHashMap<Party, Penalty>);

impl Penalties {
    /// An attempt was lost between two neighbours. Gives the end of their penalty as a pair.
    pub(crate) fn fail_pair(
        &mut self,
        now_ms: u64,
        first: VolunteerId,
        second: VolunteerId,
    ) -> u64 {
        let pair = Party::Pair(first, second);
        if let Some(running) = self.0.get(&pair).filter(|it| it.until_ms > now_ms) {
            return running.until_ms;
        }
        self.fail(now_ms, pair);
        [first, second].into_iter().for_each(|id| self.fail_alone(now_ms, id));
        self.0[&pair].until_ms
    }

    /// A failure that can be nobody else's.
    pub(crate) fn fail_alone(&mut self, now_ms: u64, id: VolunteerId) {
        let own_ms = self.fail(now_ms, Party::One(id));
        for (party, penalty) in self.0.iter_mut().filter(|it| it.1.probation != Probation::Over) {
            if matches!(*party, Party::Pair(first, second) if first == id || second == id) {
                penalty.until_ms = penalty.until_ms.max(own_ms + LENGTHS_MS[1]);
            }
        }
    }

    /// Gives the end of the penalty. Attempts that were under way together count as one failure.
    fn fail(&mut self, now_ms: u64, party: Party) -> u64 {
        self.0.retain(|_, penalty| penalty.until_ms + MEMORY_MS > now_ms);
        let first = usize::from(matches!(party, Party::Pair(..)));
        let new = |level: usize| Penalty {
            level,
            until_ms: now_ms + LENGTHS_MS[level],
            probation: if level == 0 { Probation::Over } else { Probation::Due },
        };
        let repeat = |old: &mut Penalty| {
            if old.until_ms <= now_ms {
                *old = new((old.level + 1).min(LENGTHS_MS.len() - 1));
            }
        };
        self.0.entry(party).and_modify(repeat).or_insert(new(first)).until_ms
    }

    /// An attempt on `route` has begun.
    pub(crate) fn handle_start(&mut self, route: &Route) {
        self.move_probations(route, Probation::Running);
    }

    /// It has given a token. The failures are remembered.
    pub(crate) fn handle_first_token(&mut self, route: &Route) {
        self.move_probations(route, Probation::Over);
    }

    /// It is over.
    pub(crate) fn handle_end(&mut self, route: &Route) {
        self.move_probations(route, Probation::Due);
    }

    /// It gave a whole answer. A pair's failures are remembered, or failing one attempt in three
    /// would cost next to nothing.
    pub(crate) fn handle_success(&mut self, route: &Route) {
        route.iter().for_each(|id| _ = self.0.remove(&Party::One(*id)));
        self.move_probations(route, Probation::Over);
    }

    fn move_probations(&mut self, route: &Route, to: Probation) {
        let pairs = route.windows(2).map(|pair| Party::Pair(pair[0], pair[1]));
        for party in pairs.chain(route.iter().copied().map(Party::One)) {
            if let Some(it) = self.0.get_mut(&party).filter(|it| it.probation != Probation::Over) {
                it.probation = to;
            }
        }
    }

    /// How often a pair has lately failed, unless it has given a token since.
    pub(crate) fn failures(&self, (first, second): (VolunteerId, VolunteerId)) -> usize {
        let penalty = self.0.get(&Party::Pair(first, second));
        penalty.filter(|it| it.probation != Probation::Over).map_or(0, |it| it.level)
    }

    /// Whether `party` is to have no attempt now.
    pub(crate) fn is_on(&self, now_ms: u64, party: Party) -> bool {
        self.0
            .get(&party)
            .is_some_and(|it| it.until_ms > now_ms || it.probation == Probation::Running)
    }
}
