//! Everything in one run, and the loop that moves it on. Each role's behaviour has its own file.

use std::collections::BTreeMap;

use hearthmesh_dispatch::{AuditOrder, Event as News};
use hearthmesh_protocol::{
    Name, PoolSecret, RequestId, VolunteerId, digest_of, message::AuditReply,
};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::{
    Run, Settings, Stock,
    agenda::{Agenda, SECOND},
    career::Career,
    gateways::Gateway,
    injuries::Injury,
    scorecard::Scorecard,
    scores::Bench,
    trips::{Job, TripId},
    verifiers::Verifiers,
    volunteers::Volunteers,
};
use crate::{
    arrivals::Arrivals,
    cast::{self, Departure},
    faults,
    scenario::{Fault, Quirk, Scenario},
};

/// The pool enrols before the traffic begins.
pub const TRAFFIC_BEGINS_US: u64 = 3 * SECOND;
/// After the traffic, the pool runs on for the last answers, audits and verdicts.
const DRAIN_US: u64 = 35 * SECOND;

pub enum Event {
    /// Something that a gateway, in the life that it is now in, has to see to.
    Gateway(GatewayId, Chore),
    /// A trip reaches the stage at this position.
    Hop(TripId, u8),
    /// A user tries another gateway.
    Resend(Box<Job>),
    /// The applicant with this number asks to be enrolled, or to be taken back.
    Apply(usize),
    /// Gateways find out whether a volunteer answers.
    Notice(VolunteerId),
    /// A volunteer that is still silent is taken off the roster.
    GiveUpOn(VolunteerId),
    /// A volunteer has had time to get over a fault.
    Recovered(VolunteerId),
    /// A volunteer whose time is up tries again to leave.
    Leave(Name),
    /// A leaver goes, if nothing needs it any more.
    Drain(VolunteerId),
    /// Gateways find out whether any auditor answers.
    NoticeAuditors,
    Election,
    Churn(Box<Departure>),
    Quirk(Box<Quirk>),
    Harm(Box<Fault>),
    Heal(Box<Injury>),
}

/// One life of one gateway: from a start until it is killed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct GatewayId {
    pub index: u16,
    pub life: u16,
}

pub enum Chore {
    /// Word of an attempt has come.
    Hear(RequestId, News),
    /// The request with this number may be due a tick.
    Alarm(u64),
    /// A volunteer says what an attempt costs it.
    Behind(VolunteerId, u32),
    /// A canary may be due.
    Canary,
    /// An audit has ended.
    Findings(Box<(AuditOrder, AuditReply)>),
    /// A recheck asks again, and may go on doing so until this time.
    Recheck(Box<(AuditOrder, u64)>),
    /// A progress report may be due.
    Progress,
    /// A batch may be due.
    Seal,
    /// The batch that is on its way reaches the ledger.
    Saved,
}

pub struct World<'a> {
    pub scenario: &'a Scenario,
    pub settings: Settings,
    pub secret: PoolSecret,
    pub agenda: Agenda<Event>,
    pub gateways: Vec<Gateway>,
    pub volunteers: Volunteers,
    pub verifiers: Verifiers,
    /// How many faults are in force on each.
    pub auditors: Vec<u32>,
    /// One for each `[[cheater]]` table.
    pub careers: Vec<Career>,
    /// Who was flagged, and when.
    pub flagged: BTreeMap<Name, u64>,
    pub bench: Bench<'a>,
    pub scorecard: Scorecard,
    /// For the scenario's own choices: users' gateways, and whom a fault hits.
    pub rng: ChaCha8Rng,
    /// If a fault may hit a volunteer, every hop is an event; otherwise only a cheater's are.
    pub hop_by_hop: bool,
    /// The weights of one stage, by which the time of a row goes.
    pub stage_weights: f64,
    departures: Box<dyn Iterator<Item = Departure> + 'a>,
}

/// The virtual time of a moment of the scenario.
pub fn moment(at_s: f64) -> u64 {
    TRAFFIC_BEGINS_US.saturating_add((at_s * SECOND as f64) as u64).min(u64::MAX / 2)
}

impl<'a> World<'a> {
    pub fn new(scenario: &'a Scenario, stock: &'a Stock, settings: Settings) -> Self {
        let secret = PoolSecret(digest_of("hearthmesh simulated secret", &settings.secret_seed));
        let pool = &scenario.pool;
        let first_life = |index| GatewayId { index: index as u16, life: 0 };
        let gateway = |index| Gateway::new(first_life(index), pool, &secret, Default::default());
        let mut world = Self {
            scenario,
            settings,
            agenda: Agenda::new(),
            gateways: (0..pool.gateways).map(gateway).collect(),
            volunteers: Volunteers::default(),
            verifiers: Verifiers::new(pool, settings),
            auditors: vec![0; pool.auditors],
            careers: scenario.cheaters.iter().map(|it| Career::new(scenario, it, stock)).collect(),
            flagged: BTreeMap::new(),
            bench: Bench::new(stock, &secret, settings),
            scorecard: Scorecard::new(pool.model.is_some()),
            rng: ChaCha8Rng::from_rng(&mut scenario.rng("simulator", 0)),
            hop_by_hop: false,
            stage_weights: stock.stage_weights(),
            departures: Box::new(cast::departures(scenario)),
            secret,
        };
        (0..pool.gateways).for_each(|index| world.open_gateway(index));
        cast::founders(scenario).into_iter().for_each(|machine| world.invite(machine));
        for quirk in &scenario.quirks {
            world.agenda.at(moment(quirk.at_s), Event::Quirk(Box::new(*quirk)));
        }
        for fault in faults::schedule(scenario) {
            world.hop_by_hop |= super::injuries::hits_volunteers(fault.target);
            world.agenda.at(moment(fault.at_s), Event::Harm(Box::new(fault)));
        }
        world.plan_churn();
        world
    }

    pub fn run(mut self) -> Run {
        let active = self.scenario.cheaters.iter().filter(|plan| plan.share > 0.0).count();
        for arrival in Arrivals::new(self.scenario) {
            self.run_until(moment(arrival.at_s));
            if self.settings.until_caught && self.flagged.len() >= active.max(1) {
                break;
            }
            self.weigh_shares_if_due(arrival.at_s);
            self.scorecard.requests.sent += 1;
            self.send(Job::of(&arrival, self.agenda.now_us()));
        }
        if !self.settings.until_caught {
            self.run_until(moment(self.scenario.duration_s));
        }
        self.run_until(self.agenda.now_us() + DRAIN_US);
        self.conclude()
    }

    /// Seconds since the traffic began.
    pub fn now_s(&self) -> f64 {
        (self.agenda.now_us() as f64 - TRAFFIC_BEGINS_US as f64) / SECOND as f64
    }

    pub fn run_until(&mut self, until_us: u64) {
        while let Some(event) = self.agenda.next_before(until_us) {
            match event {
                Event::Gateway(gateway, chore) => self.handle_chore(gateway, chore),
                Event::Hop(trip, position) => self.travel(trip, position.into()),
                Event::Resend(job) => self.send(*job),
                Event::Apply(applicant) => self.apply(applicant),
                Event::Notice(volunteer) => self.notice(volunteer),
                Event::GiveUpOn(volunteer) => self.give_up_on(volunteer),
                Event::Recovered(volunteer) => self.handle_recovery(volunteer),
                Event::Leave(name) => self.leave(name),
                Event::Drain(volunteer) => self.drain(volunteer),
                Event::NoticeAuditors => self.notice_auditors(),
                Event::Election => self.hold_election(),
                Event::Churn(departure) => {
                    self.replace(*departure);
                    self.plan_churn();
                }
                Event::Quirk(quirk) => self.handle_quirk(*quirk),
                Event::Harm(fault) => self.harm(*fault),
                Event::Heal(injury) => self.heal(*injury),
            }
        }
    }

    fn plan_churn(&mut self) {
        if let Some(departure) = self.departures.next() {
            self.agenda.at(moment(departure.at_s), Event::Churn(Box::new(departure)));
        }
    }
}
