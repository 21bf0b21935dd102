//! An attempt's end: its draw, and whether its output may go to the user.

use hearthmesh_protocol::{Route, StageSet};

use super::{
    Dispatcher, Release,
    long_sessions::{TOO_LONG_UNDER_WAY_MAX, length},
};
use crate::{
    attempts::{Audits, Departure, Ended, Ending},
    audits::{AuditOrder, Kind},
};

impl Dispatcher {
    /// Gives up an attempt. Nothing that comes of it may reach a user.
    pub fn abandon(&mut self, Departure { request, route, .. }: &Departure) {
        self.out.remove(request);
        if self.set_aside.remove(request) {
            return self
                .volunteers
                .update(route, |_, it| it.set_aside = it.set_aside.saturating_sub(1));
        }
        self.router.penalties.handle_end(route);
        self.volunteers.update(route, |_, it| it.in_flight = it.in_flight.saturating_sub(1));
    }

    /// Ends an attempt and draws it. Gives its serial, one more than the last, which volunteers never
    /// see. None while a volunteer of its route has its fill of unsettled attempts.
    pub fn end(
        &mut self,
        now_ms: u64,
        departure: &Departure,
        ending: Ending,
    ) -> Option<(u64, Release)> {
        let (route, serial) = (departure.route, self.attempts.serials().end);
        let (rows, user) = (departure.rows, departure.payload.user);
        let is_usual_here = !self.durations.is_unusual(rows);
        let is_unusual = !is_usual_here
            || user.is_some_and(|user| {
                self.durations.is_unusual_for_others(rows, user, self.out.values().map(length))
            });
        let is_still_ahead = departure.is_ahead && self.is_ahead(user);
        let is_too_long = match is_usual_here {
            true => is_unusual && (self.has_given_way(user) || is_still_ahead),
            false => self.is_too_long(now_ms, rows),
        };
        let is_auditable = self.is_auditing(now_ms) && departure.is_held(&self.volunteers);
        let audited = match is_auditable && !is_too_long {
            true if !self.lacks_room(now_ms, departure) => true,
            true if !self.settlement.handle_lack(now_ms, user) => return None,
            _ => false,
        };
        self.abandon(departure);
        self.durations.handle_session((user, rows), self.out.values().map(length));
        self.volunteers.update_machines(&route, |id, it| {
            it.handle_end(serial, audited, self.settlement.below(id));
        });
        let (ended_ms, ended_after, audits) = (now_ms, self.settlement.latest, Audits::default());
        // A user that has made its length usual here has had its pick of forecasts, too.
        let is_long = is_too_long || is_unusual && (is_usual_here || self.is_long(now_ms, rows));
        let departure = *departure;
        let attempt = Ended {
            departure,
            ending,
            ended_ms,
            ended_after,
            ended_after_ms: self.settlement.judge_ms,
            audited,
            is_long,
            is_usual_here,
            audits,
        };
        let order = self.draw(serial, &attempt, is_too_long);
        self.attempts.push(attempt);
        if audited || order.is_some() {
            self.holdings.add(serial, user, rows);
        }
        self.long_for_others.extend(order.filter(|_| is_long && is_usual_here).map(|_| serial));
        match order {
            Some(order) => _ = self.queue.push(order, &mut self.attempts),
            None => self.penalise_if_not_finite(now_ms, route, ending),
        }
        let release = match order {
            Some(order) if !order.gate.is_empty() => Release::AfterAudit,
            _ if self.is_usable(&route, ending) => Release::Now,
            _ => Release::Never,
        };
        if release == Release::Now {
            self.router.handle_success(&mut self.volunteers, route);
        }
        Some((serial, release))
    }

    /// An unverified attempt is drawn too, if there is room for its audit.
    fn draw(&mut self, serial: u64, attempt: &Ended, is_too_long: bool) -> Option<AuditOrder> {
        let Departure { route, has_released, payload, rows, .. } = attempt.departure;
        let quarantined = self.quarantined(&route);
        let has_no_room = self.queue.is_full(Kind::Due)
            || quarantined.is_empty() && !self.holdings.has_room(payload.user, rows)
            || is_too_long && self.long_audits().count() >= TOO_LONG_UNDER_WAY_MAX;
        if !self.config.verification || !self.has_auditor || !attempt.audited && has_no_room {
            return None;
        }
        self.draw.tidy(&self.attempts);
        let (scope, cause) =
            self.draw.draw(serial, attempt, quarantined, &self.volunteers, &mut self.rng)?;
        let can_wait = !has_released && self.is_usable(&route, attempt.ending);
        let gate = if can_wait { quarantined } else { StageSet::NONE };
        Some(AuditOrder { gate, ..AuditOrder::new(serial, scope, cause) })
    }

    /// A verdict that came while an attempt was out would only taint its answer.
    fn is_usable(&self, route: &Route, ending: Ending) -> bool {
        ending == Ending::Complete && self.volunteers.flagged(route).is_empty()
    }

    /// The hops of `route` that have to be recomputed before what comes of them is released. None
    /// without an auditor: inference goes on.
    pub(crate) fn quarantined(&self, route: &Route) -> StageSet {
        self.volunteers
            .on(route, |_, it| self.has_auditor && it.is_quarantined(self.outbox.acted_on()))
    }

    /// What may be done by now with the tokens of an attempt that has ended, if nobody has seen them.
    /// A quarantine or a verdict may have begun since they were released to their answer.
    pub fn release_of(&self, serial: u64) -> Release {
        let Some(attempt) = self.attempts.get(serial) else { return Release::Now };
        let route = &attempt.departure.route;
        let doubted = self.quarantined(route).intersection(attempt.ran());
        if attempt.audits.is_tainted || !self.volunteers.flagged(route).is_empty() {
            Release::Never
        } else if doubted.without(attempt.audits.cleared).is_empty() {
            Release::Now
        } else if self.queue.has(serial) {
            Release::AfterAudit
        } else {
            Release::Never
        }
    }
}
