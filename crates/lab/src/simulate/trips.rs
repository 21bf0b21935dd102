//! A gateway's requests: each is a [`Session`], driven as a real gateway drives it.
//!
//! Invariant: every user's request is answered, fails or is sent again, exactly once.

use std::{collections::VecDeque, time::Duration};

use hearthmesh_dispatch::{
    Action, Cargo, Departure, Event as News, Session, SessionError, Steps, canary::Shape,
};
use hearthmesh_model::STAGES_MAX;
use hearthmesh_protocol::{RequestId, Route, Stage, StageSet};

use super::{
    agenda::MS,
    career,
    gateways::Gateway,
    scores::Alteration,
    world::{Chore, Event, GatewayId, World},
};
use crate::arrivals::{Arrival, InputPlan};

/// A user's request, or a canary.
#[derive(Clone, Debug)]
pub struct Job {
    pub due_us: u64,
    pub input: InputPlan,
    /// The tokens after which its user hangs up.
    pub cancel_after: Option<usize>,
    /// Its number at the injector, which counts users' requests from 1.
    pub arrival: u64,
    pub cargo: Cargo,
}

/// A job at its gateway.
pub struct Request {
    pub job: Job,
    pub session: Session,
    attempts: Vec<RequestId>,
    /// The serials of its ended attempts from which tokens were released.
    serials: Vec<u64>,
    /// The serial of its latest attempt to end.
    ended: u64,
    picked: usize,
    released: usize,
    /// When a token was last released, or else when it was due.
    heard_us: u64,
    /// When a tick is planned.
    alarm_ms: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct TripId {
    pub gateway: GatewayId,
    pub request: RequestId,
    /// Where the step begins in the attempt's input, and its length.
    pub first_row: u32,
    pub rows: u32,
}

/// One attempt.
pub struct Trip {
    /// Its `input` has all the rows that the attempt will have if nothing goes wrong.
    pub job: Job,
    pub request: RequestId,
    pub route: Route,
    /// The stages that are asked for `exact`.
    pub exact: StageSet,
    /// The number of its [`Request`] at the gateway.
    pub number: u64,
    /// When its latest step left.
    pub sent_us: u64,
    /// The rows that it began with, and those that have left.
    pub prompt_rows: u32,
    pub sent_rows: u32,
    has_released: bool,
    /// For each stage that ran: how many hops its volunteer had served before.
    pub hop_numbers: [u32; STAGES_MAX],
    /// And how many it had begun for this gateway, at the latest step.
    pub stepped_at: [u32; STAGES_MAX],
    /// How many stages came back signed.
    pub ran: u8,
    /// The position of the stage that it will never get past.
    pub lost_at: Option<u8>,
    /// When each stage passes its latest step on, as far as that is known.
    pub passed_on_us: Vec<u64>,
    /// Whether the gateway will yet hear of it.
    is_out: bool,
    /// Whether a user has its answer, and would be told that it is audited.
    pub is_vouched_for: bool,
    /// In order of stage.
    pub alterations: Vec<Alteration>,
}

/// The trips that a gateway remembers, by serial.
#[derive(Default)]
pub struct Trips {
    first: u64,
    kept: VecDeque<Trip>,
}

impl Job {
    pub fn of(arrival: &Arrival, due_us: u64) -> Self {
        Self {
            due_us,
            input: arrival.input,
            cancel_after: arrival.cancel_after,
            arrival: 0,
            cargo: Cargo {
                user: Some(arrival.user.into()),
                exact: arrival.exact,
                ..Cargo::default()
            },
        }
    }
}

impl Trip {
    /// Whether the stage at `position` is asked for `exact`.
    pub fn is_exact(&self, position: usize) -> bool {
        Stage::at(position).is_some_and(|stage| self.exact.contains(stage))
    }
}

impl Trips {
    pub fn get_mut(&mut self, serial: u64) -> Option<&mut Trip> {
        self.kept.get_mut(serial.checked_sub(self.first)? as usize)
    }

    pub fn since(&mut self, serial: u64) -> impl Iterator<Item = &mut Trip> {
        let skipped = (serial.saturating_sub(self.first) as usize).min(self.kept.len());
        self.kept.range_mut(skipped..)
    }

    pub fn forget_below(&mut self, serial: u64) {
        self.kept.drain(..(serial - self.first) as usize);
        self.first = serial;
    }
}

impl Gateway {
    /// Drops a request, and those of its attempts of which nothing more will be heard.
    pub fn forget(&mut self, number: u64) -> Job {
        let request = self.requests.remove(&number).expect("a request is forgotten once");
        for name in request.attempts {
            if self.open.get(&name).is_some_and(|trip| !trip.is_out || trip.lost_at.is_some()) {
                self.open.remove(&name);
            }
        }
        request.job
    }
}

impl World<'_> {
    pub fn steps(&self) -> Steps {
        if self.scenario.pool.model.is_some() { Steps::Many } else { Steps::One }
    }

    /// Puts a job in line, behind those that wait for their first route.
    pub fn start_request(&mut self, index: usize, job: Job) {
        let steps = self.steps();
        let (gateway, number) = (&mut self.gateways[index], self.agenda.fresh_number());
        let cargo =
            Cargo { rows: job.input.rows as u32, streams: steps == Steps::Many, ..job.cargo };
        let session = Session::new(self.agenda.now_ms(), &gateway.dispatcher, cargo, steps);
        let request = Request {
            heard_us: job.due_us,
            job,
            session,
            attempts: Vec::new(),
            serials: Vec::new(),
            ended: 0,
            picked: 0,
            released: 0,
            alarm_ms: None,
        };
        gateway.requests.insert(number, request);
        gateway.line.push_back(number);
        if gateway.line.len() == 1 {
            self.move_line(index);
        }
    }

    /// Some volunteer may have room.
    pub fn offer_room(&mut self, index: usize) {
        for number in std::mem::take(&mut self.gateways[index].wanting_room) {
            self.drive(index, number, News::Tick);
        }
        self.move_line(index);
    }

    fn move_line(&mut self, index: usize) {
        while let Some(&number) = self.gateways[index].line.front() {
            self.drive(index, number, News::Tick);
            let gateway = &mut self.gateways[index];
            if gateway.requests.get(&number).is_some_and(|request| request.attempts.is_empty()) {
                return;
            }
            gateway.line.pop_front();
        }
    }

    /// A tick that was planned for now.
    pub fn ring(&mut self, index: usize, number: u64) {
        let (request, now_ms) =
            (self.gateways[index].requests.get_mut(&number), self.agenda.now_ms());
        if request.is_some_and(|it| it.alarm_ms.take_if(|at_ms| *at_ms <= now_ms).is_some()) {
            self.drive(index, number, News::Tick);
        }
    }

    /// Volunteers' word of an attempt reaches its gateway.
    pub fn hear(&mut self, index: usize, request: RequestId, news: News) {
        let gateway = &mut self.gateways[index];
        let Some(trip) = gateway.open.get_mut(&request) else { return };
        (trip.is_out, trip.ran) = match news {
            News::Returned(_) => {
                gateway.dispatcher.handle_passage(self.agenda.now_ms(), trip.sent_us / MS);
                (false, trip.route.len() as u8)
            }
            News::NotFinite(_, ran) => (false, ran as u8),
            _ => (trip.is_out && matches!(news, News::Stranded(_)), trip.ran),
        };
        let number = trip.number;
        if !trip.is_out && !gateway.requests.contains_key(&number) {
            gateway.open.remove(&request);
        }
        self.drive(index, number, news);
    }

    /// Gives a session an event, and does all that follows from it.
    pub fn drive(&mut self, index: usize, number: u64, news: News) {
        let (gateway, now_ms) = (&mut self.gateways[index], self.agenda.now_ms());
        let Some(request) = gateway.requests.get_mut(&number) else { return };
        request.session.handle(now_ms, &mut gateway.dispatcher, news);
        while let Some(request) = self.gateways[index].requests.get_mut(&number) {
            if let Some(action) = request.session.poll() {
                self.act(index, number, action);
                continue;
            }
            let waits = request.session.wants_room() && !request.attempts.is_empty();
            let alarm_ms = request.session.next_alarm_ms();
            if let Some(at_ms) = alarm_ms.filter(|at| request.alarm_ms.is_none_or(|it| *at < it)) {
                request.alarm_ms = Some(at_ms);
                self.plan(index, at_ms * MS, Chore::Alarm(number));
            }
            return self.gateways[index].wanting_room.extend(waits.then_some(number));
        }
    }

    fn act(&mut self, index: usize, number: u64, action: Action) {
        let (gateway, now_us) = (&mut self.gateways[index], self.agenda.now_us());
        let request = gateway.requests.get_mut(&number).expect("it has just been polled");
        match action {
            Action::Open(Departure { request: name, route, exact, .. }) => {
                request.attempts.push(name);
                let mut job = request.job.clone();
                let prompt_rows = (job.input.rows + request.picked) as u32;
                job.input.rows += job.cancel_after.unwrap_or(job.input.output) - 1;
                let trip = Trip {
                    job,
                    prompt_rows,
                    sent_rows: 0,
                    has_released: false,
                    request: name,
                    route,
                    exact,
                    number,
                    sent_us: now_us,
                    hop_numbers: [u32::MAX; STAGES_MAX],
                    stepped_at: [0; STAGES_MAX],
                    ran: 0,
                    lost_at: None,
                    passed_on_us: Vec::new(),
                    is_out: true,
                    is_vouched_for: false,
                    alterations: Vec::new(),
                };
                gateway.open.insert(name, trip);
                self.scorecard.trips += 1;
            }
            Action::Send(request, step) => {
                let trip = gateway.open.get_mut(&request).expect("it is open");
                (trip.sent_us, trip.sent_rows, trip.is_out) = (now_us, step.end, true);
                trip.passed_on_us.clear();
                let (first_row, rows, route) = (step.start, step.len() as u32, trip.route);
                let id = TripId { gateway: gateway.id, request, first_row, rows };
                self.set_out(id, route);
            }
            Action::Ping(route, limit) => {
                for id in route.into_iter().filter(|id| !self.volunteers[*id].answers()) {
                    self.agenda.after(limit.as_micros() as u64, Event::Notice(id));
                }
            }
            Action::Trace(Departure { request, route, .. }, ..) => {
                let passed_on_us = gateway.open[&request].passed_on_us.iter();
                let passed_on = StageSet::first(passed_on_us.filter(|us| **us <= now_us).count());
                gateway.dispatcher.handle_trace(now_us / MS, route, passed_on);
            }
            Action::Pick(_) => {
                request.picked += 1;
                let picked = News::Picked { is_last: request.picked == request.job.input.output };
                request.session.handle(now_us / MS, &mut gateway.dispatcher, picked);
            }
            Action::Ended(name, serial) => {
                let mut trip = gateway.open.remove(&name).expect("an attempt ends once");
                trip.passed_on_us = Vec::new();
                if !gateway.dispatcher.is_audited(now_us / MS, serial) {
                    career::write_off(&mut self.careers, &self.volunteers, &trip);
                }
                request.serials.extend(trip.has_released.then_some(serial));
                request.ended = serial;
                gateway.trips.kept.push_back(trip);
            }
            Action::Release(name, count) => self.release(index, number, name, count as usize),
            Action::Done(result) => {
                if result == Err(SessionError::Cancelled) {
                    self.answer(index, number);
                }
                let job = self.gateways[index].forget(number);
                if result.is_err_and(|why| why != SessionError::Cancelled) {
                    self.gateways[index].injector.handle_end(job.arrival, None);
                    self.fail(&job);
                }
            }
            Action::Rewind(count) => request.picked = count as usize,
            Action::Close(name) => {
                career::note_end(&mut self.careers, &self.volunteers, &gateway.open[&name], now_us);
            }
        }
    }

    /// The first `count` tokens reach the user, the newest from the attempt `name`.
    fn release(&mut self, index: usize, number: u64, name: RequestId, count: usize) {
        let (gateway, now_us) = (&mut self.gateways[index], self.agenda.now_us());
        let request = gateway.requests.get_mut(&number).expect("it has just been polled");
        match gateway.open.get_mut(&name) {
            Some(trip) => trip.has_released = true,
            None if request.serials.contains(&request.ended) => {}
            None => request.serials.push(request.ended),
        }
        if !request.job.cargo.canary {
            self.scorecard.handle_tokens(request.released..count, now_us - request.heard_us);
        }
        (request.released, request.heard_us) = (count, now_us);
        if count == request.job.input.output {
            self.answer(index, number);
        } else if request.job.cancel_after.is_some_and(|after| count >= after) {
            request.session.handle(now_us / MS, &mut gateway.dispatcher, News::Cancelled);
        }
    }

    /// A user has all of an answer, or all that it wanted.
    fn answer(&mut self, index: usize, number: u64) {
        let (gateway, now_us) = (&mut self.gateways[index], self.agenda.now_us());
        let Request { job, session, serials, released, .. } = &gateway.requests[&number];
        if job.cargo.canary {
            return;
        }
        let is_audited = |serial: &u64| gateway.dispatcher.is_audited(now_us / MS, *serial);
        let audited = session.is_covered() && serials.iter().all(is_audited);
        let calm = gateway.calm_from_us <= job.due_us;
        self.scorecard.handle_answer(now_us, job, *released, audited, calm);
        for serial in serials {
            let Some(trip) = gateway.trips.get_mut(*serial) else { continue };
            trip.is_vouched_for = audited;
            career::note_answer(&mut self.careers, &self.volunteers, trip);
            for altered in &trip.alterations {
                self.careers[altered.career].handle_answer(trip, audited);
            }
        }
        gateway.injector.handle_end(
            job.arrival,
            Some(Shape {
                prompt: job.input.rows as u32,
                answer: *released as u32,
                hung_up: job.cancel_after.map(|_| Duration::ZERO),
                exact: job.cargo.exact,
                streams: job.cargo.streams,
                ..Shape::default()
            }),
        );
    }

    pub fn fail(&mut self, job: &Job) {
        if !job.cargo.canary {
            self.scorecard.handle_failure(job.due_us);
        }
    }
}
