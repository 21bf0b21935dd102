//! Taps without processes: a scenario's traffic and the gateways' injectors in virtual time.
//!
//! Only the first stage is tapped, on links with no delay or jitter to hide behind. Routes are
//! random, nobody cheats and nothing breaks. A language model's sessions have lengths and times, but no
//! words.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use hearthmesh_dispatch::canary::{self, Injector, Shape};
use hearthmesh_model::{Element, Matrix, Model, Tensor};
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use super::{
    Leak, Secrecy, View,
    assess::{CLASSIFIERS, Run, WITHOUT_TENSORS},
    glimpse::Glimpse,
    split::Split,
    tap::{Asked, Sight, Taps},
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
/// From one step of a session to the next.
const TOKEN_US: u64 = 10_000;
/// From a hop's arrival to its opening.
const OPENING_US: u64 = 10 * HOP_US;
/// The share of users' trips that are drawn. Half of the stages are asked to open an audited trip.
const COVERAGE: f64 = 0.15;

/// Sets the red team on the gateways' own injector, or else on one with a `leak`.
pub fn rehearse(scenario: &Scenario, leak: Option<Leak>) -> Secrecy {
    let live: Vec<Arrival> = Arrivals::new(scenario).collect();
    let leaked = leak.map(|leak| leak.inject(&live, &mut scenario.rng("leak", 0)));
    let pool = &scenario.pool;
    let stand_in = || Inputs::new(&Model::generate_stages(scenario.seed, pool.width, pool.stages));
    let inputs = pool.model.is_none().then(stand_in);
    let count = scenario.pool.gateways;
    let mut gateways: Vec<_> =
        (0..count).map(|it| Gateway::new(scenario, inputs.as_ref(), it)).collect();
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
    let (labels, split) = (&|sight: &Sight| origins[&sight.request], Split::of(scenario, 0.0));
    let run = Run { taps: &Taps(sights), labels, volunteers: pool.volunteers(), split };
    let classifiers = if inputs.is_some() { &CLASSIFIERS } else { &CLASSIFIERS[..WITHOUT_TENSORS] };
    Secrecy::of(&run, &[View::Alone, View::FirstStage], classifiers)
}

struct Gateway<'a> {
    scenario: &'a Scenario,
    inputs: Option<&'a Inputs>,
    index: usize,
    rng: ChaCha8Rng,
    injector: Injector,
    /// When it has sent all that it was given.
    free_us: u64,
    /// Users' sessions, by when they end and their numbers.
    under_way: BTreeMap<[u64; 2], Shape>,
    trips: Vec<(Sight, Origin)>,
}

impl<'a> Gateway<'a> {
    fn new(scenario: &'a Scenario, inputs: Option<&'a Inputs>, index: usize) -> Self {
        let mut rng = scenario.rng("rehearsal", index as u64);
        let injector = Injector::new(rng.random());
        Self {
            scenario,
            inputs,
            index,
            rng,
            injector,
            free_us: 0,
            under_way: BTreeMap::new(),
            trips: Vec::new(),
        }
    }

    fn serve_and_inject(&mut self, arrivals: &[Arrival]) {
        for arrival in self.own(arrivals) {
            while let Some(due_us) = self.injector.next_due_us()
                && let now_us = due_us.max(self.free_us)
                && now_us <= time_us(arrival)
            {
                if let Some(shape) = self.injector.poll(now_us) {
                    self.inject(now_us, shape);
                }
            }
            let (now_us, shape) = (time_us(arrival).max(self.free_us), shape(arrival));
            while let Some(ended) = self.under_way.first_entry().filter(|it| it.key()[0] <= now_us)
            {
                self.injector.handle_end(ended.key()[1], Some(ended.remove()));
            }
            let queued = now_us == self.free_us;
            let (number, ahead) = self.injector.handle_arrival(now_us, queued, shape.prompt);
            if let Some(shape) = ahead {
                self.inject(now_us, shape);
            }
            let sent_us = now_us.max(self.free_us);
            self.forward(sent_us, arrival, origin(arrival));
            self.under_way.insert([sent_us + u64::from(shape.answer) * TOKEN_US, number], shape);
        }
    }

    fn inject(&mut self, now_us: u64, shape: Shape) {
        let (rows, width) = (shape.prompt as usize, self.scenario.pool.width);
        let rows = self.inputs.map(|_| canary::rows(rows, width, &mut self.rng));
        let name = self.rng.random();
        self.send(now_us, shape, (name, rows), Origin::Canary);
    }

    fn serve(&mut self, arrivals: &[Arrival], origin: fn(&Arrival) -> Origin) {
        self.own(arrivals).for_each(|it| self.forward(time_us(it), it, origin(it)));
    }

    /// Those that come to this gateway.
    fn own<'b>(&self, all: &'b [Arrival]) -> impl Iterator<Item = &'b Arrival> + use<'b> {
        let (index, count) = (self.index, self.scenario.pool.gateways);
        all.iter().filter(move |arrival| arrival.user as usize % count == index)
    }

    fn forward(&mut self, at_us: u64, arrival: &Arrival, origin: Origin) {
        let InputPlan { kind, rows, seed, .. } = arrival.input;
        let rows = self.inputs.map(|inputs| inputs.make(kind, rows, seed));
        self.send(at_us, shape(arrival), (seed, rows), origin);
    }

    /// The `input` is a name that stands for its hash, and on the stand-in its rows.
    fn send(&mut self, at_us: u64, shape: Shape, input: (u64, Option<Matrix>), origin: Origin) {
        let coverage = if origin == Origin::Canary { 1.0 } else { COVERAGE };
        let is_opened = self.rng.random_bool(coverage / 2.0);
        let (input, rows) = (input.0, input.1.map(|rows| Tensor::round(&rows, Element::F32)));
        // After a hang-up, one more step is already on its way.
        let tokens = (shape.answer + u32::from(shape.hung_up.is_some())).saturating_sub(1);
        let steps = [tokens.min(1), tokens, shape.answer * u32::from(rows.is_none())];
        let sight = Sight {
            at_us,
            signed_us: at_us + HOP_US,
            issued_ms: at_us / 1000,
            request: self.rng.random(),
            input,
            gateway: self.index as u16,
            route: std::iter::repeat_n(
                self.rng.random_range(0..self.scenario.pool.per_stage()),
                self.scenario.pool.stages,
            )
            .collect(),
            position: 0,
            rows: shape.prompt,
            tokens,
            later_us: steps.map(|steps| at_us + u64::from(steps) * TOKEN_US),
            value_bytes: [Element::F32.size() as u8; 2],
            is_exact: shape.exact,
            glimpse: rows.map(|rows| Glimpse::of(&rows, &rows)).unwrap_or_default(),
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

fn shape(arrival: &Arrival) -> Shape {
    Shape {
        prompt: arrival.input.rows as u32,
        answer: arrival.cancel_after.unwrap_or(arrival.input.output) as u32,
        hung_up: arrival.cancel_after.map(|_| Duration::ZERO),
        exact: arrival.exact,
        ..Shape::default()
    }
}

fn time_us(arrival: &Arrival) -> u64 {
    (arrival.at_s * 1e6) as u64
}

fn origin(arrival: &Arrival) -> Origin {
    if arrival.input.kind == InputKind::Crafted { Origin::Attacker } else { Origin::User }
}
