//! `hearthmesh-lab drill`: a scenario on real processes, held to each promise.

use std::{path::PathBuf, pin::pin, sync::Arc};

use crate::{
    cluster::{Cluster, Site},
    drill,
    progress::say,
    scenario::Scenario,
};
use anyhow::{Result, bail};
use hearthmesh_host::operator::PoolDir;

use super::reports::{conclude, make_folder_for};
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
    /// Run the volunteers on so many cores, and the trusted nodes on the others
    // Off, since shared cores carry more traffic. Turn it on to judge promise 5: on shared cores volunteers
    // feel the auditor begin a displaced answer, which adds 0.02 to the AUC. See journal/two-faint-leaks.md.
    #[arg(long, value_name = "COUNT")]
    volunteer_cores: Option<usize>,
}

#[tokio::main(worker_threads = 4)]
pub async fn run(args: Args) -> Result<Outcome> {
    let scenario = Scenario::load(&args.scenario)?;
    let (seed, volunteer_cores) = (args.seed.unwrap_or(scenario.seed), args.volunteer_cores);
    let scenario = Arc::new(Scenario { seed, volunteer_cores, ..scenario });
    args.report.as_deref().map(make_folder_for).transpose()?;
    let scratch = tempfile::Builder::new().prefix("hearthmesh-drill-").tempdir()?;
    let dir = args.dir.as_deref().unwrap_or(scratch.path());
    if PoolDir(dir.into()).pool_file().exists() {
        bail!("{} already holds a pool; a drill needs a new folder", dir.display());
    }
    let site = Site::prepare(scenario.clone(), dir, scenario.pool.verification)?;
    let mut stop = pin!(stop_signal());
    let cluster = tokio::select! {
        cluster = Cluster::start(site) => cluster?,
        _ = &mut stop => bail!("interrupted"),
    };
    // The first signal ends the traffic, and what there was is judged. A second ends the drill.
    let (report, record) = tokio::select! {
        ended = drill::run(&cluster, stop) => ended?,
        _ = async { (stop_signal().await, stop_signal().await) } => bail!("interrupted"),
    };
    if args.dir.is_some() {
        record.save(dir)?;
    } else if !report.passed() {
        let again =
            format!("hearthmesh-lab drill {} --seed {}", args.scenario.display(), scenario.seed);
        say(format!("To run it again and keep the logs: {again} --dir DIR"));
    }
    conclude(&report, args.report.as_deref())
}
