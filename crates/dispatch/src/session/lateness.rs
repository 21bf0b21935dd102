//! What a session does about steps that are late: pings, hedges, moves, and at last giving up.

use std::time::Duration;

use super::{ATTEMPTS_OUT_MAX, Action, Attempt, Phase, Session, State};
use crate::{
    attempts::Ending,
    dispatcher::Dispatcher,
    routing::NoRoute,
    timeouts::{DEADLINE, Steps},
};

/// Longer than it takes to give up on a gateway, an auditor or a leader, so that what is still
/// congested after it is overloaded. Serving it unverified would only add to the load.
const CONGESTION_WAIT_MS: u64 = 6_000;
/// Long enough for volunteers to dial a gateway that has just started.
const ROUTE_WAIT_MS: u64 = 5_000;
/// A step waits behind other sessions' chunks for at most so much longer than its deadline. A volunteer may
/// also sit on it, and serve the others.
const QUEUED_MAX_MS: u64 = 120_000;
/// A prompt begins again on quicker uplinks for no less a gain.
const MOVE_GAINS_MIN: Duration = Duration::from_secs(3);

impl Session {
    pub(super) fn worry_at_ms(&self, attempt: &Attempt) -> Option<u64> {
        let wait = match attempt.phase {
            Phase::Out => self.waits.overdue,
            // Each hedge waits longer, so that hedging cannot feed an overload.
            Phase::Overdue => self.waits.hedge * (self.hedges + 1),
            _ => return None,
        };
        let wait = attempt.last_chance.map_or(wait, |slow| slow.min(wait));
        let wait = if attempt.is_spared { wait } else { wait.min(self.suspicious()) };
        Some(attempt.since_ms + wait.as_millis() as u64)
    }

    fn suspicious(&self) -> Duration {
        self.waits.suspicious * (self.hedges + 1)
    }

    /// A request that has shown its user nothing is refused sooner than a stream is broken.
    pub(super) fn deadline_ms(&self) -> Option<u64> {
        let deadline_ms =
            self.moved_ms.max(self.queue_moved_ms) + self.waits.deadline.as_millis() as u64;
        let deadline_ms = deadline_ms.min(self.refused_ms.unwrap_or(u64::MAX));
        let is_any_late = self.attempts.iter().any(|it| it.phase == Phase::Late);
        // A large model's steps have longer, but a stage with nobody in it is not being slow.
        let deadline_ms = match self.unrouted {
            Some((since_ms, NoRoute::Unserved(_))) if !is_any_late => {
                let usual_ms = self.moved_ms + DEADLINE.as_millis() as u64;
                deadline_ms.min(usual_ms.max(since_ms + ROUTE_WAIT_MS))
            }
            _ => deadline_ms,
        };
        let may_refuse = !self.has_begun() && !is_any_late;
        match (self.state, self.unrouted.filter(|_| may_refuse)) {
            (State::Running, Some((since_ms, NoRoute::Unserved(_)))) => {
                Some(deadline_ms.min(since_ms + ROUTE_WAIT_MS))
            }
            (State::Running, Some((since_ms, _))) if self.steps == Steps::One => {
                Some(deadline_ms.min(since_ms + CONGESTION_WAIT_MS))
            }
            // The chunks that came back before a volunteer was full have brought it no nearer.
            (State::Running, Some(_)) if self.waiting.overflows > 0 => {
                Some(deadline_ms.min(self.began_ms + self.waits.deadline.as_millis() as u64))
            }
            (State::Running, _) => Some(deadline_ms),
            // Audits always end, and an answer that took many steps is worth the wait for them.
            (State::Finishing, _) => (self.picked == 1).then_some(deadline_ms),
            (State::Stopped(_) | State::Done, _) => None,
        }
    }

    /// Whether it has to be given up. One that has got somewhere is not, while it only waits its turn among prompts.
    pub(super) fn is_out_of_time(&mut self, dispatcher: &Dispatcher) -> bool {
        let is_due = |it: &Self| it.deadline_ms().is_some_and(|at_ms| at_ms <= it.now_ms);
        if !is_due(self) {
            return false;
        }
        if self.furthest_rows > 0 {
            let open = self.attempts.iter().filter(|it| it.phase.is_open());
            let worked_ms =
                open.map(|it| dispatcher.all_worked_since_ms(&it.departure.route)).max();
            self.queue_moved_ms = worked_ms.unwrap_or(0).min(self.moved_ms + QUEUED_MAX_MS);
        }
        is_due(self)
    }

    pub(super) fn worry(&mut self, dispatcher: &mut Dispatcher, at: usize) {
        self.attempts[at].last_chance.take_if(|_| !dispatcher.volunteers().have_choice());
        if self.worry_at_ms(&self.attempts[at]).is_none_or(|at_ms| at_ms > self.now_ms) {
            return;
        }
        let (suspicious, attempt) = (self.suspicious(), &mut self.attempts[at]);
        let waited_ms = u128::from(self.now_ms - attempt.since_ms);
        let is_given_up = attempt.last_chance.is_some_and(|slow| waited_ms >= slow.as_millis());
        // No retry could come back to a leaver, and the others may have no room.
        if is_given_up && attempt.departure.has_leaver(dispatcher.volunteers()) {
            attempt.last_chance = None;
            self.relieve(dispatcher, at);
            return self.worry(dispatcher, at);
        }
        let is_suspicious =
            waited_ms >= suspicious.as_millis() && !std::mem::replace(&mut attempt.is_spared, true);
        // Unless quicker routes are seen to exist, no attempt is closed to make room for a probe.
        let has_room = self.hedges as usize + 1 < ATTEMPTS_OUT_MAX
            || dispatcher.probes.quick_ms > attempt.since_ms;
        let is_probed = is_suspicious
            && has_room
            && dispatcher.may_probe(self.now_ms, &attempt.departure.route, attempt.since_ms);
        if is_suspicious && !is_probed {
            return self.worry(dispatcher, at);
        }
        if attempt.phase == Phase::Out && !is_given_up && !is_probed {
            attempt.phase = Phase::Overdue;
            return self.actions.push_back(Action::Ping(attempt.departure.route, self.waits.ping));
        }
        let rows = self.steps.next(&attempt.uplinks, attempt.back_rows, attempt.sent_rows);
        self.actions.push_back(Action::Trace(attempt.departure, rows, self.waits.trace()));
        if is_given_up {
            // It is closed, since its one step would be back before any replay.
            self.moves += 1;
            self.fail(dispatcher, at, Ending::BrokenOff);
        } else {
            self.hedges += 1;
            self.avoid(at).phase = Phase::Late;
        }
    }

    /// A slow uplink may have been the only one when a prompt began, and its chunks are never late. Each move doubles
    /// what the next has to gain.
    pub(super) fn leave_slow_uplinks(&mut self, dispatcher: &mut Dispatcher, at: usize) {
        let (route, tries) = (self.attempts[at].departure.route, self.tries_in_all);
        let margin = MOVE_GAINS_MIN * (1 << self.moves.min(16));
        if dispatcher.has_quicker_uplinks(self.now_ms, &route, self.rows(), margin) {
            // The quick ones may be the very ones that had failed it, and are back.
            self.is_moved = true;
            self.failed.clear();
            self.relieve(dispatcher, at);
            self.moves += self.tries_in_all - tries;
        }
    }

    /// The oldest step of an attempt `took` so long.
    pub(super) fn note_lag(&mut self, dispatcher: &Dispatcher, at: usize, took: Duration) {
        let (attempt, volunteers) = (&mut self.attempts[at], dispatcher.volunteers());
        if self.steps == Steps::One || attempt.lag.is_zero() && took <= self.waits.lagging {
            return;
        }
        let is_lagging = attempt.has_given && volunteers.has_laggard(&attempt.departure.route);
        let slow = if is_lagging { self.waits.lagging } else { self.waits.slow };
        let timeouts = &dispatcher.timeouts[usize::from(attempt.is_exact())];
        let most = timeouts.lag_max(self.payload.rows + self.released, self.picked - self.released);
        let most = most.saturating_mul(1 << self.moves.min(16));
        // In a burst, a chunk waits for whole prompts of others, on any route.
        let took = if attempt.has_given { took } else { took.min(slow + most / 4) };
        attempt.lag = (attempt.lag + took).saturating_sub(slow);
        attempt.last_chance = (attempt.lag >= most && volunteers.have_choice()).then_some(slow);
    }

    /// The attempt `at` that place has just moved. One that is behind it, and is late too or has the very
    /// same volunteers, would only make a busy pool compute a long prompt twice.
    pub(super) fn close_hopeless_hedges(&mut self, dispatcher: &mut Dispatcher, at: usize) {
        for other in 0..self.attempts.len() {
            let (moved, hedge) = (&self.attempts[at], &self.attempts[other]);
            if hedge.back_rows < moved.back_rows
                && (hedge.phase == Phase::Late || hedge.departure.route == moved.departure.route)
            {
                self.close(dispatcher, other, Ending::BrokenOff);
            }
        }
    }
}
