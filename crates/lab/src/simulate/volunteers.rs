//! Volunteers' machines: joining, serving, keeping hops, quirks and leaving.

use std::{
    ops::{Index, IndexMut},
    time::Duration,
};

use hearthmesh_dispatch::{Backlog, Steps};
use hearthmesh_model::{Arithmetic, Class};
use hearthmesh_protocol::{
    Address, Enrolment, HOPS_KEPT, Name, Orders, PublicKey, Report, Standing, Terms, VolunteerId,
    digest_of,
};
use rustc_hash::FxHashMap;

use super::{
    agenda::{MS, SECOND},
    scores::Hand,
    trips::Trip,
    world::{Event, World},
};
use crate::{
    cast::{Departure, Machine},
    scenario::{Quirk, QuirkChange},
};

/// About how many of the hops on its disk a volunteer has in memory too.
const HOPS_IN_MEMORY: u32 = 48;
/// The time of a step, beside its arithmetic: two signatures, hashes and a write.
const HOP_US: u64 = 200;
/// The weights that a volunteer applies to a row in a microsecond: with the stand-in's kernels, and
/// with a language model's engine.
const WEIGHTS_PER_US: [f64; 2] = [6.0 * 256.0 * 256.0 / 50.0, 20_000.0];
const SLOWDOWN: u64 = 10;
const ASK_AGAIN_US: u64 = 2 * SECOND;
/// How often a flagged cheater asks to be enrolled under a new key. Others never give up.
const COMEBACK_ASKS: u32 = 2;
/// In pooled scores, the founders of a pool up to this size have their very own arithmetic.
const SMALL_POOL: u32 = 8;

pub struct Volunteer {
    pub delay_us: u64,
    row_ns: u64,
    slowdown: u64,
    /// In `exact`, as a share of its speed in its own class.
    pub exact_speed: f64,
    backlog: Backlog,
    /// What it adds to each step, and to each opening.
    step_us: u64,
    pub opening_us: u64,
    /// Its latest stretch of work.
    busy_us: (u64, u64),
    /// The last step of that.
    work_us: u64,
    pub served: u32,
    /// The same, by gateway.
    served_for: Vec<u32>,
    /// It has lost the hops with lower numbers.
    pub keeps_from: u32,
    /// From this hop on, its arithmetic is its class's noisiest.
    noisiest_from: u32,
    pub career: Option<usize>,
    /// As the ledger has them.
    pub orders: Orders,
    /// The hops that it began in quarantine.
    pub quarantined: u32,
    /// The faults in force on it: those that end its process, those that silence it, and full disks.
    pub kills: u32,
    pub silences: u32,
    pub full_disks: u32,
    pub is_leaving: bool,
    pub name: Name,
    hand: Hand,
    pub applicant: usize,
    /// The pool's trips and its own when its share was last weighed; none while it has a reason to
    /// get less work.
    pub due_since: Option<(u64, u32)>,
}

/// Somebody with an invitation.
struct Applicant {
    enrolment: Enrolment,
    machine: Machine,
    enrolled_as: Option<VolunteerId>,
    asks_left: u32,
}

#[derive(Default)]
pub struct Volunteers {
    /// By id.
    pub all: Vec<Volunteer>,
    pub by_name: FxHashMap<Name, VolunteerId>,
    applicants: Vec<Applicant>,
    by_key: FxHashMap<PublicKey, usize>,
}

impl Volunteer {
    pub fn is_dead(&self) -> bool {
        self.kills > 0
    }

    pub fn answers(&self) -> bool {
        self.kills + self.silences == 0
    }

    /// How it computed its hop with this number, or would.
    pub fn hand(&self, number: u32) -> Hand {
        if number.min(self.served) < self.noisiest_from {
            return self.hand;
        }
        let noisiest = Arithmetic::noisiest(self.hand.arithmetic.class);
        Hand { arithmetic: noisiest, stocked: noisiest }
    }

    /// Takes a step of `trip` from `gateway`, and numbers the hop if it is new. False for a later step.
    pub fn begins(&mut self, trip: &mut Trip, gateway: u16) -> bool {
        let (at, served) = (self.name.stage.position(), &mut self.served_for[usize::from(gateway)]);
        let number = &mut trip.hop_numbers[at];
        let is_new = *number == u32::MAX;
        *served += u32::from(is_new);
        trip.stepped_at[at] = *served;
        if is_new {
            (*number, self.served) = (self.served, self.served + 1);
            self.quarantined += u32::from(self.orders.escrow);
        }
        is_new
    }

    /// Serves a step that arrives at `at_us`, and gives the time at which its output is on its way.
    pub fn serve(&mut self, at_us: u64, rows: usize, exact: bool) -> u64 {
        // Trips are walked ahead of time, so one may arrive before the latest stretch of work.
        let (from_us, until_us) = self.busy_us;
        let work_us = (HOP_US + rows as u64 * self.row_ns / 1_000) * self.slowdown;
        let work_us =
            (work_us as f64 / if exact { self.exact_speed } else { 1.0 }) as u64 + self.step_us;
        self.work_us = work_us;
        let queued = (from_us..until_us).contains(&at_us);
        self.busy_us =
            if queued { (from_us, until_us + work_us) } else { (at_us, at_us + work_us) };
        self.busy_us.1 + self.delay_us
    }

    /// What it tells the gateway of a step that it has just been given to [`serve`](Self::serve).
    pub fn own_up(&mut self, at_us: u64, is_first: bool, steps: Steps) -> Option<u32> {
        // Its queue is not kept, so the oldest in it is taken to have waited as long as the newest will.
        let waited_us = (self.busy_us.1 - self.work_us - at_us).min(at_us - self.busy_us.0);
        self.backlog.handle_start(Duration::from_micros(at_us - waited_us));
        let word =
            is_first.then(|| self.backlog.handle_attempt(Duration::from_micros(at_us), steps));
        self.backlog.handle_end(Duration::from_micros(self.work_us), is_first);
        word?
    }

    /// Whether it can still open its hop of `trip`, which is from `gateway`.
    pub fn holds(&self, trip: &Trip, gateway: usize) -> bool {
        let at = self.name.stage.position();
        let in_memory = self.served.saturating_sub(HOPS_IN_MEMORY);
        let first = self.keeps_from.max(if self.full_disks > 0 { in_memory } else { 0 });
        (first..self.served).contains(&trip.hop_numbers[at])
            && (self.served_for[gateway] - trip.stepped_at[at]) as usize <= HOPS_KEPT
    }
}

impl Volunteers {
    /// Who computed each hop of `trip`, or would, as they were at the time.
    pub fn hands(&self, trip: &Trip) -> Vec<Hand> {
        let hand = |at: usize| match trip.is_exact(at) {
            true => Hand::exact(),
            false => self[trip.route[at]].hand(trip.hop_numbers[at]),
        };
        (0..trip.route.len()).map(hand).collect()
    }
}

impl Index<VolunteerId> for Volunteers {
    type Output = Volunteer;

    fn index(&self, id: VolunteerId) -> &Volunteer {
        &self.all[id.0 as usize]
    }
}

impl IndexMut<VolunteerId> for Volunteers {
    fn index_mut(&mut self, id: VolunteerId) -> &mut Volunteer {
        &mut self.all[id.0 as usize]
    }
}

impl World<'_> {
    pub fn invite(&mut self, machine: Machine) {
        let Name { stage, index } = machine.name;
        let serial = self.volunteers.applicants.len() as u64;
        self.add_applicant(
            Terms { serial, stage, index: Some(index), formerly: None },
            machine,
            u32::MAX,
        );
    }

    /// A flagged cheater tries its invitation with a new key.
    pub fn come_back(&mut self, id: VolunteerId) {
        let old = &self.volunteers.applicants[self.volunteers[id].applicant];
        self.add_applicant(old.enrolment.terms, old.machine, COMEBACK_ASKS);
        self.scorecard.comebacks += 1;
    }

    fn add_applicant(&mut self, terms: Terms, machine: Machine, asks_left: u32) {
        let number = self.volunteers.applicants.len();
        let key = PublicKey(digest_of("simulated key", &number));
        let (class, address) =
            (machine.arithmetic.class, Address::Quic { direct: Vec::new(), start: 0 });
        let enrolment = Enrolment { terms, key, class, address };
        self.volunteers.by_key.insert(key, number);
        self.volunteers.applicants.push(Applicant {
            enrolment,
            machine,
            enrolled_as: None,
            asks_left,
        });
        self.agenda.after(0, Event::Apply(number));
    }

    /// Asks again and again, until the roster has it as serving or it has no more hope of that.
    pub fn apply(&mut self, number: usize) {
        let applicant = &mut self.volunteers.applicants[number];
        let wants_work = applicant.enrolled_as.is_none_or(|id| {
            let (volunteer, members) =
                (&self.volunteers.all[id.0 as usize], &self.verifiers.judge.roster().members);
            let is_away = members.get(&id).is_some_and(|member| member.standing == Standing::Away);
            is_away && volunteer.answers() && !volunteer.is_leaving
        });
        if !wants_work || applicant.asks_left == 0 {
            return;
        }
        applicant.asks_left -= 1;
        let enrolment = applicant.enrolment.clone();
        self.report(Report::Enrol(enrolment));
        self.agenda.after(ASK_AGAIN_US, Event::Apply(number));
    }

    /// Starts the machines of those whom the ledger has just enrolled.
    pub fn welcome_newcomers(&mut self) {
        let is_language = self.scenario.pool.model.is_some();
        let next_id = |volunteers: &Volunteers| VolunteerId(volunteers.all.len() as u32);
        let (members, volunteers) = (&self.verifiers.judge.roster().members, &mut self.volunteers);
        while let Some(member) = members.get(&next_id(volunteers)) {
            let (id, number) = (next_id(volunteers), volunteers.by_key[&member.key]);
            let Applicant { machine, enrolment, enrolled_as, .. } =
                &mut volunteers.applicants[number];
            *enrolled_as = Some(id);
            let Machine { name, arithmetic, delay_ms, .. } = *machine;
            self.scorecard.comebacks_let_in += u64::from(enrolment.terms.serial != number as u64);
            let mut stocked = arithmetic;
            volunteers.by_name.insert(name, id);
            if is_language || name.index.max(self.scenario.pool.per_stage()) > SMALL_POOL {
                stocked = self.bench.stock.machine(arithmetic.class, name);
            }
            let career = self.scenario.cheaters.iter().position(|plan| plan.volunteer == name);
            volunteers.all.push(Volunteer {
                delay_us: (delay_ms * MS as f64) as u64,
                row_ns: (1e3 * self.stage_weights / WEIGHTS_PER_US[usize::from(is_language)])
                    as u64,
                slowdown: 1,
                exact_speed: match arithmetic.class {
                    Class::Exact => 1.0,
                    _ => self.scenario.pool.exact_speed,
                },
                backlog: Backlog::default(),
                work_us: 0,
                step_us: 0,
                opening_us: 0,
                busy_us: (0, 0),
                served: 0,
                served_for: vec![0; self.scenario.pool.gateways],
                keeps_from: 0,
                noisiest_from: u32::MAX,
                career,
                orders: member.orders,
                quarantined: 0,
                kills: 0,
                silences: 0,
                full_disks: 0,
                is_leaving: false,
                name: member.name,
                hand: Hand { arithmetic, stocked },
                applicant: number,
                due_since: career.is_none().then_some((self.scorecard.trips, 0)),
            });
        }
    }

    /// Takes the orders that the ledger has given since this `version` of the roster. What a volunteer
    /// is due changes with them.
    pub fn follow_orders(&mut self, version: u64) {
        let judge = &self.verifiers.judge;
        for id in judge.roster_since(version).members_touched(judge.roster()) {
            let member = self.verifiers.judge.roster().members.get(&id);
            let (orders, volunteer) =
                (member.map(|it| it.orders).unwrap_or_default(), &self.volunteers[id]);
            if orders.exact != volunteer.orders.exact && volunteer.due_since.is_some() {
                self.weigh_share(id);
                self.volunteers[id].due_since =
                    Some((self.scorecard.trips, self.volunteers[id].served));
            }
            self.volunteers[id].orders = orders;
        }
    }

    /// A while after a fault, a volunteer is owed its share of work again.
    pub fn handle_recovery(&mut self, id: VolunteerId) {
        let volunteer = &mut self.volunteers[id];
        let is_well =
            volunteer.answers() && volunteer.full_disks == 0 && volunteer.slowdown != SLOWDOWN;
        let is_honest = volunteer.career.is_none() && !self.flagged.contains_key(&volunteer.name);
        if is_well && is_honest && !volunteer.is_leaving {
            volunteer.due_since.get_or_insert((self.scorecard.trips, volunteer.served));
        }
    }

    pub fn handle_quirk(&mut self, quirk: Quirk) {
        let Some(&id) = self.volunteers.by_name.get(&quirk.volunteer) else { return };
        let volunteer = &mut self.volunteers[id];
        match quirk.change {
            QuirkChange::SummationOrder => {
                volunteer.noisiest_from = volunteer.noisiest_from.min(volunteer.served);
            }
            QuirkChange::Slow => {
                volunteer.step_us += u64::from(quirk.step_ms) * MS;
                volunteer.opening_us += u64::from(quirk.opening_ms) * MS;
                volunteer.slowdown = SLOWDOWN;
                self.weigh_share(id);
            }
            // No volunteer reads the time of day.
            QuirkChange::ClockSkew => {}
            QuirkChange::LoseDisk => volunteer.keeps_from = volunteer.served,
        }
    }

    /// The leaver asks for no more work, and a newcomer applies.
    pub fn replace(&mut self, departure: Departure) {
        self.leave(departure.leaver);
        self.invite(departure.newcomer);
    }

    /// One that the ledger has yet to enrol leaves once it has, or its stage would grow.
    pub fn leave(&mut self, name: Name) {
        let Some(id) = self.volunteers.by_name.remove(&name) else {
            return self.agenda.after(SECOND, Event::Leave(name));
        };
        self.weigh_share(id);
        self.volunteers[id].is_leaving = true;
        self.notice(id);
        self.report(Report::Leave(id));
        self.drain(id);
    }

    pub fn drain(&mut self, id: VolunteerId) {
        match self.gateways.iter().any(|it| it.harms == 0 && it.dispatcher.is_needed(id)) {
            true => self.agenda.after(SECOND, Event::Drain(id)),
            false => self.volunteers[id].kills += 1,
        }
    }
}
