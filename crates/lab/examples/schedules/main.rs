//! Runs real replicas of the real judge through random schedules of faults, and checks what their
//! clients were told.
//!
//! `cargo run --release -p hearthmesh-lab --example schedules -- --count 100000`
//!
//! A seed fixes the faults. It also fixes the order in which tokio wakes tasks, and so repeats a
//! run exactly, if this is built with `RUSTFLAGS="--cfg tokio_unstable"`.

#![allow(unexpected_cfgs)]

mod client;
mod disk;
mod docket;
mod history;
mod judging;
mod machine;
mod network;
mod pool;
mod schedule;
mod stock;
#[cfg(test)]
mod tests;

use std::{cell::Cell, panic, process::ExitCode, time::Duration};

use clap::{Args, Parser, ValueEnum};
use history::{Event, Violation};
use indicatif::ProgressBar;
use rayon::prelude::*;

/// A known bug, put back from outside the ledger to prove that the check can fail.
#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Bug {
    /// Syncs return before the data is safe.
    AnswerBeforeSync,
    /// A starting replica learns nothing from its peers, as in plain Raft.
    VoteWithEmptyDisk,
    /// Reads show a replica's own state without asking the leader.
    StaleRead,
    /// A command that is sent again counts again.
    DoubleCount,
    /// Leaders are not told of restarts, and count promises that have been forgotten.
    ForgottenPromise,
    /// The judge does not know a batch that is sent again.
    BatchCountsTwice,
    /// A gateway that gets no answer takes its batches for saved.
    BatchNotSentAgain,
    /// A snapshot holds the baselines and running tests from one command earlier.
    StaleSnapshot,
    /// A hit counts against whoever has the id, whichever key signed it.
    BlameById,
}

/// What the replicas run.
#[derive(Args, Clone, Copy, Debug, Default)]
struct Variant {
    /// Put a known bug back.
    #[arg(long)]
    bug: Option<Bug>,
    /// Leave the judge out: every command still makes a verdict.
    #[arg(long)]
    without_judge: bool,
}

#[derive(Parser)]
struct Arguments {
    /// How many schedules to run; a single one is narrated. RAYON_NUM_THREADS limits the cores used.
    #[arg(long, default_value_t = 1000)]
    count: u64,
    /// The seed of the first.
    #[arg(long, default_value_t = 0)]
    first: u64,
    #[command(flatten)]
    variant: Variant,
}

thread_local! {
    static SEED: Cell<u64> = const { Cell::new(0) };
}

#[derive(Default)]
struct Totals {
    saved: usize,
    reads: usize,
    faults: usize,
    disks_lost: usize,
    hops: u64,
    flagged: u64,
    terms: u64,
    recoveries: Vec<Duration>,
    failures: Vec<(u64, Violation)>,
}

fn campaign(seeds: std::ops::Range<u64>, variant: Variant, progress: &ProgressBar) -> Totals {
    let totals = parking_lot::Mutex::new(Totals::default());
    let narrates = seeds.end - seeds.start == 1;
    seeds.into_par_iter().for_each(|seed| {
        SEED.set(seed);
        let (outcome, mut totals) = (schedule::run(seed, variant, narrates), totals.lock());
        match outcome {
            Ok(outcome) => {
                let saved = outcome.history.iter().filter(|e| matches!(e, Event::Saved(_))).count();
                totals.saved += saved;
                totals.reads += outcome.history.len() - saved;
                totals.faults += outcome.faults;
                totals.disks_lost += outcome.disks_lost;
                totals.hops += outcome.tally.clean_hops + outcome.tally.hits;
                totals.flagged += outcome.tally.flagged;
                totals.terms += outcome.tally.terms;
                totals.recoveries.push(outcome.recovery);
            }
            Err(violation) => totals.failures.push((seed, violation)),
        }
        progress.inc(1);
    });
    totals.into_inner()
}

fn main() -> ExitCode {
    let Arguments { count, first, variant } = Arguments::parse();
    let report_panic = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        eprintln!("replay with --count 1 --first {}", SEED.get());
        report_panic(panic);
    }));

    let mut totals = campaign(first..first + count, variant, &ProgressBar::new(count));
    totals.failures.sort_by_key(|&(seed, _)| seed);
    for (seed, violation) in &totals.failures {
        println!("{violation}; replay with --count 1 --first {seed}");
    }
    let Totals { saved, reads, faults, disks_lost, hops, flagged, terms, mut recoveries, failures } =
        totals;
    println!("{faults} faults, {disks_lost} disks lost, {saved} commands saved, {reads} reads");
    println!("{hops} hops judged, {flagged} cheaters flagged, {terms} terms in exact");
    recoveries.sort();
    if let Some(slowest) = recoveries.last() {
        let median = recoveries[recoveries.len() / 2];
        println!("back to normal after {median:.2?} at the median, {slowest:.2?} at worst");
    }
    println!("{} passed, {} failed", recoveries.len(), failures.len());
    ExitCode::from(u8::from(!failures.is_empty()))
}
