//! When a session begins another attempt, and what it sends.

use std::{collections::VecDeque, time::Duration};

use super::{ATTEMPTS_OUT_MAX, Action, Attempt, Phase, Session, SessionError};
use crate::{
    attempts::{Departure, Ending, History, Sent},
    cache::{CacheRows, Need, Place},
    dispatcher::Dispatcher,
    routing::NoRoute,
    timeouts::Steps,
    uplink::{Booked, RouteUplinks},
};

/// Attempts in a row that may fail to get a token to the user, or more of a prompt back than any before.
const ATTEMPTS_MAX: usize = 12;
/// Attempts in all, and one more for every so many tokens. Each is a hop begun, so a volunteer that
/// could fail any number would hide its hits among them.
const ATTEMPTS_IN_ALL_MAX: u32 = 32;
const TOKENS_FOR_AN_ATTEMPT: u32 = 64;

impl Session {
    /// Starts one, if none is waited for.
    pub(super) fn start_attempt(&mut self, dispatcher: &mut Dispatcher) {
        if self.attempts.iter().any(|attempt| attempt.phase.is_awaited()) {
            self.unrouted = None;
            return;
        }
        // Tokens that are still held must not become another attempt's input.
        let lingering = if self.picked > self.released { 0 } else { ATTEMPTS_OUT_MAX - 1 };
        self.close_all_but(dispatcher, lingering);
        if !self.may_try() {
            // Without a session, volunteers are taken for gone so soon that a busy second can strand every try.
            let may_win = |it: &Attempt| {
                it.phase == Phase::Late || it.phase == Phase::Stranded && self.steps == Steps::One
            };
            if !self.attempts.iter().any(may_win) {
                self.stop(dispatcher, SessionError::Failed);
            }
            return;
        }
        self.book(dispatcher);
        self.cancel_reservation(dispatcher);
        let since_ms = self.unrouted.map_or(self.now_ms, |(since_ms, _)| since_ms);
        let history = History {
            failed: &self.failed,
            is_moved: self.is_moved,
            is_replay: self.released > 0,
            latest: self.latest,
            waited_ms: self.now_ms - since_ms,
            need: self.need(dispatcher),
        };
        match dispatcher.start_after(self.now_ms, &mut self.payload, history) {
            Ok(departure) => self.open(dispatcher, departure),
            Err(why) => {
                self.unrouted = Some((since_ms, why));
                if why == NoRoute::Congested {
                    self.wait_for_room(dispatcher, since_ms);
                }
            }
        }
    }

    fn may_try(&self) -> bool {
        self.tries < ATTEMPTS_MAX
            && self.tries_in_all < ATTEMPTS_IN_ALL_MAX + self.released / TOKENS_FOR_AN_ATTEMPT
    }

    /// Takes an attempt off its volunteers' hands, if another route has room for it now.
    pub(super) fn relieve(&mut self, dispatcher: &mut Dispatcher, at: usize) {
        let history = History {
            failed: &self.failed,
            is_moved: true,
            is_replay: self.released > 0,
            need: self.need(dispatcher).map(|need| Need { place: Place::LAST, ..need }),
            ..History::default()
        };
        if self.may_try()
            && let Ok(departure) = dispatcher.start_after(self.now_ms, &mut self.payload, history)
        {
            self.close(dispatcher, at, Ending::BrokenOff);
            self.open(dispatcher, departure);
        }
    }

    fn open(&mut self, dispatcher: &Dispatcher, departure: Departure) {
        let shared_rows = self.payload.prefix_rows.min(departure.reused);
        if self.steps == Steps::Many && self.tries == 0 {
            self.moved_ms = self.now_ms;
        }
        (self.tries, self.unrouted) = (self.tries + 1, None);
        self.tries_in_all += 1;
        self.latest = Some(departure.route);
        self.actions.push_back(Action::Open(departure));
        let new_rows = self.rows() - departure.reused;
        let cache_rows = self.rows_to_book(dispatcher, shared_rows);
        let attempt = self.attempts.push_mut(Attempt {
            departure,
            phase: Phase::Out,
            sent_rows: departure.reused,
            back_rows: departure.reused,
            uplinks: RouteUplinks::default(),
            booked: Booked::default(),
            cache_rows,
            booked_cache_rows: CacheRows::default(),
            shared_rows,
            since_ms: self.now_ms,
            out: VecDeque::new(),
            has_given: false,
            lag: Duration::ZERO,
            last_chance: None,
            is_spared: false,
        });
        let trip = dispatcher.timeouts[usize::from(attempt.is_exact())].usual(1);
        attempt.uplinks =
            dispatcher.volunteers().uplinks(&departure.route).for_prompt(new_rows, trip);
    }

    /// Sends what an attempt lacks of the input, up to a chunk for each stage, so that all work at once.
    pub(super) fn send(&mut self, dispatcher: &mut Dispatcher, at: usize) {
        let rows = self.rows();
        let attempt = &mut self.attempts[at];
        let timeouts = &dispatcher.timeouts[usize::from(attempt.is_exact())];
        let stages = attempt.departure.route.len() as u32;
        let window = attempt.uplinks.window_rows(attempt.back_rows, stages, timeouts.usual(1));
        let window_end = attempt.back_rows + window;
        while attempt.phase.is_open() && attempt.sent_rows < rows.min(window_end) {
            let step =
                attempt.sent_rows..self.steps.next(&attempt.uplinks, attempt.sent_rows, rows);
            if attempt.sent_rows == attempt.back_rows {
                attempt.since_ms = self.now_ms;
                let allowance = attempt.uplinks.allowance(step.len() as u32, attempt.has_given);
                let round_trip =
                    dispatcher.volunteers().longest_round_trip(&attempt.departure.route);
                let waits = timeouts.waits(step.len() as u32, self.steps);
                self.waits = waits.as_far_as(round_trip).longer_by(allowance);
            }
            (attempt.sent_rows, attempt.departure.rows) = (step.end, step.end);
            let begun = dispatcher.volunteers().begun(&attempt.departure.route);
            attempt.out.push_back(Sent { at_ms: self.now_ms, begun });
            self.actions.push_back(Action::Send(attempt.departure.request, step));
        }
    }

    /// Somebody on the route of an attempt has gone. As long as it is plain who, the others are as good as any.
    pub(super) fn strand(&mut self, dispatcher: &Dispatcher, at: usize) {
        if dispatcher.volunteers().has_lost(&self.attempts[at].departure.route) {
            self.is_moved = true;
        } else {
            self.avoid(at);
        }
        self.attempts[at].phase = Phase::Stranded;
    }

    /// Keeps later attempts from the route of this one.
    pub(super) fn avoid(&mut self, at: usize) -> &mut Attempt {
        let route = self.attempts[at].departure.route;
        self.failed.drain(..self.failed.len().saturating_sub((ATTEMPTS_MAX - 1) * route.len()));
        self.failed.extend(route);
        &mut self.attempts[at]
    }
}
