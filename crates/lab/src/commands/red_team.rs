//! `hearthmesh-lab red-team`: tries to tell injected canaries from real requests.

use std::path::PathBuf;

use crate::{
    redteam::{Clues, Leak, assess_by, rehearse},
    scenario::Scenario,
};
use anyhow::{Context, Result};

use super::Outcome;

#[derive(clap::Args)]
pub struct Args {
    /// The pool and its traffic
    scenario: PathBuf,
    /// The taps that a drill of the scenario left [default: tap its traffic in virtual time]
    #[arg(long, value_name = "DIR")]
    taps: Option<PathBuf>,
    /// Score each part of the traffic by itself, to find a leak's source
    // Off, since it leaves out some scores by which the promise is judged. Turn it on once a drill has
    // found a leak. See journal/attacks-on-version-2.md.
    #[arg(long, requires = "taps")]
    parts: bool,
    /// Use an injector with this flaw
    // Shows that the classifier finds a leak. Off, since it then scores a flawed injector and not
    // ours. Turn it on after changing the classifier. No measured gain. No journal entry.
    #[arg(long, conflicts_with = "taps")]
    leak: Option<Leak>,
}

pub fn run(args: Args) -> Result<Outcome> {
    let scenario = Scenario::load(&args.scenario)?;
    let clues: &[_] = if args.parts { &Clues::PARTS } else { &Clues::ALL };
    let secrecy = match &args.taps {
        Some(dir) => assess_by(clues, dir, &scenario, &[])
            .with_context(|| format!("cannot read the taps in {}", dir.display()))?,
        None => rehearse(&scenario, args.leak),
    };
    print!("{secrecy}");
    let (finding, outcome) = match secrecy.holds {
        Some(true) => ("Promise 5 holds.", Outcome::Fine),
        Some(false) => ("Canaries can be told from real requests.", Outcome::Failed),
        None => ("Too few canaries to tell whether the AUC is within 0.52.", Outcome::Fine),
    };
    println!("{finding}");
    Ok(outcome)
}
