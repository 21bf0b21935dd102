//! A scenario's pool, as processes on this machine.
//!
//! Invariant: no process outlives the [`Cluster`], nor the command that holds it, however that ends.

pub(crate) mod injector;
mod process;
mod site;
pub mod synced;

use std::{
    collections::BTreeMap,
    fs,
    path::Path,
    sync::{Arc, Weak},
    time::Duration,
};

use anyhow::{Context, Result, bail};
use hearthmesh_engine::Checked;
use hearthmesh_model::Model;
use hearthmesh_protocol::Name;
use parking_lot::Mutex;
use rustix::process::Signal;
use serde_json::json;
pub use site::{Site, shipped_program};
use tokio::{
    io::AsyncReadExt,
    signal::unix::{self, SignalKind},
    time::{Instant, sleep, timeout},
};

pub use self::process::{Condition, Process, Recipe, Usage, launch_if_asked};
use crate::{
    client::{Client, load::Load},
    clock::{Clock, unix_s},
    faults,
    machines::{self, Machine},
    progress::Progress,
    report::ByRole,
    scenario::{CheaterPlan, Node},
    scripted::{
        script::{Cheat, ORDER},
        sent::Counts,
    },
};

/// How long a pool may go without a step forward while it starts.
const START_TIMEOUT: Duration = Duration::from_secs(90);
/// How long trusted nodes get to end by themselves.
const STOP_TIMEOUT: Duration = Duration::from_secs(1);
const POLL: Duration = Duration::from_millis(20);

/// The running pool.
pub struct Cluster {
    /// Its files.
    pub site: Site,
    /// For talking to it.
    pub client: Client,
    /// When its first process was started.
    pub began: Instant,
    /// Its scenario's traffic.
    pub load: Arc<Load>,
    processes: Mutex<BTreeMap<Node, Process>>,
    crashes: Mutex<Vec<(Node, String)>>,
}

impl Cluster {
    /// Starts every process, and waits until requests come back audited from every gateway.
    pub async fn start(site: Site) -> Result<Arc<Self>> {
        let client = Client::new(site.pool.clone(), &site.issuer.key);
        let model = Model::open(site.dir.model_file())?;
        let load = Load::new(site.scenario.clone(), client.clone(), model, Some(&site.tap_dir()))?;
        let (processes, crashes) = Default::default();
        let cluster =
            Arc::new(Self { site, client, began: Instant::now(), load, processes, crashes });
        tokio::spawn(reap(Arc::downgrade(&cluster), unix::signal(SignalKind::child())?));
        tokio::select! {
            started = cluster.bring_up() => started?,
            crashed = cluster.first_crash() => bail!(crashed),
        }
        Ok(cluster)
    }

    async fn bring_up(&self) -> Result<()> {
        for node in self.site.scenario.pool.trusted() {
            self.add(node, self.site.trusted(node)?)?;
        }
        // Volunteers that found no gateway would back off before they tried again.
        self.in_time("the gateways reached no majority", self.client.ledger_is_readable()).await?;

        let founders = machines::founders(&self.site.scenario);
        let progress = Progress::new("Starting volunteers", 2 * founders.len() as u64);
        for machine in &founders {
            self.add_volunteer(*machine)?;
            progress.advance(1);
            tokio::task::yield_now().await;
        }
        for Machine { name, .. } in founders {
            let control = self.with(Node::Volunteer(name), |process| process.control())?;
            control.set_nonblocking(true)?;
            let mut control = tokio::net::UnixStream::from_std(control)?;
            if self.in_time(&format!("{name} did not join"), control.read_u8()).await?.is_err() {
                bail!(self.first_crash().await);
            }
            progress.advance(1);
        }
        self.in_time("requests did not come back audited", self.load.warm_up(1)).await?
    }

    /// Waits for one step of the start.
    async fn in_time<T>(&self, or_else: &str, step: impl Future<Output = T>) -> Result<T> {
        let logs = self.site.dir.0.join("logs");
        let late = || format!("{or_else} within {START_TIMEOUT:?}; see {}", logs.display());
        timeout(START_TIMEOUT, step).await.ok().with_context(late)
    }

    async fn first_crash(&self) -> String {
        loop {
            if let Some((node, status)) = self.crashes.lock().first() {
                let log = fs::read_to_string(&self.processes.lock()[node].recipe.log);
                let log = log.unwrap_or_default();
                let last_words = log.lines().rev().take(5).collect::<Vec<_>>().into_iter().rev();
                let last_words = last_words.collect::<Vec<_>>().join("\n");
                return format!("{node} ended as the pool started ({status}):\n{last_words}");
            }
            sleep(POLL).await;
        }
    }

    /// Starts the scenario's time, for cheaters and quirks too, and writes `cluster.json`.
    pub fn open(&self) -> Result<Clock> {
        let (site, processes) = (&self.site, self.processes.lock());
        let pool = &site.scenario.pool;
        let nodes = processes.keys().flat_map(|host| faults::whole_machine(pool, *host));
        let processes = nodes.map(|node| (node, &processes[&pool.host_of(node)]));
        let processes = processes.map(|(ref node, process)| {
            json!({
                "name": node.to_string(),
                "role": node.role(),
                "region": site.scenario.pool.region_of(*node),
                "pid": process.pid(),
                "url": self.client.url(*node),
                "data_dir": process.recipe.data_dir,
                "command": process.recipe.command,
                "log": process.recipe.log,
            })
        });
        let mut cluster = json!({
            "model": site.dir.model_file(),
            "pool": site.dir.pool_file(),
            "token": self.client.unlimited_token(),
            "operator_token": self.client.operator_token(),
            "processes": processes.collect::<Vec<_>>(),
        });
        if let Some(language) = Model::open(site.dir.model_file())?.language() {
            let layers = language.manifest().stages.iter().map(|stage| &stage.layers);
            cluster["stages"] = layers.map(|layers| json!([layers.start, layers.end])).collect();
        }
        let cluster = serde_json::to_string_pretty(&cluster)?;
        let clock = Clock::starting_at(unix_s());
        write_whole(&site.start_file(), &clock.to_string())?;
        write_whole(&site.cluster_file(), &cluster)?;
        Ok(clock)
    }

    /// Starts a volunteer, unless it is a second stage, which starts with its machine's first.
    pub fn add_volunteer(&self, machine: Machine) -> Result<()> {
        let node = Node::Volunteer(machine.name);
        if self.site.scenario.pool.host_of(node) != node {
            return Ok(());
        }
        self.add(node, self.site.volunteer(machine)?)
    }

    fn add(&self, node: Node, recipe: Recipe) -> Result<()> {
        let mut processes = self.processes.lock();
        let process = processes.entry(node).or_insert(Process::new(recipe));
        process.put_in(Condition::default()).with_context(|| format!("cannot start {node}"))
    }

    /// Tells a volunteer to drain its work and leave.
    pub fn dismiss(&self, name: Name) {
        self.with(Node::Volunteer(name), |process| process.end(Signal::TERM));
    }

    /// Kills a volunteer.
    pub fn kill(&self, name: Name) {
        self.with(Node::Volunteer(name), |process| process.end(Signal::KILL));
    }

    /// Makes a cheater of an honest volunteer that has joined. Returns once it has begun.
    pub async fn turn(&self, plan: CheaterPlan) -> Result<()> {
        let (name, node) = (plan.volunteer, Node::Volunteer(plan.volunteer));
        let order = self.with(node, |process| process.recipe.data_dir.join(ORDER));
        fs::write(&order, serde_json::to_vec(&Cheat { log: None, ..self.site.cheat(&plan) })?)?;
        self.with(node, |process| process.signal(Signal::USR1))?;
        self.in_time(&format!("{name} did not begin to cheat"), async {
            while order.exists() {
                sleep(POLL).await;
            }
        })
        .await
    }

    fn with<T>(&self, node: Node, act: impl FnOnce(&mut Process) -> T) -> T {
        let host = self.site.scenario.pool.host_of(node);
        act(self.processes.lock().get_mut(&host).expect("nodes are never forgotten"))
    }

    /// The processes that have ended without being told to.
    pub fn crashes(&self) -> Vec<String> {
        self.crashes.lock().iter().map(|(node, status)| format!("{node} ended: {status}")).collect()
    }

    /// The volunteers whose logs say that they signed the reference in place of a result of their own.
    pub fn replacers(&self) -> Vec<String> {
        let processes = self.processes.lock();
        let says = |log| fs::read_to_string(log).is_ok_and(|it| it.contains(Checked::REPLACED));
        processes.iter().filter(|(_, it)| says(&it.recipe.log)).map(|it| it.0.to_string()).collect()
    }

    /// Each role's CPU time so far, and the peak size of its largest process.
    pub fn usage(&self) -> (ByRole, ByRole) {
        let (mut cpu_s, mut peak_rss_mib) = (ByRole::new(), ByRole::new());
        for (node, process) in self.processes.lock().iter() {
            let (usage, peak) = (process.usage(), peak_rss_mib.entry(node.role()).or_default());
            *peak = usage.peak_rss_mib.max(*peak);
            *cpu_s.entry(node.role()).or_default() += usage.cpu_s;
        }
        (cpu_s, peak_rss_mib)
    }

    /// See [`Report::wire_bytes_per_row`](crate::report::Report::wire_bytes_per_row).
    pub fn wire_bytes_per_row(&self) -> Option<f64> {
        let (mut bytes, mut rows) = (0, 0);
        for node in self.nodes() {
            if let Node::Volunteer(name) = node {
                for name in self.site.scenario.pool.stages_of(name) {
                    let sent = Counts::read(&self.site.sent_file(name));
                    (bytes, rows) = (bytes + sent.bytes, rows + sent.rows);
                }
            }
        }
        (rows > 0).then(|| bytes as f64 / rows as f64)
    }

    /// Every node that it has, or has had.
    pub fn nodes(&self) -> Vec<Node> {
        self.processes.lock().keys().copied().collect()
    }

    /// The CPU time of one node, over all its lives.
    pub fn cpu_s(&self, node: Node) -> f64 {
        self.processes.lock().get(&node).map_or(0.0, |process| process.usage().cpu_s)
    }

    /// The memory that each honest volunteer has to itself, in rising order.
    pub fn volunteers_own_mib(&self) -> Vec<f64> {
        let is_honest = |node| matches!(node, Node::Volunteer(name) if self.site.scenario.cheater(name).is_none());
        let processes = self.processes.lock();
        let honest = processes.iter().filter(|(node, _)| is_honest(**node));
        let mut sizes: Vec<_> = honest.map(|(_, process)| process.usage().own_mib).collect();
        sizes.sort_by(f64::total_cmp);
        sizes
    }

    /// Ends every process. Volunteers are not asked, as they would give up their seats.
    pub async fn stop(&self) {
        for (node, process) in self.processes.lock().iter_mut() {
            process.end(if matches!(node, Node::Volunteer(_)) {
                Signal::KILL
            } else {
                Signal::TERM
            });
        }
        let deadline = Instant::now() + STOP_TIMEOUT;
        let any_left = || self.processes.lock().values().any(|process| process.pid().is_some());
        while any_left() && Instant::now() < deadline {
            sleep(POLL).await;
        }
        self.processes.lock().values_mut().for_each(|process| drop(process.bury()));
    }
}

/// Clears away ended processes at once, since scripts that kill one wait for its id to go.
async fn reap(cluster: Weak<Cluster>, mut child_changed: unix::Signal) {
    while child_changed.recv().await.is_some() {
        let Some(cluster) = cluster.upgrade() else { return };
        let mut processes = cluster.processes.lock();
        let crashed = processes.iter_mut().filter_map(|(node, it)| Some((*node, it.reap()?)));
        let crashed: Vec<_> = crashed.map(|(node, status)| (node, status.to_string())).collect();
        drop(processes);
        cluster.crashes.lock().extend(crashed);
    }
}

/// Whoever waits for the file never sees a part of it.
fn write_whole(path: &Path, text: &str) -> std::io::Result<()> {
    let partial = path.with_extension("partial");
    fs::write(&partial, text).and_then(|()| fs::rename(partial, path))
}
