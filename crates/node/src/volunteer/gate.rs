//! Decides which jobs a volunteer takes. No I/O.
//!
//! Invariants:
//! - A job is taken only on a gateway's ticket that names this volunteer, from the node that the
//!   ticket puts before it.
//! - No trip is taken twice. Otherwise a neighbour could have it sign two hops for one request, or
//!   replay old tickets until its recent hops are pushed off the disk.

use std::collections::{HashSet, VecDeque};

use hearthmesh_protocol::{
    Pool, PublicKey, RequestId, RunningDigest, SealKey, SealedTicket, Stage, Ticket, message::Job,
};

/// Far longer than any gateway waits for a trip.
const TICKET_LIFE_MS: u64 = 30_000;
/// Trips remembered for each gateway: seconds of work for the busiest volunteer.
const REMEMBERED_TRIPS: usize = 2048;

/// Why a job is ignored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unwanted {
    #[error("no gateway of this pool sealed the ticket")]
    ForgedTicket,
    #[error("the ticket is for another volunteer")]
    OtherVolunteer,
    #[error("the ticket puts another node before this one")]
    WrongSource,
    #[error("the ticket is old, or was used before")]
    Replayed,
}

/// Checks that the ticket orders the volunteer `own` to take `stage` from `source`.
pub fn check_ticket(
    pool: &Pool,
    (own, seal_key, stage): (PublicKey, &SealKey, Stage),
    source: PublicKey,
    sealed: &SealedTicket,
) -> Result<(), Unwanted> {
    let Ticket { gateway, route, .. } = &sealed.ticket;
    let gateway = pool.gateways.get(usize::from(*gateway)).ok_or(Unwanted::ForgedTicket)?.key;
    if route.get(stage.position()).is_none_or(|waypoint| waypoint.key != own) {
        return Err(Unwanted::OtherVolunteer);
    }
    if source != stage.previous().map_or(gateway, |previous| route[previous.position()].key) {
        return Err(Unwanted::WrongSource);
    }
    if route.len() != pool.stages {
        return Err(Unwanted::ForgedTicket);
    }
    sealed.verify(stage, seal_key).map_err(|_| Unwanted::ForgedTicket)
}

/// Whether the input has the ticket's shape, and there is one receipt for each earlier stage.
pub fn is_well_formed(pool: &Pool, stage: Stage, job: &Job) -> bool {
    let receipts = if pool.verification { stage.position() } else { 0 };
    job.ticket.ticket.fits_step(&job.input)
        && job.input.width() == pool.width
        && job.receipts.len() == receipts
}

/// Whether the input, after the `earlier` steps, is the one that the stage before signed for, or that the ticket names.
pub fn is_vouched_for(pool: &Pool, stage: Stage, job: &Job, earlier: &mut RunningDigest) -> bool {
    let Job { ticket: SealedTicket { ticket, .. }, receipts, input } = job;
    earlier.add(input).is_some_and(|digest| ticket.input_of(stage, receipts) == Some(digest))
        && stage.previous().is_none_or(|before| ticket.check(pool.model, before, receipts).is_ok())
}

/// The trips that one gateway has sent lately. Times are by that gateway's clock alone.
#[derive(Default)]
pub struct SeenTrips {
    /// Tickets issued before this are refused, and so need not be remembered.
    horizon_ms: u64,
    in_order: VecDeque<(RequestId, u64)>,
    requests: HashSet<RequestId>,
}

impl SeenTrips {
    /// Notes a ticket whose seal was checked, unless it is old or was noted before.
    pub fn note(&mut self, request: RequestId, issued_ms: u64) -> Result<(), Unwanted> {
        if issued_ms < self.horizon_ms || !self.requests.insert(request) {
            return Err(Unwanted::Replayed);
        }
        self.horizon_ms = self.horizon_ms.max(issued_ms.saturating_sub(TICKET_LIFE_MS));
        if self.in_order.len() == REMEMBERED_TRIPS
            && let Some((forgotten, issued_ms)) = self.in_order.pop_front()
        {
            self.requests.remove(&forgotten);
            self.horizon_ms = self.horizon_ms.max(issued_ms.saturating_add(1));
        }
        self.in_order.push_back((request, issued_ms));
        Ok(())
    }

    /// Refuses `request` from now on, as if it had come.
    pub fn refuse(&mut self, request: RequestId) {
        _ = self.note(request, self.horizon_ms);
    }

    /// Forgets the times but not the trips: a gateway that restarted may have set its clock back.
    pub fn forget_clock(&mut self) {
        self.horizon_ms = 0;
        self.in_order.iter_mut().for_each(|(_, issued_ms)| *issued_ms = 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_trip_too_old_to_be_remembered_is_still_refused() {
        let request = |number: u64| RequestId(u128::from(number).to_le_bytes());
        let (mut seen, trips) = (SeenTrips::default(), 0..3 * REMEMBERED_TRIPS as u64);
        assert!(trips.clone().all(|number| seen.note(request(number), 100 + number).is_ok()));
        assert!(trips.clone().all(|number| seen.note(request(number), 100 + number).is_err()));
        assert_eq!(seen.requests.len(), REMEMBERED_TRIPS);

        seen.forget_clock();
        assert!(trips.clone().all(|number| seen.note(request(trips.end + number), number).is_ok()));
    }
}
