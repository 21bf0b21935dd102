//! Drives a [`Session`] with real tensors, links and timers. Users' requests and canaries both go
//! through [`Gateway::carry`], and nothing that it sends depends on which it is.
//!
//! Invariant: an attempt from which a token was released is in the answer book before that token
//! is, and is linked to its answer from the moment that it ends.

use std::{future::pending, sync::Arc};

use async_trait::async_trait;
use hearthmesh_dispatch::{Action, Cargo, Departure, Event, Session, Steps};
use hearthmesh_model::Tensor;
use hearthmesh_protocol::{Name, RequestId, message::Failure};
use parking_lot::Mutex;
use tokio::{sync::mpsc, time::sleep_until};

use super::{
    Gateway, State,
    attempt::Attempt,
    flights::{Listener, News},
    start_now,
};
use crate::{
    gateway::{
        answers::Entry,
        api::{InferError, Served},
        generator::Generator,
    },
    operator::UserId,
};

/// What a session starts with.
pub(super) struct Request {
    /// None for a canary, which has no answer.
    pub(super) user: Option<UserId>,
    pub(super) cargo: Cargo,
    pub(super) steps: Steps,
    pub(super) prompt: Tensor,
    pub(super) draft: Arc<Mutex<Draft>>,
}

/// An answer that is being given: by one session, or by one for each of a request's choices.
#[derive(Default)]
pub(super) struct Draft {
    /// How many of those sessions are to end before the last, which closes it.
    others: usize,
    entry: Option<Entry>,
    /// Who served it, and the serials of their attempts.
    names: Vec<Name>,
    serials: Vec<u64>,
    /// Each of these is true if it is of any part of it.
    is_unaudited: bool,
    is_uncovered: bool,
    is_coarse: bool,
}

impl Draft {
    pub(super) fn shared_by(sessions: usize) -> Arc<Mutex<Self>> {
        Arc::new(Mutex::new(Self { others: sessions - 1, ..Self::default() }))
    }

    /// None before its first token.
    pub(super) fn served(&self) -> Option<Served> {
        let (audited, exact) = (!self.is_unaudited && !self.is_uncovered, !self.is_coarse);
        Some(Served { entry: self.entry.clone()?, route: self.names.clone(), audited, exact })
    }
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

impl Gateway {
    /// Runs a session to its end. Gives what came of it for its user, if it has one.
    ///
    /// One that is cancelled after its first token has an answer, as far as it got. If this future
    /// is dropped after that token, the answer stays unverified.
    pub(super) async fn carry(
        &self,
        request: Request,
        generator: &mut dyn Generator,
    ) -> Result<Option<Served>, InferError> {
        let (listener, mut news) = mpsc::unbounded_channel();
        let mut driver = Driver::new(self, request, listener);
        // Later attempts have had their turn.
        let mut turn = Some(self.admission.turn.lock().await);
        let (mut event, mut is_cancelled) = (Some(Event::Tick), false);
        loop {
            let room = self.room.notified();
            let mut output = None;
            for action in event.take().map(|event| driver.handle(event)).unwrap_or_default() {
                match action {
                    Action::Pick(request) => output = driver.attempt(request).output(),
                    Action::Release(_, count) => {
                        generator.release(count as usize, driver.draft.lock().entry.as_ref());
                    }
                    Action::Rewind(count) => {
                        driver.input.truncate(1 + count as usize);
                        generator.rewind(count as usize);
                    }
                    Action::Done(Ok(())) => return Ok(driver.served.take()),
                    Action::Done(Err(InferError::Cancelled)) if driver.served.is_some() => {
                        return Ok(driver.served.take());
                    }
                    Action::Done(Err(why)) => return Err(why),
                    action => driver.act(action),
                }
            }
            turn.take_if(|_| !driver.attempts.is_empty());
            if let Some(output) = output {
                let row = generator.pick(output).await;
                event = Some(Event::Picked { is_last: row.is_none() });
                driver.input.extend(row);
                continue;
            }
            let alarm = driver.session.next_alarm_ms().map(|at_ms| self.instant(at_ms));
            event = tokio::select! {
                biased;
                () = generator.cancelled(), if !is_cancelled => {
                    is_cancelled = true;
                    Some(Event::Cancelled)
                }
                Some(news) = news.recv() => driver.hear(news),
                () = room, if driver.session.wants_room() => Some(Event::Tick),
                () = sleep_until(alarm.unwrap_or(self.started)), if alarm.is_some() => Some(Event::Tick),
            };
        }
    }
}

struct Driver<'a> {
    gateway: &'a Gateway,
    session: Session,
    user: Option<UserId>,
    steps: Steps,
    /// The prompt, and then a row for each token.
    input: Vec<Tensor>,
    listener: Listener,
    attempts: Vec<Attempt>,
    /// The serials of those that have ended.
    ended: Vec<(RequestId, u64)>,
    /// Those from which tokens were released.
    sources: Vec<RequestId>,
    draft: Arc<Mutex<Draft>>,
    served: Option<Served>,
    is_done: bool,
}

impl<'a> Driver<'a> {
    fn new(gateway: &'a Gateway, request: Request, listener: Listener) -> Self {
        let Request { user, cargo, steps, prompt, draft } = request;
        let cargo = Cargo { rows: prompt.rows() as u32, ..cargo };
        let session =
            Session::new(gateway.now_ms(), &gateway.state.lock().dispatcher, cargo, steps);
        let (attempts, ended, sources, served) = Default::default();
        Self {
            gateway,
            session,
            user,
            steps,
            input: vec![prompt],
            listener,
            attempts,
            ended,
            sources,
            draft,
            served,
            is_done: false,
        }
    }

    /// Gives the session an event, and does the part of each action that needs the gateway's state.
    fn handle(&mut self, event: Event) -> Vec<Action> {
        let (actions, audits) = self.gateway.decide_and_order(|state, now_ms| {
            self.session.handle(now_ms, &mut state.dispatcher, event);
            let actions: Vec<_> = std::iter::from_fn(|| self.session.poll()).collect();
            actions.iter().for_each(|action| self.record(state, now_ms, action));
            actions
        });
        // Ahead of the answer. A canary has none to wait for, so it would be opened sooner.
        audits.into_iter().for_each(start_now);
        actions
    }

    fn record(&mut self, state: &mut State, now_ms: u64, action: &Action) {
        match *action {
            Action::Open(departure) => {
                let contacts = state.presences.contacts(&departure);
                self.attempts.push(Attempt::new(departure, contacts, self.steps));
                state.flights.open(departure, self.listener.clone());
                state.counters.trips += 1;
            }
            Action::Send(request, _) => state.flights.note_step(now_ms, request),
            Action::Close(request) => state.flights.close(request),
            Action::Ended(request, serial) => {
                let attempt = self.attempt(request);
                state.counters.hops_served += attempt.departure.route.len() as u64;
                state.records.push(
                    (serial, now_ms),
                    attempt.transcript.take(),
                    self.listener.clone(),
                );
                self.ended.push((request, serial));
                self.link(state, now_ms, request);
            }
            Action::Release(request, _) if !self.sources.contains(&request) => {
                let departure = self.attempt(request).departure;
                self.enter(state, departure);
                self.link(state, now_ms, request);
            }
            Action::Done(_) => {
                self.is_done = true;
                self.served = self.close_answer(state, now_ms);
            }
            _ => {}
        }
    }

    /// Names an attempt's volunteers in the answer book.
    fn enter(&mut self, state: &State, Departure { request, route, exact, .. }: Departure) {
        let Some(user) = self.user else { return };
        let (members, book) = (&state.dispatcher.roster().members, &self.gateway.book);
        let names: Vec<_> = route.iter().filter_map(|id| Some(members.get(id)?.name)).collect();
        let draft = &mut *self.draft.lock();
        draft.is_unaudited |= names.len() < route.len();
        draft.is_coarse |= exact.iter().count() < route.len();
        match &draft.entry {
            Some(entry) => book.add_route(entry.stub.serial, &names),
            None => draft.entry = Some(book.open(user, &names)),
        }
        self.sources.push(request);
        let newcomers: Vec<_> = names.into_iter().filter(|it| !draft.names.contains(it)).collect();
        draft.names.extend(newcomers);
    }

    /// Links an attempt to the answer, once it has both ended and given to it.
    fn link(&mut self, state: &mut State, now_ms: u64, request: RequestId) {
        let draft = &mut *self.draft.lock();
        let entry = draft.entry.as_ref().filter(|_| self.sources.contains(&request));
        if let Some((entry, serial)) = entry.zip(self.serial_of(request)) {
            draft.is_unaudited |= !state.dispatcher.is_audited(now_ms, serial);
            draft.serials.push(serial);
            state.records.link(serial, entry.stub.serial, &self.gateway.book);
        }
    }

    fn close_answer(&self, state: &mut State, now_ms: u64) -> Option<Served> {
        let (draft, book) = (&mut *self.draft.lock(), &self.gateway.book);
        let dispatcher = &mut state.dispatcher;
        let still_audited =
            |it: &u64| *it < dispatcher.forgotten_below() || dispatcher.is_audited(now_ms, *it);
        draft.is_unaudited |= !draft.serials.iter().all(still_audited);
        draft.is_uncovered |= !self.sources.is_empty() && !self.session.is_covered();
        if draft.others > 0 {
            draft.others -= 1;
            return draft.served();
        }
        let served = draft.served()?;
        book.close(served.entry.stub.serial, served.audited);
        if !draft.is_uncovered {
            state.records.close(served.entry.stub.serial, draft.serials.clone(), book);
        }
        Some(served)
    }

    /// Does the part of an action that needs links.
    fn act(&mut self, action: Action) {
        let gateway = self.gateway;
        match action {
            Action::Send(request, rows) => {
                let input = Tensor::join(&self.input, rows.start as usize..rows.end as usize);
                let input = input.expect("a generator gives rows like those of the prompt");
                let issued = (gateway.index, gateway.started_ms + gateway.now_ms());
                if !self.attempt(request).send(&gateway.node.pool, issued, input) {
                    let failed = Event::Failed(request, Some(hearthmesh_protocol::Stage::FIRST));
                    _ = self.listener.send(News::Event(failed));
                }
            }
            Action::Ping(route, limit) => gateway.ping(&route, limit),
            Action::Trace(departure, rows, limit) => {
                tokio::spawn(gateway.handle().trace(departure, rows, limit));
            }
            Action::Close(request) => {
                self.attempt(request).close();
                if self.steps == Steps::Many {
                    gateway.room.notify_waiters();
                }
            }
            _ => {}
        }
    }

    fn hear(&mut self, news: News) -> Option<Event> {
        let gateway = self.gateway;
        match news {
            News::Event(event) => Some(event),
            News::Returned(from, returned) => {
                self.attempt(returned.request).take_return(&gateway.node.pool, from, returned)
            }
            News::Failed(request, stage, Failure::BadReceipt) => {
                Some(Event::Failed(request, stage.previous()))
            }
            // The cause lies with it or with its input, and never with the stage after it.
            News::Failed(request, stage, Failure::Unable) => {
                Some(Event::Failed(request, stage.previous().or(Some(stage))))
            }
            News::Failed(request, stage, Failure::NextUnreachable) => {
                let route = self.attempt(request).departure.route;
                gateway.ping(&route, self.session.ping_timeout());
                Some(Event::Failed(request, Some(stage)))
            }
        }
    }

    fn attempt(&mut self, request: RequestId) -> &mut Attempt {
        let attempt = self.attempts.iter_mut().rfind(|attempt| attempt.request() == request);
        attempt.expect("a session hears only of its own attempts")
    }

    fn serial_of(&self, request: RequestId) -> Option<u64> {
        self.ended.iter().find(|(ended, _)| *ended == request).map(|(_, serial)| *serial)
    }
}

impl Drop for Driver<'_> {
    fn drop(&mut self) {
        if self.is_done {
            return;
        }
        self.attempts.iter_mut().for_each(Attempt::close);
        self.gateway.decide(|state, now_ms| {
            self.session.abandon(now_ms, &mut state.dispatcher);
            self.attempts.iter().for_each(|attempt| state.flights.close(attempt.request()));
        });
        if let Some(entry) = &self.draft.lock().entry {
            self.gateway.book.close(entry.stub.serial, false);
        }
    }
}
