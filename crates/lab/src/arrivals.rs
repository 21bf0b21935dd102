//! When requests are due, from whom, and with what input. Nothing here waits for an answer, though
//! whoever sends a later [`Turn`] does.

use std::collections::BTreeMap;

use rand::Rng;
use rand_chacha::ChaCha8Rng;
use rand_distr::{Exp1, StandardNormal, Zipf};

use crate::{
    machines::pick,
    scenario::{InputKind, Rows, Scenario},
};

/// The standard normal's 99th percentile.
const Z_99: f64 = 2.326_347_874;
/// The Zipf exponent of the hot inputs' popularity.
const HOT_SKEW: f64 = 1.1;
/// A user reads each token of an answer in this time, and then thinks for about so long.
const READ_S: f64 = 0.1;
const THINK_S: f64 = 5.0;

/// One request.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Arrival {
    /// When it is due, from the start of the traffic.
    pub at_s: f64,
    /// Who sends it; 0 is the busiest user.
    pub user: u32,
    /// What it holds.
    pub input: InputPlan,
    /// The tokens after which its user hangs up, if it does: at least one, and not all.
    pub cancel_after: Option<usize>,
    /// Whether it asks for `exact`.
    pub exact: bool,
    /// Its place in its conversation.
    pub turn: Turn,
}

/// A later turn's prompt is that of the turn before, the answer that its user got, and more text. It is sent
/// when it is due or when that answer has ended, whichever is later.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Turn {
    /// The number of the conversation's first request among all, from 0.
    pub conversation: usize,
    /// The further text, unless it is the first turn. The arrival's own `input` has the size that the
    /// prompt has if every earlier answer came.
    pub added: Option<Addition>,
    /// Whether another turn follows.
    pub goes_on: bool,
}

/// What a user adds to a conversation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Addition {
    /// How many tokens.
    pub rows: usize,
    /// Of the text.
    pub seed: u64,
}

impl Arrival {
    /// The tokens of its prompt and of the answer that its user means to read.
    fn rows_after(&self) -> usize {
        self.input.rows + self.cancel_after.unwrap_or(self.input.output)
    }
}

/// All that decides an input's values. Equal plans give equal inputs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct InputPlan {
    /// What the values look like.
    pub kind: InputKind,
    /// How many rows.
    pub rows: usize,
    /// The tokens of its answer. The stand-in's answer counts as one.
    pub output: usize,
    /// Of the values.
    pub seed: u64,
    /// Its rank among the hot inputs, from 0, if it is one.
    pub hot: Option<u32>,
}

/// A scenario's requests, in order, until its `duration_s`.
pub struct Arrivals<'a> {
    scenario: &'a Scenario,
    rng: ChaCha8Rng,
    /// For `exact` and later turns, so that those keys change nothing else of a seed's traffic.
    wishes: ChaCha8Rng,
    /// The latest request of each conversation that goes on, and the turns that it has left; by the
    /// microsecond from which the next may come.
    conversations: BTreeMap<(u64, usize), (Arrival, usize)>,
    users: Zipf<f64>,
    popularity: Zipf<f64>,
    /// Drawn when first needed, as there may be very many.
    hot: rustc_hash::FxHashMap<u32, InputPlan>,
    now_s: f64,
    /// The present rate, and when it next changes.
    stretch: (f64, f64),
    count: usize,
}

impl<'a> Arrivals<'a> {
    /// The same scenario always gives the same requests.
    pub fn new(scenario: &'a Scenario) -> Self {
        let traffic = &scenario.traffic;
        let zipf = |count: u32, skew| Zipf::new(f64::from(count.max(1)), skew).expect("validated");
        Self {
            scenario,
            rng: scenario.rng("arrivals", 0),
            wishes: scenario.rng("wishes", 0),
            conversations: BTreeMap::new(),
            users: zipf(traffic.users, traffic.user_skew),
            popularity: zipf(traffic.hot_inputs, HOT_SKEW),
            hot: Default::default(),
            now_s: 0.0,
            stretch: stretch_at(scenario, 0.0),
            count: 0,
        }
    }

    /// Moves on by the time in which `expected` requests are expected.
    fn advance(&mut self, mut expected: f64) -> Option<f64> {
        while self.now_s < self.scenario.duration_s {
            let (rate, until_s) = self.stretch;
            let room = rate * (until_s - self.now_s);
            if expected < room {
                self.now_s += expected / rate;
                return Some(self.now_s);
            }
            expected -= room;
            self.now_s = until_s;
            self.stretch = stretch_at(self.scenario, until_s);
        }
        None
    }

    /// The next turn of a conversation takes the place of a `new` request, if one is due, so the rate
    /// stays. A conversation ends before its prompt would pass `rows.max`, beside any system prompt.
    fn take_turn(&mut self, new: Arrival) -> Arrival {
        let traffic = &self.scenario.traffic;
        let most_rows = traffic.system_prompt_tokens + traffic.rows.max;
        let due = self.conversations.first_entry().filter(|it| it.key().0 as f64 <= new.at_s * 1e6);
        let (mut arrival, left) = match due.map(|entry| entry.remove()) {
            Some((last, left)) => {
                let rows = (last.rows_after() + new.input.rows).min(most_rows);
                let input = InputPlan { rows, seed: last.input.seed, hot: None, ..new.input };
                let added = Addition { rows: rows - last.rows_after(), seed: new.input.seed };
                let turn = Turn { added: Some(added), ..last.turn };
                (Arrival { input, user: last.user, exact: last.exact, turn, ..new }, left - 1)
            }
            None => {
                let rows = traffic.system_prompt_tokens + new.input.rows;
                let first = Arrival { input: InputPlan { rows, ..new.input }, ..new };
                (first, size(traffic.turns, None, &mut self.wishes) - 1)
            }
        };
        arrival.turn.goes_on = left > 0 && arrival.rows_after() < most_rows;
        if arrival.turn.goes_on {
            let thought_s = THINK_S * self.wishes.sample::<f64, _>(Exp1);
            let next_s = arrival.at_s + READ_S * arrival.input.output as f64 + thought_s;
            self.conversations.insert(((next_s * 1e6) as u64, self.count), (arrival, left));
        }
        arrival
    }

    fn hot_input(&mut self) -> InputPlan {
        let (scenario, rank) = (self.scenario, self.rng.sample(self.popularity) as u32 - 1);
        *self.hot.entry(rank).or_insert_with(|| {
            let mut rng = scenario.rng("hot input", rank.into());
            let place = rng.random::<u32>() as usize;
            InputPlan { hot: Some(rank), ..fresh_input(scenario, place, &mut rng) }
        })
    }
}

impl Iterator for Arrivals<'_> {
    type Item = Arrival;

    fn next(&mut self) -> Option<Arrival> {
        let traffic = &self.scenario.traffic;
        let gap = match &traffic.recorded {
            Some(trace) => trace.at(self.count).gap,
            None => self.rng.sample(Exp1),
        };
        let at_s = self.advance(gap)?;
        let input = if self.rng.random_bool(traffic.repeat_share) {
            self.hot_input()
        } else {
            fresh_input(self.scenario, self.count, &mut self.rng)
        };
        let turn = Turn { conversation: self.count, ..Turn::default() };
        self.count += 1;
        let user = self.rng.sample(self.users) as u32 - 1;
        let cancels = input.output > 1 && self.rng.random_bool(traffic.cancel_share);
        let cancel_after = cancels.then(|| self.rng.random_range(1..input.output));
        let exact = self.wishes.random_bool(traffic.exact_share);
        Some(self.take_turn(Arrival { at_s, user, input, cancel_after, exact, turn }))
    }
}

/// A new input, whose sizes are those at `place` in the trace if there is one.
fn fresh_input(scenario: &Scenario, place: usize, rng: &mut ChaCha8Rng) -> InputPlan {
    let traffic = &scenario.traffic;
    let recorded = traffic.recorded.as_ref().map(|trace| trace.at(place));
    let rows = size(traffic.rows, recorded.map(|it| it.rows), rng);
    let (kind, output) = match scenario.pool.model {
        Some(_) => {
            (InputKind::Tokens, size(traffic.output_tokens, recorded.and_then(|it| it.output), rng))
        }
        None => (pick(&traffic.inputs, rng), 1),
    };
    InputPlan { kind, rows, output, seed: rng.random(), hot: None }
}

/// The `recorded` multiple of the median, or else a log-normal one.
fn size(sizes: Rows, recorded: Option<f64>, rng: &mut ChaCha8Rng) -> usize {
    let drawn = || (sizes.p99 / sizes.median).powf(rng.sample::<f64, _>(StandardNormal) / Z_99);
    ((sizes.median * recorded.unwrap_or_else(drawn)).round() as usize).clamp(1, sizes.max)
}

/// The rate at `now_s`, and the next moment at which it may change.
fn stretch_at(scenario: &Scenario, now_s: f64) -> (f64, f64) {
    let traffic = &scenario.traffic;
    let (past, coming) =
        traffic.phases.split_at(traffic.phases.partition_point(|p| p.at_s <= now_s));
    let rate = past.last().map_or(traffic.rate, |phase| phase.rate);
    let until_s = coming.first().map_or(f64::MAX, |phase| phase.at_s).min(scenario.duration_s);
    let Some(bursts) = traffic.bursts else { return (rate, until_s) };

    let calm_s = bursts.every_s - bursts.for_s;
    let calm = ((bursts.every_s - bursts.times * bursts.for_s) / calm_s).max(0.0);
    let edges = ((now_s / bursts.every_s) as u64..).flat_map(|period| {
        let offset_s = scenario.rng("burst", period).random_range(0.0..calm_s);
        let start_s = period as f64 * bursts.every_s + offset_s;
        [(calm, start_s), (bursts.times, start_s + bursts.for_s)]
    });
    let (times, edge_s) = edges.into_iter().find(|edge| edge.1 > now_s).expect("periods never end");
    (rate * times, until_s.min(edge_s))
}
