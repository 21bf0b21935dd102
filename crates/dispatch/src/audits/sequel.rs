//! Audits of routes that were all in `exact`. They start from the session's tokens and stop at the first hit.
//! The hops behind it had an input that no reference gives, so a *sequel* asks their volunteers for that.
//!
//! Invariants:
//! - Nobody is asked about such a route before its first hit is saved, unless the ledger is out of reach.
//! - A hit that turns out to be false has its sequel too, so that an auditor that errs hides no later hop.
//! - A sequel covers every hop from the hit on, since a cheater may withhold its output. So
//!   whoever shows its input is judged, and stands in for the next stage as the holder of its output.
//! - Silence behind a hit starts a term while the hops must be held, whichever audit found that hit.

use hearthmesh_protocol::{Cause, Findings, StageSet, message::Scope};

use super::order::{AuditOrder, Kind};
use crate::attempts::Ended;

impl AuditOrder {
    /// The audit of the hops that its `findings` stop short of. It takes over the open draw.
    pub(crate) fn sequel(&self, findings: &Findings) -> Option<Self> {
        let reached = findings.hops.iter().map(|hop| hop.stage).collect();
        let hops = self.scope.hops.without(reached);
        let cause = if self.kind() == Kind::FullCheck { Cause::LookBack } else { self.cause };
        let scope = Scope::new(hops, hops, self.is_due());
        let behind = findings.hops.last().map(|hop| hop.stage);
        (self.scope.from_tokens && behind.is_some() && !hops.is_empty()).then_some(Self {
            scope,
            cause,
            gate: StageSet::NONE,
            behind,
            ..*self
        })
    }

    /// Whether it would tell volunteers of a hit in a batch after the one that was last `acted_on`.
    pub(super) fn awaits_saving(&self, attempt: &Ended, acted_on: u64) -> bool {
        attempt.audits.reported_in > acted_on && !self.behind_hit(attempt).is_empty()
    }

    /// Chooses between the two ways, as it starts.
    pub(super) fn choose_way(&mut self, attempt: &Ended) {
        let behind_hit = self.behind_hit(attempt);
        self.scope.owner = attempt.departure.payload.cache_owner();
        self.scope.shared_rows = attempt.departure.payload.shared_rows;
        self.scope.from_tokens =
            self.is_all_exact(attempt) && behind_hit.is_empty() && self.behind.is_none();
        if !behind_hit.is_empty() {
            let hops = self.scope.hops.union(behind_hit).without(attempt.audits.hits);
            (self.scope.hops, self.scope.openers, self.scope.answer) = (hops, hops, false);
            self.is_after_settling = self.kind() == Kind::Older;
            self.scope.due |= self.is_after_settling;
        }
    }

    fn is_all_exact(&self, Ended { departure, .. }: &Ended) -> bool {
        departure.exact == StageSet::first(departure.route.len()) && self.recheck.is_none()
    }

    /// The stages after the first hit of such a route, true or false, up to its own last hop.
    fn behind_hit(&self, attempt: &Ended) -> StageSet {
        let hit = attempt.audits.hits.iter().chain(self.behind).min();
        let hit = hit.filter(|_| self.is_all_exact(attempt));
        hit.zip(self.scope.hops.iter().last()).map_or(StageSet::NONE, |(hit, last)| {
            StageSet::first(last.position() + 1).without(StageSet::first(hit.position() + 1))
        })
    }
}
