//! `hearthmesh-lab overload`: whether a full pool stays on time.

use std::path::PathBuf;

use anyhow::{Result, bail};
use clap::ValueEnum;

use super::{Outcome, stop_signal};
use crate::overload::{Benchmark, FULL, Limit, SHORT, Setup, Trial};

#[derive(clap::Args)]
pub struct Args {
    /// What runs out first
    limit: Limit,
    /// What to run, each on a new pool [default: all; with --short, twice]
    trials: Vec<Trial>,
    /// Shorter trials, and only a sample of the answers is checked
    #[arg(long)]
    short: bool,
    /// The pool's best work, as an earlier run or another build showed it [default: it is measured]
    #[arg(long, value_name = "TOKENS_A_SECOND", value_parser = clap::value_parser!(u32).range(1..))]
    best: Option<u32>,
    /// The folder of another build's programs, whose nodes are then run
    #[arg(long, value_name = "DIR")]
    programs: Option<PathBuf>,
    /// Another pool and other users than those in scenarios/overload/
    #[arg(long, value_name = "FILE")]
    scenario: Option<PathBuf>,
    /// A new folder in which to keep each trial's logs and requests
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Instead of the scenario's own seed
    #[arg(long)]
    seed: Option<u64>,
}

#[tokio::main(worker_threads = 2)]
pub async fn run(args: Args) -> Result<Outcome> {
    let Args { limit, trials, short, best, programs, scenario, dir, seed } = args;
    let scratch = tempfile::Builder::new().prefix("hearthmesh-overload-").tempdir()?;
    let setup = Setup::new(limit, scenario, programs, dir.as_deref().unwrap_or(scratch.path()))?;
    let trials = match (&trials[..], short) {
        ([], true) => &[Trial::Twice],
        ([], false) => Trial::value_variants(),
        (named, _) => named,
    };
    let benchmark = Benchmark::new(setup, if short { SHORT } else { FULL }, seed)?;
    tokio::select! {
        passed = benchmark.run(trials, best.map(f64::from)) => passed.map(Outcome::of),
        _ = stop_signal() => bail!("interrupted"),
    }
}
