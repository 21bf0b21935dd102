//! Volunteers' machines: how long they take over a step, and which hops they can still open.

use std::{
    collections::BTreeMap,
    ops::{Index, IndexMut},
    time::Duration,
};

use hearthmesh_dispatch::{Backlog, Steps};
use hearthmesh_emulator::Arithmetic;
use hearthmesh_protocol::{Cell, HOPS_KEPT, Name, Orders, RequestId, VolunteerId};
use rustc_hash::FxHashMap;

use super::{
    attempt::Attempt,
    events::{Event, MS},
    scores::ordinary,
    uplink::Uplink,
};
use crate::{
    machines::Machine,
    scenario::{Harm, Quirk, QuirkChange},
};

/// About how many of the hops on its disk a volunteer has in memory too.
const HOPS_IN_MEMORY: u32 = 48;
/// The time of a step, beside its arithmetic: two signatures, hashes and a write.
const STEP_US: u64 = 200;
const SLOWDOWN: u64 = 10;

pub struct Volunteer {
    /// As it asked to be called.
    pub name: Name,
    pub cell: Cell,
    pub arithmetic: Arithmetic,
    /// As the scenario has it.
    pub machine: Machine,
    pub delay_us: u64,
    /// None if it has no limit.
    pub uplink: Option<Uplink<Event>>,
    pub row_ns: u64,
    /// In `exact`, as a share of its speed in its own class.
    pub exact_speed: f64,
    /// Its place among the scenario's cheaters.
    pub cheater: Option<usize>,
    /// As the ledger has them.
    pub orders: Orders,
    pub work: Work,
    pub health: Health,
}

/// What a volunteer has done so far.
#[derive(Default)]
pub struct Work {
    /// Hops begun: all, those in quarantine, and those for each gateway.
    pub hops: u32,
    pub quarantined: u32,
    for_gateway: Vec<u32>,
    /// The hops that it was asked to keep, each with its gateway and the count for that then.
    kept: FxHashMap<RequestId, (usize, u32)>,
    /// Its latest stretch of work.
    busy_us: (u64, u64),
    backlog: Backlog,
}

/// What faults, quirks and churn have done to a volunteer.
#[derive(Default)]
pub struct Health {
    /// The faults in force.
    pub harms: Vec<Harm>,
    pub is_leaving: bool,
    /// It has lost its hops up to this number.
    lost_hops: u32,
    /// After this hop, its arithmetic is its class's noisiest.
    noisiest_after: Option<u32>,
    /// If it is slow: what it adds to each step.
    slow_step_us: Option<u64>,
    pub opening_us: u64,
}

#[derive(Default)]
pub struct Volunteers {
    /// By id.
    pub all: Vec<Volunteer>,
    pub ids: BTreeMap<Name, VolunteerId>,
}

impl Volunteer {
    pub fn is_dead(&self) -> bool {
        self.health.harms.iter().any(|harm| harm.closes_links())
    }

    pub fn answers(&self) -> bool {
        self.health.harms.iter().all(|harm| *harm == Harm::FullDisk)
    }

    pub fn takes_work(&self) -> bool {
        self.answers() && !self.health.is_leaving
    }

    /// As a share of its speed in its own class.
    pub fn speed(&self, exact: bool) -> f64 {
        if exact { self.exact_speed } else { 1.0 }
    }

    /// Takes a step of `attempt` from `gateway`, and numbers the hop if it is new. False for a later step.
    pub fn begins(&mut self, attempt: &mut Attempt, gateway: usize) -> bool {
        let (at, work) = (self.name.stage.position(), &mut self.work);
        let is_new = attempt.hop_numbers[at] == 0;
        if is_new {
            work.for_gateway.resize(work.for_gateway.len().max(gateway + 1), 0);
            work.for_gateway[gateway] += 1;
            work.hops += 1;
            work.quarantined += u32::from(self.orders.quarantined);
            attempt.hop_numbers[at] = work.hops;
        }
        attempt.stepped_at[at] = work.for_gateway[gateway];
        is_new
    }

    /// Serves a step that arrives at `at_us`. Gives the time at which it is done and, for the `first`
    /// of an attempt's steps, any word to the gateway that it is behind.
    pub fn serve(
        &mut self,
        at_us: u64,
        rows: u32,
        exact: bool,
        first: Option<Steps>,
    ) -> (u64, Option<u32>) {
        let (slowdown, added_us) = self.health.slow_step_us.map_or((1, 0), |us| (SLOWDOWN, us));
        // Its guard, or its check, makes a second pass.
        let passes_us = (2e3 * self.machine.pass_ms) as u64;
        let work_us = (STEP_US + passes_us.max(u64::from(rows) * self.row_ns / 1_000)) * slowdown;
        let work_us = (work_us as f64 / self.speed(exact)) as u64 + added_us;
        // Attempts are walked ahead of time, so one may arrive before the latest stretch of work.
        let Work { busy_us, backlog, .. } = &mut self.work;
        let is_queued = (busy_us.0..busy_us.1).contains(&at_us);
        let (from_us, start_us) = if is_queued { *busy_us } else { (at_us, at_us) };
        *busy_us = (from_us, start_us + work_us);
        // Its queue is not kept, so the oldest in it is taken to have waited as long as the newest will.
        let waited_us = (start_us - at_us).min(at_us - from_us);
        backlog
            .handle_start(Duration::from_micros(at_us), Duration::from_micros(at_us - waited_us));
        let word = first.and_then(|it| backlog.handle_attempt(Duration::from_micros(at_us), it));
        backlog.handle_end(Duration::from_micros(work_us), first.is_some());
        (busy_us.1, word)
    }

    /// A `gateway` asks it to keep these hops, as if they had just taken a step.
    pub fn keep(&mut self, gateway: usize, requests: Vec<RequestId>) {
        let Work { for_gateway, kept, .. } = &mut self.work;
        let Some(&now) = for_gateway.get(gateway) else { return };
        kept.retain(|_, (gateway, then)| (for_gateway[*gateway] - *then) as usize <= HOPS_KEPT);
        kept.extend(requests.into_iter().map(|request| (request, (gateway, now))));
    }

    /// Whether it can still open its hop of `attempt`, which is from `gateway`.
    pub fn holds(&self, attempt: &Attempt, gateway: usize) -> bool {
        let (at, Self { work, health, .. }) = (self.name.stage.position(), self);
        let number = attempt.hop_numbers[at];
        let since =
            work.kept.get(&attempt.request).map_or(0, |it| it.1).max(attempt.stepped_at[at]);
        number > health.lost_hops
            && (work.hops - number < HOPS_IN_MEMORY || !health.harms.contains(&Harm::FullDisk))
            && (work.for_gateway[gateway] - since) as usize <= HOPS_KEPT
    }

    pub fn heal(&mut self, harm: Harm) {
        let harms = &mut self.health.harms;
        harms.remove(harms.iter().position(|it| *it == harm).expect("it is in force"));
        // An old disk has only hops that are too old to be asked for. No hop is synced.
        if harm.loses_state() || harm == Harm::PowerCut {
            self.health.lost_hops = self.work.hops;
        }
    }

    pub fn handle_quirk(&mut self, quirk: Quirk) {
        let (health, hops) = (&mut self.health, self.work.hops);
        match quirk.change {
            QuirkChange::SummationOrder => _ = health.noisiest_after.get_or_insert(hops),
            QuirkChange::Slow => {
                *health.slow_step_us.get_or_insert(0) += u64::from(quirk.step_ms) * MS;
                health.opening_us += u64::from(quirk.opening_ms) * MS;
            }
            // No volunteer reads the time of day.
            QuirkChange::ClockSkew => {}
            QuirkChange::LoseDisk => health.lost_hops = hops,
        }
    }
}

impl Volunteers {
    /// How each hop of `attempt` was computed at the time, or would be now. The score of one in
    /// `exact` takes no arithmetic, and to the next hop it is as any `fp32`.
    pub fn arithmetics(&self, attempt: &Attempt) -> Vec<Arithmetic> {
        let hops = attempt.route.iter().zip(attempt.hop_numbers).enumerate();
        let arithmetic = |(at, (id, number)): (usize, (&VolunteerId, u32))| {
            let Volunteer { arithmetic, health, .. } = &self[*id];
            match health.noisiest_after {
                _ if attempt.is_exact(at) => ordinary(hearthmesh_model::Class::Fp32),
                Some(last) if !(1..=last).contains(&number) => {
                    Arithmetic::noisiest(arithmetic.class)
                }
                _ => *arithmetic,
            }
        };
        hops.map(arithmetic).collect()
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
