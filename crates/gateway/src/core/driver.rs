//! Drives a [`Session`] with real tensors, links and timers. Users' requests and canaries both go
//! through [`carry`], and nothing that it sends depends on which it is.
//!
//! Invariant: an attempt from which a token was released is in the answer book before that token
//! is, and is linked to its answer from the moment that it ends. A canary's is neither, since no token
//! came of it.

use std::{future::pending, ops::Range, pin::pin, sync::Arc};

use async_trait::async_trait;
use futures::future::OptionFuture;
use hearthmesh_dialects::reach::Thread;
use hearthmesh_dispatch::{Action, Departure, Event, Payload, Session, SessionError, Steps};
use hearthmesh_model::Tensor;
use hearthmesh_protocol::{RequestId, Stage, message::Failure};
use tokio::{
    sync::mpsc,
    time::{sleep_until, timeout_at},
};

use super::state::{Core, State};
use crate::{
    answers::Entry,
    audits::records::Draft,
    caches::{
        prefixes::Found,
        turns::{Owner, Parked, rows_to_match},
    },
    generator::{Further, Generator, Trip},
    members::liveness,
    shard::{
        exchange::Exchange,
        flights::{Listener, News, Passage},
        input::Input,
    },
    strands::start_now,
};

#[cfg(test)]
mod tests;

/// A stream that loses a volunteer should pause for at most this, and then its replay.
const LATE_REPLAY_MS: u64 = 2_000;
/// Wrong guesses are audited too, so none is sent while audits are further behind than this.
const GUESSING_AUDIT_LAG_MAX_MS: u64 = 15_000;

/// What a session starts with.
pub(super) struct Request<'a> {
    pub(super) payload: Payload,
    pub(super) prompt: Tensor,
    /// Whose later turns may take over its rows, and the tokens of its prompt. The stand-in has none.
    pub(super) turn: (Owner, &'a [u32]),
    pub(super) thread: &'a Thread,
    /// The attempt that it follows, and the rows that they have in common.
    pub(super) earlier: Option<(Parked, u32)>,
    /// The declared prefixes that its prompt begins with.
    pub(super) prefixes: Found,
    pub(super) draft: &'a Draft<'a>,
    /// Whether its user can have a first step within 30 s, so that what it has waited counts.
    pub(super) is_hurried: bool,
}

/// The stand-in's generator: its one output is its answer.
#[derive(Default)]
pub(super) struct Output(pub(super) Option<Tensor>);

#[async_trait]
impl Generator for Output {
    async fn pick(&mut self, output: Tensor) -> Option<Tensor> {
        self.0 = Some(output);
        None
    }

    fn release(&mut self, _: usize, _: Option<&Entry>) {}

    fn rewind(&mut self, _: usize) {}

    async fn cancelled(&self) {
        pending().await
    }
}

/// Runs a session to its end.
pub(super) async fn carry(
    core: &Arc<Core>,
    request: Request<'_>,
    generator: &mut dyn Generator,
) -> Result<(), SessionError> {
    let Request { payload, prompt, mut earlier, prefixes, draft, is_hurried, .. } = request;
    let (user, tokens) = request.turn;
    let (listener, mut news) = mpsc::unbounded_channel();
    let steps = if core.node.model.language().is_some() { Steps::Many } else { Steps::One };
    let follows = earlier.as_ref().and_then(|(it, rows)| Some((it.exchange.serial?, *rows)));
    let turns = earlier.as_ref().map_or(0, |(it, _)| it.turns + 1);
    let guard =
        request.thread.guard(earlier.as_ref().map(|(it, rows)| (&it.guard, *rows as usize)));
    let prefix = prefixes.ready();
    let payload = Payload {
        rows: prompt.rows() as u32,
        follows,
        prefix_rows: prefix.as_ref().map_or(0, |it| it.tokens.len() as u32),
        prefix_route: prefix.as_ref().and_then(|it| it.route()),
        shared_rows: prefixes.shared_rows(),
        ..payload
    };
    let mut session = Session::new(core.now_ms(), &core.lock().crew.dispatcher, payload, steps);
    draft
        .waited()
        .into_iter()
        .filter(|_| is_hurried)
        .for_each(|waited| session.handle_wait(waited));
    let mut driver = Driver {
        core,
        session,
        steps,
        input: Input::new(prompt),
        listener,
        exchanges: Vec::new(),
        closed: Vec::new(),
        guesses: None,
        passage: None,
        released_ms: None,
        is_canary: payload.canary,
        draft,
    };
    generator.begin(tokens);
    // Later attempts have had their turn.
    let deadline_ms = driver.session.next_alarm_ms().expect("it has no route yet");
    let line = if driver.session.is_short() { &core.short_turn } else { &core.turn };
    let mut turn = timeout_at(core.instant(deadline_ms), line.lock()).await.ok();
    let (mut event, mut is_cancelled) = (Some(Event::Tick), false);
    // One for all steps: to put it off takes no lock, where a new one would take the runtime's.
    let mut timer = pin!(sleep_until(core.instant(deadline_ms)));
    // The attempt that may be sent further guesses now, and those that are being made.
    let (mut to_follow, mut further) = (None, None::<(RequestId, Further)>);
    loop {
        let (room, mut output) = (core.room.notified(), None);
        for action in event.take().map(|event| driver.handle(event)).unwrap_or_default() {
            match action {
                Action::Open(Departure { request, first, reused: 1.., .. }) if first == request => {
                    let prefix = prefix.as_ref().expect("its rows were in the payload");
                    let prompt = driver.input.prompt.clone();
                    drop(turn.take());
                    if !prefix.begin(driver.exchange(request), &prompt).await {
                        _ = driver.listener.send(News::Event(Event::Failed(request, None)));
                    }
                }
                Action::Open(Departure { request, reused: 1.., .. }) => {
                    let (earlier, _) = earlier.take().expect("only one attempt follows it");
                    let prompt = driver.input.prompt.clone();
                    drop(turn.take());
                    driver.exchange(request).resume(&earlier.exchange, prompt).await;
                }
                Action::Pick(request) => {
                    let exchange = driver.exchange(request);
                    generator.hear_outputs(exchange.outputs());
                    output = exchange.pick().map(|it| (request, it));
                }
                Action::Send(request, rows) => driver.send(request, rows),
                Action::Release(_, count) => {
                    let parts = draft.parts.lock();
                    let entry = parts.as_ref().map(|it| &it.served.entry);
                    generator.release(count as usize, entry);
                }
                Action::Rewind(count) => {
                    driver.input.rewind(count as usize);
                    generator.rewind(count as usize);
                }
                Action::Done(result) => {
                    // Its rows are those of the answer's tokens, as far as those were released.
                    if let Some(last) = driver.exchanges.drain(..).rfind(|it| it.has_released)
                        && let Some(rows) = last.rows_to_park().filter(|_| steps == Steps::Many)
                    {
                        let to_match = rows_to_match(tokens.len(), prefixes.declared());
                        let made_up = generator.made_up().map(Vec::from);
                        let made_up = made_up
                            .and_then(|it| Some((it, driver.input.get(&core.node.model, 0..1)?)));
                        let tokens =
                            tokens.iter().chain(generator.tokens()).copied().take(rows).collect();
                        let kept = generator.take_kept();
                        let parked = Parked {
                            user,
                            tokens,
                            guard,
                            made_up,
                            kept,
                            rows_to_match: to_match,
                            prefix_rows: prefixes.tokens().len(),
                            turns,
                            is_unknown_to_auditors: false,
                            exchange: last.into(),
                        };
                        core.turns.lock().park(parked);
                    }
                    return result;
                }
                Action::Ended(_, serial) => {
                    core.lock().records.keep_tokens(serial, [tokens, generator.tokens()].concat());
                }
                action => driver.act(action),
            }
        }
        driver.guesses = None;
        turn.take_if(|_| driver.lets_others_pass());
        if let Some((request, output)) = output {
            if !generator.wait_to_pick().await {
                (event, is_cancelled) = (Some(Event::Cancelled), true);
                continue;
            }
            let row = generator.pick(output).await;
            // Before the session hears of the pick, or drafting would count as the volunteers' time.
            let guessable = row.as_ref().filter(|_| generator.may_guess());
            to_follow = guessable.map(|_| request);
            if guessable.is_some_and(|row| !driver.exchange(request).has_guessed(row)) {
                further = None;
                if let Some(trip) = driver.trip_for_guesses(request) {
                    driver.guesses = generator.guess(trip).await.map(|rows| (request, rows));
                }
            }
            event = Some(Event::Picked { is_last: row.is_none() });
            row.into_iter().for_each(|row| driver.input.push(row));
            continue;
        }
        if let Some(request) = to_follow.take_if(|_| further.is_none())
            && let Some(sent) = driver.exchange(request).guesses_out()
            && let Some(trip) = driver.trip_for_guesses(request).filter(|it| it.following.is_some())
        {
            further = generator.guess_further(trip, sent).map(|it| (request, it));
        }
        let alarm = driver.session.next_alarm_ms().map(|at_ms| core.instant(at_ms));
        alarm.into_iter().for_each(|at| timer.as_mut().reset(at));
        event = tokio::select! {
            biased;
            () = generator.cancelled(), if !is_cancelled => {
                is_cancelled = true;
                Some(Event::Cancelled)
            }
            Some(news) = news.recv() => driver.hear(news),
            () = core.vacancy.notified(), if driver.session.lacks_route() => Some(Event::Tick),
            () = room, if driver.session.wants_room() => Some(Event::Tick),
            () = &mut timer, if alarm.is_some() => Some(Event::Tick),
            Some(drafted) = OptionFuture::from(further.as_mut().map(|it| &mut it.1)) => {
                let (request, _) = further.take().expect("it has just ended");
                let is_wanted = driver.exchange(request).guesses_out().is_some();
                if let Some(rows) = is_wanted.then(|| generator.take_further(drafted)).flatten() {
                    driver.send_step(request, (None, Some(rows)));
                    to_follow = Some(request);
                }
                None
            }
        };
    }
}

struct Driver<'a> {
    core: &'a Arc<Core>,
    session: Session,
    steps: Steps,
    input: Input,
    listener: Listener,
    /// One for each attempt, until the session is done.
    exchanges: Vec<Exchange>,
    /// Those of them whose volunteers have been told that they are closed.
    closed: Vec<RequestId>,
    /// Rows to go behind the latest token's, if that is sent at once and on this attempt.
    guesses: Option<(RequestId, Tensor)>,
    /// That of the step which has just come back, for the dispatcher.
    passage: Option<Passage>,
    /// When a token last went to the user.
    released_ms: Option<u64>,
    is_canary: bool,
    draft: &'a Draft<'a>,
}

impl Driver<'_> {
    /// Whether the next new session may look for a route.
    fn lets_others_pass(&self) -> bool {
        if !self.exchanges.is_empty() {
            return true;
        }
        let dispatcher = &self.core.lock().crew.dispatcher;
        self.session.is_over_share(dispatcher) || self.session.keeps_its_place(dispatcher)
    }

    /// Gives the session an event, and does the part of each action that needs the gateway's state.
    fn handle(&mut self, event: Event) -> Vec<Action> {
        if self.session.lacks_route() && self.draft.parts.lock().is_some() {
            self.session.handle_answer_begun();
        }
        // Ahead of the draw, or volunteers could time the ordering of an audit, which every canary has.
        if matches!(event, Event::Picked { is_last: true } | Event::Cancelled) {
            self.close_all();
        }
        // Every token takes the lock twice, and the allocator has locks of its own to wait for.
        let mut actions = Vec::with_capacity(2);
        let audits = self.core.decide_and_order(|state, now_ms| {
            if let Some(Passage { sent_ms, back_ms }) = self.passage.take() {
                state.crew.dispatcher.handle_passage(back_ms, sent_ms);
            }
            self.session.handle(now_ms, &mut state.crew.dispatcher, event);
            actions.extend(std::iter::from_fn(|| self.session.poll()));
            actions.retain(|action| !self.was_guessed(action));
            actions.iter().for_each(|action| self.record(state, now_ms, action));
            let is_routine =
                |it: &_| matches!(it, Action::Pick(_) | Action::Release(..) | Action::Send(..));
            let is_token = matches!(event, Event::Returned(_) | Event::Picked { is_last: false });
            !(is_token && actions.iter().all(is_routine))
        });
        // Ahead of the answer.
        audits.into_iter().for_each(start_now);
        actions
    }

    /// Whether `action` is to send the latest token's row, which has gone as a guess.
    fn was_guessed(&mut self, action: &Action) -> bool {
        let Action::Send(request, _) = *action else { return false };
        let exchange = self.exchanges.iter_mut().rfind(|it| it.departure.request == request);
        let is_back = exchange.zip(self.input.latest()).and_then(|(it, row)| it.take_guess(row));
        if is_back == Some(true) {
            _ = self.listener.send(News::Event(Event::Foreseen(request)));
        }
        is_back.is_some()
    }

    fn record(&mut self, state: &mut State, now_ms: u64, action: &Action) {
        match *action {
            Action::Open(departure) => {
                let contacts =
                    state.crew.presences.contacts(state.crew.dispatcher.roster(), &departure);
                let last = contacts.last().expect("a route has stages").waypoint.key;
                self.exchanges.push(Exchange::new(departure, contacts));
                state.crew.flights.open(
                    departure.request,
                    departure.route,
                    last,
                    self.listener.clone(),
                );
                state.counters.attempts += 1;
                if let Some(released_ms) = self.released_ms {
                    state.counters.replays += 1;
                    state.counters.late_replays += u64::from(now_ms > released_ms + LATE_REPLAY_MS);
                }
            }
            Action::Send(request, _) => {
                // An attempt's first step is ordered as it opens, so a call to resume has this too.
                let exchange = self.exchange(request);
                exchange.begun =
                    state.crew.dispatcher.volunteers().begun(&exchange.departure.route);
            }
            Action::Close(request) => state.crew.flights.close(request),
            Action::Ended(request, serial) => {
                let (listener, exchange) = (self.listener.clone(), self.exchange(request));
                exchange.serial = Some(serial);
                state.counters.hops_served += exchange.departure.route.len() as u64;
                state.records.push(exchange.hand_over(), listener);
                self.link(state, now_ms, request);
            }
            Action::Release(request, _) => {
                self.released_ms = Some(now_ms);
                let (draft, is_canary) = (self.draft, self.is_canary);
                let exchange = self.exchange(request);
                if !std::mem::replace(&mut exchange.has_released, true) {
                    match is_canary {
                        true => draft.enter_displaced(exchange.departure.reused),
                        false => draft.enter(state.crew.dispatcher.roster(), &exchange.departure),
                    }
                    self.link(state, now_ms, request);
                }
            }
            Action::Done(_) if !self.session.is_covered() => {
                self.draft.parts.lock().iter_mut().for_each(|it| it.is_covered = false);
            }
            _ => {}
        }
    }

    /// Links an attempt to the answer, once it has both ended and given to it.
    fn link(&mut self, state: &mut State, now_ms: u64, request: RequestId) {
        let exchange = self.exchange(request);
        let Some(serial) = exchange.serial.filter(|_| exchange.has_released) else { return };
        let audited = state.crew.dispatcher.is_audited(now_ms, serial);
        match self.is_canary {
            true => self.draft.note_canary(serial, audited),
            false => self.draft.link(&mut state.records, serial, audited),
        }
    }

    /// The trip that an attempt's next step would make, if guesses may go on that.
    fn trip_for_guesses(&mut self, request: RequestId) -> Option<Trip> {
        let (core, ping_timeout) = (self.core, self.session.ping_timeout());
        let exchange = self.exchange(request);
        let (audit_lag_ms, senders) = {
            let dispatcher = &core.lock().crew.dispatcher;
            let senders = dispatcher.volunteers().senders(&exchange.departure.route);
            (dispatcher.audit_lag_ms(core.now_ms()), senders)
        };
        if audit_lag_ms > GUESSING_AUDIT_LAG_MAX_MS {
            return None;
        }
        let delays = liveness::delays(&core.members(), &senders, ping_timeout);
        exchange.trip_for_guesses(&core.node.pool, &senders, delays)
    }

    fn send(&mut self, request: RequestId, rows: Range<u32>) {
        let input = self.input.get(&self.core.node.model, rows.start as usize..rows.end as usize);
        let input = input.expect("a generator gives rows like those of the prompt");
        let guesses = self.guesses.take_if(|it| it.0 == request).map(|(_, rows)| rows);
        self.send_step(request, (Some(input), guesses));
    }

    /// Sends the rows that the session has asked for, if any, and any guesses behind them.
    fn send_step(&mut self, request: RequestId, rows: (Option<Tensor>, Option<Tensor>)) {
        let (core, steps) = (self.core, self.steps);
        let (pool, issued) = (&core.node.pool, (core.index, core.started_ms, core.now_ms()));
        core.flights.note_step(core.now_ms(), request);
        let exchange = self.exchange(request);
        // Nobody is at fault for a full transcript, and a replay leaves the wrong guesses out.
        let at_fault = (!exchange.is_full(pool)).then_some(Stage::FIRST);
        if at_fault.is_none() || !exchange.send(pool, issued, steps, rows) {
            _ = self.listener.send(News::Event(Event::Failed(request, at_fault)));
        }
    }

    /// Does the part of an action that needs links.
    fn act(&mut self, action: Action) {
        let (core, steps) = (self.core, self.steps);
        match action {
            Action::Ping(route, limit) => liveness::ping(&core.members(), &route, limit),
            Action::Trace(attempt, rows, limit) => {
                let rows = self.exchange(attempt.request).rows_awaited().unwrap_or(rows);
                tokio::spawn(liveness::trace(core.members(), attempt, rows, limit));
            }
            Action::Close(request) => {
                self.close(request);
                if steps == Steps::Many {
                    core.vacancy.notify_one();
                }
            }
            _ => {}
        }
    }

    /// Tells an attempt's volunteers that it is closed, unless they have been told.
    fn close(&mut self, request: RequestId) {
        if !self.closed.contains(&request) {
            self.closed.push(request);
            let steps = self.steps;
            self.exchange(request).close(steps);
        }
    }

    fn close_all(&mut self) {
        for at in 0..self.exchanges.len() {
            self.close(self.exchanges[at].departure.request);
        }
    }

    fn hear(&mut self, news: News) -> Option<Event> {
        let (core, ping_timeout) = (self.core, self.session.ping_timeout());
        match news {
            News::Event(event) => Some(event),
            News::Returned(from, returned, passage) => {
                self.passage = passage;
                self.exchange(returned.request).take_return(&core.node.pool, from, *returned)
            }
            News::Failed(request, stage, Failure::NextUnreachable) => {
                liveness::ping(
                    &core.members(),
                    &self.exchange(request).departure.route,
                    ping_timeout,
                );
                Some(Event::Failed(request, Some(stage)))
            }
            News::Failed(request, stage, Failure::Full) if self.steps == Steps::Many => {
                Some(Event::Full(request, stage))
            }
            // The cause lies with it or with its input, and never with the stage after it.
            News::Failed(request, stage, Failure::BadHop | Failure::Unable | Failure::Full) => {
                Some(Event::Failed(request, stage.previous().or(Some(stage))))
            }
        }
    }

    fn exchange(&mut self, request: RequestId) -> &mut Exchange {
        let exchange = self.exchanges.iter_mut().rfind(|it| it.departure.request == request);
        exchange.expect("a session hears only of its own attempts")
    }
}

impl Drop for Driver<'_> {
    fn drop(&mut self) {
        if !self.exchanges.is_empty() || self.session.lacks_route() {
            self.close_all();
            self.core.decide(|state, _| {
                self.session.abandon(&mut state.crew.dispatcher);
                self.exchanges.iter().for_each(|it| state.crew.flights.close(it.departure.request));
            });
        }
    }
}
