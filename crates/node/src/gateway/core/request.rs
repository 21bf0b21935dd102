//! Carries one input through the pool, on as many trips as it takes. Users' requests and canaries
//! both go through [`Gateway::carry`], and nothing that it sends depends on which it is.

use std::{
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use hearthmesh_dispatch::{Cargo, Departure, NoRoute, Release};
use hearthmesh_model::Tensor;
use hearthmesh_protocol::{
    Digest, Route, SealKey, Stage, Ticket, VolunteerId, encode,
    message::{Failure, Job, Return, ToVolunteer},
};
use hearthmesh_transport::Link;
use tokio::{
    sync::{Mutex, mpsc},
    time::{Instant, timeout_at},
};

use super::{
    Gateway, State,
    patience::Waits,
    records::{Listener, News},
    start_now,
};
use crate::{gateway::api::InferError, http::KEPT_OPEN_MAX};

const TRIPS_MAX: usize = 12;
/// One more takes the place of the oldest, which a volunteer has most likely dropped.
const TRIPS_OUT_MAX: usize = 3;
/// How often a request with a late trip looks whether that holds others up.
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// Longer than it takes to give up on a gateway, an auditor or a leader, so that what is still
/// congested after it is overloaded. Serving it unverified would only add to the load.
const CONGESTION_WAIT: Duration = Duration::from_secs(6);
/// Long enough for volunteers to dial a gateway that has just started.
const ROUTE_WAIT: Duration = Duration::from_secs(5);
/// Requests under way: room for a stall of a few seconds, and for each pipeline's long links.
const REQUESTS_MAX: usize = 2_048;
const REQUESTS_MAX_PER_PIPELINE: usize = 32;
const REQUEST_BYTES_MAX: usize = 1 << 30;

/// Bounds the requests under way, and keeps those that wait for a route in order.
#[derive(Default)]
pub(super) struct Admission {
    requests: AtomicUsize,
    bytes: AtomicUsize,
    turnstile: Mutex<()>,
}

pub(super) struct Admitted<'a> {
    admission: &'a Admission,
    bytes: usize,
}

impl Drop for Admitted<'_> {
    fn drop(&mut self) {
        self.admission.requests.fetch_sub(1, Relaxed);
        self.admission.bytes.fetch_sub(self.bytes, Relaxed);
    }
}

impl Gateway {
    pub(super) fn admit(&self, input: &Tensor) -> Result<Admitted<'_>, InferError> {
        let pipelines = self.state.lock().dispatcher.roster().pipelines();
        let admitted = Admitted { admission: &self.admission, bytes: input.bytes().len() };
        let requests = self.admission.requests.fetch_add(1, Relaxed);
        let bytes = self.admission.bytes.fetch_add(admitted.bytes, Relaxed);
        let fits =
            requests < KEPT_OPEN_MAX.min(REQUESTS_MAX + pipelines * REQUESTS_MAX_PER_PIPELINE);
        if fits && bytes < REQUEST_BYTES_MAX { Ok(admitted) } else { Err(InferError::Overloaded) }
    }

    /// Gives the trip that made it, and its output. If its first trip is a probe, an input
    /// `for_probe` takes the place of the other.
    pub(super) async fn carry(
        &self,
        input: &Tensor,
        digest: Option<Digest>,
        cargo: Cargo,
        for_probe: Option<(&Tensor, Digest)>,
    ) -> Result<(u64, Tensor), InferError> {
        let (listener, mut news) = mpsc::unbounded_channel();
        let waits = self.state.lock().patience.waits(input.rows() as u32);
        let deadline = Instant::now() + waits.deadline;
        let (trips, avoid, hedges) = Default::default();
        let mut request = Request {
            gateway: self,
            input,
            digest,
            for_probe,
            cargo: Cargo { rows: input.rows() as u32, ..cargo },
            listener,
            waits,
            trips,
            avoid,
            hedges,
        };
        loop {
            if request.wants_another_trip() {
                timeout_at(deadline, request.start_trip())
                    .await
                    .or(Err(InferError::Overloaded))??;
            }
            let Some(alarm) = request.next_alarm(deadline) else { return Err(InferError::Failed) };
            match timeout_at(alarm, news.recv()).await {
                Ok(Some((serial, news))) => {
                    if let Some(output) = request.hear(serial, news) {
                        return Ok((serial, output));
                    }
                }
                _ if alarm == deadline => return Err(InferError::Failed),
                _ => request.handle_alarm(),
            }
        }
    }
}

struct Request<'a> {
    gateway: &'a Gateway,
    input: &'a Tensor,
    digest: Option<Digest>,
    for_probe: Option<(&'a Tensor, Digest)>,
    cargo: Cargo,
    listener: Listener,
    waits: Waits,
    trips: Vec<Trip>,
    /// Those on routes that failed it.
    avoid: Vec<VolunteerId>,
    hedges: u32,
}

struct Trip {
    serial: u64,
    route: Route,
    ticket: Ticket,
    seal_keys: Vec<SealKey>,
    started: Instant,
    phase: Phase,
}

#[derive(PartialEq)]
enum Phase {
    Out,
    /// Out, and its volunteers have been pinged.
    Overdue,
    /// Out, but no longer waited for. It may still win.
    Late,
    /// Out, but through a volunteer that is gone.
    Stranded,
    /// Back, with its output held until a hop in escrow has passed.
    Held(Tensor),
    Over,
}

impl Request<'_> {
    fn wants_another_trip(&self) -> bool {
        let awaited =
            |trip: &Trip| matches!(trip.phase, Phase::Out | Phase::Overdue | Phase::Held(_));
        !self.trips.iter().any(awaited) && self.trips.len() < TRIPS_MAX
    }

    /// None if no trip is left to wait for.
    fn next_alarm(&self, deadline: Instant) -> Option<Instant> {
        let alarms = self.trips.iter().filter_map(|trip| match trip.phase {
            Phase::Late => Some(Instant::now() + LOOK_EVERY),
            Phase::Held(_) => Some(deadline),
            _ => self.worry_at(trip),
        });
        alarms.min().map(|alarm| alarm.min(deadline))
    }

    fn worry_at(&self, trip: &Trip) -> Option<Instant> {
        match trip.phase {
            Phase::Out => Some(trip.started + self.waits.overdue),
            // Each hedge waits longer, so that hedging cannot feed an overload.
            Phase::Overdue => Some(trip.started + self.waits.hedge * (self.hedges + 1)),
            _ => None,
        }
    }

    fn handle_alarm(&mut self) {
        let worry_at = self.trips.last().and_then(|trip| self.worry_at(trip));
        if worry_at.is_some_and(|at| at <= Instant::now()) {
            self.worry();
        }
        if self.gateway.state.lock().dispatcher.is_short_of_room() {
            self.give_up_all_but(0);
        }
    }

    /// The newest trip has taken too long.
    fn worry(&mut self) {
        let Some(trip) = self.trips.last_mut() else { return };
        if trip.phase == Phase::Out {
            trip.phase = Phase::Overdue;
            self.gateway.ping(&trip.route, self.waits.ping);
        } else if trip.phase == Phase::Overdue {
            trip.phase = Phase::Late;
            let (name, limit) = ((trip.serial, trip.ticket.request), self.waits.trace());
            tokio::spawn(self.gateway.handle().trace(name, trip.route, limit));
            self.avoid.extend(trip.route);
            self.hedges += 1;
            self.give_up_all_but(TRIPS_OUT_MAX - 1);
        }
    }

    /// Of the trips that are out but not waited for, keeps the `newest`. Each holds up the
    /// settlement of all later trips through its volunteers.
    fn give_up_all_but(&mut self, newest: usize) {
        let lingers = |trip: &&mut Trip| matches!(trip.phase, Phase::Late | Phase::Stranded);
        for trip in self.trips.iter_mut().rev().filter(lingers).skip(newest) {
            trip.phase = Phase::Over;
            self.gateway.decide(|state, now_ms| state.dispatcher.abandon(now_ms, trip.serial));
        }
    }

    async fn start_trip(&mut self) -> Result<(), InferError> {
        let (gateway, asked) = (self.gateway, Instant::now());
        // A retry has had its turn, and those in line may be waiting for its lost trip to settle.
        let turn = match self.trips.is_empty() {
            true => Some(gateway.admission.turnstile.lock().await),
            false => None,
        };
        let (trip, first) = loop {
            let room = gateway.room.notified();
            let wait = match gateway.decide(|state, now_ms| self.depart(state, now_ms)) {
                Ok(departed) => break departed,
                Err(NoRoute::Congested) if asked.elapsed() < CONGESTION_WAIT => {
                    self.give_up_all_but(0);
                    CONGESTION_WAIT
                }
                Err(NoRoute::Unserved(_)) if asked.elapsed() < ROUTE_WAIT => ROUTE_WAIT,
                // A trip that is still out may yet come back.
                Err(_) if self.trips.iter().any(|trip| trip.phase == Phase::Late) => return Ok(()),
                Err(NoRoute::Congested) => return Err(InferError::Overloaded),
                Err(NoRoute::Unserved(_)) => return Err(InferError::NoRoute),
            };
            _ = timeout_at(asked + wait, room).await;
        };
        drop(turn);

        let (serial, ticket) = (trip.serial, trip.ticket.clone().seal(&trip.seal_keys));
        let job = Job { ticket, receipts: Vec::new(), input: self.input.clone() };
        self.trips.push(trip);
        if first.send(encode(&ToVolunteer::Job(job.into()))).is_err() {
            _ = self.listener.send((serial, News::Failed(Stage::FIRST, Failure::Unable)));
        }
        Ok(())
    }

    fn depart(&mut self, state: &mut State, now_ms: u64) -> Result<(Trip, Link), NoRoute> {
        let departure = state.dispatcher.start(now_ms, &mut self.cargo, &self.avoid)?;
        let Departure { serial, route, is_probe, .. } = departure;
        if let Some((input, digest)) = self.for_probe.filter(|_| is_probe) {
            (self.input, self.digest) = (input, Some(digest));
        }
        let contacts = state.presences.contacts(&route);
        let (first, seal_keys) = (
            contacts[0].link.clone(),
            contacts.iter().map(|contact| contact.seal_key).collect::<Vec<_>>(),
        );
        let ticket = Ticket {
            request: departure.request,
            gateway: self.gateway.index,
            issued_ms: self.gateway.started_ms + now_ms,
            rows: self.input.rows() as u32,
            width: self.input.width() as u32,
            input: self.digest,
            route: contacts.iter().map(|contact| contact.waypoint.clone()).collect(),
        };
        state.records.open(&departure, ticket.clone(), self.input.clone(), self.listener.clone());
        state.counters.trips += 1;
        self.waits = state.patience.waits(ticket.rows);
        Ok((
            Trip { serial, route, ticket, seal_keys, started: Instant::now(), phase: Phase::Out },
            first,
        ))
    }

    /// Gives the output, if this makes it an answer.
    fn hear(&mut self, serial: u64, news: News) -> Option<Tensor> {
        let at = self.trips.iter().position(|trip| trip.serial == serial)?;
        let phase = std::mem::replace(&mut self.trips[at].phase, Phase::Over);
        let route = self.trips[at].route;
        let culprit = match (news, phase) {
            (News::Audited(conclusion), Phase::Held(output)) if !conclusion.tainted => {
                self.cargo.turned_back |= conclusion.turned_back;
                return (!conclusion.turned_back).then_some(output);
            }
            (News::Audited(_), _) => None,
            (_, phase @ (Phase::Held(_) | Phase::Over)) => {
                self.trips[at].phase = phase;
                return None;
            }
            (News::Stranded, _) => {
                self.trips[at].phase = Phase::Stranded;
                self.avoid.extend(route);
                return None;
            }
            (News::Failed(stage, Failure::BadReceipt), _) => stage.previous(),
            (News::Failed(stage, Failure::NextUnreachable), _) => {
                self.gateway.ping(&route, self.waits.ping);
                Some(stage)
            }
            (News::Failed(stage, Failure::Unable), _) => Some(stage),
            (News::Returned(from, returned), _) => match self.take_return(at, from, returned) {
                Ok((Release::Now, output)) => return Some(output),
                Ok((Release::AfterAudit, output)) => {
                    self.trips[at].phase = Phase::Held(output);
                    return None;
                }
                Ok((Release::Never, _)) => None,
                Err(stage) => Some(stage),
            },
        };
        self.avoid.extend(route);
        self.gateway.decide(|state, now_ms| {
            state.dispatcher.abandon(now_ms, serial);
            if let Some(stage) = culprit {
                state.dispatcher.handle_falling_out(now_ms, route, stage);
            }
        });
        None
    }

    /// Fails with the first stage whose receipt does not hold.
    fn take_return(
        &self,
        at: usize,
        from: Stage,
        returned: Return,
    ) -> Result<(Release, Tensor), Stage> {
        let (gateway, trip) = (self.gateway, &self.trips[at]);
        let Return { receipts, output, .. } = returned;
        let finite = output.is_finite();
        if !finite && self.digest.is_none() {
            // No audit will find who made it.
            return Err(from.previous().unwrap_or(from));
        }
        let stages = trip.route.len();
        let ran = if self.digest.is_some() { receipts.len() } else { stages };
        // Only a tensor that is not finite may come back early, and from the stage that refused it.
        let in_turn = if ran == stages {
            from.next(stages).is_none()
        } else {
            !finite && ran == from.position()
        };
        if !in_turn || !trip.ticket.fits(&output) {
            return Err(from);
        }
        if self.digest.is_some() {
            trip.ticket.check_seals(gateway.node.pool.model, &trip.seal_keys, &receipts)?;
            if receipts.last().is_none_or(|last| last.output != Digest::of(&output)) {
                return Err(from);
            }
        }
        let (release, audits) = gateway.decide_and_order(|state, now_ms| {
            state.patience.learn(trip.ticket.rows, trip.started.elapsed());
            state.counters.hops_served += ran as u64;
            state.records.keep_return(trip.serial, receipts, output.clone());
            state.dispatcher.handle_return(now_ms, trip.serial, ran, finite && ran == stages)
        });
        // Ahead of the answer. A canary has none to wait for, so it would be opened sooner.
        audits.into_iter().for_each(start_now);
        Ok((release, output))
    }
}

impl Drop for Request<'_> {
    fn drop(&mut self) {
        self.gateway.decide(|state, now_ms| {
            for trip in &self.trips {
                state.dispatcher.abandon(now_ms, trip.serial);
                state.records.close(trip.serial);
            }
        });
    }
}
