//! Second opinions: other volunteers recompute the drawn hops, so that trusted machines need not.
//!
//! An opinion can only spare a hop its trusted recomputation. It never convicts, and the judge never
//! sees it. An accomplice or a lazy second hides a bad hop, so the draw is widened by the share of
//! those that the operator allows for; docs/statistics.md has the argument.
//!
//! Invariants:
//! - Each second is drawn afresh and uniformly from the rest of the stage, after the hop was signed.
//!   One that is away is not replaced, or driving the honest away would raise the share of the bad.
//! - Injected canaries get seconds too, or being asked would show that a trip was real. A trusted
//!   machine recomputes them all the same.
//! - A hop that only a second has cleared is still open to look-back.

use hearthmesh_model::STAGES;
use hearthmesh_protocol::{Cause, StageSet, VolunteerId, message::Opinions};
use rand::Rng;

use super::{AuditOrder, Dispatcher};

/// The share of opinions that a trusted machine checks all the same, to find bad seconds.
const SPOT_CHECKS: f64 = 0.03;
/// With no fit second in this many draws, the hop goes to a trusted machine.
const DRAWS_MAX: usize = 8;

/// Who is to give an opinion on each hop of an audit.
#[derive(Clone, Copy, Debug, Default)]
pub struct Seconds {
    /// None for a hop that a trusted machine is to recompute.
    pub volunteers: [Option<VolunteerId>; STAGES],
    /// The hops that one is to recompute as well.
    pub spot_checks: StageSet,
}

/// The probability of the draw when up to `bad_share` of the seconds may clear anything.
pub(super) fn coverage(bad_share: Option<f64>) -> f64 {
    hearthmesh_judge::coverage() / (1.0 - bad_share.unwrap_or_default())
}

impl Dispatcher {
    /// Draws the seconds for an order that was just polled.
    pub fn draw_seconds(&mut self, order: &AuditOrder) -> Seconds {
        let mut seconds = Seconds::default();
        let injected = order.cause == Cause::Injected;
        let wanted = self.config.bad_seconds.is_some() && (injected || order.cause == Cause::Drawn);
        let trip = self.trips.get(order.serial).filter(|_| wanted);
        let Some(route) = trip.map(|trip| trip.route) else { return seconds };
        for stage in order.scope.hops.iter() {
            let first = route[stage.position()];
            let seats = &self.volunteers.roster.seats[stage.position()];
            if seats.is_empty() || self.in_escrow(first) || order.gate.contains(stage) {
                continue;
            }
            let volunteer = |id: &VolunteerId| self.volunteers.each.get(id);
            let is_fit =
                |id: &VolunteerId| *id != first && volunteer(id).is_some_and(|v| !v.has_misled);
            let draws = (0..DRAWS_MAX).filter_map(|_| seats[self.rng.random_range(0..seats.len())]);
            let second = draws.into_iter().find(is_fit);
            seconds.volunteers[stage.position()] =
                second.filter(|id| volunteer(id).is_some_and(|v| v.can_work()));
            if injected || self.rng.random_bool(SPOT_CHECKS) {
                seconds.spot_checks.insert(stage);
            }
        }
        seconds
    }

    /// Takes what came of the seconds, just before the order's findings.
    pub fn handle_opinions(&mut self, order: &AuditOrder, seconds: &Seconds, opinions: Opinions) {
        for id in opinions.misled.iter().filter_map(|stage| seconds.volunteers[stage.position()]) {
            if let Some(second) = self.volunteers.each.get_mut(&id) {
                second.has_misled = true;
            }
        }
        let Some(trip) = self.trips.get_mut(order.serial) else { return };
        trip.claimed = trip.claimed.without(opinions.cleared);
        let route = trip.route;
        // A case that opened meanwhile passed these hops over, since they were taken.
        for id in opinions.cleared.iter().map(|stage| route[stage.position()]) {
            if self.in_escrow(id) {
                self.look_back(id);
            }
        }
    }
}
