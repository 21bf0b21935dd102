//! A pool that is short of one thing. `hearthmesh-lab up` starts it, so it can be any build's.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::{Arc, Weak},
    thread,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use hearthmesh_host::operator::PoolDir;
use rustix::{
    fd::OwnedFd,
    process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal},
    thread::{CpuSet, sched_getaffinity, sched_setaffinity},
};
use serde::Deserialize;
use tokio::time::sleep;

use crate::{
    client::Client,
    cluster::{Condition, Process, Recipe, Usage},
    report::ByRole,
    scenario::Scenario,
};

const POLL: Duration = Duration::from_millis(50);
/// An auditor that is the limit runs for so long, and is then stopped for so long.
const AUDITOR_RUNS: Duration = Duration::from_millis(1);
const AUDITOR_STOPS: Duration = Duration::from_millis(19);

/// What runs out first.
#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Limit {
    Processors,
    Uplinks,
    Caches,
    Auditors,
}

/// How to start the pool, again and again.
pub struct Setup {
    pub scenario: Scenario,
    /// Holds a folder for each pool.
    pub dir: PathBuf,
    pub limit: Limit,
    file: PathBuf,
    lab: PathBuf,
}

/// Its processes end when it is dropped.
pub struct Running {
    pub client: Client,
    nodes: Vec<Listed>,
    _up: Process,
    _squeezed: Arc<[OwnedFd]>,
}

/// An entry of `cluster.json`.
#[derive(Deserialize)]
struct Listed {
    role: String,
    pid: u32,
}

impl Limit {
    /// A cache is taken for as long as an answer lasts. The others are used by each token, a prompt's too.
    pub fn counts_prompts(self) -> bool {
        self != Self::Caches
    }

    fn scenario(self) -> &'static str {
        match self {
            Self::Processors => include_str!("../../../../scenarios/overload/processors.toml"),
            Self::Uplinks => include_str!("../../../../scenarios/overload/uplinks.toml"),
            Self::Caches => include_str!("../../../../scenarios/overload/caches.toml"),
            Self::Auditors => include_str!("../../../../scenarios/overload/auditors.toml"),
        }
    }
}

impl Setup {
    pub fn new(
        limit: Limit,
        scenario: Option<PathBuf>,
        programs: Option<PathBuf>,
        dir: &Path,
    ) -> Result<Self> {
        fs::create_dir_all(dir).with_context(|| format!("cannot make {}", dir.display()))?;
        ensure!(dir.read_dir()?.next().is_none(), "{} is not a new folder", dir.display());
        let built_in = dir.join("scenario.toml");
        if scenario.is_none() {
            fs::write(&built_in, limit.scenario())?;
        }
        let file = scenario.unwrap_or(built_in);
        let lab =
            programs.map_or_else(std::env::current_exe, |it| Ok(it.join("hearthmesh-lab")))?;
        ensure!(lab.is_file(), "there is no {}", lab.display());
        Ok(Self { scenario: Scenario::load(&file)?, dir: dir.into(), limit, file, lab })
    }

    /// Founds a pool in the folder `name`. It gets all cores but one, which is left to the users.
    pub async fn start(&self, name: &str) -> Result<Running> {
        let dir =
            tempfile::Builder::new().prefix(&format!("{name}-")).tempdir_in(&self.dir)?.keep();
        let text = |path: &Path| path.to_string_lossy().into_owned();
        let mut command = vec!["env".to_owned()];
        command.extend((self.limit == Limit::Caches).then(|| "HEARTHMESH_CACHE_MIB=0".into()));
        command.extend([
            text(&self.lab),
            "up".into(),
            text(&self.file),
            "--dir".into(),
            text(&dir),
        ]);
        let (log, data_dir) = (dir.join("up.log"), dir.clone());
        let lab = std::env::current_exe()?;
        let recipe =
            Recipe { lab, command, data_dir, log, may_be_cut: false, may_lose_power: false };
        let mut up = Process::new(recipe);
        let all = sched_getaffinity(None)?;
        let cores: Vec<_> = (0..CpuSet::MAX_CPU).filter(|it| all.is_set(*it)).collect();
        sched_setaffinity(None, &set_of(&cores[usize::from(cores.len() > 1)..]))?;
        let started = up.put_in(Condition::default());
        sched_setaffinity(None, &all)?;
        started?;

        #[derive(Deserialize)]
        struct Listing {
            processes: Vec<Listed>,
        }
        let nodes = loop {
            if let Ok(listing) = fs::read(dir.join("cluster.json")) {
                break serde_json::from_slice::<Listing>(&listing)?.processes;
            }
            if up.reap().is_some() {
                bail!("the pool did not start: {}", fs::read_to_string(&up.recipe.log)?.trim());
            }
            sleep(POLL).await;
        };
        let auditors = nodes.iter().filter(|it| it.role == "auditor");
        let squeezed = auditors.filter(|_| self.limit == Limit::Auditors);
        let squeezed = squeezed.map(|it| it.confine(cores[cores.len() - 1]));
        let squeezed: Arc<[_]> = squeezed.collect::<Result<_>>()?;
        let weak = Arc::downgrade(&squeezed);
        thread::spawn(move || squeeze(&weak));
        let (pool, issuer) = PoolDir(dir).open()?;
        let client = Client::new(Arc::new(pool), &issuer.key);
        Ok(Running { client, nodes, _up: up, _squeezed: squeezed })
    }
}

impl Listed {
    /// Keeps it on one core, and gives a handle that can never mean another process.
    fn confine(&self, core: usize) -> Result<OwnedFd> {
        for thread in fs::read_dir(format!("/proc/{}/task", self.pid))? {
            let thread = thread?.file_name().to_string_lossy().parse()?;
            // It may have ended since.
            sched_setaffinity(Pid::from_raw(thread), &set_of(&[core])).ok();
        }
        let pid = Pid::from_raw(self.pid.try_into()?).context("a node has no process")?;
        Ok(pidfd_open(pid, PidfdFlags::empty())?)
    }
}

impl Running {
    /// Each role's processor time so far.
    pub fn cpu_s(&self) -> ByRole {
        let mut all = ByRole::new();
        for Listed { role, pid } in &self.nodes {
            *all.entry(role.clone()).or_default() += Usage::of(*pid).unwrap_or_default().cpu_s;
        }
        all
    }

    /// How many of its nodes have ended.
    pub fn crashes(&self) -> usize {
        self.nodes.iter().filter(|it| Usage::of(it.pid).is_none()).count()
    }
}

fn set_of(cores: &[usize]) -> CpuSet {
    let mut set = CpuSet::new();
    cores.iter().for_each(|core| set.set(*core));
    set
}

/// Makes slow machines of `processes`, for as long as anybody holds them.
fn squeeze(processes: &Weak<[OwnedFd]>) {
    while let Some(processes) = processes.upgrade().filter(|it| !it.is_empty()) {
        for (signal, lasts) in [(Signal::STOP, AUDITOR_STOPS), (Signal::CONT, AUDITOR_RUNS)] {
            // One that has ended is counted as a crash.
            processes.iter().for_each(|it| _ = pidfd_send_signal(it, signal));
            thread::sleep(lasts);
        }
    }
}
