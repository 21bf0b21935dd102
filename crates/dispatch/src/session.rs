//! One request, from its first step to its end, over as many attempts as it takes. No I/O.
//!
//! A session's input is its prompt, and then one row for each token picked. An *attempt* runs that
//! input through one route, in steps. When a route fails, the next attempt replays the input so far
//! on another. A conversation's later turn begins with rows that its volunteers have kept, and is
//! drawn and audited with them. The stand-in's request is a session of one step. Users' requests and canaries are
//! treated alike, and only counts of rows are seen here, so the simulator drives this code too.
//!
//! Invariants:
//! - A token is picked only from a step that came back signed, and none that was released is rewound.
//! - An attempt from which any token was released ends at the dispatcher, and so is drawn, however
//!   it ends. Otherwise a cheater could tamper and then hang up. Unless it ends with its request, it is drawn for sure.
//! - An answer that nobody reads until it is whole waits for its hops in quarantine; a stream only for
//!   those of a withholding pair. Held tokens all come from one attempt, and go with it.
//! - The last token is released only once its attempt has ended, so requests end in the order of
//!   the draws.
//! - An attempt is closed for a leaver's sake only once the next has a route. For anybody who may no longer
//!   serve, or who has to serve in `exact`, it is closed at once.
//! - No route holds a session for long at a small part of the pool's pace, even if no one step is late.
//!   One with a leaver does, for as long as no other has room.
//! - No hedge takes the place of the attempt that has most of a prompt back.

mod attempt;
mod ending;
mod events;
mod lateness;
mod room;
mod starting;
mod tokens;

use std::{collections::VecDeque, time::Duration};

use hearthmesh_protocol::{Route, VolunteerId};

use self::{
    attempt::{Attempt, Phase},
    room::Waiting,
};
pub use self::{
    events::{Action, Event, SessionError},
    room::{LIKELY_ANSWER_ROWS, SHORT_SESSION_ROWS},
};
use crate::{
    attempts::{Departure, Ending, Payload},
    audits::Conclusion,
    dispatcher::Dispatcher,
    limits::{FIRST_STEP_MAX_MS, OWN_WAIT_MAX_MS, STEP_WAIT_MAX_MS},
    routing::NoRoute,
    timeouts::{Steps, Waits},
    uplink::RouteUplinks,
};

/// One more takes the place of the oldest, which a volunteer has most likely dropped.
const ATTEMPTS_OUT_MAX: usize = 3;

/// One request.
#[derive(Debug)]
pub struct Session {
    payload: Payload,
    steps: Steps,
    state: State,
    began_ms: u64,
    /// The time of the latest event.
    now_ms: u64,
    /// When its last token was released.
    finished_ms: Option<u64>,
    /// Until when that token waits for the ledger to have a leader again.
    election_ends_ms: Option<u64>,
    picked: u32,
    released: u32,
    /// Those that are not over.
    attempts: Vec<Attempt>,
    /// The most rows that any attempt has had back.
    furthest_rows: u32,
    /// Attempts begun since a token was last released, or the prompt last got further.
    tries: usize,
    tries_in_all: u32,
    /// Attempts found late since a token was last picked.
    hedges: u32,
    /// Routes that it left for their lag. Each doubles the next one's allowance: the pool may be slow.
    moves: u32,
    /// The routes that failed it, end to end.
    failed: Vec<VolunteerId>,
    /// It has had to give up one that did not, and so may use the room that is kept for retries.
    is_moved: bool,
    /// The route of its latest attempt.
    latest: Option<Route>,
    /// When it began, or a step last came back.
    moved_ms: u64,
    /// When the queues on its route were last seen to move, if it has waited in them for long.
    queue_moved_ms: u64,
    /// Until a step has come back: when its user is refused, however many waits came before.
    refused_ms: Option<u64>,
    /// Since when it has lacked a route, and why.
    unrouted: Option<(u64, NoRoute)>,
    waiting: Waiting,
    waits: Waits,
    is_covered: bool,
    actions: VecDeque<Action>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum State {
    /// The output for the whole input is wanted.
    Running,
    /// The last token is picked, and waits for its attempt to end.
    Finishing,
    /// Nothing more reaches the user, but attempts may have yet to end.
    Stopped(Result<(), SessionError>),
    Done,
}

impl Session {
    /// A session whose prompt has the rows of `payload`. It begins with its first [`Event::Tick`].
    pub fn new(now_ms: u64, dispatcher: &Dispatcher, payload: Payload, steps: Steps) -> Self {
        Self {
            payload,
            steps,
            state: State::Running,
            began_ms: now_ms,
            now_ms,
            finished_ms: None,
            election_ends_ms: None,
            picked: 0,
            released: 0,
            attempts: Vec::with_capacity(1),
            furthest_rows: 0,
            tries: 0,
            tries_in_all: 0,
            hedges: 0,
            moves: 0,
            failed: Vec::new(),
            is_moved: false,
            latest: None,
            moved_ms: now_ms,
            queue_moved_ms: now_ms,
            refused_ms: None,
            unrouted: Some((now_ms, NoRoute::Congested)),
            waiting: Waiting::default(),
            waits: dispatcher.timeouts[usize::from(payload.exact)]
                .waits(steps.next(&RouteUplinks::default(), 0, payload.rows), steps),
            is_covered: true,
            actions: VecDeque::new(),
        }
    }

    /// Its user has waited so long already. Many clients give up after 30 s, and never learn why.
    pub fn handle_wait(&mut self, waited: Duration) {
        let waited_ms = (waited.as_millis() as u64).min(OWN_WAIT_MAX_MS);
        let free_ms = FIRST_STEP_MAX_MS - STEP_WAIT_MAX_MS;
        let allowed_ms = self.waits.deadline.as_millis() as u64 + free_ms - waited_ms;
        self.refused_ms = Some(self.now_ms + allowed_ms);
    }

    /// Whether it waits for its own user's earlier requests. Then nobody else need wait behind it.
    pub fn is_over_share(&self, dispatcher: &Dispatcher) -> bool {
        dispatcher.is_over_share(&self.payload)
    }

    /// Takes an event. What follows from it comes from [`poll`](Self::poll).
    pub fn handle(&mut self, now_ms: u64, dispatcher: &mut Dispatcher, event: Event) {
        self.now_ms = now_ms;
        self.take(dispatcher, event);
        // Nothing moves while a token is being picked.
        if !matches!(self.actions.back(), Some(Action::Pick(_))) {
            self.advance(dispatcher);
        }
        if self.unrouted.is_none() {
            self.cancel_reservation(dispatcher);
        }
        self.review_claims(dispatcher);
        self.keep_leavers(dispatcher);
        self.book(dispatcher);
        self.attempts.retain(|attempt| attempt.phase != Phase::Over);
    }

    /// Tells the dispatcher what its attempts now take of uplinks and caches.
    fn book(&mut self, dispatcher: &mut Dispatcher) {
        let rows = self.rows();
        for attempt in &mut self.attempts {
            // Between two tokens a stream still counts for one row.
            let ahead = rows.saturating_sub(attempt.back_rows).max(1);
            attempt.book(dispatcher, if attempt.phase.is_open() { ahead } else { 0 });
        }
    }

    /// The next thing to do.
    pub fn poll(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    /// When it next needs a tick, whatever else happens.
    pub fn next_alarm_ms(&self) -> Option<u64> {
        let worries = self.attempts.iter().filter_map(|attempt| self.worry_at_ms(attempt));
        worries
            .chain(self.deadline_ms())
            .chain(self.election_ends_ms)
            .chain(self.next_look_ms())
            .min()
    }

    /// Whether it needs a tick when some volunteer may have room.
    pub fn wants_room(&self) -> bool {
        self.unrouted.is_some()
            || self.attempts.iter().any(|attempt| matches!(attempt.phase, Phase::Ending(_)))
    }

    /// Whether it needs one when another session's attempt has closed.
    pub fn lacks_route(&self) -> bool {
        self.unrouted.is_some()
    }

    /// How long a volunteer may take to answer a ping.
    pub fn ping_timeout(&self) -> Duration {
        self.waits.ping
    }

    /// False if some released token escaped the draw, or the count of promise 2. The answer is then
    /// unverified, whatever the dispatcher says of its attempts.
    pub fn is_covered(&self) -> bool {
        self.is_covered
    }

    /// Gives up every attempt at once, for a driver that cannot go on. No answer may stand on them.
    pub fn abandon(&mut self, dispatcher: &mut Dispatcher) {
        self.unrouted = None;
        self.keep_leavers(dispatcher);
        self.cancel_reservation(dispatcher);
        self.attempts.iter_mut().for_each(|attempt| attempt.book(dispatcher, 0));
        for attempt in self.attempts.drain(..).filter(|it| !matches!(it.phase, Phase::Held(_))) {
            dispatcher.abandon(&attempt.departure);
        }
        self.state = State::Done;
        self.review_claims(dispatcher);
    }

    fn rows(&self) -> u32 {
        self.payload.rows + self.picked
    }

    /// None if the event is about an attempt that is no longer of interest.
    fn take(&mut self, dispatcher: &mut Dispatcher, event: Event) -> Option<()> {
        let find = |test: &dyn Fn(&Attempt) -> bool| self.attempts.iter().position(test);
        let open = |request| find(&|it| it.departure.request == request && it.phase.is_open());
        match event {
            Event::Tick => (0..self.attempts.len()).for_each(|at| self.worry(dispatcher, at)),
            Event::Returned(request) => self.take_return(dispatcher, open(request)?, true),
            Event::Foreseen(request) => self.take_return(dispatcher, open(request)?, false),
            Event::NotFinite(request, ran) => {
                self.fail(dispatcher, open(request)?, Ending::NotFinite { ran })
            }
            Event::Failed(request, stage) => {
                let (at, now_ms) = (open(request)?, self.now_ms);
                let Attempt {
                    departure: Departure { route, reused, first, .. },
                    back_rows,
                    phase,
                    ..
                } = self.attempts[at];
                // Anybody may have dropped a parked cache, and knows that at once. A replay shows
                // whether more is wrong.
                if reused > 0 && back_rows == reused && phase != Phase::Late {
                    if first == request {
                        self.payload.handle_denied_prefix(route);
                    }
                    self.close(dispatcher, at, Ending::BrokenOff);
                    return Some(());
                }
                stage.inspect(|stage| dispatcher.handle_falling_out(now_ms, route, *stage));
                self.fail(dispatcher, at, Ending::BrokenOff);
            }
            Event::Full(request, stage) => self.take_overflow(dispatcher, open(request)?, stage),
            Event::Stranded(request) => self.strand(dispatcher, open(request)?),
            Event::Picked { is_last } => {
                let giver =
                    find(&|it| it.phase.is_open()).expect("a pick follows a return at once");
                self.take_token(dispatcher, giver, is_last);
            }
            Event::Audited(serial, Conclusion { tainted, .. }) => {
                let at = find(&|it| it.phase == Phase::Held(serial))?;
                if tainted { self.discard(at) } else { self.finish(at) }
            }
            Event::Cancelled if self.state == State::Running => {
                self.stop(dispatcher, SessionError::Cancelled)
            }
            Event::Cancelled => {}
        }
        Some(())
    }

    /// Does all that needs no further event.
    fn advance(&mut self, dispatcher: &mut Dispatcher) {
        self.election_ends_ms = None;
        (0..self.attempts.len()).for_each(|at| self.end(dispatcher, at));
        match self.state {
            State::Running if dispatcher.is_stopping => {
                self.stop(dispatcher, SessionError::Stopping)
            }
            State::Running => self.start_attempt(dispatcher),
            _ => {}
        }
        (0..self.attempts.len()).for_each(|at| self.review_set_aside(dispatcher, at));
        if self.is_out_of_time(dispatcher) {
            self.stop(
                dispatcher,
                match (self.state, self.unrouted) {
                    (_, Some((_, NoRoute::Unserved(_)))) => SessionError::NoRoute,
                    (State::Finishing, _) | (_, Some(_)) => SessionError::Overloaded,
                    // Its wait to be admitted has left its routes too little time.
                    _ if self.now_ms < self.moved_ms + self.waits.deadline.as_millis() as u64 => {
                        SessionError::Overloaded
                    }
                    _ => SessionError::Failed,
                },
            );
        }
        (0..self.attempts.len()).for_each(|at| self.send(dispatcher, at));
        if let State::Stopped(result) = self.state
            && self.attempts.iter().all(|attempt| attempt.phase == Phase::Over)
        {
            self.state = State::Done;
            self.actions.push_back(Action::Done(result));
        }
    }
}
