//! Cheaters under random faults: a scenario with `[chaos]`, with new faults, traffic and secrets for
//! each seed.

use std::path::PathBuf;

use anyhow::Result;
use hearthmesh_lab::{
    faults,
    scenario::Scenario,
    simulate::{self, Run, Scores, Settings},
};

use crate::{
    pools,
    show::{Spread, row, table},
};

#[derive(clap::Args)]
pub struct Args {
    #[arg(default_value = "scenarios/chaos.toml")]
    scenario: PathBuf,
    /// How many schedules to run
    #[arg(long, default_value_t = 1_000)]
    count: usize,
    /// The seed of the first
    #[arg(long, default_value_t = 0)]
    first: u64,
}

pub fn run(args: &Args) -> Result<bool> {
    let (scenario, stock) = (Scenario::load(&args.scenario)?, pools::stock(0));
    let (faults, runs): (Vec<_>, Vec<_>) = pools::each("schedules", args.count, |number| {
        let seed = args.first + number as u64;
        let scenario = Scenario { seed, ..scenario.clone() };
        let run = simulate::run(&scenario, &stock, Settings::new(seed, Scores::Pooled));
        (faults::schedule(&scenario).len(), run)
    })
    .into_iter()
    .unzip();

    let sum = |count: fn(&Run) -> u64| runs.iter().map(count).sum::<u64>();
    let cheaters = runs.iter().flat_map(|run| &run.report.cheaters);
    let waits: Spread = cheaters.clone().filter_map(|it| it.flagged_after_requests).collect();
    table("in all | count");
    row(&[&"schedules", &runs.len()]);
    row(&[&"faults", &faults.iter().sum::<usize>()]);
    row(&[&"requests", &sum(|run| run.report.requests.sent)]);
    row(&[&"answered", &sum(|run| run.report.requests.answered)]);
    row(&[&"cheaters", &cheaters.count()]);
    row(&[&"flagged by the end", &waits.count()]);
    row(&[&"most requests to a verdict", &waits.at(1.0)]);
    row(&[&"missed", &sum(|run| run.missed.len() as u64)]);
    row(&[&"honest flagged", &sum(|run| run.report.honest_flagged.len() as u64)]);
    let failed = |run: &&Run| run.report.requests.sent - run.report.requests.answered;
    if let Some(worst) = runs.iter().max_by_key(failed) {
        row(&[&format!("most requests failed, by seed {}", worst.secret_seed), &failed(&worst)]);
    }
    for Run { report, secret_seed, .. } in &runs {
        for violation in &report.violations {
            println!("{violation}; replay with --count 1 --first {secret_seed}");
        }
    }
    Ok(runs.iter().all(|run| run.report.passed()))
}
