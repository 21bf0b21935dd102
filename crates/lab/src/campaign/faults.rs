//! Cheaters under random faults: a scenario with `[chaos]`, with new faults, traffic and secrets for
//! each seed. A schedule ends at its last cheater's verdict, so none gets away by outlasting it.

use std::path::PathBuf;

use anyhow::Result;

use super::{
    pools,
    table::{Spread, row, table},
};
use crate::{
    scenario::Scenario,
    simulate::{Scores, Settings, Stock},
};

#[derive(clap::Args)]
pub struct Args {
    /// The scenario file
    #[arg(default_value = "scenarios/fault-storm.toml")]
    scenario: PathBuf,
    /// How many schedules to run
    #[arg(long, default_value_t = 1_000)]
    count: u64,
    /// The seed of the first; `--count 1 --first SEED` replays one
    #[arg(long, default_value_t = 0)]
    first: u64,
    /// Compute every audited hop, and check answers against the reference; far slower
    // Can find wrong answers: none of 194,928 so far. Off for its time, which was not recorded.
    // Turn it on after a change to audits or to arithmetic. See journal/schedule-campaigns.md.
    #[arg(long)]
    real: bool,
}

pub fn run(args: &Args) -> Result<bool> {
    let scenario = Scenario::load(&args.scenario)?;
    let stock = Stock::new(0, scenario.pool.width);
    let scores = if args.real { Scores::Real } else { Scores::Pooled };
    let runs = pools::run_each(args.first..args.first + args.count, &stock, |seed| {
        (Scenario { seed, ..scenario.clone() }, Settings { scores, ..pools::until_caught(seed) })
    });

    let figure = |name: &str| runs.iter().map(|run| run.report.figures[name]).sum::<f64>();
    let cheaters = runs.iter().flat_map(|run| &run.report.cheaters);
    let waits: Spread = cheaters.clone().filter_map(|it| it.flagged_after_requests).collect();
    table("in all | count");
    row(&[&"schedules", &runs.len()]);
    row(&[&"faults", &figure("faults_carried_out")]);
    row(&[&"judges restored and compared", &figure("verifier_replays")]);
    row(&[&"requests", &pools::sum(&runs, |run| run.report.requests.sent)]);
    row(&[&"answered", &pools::sum(&runs, |run| run.report.requests.answered)]);
    row(&[&"answers checked", &figure("answers_checked")]);
    row(&[&"wrong", &pools::sum(&runs, |run| run.report.requests.wrong)]);
    row(&[&"cheaters", &cheaters.count()]);
    row(&[&"flagged by the end", &waits.count()]);
    row(&[&"most requests to a verdict", &waits.at(&[1.0])]);
    row(&[&"missed", &pools::sum(&runs, |run| run.missed.len() as u64)]);
    row(&[&"honest flagged", &pools::honest_flagged(&runs)]);
    Ok(pools::all_passed(&runs))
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
