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
//!   it ends. Otherwise a cheater could tamper and then hang up. If its request goes on, it is drawn for sure.
//! - An answer that nobody reads until it is whole waits for its hops in quarantine; a stream only for
//!   those of a withholding pair. Held tokens all come from one attempt, and go with it.
//! - The last token is released only once its attempt has ended, so requests end in the order of
//!   the draws.
//! - An attempt is closed for a leaver's sake only once the next has a route. For anybody who may no longer
//!   serve, or who has to serve in `exact`, it is closed at once.
//! - No route holds a session for long at a small part of the pool's pace, even if no one step is late.
//!   One with a leaver does, for as long as no other has room.
//! - No hedge takes the place of the attempt that has most of a prompt back.

use std::{collections::VecDeque, ops::Range, time::Duration};

use hearthmesh_protocol::{RequestId, Route, Stage, StageSet, VolunteerId};

use crate::{
    attempts::{Departure, Ending, History, Payload, Sent},
    audits::Conclusion,
    dispatcher::{Dispatcher, Release},
    routing::NoRoute,
    timeouts::{Steps, Waits},
    uplink::RouteUplinks,
};

/// Attempts in a row that may fail to get a token to the user, or more of a prompt back than any before.
const ATTEMPTS_MAX: usize = 12;
/// Attempts in all, and one more for every so many tokens. Each is a hop begun, so a volunteer that
/// could fail any number would hide its hits among them.
const ATTEMPTS_IN_ALL_MAX: u32 = 32;
const TOKENS_FOR_AN_ATTEMPT: u32 = 64;
/// One more takes the place of the oldest, which a volunteer has most likely dropped.
const ATTEMPTS_OUT_MAX: usize = 3;
/// Longer than it takes to give up on a gateway, an auditor or a leader, so that what is still
/// congested after it is overloaded. Serving it unverified would only add to the load.
const CONGESTION_WAIT_MS: u64 = 6_000;
/// A request may wait so long to be admitted at no cost to its first step.
const WAIT_FREE_MS: u64 = 5_000;
/// So much more of the wait is taken from the time of that step, which leaves it some seconds.
const WAIT_COUNTED_MS: u64 = 20_000;
/// Long enough for volunteers to dial a gateway that has just started.
const ROUTE_WAIT_MS: u64 = 5_000;

/// What happens to a session. Attempts are named by their request ids.
#[derive(Clone, Copy, Debug)]
pub enum Event {
    /// The session is new, its alarm is due, or some volunteer may have room.
    Tick,
    /// The attempt's oldest step came back, finite and signed by every stage.
    Returned(RequestId),
    /// Its step did not have to go: that very row was guessed, and came back with the step before.
    Foreseen(RequestId),
    /// It came back with values that are not finite, signed by so many stages.
    NotFinite(RequestId, usize),
    /// It failed; with a stage, what that one passed on was not taken.
    Failed(RequestId, Option<Stage>),
    /// A volunteer on its route can no longer be reached. The step may be past it already.
    Stranded(RequestId),
    /// Answers [`Action::Pick`]. No event but [`Cancelled`](Self::Cancelled) may come in its place.
    Picked {
        /// Whether the token ends the answer.
        is_last: bool,
    },
    /// The audit that the attempt with this serial was held for has ended.
    Audited(u64, Conclusion),
    /// The user has hung up.
    Cancelled,
}

/// What a session's driver has to do, in order.
#[derive(Clone, Debug)]
pub enum Action {
    /// A new attempt begins.
    Open(Departure),
    /// Send these rows of the input as the attempt's next step.
    Send(RequestId, Range<u32>),
    /// Ping these volunteers. One that takes longer is taken for gone.
    Ping(Route, Duration),
    /// Ask the attempt's volunteers whether they passed on so many rows, for
    /// [`Dispatcher::handle_trace`], and wait this long for their word.
    Trace(Departure, u32, Duration),
    /// Pick a token from the attempt's latest output.
    Pick(RequestId),
    /// So many tokens may go to the user; the newest came of this attempt.
    Release(RequestId, u32),
    /// Forget all tokens but so many, and their rows of the input.
    Rewind(u32),
    /// The attempt has no more steps, and nothing more of it is heard.
    Close(RequestId),
    /// A closed attempt has ended at the dispatcher, under this serial. Audits may now ask for it.
    Ended(RequestId, u64),
    /// The session is over, and nothing follows.
    Done(Result<(), SessionError>),
}

/// Why a request has no answer, or only a part of one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SessionError {
    /// Too many requests are waiting.
    #[error("the pool is overloaded; try again shortly")]
    Overloaded,
    /// Some stage has nobody to serve it.
    #[error("some stage has no volunteer at present; try again shortly")]
    NoRoute,
    /// Every attempt failed or was overdue.
    #[error("the request failed on every route that was tried; try again")]
    Failed,
    /// The user hung up.
    #[error("the request was cancelled")]
    Cancelled,
}

/// One request.
#[derive(Debug)]
pub struct Session {
    payload: Payload,
    steps: Steps,
    state: State,
    /// The time of the latest event.
    now_ms: u64,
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
    /// When it began, or a step last came back.
    moved_ms: u64,
    /// Until a step has come back: when its user is refused, however many waits came before.
    refused_ms: Option<u64>,
    /// Since when it has lacked a route, and why.
    unrouted: Option<(u64, NoRoute)>,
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

#[derive(Debug)]
struct Attempt {
    departure: Departure,
    phase: Phase,
    sent_rows: u32,
    back_rows: u32,
    uplinks: RouteUplinks,
    /// The rows that those are known to have ahead of them.
    booked_rows: u32,
    /// When it began to wait for its oldest step.
    since_ms: u64,
    /// The steps that are out, oldest first.
    out: VecDeque<Sent>,
    has_given: bool,
    /// What its slow steps took beyond their time, less what later ones have made up.
    lag: Duration,
    /// If that is too much, it is given up at the first step that takes this long.
    last_chance: Option<Duration>,
    /// Its oldest step has had its one chance of a probe.
    is_spared: bool,
}

impl Attempt {
    /// How far it is into its prompt, if some of that has come back and the rest still may.
    fn progress(&self) -> Option<u32> {
        let is_under_way = !self.has_given && self.phase != Phase::Stranded;
        (is_under_way && self.back_rows > self.departure.reused).then_some(self.back_rows)
    }

    fn is_exact(&self) -> bool {
        self.departure.exact == StageSet::first(self.departure.route.len())
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Phase {
    Out,
    /// Out, and its volunteers have been pinged.
    Overdue,
    /// Out, but no longer waited for. It may still win.
    Late,
    /// Likewise, through a volunteer that is gone.
    Stranded,
    /// Closed, and waiting for its volunteers to have room for one more unsettled attempt.
    Ending(Ending),
    /// Ended under this serial, with its tokens held until a hop in quarantine has passed.
    Held(u64),
    Over,
}

impl Phase {
    fn is_awaited(self) -> bool {
        matches!(self, Self::Out | Self::Overdue)
    }

    fn is_open(self) -> bool {
        matches!(self, Self::Out | Self::Overdue | Self::Late | Self::Stranded)
    }
}

impl Session {
    /// A session whose prompt has the rows of `payload`. It begins with its first [`Event::Tick`].
    pub fn new(now_ms: u64, dispatcher: &Dispatcher, payload: Payload, steps: Steps) -> Self {
        Self {
            payload,
            steps,
            state: State::Running,
            now_ms,
            picked: 0,
            released: 0,
            attempts: Vec::new(),
            furthest_rows: 0,
            tries: 0,
            tries_in_all: 0,
            hedges: 0,
            moves: 0,
            failed: Vec::new(),
            is_moved: false,
            moved_ms: now_ms,
            refused_ms: None,
            unrouted: Some((now_ms, NoRoute::Congested)),
            waits: dispatcher.timeouts[usize::from(payload.exact)]
                .waits(steps.next(&RouteUplinks::default(), 0, payload.rows), steps),
            is_covered: true,
            actions: VecDeque::new(),
        }
    }

    /// Its user has waited so long already. Many clients give up after 30 s, and never learn why.
    pub fn handle_wait(&mut self, waited: Duration) {
        let waited_ms = (waited.as_millis() as u64).min(WAIT_FREE_MS + WAIT_COUNTED_MS);
        let allowed_ms = self.waits.deadline.as_millis() as u64 + WAIT_FREE_MS - waited_ms;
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
        let rows = self.rows();
        for attempt in &mut self.attempts {
            // Between two tokens a stream still counts for one row.
            let ahead = rows.saturating_sub(attempt.back_rows).max(1);
            attempt.book(dispatcher, if attempt.phase.is_open() { ahead } else { 0 });
        }
        self.attempts.retain(|attempt| attempt.phase != Phase::Over);
    }

    /// The next thing to do.
    pub fn poll(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    /// When it next needs a tick, whatever else happens.
    pub fn next_alarm_ms(&self) -> Option<u64> {
        let worries = self.attempts.iter().filter_map(|attempt| self.worry_at_ms(attempt));
        worries.chain(self.deadline_ms()).min()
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
        self.attempts.iter_mut().for_each(|attempt| attempt.book(dispatcher, 0));
        for attempt in self.attempts.drain(..).filter(|it| !matches!(it.phase, Phase::Held(_))) {
            dispatcher.abandon(&attempt.departure);
        }
        self.state = State::Done;
    }

    fn rows(&self) -> u32 {
        self.payload.rows + self.picked
    }

    fn worry_at_ms(&self, attempt: &Attempt) -> Option<u64> {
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
    fn deadline_ms(&self) -> Option<u64> {
        let deadline_ms = self.moved_ms + self.waits.deadline.as_millis() as u64;
        let deadline_ms = deadline_ms.min(self.refused_ms.unwrap_or(u64::MAX));
        let may_refuse =
            self.released == 0 && self.attempts.iter().all(|it| it.phase != Phase::Late);
        match (self.state, self.unrouted.filter(|_| may_refuse)) {
            (State::Running, Some((since_ms, NoRoute::Unserved(_)))) => {
                Some(deadline_ms.min(since_ms + ROUTE_WAIT_MS))
            }
            (State::Running, Some((since_ms, _))) if self.steps == Steps::One => {
                Some(deadline_ms.min(since_ms + CONGESTION_WAIT_MS))
            }
            (State::Running, _) => Some(deadline_ms),
            // Audits always end, and an answer that took many steps is worth the wait for them.
            (State::Finishing, _) => (self.picked == 1).then_some(deadline_ms),
            (State::Stopped(_) | State::Done, _) => None,
        }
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
                    departure: Departure { route, reused, .. }, back_rows, phase, ..
                } = self.attempts[at];
                // Anybody may have dropped a parked cache, and knows that at once. A replay shows
                // whether more is wrong.
                if reused > 0 && back_rows == reused && phase != Phase::Late {
                    self.close(dispatcher, at, Ending::BrokenOff);
                    return Some(());
                }
                stage.inspect(|stage| dispatcher.handle_falling_out(now_ms, route, *stage));
                self.fail(dispatcher, at, Ending::BrokenOff);
            }
            Event::Stranded(request) => self.avoid(open(request)?).phase = Phase::Stranded,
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
        (0..self.attempts.len()).for_each(|at| self.end(dispatcher, at));
        if self.state == State::Running {
            self.start_attempt(dispatcher);
        }
        if self.deadline_ms().is_some_and(|deadline_ms| deadline_ms <= self.now_ms) {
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

    /// Starts one, if none is waited for.
    fn start_attempt(&mut self, dispatcher: &mut Dispatcher) {
        if self.attempts.iter().any(|attempt| attempt.phase.is_awaited()) {
            self.unrouted = None;
            return;
        }
        // Tokens that are still held must not become another attempt's input.
        let lingering = if self.picked > self.released { 0 } else { ATTEMPTS_OUT_MAX - 1 };
        self.close_all_but(dispatcher, lingering);
        if !self.may_try() {
            if self.attempts.iter().all(|attempt| attempt.phase != Phase::Late) {
                self.stop(dispatcher, SessionError::Failed);
            }
            return;
        }
        let since_ms = self.unrouted.map_or(self.now_ms, |(since_ms, _)| since_ms);
        let (is_moved, waited_ms) = (self.is_moved, self.now_ms - since_ms);
        let history = History { failed: &self.failed, is_moved, waited_ms };
        match dispatcher.start_after(self.now_ms, &mut self.payload, history) {
            Ok(departure) => self.open(dispatcher, departure),
            Err(why) => self.unrouted = Some((since_ms, why)),
        }
    }

    fn may_try(&self) -> bool {
        self.tries < ATTEMPTS_MAX
            && self.tries_in_all < ATTEMPTS_IN_ALL_MAX + self.released / TOKENS_FOR_AN_ATTEMPT
    }

    /// Takes an attempt off a leaver's hands, if another route has room for it now.
    fn relieve(&mut self, dispatcher: &mut Dispatcher, at: usize) {
        let history = History { failed: &self.failed, is_moved: true, waited_ms: 0 };
        if self.may_try()
            && let Ok(departure) = dispatcher.start_after(self.now_ms, &mut self.payload, history)
        {
            self.close(dispatcher, at, Ending::BrokenOff);
            self.open(dispatcher, departure);
        }
    }

    fn open(&mut self, dispatcher: &Dispatcher, departure: Departure) {
        if self.steps == Steps::Many && self.tries == 0 {
            self.moved_ms = self.now_ms;
        }
        (self.tries, self.unrouted) = (self.tries + 1, None);
        self.tries_in_all += 1;
        self.actions.push_back(Action::Open(departure));
        let new_rows = self.rows() - departure.reused;
        let attempt = self.attempts.push_mut(Attempt {
            departure,
            phase: Phase::Out,
            sent_rows: departure.reused,
            back_rows: departure.reused,
            uplinks: RouteUplinks::default(),
            booked_rows: 0,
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
    fn send(&mut self, dispatcher: &mut Dispatcher, at: usize) {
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
                self.waits = timeouts.waits(step.len() as u32, self.steps).longer_by(allowance);
            }
            (attempt.sent_rows, attempt.departure.rows) = (step.end, step.end);
            let begun = dispatcher.volunteers().begun(&attempt.departure.route);
            attempt.out.push_back(Sent { at_ms: self.now_ms, begun });
            self.actions.push_back(Action::Send(attempt.departure.request, step));
        }
    }

    fn worry(&mut self, dispatcher: &mut Dispatcher, at: usize) {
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

    /// The oldest step of an attempt `took` so long.
    fn note_lag(&mut self, dispatcher: &Dispatcher, at: usize, took: Duration) {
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

    fn take_return(&mut self, dispatcher: &mut Dispatcher, at: usize, went: bool) {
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
            dispatcher.handle_token(&attempt.departure.route, took);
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
        }
    }

    /// The attempt `at` that place has just moved. One that is behind it, and is late too or has the very
    /// same volunteers, would only make a busy pool compute a long prompt twice.
    fn close_hopeless_hedges(&mut self, dispatcher: &mut Dispatcher, at: usize) {
        for other in 0..self.attempts.len() {
            let (moved, hedge) = (&self.attempts[at], &self.attempts[other]);
            if hedge.back_rows < moved.back_rows
                && (hedge.phase == Phase::Late || hedge.departure.route == moved.departure.route)
            {
                self.close(dispatcher, other, Ending::BrokenOff);
            }
        }
    }

    fn take_token(&mut self, dispatcher: &mut Dispatcher, at: usize, is_last: bool) {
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
        if is_lost || departure.is_outdated(dispatcher.volunteers()) {
            self.is_moved = true;
            return self.close(dispatcher, at, Ending::BrokenOff);
        }
        // A volunteer that was taken for gone has just shown that it is not.
        self.attempts[at].phase = Phase::Out;
        if departure.has_leaver(dispatcher.volunteers()) {
            self.relieve(dispatcher, at);
        }
    }

    fn release(&mut self, at: usize, count: u32) {
        if count > self.released {
            let attempt = &mut self.attempts[at];
            (self.released, self.tries, attempt.departure.has_released) = (count, 0, true);
            self.actions.push_back(Action::Release(attempt.departure.request, count));
        }
    }

    fn rewind(&mut self) {
        if self.picked > self.released {
            self.picked = self.released;
            self.actions.push_back(Action::Rewind(self.released));
        }
    }

    /// Keeps later attempts from the route of this one.
    fn avoid(&mut self, at: usize) -> &mut Attempt {
        let route = self.attempts[at].departure.route;
        self.failed.drain(..self.failed.len().saturating_sub((ATTEMPTS_MAX - 1) * route.len()));
        self.failed.extend(route);
        &mut self.attempts[at]
    }

    fn fail(&mut self, dispatcher: &mut Dispatcher, at: usize, ending: Ending) {
        self.avoid(at);
        self.close(dispatcher, at, ending);
    }

    /// Of the open attempts, so many are `kept`: the one that is furthest into the prompt, and the newest.
    fn close_all_but(&mut self, dispatcher: &mut Dispatcher, kept: usize) {
        let attempts = &self.attempts;
        let open = (0..attempts.len()).rev().filter(|at| attempts[*at].phase.is_open());
        let mut open = Vec::from_iter(open);
        let furthest = open.iter().copied().max_by_key(|at| (attempts[*at].progress(), *at));
        open.sort_by_key(|at| Some(*at) != furthest);
        for at in open.into_iter().skip(kept) {
            self.close(dispatcher, at, Ending::BrokenOff);
        }
    }

    /// An attempt that gave nothing has nothing to audit, unless it broke the numbers.
    fn close(&mut self, dispatcher: &mut Dispatcher, at: usize, ending: Ending) {
        let attempt = &mut self.attempts[at];
        if !attempt.phase.is_open() {
            return;
        }
        self.actions.push_back(Action::Close(attempt.departure.request));
        if !attempt.has_given && ending == Ending::BrokenOff {
            attempt.phase = Phase::Over;
            return dispatcher.abandon(&attempt.departure);
        }
        attempt.phase = Phase::Ending(ending);
        // The stages after the one that broke the numbers are no longer part of its trail.
        let stages = attempt.departure.route.len();
        let is_cut = matches!(ending, Ending::NotFinite { ran } if ran < stages);
        self.is_covered &= !(attempt.departure.has_released && is_cut);
        if attempt.has_given && ending != Ending::Complete {
            self.rewind();
        }
    }

    /// Ends a closed attempt at the dispatcher, if there is room.
    fn end(&mut self, dispatcher: &mut Dispatcher, at: usize) {
        let attempt = &mut self.attempts[at];
        let Phase::Ending(ending) = attempt.phase else { return };
        // It may have waited so long that the others of its route have dropped it. One token is cheap
        // to make again, and is then audited.
        let is_cheap = ending == Ending::Complete && (self.picked, self.tries) == (1, 1);
        if is_cheap
            && !attempt.departure.is_held(dispatcher.volunteers())
            && dispatcher.is_auditing(self.now_ms)
        {
            dispatcher.abandon(&attempt.departure);
            return self.discard(at);
        }
        // While another attempt serves the user, nobody waits for this one. So it does not give up on
        // its audit when a mass of them, broken off together, has held settlement up.
        let is_replaced = self.state == State::Running && self.unrouted.is_none();
        if is_replaced && dispatcher.lacks_room(self.now_ms, &attempt.departure) {
            return;
        }
        attempt.departure.is_early = attempt.departure.has_released
            && ending != Ending::Complete
            && !matches!(self.state, State::Stopped(Err(_)));
        let ended = dispatcher.end(self.now_ms, &attempt.departure, ending);
        let Some((serial, release)) = ended else { return };
        self.actions.push_back(Action::Ended(attempt.departure.request, serial));
        match release {
            _ if ending != Ending::Complete => attempt.phase = Phase::Over,
            Release::Now => self.finish(at),
            Release::AfterAudit => attempt.phase = Phase::Held(serial),
            Release::Never => self.discard(at),
        }
    }

    fn finish(&mut self, at: usize) {
        self.release(at, self.picked);
        self.attempts[at].phase = Phase::Over;
        self.state = State::Stopped(Ok(()));
    }

    /// Drops the held tokens of an attempt that ended whole, and goes on from those released.
    fn discard(&mut self, at: usize) {
        self.avoid(at).phase = Phase::Over;
        (self.state, self.moved_ms) = (State::Running, self.now_ms);
        self.rewind();
    }

    fn stop(&mut self, dispatcher: &mut Dispatcher, why: SessionError) {
        self.close_all_but(dispatcher, 0);
        self.rewind();
        (self.state, self.unrouted) = (State::Stopped(Err(why)), None);
        for at in 0..self.attempts.len() {
            let attempt = &mut self.attempts[at];
            if attempt.phase == Phase::Ending(Ending::Complete) {
                attempt.phase = Phase::Ending(Ending::BrokenOff);
            }
            self.end(dispatcher, at);
            let attempt = &mut self.attempts[at];
            match attempt.phase {
                // For its user the request has ended already, ahead of its place in the order.
                Phase::Ending(_) if attempt.departure.has_released => self.is_covered = false,
                Phase::Ending(_) => {
                    attempt.phase = Phase::Over;
                    dispatcher.abandon(&attempt.departure);
                }
                _ => attempt.phase = Phase::Over,
            }
        }
    }
}

impl Steps {
    /// Where the step ends that starts at `position`, in an input of so many `rows`.
    fn next(self, uplinks: &RouteUplinks, position: u32, rows: u32) -> u32 {
        match self {
            Self::One => rows,
            Self::Many => rows.min(position + uplinks.chunk_rows(position)),
        }
    }
}

impl Attempt {
    /// Has so many `rows` booked on its route's uplinks from now on.
    fn book(&mut self, dispatcher: &mut Dispatcher, rows: u32) {
        let before = std::mem::replace(&mut self.booked_rows, rows);
        if before != rows {
            dispatcher.rebook(&self.departure.route, before, rows);
        }
    }
}
