//! `hearthmesh-lab scripted-volunteer`: a volunteer that does what a scenario says of it.

use std::{fs, path::PathBuf, sync::Arc};

use anyhow::{Context, Result};
use hearthmesh::{Outcome, PoolArgs};

use crate::scripted::{self, line::Place};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pool: PoolArgs,
    /// Its key, its arithmetic, and all else that the scenario says of it
    #[arg(long, value_name = "FILE")]
    script: PathBuf,
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(Args { pool: files, script, data_dir }: Args, place: Place) -> Result<Outcome> {
    let pool = files.load()?;
    let model = files.model(&pool, None)?;
    let text = fs::read(&script).with_context(|| format!("cannot read {}", script.display()))?;
    let script = serde_json::from_slice(&text)?;
    scripted::volunteer::run(script, Arc::new(pool), model, data_dir, place).await?;
    Ok(Outcome::Fine)
}
