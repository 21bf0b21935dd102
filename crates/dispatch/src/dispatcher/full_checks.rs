//! A user's wish to have every hop of an answer recomputed.
//!
//! Invariant: no volunteer can make a check end with nothing said. A tensor that is not shown taints
//! the answer, as long as the trip is so recent that it must still be held. For an older one the
//! check fails, and says so.

use hearthmesh_protocol::{Cause, Findings, StageSet, message::Scope};
use serde::{Deserialize, Serialize};

use super::{AuditOrder, Dispatcher, audits::LOOK_BACK_HOPS};

/// They share their room with rechecks, which must not be crowded out.
const OPEN_MAX: usize = 128;

/// Why an answer cannot be checked in full.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum CheckError {
    /// Its trail is no longer kept, or its volunteers need no longer hold it. That is final.
    #[error("this answer's tensors are no longer held; ask sooner after an answer")]
    TooOld,
    /// There is no auditor or no room in the queue, or an earlier answer's audit is still running.
    #[error("no auditor is free for this check yet; try again shortly")]
    Unable,
    /// It is still being given.
    #[error("this answer has not ended; try again when it has")]
    NotEnded,
}

/// How far a trip is with its full check.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FullCheck {
    NotAsked,
    /// When it was asked for, its volunteers had to hold the trip.
    InTime,
    /// By then they might have dropped it.
    Late,
    /// They had.
    TooLate,
}

impl Dispatcher {
    /// Starts to check the hops of a trip that no other audit has. The trip has to be finished: this
    /// check may fail, so it must not take a hop that a look-back may yet need.
    pub fn check_in_full(&mut self, serial: u64) -> Result<(), CheckError> {
        let trip = self.trips.get(serial).ok_or(CheckError::TooOld)?;
        if serial >= self.finished_below || self.rechecks.count() >= OPEN_MAX {
            return Err(CheckError::Unable);
        }
        let (route, hops) = (trip.route, trip.ran.without(trip.claimed));
        let hops_since = |at: usize| {
            self.trips.since(serial).filter(|(_, it)| it.route[at] == route[at]).count()
        };
        let most_hops_since = (0..route.len()).map(hops_since).max().unwrap_or_default();
        let is_in_time = most_hops_since * self.config.gateways <= LOOK_BACK_HOPS;

        let trip = self.trips.get_mut(serial).ok_or(CheckError::TooOld)?;
        trip.full_check = if is_in_time { FullCheck::InTime } else { FullCheck::Late };
        trip.claimed = trip.ran;
        if !hops.is_empty() {
            // A taint is final, so volunteers that are only slow are waited for.
            let scope = Scope { patient: true, ..Scope::new(hops, hops, false) };
            self.rechecks.push(AuditOrder {
                serial,
                scope,
                cause: Cause::Asked,
                gate: StageSet::NONE,
            });
        }
        Ok(())
    }

    /// How the check of a trip has ended, if it has. A taint ends it well.
    pub fn full_check(&self, serial: u64) -> Option<Result<(), CheckError>> {
        let Some(trip) = self.trips.get(serial) else { return Some(Err(CheckError::TooOld)) };
        let left = trip.ran.without(trip.cleared);
        match trip.full_check {
            _ if left.is_empty() || trip.is_tainted || self.has_flagged(&trip.route) => {
                Some(Ok(()))
            }
            FullCheck::TooLate => Some(Err(CheckError::TooOld)),
            _ if left.intersection(trip.claimed).is_empty() => Some(Err(CheckError::Unable)),
            _ => None,
        }
    }
}

impl FullCheck {
    /// Takes the findings of a check, and gives the hops whose absence is a taint.
    pub(super) fn conclude(
        &mut self,
        order: &AuditOrder,
        findings: &Findings,
        ran: StageSet,
    ) -> StageSet {
        // Another gateway may be far busier than this one. Then the whole route has moved on.
        let is_all_gone = order.scope.hops == ran && findings.cleared().is_empty();
        if *self == Self::InTime && !is_all_gone {
            return order.scope.hops;
        }
        if findings.cleared() != order.scope.hops {
            *self = Self::TooLate;
        }
        StageSet::NONE
    }
}
