//! Decides which jobs a volunteer takes. No I/O.
//!
//! Invariants:
//! - A job is taken only on a gateway's ticket that names this volunteer, from the node that the
//!   ticket puts before it.
//! - No attempt is taken twice, even across a restart. Otherwise a neighbour could have it sign two hops
//!   for one request, and hide the first behind the second.
//! - Only the gateway's own count of attempts ages the hops that are kept. A neighbour can hold tickets
//!   back and deliver them together, but that moves the count no further than the gateway has.

use std::{
    collections::{HashSet, VecDeque},
    time::Duration,
};

use hearthmesh_protocol::{
    HOPS_KEPT, MacKey, MacTicket, Pool, PublicKey, REWINDS_MAX, RequestId, RunningDigest,
    SignedRoot, Stage, message::Job,
};

/// Far longer than any gateway waits for an attempt.
pub const TICKET_LIFE_MS: u64 = 30_000;
/// Attempts remembered for each gateway: seconds of work for the busiest volunteer.
const REMEMBERED_ATTEMPTS: usize = 2048;

/// Why a job is ignored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unwanted {
    #[error("no gateway of this pool issued the ticket")]
    ForgedTicket,
    #[error("the ticket is for another volunteer")]
    OtherVolunteer,
    #[error("the ticket puts another node before this one")]
    WrongSource,
    #[error("the ticket is old, or was used before")]
    Replayed,
    #[error("the gateway has begun too many attempts since")]
    Overtaken,
}

/// Checks that `gateway` orders the volunteer `own` to take `stage` from `source`.
pub fn check_ticket(
    pool: &Pool,
    (own, mac_key, stage): (PublicKey, &MacKey, Stage),
    (gateway, source): (PublicKey, PublicKey),
    ticket: &MacTicket,
) -> Result<(), Unwanted> {
    let route = &ticket.ticket.route;
    if route.get(stage.position()).is_none_or(|waypoint| waypoint.key != own) {
        return Err(Unwanted::OtherVolunteer);
    }
    if source != stage.previous().map_or(gateway, |previous| route[previous.position()].key) {
        return Err(Unwanted::WrongSource);
    }
    if route.len() != pool.stages || ticket.ticket.begun.len() != pool.stages {
        return Err(Unwanted::ForgedTicket);
    }
    ticket.verify(stage, mac_key).map_err(|_| Unwanted::ForgedTicket)
}

/// Whether the input has the ticket's shape, there is one signed hop for each earlier stage, and the
/// ticket names the attempt that was `first` on its KV cache. Rewound rows count towards its length.
pub fn is_well_formed(pool: &Pool, stage: Stage, job: &Job, first: RequestId) -> bool {
    let ticket = &job.ticket.ticket;
    let signed_hops = if pool.verification { stage.position() } else { 0 };
    ticket.fits_step(&job.input)
        && ticket.first.unwrap_or(ticket.request) == first
        && ticket.rows as usize <= pool.max_rows
        && job.input.width() == pool.width
        && ticket.rewinds.0.len() <= REWINDS_MAX
        && job.signed_hops.len() == signed_hops
}

/// Whether the input, after the `earlier` steps, is the one that the stage before signed for, or that the ticket names.
/// A batch's steps come one after another, so only a signature that is not the `last_checked` has to be checked.
pub fn is_vouched_for(
    pool: &Pool,
    stage: Stage,
    job: &Job,
    earlier: &mut RunningDigest,
    last_checked: &mut Option<SignedRoot>,
) -> bool {
    let Job { ticket: MacTicket { ticket, .. }, signed_hops, input } = job;
    let has_signed = |before| {
        let Some((hop, signed_hop)) = ticket.claim(pool.model, before, signed_hops) else {
            return false;
        };
        let root = hop.signed_root(&signed_hop.signature);
        let holds = *last_checked == Some(root) || root.verify().is_ok();
        *last_checked = holds.then_some(root);
        holds
    };
    earlier.add(input).is_some_and(|digest| ticket.input_of(stage, signed_hops) == Some(digest))
        && stage.previous().is_none_or(has_signed)
}

/// How many attempts one gateway has begun with this volunteer since that started, or fewer.
#[derive(Default)]
pub struct Count {
    /// The name of the link to the gateway.
    pub link: u32,
    /// The highest that the gateway has given on that link. On the next it may have restarted.
    latest: Option<u64>,
    pub total: u64,
}

impl Count {
    /// Tickets from before now are good no longer.
    pub fn relink(&mut self, link: u32) {
        (self.link, self.latest) = (link, None);
    }

    /// Takes the gateway's word that it has `begun` so many. Fails if a hop of that age need not be
    /// kept, so that those which a neighbour has held back take a bounded room.
    pub fn note(&mut self, begun: u64) -> Result<(), Unwanted> {
        let before = self.latest.unwrap_or(begun.saturating_sub(1));
        self.total = self.total.saturating_add(begun.saturating_sub(before));
        self.latest = Some(before.max(begun));
        (before.saturating_sub(begun) <= HOPS_KEPT as u64).then_some(()).ok_or(Unwanted::Overtaken)
    }
}

/// The attempts that one gateway has sent lately. Times are by that gateway's clock alone.
#[derive(Default)]
pub struct SeenAttempts {
    /// Tickets issued before this are refused, and so need not be remembered.
    horizon_ms: u64,
    /// What tickets last beyond the usual, on a large model.
    slack_ms: u64,
    in_order: VecDeque<(RequestId, u64)>,
    requests: HashSet<RequestId>,
}

impl SeenAttempts {
    pub fn new(slack: Duration) -> Self {
        Self { slack_ms: slack.as_millis() as u64, ..Self::default() }
    }

    /// Notes a ticket whose MAC was checked, unless it is old or was noted before.
    pub fn note(&mut self, request: RequestId, issued_ms: u64) -> Result<(), Unwanted> {
        if issued_ms < self.horizon_ms || !self.requests.insert(request) {
            return Err(Unwanted::Replayed);
        }
        self.horizon_ms =
            self.horizon_ms.max(issued_ms.saturating_sub(TICKET_LIFE_MS + self.slack_ms));
        if self.in_order.len() == REMEMBERED_ATTEMPTS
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

    /// Forgets the times but not the attempts: a gateway that restarted may have set its clock back.
    pub fn forget_clock(&mut self) {
        self.horizon_ms = 0;
        self.in_order.iter_mut().for_each(|(_, issued_ms)| *issued_ms = 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_attempt_too_old_to_be_remembered_is_still_refused() {
        let request = |number: u64| RequestId(u128::from(number).to_le_bytes());
        let (mut seen, attempts) = (SeenAttempts::default(), 0..3 * REMEMBERED_ATTEMPTS as u64);
        assert!(attempts.clone().all(|number| seen.note(request(number), 100 + number).is_ok()));
        assert!(attempts.clone().all(|number| seen.note(request(number), 100 + number).is_err()));
        assert_eq!(seen.requests.len(), REMEMBERED_ATTEMPTS);

        seen.forget_clock();
        assert!(
            attempts
                .clone()
                .all(|number| seen.note(request(attempts.end + number), number).is_ok())
        );
    }
}
