//! Taps without processes: a scenario's traffic and the gateways' injectors in virtual time.
//!
//! Only the first stage is tapped, on links with no delay or jitter to hide behind. Routes are
//! random, nobody cheats and nothing breaks.

use std::ops::Range;

use hearthmesh_dispatch::canary::{self, Injector, Shape};
use hearthmesh_model::{Element, Model, Tensor};
use hearthmesh_protocol::Digest;
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use super::{
    Leak, Secrecy, View,
    glimpse::Glimpse,
    tap::{Asked, Sight, Taps},
    truth::Origin,
};
use crate::{
    arrivals::{Arrival, Arrivals},
    inputs::Inputs,
    record::fingerprint,
    scenario::{InputKind, Scenario},
};

/// What a gateway takes to send a trip on its way; it sends one at a time.
const SENDING_US: Range<u64> = 40..160;
/// From a hop's arrival to its signature.
const HOP_US: u64 = 500;
/// From a hop's arrival to its opening.
const OPENING_US: u64 = 10 * HOP_US;
/// The share of users' trips that are drawn. Half of the stages are asked to open an audited trip.
const COVERAGE: f64 = 0.15;

/// Sets the red team on the gateways' own injector, or else on one with a `leak`.
pub fn rehearse(scenario: &Scenario, leak: Option<Leak>) -> Secrecy {
    let live: Vec<Arrival> = Arrivals::new(scenario).collect();
    let leaked = leak.map(|leak| leak.inject(&live, &mut scenario.rng("leak", 0)));
    let inputs = Inputs::new(&Model::generate_stages(
        scenario.seed,
        scenario.pool.width,
        scenario.pool.stages,
    ));
    let count = scenario.pool.gateways;
    let mut gateways: Vec<_> = (0..count).map(|it| Gateway::new(scenario, &inputs, it)).collect();
    match leaked {
        None => gateways.par_iter_mut().for_each(|gateway| gateway.serve_and_inject(&live)),
        Some(canaries) => gateways.par_iter_mut().for_each(|gateway| {
            gateway.serve(&live, origin);
            gateway.serve(&canaries, |_| Origin::Canary);
        }),
    }
    let trips = gateways.into_iter().flat_map(|gateway| gateway.trips);
    let (mut sights, origins): (Vec<Sight>, FxHashMap<u64, Origin>) =
        trips.map(|(sight, origin)| (sight, (sight.request, origin))).unzip();
    sights.sort_by_key(|sight| sight.at_us);
    let volunteers = scenario.pool.volunteers();
    let views = [View::Alone, View::FirstStage];
    Secrecy::of(&Taps(sights), &|sight| origins[&sight.request], volunteers, &views)
}

struct Gateway<'a> {
    scenario: &'a Scenario,
    inputs: &'a Inputs,
    index: usize,
    rng: ChaCha8Rng,
    injector: Injector,
    /// When it has sent all that it was given.
    free_us: u64,
    trips: Vec<(Sight, Origin)>,
}

impl<'a> Gateway<'a> {
    fn new(scenario: &'a Scenario, inputs: &'a Inputs, index: usize) -> Self {
        let mut rng = scenario.rng("rehearsal", index as u64);
        let injector = Injector::new(rng.random(), scenario.traffic.rows.max as u32);
        Self { scenario, inputs, index, rng, injector, free_us: 0, trips: Vec::new() }
    }

    fn serve_and_inject(&mut self, arrivals: &[Arrival]) {
        for (arrival, input) in self.own(arrivals) {
            while let Some(due_us) = self.injector.next_due_us()
                && let now_us = due_us.max(self.free_us)
                && now_us <= time_us(arrival)
            {
                if let Some(shape) = self.injector.poll(now_us) {
                    self.inject(now_us, shape);
                }
            }
            let (now_us, prompt) = (time_us(arrival).max(self.free_us), input.rows() as u32);
            let queued = now_us == self.free_us;
            if let Some(shape) = self.injector.handle_arrival(now_us, queued, prompt) {
                self.inject(now_us, shape);
            }
            self.send(now_us.max(self.free_us), &input, origin(arrival), false);
            self.injector.handle_end(Shape { prompt, ..Shape::default() });
        }
    }

    fn inject(&mut self, now_us: u64, shape: Shape) {
        let rows = canary::rows(shape.prompt as usize, self.scenario.pool.width, &mut self.rng);
        self.send(now_us, &Tensor::round(&rows, Element::F32), Origin::Canary, true);
    }

    fn serve(&mut self, arrivals: &[Arrival], origin: fn(&Arrival) -> Origin) {
        for (arrival, input) in self.own(arrivals) {
            self.send(time_us(arrival), &input, origin(arrival), origin(arrival) == Origin::Canary);
        }
    }

    /// Those that come to this gateway, with their inputs.
    fn own<'b>(
        &self,
        all: &'b [Arrival],
    ) -> impl Iterator<Item = (&'b Arrival, Tensor)> + use<'a, 'b> {
        let (inputs, index, count) = (self.inputs, self.index, self.scenario.pool.gateways);
        let own = all.iter().filter(move |arrival| arrival.user as usize % count == index);
        let rows = |it: &Arrival| inputs.make(it.input.kind, it.input.rows, it.input.seed);
        own.map(move |it| (it, Tensor::round(&rows(it), Element::F32)))
    }

    fn send(&mut self, at_us: u64, input: &Tensor, origin: Origin, is_checked: bool) {
        let is_opened = self.rng.random_bool(if is_checked { 1.0 } else { COVERAGE } / 2.0);
        let sight = Sight {
            at_us,
            signed_us: at_us + HOP_US,
            issued_ms: at_us / 1000,
            request: self.rng.random(),
            input: fingerprint(&Digest::of(input).hash),
            gateway: self.index as u16,
            route: std::iter::repeat_n(
                self.rng.random_range(0..self.scenario.pool.per_stage()),
                self.scenario.pool.stages,
            )
            .collect(),
            position: 0,
            rows: input.rows() as u32,
            tokens: 0,
            later_us: [at_us; 3],
            value_bytes: [input.element().size() as u8; 2],
            glimpse: Glimpse::of(input, input),
            opened: is_opened.then_some(Asked {
                at_us: at_us + OPENING_US,
                input: true,
                output: true,
            }),
        };
        self.trips.push((sight, origin));
        self.free_us = at_us + self.rng.random_range(SENDING_US);
    }
}

fn time_us(arrival: &Arrival) -> u64 {
    (arrival.at_s * 1e6) as u64
}

fn origin(arrival: &Arrival) -> Origin {
    if arrival.input.kind == InputKind::Crafted { Origin::Attacker } else { Origin::User }
}
