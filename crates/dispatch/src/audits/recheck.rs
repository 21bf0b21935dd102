//! One recheck: why it was ordered, and what its missing hops mean.

use hearthmesh_protocol::{Cause, Stage, StageSet};

use crate::{attempts::Ended, volunteers::Volunteers};

/// So often a recheck may begin with all its volunteers back, and still be excused by their absence.
pub(crate) const RETURNS_MAX: u8 = 3;

/// What a recheck knows of the silence that led to it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Recheck {
    /// Those that were reported for not opening, and are cleared if their hops pass.
    pub(crate) reported: StageSet,
    /// The cause of the audit that they did not open to.
    pub(super) origin: Cause,
    /// When it was last repeated.
    pub(super) repeated_ms: Option<u64>,
    /// How often that was with all of them back.
    pub(super) returns: u8,
    pub(super) patience: Patience,
}

/// How far the gateway is with waiting for volunteers that are away.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Patience {
    Unused,
    Until(u64),
    /// The ledger has been told.
    Spent,
}

/// The hops that a recheck has ended without.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Missing {
    /// Everybody who could show them was there.
    pub(crate) withheld: StageSet,
    /// The volunteers who may yet show the others.
    pub(crate) away: StageSet,
}

impl Recheck {
    pub(crate) fn new(reported: StageSet, origin: Cause) -> Self {
        Self { reported, origin, repeated_ms: None, returns: 0, patience: Patience::Unused }
    }

    /// Whether a withheld hop taints the answer. Promise 2 asks for that only where the draw fell.
    pub(crate) fn taints(&self) -> bool {
        !matches!(self.origin, Cause::Asked | Cause::LookBack)
    }

    /// Whether it stops its volunteer. No user can have that done by asking for a check.
    pub(crate) fn stops(&self) -> bool {
        self.origin != Cause::Asked
    }

    /// Why the `unseen` ones among the hops that it asked for are missing.
    pub(crate) fn missing(
        &self,
        unseen: StageSet,
        attempt: &Ended,
        volunteers: &Volunteers,
    ) -> Missing {
        let route = &attempt.departure.route;
        let since_ms = self.repeated_ms.unwrap_or(attempt.ended_ms);
        let was_away = volunteers.on(route, |_, it| {
            self.returns < RETURNS_MAX && (!it.reachable || it.changed_ms > since_ms)
        });
        let holders = unseen.union(neighbours(unseen, route.len()));
        let silent = self.reported.intersection(holders).without(attempt.audits.cleared);
        // A cheater that has been flagged never returns.
        let is_all_exact = attempt.departure.exact == StageSet::first(route.len());
        let useless = if is_all_exact { attempt.audits.hits } else { StageSet::NONE };
        let away = silent.intersection(was_away).without(useless);
        let mut excused = away.union(neighbours(away, route.len()));
        // A lost hop can be computed again only once the one before it has been.
        let mut is_blocked = false;
        for stage in Stage::all(route.len()).filter(|_| !is_all_exact) {
            is_blocked = unseen.contains(stage) && (is_blocked || away.contains(stage));
            if is_blocked {
                excused.insert(stage);
            }
        }
        Missing { withheld: unseen.without(excused), away }
    }
}

/// The other holders of the tensors of `stages`, in a pool that has `count` of them. A cheater that saw
/// more openings than usual would lie low, and never be flagged.
pub(crate) fn neighbours(stages: StageSet, count: usize) -> StageSet {
    let around =
        stages.iter().flat_map(|stage| stage.previous().into_iter().chain(stage.next(count)));
    around.collect::<StageSet>().without(stages)
}
