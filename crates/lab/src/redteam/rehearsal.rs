//! Taps without processes: a scenario's traffic and the gateways' injectors in virtual time.
//!
//! Only the first stage is tapped, on links with no delay or jitter to hide behind. Routes are
//! random, nobody cheats and nothing breaks.

use std::ops::Range;

use hearthmesh_dispatch::canary::{Canary, Content, RecentInputs, Schedule};
use hearthmesh_model::{Model, STAGES, Tensor};
use hearthmesh_protocol::Digest;
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use super::{
    Leak, Secrecy, View,
    glimpse::{self, Glimpse},
    short,
    tap::{Sight, Taps},
    truth::Origin,
};
use crate::{
    arrivals::{Arrival, Arrivals, InputPlan},
    inputs::Inputs,
    scenario::{InputKind, Scenario},
};

/// What a gateway takes to send a trip on its way; it sends one at a time.
const SENDING_US: Range<u64> = 40..160;
/// From a hop's arrival to its signature.
const HOP_US: u64 = 500;

/// Sets the red team on the gateways' own injector, or else on one with a `leak`.
pub fn rehearse(scenario: &Scenario, leak: Option<Leak>) -> Secrecy {
    let live: Vec<Arrival> = Arrivals::new(scenario).collect();
    let leaked = leak.map(|leak| leak.inject(&live, &mut scenario.rng("leak", 0)));
    let inputs = Inputs::new(&Model::generate(scenario.seed, scenario.pool.width));
    let gateways = scenario.pool.gateways;
    let trips = (0..gateways).into_par_iter().flat_map_iter(|index| {
        let own = |arrival: &&Arrival| arrival.user as usize % gateways == index;
        let mut gateway = Gateway::new(scenario, &inputs, index);
        match &leaked {
            None => gateway.serve_and_inject(live.iter().filter(own)),
            Some(canaries) => {
                live.iter().filter(own).for_each(|arrival| gateway.serve(arrival, false));
                canaries.iter().filter(own).for_each(|arrival| gateway.serve(arrival, true));
            }
        }
        gateway.trips
    });
    let (mut sights, origins): (Vec<Sight>, FxHashMap<u64, Origin>) =
        trips.map(|(sight, origin)| (sight, (sight.request, origin))).unzip();
    sights.sort_by_key(|sight| sight.at_us);
    let volunteers = STAGES * scenario.pool.per_stage() as usize;
    let views = [View::Alone, View::FirstStage];
    Secrecy::of(&Taps(sights), &|sight| origins[&sight.request], volunteers, &views)
}

struct Gateway<'a> {
    scenario: &'a Scenario,
    inputs: &'a Inputs,
    index: usize,
    rng: ChaCha8Rng,
    trips: Vec<(Sight, Origin)>,
}

impl<'a> Gateway<'a> {
    fn new(scenario: &'a Scenario, inputs: &'a Inputs, index: usize) -> Self {
        Self {
            scenario,
            inputs,
            index,
            rng: scenario.rng("rehearsal", index as u64),
            trips: Vec::new(),
        }
    }

    fn serve_and_inject<'b>(&mut self, live: impl Iterator<Item = &'b Arrival>) {
        let mut recent = RecentInputs::default();
        let mut schedule = Schedule::new(self.rng.random());
        let mut content = Content::new(self.rng.random(), self.scenario.pool.width);
        let mut free_us = 0;
        for arrival in live {
            while let Some(due_us) = schedule.next_due_us().map(|due_us| due_us.max(free_us))
                && due_us <= time_us(arrival)
            {
                if let Some(plan) = schedule.poll(due_us) {
                    free_us = self.inject(due_us, content.make(plan, false));
                }
            }
            let (input, mut now_us) = (self.head(arrival.input), time_us(arrival).max(free_us));
            let sighting = recent.note(&Digest::of(&input).hash);
            content.observe(&input, sighting);
            if let Some(plan) = schedule.handle_arrival(
                now_us,
                now_us == free_us,
                arrival.input.rows as u32,
                sighting,
            ) {
                now_us = self.inject(now_us, content.make(plan, false));
            }
            self.send(now_us, arrival.input.rows, &input, origin(arrival));
            free_us = now_us + self.rng.random_range(SENDING_US);
        }
    }

    /// Gives the time at which the gateway is free again.
    fn inject(&mut self, now_us: u64, Canary { input, .. }: Canary) -> u64 {
        self.send(now_us, input.rows(), &input, Origin::Canary);
        now_us + self.rng.random_range(SENDING_US)
    }

    fn serve(&mut self, arrival: &Arrival, is_canary: bool) {
        let origin = if is_canary { Origin::Canary } else { origin(arrival) };
        self.send(time_us(arrival), arrival.input.rows, &self.head(arrival.input), origin);
    }

    /// Neither the injector nor a tap looks at the rest.
    fn head(&self, plan: InputPlan) -> Tensor {
        Tensor::pack(&self.inputs.make(plan.kind, plan.rows.min(glimpse::ROWS), plan.seed))
    }

    fn send(&mut self, at_us: u64, rows: usize, input: &Tensor, origin: Origin) {
        let sight = Sight {
            at_us,
            signed_us: at_us + HOP_US,
            issued_ms: at_us / 1000,
            request: self.rng.random(),
            input: short(&Digest::of(input).hash),
            gateway: self.index as u16,
            route: [self.rng.random_range(0..self.scenario.pool.per_stage()); STAGES],
            position: 0,
            rows: rows as u32,
            value_bytes: [input.element().size() as u8; 2],
            glimpse: Glimpse::of(input, input),
            opened: None,
        };
        self.trips.push((sight, origin));
    }
}

fn time_us(arrival: &Arrival) -> u64 {
    (arrival.at_s * 1e6) as u64
}

fn origin(arrival: &Arrival) -> Origin {
    if arrival.input.kind == InputKind::Crafted { Origin::Attacker } else { Origin::User }
}
