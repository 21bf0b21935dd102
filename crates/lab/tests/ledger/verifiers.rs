//! The verifiers of a pool, and nothing else of it.

use std::{
    fmt::Display,
    fs,
    path::{Path, PathBuf},
    process::{Command, Output},
    sync::Arc,
    thread::sleep,
    time::{Duration, Instant},
};

use hearthmesh_host::http::{Channel, get};
use hearthmesh_lab::{
    cluster::{Condition, Process, Site, shipped_program},
    scenario::{Node, Scenario},
};
use serde_json::Value;
use tempfile::TempDir;

fn program() -> PathBuf {
    shipped_program(env!("CARGO_BIN_EXE_hearthmesh-lab").as_ref())
}

/// Far beyond any promise: the simulated tests hold the ledger to its times, on an exact clock.
const TIMEOUT: Duration = Duration::from_secs(60);

pub struct Verifiers {
    pub processes: Vec<Process>,
    pub site: Site,
    pub folder: TempDir,
}

impl Verifiers {
    pub fn start(verifiers: usize, gateways: usize) -> Self {
        let mut scenario = Scenario::default();
        (scenario.pool.verifiers, scenario.pool.gateways) = (verifiers, gateways);
        let folder = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let site = Site::prepare(Arc::new(scenario), folder.path(), false).unwrap();
        let process = |seat| {
            let mut recipe = site.trusted(Node::Verifier(seat)).unwrap();
            recipe.lab = env!("CARGO_BIN_EXE_hearthmesh-lab").into();
            recipe.command[0] = program().to_str().unwrap().into();
            Process::new(recipe)
        };
        let mut pool = Self { processes: (0..verifiers).map(process).collect(), site, folder };
        (0..verifiers).for_each(|seat| pool.run(seat));
        pool
    }

    /// Starts the verifier at `seat`, or ends its faults.
    pub fn run(&mut self, seat: usize) {
        self.processes[seat].put_in(Condition::default()).unwrap();
    }

    pub fn kill(&mut self, seat: usize) {
        self.processes[seat].bury().unwrap();
    }

    pub fn wipe(&mut self, seat: usize) {
        self.kill(seat);
        fs::remove_dir_all(self.data_dir(seat)).unwrap();
    }

    pub fn data_dir(&self, seat: usize) -> &Path {
        &self.processes[seat].recipe.data_dir
    }

    pub fn database(&self, seat: usize) -> PathBuf {
        self.data_dir(seat).join("ledger.redb")
    }

    pub fn bytes(&self, seat: usize, path: &str) -> Option<Vec<u8>> {
        let url = format!("{}{path}", self.site.pool.verifiers[seat].url);
        get(&url).ok()?.read_to_vec().ok()
    }

    /// The evidence file of the verdict with this `index`, as an operator gets it.
    pub fn evidence(&self, seat: usize, index: impl Display) -> Option<Vec<u8>> {
        // Its key may have been replaced since the start.
        let (pool, issuer) = self.site.dir.open().unwrap();
        let token = issuer.token_for("evidence").unwrap();
        let verifier = Channel::to(&pool.verifiers[seat]).showing(token);
        let file = verifier.at(&format!("v1/verdicts/{index}/evidence")).get().ok()?;
        file.into_with_config().read_to_vec().ok()
    }

    pub fn json(&self, seat: usize, path: &str) -> Option<Value> {
        serde_json::from_slice(&self.bytes(seat, path)?).ok()
    }

    /// The verdicts that `seat` shows, once it answers at all.
    pub fn verdicts(&self, seat: usize) -> Vec<Value> {
        let listing = wait_for(|| self.json(seat, "/v1/verdicts"));
        listing["verdicts"].as_array().unwrap().clone()
    }

    /// The seat that leads, and its term.
    pub fn leader(&self) -> (usize, u64) {
        wait_for(|| {
            (0..self.processes.len()).find_map(|seat| {
                let replica = self.json(seat, "/v1/replica")?;
                (replica["phase"] == "leading").then_some((seat, replica["term"].as_u64()?))
            })
        })
    }

    /// Prepares a command, to be run in the pool's folder.
    pub fn command(&self, line: &str) -> Command {
        let mut command = Command::new(program());
        command.current_dir(self.folder.path()).args(line.split(' '));
        command
    }

    /// Runs a command and checks its exit code. Returns all that it printed.
    pub fn expect(&self, code: i32, line: &str) -> String {
        let Output { status, stdout, stderr } = self.command(line).output().unwrap();
        let printed = String::from_utf8([stdout, stderr].concat()).unwrap();
        assert_eq!(status.code(), Some(code), "`{line}` printed: {printed}");
        printed
    }
}

#[track_caller]
pub fn wait_for<T>(mut attempt: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        match attempt() {
            Some(found) => return found,
            None => assert!(began.elapsed() < TIMEOUT, "it never happened"),
        }
        sleep(Duration::from_millis(20));
    }
}
