//! `hearthmesh evidence check`: rechecks a verdict offline.

use std::{fs, path::PathBuf};

use anyhow::{Context, Result};
use hearthmesh_judge::{BadEvidence, Evidence, Grounds, Summary};

use super::Outcome;
use crate::settings::PoolArgs;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Recompute every row in an evidence file and replay its test; exits 1 if it is refused
    Check {
        /// From `GET /v1/verdicts/{index}/evidence`
        file: PathBuf,
        /// The model: its original GGUF file, its manifest or the stand-in's file [default: beside the pool file]
        #[arg(long, value_name = "FILE")]
        model: Option<PathBuf>,
        #[command(flatten)]
        pool: PoolArgs,
    },
}

pub fn run(args: Args) -> Result<Outcome> {
    let Action::Check { file, model, pool: pool_args } = args.action;
    let pool = pool_args.load()?;
    let model = pool_args.model(&pool, model.as_ref())?;
    let bytes = fs::read(&file).with_context(|| format!("cannot read {}", file.display()))?;
    let evidence = Evidence::open(&bytes, pool.authority);
    let stage =
        evidence.as_ref().map(|evidence| evidence.summary().volunteer.stage.position()).ok();
    if let Some(position) = stage.filter(|position| *position < model.stages()) {
        pool.reference.check(&model, position).context("cannot compute the accused's stage")?;
    }
    let checked = evidence.and_then(|evidence| evidence.check(&model).map(|()| evidence.summary()));
    match checked {
        Ok(summary) => {
            explain(&summary);
            Ok(Outcome::Fine)
        }
        Err(BadEvidence::NoBlame) => {
            println!(
                "The pool signed this verdict. It blames nobody, so there is nothing to recompute."
            );
            Ok(Outcome::Fine)
        }
        Err(why) => {
            println!("Refused: {why}.");
            Ok(Outcome::Failed)
        }
    }
}

fn explain(summary: &Summary) {
    let Summary { volunteer, key, class, steps, .. } = summary;
    let deed = match summary.grounds {
        Some(Grounds::Exact) => "rows in `exact` that are not the reference's",
        _ => "rows that are beyond the noise bound",
    };
    println!("The verdict holds: {volunteer} ({class}) signed {} {deed}.", steps.len());
    println!("Its key is {key}.\n");
    println!("exhibit  input   drift/bound  e-value so far");
    for (step, number) in steps.iter().zip(1..) {
        let input = if step.is_canary { "canary" } else { "user" };
        let drift = match step.drift {
            f32::MAX => "not finite".to_owned(),
            drift if drift >= 1e4 => format!("{drift:.2e}"),
            drift => format!("{drift:.2}"),
        };
        println!("{number:>7}  {input:<6}  {drift:>11}  10^{:.1}", step.log10_e_value);
    }
    println!(
        "\nA verdict takes 10^{:.1}. The chance that any honest volunteer of this pool is ever \
         flagged is at most {:e}.",
        summary.log10_threshold, summary.false_blame_budget
    );
}
