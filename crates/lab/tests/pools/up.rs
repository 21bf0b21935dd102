//! `up`, as a script outside the repository would use it.

use std::{
    fs,
    path::Path,
    process::{Child, Command, Stdio},
    thread::sleep,
    time::{Duration, Instant},
};

use serde_json::Value;

use super::{lab, read_json, turn, write_scenario};

const SCENARIO: &str = "pool = { pipelines = 1, spares = 0 }";

/// Killed when dropped.
pub struct Running(Child);

impl Running {
    /// In good order, so that its ports are free again.
    pub fn stop(mut self) {
        signal(&self.0.id().into(), libc::SIGTERM);
        assert!(self.0.wait().unwrap().success());
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).ok();
    }
}

pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !holds() {
        assert!(Instant::now() < deadline, "still not so: {what}");
        sleep(Duration::from_millis(20));
    }
}

pub fn up(dir: &Path, scenario: &str) -> (Running, Vec<Value>) {
    up_with(dir, scenario, "warn,hearthmesh=info")
}

pub fn up_with(dir: &Path, scenario: &str, log_filter: &str) -> (Running, Vec<Value>) {
    let cluster_file = dir.join("pool/cluster.json");
    fs::remove_file(&cluster_file).ok();
    let mut up = lab();
    up.arg("up").arg(write_scenario(dir, scenario)).args(["--dir", "pool"]).current_dir(dir);
    let up = Running(up.env("HEARTHMESH_LOG", log_filter).stdout(Stdio::null()).spawn().unwrap());
    eventually("cluster.json is written", || cluster_file.exists());
    (up, read_json(&cluster_file)["processes"].as_array().unwrap().clone())
}

/// Starts a `process` that has ended.
pub fn again(process: &Value) -> Running {
    let command: Vec<String> = serde_json::from_value(process["command"].clone()).unwrap();
    Running(Command::new(&command[0]).args(&command[1..]).current_dir("/").spawn().unwrap())
}

pub fn signal(pid: &Value, signal: i32) {
    // SAFETY: sending a signal touches no memory.
    assert_eq!(unsafe { libc::kill(pid.as_i64().unwrap() as i32, signal) }, 0);
}

/// An orphan that has died may wait long for somebody to reap it.
pub fn runs(process: &Value) -> bool {
    fs::read(format!("/proc/{}/cmdline", process["pid"])).is_ok_and(|line| !line.is_empty())
}

fn serves_verdicts(process: &Value) -> bool {
    let url = format!("{}/v1/verdicts?after=0", process["url"].as_str().unwrap());
    hearthmesh_host::http::get(&url).is_ok()
}

#[test]
fn a_script_can_kill_wipe_and_restart_a_node_and_the_pool_resumes_after_sigterm() {
    let (_turn, dir) = (turn(), tempfile::tempdir().unwrap());
    let (first, processes) = up(dir.path(), SCENARIO);
    assert_eq!(processes.len(), 5 + 2 + 2 + 8);
    let verifier = processes.iter().find(|process| process["name"] == "verifier:0").unwrap();
    signal(&verifier["pid"], libc::SIGKILL);
    eventually("it is reaped", || !Path::new(&format!("/proc/{}", verifier["pid"])).exists());
    fs::remove_dir_all(verifier["data_dir"].as_str().unwrap()).unwrap();
    assert!(!serves_verdicts(verifier));

    let again = again(verifier);
    eventually("it has caught up", || serves_verdicts(verifier));
    drop(again);

    first.stop();
    assert!(!processes.iter().any(runs));
    let (_second, resumed) = up(dir.path(), SCENARIO);
    assert!(processes.iter().zip(&resumed).all(|(old, new)| old["command"] == new["command"]));
    assert!(serves_verdicts(verifier));
}

#[test]
fn no_process_outlives_a_killed_command_not_even_a_paused_one() {
    let (_turn, dir) = (turn(), tempfile::tempdir().unwrap());
    let (up, processes) = up(dir.path(), SCENARIO);
    assert!(processes.iter().all(runs));
    signal(&processes[0]["pid"], libc::SIGSTOP);
    drop(up);
    eventually("all are gone", || !processes.iter().any(runs));
}
