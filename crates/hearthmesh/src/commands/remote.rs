//! `hearthmesh remote-drill`: a drill on a pool that is spread over several machines.

use std::{
    fs,
    net::{IpAddr, SocketAddr},
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result};
use hearthmesh_lab::{
    cast, client::load::Part, cluster::Site, drill::remote, progress::say, record,
    scenario::Scenario,
};

use super::Outcome;
use crate::reports::conclude;

const FIRST_VOLUNTEER_PORT: u16 = 12_000;

#[derive(clap::Subcommand)]
pub enum Step {
    /// Write the volunteers' briefs, and print each one's host and command
    ///
    /// Each host needs the pool file, the model and its briefs, under the same paths. Its cheaters
    /// and quirks count their time from `date +%s > DIR/started` there.
    Cast {
        #[command(flatten)]
        site: SiteArgs,
        /// The volunteers' machines
        #[arg(long, required = true, value_delimiter = ',', value_name = "IP,..")]
        hosts: Vec<IpAddr>,
    },
    /// Send the scenario's traffic, write DIR/record.json, and check what holds whatever the faults
    Load {
        #[command(flatten)]
        site: SiteArgs,
        /// Send only every Nth request, so that N machines can share the work
        #[arg(long, value_name = "I/N", requires = "at")]
        part: Option<Part>,
        /// When to start, in seconds since 1970 [default: as soon as the pool is ready]
        #[arg(long, value_name = "TIME")]
        at: Option<f64>,
        /// Where to write the report, as JSON
        #[arg(long, value_name = "FILE")]
        report: Option<PathBuf>,
    },
    /// Check DIR/record.json against every promise; needs the cheaters' DIR/logs/*.diary
    Judge {
        #[command(flatten)]
        site: SiteArgs,
        /// The records of the other parts, if DIR holds that of part 0
        #[arg(long, value_name = "FILE", num_args = 1..)]
        parts: Vec<PathBuf>,
        /// What was done meanwhile, as JSON:
        /// [{"do": "kill", "nodes": ["verifier:0"], "from_unix_s": 1.8e9, "until_unix_s": null}]
        #[arg(long, value_name = "FILE")]
        faults: Option<PathBuf>,
        /// Where to write the report, as JSON
        #[arg(long, value_name = "FILE")]
        report: Option<PathBuf>,
    },
}

#[derive(clap::Args)]
pub struct SiteArgs {
    /// The scenario file
    scenario: PathBuf,
    /// The folder that `hearthmesh init` made
    #[arg(long)]
    dir: PathBuf,
}

#[tokio::main]
pub async fn run(step: Step) -> Result<Outcome> {
    match step {
        Step::Cast { site, hosts } => cast(&site.open()?, &hosts),
        Step::Load { site, part, at, report: path } => {
            let (report, record) =
                remote::load(&site.open()?, part.unwrap_or(Part::WHOLE), at).await?;
            record.save(&site.dir)?;
            conclude(&report, path.as_deref())
        }
        Step::Judge { site, parts, faults, report: path } => {
            let mut record = read_json(&site.dir.join(record::FILE_NAME))?;
            parts.iter().try_for_each(|path| remote::add_part(&mut record, read_json(path)?))?;
            let faults = faults.as_deref().map(read_json).transpose()?.unwrap_or_default();
            conclude(&remote::judge(&site.open()?, record, faults)?, path.as_deref())
        }
    }
}

/// Each host gets some of every stage, and neighbours are on different hosts.
fn cast(site: &Site, hosts: &[IpAddr]) -> Result<Outcome> {
    let (dir, pool) = (site.dir.0.display(), site.dir.pool_file());
    let mut ports = vec![FIRST_VOLUNTEER_PORT; hosts.len()];
    for machine in cast::founders(&site.scenario) {
        let name = machine.name;
        let place = (name.index as usize + name.stage.position()) % hosts.len();
        let brief = site.write_brief(machine, SocketAddr::new(hosts[place], ports[place]))?;
        ports[place] += 1;
        let (host, pool, brief) = (hosts[place], pool.display(), brief.display());
        say(format!(
            "{host} lab volunteer --pool {pool} --brief {brief} --data-dir {dir}/data/{name}"
        ));
    }
    Ok(Outcome::Fine)
}

fn read_json<T: serde::de::DeserializeOwned>(path: &Path) -> Result<T> {
    let read = || anyhow::Ok(serde_json::from_slice(&fs::read(path)?)?);
    read().with_context(|| format!("cannot read {}", path.display()))
}

impl SiteArgs {
    fn open(&self) -> Result<Site> {
        Site::elsewhere(Arc::new(Scenario::load(&self.scenario)?), &self.dir)
    }
}
