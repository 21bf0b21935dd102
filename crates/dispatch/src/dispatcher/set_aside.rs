//! Attempts that have broken off while their requests go on, and that wait for a good time to end.
//!
//! One that ends ahead of its request is audited for sure. When a region is lost, nearly every open stream has
//! such an attempt, and the ledger may just then have no leader. To end them all at once would make all those
//! answers unverified, or else give the auditors five times their usual work. One that ends with its request is
//! drawn like any other, and until then it is no more than a stream that is still open.

use super::Dispatcher;
use crate::{attempts::Departure, audits::Kind, volunteers::Volunteer};

/// With so many due audits, the auditors have no time to spare.
const DUE_AUDITS_MAX: usize = 8;

impl Dispatcher {
    /// An attempt has been closed, and so takes no more of its volunteers' room for sessions.
    pub(crate) fn set_aside(&mut self, Departure { request, route, .. }: &Departure) {
        self.set_aside.insert(*request);
        self.router.penalties.handle_end(route);
        self.volunteers.update(route, |_, it| {
            it.in_flight = it.in_flight.saturating_sub(1);
            it.set_aside += 1;
        });
    }

    /// Whether one of those can end now at no cost to its own answer, or to anybody else's.
    pub(crate) fn may_end_early(&mut self, now_ms: u64, departure: &Departure) -> bool {
        if !self.config.verification {
            return true;
        }
        let is_anyone = |test: &dyn Fn(_, &Volunteer) -> bool| {
            !self.volunteers.on(&departure.route, test).is_empty()
        };
        // Its audit needs no volunteer, so nothing is lost by waiting. But a leaver would have to stay.
        let can_wait = departure.is_exact()
            && is_anyone(&|_, it| !it.reachable)
            && !is_anyone(&|_, it| it.is_leaving);
        let unsettled_max = self.quota().div_ceil(4);
        let is_crowded =
            is_anyone(&|id, it| it.has_unsettled(unsettled_max, || self.settlement.below(id)));
        !can_wait
            && !is_crowded
            && self.queue.serials(Kind::Due).nth(DUE_AUDITS_MAX - 1).is_none()
            && !self.settlement.is_leader_in_doubt(now_ms)
            && self.is_auditing(now_ms)
            && !self.lacks_room(now_ms, departure)
    }

    /// If the ledger may be electing a leader: until when a request that `began` then had better wait to end.
    /// One that has begun since the last leader was heard never waits, so an outage shows as soon as ever.
    pub(crate) fn election_ends_ms(&self, now_ms: u64, began_ms: u64) -> Option<u64> {
        let may_be_audited = self.config.verification && self.has_auditor;
        self.settlement.election_ends_ms(now_ms, began_ms).filter(|_| may_be_audited)
    }
}
