//! Second opinions: what they miss, and how much is left for trusted machines.
//!
//! A bad second clears whatever it is shown, which is the worst that an accomplice or a lazy one
//! can do. Those that never cheat themselves are never flagged, so they stay to the end.

use hearthmesh_lab::{
    deadline::DEADLINE,
    scenario::{CheaterPlan, Scenario},
    simulate::{self, Scores, Settings},
};
use hearthmesh_model::STAGES;
use rand::Rng;

use crate::{
    edge, growth,
    pools::{self, BEGINS_WITHIN, FOLLOWED, edge_cheater, name, time_for_s},
    show::{NEVER, Spread, percent, row, table},
};

/// The share of bad seconds that the operator allows for, and the true one.
const SHARES: [(Option<f64>, f64); 6] = [
    (None, 0.0),
    (Some(0.1), 0.1),
    (Some(0.2), 0.2),
    (Some(0.5), 0.5),
    (Some(0.2), 0.5),
    (Some(0.2), 0.9),
];
/// So a cheater has 40 others in its stage.
const PIPELINES: u32 = 41;
/// The pool whose cost is measured: its pipelines and gateways, and how long it runs.
const FULL_SIZE: (u32, usize) = (500, 2);
const COSTED_S: f64 = 3_600.0;

#[derive(clap::Args)]
pub struct Args {
    /// Cheaters for each line of the table
    #[arg(long, default_value_t = 10_000)]
    cheaters: usize,
}

/// One cheater in each stage, at the edge of promise 2, with a `bad` share of the rest on its side.
fn scenario(seed: u64, allowed: Option<f64>, bad: f64) -> Scenario {
    let mut scenario = pools::home_pool(seed, PIPELINES);
    (scenario.pool.spares, scenario.pool.bad_seconds) = (0, allowed);
    let rng = &mut scenario.rng("campaign", 0);
    for position in 0..STAGES {
        let from_s = time_for_s(&scenario, rng.random_range(0.0..BEGINS_WITHIN));
        scenario.cheaters.push(edge_cheater(name(position, position as u32), from_s, rng));
    }
    let accomplices = (bad * f64::from(PIPELINES - 1)).round() as usize;
    for position in 0..STAGES {
        let others = (0..PIPELINES).filter(|index| *index != position as u32);
        scenario.cheaters.extend(others.take(accomplices).map(|index| CheaterPlan {
            volunteer: name(position, index),
            share: 0.0,
            ..CheaterPlan::default()
        }));
    }
    scenario.duration_s = time_for_s(&scenario, BEGINS_WITHIN + FOLLOWED);
    scenario
}

pub fn run(args: &Args) -> bool {
    let (stock, mut reached) = (pools::stock(), true);
    let costs = pools::each("full pools", SHARES.len(), |line| {
        let mut scenario = growth::scenario(FULL_SIZE, COSTED_S);
        scenario.pool.bad_seconds = SHARES[line].0;
        simulate::run(&scenario, &stock, Settings::new(0, Scores::Pooled)).report
    });
    table(
        "bad seconds allowed for | there are | cheaters | missed | not flagged within 2,000 | median \
         | 99% | most | corrupt answers: mean | honest flagged | hops recomputed by trusted machines \
         | by seconds",
    );
    for ((allowed, bad), cost) in SHARES.into_iter().zip(costs) {
        let runs = pools::each("pools", args.cheaters.div_ceil(STAGES), |seed| {
            let settings = pools::until_caught(seed as u64, Scores::Pooled);
            let scenario = scenario(seed as u64, allowed, bad);
            let run = simulate::run(&scenario, &stock, settings);
            edge::name_the_late(&format!("{allowed:?}, {bad}, pool {seed}"), &scenario, &run);
            run
        });
        let cheaters = runs.iter().flat_map(|run| &run.report.cheaters[..STAGES]);
        let waits: Spread =
            cheaters.clone().map(|it| it.flagged_after_requests.unwrap_or(NEVER)).collect();
        let corrupt: Spread = cheaters.map(|it| it.corrupt_answers).collect();
        let missed: usize = runs.iter().map(|run| run.missed.len()).sum();
        let reports = runs.iter().map(|run| &run.report).chain([&cost]);
        let honest_flagged: usize = reports.map(|report| report.honest_flagged.len()).sum();
        let by_seconds = cost.figures.get("second_opinions").copied().unwrap_or_default();
        let of_hops = |hops: usize| percent(hops, cost.hops.served as usize);
        row(&[
            &allowed.map_or("no seconds".into(), |share| share.to_string()),
            &bad,
            &waits.count(),
            &missed,
            &waits.above(DEADLINE),
            &[0.5, 0.99, 1.0].map(|share| waits.at(share)).join(" | "),
            &format!("{:.1}", corrupt.mean()),
            &honest_flagged,
            &of_hops(cost.hops.recomputed_by_trusted as usize),
            &of_hops(by_seconds as usize),
        ]);
        let is_promised = bad <= allowed.unwrap_or_default();
        reached &= honest_flagged == 0 && cost.passed() && (missed == 0 || !is_promised);
    }
    reached
}
