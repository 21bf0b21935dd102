//! `hearthmesh-lab scripted-volunteer`: a volunteer that does what a scenario says of it.

use std::{fs, path::PathBuf, sync::Arc};

use anyhow::{Context, Result};
use hearthmesh::{Outcome, PoolArgs};
use hearthmesh_exact::cpu::{Cpu, CpuOptions};
use hearthmesh_model::language::Compute;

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
    /// The memory for a converted model's KV cache, which holds one whole context in any case
    #[arg(long, env = "HEARTHMESH_CACHE_MIB", value_name = "MIB")]
    cache_mib: Option<usize>,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args, place: Place) -> Result<Outcome> {
    let Args { pool: files, script, data_dir, cache_mib } = args;
    let pool = files.load()?;
    let model = files.model(&pool, None)?;
    if let Some(mib) = cache_mib.filter(|_| model.is_converted()) {
        let device = Arc::new(Cpu::new(CpuOptions { threads: 1, ..CpuOptions::default() })?);
        model.compute_on(Compute { device, cache_bytes: mib << 20, cache_rows_min: pool.max_rows });
    }
    let text = fs::read(&script).with_context(|| format!("cannot read {}", script.display()))?;
    let script = serde_json::from_slice(&text)?;
    scripted::volunteer::run(script, Arc::new(pool), model, data_dir, place).await?;
    Ok(Outcome::Fine)
}
