//! What the dispatcher measures for the [scheduler](crate::schedule).

use std::time::Duration;

use hearthmesh_protocol::VolunteerId;

use super::Dispatcher;
use crate::{
    audits::Kind,
    schedule::{Audits, Pulse, Room},
    settlement::STUCK_AFTER_MS,
};

/// Of the attempts that may be unsettled, one part in so many may wait for auditors. New ones find no route from a half on.
const BACKLOG_PART: usize = 4;
/// A due audit stands for at most so many attempts, so a few that are slow make no backlog.
const ATTEMPTS_FOR_AN_AUDIT: u64 = 8;
/// Nor do audits that are younger than this.
const AUDIT_WAIT_MS: u64 = 2_000;

impl Dispatcher {
    /// What a period has shown, once it is over, and the volunteers whose [pongs](Self::handle_pong) are wanted.
    pub fn poll_pulse(&mut self, now_ms: u64, is_full: bool) -> Option<(Pulse, Vec<VolunteerId>)> {
        let (pulse, to_ping) = self.meter.poll(now_ms, is_full)?;
        Some((Pulse { audits: self.measure_audits(now_ms), ..pulse }, to_ping))
    }

    /// One of those has taken so long.
    pub fn handle_pong(&mut self, volunteer: VolunteerId, round_trip: Duration) {
        self.meter.handle_pong(volunteer, round_trip);
    }

    /// Adds what it knows of volunteers and auditors to what is `known`.
    pub fn room(&self, known: Room) -> Room {
        let reachable = self.volunteers.reachable();
        Room {
            pipelines: self.volunteers.seats().pipelines(),
            share: self.volunteers.share.size(),
            volunteers: reachable.len() * reachable.iter().min().unwrap_or(&0),
            sessions: self.volunteers.sessions_max(),
            cache_sizes: self.volunteers.cache_sizes,
            ..known
        }
    }

    fn measure_audits(&mut self, now_ms: u64) -> Option<Audits> {
        let (ended, due) =
            (self.attempts.serials().end, Vec::from_iter(self.queue.unheld(Kind::Due)));
        let oldest = due.iter().copied().min().unwrap_or(ended);
        let waiting = (ended - oldest).min(ATTEMPTS_FOR_AN_AUDIT * due.len() as u64);
        let is_old = |serial: &&u64| {
            self.attempts.get(**serial).is_some_and(|it| now_ms >= it.ended_ms + AUDIT_WAIT_MS)
        };
        let is_slow = 2 * due.iter().filter(is_old).count() >= due.len();
        let most = (self.quota() * self.volunteers.seats().pipelines() / BACKLOG_PART).max(1);
        let before = std::mem::replace(&mut self.meter.audited_below, ended - waiting);
        // Auditors that have too much also hold settlement up, if they end audits out of order. That is no outage.
        let has_stalled =
            self.is_held_up(now_ms) && now_ms > self.meter.audited_ms + STUCK_AFTER_MS;
        (self.is_auditing(now_ms) && !has_stalled).then_some(Audits {
            passed: ((ended - waiting) as i64 - before as i64) as f32,
            backlog: if is_slow { waiting as f32 / most as f32 } else { 0.0 },
        })
    }
}
