//! Steps that come back, and the tokens that are picked from them.

use std::time::Duration;

use super::{Action, Phase, Session, State};
use crate::{attempts::Ending, dispatcher::Dispatcher, timeouts::Steps};

impl Session {
    pub(super) fn take_return(&mut self, dispatcher: &mut Dispatcher, at: usize, went: bool) {
        let rows = self.rows();
        let took = Duration::from_millis(self.now_ms - self.attempts[at].since_ms);
        self.note_lag(dispatcher, at, took);
        self.refused_ms = None;
        let attempt = &mut self.attempts[at];
        if let Some(sent) = attempt.out.pop_front().filter(|_| went) {
            dispatcher.handle_step(&mut attempt.departure, sent);
        }
        let back_rows = self.steps.next(&attempt.uplinks, attempt.back_rows, attempt.sent_rows);
        // A chunk that follows another through the pipeline tells nothing of a whole passage.
        if went && (attempt.back_rows == attempt.departure.reused || attempt.has_given) {
            let timeouts = &mut dispatcher.timeouts[usize::from(attempt.is_exact())];
            timeouts.learn(back_rows - attempt.back_rows, self.steps, took);
        }
        if went && attempt.has_given {
            dispatcher.handle_token(self.now_ms, &attempt.departure.route, took);
        } else if went {
            dispatcher.handle_chunk(self.now_ms, &attempt.departure.route);
        }
        (attempt.back_rows, attempt.since_ms, self.moved_ms) =
            (back_rows, self.now_ms, self.now_ms);
        if (self.furthest_rows + 1..self.payload.rows).contains(&back_rows) {
            self.tries = self.tries.min(1);
        }
        self.furthest_rows = self.furthest_rows.max(back_rows);
        attempt.is_spared = false;
        if attempt.phase != Phase::Stranded {
            attempt.phase = Phase::Out;
        }
        if !dispatcher.volunteers().flagged(&attempt.departure.route).is_empty() {
            return self.fail(dispatcher, at, Ending::BrokenOff);
        }
        if back_rows == rows {
            if !attempt.has_given {
                dispatcher.probes.handle_first_token(self.now_ms, took < self.waits.suspicious);
            }
            if !std::mem::replace(&mut attempt.has_given, true) && self.steps == Steps::Many {
                dispatcher.handle_first_token(&attempt.departure.route);
            }
            let request = attempt.departure.request;
            for other in (0..self.attempts.len()).filter(|other| *other != at) {
                self.close(dispatcher, other, Ending::BrokenOff);
            }
            self.actions.push_back(Action::Pick(request));
        } else {
            self.close_hopeless_hedges(dispatcher, at);
            self.leave_slow_uplinks(dispatcher, at);
        }
    }

    pub(super) fn take_token(&mut self, dispatcher: &mut Dispatcher, at: usize, is_last: bool) {
        (self.picked, self.hedges, self.unrouted) = (self.picked + 1, 0, None);
        // The time that a pick takes is the gateway's own.
        self.moved_ms = self.now_ms;
        if is_last {
            self.state = State::Finishing;
            return self.close(dispatcher, at, Ending::Complete);
        }
        let (departure, picked) = (self.attempts[at].departure, self.picked);
        let is_read = departure.has_released || self.payload.streams;
        if is_read || dispatcher.quarantined(&departure.route).is_empty() {
            self.release(at, picked);
        }
        // Its step was past the volunteer that is gone, and nothing would tell of the next one's loss.
        let is_lost = self.attempts[at].phase == Phase::Stranded
            && dispatcher.volunteers().has_lost(&departure.route);
        if is_lost || departure.is_outdated(dispatcher.volunteers()) || !self.grow(dispatcher, at) {
            self.is_moved = true;
            return self.close(dispatcher, at, Ending::BrokenOff);
        }
        // A volunteer that was taken for gone has just shown that it is not.
        self.attempts[at].phase = Phase::Out;
        if departure.has_leaver(dispatcher.volunteers()) {
            self.relieve(dispatcher, at);
        }
    }

    pub(super) fn release(&mut self, at: usize, count: u32) {
        if count > self.released {
            let attempt = &mut self.attempts[at];
            (self.released, self.tries, attempt.departure.has_released) = (count, 0, true);
            self.waiting.overflows = 0;
            self.actions.push_back(Action::Release(attempt.departure.request, count));
        }
    }

    pub(super) fn rewind(&mut self) {
        if self.picked > self.released {
            self.picked = self.released;
            self.actions.push_back(Action::Rewind(self.released));
        }
    }
}
