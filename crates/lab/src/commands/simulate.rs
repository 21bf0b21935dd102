//! `hearthmesh-lab simulate`: a scenario in virtual time.

use std::path::PathBuf;

use crate::{
    progress::{Progress, say},
    scenario::Scenario,
    simulate::{self, Run, Scores, Settings, Stock},
};
use anyhow::Result;

use super::Outcome;
use super::reports::{make_folder_for, write_report};

/// Runs whose lines are printed even if they passed.
const RUNS_SHOWN: usize = 10;

#[derive(clap::Args)]
pub struct Args {
    /// The scenario file
    scenario: PathBuf,
    /// How many runs, each with other secrets
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    runs: u32,
    /// Where to write the report, as JSON; a page with plots goes beside it
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// The seed of the first run's secrets; later runs count up from it [default: random]
    #[arg(long, value_name = "N")]
    secret_seed: Option<u64>,
    /// Where audited hops get their scores [default: real, if that takes about a minute at most]
    #[arg(long)]
    scores: Option<Scores>,
}

pub fn run(args: Args) -> Result<Outcome> {
    let (scenario, count) = (Scenario::load(&args.scenario)?, args.runs as usize);
    args.report.as_deref().map(make_folder_for).transpose()?;
    let scores = args.scores.unwrap_or_else(|| Scores::affordable(&scenario, count));
    // Small enough for any reader of JSON to keep every digit.
    let first_seed = args.secret_seed.unwrap_or_else(|| rand::random::<u64>() >> 16);
    let stock = Stock::of(&scenario)?;
    let progress = Progress::new("simulating", count as u64);
    let runs = simulate::in_parallel(count, |number| {
        let settings = Settings::new(first_seed.wrapping_add(number as u64), scores);
        let run = simulate::run(&scenario, &stock, settings);
        progress.advance(1);
        run
    });
    drop(progress);
    if let Some(path) = &args.report {
        let title = format!("A simulation of {}, with {scores} scores", args.scenario.display());
        write_report(path, &title, &serde_json::json!({ "runs": runs }))?;
    }

    let failed: Vec<_> = runs.iter().filter(|run| !run.report.passed()).collect();
    runs.iter().take(RUNS_SHOWN).for_each(|run| say(describe(run)));
    for run in failed.iter().take(RUNS_SHOWN) {
        run.report.violations.iter().for_each(|violation| say(format!("BROKEN {violation}")));
        let (path, seed) = (args.scenario.display(), run.secret_seed);
        say(format!(
            "repeat it: hearthmesh-lab simulate {path} --secret-seed {seed} --scores {scores}"
        ));
    }
    say(format!(
        "{} of {count} runs kept every promise tested, with {scores} scores",
        count - failed.len()
    ));
    Ok(Outcome::of(failed.is_empty()))
}

fn describe(Run { report, secret_seed, .. }: &Run) -> String {
    let mut waits: Vec<_> =
        report.cheaters.iter().filter_map(|it| it.flagged_after_requests).collect();
    waits.sort_unstable();
    let slowest = waits.last().map(|most| format!(" within {most} requests")).unwrap_or_default();
    format!(
        "secret seed {secret_seed}: {} of {} answered, {} unverified, {:.1}% on time; {} of {} cheaters flagged{slowest}; {} honest flagged",
        report.requests.answered,
        report.requests.sent,
        report.requests.unverified,
        100.0 * report.on_time_share,
        waits.len(),
        report.cheaters.len(),
        report.honest_flagged.len(),
    )
}
