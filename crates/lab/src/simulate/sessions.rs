//! A gateway's requests: each is a [`Session`], driven as a real gateway drives it.
//!
//! Invariant: every user's request is answered, fails or is sent again, exactly once.

use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use hearthmesh_dispatch::{
    Action, Departure, Dispatcher, Event as News, Log, Payload, Session, SessionError, Steps,
};
use hearthmesh_protocol::{RequestId, StageSet};
use rustc_hash::FxHashMap;

use super::{
    attempt::{Attempt, Job},
    events::{Event, GatewayId, MS, SECOND, Step, Task},
    hops::Journey,
    pool::Pool,
};
use crate::{
    arrivals::InputPlan,
    lines::{Trip, Waits},
    rules::GIVE_UP_S,
};

const PATIENCE_US: u64 = GIVE_UP_S as u64 * SECOND;

pub struct Sessions {
    pub id: GatewayId,
    pub dispatcher: Dispatcher,
    /// Attempts that have not ended, and those that have, by serial.
    pub open: FxHashMap<RequestId, Attempt>,
    pub ended: Log<Attempt>,
    /// Promise 2 counts its requests from this time on. An election does not interrupt that.
    pub counted_from_us: u64,
    /// Its answers are to be audited from this time on.
    pub calm_from_us: u64,
    /// Those under way, by their numbers.
    requests: FxHashMap<u64, Request>,
    started: u64,
    /// Those that have yet to get a route, oldest first, and any others that wait for room.
    queue: VecDeque<u64>,
    wanting_room: BTreeSet<u64>,
}

struct Request {
    job: Job,
    /// Its input, or a canary's in its place.
    sent: InputPlan,
    session: Session,
    attempts: Vec<Sent>,
    picked: usize,
    released: usize,
    /// When a token was last released, or else when it was due.
    heard_us: u64,
    /// How long its user has waited for those.
    waits: Waits,
    /// When that user gives up, unless a token comes first.
    given_up_us: u64,
    is_answered: bool,
    /// When a tick is planned.
    alarm_ms: Option<u64>,
}

/// One of a request's attempts.
struct Sent {
    name: RequestId,
    /// Once it has ended.
    serial: Option<u64>,
    has_released: bool,
}

impl Sessions {
    pub fn new(id: GatewayId, dispatcher: Dispatcher) -> Self {
        Self {
            id,
            dispatcher,
            open: FxHashMap::default(),
            ended: Log::default(),
            counted_from_us: 0,
            calm_from_us: 0,
            requests: FxHashMap::default(),
            started: 0,
            queue: VecDeque::new(),
            wanting_room: BTreeSet::new(),
        }
    }

    /// Queues a job behind those that wait for their first route.
    pub fn start(&mut self, pool: &mut Pool, job: Job, sent: InputPlan) {
        let (steps, rows) = (pool.steps(), job.input.rows as u32);
        let payload = Payload { rows, streams: steps == Steps::Many, ..job.payload };
        let request = Request {
            job,
            sent,
            session: Session::new(pool.events.now_ms(), &self.dispatcher, payload, steps),
            attempts: Vec::new(),
            picked: 0,
            released: 0,
            heard_us: job.due_us,
            waits: Waits::default(),
            given_up_us: pool.events.now_us + PATIENCE_US,
            is_answered: false,
            alarm_ms: None,
        };
        self.started += 1;
        self.requests.insert(self.started, request);
        self.queue.push_back(self.started);
        if self.queue.len() == 1 {
            self.move_queue(pool);
        }
    }

    /// Some volunteer may have room.
    pub fn offer_room(&mut self, pool: &mut Pool) {
        for number in std::mem::take(&mut self.wanting_room) {
            self.drive(pool, number, News::Tick);
        }
        self.move_queue(pool);
    }

    fn move_queue(&mut self, pool: &mut Pool) {
        while let Some(&number) = self.queue.front() {
            self.drive(pool, number, News::Tick);
            if self.requests.get(&number).is_some_and(|request| request.attempts.is_empty()) {
                return;
            }
            self.queue.pop_front();
        }
    }

    pub fn handle_alarm(&mut self, pool: &mut Pool, number: u64) {
        let (request, now_ms) = (self.requests.get_mut(&number), pool.events.now_ms());
        if request.is_some_and(|it| it.alarm_ms.take_if(|at_ms| *at_ms <= now_ms).is_some()) {
            self.drive(pool, number, News::Tick);
        }
    }

    pub fn handle_hop(&mut self, pool: &mut Pool, step: Step, position: usize) {
        let Some(attempt) = self.open.get_mut(&step.request) else { return };
        let counts = self.counted_from_us <= pool.events.now_us;
        let mut journey = Journey { pool, gateway: self.id, attempt, step };
        journey.arrive(position, &mut self.dispatcher, counts);
        self.drop_if_over(step.request);
    }

    /// Volunteers' word of an attempt has come.
    pub fn hear(&mut self, pool: &mut Pool, name: RequestId, news: News) {
        let Some(attempt) = self.open.get_mut(&name) else { return };
        attempt.is_out &= matches!(news, News::Stranded(_));
        if let News::NotFinite(_, ran) = news {
            attempt.ran = ran;
        } else if let News::Returned(_) = news {
            attempt.ran = attempt.route.len();
            self.dispatcher.handle_passage(pool.events.now_ms(), attempt.sent_us / MS);
        }
        let number = attempt.session;
        self.drop_if_over(name);
        self.drive(pool, number, news);
    }

    /// Gives a session an event, and does all that follows from it.
    pub fn drive(&mut self, pool: &mut Pool, number: u64, news: News) {
        let Some(request) = self.requests.get_mut(&number) else { return };
        request.session.handle(pool.events.now_ms(), &mut self.dispatcher, news);
        while let Some(request) = self.requests.get_mut(&number) {
            if let Some(action) = request.session.poll() {
                self.act(pool, number, action);
                continue;
            }
            let alarm_ms = request.session.next_alarm_ms();
            if let Some(at_ms) = alarm_ms.filter(|at| request.alarm_ms.is_none_or(|it| *at < it)) {
                request.alarm_ms = Some(at_ms);
                pool.events.plan(self.id, at_ms * MS, Task::Alarm(number));
            }
            let waits = request.session.wants_room() && !request.attempts.is_empty();
            return self.wanting_room.extend(waits.then_some(number));
        }
    }

    /// Gives up every request, and returns their jobs, oldest first.
    pub fn abandon(&mut self) -> Vec<Job> {
        let numbers: BTreeSet<_> = self.requests.keys().copied().collect();
        let abandon = |number| {
            let request = self.requests.get_mut(&number).expect("it was just listed");
            request.session.abandon(&mut self.dispatcher);
            self.forget(number)
        };
        numbers.into_iter().map(abandon).collect()
    }

    fn act(&mut self, pool: &mut Pool, number: u64, action: Action) {
        let (now_us, now_ms) = (pool.events.now_us, pool.events.now_ms());
        let request = self.requests.get_mut(&number).expect("it has just been polled");
        match action {
            Action::Open(Departure { request: name, route, exact, .. }) => {
                request.attempts.push(Sent { name, serial: None, has_released: false });
                let mut job = Job { input: request.sent, ..request.job };
                let attempt = self.open.entry(name).or_default();
                attempt.prompt_rows = (job.input.rows + request.picked) as u32;
                job.input.rows += job.cancel_after.unwrap_or(job.input.output) - 1;
                (attempt.request, attempt.route, attempt.exact) = (name, route, exact);
                (attempt.job, attempt.session) = (job, number);
                let cell = pool.cell_of(self.id);
                pool.scorecard.attempts[cell.index()] += 1;
            }
            Action::Send(request, rows) => {
                let attempt = self.open.get_mut(&request).expect("it is open");
                (attempt.sent_us, attempt.sent_rows, attempt.is_out) = (now_us, rows.end, true);
                attempt.passed_on_us.clear();
                let step = Step { request, first_row: rows.start, rows: rows.len() as u32 };
                Journey { pool, gateway: self.id, attempt, step }.go_on(0, now_us);
            }
            Action::Ping(route, limit) => {
                for id in route {
                    let volunteer = &pool.volunteers[id];
                    if volunteer.answers() {
                        let round_trip = Duration::from_micros(2 * volunteer.delay_us);
                        self.dispatcher.handle_round_trip(id, round_trip);
                    } else {
                        pool.events.after(limit.as_micros() as u64, Event::Notice(id));
                    }
                }
            }
            Action::Trace(Departure { request, route, .. }, ..) => {
                let passed_on = self.open[&request].passed_on_us.iter().filter(|us| **us <= now_us);
                self.dispatcher.handle_trace(now_ms, route, StageSet::first(passed_on.count()));
            }
            Action::Pick(name) => {
                pool.cheaters.handle_use(&self.open[&name]);
                request.picked += 1;
                let picked = News::Picked { is_last: request.picked == request.job.input.output };
                request.session.handle(now_ms, &mut self.dispatcher, picked);
            }
            Action::Rewind(count) => request.picked = count as usize,
            Action::Release(..) if now_us > request.given_up_us => {
                request.session.handle(now_ms, &mut self.dispatcher, News::Cancelled);
            }
            Action::Release(name, count) => {
                let (job, count) = (&request.job, count as usize);
                let (waits, waited_ms) =
                    (&mut request.waits, (now_us - request.heard_us) as f64 / MS as f64);
                match request.released {
                    0 => waits.first_token_ms = waited_ms,
                    _ => waits.gap_ms = waits.gap_ms.max(waited_ms),
                }
                request.given_up_us = now_us + PATIENCE_US;
                pool.scorecard.handle_tokens(request.released..count, now_us - request.heard_us);
                (request.released, request.heard_us) = (count, now_us);
                request.attempts.iter_mut().for_each(|it| it.has_released |= it.name == name);
                if count == job.input.output {
                    self.answer(pool, number);
                } else if job.cancel_after.is_some_and(|after| count >= after) {
                    request.session.handle(now_ms, &mut self.dispatcher, News::Cancelled);
                }
            }
            Action::Close(name) => {
                pool.cheaters.amend(&self.open[&name], |(ended_us, _)| *ended_us = now_us)
            }
            Action::Ended(name, serial) => {
                let attempt = self.open.remove(&name).expect("an attempt ends once");
                pool.cheaters.handle_use(&attempt);
                if !self.dispatcher.is_audited(now_ms, serial) {
                    pool.cheaters.write_off(&attempt);
                }
                let own = request.attempts.iter_mut().find(|it| it.name == name);
                own.expect("it is this request's").serial = Some(serial);
                self.ended.push(Attempt { passed_on_us: Vec::new(), ..attempt });
            }
            Action::Done(result) => {
                let has_enough =
                    request.job.cancel_after.is_some_and(|after| request.released >= after);
                if result == Err(SessionError::Cancelled) && has_enough {
                    self.answer(pool, number);
                }
                let Request { job, is_answered, released, .. } = &self.requests[&number];
                pool.end_request(job, is_answered.then_some(*released));
                self.forget(number);
            }
        }
    }

    /// A user has all of an answer, or all that it wanted.
    fn answer(&mut self, pool: &mut Pool, number: u64) {
        let request = self.requests.get_mut(&number).expect("it is under way");
        request.is_answered = true;
        let Request { job, session, attempts, released, waits, .. } = &*request;
        let serials = attempts.iter().filter(|it| it.has_released).filter_map(|it| it.serial);
        let is_audited = |serial| self.dispatcher.is_audited(pool.events.now_ms(), serial);
        let audited = session.is_covered() && serials.clone().all(is_audited);
        let calm = self.calm_from_us <= job.due_us;
        pool.scorecard.handle_answer(pool.events.now_us, job, *released, audited, calm);
        if let Some(attempt) = serials.clone().next().and_then(|serial| self.ended.get_mut(serial))
        {
            let route = attempt.route.iter().map(|id| pool.volunteers[*id].machine);
            let (gateway, rows, exact) = (self.id.index.into(), job.input.rows, job.payload.exact);
            let alone = pool.lines.alone(Trip { gateway, route, rows, exact });
            attempt.is_on_time = audited && waits.are_on_time(alone);
            pool.scorecard.on_time += u64::from(attempt.is_on_time);
        }
        // The gateway computed the answer whose place a canary took.
        for serial in serials.filter(|_| !job.payload.canary) {
            let Some(attempt) = self.ended.get_mut(serial) else { continue };
            attempt.is_vouched_for = audited;
            pool.cheaters.handle_answer(attempt, audited);
        }
    }

    fn forget(&mut self, number: u64) -> Job {
        let request = self.requests.remove(&number).expect("a request is forgotten once");
        request.attempts.iter().for_each(|it| self.drop_if_over(it.name));
        request.job
    }

    /// An attempt that never ends goes once its request has, and nothing more will be heard of it.
    fn drop_if_over(&mut self, name: RequestId) {
        let is_over = |it: &Attempt| {
            (!it.is_out || it.lost_at.is_some()) && !self.requests.contains_key(&it.session)
        };
        if self.open.get(&name).is_some_and(is_over) {
            self.open.remove(&name);
        }
    }
}
