//! Long experiments on the simulator. Each prints its tables as Markdown, and is repeated exactly by
//! the same arguments. `docs/figures.md` has the results.

mod colluders;
mod edge;
mod faults;
mod growth;
mod honest;
mod loose;
mod pools;
mod rivals;
mod show;
mod signs;
mod splits;
mod wary;

use std::process::ExitCode;

use clap::Parser;

/// Long experiments on the simulator. They use every core, or RAYON_NUM_THREADS of them.
#[derive(Parser)]
enum Campaign {
    /// Days of 4,000 volunteers, of which no honest one may be flagged
    HonestDays(honest::Args),
    /// Budgets of 0.1 and 0.01, with honest volunteers at the very edge of each null
    LooseBudget(loose::Args),
    /// Cheaters at the edge of promise 2, of which none may be missed
    Edge(edge::Args),
    /// Neighbours who push inside their bounds, against strength and share
    Colluders(colluders::Args),
    /// Neighbours who split a distortion so that no direction shows
    Splits(splits::Args),
    /// Colluders who look out for their cases, and behave while they think that one is open
    Wary(wary::Args),
    /// Pushes inside a language model's bound, and what attackers can do to the honest
    Signs(signs::Args),
    /// This judge beside four other ways of checking
    Rivals(rivals::Args),
    /// Cheaters under random faults of every kind
    Faults(faults::Args),
    /// 40,000 volunteers at 12,000 requests a second
    Growth(growth::Args),
}

fn main() -> anyhow::Result<ExitCode> {
    let reached = match Campaign::parse() {
        Campaign::HonestDays(args) => honest::run(&args)?,
        Campaign::LooseBudget(args) => loose::run(&args),
        Campaign::Edge(args) => edge::run(&args)?,
        Campaign::Colluders(args) => colluders::run(&args)?,
        Campaign::Splits(args) => splits::run(&args),
        Campaign::Wary(args) => wary::run(&args),
        Campaign::Signs(args) => signs::run(&args)?,
        Campaign::Rivals(args) => rivals::run(&args),
        Campaign::Faults(args) => faults::run(&args)?,
        Campaign::Growth(args) => growth::run(&args),
    };
    Ok(if reached { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
