//! A request's trips, as its gateway sees them: from the choice of a route to the answer.
//!
//! Invariant: every request ends in exactly one call of [`World::answer`] or [`World::fail`].

use std::{collections::VecDeque, sync::Arc};

use hearthmesh_dispatch::{Cargo, NoRoute, Release};
use hearthmesh_model::{Matrix, STAGES_MAX};
use hearthmesh_protocol::{RequestId, Route, VolunteerId};

use super::{
    agenda::SECOND,
    scores::Alteration,
    world::{GatewayId, World},
};
use crate::arrivals::{Arrival, InputPlan};

/// How long a request waits for audits to catch up, before it is refused.
const CONGESTION_US: u64 = 6 * SECOND;
/// How long it waits for a stage that nobody serves.
const UNSERVED_US: u64 = 5 * SECOND;
/// After this long, or this many trips, a request fails.
const GIVE_UP_US: u64 = 30 * SECOND;
const TRIES_MAX: u8 = 12;

/// A user's request, or a canary.
#[derive(Clone, Debug)]
pub struct Job {
    pub due_us: u64,
    pub input: InputPlan,
    /// The values of a canary that its gateway really made.
    pub made: Option<Arc<Matrix>>,
    pub cargo: Cargo,
    pub tries: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct TripId {
    pub gateway: GatewayId,
    pub serial: u64,
}

pub struct Trip {
    pub job: Job,
    pub request: RequestId,
    pub route: Route,
    pub sent_us: u64,
    /// For each stage that ran: how many hops its volunteer had served before.
    pub hop_numbers: [u32; STAGES_MAX],
    /// How many stages came back signed.
    pub ran: u8,
    /// Whether its request still waits for this trip.
    pub is_awaited: bool,
    /// In order of stage.
    pub alterations: Vec<Alteration>,
}

/// How a gateway learns that a trip is over.
#[derive(Clone, Copy, Debug)]
pub enum Ending {
    /// So many stages ran; whole if all did and the output is finite.
    Returned { ran: u8, whole: bool },
    /// The hop after the stage at this position was refused, or could not be delivered.
    FellOut(u8),
    /// Nothing came of it in time.
    Overdue,
}

/// The trips that a gateway remembers, by serial.
#[derive(Default)]
pub struct Trips {
    first: u64,
    kept: VecDeque<Trip>,
}

impl Job {
    pub fn of(arrival: &Arrival, due_us: u64) -> Self {
        Self { due_us, input: arrival.input, made: None, cargo: Cargo::default(), tries: 0 }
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

impl World<'_> {
    pub fn start_trip(&mut self, index: usize, job: Job, avoid: Vec<VolunteerId>) {
        if let Err(unstarted) = self.try_trip(index, job, avoid) {
            self.gateways[index].waiting.push_back(unstarted);
        }
    }

    /// Starts the requests that wait, as far as there is room now.
    pub fn start_waiting(&mut self, index: usize) {
        while let Some((job, avoid)) = self.gateways[index].waiting.pop_front() {
            if let Err(unstarted) = self.try_trip(index, job, avoid) {
                return self.gateways[index].waiting.push_front(unstarted);
            }
        }
    }

    fn try_trip(
        &mut self,
        index: usize,
        mut job: Job,
        avoid: Vec<VolunteerId>,
    ) -> Result<(), (Job, Vec<VolunteerId>)> {
        let (now_us, now_ms) = (self.agenda.now_us(), self.agenda.now_ms());
        let (gateway, waited_us) = (&mut self.gateways[index], now_us - job.due_us);
        if waited_us > GIVE_UP_US || job.tries == TRIES_MAX {
            self.fail(&job);
            return Ok(());
        }
        job.cargo.rows = job.input.rows as u32;
        let departure = match gateway.dispatcher.start(now_ms, &mut job.cargo, &avoid) {
            Err(NoRoute::Congested) if waited_us > CONGESTION_US => {
                self.fail(&job);
                return Ok(());
            }
            Err(NoRoute::Unserved(_)) if waited_us > UNSERVED_US => {
                self.fail(&job);
                return Ok(());
            }
            departure => departure,
        };
        let Ok(departure) = departure else { return Err((job, avoid)) };
        job.tries += 1;
        gateway.trips.kept.push_back(Trip {
            job,
            request: departure.request,
            route: departure.route,
            sent_us: now_us,
            hop_numbers: [u32::MAX; STAGES_MAX],
            ran: 0,
            is_awaited: true,
            alterations: Vec::new(),
        });
        self.scorecard.trips += 1;
        let trip = TripId { gateway: gateway.id, serial: departure.serial };
        self.set_out(trip, departure.route);
        Ok(())
    }

    pub fn end_trip(&mut self, index: usize, serial: u64, ending: Ending) {
        let (gateway, now_ms) = (&mut self.gateways[index], self.agenda.now_ms());
        let Some(trip) = gateway.trips.get_mut(serial) else { return };
        let (dispatcher, route) = (&mut gateway.dispatcher, trip.route);
        let Ending::Returned { ran, whole } = ending else {
            if let Ending::FellOut(position) = ending
                && let Some(stage) = hearthmesh_protocol::Stage::at(position.into())
            {
                dispatcher.handle_falling_out(now_ms, route, stage);
            }
            dispatcher.abandon(now_ms, serial);
            return self.retry(index, serial);
        };
        trip.ran = ran;
        match dispatcher.handle_return(now_ms, serial, ran.into(), whole) {
            Release::Now => self.answer(index, serial),
            Release::AfterAudit => {}
            Release::Never => self.retry(index, serial),
        }
    }

    pub fn retry(&mut self, index: usize, serial: u64) {
        let trip = self.gateways[index].trips.get_mut(serial).filter(|trip| trip.is_awaited);
        let Some(trip) = trip else { return };
        trip.is_awaited = false;
        let (job, avoid) = (trip.job.clone(), trip.route.to_vec());
        self.start_trip(index, job, avoid);
    }

    /// Nobody on the route has failed, so the next trip avoids only those who are screened.
    pub fn turn_back(&mut self, index: usize, serial: u64) {
        let Some(trip) = self.gateways[index].trips.get_mut(serial) else { return };
        if std::mem::take(&mut trip.is_awaited) {
            let cargo = Cargo { turned_back: true, ..trip.job.cargo };
            let job = Job { cargo, ..trip.job.clone() };
            self.start_trip(index, job, Vec::new());
        }
    }

    /// Gives a trip's output to its user.
    pub fn answer(&mut self, index: usize, serial: u64) {
        let (gateway, now_us) = (&mut self.gateways[index], self.agenda.now_us());
        let Some(trip) = gateway.trips.get_mut(serial) else { return };
        if !std::mem::take(&mut trip.is_awaited) || trip.job.cargo.canary {
            return;
        }
        let audited = gateway.dispatcher.is_audited(self.agenda.now_ms(), serial);
        let calm = gateway.calm_from_us <= trip.job.due_us;
        self.scorecard.handle_answer(now_us, trip.job.due_us, audited, calm);
        for altered in &trip.alterations {
            self.careers[altered.career].handle_answer(trip, audited, calm);
        }
    }

    pub fn fail(&mut self, job: &Job) {
        if !job.cargo.canary {
            self.scorecard.handle_failure(job.due_us);
        }
    }
}
