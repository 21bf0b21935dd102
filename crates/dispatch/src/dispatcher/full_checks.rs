//! A user's wish to have every hop of an answer recomputed, and its effect on the answer tested.
//!
//! Invariants:
//! - No volunteer can make a check end with nothing said. A tensor that is not shown taints the answer,
//!   as long as it must still be held. For an older one the check fails, and says so.
//! - A check waits its turn, and one user's checks leave room for the others'.
//! - A check may fail, so it claims a hop only once it has recomputed it. A look-back may need the rest.

use std::collections::VecDeque;

use hearthmesh_protocol::{Cause, Findings, StageSet, message::Scope};
use serde::{Deserialize, Serialize};

use super::{AuditOrder, Dispatcher};
use crate::trips::Trip;

/// Far more than users' quotas let them ask for.
const WAITING_MAX: usize = 8_192;
/// Each holds a session's tensors at an auditor.
const UNDER_WAY_MAX: usize = 32;
const UNDER_WAY_FOR_ONE_USER_MAX: usize = 8;

/// Why an answer cannot be checked in full.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum CheckError {
    /// Its trail is no longer kept, or its volunteers need no longer hold it. That is final.
    #[error("this answer's tensors are no longer held; ask sooner after an answer")]
    TooOld,
    /// There is no auditor, or no room in the queue.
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
    Waiting,
    /// With whether its volunteers had to hold the trip when it began.
    UnderWay(bool),
    Failed(CheckError),
}

/// The serials of the trips that are to be checked, each with its user.
#[derive(Debug, Default)]
pub(super) struct FullChecks {
    waiting: VecDeque<(u64, Option<u64>)>,
    under_way: Vec<(u64, Option<u64>)>,
}

impl FullChecks {
    pub(super) fn serials(&self) -> impl Iterator<Item = u64> {
        self.waiting.iter().chain(&self.under_way).map(|(serial, _)| *serial)
    }

    pub(super) fn end(&mut self, serial: u64) {
        self.under_way.retain(|(other, _)| *other != serial);
    }
}

impl Dispatcher {
    /// Queues the check of whatever no other audit of a trip has cleared.
    pub fn check_in_full(&mut self, serial: u64) -> Result<(), CheckError> {
        let trip = self.trips.get_mut(serial).ok_or(CheckError::TooOld)?;
        if self.full_checks.waiting.len() >= WAITING_MAX {
            return Err(CheckError::Unable);
        }
        if matches!(trip.full_check, FullCheck::NotAsked | FullCheck::Failed(_)) {
            trip.full_check = FullCheck::Waiting;
            self.full_checks.waiting.push_back((serial, trip.cargo.user));
        }
        Ok(())
    }

    /// How the check of a trip has ended, if it has. A taint ends it well.
    pub fn full_check(&self, serial: u64) -> Option<Result<(), CheckError>> {
        let Some(trip) = self.trips.get(serial) else { return Some(Err(CheckError::TooOld)) };
        match trip.full_check {
            _ if self.is_decided(trip) => Some(Ok(())),
            FullCheck::Failed(why) => Some(Err(why)),
            _ => None,
        }
    }

    /// The next check whose trip has no other audit open, and whose user has room.
    pub(super) fn poll_full_check(&mut self) -> Option<AuditOrder> {
        while self.full_checks.under_way.len() < UNDER_WAY_MAX {
            let FullChecks { waiting, under_way } = &self.full_checks;
            let next = waiting.iter().position(|(serial, user)| {
                under_way.iter().filter(|it| it.1 == *user).count() < UNDER_WAY_FOR_ONE_USER_MAX
                    && self.trips.get(*serial).is_none_or(|trip| trip.open_audits == 0)
            });
            let (serial, user) = self.full_checks.waiting.remove(next?)?;
            let Some(trip) = self.trips.get(serial).filter(|it| !self.is_decided(it)) else {
                continue;
            };
            let (hops, is_held) = (trip.ran.without(trip.cleared), self.is_held(trip));
            self.trips.get_mut(serial)?.full_check = FullCheck::UnderWay(is_held);
            self.full_checks.under_way.push((serial, user));
            // A taint is final, so volunteers that are only slow are waited for.
            let scope = Scope { patient: true, answer: true, ..Scope::new(hops, hops, false) };
            return Some(AuditOrder { serial, scope, cause: Cause::Asked, gate: StageSet::NONE });
        }
        None
    }

    fn is_decided(&self, trip: &Trip) -> bool {
        trip.is_checked() || trip.is_tainted || self.has_flagged(&trip.route)
    }
}

impl Trip {
    /// Ends its check, whose `findings` it has taken. True if something was withheld that had to be held.
    pub(super) fn end_full_check(
        &mut self,
        order: &AuditOrder,
        findings: Option<&Findings>,
    ) -> bool {
        let was_held = self.full_check == FullCheck::UnderWay(true);
        // Only a trip that is neither checked nor tainted is ever asked for the reason.
        let why = if findings.is_some() { CheckError::TooOld } else { CheckError::Unable };
        self.full_check = FullCheck::Failed(why);
        // Disks do fail together, and then there is nothing to tell of the answer.
        let is_all_gone = order.scope.hops == self.ran && self.cleared.is_empty();
        findings.is_some() && was_held && !is_all_gone && !self.is_checked()
    }
}
