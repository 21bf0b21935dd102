//! Decides which jobs a volunteer takes. No I/O.
//!
//! Invariants:
//! - A job is taken only on a gateway's ticket that names this volunteer, from the node that the
//!   ticket puts before it.
//! - No trip is taken twice. Otherwise a neighbour could have it sign two hops for one request, or
//!   replay old tickets until its recent hops are pushed off the disk.

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, HashSet},
};

use hearthmesh_protocol::{
    Digest, Pool, PublicKey, RequestId, SignedTicket, Stage, Ticket, message::Job,
};

/// Far longer than any gateway waits for a trip.
const TICKET_LIFE_MS: u64 = 30_000;
/// Trips remembered for each gateway: seconds of work for the busiest volunteer.
const REMEMBERED_TRIPS: usize = 4096;

/// Why a job is ignored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unwanted {
    #[error("no gateway of this pool signed the ticket")]
    ForgedTicket,
    #[error("the ticket is for another volunteer")]
    OtherVolunteer,
    #[error("the ticket puts another node before this one")]
    WrongSource,
    #[error("the ticket is old, or was used before")]
    Replayed,
}

/// Checks that `ticket` orders the volunteer `own` to take `stage` from `source`.
pub fn check_ticket(
    pool: &Pool,
    (own, stage): (PublicKey, Stage),
    source: PublicKey,
    signed: &SignedTicket,
) -> Result<(), Unwanted> {
    let Ticket { gateway, route, .. } = &signed.ticket;
    let gateway = pool.gateways.get(usize::from(*gateway)).ok_or(Unwanted::ForgedTicket)?.key;
    if route[stage.position()].key != own {
        return Err(Unwanted::OtherVolunteer);
    }
    if source != stage.previous().map_or(gateway, |previous| route[previous.position()].key) {
        return Err(Unwanted::WrongSource);
    }
    // The link already proves what the gateway's own signature would.
    if source == gateway {
        return Ok(());
    }
    signed.verify(gateway).map_err(|_| Unwanted::ForgedTicket)
}

/// Whether the input has the ticket's shape, and there is one receipt for each earlier stage.
pub fn is_well_formed(pool: &Pool, stage: Stage, job: &Job) -> bool {
    let receipts = if pool.verification { stage.position() } else { 0 };
    job.ticket.ticket.fits(&job.input)
        && job.input.width() == pool.width
        && job.receipts.len() == receipts
}

/// Whether the input is the one that the stage before, or the gateway, signed for.
pub fn is_vouched_for(pool: &Pool, stage: Stage, job: &Job) -> bool {
    let Job { ticket: SignedTicket { ticket, .. }, receipts, input } = job;
    ticket.input_of(stage, receipts) == Some(Digest::of(input))
        && stage.previous().is_none_or(|before| ticket.check(pool.model, before, receipts).is_ok())
}

/// The trips that one gateway has sent lately. Times are by that gateway's clock alone.
#[derive(Default)]
pub struct SeenTrips {
    /// Tickets issued before this are refused, and so need not be remembered.
    horizon_ms: u64,
    by_age: BinaryHeap<Reverse<(u64, RequestId)>>,
    requests: HashSet<RequestId>,
}

impl SeenTrips {
    /// Notes a ticket whose signature was checked, unless it is old or was noted before.
    pub fn note(&mut self, request: RequestId, issued_ms: u64) -> Result<(), Unwanted> {
        if issued_ms < self.horizon_ms || !self.requests.insert(request) {
            return Err(Unwanted::Replayed);
        }
        self.by_age.push(Reverse((issued_ms, request)));
        self.horizon_ms = self.horizon_ms.max(issued_ms.saturating_sub(TICKET_LIFE_MS));
        while let Some(&Reverse((oldest_ms, oldest))) = self.by_age.peek()
            && (oldest_ms < self.horizon_ms || self.by_age.len() > REMEMBERED_TRIPS)
        {
            self.horizon_ms = self.horizon_ms.max(oldest_ms + 1);
            self.by_age.pop();
            self.requests.remove(&oldest);
        }
        Ok(())
    }
}
