//! `hearthmesh drill`: a scenario on real processes, held to each promise.

use std::{
    fs::{self, File},
    io::{BufWriter, Write},
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, bail};
use hearthmesh_lab::{
    cluster::{Cluster, Site},
    drill, page,
    progress::say,
    report::Report,
    scenario::Scenario,
};

use super::{Outcome, stop_signal};

#[derive(clap::Args)]
pub struct Args {
    /// The scenario file
    scenario: PathBuf,
    /// Where to write the report, as JSON; a page with plots goes beside it
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// A new folder in which to keep the disks, the logs and the clients' record
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Instead of the scenario's own seed
    #[arg(long)]
    seed: Option<u64>,
}

#[tokio::main(worker_threads = 4)]
pub async fn run(args: Args) -> Result<Outcome> {
    let scenario = Scenario::load(&args.scenario)?;
    let scenario = Arc::new(Scenario { seed: args.seed.unwrap_or(scenario.seed), ..scenario });
    args.report.as_deref().map(make_folder_for).transpose()?;
    let scratch = tempfile::Builder::new().prefix("hearthmesh-drill-").tempdir()?;
    let dir = args.dir.as_deref().unwrap_or(scratch.path());
    if dir.join("pool.toml").exists() {
        bail!("{} already holds a pool; a drill needs a new folder", dir.display());
    }
    let site = Site::prepare(scenario.clone(), dir, scenario.pool.verification)?;
    let (report, record) = tokio::select! {
        ended = async { drill::run(&*Cluster::start(site).await?).await } => ended?,
        _ = stop_signal() => bail!("interrupted"),
    };
    if args.dir.is_some() {
        record.save(dir)?;
    } else if !report.passed() {
        let again =
            format!("hearthmesh drill {} --seed {}", args.scenario.display(), scenario.seed);
        say(format!("To run it again and keep the logs: {again} --dir DIR"));
    }
    conclude(&report, args.report.as_deref())
}

/// Saves and prints a report.
pub fn conclude(report: &Report, path: Option<&Path>) -> Result<Outcome> {
    path.map(|path| write_report(path, "A drill, on real processes", report)).transpose()?;
    say(drill::summarise(report));
    Ok(if report.passed() { Outcome::Fine } else { Outcome::Failed })
}

/// Better to learn of a bad path before a long run than after it.
pub fn make_folder_for(file: &Path) -> Result<()> {
    let Some(folder) = file.parent() else { return Ok(()) };
    fs::create_dir_all(folder).with_context(|| format!("cannot make {}", folder.display()))
}

/// Writes a report as JSON and, unless that went to a pipe or the like, as a page beside it.
pub fn write_report(path: &Path, title: &str, report: &impl serde::Serialize) -> Result<()> {
    write_json(path, report)?;
    if path.symlink_metadata().is_ok_and(|file| file.is_file()) {
        let page = page::write(path, title, report).context("cannot write the report's page")?;
        eprintln!("The report, with plots: {}", page.display());
    }
    Ok(())
}

pub fn write_json(path: &Path, value: &impl serde::Serialize) -> Result<()> {
    let write = || {
        let mut file = BufWriter::new(File::create(path)?);
        serde_json::to_writer_pretty(&mut file, value)?;
        file.flush()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}
