//! Sessions whose audits may take so long that they would hold others up.

use hearthmesh_protocol::Waiting;

use super::Dispatcher;
use crate::{
    attempts::{Departure, Ended},
    audits::Kind,
    settlement::STUCK_AFTER_MS,
};

/// Sessions that are too long to be audited in time are still drawn, but only so many at once.
pub(super) const TOO_LONG_UNDER_WAY_MAX: usize = 2;
/// A user's next request waits while so many of its long sessions are being audited, so that those never
/// fill the queue of audits. If none of them ends, it goes on unverified.
const LONG_AUDITS_FOR_ONE_USER_MAX: usize = 64;
/// A forecast is linear, and goes by the quickest audit seen. An audit may take so many times longer.
const FORECAST_SLACK: u64 = 4;
/// A long audit gives way only once it is this old: a short wait for room harms nobody.
const GIVE_WAY_AFTER_MS: u64 = 2_000;

/// The user of an attempt that is out, and the rows that it will have at least.
pub(super) fn length(it: &Departure) -> (Option<u64>, u32) {
    (it.payload.user, it.rows.max(it.payload.rows))
}

impl Dispatcher {
    /// Whether the audit of a session of so many `rows` would last until other requests had used up
    /// the quota. Then it is this one that is unverified, and not those.
    pub(super) fn is_too_long(&self, now_ms: u64, rows: u32) -> bool {
        let forecast_ms = self.durations.forecast_ms(rows);
        let alike = self.long_audits().filter(|it| it.departure.rows < 2 * rows);
        let takes_ms = alike.map(|it| now_ms - it.ended_ms).fold(forecast_ms, u64::max);
        self.fill_ms(now_ms).is_some_and(|fill_ms| takes_ms > STUCK_AFTER_MS.max(fill_ms))
    }

    /// Whether it might, if the forecast is wrong or a quiet pool gets busy.
    pub(super) fn is_long(&self, now_ms: u64, rows: u32) -> bool {
        let forecast_ms = self.durations.forecast_ms(rows);
        let busy_ms = STUCK_AFTER_MS * self.volunteers.seats().pipelines() as u64;
        let fill_ms = self.fill_ms(now_ms).unwrap_or(busy_ms).min(busy_ms);
        !self.durations.has_measured(rows)
            || FORECAST_SLACK * forecast_ms > STUCK_AFTER_MS.max(fill_ms)
    }

    /// Whether audits of `user` that have given way are still going on. More would only pile up.
    pub(super) fn has_given_way(&self, user: Option<u64>) -> bool {
        self.long_audits_of(user).filter(|it| !it.audited).count() >= TOO_LONG_UNDER_WAY_MAX
    }

    /// Whether `user` has all the long audits under way that one user may have.
    pub(super) fn is_ahead(&self, user: Option<u64>) -> bool {
        self.long_audits_of(user).count() >= LONG_AUDITS_FOR_ONE_USER_MAX
    }

    /// How long recent traffic took to fill every pipeline's quota.
    fn fill_ms(&self, now_ms: u64) -> Option<u64> {
        let fill = (self.quota() * self.volunteers.seats().pipelines()) as u64;
        Some(now_ms - self.attempts.get(self.attempts.serials().end.checked_sub(fill)?)?.ended_ms)
    }

    /// The unusually long sessions whose audits are due.
    pub(super) fn long_audits(&self) -> impl Iterator<Item = &Ended> {
        let open = self.queue.serials(Kind::Due).filter_map(|serial| self.attempts.get(serial));
        open.filter(|it| it.is_long || self.durations.is_unusual(it.departure.rows))
    }

    /// Those of `user` that are long only beside other users'.
    fn long_audits_of(&self, user: Option<u64>) -> impl Iterator<Item = &Ended> {
        let open = self.long_for_others.iter().filter_map(|serial| self.attempts.get(*serial));
        open.filter(move |it| it.departure.payload.user == user)
    }

    /// Writes off the long sessions whose audits keep other requests waiting. Those audits go on.
    pub(super) fn give_way(&mut self, now_ms: u64) {
        for serial in self.queue.serials(Kind::Due) {
            let Some(attempt) = self.attempts.get_mut(serial) else { continue };
            let is_due = attempt.is_long && now_ms >= attempt.ended_ms + GIVE_WAY_AFTER_MS;
            let own = attempt.departure.payload.user.filter(|_| attempt.is_usual_here);
            let is_due = is_due && own.map(Waiting::Only) != Some(self.settlement.pool_waiting);
            if is_due && std::mem::take(&mut attempt.audited) {
                self.written_off.push(serial);
            }
        }
    }
}
