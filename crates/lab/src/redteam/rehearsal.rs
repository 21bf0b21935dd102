//! Taps without processes: a scenario's traffic and the gateways' canaries in virtual time.
//!
//! Only the first stage is tapped, on links with no delay or jitter to hide behind. Routes are
//! random, nobody cheats and nothing breaks. A language model's sessions have lengths and times, but no
//! words.

use std::ops::Range;

use hearthmesh_dispatch::canary::{self, Coin, TURNS_MAX};
use hearthmesh_model::{Element, Matrix, Model, Tensor};
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use super::{
    assess::{Run, Secrecy, View},
    content::Content,
    features::Clues,
    leaky::Leak,
    split::Split,
    tap::{Follows, TappedHop},
    truth::Sent,
};
use crate::{
    arrivals::{Arrival, Arrivals, InputPlan},
    inputs::Inputs,
    scenario::Scenario,
};

/// What a gateway takes to send an attempt on its way; it sends one at a time.
const SENDING_US: Range<u64> = 40..160;
/// From a hop's arrival to its signature.
const HOP_US: u64 = 500;
/// From one step of a session to the next.
const TOKEN_US: u64 = 10_000;
/// The fewest rows that a gateway has a later turn take over.
const REUSED_MIN: u32 = 32;

/// Sets the red team on the gateways' own canaries, or else on ones that are added with a `leak`.
pub fn rehearse(scenario: &Scenario, leak: Option<Leak>) -> Secrecy {
    let live: Vec<Arrival> = Arrivals::new(scenario).collect();
    let leaked = leak.map(|leak| leak.inject(&live, &mut scenario.rng("leak", 0)));
    let pool = &scenario.pool;
    let stand_in = || Inputs::new(&Model::generate_stages(scenario.seed, pool.width, pool.stages));
    let inputs = pool.model.is_none().then(stand_in);
    let serve = |index| {
        let own = |arrival: &&Arrival| arrival.user as usize % pool.gateways == index;
        let mut rng = scenario.rng("rehearsal", index as u64);
        let share = if leaked.is_some() { 0.0 } else { canary::SHARE };
        let (coin, inputs) = (Coin::new(rng.random(), share), inputs.as_ref());
        let (free_us, attempts, parked) = Default::default();
        let mut gateway = Gateway { scenario, inputs, index, rng, coin, free_us, attempts, parked };
        match &leaked {
            None => live.iter().filter(own).for_each(|it| gateway.serve(it)),
            Some(more) => live
                .iter()
                .chain(more)
                .filter(own)
                .for_each(|it| gateway.forward(time_us(it), it, None)),
        }
        gateway.attempts
    };
    let mut hops: Vec<_> = (0..pool.gateways).into_par_iter().flat_map(serve).collect();
    hops.sort_by_key(|hop| hop.at_us);
    let mut sent = Sent::default();
    live.iter().for_each(|arrival| *sent.entry(arrival.input.seed).or_default() += 1);
    let run = Run {
        scenario,
        hops: &hops,
        sent: &sent,
        split: Split::of(scenario, 0.0),
        left_out_ms: Vec::new(),
    };
    let clues = if inputs.is_some() { &Clues::ALL } else { &Clues::ALL[..2] };
    run.assess(&[View::Alone, View::FirstStage], clues)
}

struct Gateway<'a> {
    scenario: &'a Scenario,
    inputs: Option<&'a Inputs>,
    index: usize,
    rng: ChaCha8Rng,
    coin: Coin,
    /// When it has sent all that it was given.
    free_us: u64,
    attempts: Vec<TappedHop>,
    /// The latest attempt of each user on each text, and whether it was a canary.
    parked: FxHashMap<(u32, u64), (usize, bool)>,
}

/// The attempt that a later turn follows, and the rows that it takes over.
type Earlier = Option<(usize, u32)>;

impl Gateway<'_> {
    fn serve(&mut self, arrival: &Arrival) {
        let now_us = time_us(arrival).max(self.free_us);
        let (earlier, was_canary) = self.earlier(now_us, arrival).unzip();
        let is_canary = self.coin.toss(was_canary);
        self.parked.insert((arrival.user, arrival.input.seed), (self.attempts.len(), is_canary));
        if !is_canary {
            return self.forward(now_us, arrival, earlier);
        }
        let (rows, width) = (arrival.input.rows, self.scenario.pool.width);
        let rows = self.inputs.map(|_| canary::rows(rows, width, &mut self.rng));
        // As in a tap, a later turn has the name of its first.
        let name = earlier.map_or(self.rng.random(), |(at, _)| self.attempts[at].input);
        self.send(now_us, arrival, (name, rows), earlier);
    }

    /// What a user's request follows, and whether that was a canary. A scenario's prompts hold earlier
    /// prompts, and not the answers that were given.
    fn earlier(&self, now_us: u64, arrival: &Arrival) -> Option<((usize, u32), bool)> {
        let (at, was_canary) = *self.parked.get(&(arrival.user, arrival.input.seed))?;
        let TappedHop { rows, later_us, follows, .. } = self.attempts[at];
        let (reused, turns) =
            (rows.min(arrival.input.rows as u32 - 1), follows.map_or(0, |it| it.turns));
        (later_us?[2] <= now_us && reused >= REUSED_MIN && turns + 1 < TURNS_MAX)
            .then_some(((at, reused), was_canary))
    }

    fn forward(&mut self, at_us: u64, arrival: &Arrival, earlier: Earlier) {
        let InputPlan { kind, rows, seed, .. } = arrival.input;
        let rows = self.inputs.map(|inputs| inputs.make(kind, rows, seed));
        self.send(at_us, arrival, (seed, rows), earlier);
    }

    /// The `input` is a name that stands for its hash, and on the stand-in its rows.
    fn send(
        &mut self,
        at_us: u64,
        arrival: &Arrival,
        input: (u64, Option<Matrix>),
        earlier: Earlier,
    ) {
        let (input, rows) = (input.0, input.1.map(|rows| Tensor::round(&rows, Element::F32)));
        // After a hang-up, one more step is already on its way.
        let answer = arrival.cancel_after.unwrap_or(arrival.input.output) as u32;
        let tokens = (answer + u32::from(arrival.cancel_after.is_some())).saturating_sub(1);
        let later_us = [tokens.min(1), tokens, answer].map(|it| at_us + u64::from(it) * TOKEN_US);
        let volunteer = self.rng.random_range(0..self.scenario.pool.per_stage());
        let earlier = earlier.map(|(at, reused)| (&self.attempts[at], reused));
        let volunteer = earlier.map_or(volunteer, |(it, _)| it.volunteer());
        let request = self.rng.random();
        let hop = TappedHop {
            turn: earlier.map(|_| request),
            known_rows: earlier.map_or(0, |(_, reused)| reused),
            added: None,
            follows: earlier.map(|(it, reused)| Follows::new(it, reused, at_us)),
            at_us,
            signed_us: at_us + HOP_US,
            issued_ms: at_us / 1000,
            request,
            input,
            gateway: self.index as u16,
            route: std::iter::repeat_n(volunteer, self.scenario.pool.stages).collect(),
            position: 0,
            rows: arrival.input.rows as u32,
            tokens,
            later_us: rows.is_none().then_some(later_us),
            longest_gap_us: u64::from(tokens > 1) * TOKEN_US,
            guessed: Default::default(),
            value_bytes: [Element::F32.size() as u8; 2],
            is_exact: arrival.exact,
            content: rows.map(|rows| Content::of(&rows, &rows)).unwrap_or_default(),
        };
        self.attempts.push(hop);
        self.free_us = at_us + self.rng.random_range(SENDING_US);
    }
}

fn time_us(arrival: &Arrival) -> u64 {
    (arrival.at_s * 1e6) as u64
}
