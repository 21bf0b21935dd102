//! One recheck: why it was ordered, and what its missing hops mean.

use hearthmesh_protocol::{ABSENCE_MAX_MS, Cause, StageSet};

use crate::{attempts::Ended, volunteers::Volunteers};

/// So often a recheck may begin with all its volunteers back, and still be excused by their absence.
pub(crate) const RETURNS_MAX: u8 = 3;

/// So often one is made again that no auditor could end. The job itself may be what they fail on.
const FAILURES_MAX: u8 = 10;
/// The pause before that, which doubles each time.
const FIRST_PAUSE_MS: u64 = 1_000;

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
    pub(crate) input_wait: InputWait,
    /// How often no auditor could end it, and when it may be made again after that.
    failures: u8,
    pub(super) paused_until_ms: Option<u64>,
}

/// How far the gateway is with waiting for volunteers that are away.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Patience {
    Unused,
    Until(u64),
    /// The ledger has been told.
    Spent,
}

/// Until when holders that are there wait for an input, if they do. Their own absence takes none of that time.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct InputWait(Option<u64>);

impl InputWait {
    pub(crate) fn is_over(self, now_ms: u64) -> bool {
        self.0.is_some_and(|until_ms| now_ms >= until_ms)
    }

    pub(crate) fn has_begun(self) -> bool {
        self.0.is_some()
    }

    /// What is left of it once a recheck has found that so much is `missing`.
    pub(crate) fn after(self, now_ms: u64, missing: &Missing) -> Self {
        Self(missing.is_deferred.then(|| self.0.unwrap_or(now_ms + ABSENCE_MAX_MS)))
    }
}

/// What a recheck has ended without, and who was not there for it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Lack {
    /// The hops that it could not judge.
    pub(crate) unseen: StageSet,
    /// See [`Findings::lost`](hearthmesh_protocol::Findings::lost).
    pub(crate) lost: StageSet,
    /// Those on the route who were away, and may yet come back.
    pub(crate) absent: StageSet,
    /// Those who failed to show a hop that is still undecided.
    pub(crate) silent: StageSet,
    /// Whether holders that are there still wait for the inputs from which they could compute their hops again.
    pub(crate) awaits_inputs: bool,
}

/// Why those hops are missing.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Missing {
    /// Everybody who could show them was there.
    pub(crate) withheld: StageSet,
    /// The volunteers who may yet show the others, or give their holders an input.
    pub(crate) away: StageSet,
    /// Some would be withheld, but that their holders wait for an input.
    pub(crate) is_deferred: bool,
}

impl Lack {
    /// On a route of so many `stages`.
    pub(crate) fn explain(self, stages: usize) -> Missing {
        let Self { unseen, lost, absent, silent, awaits_inputs } = self;
        let away =
            absent.intersection(silent).intersection(unseen.union(neighbours(unseen, stages)));
        let mut withheld = unseen.without(away).without(neighbours(away, stages));
        // A neighbour that is away excuses only the tensor that it holds.
        for sender in lost.iter().filter(|it| it.next(stages).is_some()) {
            let holders = StageSet::at(sender.position()..sender.position() + 2);
            if holders.without(unseen.without(absent)).is_empty() {
                withheld = withheld.union(holders);
            }
        }
        let mut missing = Missing { withheld, away, is_deferred: false };
        for stage in withheld.iter().filter(|_| awaits_inputs) {
            // A lost hop can be computed again only once the one before it has been.
            let earlier = std::iter::successors(stage.previous(), |it| it.previous());
            let awaited =
                absent.intersection(earlier.take_while(|it| lost.contains(*it)).collect());
            if !awaited.is_empty() {
                missing.withheld = missing.withheld.without(StageSet::only(stage));
                (missing.away, missing.is_deferred) = (missing.away.union(awaited), true);
            }
        }
        missing
    }
}

impl Recheck {
    pub(crate) fn new(reported: StageSet, origin: Cause) -> Self {
        let (repeated_ms, returns, failures, paused_until_ms, input_wait) = Default::default();
        let patience = Patience::Unused;
        Self {
            reported,
            origin,
            repeated_ms,
            returns,
            patience,
            input_wait,
            failures,
            paused_until_ms,
        }
    }

    /// What is to be made again, now that no auditor could end it. None once that is given up.
    pub(crate) fn after_failure(self, now_ms: u64) -> Option<Self> {
        let paused_until_ms = Some(now_ms + (FIRST_PAUSE_MS << self.failures));
        (self.failures < FAILURES_MAX).then(|| Self {
            failures: self.failures + 1,
            paused_until_ms,
            ..self
        })
    }

    /// Whether it stops its volunteer. No user can have that done by asking for a check.
    pub(crate) fn stops(&self) -> bool {
        self.origin != Cause::Asked
    }

    /// Why the `unseen` ones among the hops that it asked for are missing, now that those outputs are `lost`.
    pub(crate) fn missing(
        &self,
        (unseen, lost): (StageSet, StageSet),
        attempt: &Ended,
        volunteers: &Volunteers,
    ) -> Missing {
        let route = &attempt.departure.route;
        let since_ms = self.repeated_ms.unwrap_or(attempt.ended_ms);
        let was_away = volunteers.on(route, |_, it| {
            self.returns < RETURNS_MAX && (!it.reachable || it.changed_ms > since_ms)
        });
        // A cheater that has been flagged never returns.
        let is_all_exact = attempt.departure.exact == StageSet::first(route.len());
        let useless = if is_all_exact { attempt.audits.hits } else { StageSet::NONE };
        let lack = Lack {
            unseen,
            lost,
            absent: was_away.without(useless),
            silent: self.reported.without(attempt.audits.cleared),
            awaits_inputs: !self.input_wait.is_over(since_ms) || !self.stops(),
        };
        lack.explain(route.len())
    }
}

/// The other holders of the tensors of `stages`, in a pool that has `count` of them. A cheater that saw
/// more openings than usual would lie low, and never be flagged.
pub(crate) fn neighbours(stages: StageSet, count: usize) -> StageSet {
    let around =
        stages.iter().flat_map(|stage| stage.previous().into_iter().chain(stage.next(count)));
    around.collect::<StageSet>().without(stages)
}
