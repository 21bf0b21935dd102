//! Cheaters under random faults: a scenario with `[chaos]`, with new faults, traffic and secrets for
//! each seed. A schedule ends at its last cheater's verdict, so none gets away by outlasting it.

use std::path::PathBuf;

use anyhow::Result;
use hearthmesh_lab::{
    scenario::Scenario,
    simulate::{self, Run, Scores},
};

use crate::{
    pools,
    show::{Spread, row, table},
};

#[derive(clap::Args)]
pub struct Args {
    /// The scenario file
    #[arg(default_value = "scenarios/fault-storm.toml")]
    scenario: PathBuf,
    /// How many schedules to run
    #[arg(long, default_value_t = 1_000)]
    count: usize,
    /// The seed of the first
    #[arg(long, default_value_t = 0)]
    first: u64,
    /// Compute every audited hop, and check answers against the reference; far slower
    #[arg(long)]
    real: bool,
}

pub fn run(args: &Args) -> Result<bool> {
    let scenario = Scenario::load(&args.scenario)?;
    let stock = pools::stock_at(scenario.pool.width);
    let scores = if args.real { Scores::Real } else { Scores::Pooled };
    let runs = pools::each("schedules", args.count, |number| {
        let seed = args.first + number as u64;
        let settings = pools::until_caught(seed, scores);
        simulate::run(&Scenario { seed, ..scenario.clone() }, &stock, settings)
    });

    let sum = |count: fn(&Run) -> u64| runs.iter().map(count).sum::<u64>();
    let figure = |name: &str| runs.iter().map(|run| run.report.figures[name]).sum::<f64>();
    let cheaters = runs.iter().flat_map(|run| &run.report.cheaters);
    let waits: Spread = cheaters.clone().filter_map(|it| it.flagged_after_requests).collect();
    table("in all | count");
    row(&[&"schedules", &runs.len()]);
    row(&[&"faults", &figure("faults_carried_out")]);
    row(&[&"judges restored and compared", &figure("verifier_replays")]);
    row(&[&"requests", &sum(|run| run.report.requests.sent)]);
    row(&[&"answered", &sum(|run| run.report.requests.answered)]);
    row(&[&"answers checked", &figure("answers_checked")]);
    row(&[&"wrong", &sum(|run| run.report.requests.wrong)]);
    row(&[&"cheaters", &cheaters.count()]);
    row(&[&"flagged by the end", &waits.count()]);
    row(&[&"most requests to a verdict", &waits.at(1.0)]);
    row(&[&"missed", &sum(|run| run.missed.len() as u64)]);
    row(&[&"honest flagged", &sum(|run| run.report.honest_flagged.len() as u64)]);
    for Run { report, secret_seed, .. } in &runs {
        for violation in &report.violations {
            println!("{violation}; replay with --count 1 --first {secret_seed}");
        }
    }
    Ok(runs.iter().all(|run| run.report.passed()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_scenario_runs_at_its_own_width() {
        let scenario = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/awkward/far.toml");
        assert!(run(&Args { scenario: scenario.into(), count: 1, first: 0, real: true }).unwrap());
    }
}
