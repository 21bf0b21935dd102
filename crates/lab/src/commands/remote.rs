//! `hearthmesh-lab remote-drill`: a drill on a pool that is spread over several machines. Whoever
//! runs those starts the nodes and causes the faults, and says afterwards what they did.

use std::{
    collections::BTreeMap,
    fs,
    net::{IpAddr, SocketAddr},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use crate::{
    checks,
    client::{Client, load::Load},
    clock::{Clock, unix_s},
    cluster::Site,
    drill::{self, READ_PAUSE_UNDER_FAULTS, Session},
    machines,
    progress::{announce, say},
    record::{self, AppliedFault, Record},
    report::Report,
    scenario::{Evasion, Fault, Harm, Node, Scenario, Target},
};
use anyhow::{Context, Result, ensure};
use hearthmesh_model::Model;
use rayon::prelude::*;

use super::Outcome;
use super::reports::conclude;

const FIRST_VOLUNTEER_PORT: u16 = 12_000;
/// All generators but the first read only to learn whose receipts to look up.
const SELDOM: Duration = Duration::from_secs(1);
const TELL_EVERY_S: u64 = 5;

/// A fault that somebody else caused. A partition is a `cut-off` of the side without the clients' gateways.
#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct OutsideFault {
    #[serde(rename = "do")]
    harm: Harm,
    /// What the scenario calls them.
    target: Option<Target>,
    nodes: Vec<Node>,
    from_unix_s: f64,
    until_unix_s: Option<f64>,
}

#[derive(clap::Subcommand)]
pub enum Step {
    /// Write the volunteers' scripts, and print each one's host and command
    ///
    /// Each host needs the pool file, the model and its scripts, under the same paths. Its cheaters
    /// and quirks count their time from `date +%s > DIR/started` there. With churn, a newcomer's line
    /// ends in `# SECONDS NAME`: start it then, and send that other volunteer SIGTERM.
    #[command(alias = "cast")]
    Scripts {
        #[command(flatten)]
        site: SiteArgs,
        /// The volunteers' machines
        #[arg(long, required = true, value_delimiter = ',', value_name = "IP,..")]
        hosts: Vec<IpAddr>,
        /// Put each pipeline on one host, where links between hosts are what costs most
        // Saves the hosts' network; the gain was not measured. Off, since a real pool's hops cross
        // one. Turn it on if that network is the limit. See journal/full-scale-llm.md.
        #[arg(long)]
        whole_pipelines: bool,
    },
    /// Send the scenario's traffic, write DIR/record.json and DIR/metrics.jsonl, and check what holds whatever the faults
    Load {
        #[command(flatten)]
        site: SiteArgs,
        /// Send only every Nth request, so that N machines can share the work
        #[arg(long, value_name = "I/N", requires = "at", value_parser = part)]
        part: Option<(usize, usize)>,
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
        Step::Scripts { site, hosts, whole_pipelines } => {
            write_scripts(&site.open()?, &hosts, whole_pipelines)
        }
        Step::Load { site, part, at, report } => {
            conclude(&load(&site.open()?, part.unwrap_or((0, 1)), at).await?, report.as_deref())
        }
        Step::Judge { site, parts, faults, report } => {
            let faults = faults.as_deref().map(read_json).transpose()?.unwrap_or_default();
            conclude(&judge(&site.open()?, &parts, faults)?, report.as_deref())
        }
    }
}

fn part(text: &str) -> Result<(usize, usize), &'static str> {
    let (index, of) = text.split_once('/').unwrap_or_default();
    let part = index.parse().ok().zip(of.parse().ok()).filter(|(index, of)| index < of);
    part.ok_or("of three parts, give 0/3, 1/3 or 2/3")
}

async fn load(site: &Site, part: (usize, usize), zero_unix_s: Option<f64>) -> Result<Report> {
    let (scenario, client) = (&site.scenario, Client::new(site.pool.clone(), &site.issuer.key));
    let model = Model::open(site.dir.model_file())?;
    let is_told = scenario.cheaters.iter().any(|it| it.evades(Evasion::ToldCanaries));
    let tap_dir = is_told.then(|| site.tap_dir());
    let load = Load::new(scenario.clone(), client.clone(), model, tap_dir.as_deref())?;
    say("Waiting for requests to come back audited");
    load.warm_up(part.1).await?;
    let supply = load.supply(part).await;
    ensure!(
        zero_unix_s.is_none_or(|it| it > unix_s()),
        "the pool was not ready by then; give a later time"
    );
    let clock = Clock::starting_at(zero_unix_s.unwrap_or_else(unix_s));
    say(format!("The traffic starts at {:.3} s since 1970", clock.zero_unix_s));
    clock.reach(0.0).await;

    let (mut session, mut drained_s) = (Session::new(client, clock).among(part.1), 0.0);
    let diary = (part.0 == 0).then(|| fs::File::create(site.dir.0.join("metrics.jsonl")));
    session.counters.diary = diary.transpose()?;
    let traffic = async {
        tokio::select! {
            checker = load.run(supply, clock) => Ok((checker?, Record::default())),
            never = keep_telling(&load, clock) => never,
        }
    };
    let pause = if part.0 == 0 { READ_PAUSE_UNDER_FAULTS } else { SELDOM };
    let mut record = session.watch(site, pause, traffic, || drained_s = clock.now_s()).await?;
    // The rest takes minutes, and the machines may be gone by then.
    record.save(&site.dir.0)?;
    say("The record is saved, so far without receipts and checks");
    session.complete(site, &mut record).await?;
    say("The pool is no longer needed");
    tokio::task::block_in_place(|| load.check_streams(&mut record))?;
    record.save(&site.dir.0)?;
    let mut report = checks::judge_blind(scenario, &record);
    session.counters.enter(&mut report);
    report.figures.insert("drained_after_s".into(), drained_s - scenario.duration_s);
    Ok(report)
}

/// Says now and then how `load` is going.
async fn keep_telling(load: &Load, clock: Clock) -> ! {
    let mut lines = load.tally.lines(TELL_EVERY_S);
    loop {
        tokio::time::sleep(Duration::from_secs(TELL_EVERY_S)).await;
        announce(clock.now_s(), lines.next().unwrap_or_default());
    }
}

fn judge(site: &Site, parts: &[PathBuf], faults: Vec<OutsideFault>) -> Result<Report> {
    let mut record: Record = read_json(&site.dir.0.join(record::FILE_NAME))?;
    // The other parts' reads are left out: two machines' clocks do not agree well enough to say which
    // of two reads came first.
    for part in parts.par_iter().map(|path| read_json(path)).collect::<Result<Vec<Record>>>()? {
        ensure!(record.zero_unix_s == part.zero_unix_s, "the parts did not start together");
        record.exchanges.extend(part.exchanges);
        record.refused_receipts.extend(part.refused_receipts);
        record.audits_left = record.audits_left.max(part.audits_left);
    }
    record.exchanges.sort_by(|a, b| a.due_s.total_cmp(&b.due_s));
    record.departures =
        machines::departures(&site.scenario).map(|it| (it.leaver, it.at_s)).collect();
    drill::read_cheaters_logs(site, &mut record)
        .context("copy each cheater's log from its machine")?;
    for OutsideFault { harm, target, nodes, from_unix_s, until_unix_s } in faults {
        let target = target.unwrap_or((*nodes.first().context("a fault hit no node")?).into());
        let (at_s, for_s) =
            (from_unix_s - record.zero_unix_s, until_unix_s.map(|it| it - from_unix_s));
        let fault = Fault { at_s, for_s, harm, target, age_s: 0.0, one_way: None };
        let hit_leader = nodes.iter().any(|node| matches!(node, Node::Verifier(_)));
        record.faults.push(AppliedFault { fault, nodes, hit_leader });
    }
    let mut report = checks::judge(&site.scenario, &record);
    // Nothing here watched the other machines' processes.
    report.also_promised.extend(["no_crashes", "signs_own_results"].map(|it| (it.into(), None)));
    Ok(report)
}

/// Each host gets some of every stage. A newcomer has the host of the volunteer that it replaces.
fn write_scripts(site: &Site, hosts: &[IpAddr], whole_pipelines: bool) -> Result<Outcome> {
    let (dir, pool) = (site.dir.0.display(), site.dir.pool_file());
    site.write_map()?;
    let (mut ports, mut places) = (vec![FIRST_VOLUNTEER_PORT; hosts.len()], BTreeMap::new());
    let founders = machines::founders(&site.scenario).into_iter().map(|it| (it, None));
    let newcomers = machines::departures(&site.scenario).map(|it| (it.newcomer, Some(it)));
    for (machine, departure) in founders.chain(newcomers) {
        let name = machine.name;
        if let Node::Volunteer(first) = site.scenario.pool.host_of(Node::Volunteer(name))
            && first != name
        {
            places.insert(name, places[&first]);
            continue;
        }
        let shift = if whole_pipelines { 0 } else { name.stage.position() };
        let place =
            departure.map_or((name.index as usize + shift) % hosts.len(), |it| places[&it.leaver]);
        places.insert(name, place);
        let script = site.write_script(machine, SocketAddr::new(hosts[place], ports[place]))?;
        ports[place] += 1;
        let (host, pool, script) = (hosts[place], pool.display(), script.display());
        let region = site.scenario.pool.region_of(Node::Volunteer(name));
        let map =
            site.map_file().map(|it| format!(" --lab-map {} --lab-region {region}", it.display()));
        let map = map.unwrap_or_default();
        let when = departure.map(|it| format!(" # {} {}", it.at_s, it.leaver)).unwrap_or_default();
        say(format!(
            "{host} scripted-volunteer{map} --pool {pool} --script {script} \
             --data-dir {dir}/data/{name}{when}"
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
