//! A session's room in its volunteers' KV caches, and its waits for a route.
//!
//! Invariants:
//! - An answer that has begun waits for room, where a new request would be refused, and goes ahead of those.
//! - An answer that outgrows its booking takes no rows that another has booked, or has paused for. It pauses behind
//!   those, and is replayed. So answers that do not fit together take turns of [`LIKELY_ANSWER_ROWS`] tokens.
//! - One that keeps finding volunteers full claims its rows there from the other gateways, until it has its next token.
//! - A volunteer that is leaving stays for a session that has paused, and keeps one that no other could hold.
//! - No session waits for long on rows that its own attempts hold.

use hearthmesh_protocol::{Route, Stage};

use super::{Phase, Session, SessionError, State};
use crate::{
    attempts::Ending,
    cache::{CacheRows, Need, Place},
    dispatcher::{Dispatcher, Reservation},
    routing::NoRoute,
    timeouts::Steps,
};

/// An attempt books so many rows of its answer ahead, at most. Few answers are longer, and a request that names
/// no limit would otherwise book the whole context.
pub const LIKELY_ANSWER_ROWS: u32 = 1_024;
/// A session that cannot have more rows soon ends, and waits for no long one.
pub const SHORT_SESSION_ROWS: u32 = 256;
/// A volunteer that is full is believed for the first of these times, which doubles up to the last while the
/// session gets no further.
const OVERFLOW_HOLDS_MS: [u64; 2] = [1_000, 32_000];
/// A session that is longer than its volunteer's whole cache fails at this overflow. By then a larger
/// volunteer has had time to restart.
const OVERFLOWS_IF_TOO_LONG: u32 = 5;
/// After more than so many, a session rests between its attempts, or many full volunteers would soon use those up.
const OVERFLOWS_WITHOUT_REST: u32 = 4;
/// A rest lasts at least one part in so many of the wait so far, so that the attempts last for the longest pause.
const WAIT_IN_RESTS: u64 = 4;
/// Longer than the turns of the answers that it may be waiting for.
const PAUSE_MAX_MS: u64 = 3_600_000;
/// A session that waits looks for a route at least so often.
const LOOK_EVERY_MS: u64 = 1_000;
/// Each of those searches costs time, so beyond this many, new requests wait behind each other.
const RESERVATIONS_MAX: usize = 64;

/// How far a session is with its wait for room.
#[derive(Debug, Default)]
pub(super) struct Waiting {
    /// Its number in line, once it has had to wait for caches.
    number: Option<u64>,
    reservation: Option<Reservation>,
    /// How often a volunteer was full since a token was last released.
    pub(super) overflows: u32,
    /// When that first happened.
    full_since_ms: u64,
    rests_until_ms: u64,
    /// The number under which it has claimed rows from other gateways.
    claims: Option<u64>,
    /// Those who may not leave while it waits.
    kept: Route,
    /// Another session of its request has released a token.
    pub(super) has_answer_begun: bool,
}

impl Session {
    /// Whether it soon ends, and so should not wait behind one that does not.
    pub fn is_short(&self) -> bool {
        self.steps == Steps::Many && self.rows_max() <= SHORT_SESSION_ROWS
    }

    /// Whether rows are reserved for it. Then nobody else need wait behind it.
    pub fn keeps_its_place(&self, dispatcher: &Dispatcher) -> bool {
        self.waiting.reservation.is_some() && dispatcher.reservations() <= RESERVATIONS_MAX
    }

    /// Some of its request's answer has gone to the user, so that is too far on to be refused.
    pub fn handle_answer_begun(&mut self) {
        (self.waiting.has_answer_begun, self.refused_ms) = (true, None);
    }

    pub(super) fn has_begun(&self) -> bool {
        self.released > 0 || self.waiting.has_answer_begun
    }

    fn rows_max(&self) -> u32 {
        self.payload.rows.saturating_add(self.payload.answer_rows).max(self.rows())
    }

    /// What a new attempt books, if it has `shared_rows` in the pages of a declared prefix.
    pub(super) fn rows_to_book(&self, dispatcher: &Dispatcher, shared_rows: u32) -> CacheRows {
        // Tokens that were held and dropped are likely to come again.
        let likely = self.rows_max().min(self.rows().max(self.furthest_rows) + LIKELY_ANSWER_ROWS);
        let rows = dispatcher.volunteers().cache_sizes.taken_by(likely.saturating_sub(shared_rows));
        match self.steps {
            Steps::One => CacheRows::default(),
            Steps::Many if self.is_short() => CacheRows { short: rows, long: 0 },
            Steps::Many => CacheRows { short: 0, long: rows },
        }
    }

    /// What its next attempt needs. The stand-in keeps no caches.
    pub(super) fn need(&self, dispatcher: &Dispatcher) -> Option<Need> {
        let number = self.waiting.number.unwrap_or(u64::MAX);
        (self.steps == Steps::Many).then(|| Need {
            rows: self.rows_to_book(dispatcher, self.payload.prefix_rows),
            sure_rows: self.rows().into(),
            place: Place { is_newcomer: !self.has_begun(), number },
            tied_to_leavers: dispatcher
                .volunteers()
                .irreplaceable_leavers(&self.latest.unwrap_or_default(), self.rows_max().into()),
            rests_until_ms: self.waiting.rests_until_ms,
        })
    }

    /// Books the row of the latest token for the attempt `at` that place. False if there is no room for it.
    pub(super) fn grow(&mut self, dispatcher: &Dispatcher, at: usize) -> bool {
        let (rows, attempt) = (self.rows(), &mut self.attempts[at]);
        let wanted = dispatcher.volunteers().cache_sizes.taken_by(rows - attempt.shared_rows);
        let own = attempt.cache_rows.all();
        if wanted <= own {
            return true;
        }
        let may_grow = dispatcher.may_grow(&attempt.departure.route, own, wanted);
        if may_grow {
            attempt.cache_rows = CacheRows { short: 0, long: wanted };
        } else {
            self.waiting.number = None;
        }
        may_grow
    }

    /// The volunteer of this `stage` has no room for the attempt `at` that place.
    pub(super) fn take_overflow(&mut self, dispatcher: &mut Dispatcher, at: usize, stage: Stage) {
        let (id, [first_ms, last_ms]) =
            (self.attempts[at].departure.route[stage.position()], OVERFLOW_HOLDS_MS);
        let hold_ms = last_ms.min(first_ms << self.waiting.overflows.min(16));
        dispatcher.handle_overflow(self.now_ms, id, hold_ms);
        if self.waiting.overflows == 0 {
            self.waiting.full_since_ms = self.now_ms;
        }
        if let Some(rests) = self.waiting.overflows.checked_sub(OVERFLOWS_WITHOUT_REST) {
            let least_ms = (self.now_ms - self.waiting.full_since_ms) / WAIT_IN_RESTS;
            self.waiting.rests_until_ms =
                self.now_ms + last_ms.min(first_ms << rests.min(16)).max(least_ms);
        }
        if self.has_begun() && self.waiting.overflows > 0 {
            let number = self.number_in_line(dispatcher);
            dispatcher.claim(number, id, self.rows_to_book(dispatcher, 0).all());
            self.waiting.claims = Some(number);
        }
        self.waiting.overflows += 1;
        // It still counts among all its attempts.
        self.tries = self.tries.saturating_sub(1);
        self.fail(dispatcher, at, Ending::BrokenOff);

        let all = dispatcher.volunteers();
        let is_too_long =
            |id| all.get(id).is_some_and(|it| all.cache_rows(it) < self.rows().into());
        if self.waiting.overflows >= OVERFLOWS_IF_TOO_LONG
            && all.workers(stage).chain([id]).all(is_too_long)
        {
            self.stop(dispatcher, SessionError::TooLong);
        }
    }

    fn number_in_line(&mut self, dispatcher: &mut Dispatcher) -> u64 {
        *self.waiting.number.get_or_insert_with(|| dispatcher.next_number_in_line())
    }

    /// Withdraws its claims once it has a token again, or wants none.
    pub(super) fn review_claims(&mut self, dispatcher: &mut Dispatcher) {
        let is_over = |_: &mut u64| {
            self.state != State::Running
                || self.attempts.iter().any(|it| it.has_given && it.phase.is_open())
        };
        if let Some(number) = self.waiting.claims.take_if(is_over) {
            dispatcher.withdraw_claims(number);
        }
    }

    /// It has found every stage served, and no route with room.
    pub(super) fn wait_for_room(&mut self, dispatcher: &mut Dispatcher, since_ms: u64) {
        if self.steps == Steps::Many {
            self.number_in_line(dispatcher);
        }
        let need = self.need(dispatcher);
        self.waiting.reservation = need.and_then(|need| dispatcher.reserve(self.now_ms, &need));
        if self.waiting.reservation.is_some() || self.has_begun() {
            self.close_attempts_in_the_way(dispatcher);
        }
        if self.has_begun() && self.now_ms < since_ms + PAUSE_MAX_MS {
            self.moved_ms = self.now_ms;
        }
    }

    /// Attempts that are no longer waited for may hold the very room that the next one lacks.
    fn close_attempts_in_the_way(&mut self, dispatcher: &mut Dispatcher) {
        let late_ms = self.waits.deadline.as_millis() as u64 / 2;
        for at in 0..self.attempts.len() {
            let attempt = &self.attempts[at];
            let is_lost = attempt.phase == Phase::Stranded && self.waiting.reservation.is_some();
            if is_lost || self.now_ms >= attempt.since_ms + late_ms {
                self.close(dispatcher, at, Ending::BrokenOff);
            }
        }
    }

    /// While it has no route, it may need those of its latest, though they are leaving.
    pub(super) fn keep_leavers(&mut self, dispatcher: &mut Dispatcher) {
        let kept = self.unrouted.and(self.latest).unwrap_or_default();
        if kept != self.waiting.kept {
            dispatcher.keep_for_paused(&self.waiting.kept, &kept);
            self.waiting.kept = kept;
        }
    }

    pub(super) fn cancel_reservation(&mut self, dispatcher: &mut Dispatcher) {
        if let Some(reservation) = self.waiting.reservation.take() {
            dispatcher.cancel(reservation);
        }
    }

    /// When it looks for room again, though it has heard of none.
    pub(super) fn next_look_ms(&self) -> Option<u64> {
        let is_waiting = matches!(self.unrouted, Some((_, NoRoute::Congested)))
            && (self.waiting.reservation.is_some() || self.has_begun());
        is_waiting.then_some(self.now_ms + LOOK_EVERY_MS)
    }
}
