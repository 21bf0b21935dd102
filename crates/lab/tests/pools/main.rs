//! Whole pools on real processes, through the command line alone.

mod drills;
mod evidence;
mod extremes;
mod floods;
mod homes;
mod hostile;
mod language;
mod machines;
mod secrets;
mod simulator;
mod thieves;
mod up;

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
    sync::{Mutex, MutexGuard, PoisonError},
};

use serde_json::Value;

/// Two pools at once would be too much for two cores.
fn turn() -> MutexGuard<'static, ()> {
    static TURN: Mutex<()> = Mutex::new(());
    TURN.lock().unwrap_or_else(PoisonError::into_inner)
}

fn lab() -> Command {
    Command::new(env!("CARGO_BIN_EXE_hearthmesh-lab"))
}

fn hearthmesh() -> Command {
    Command::new(hearthmesh_lab::cluster::shipped_program(lab().get_program().as_ref()))
}

fn write_scenario(dir: &Path, text: &str) -> PathBuf {
    let path = dir.join("scenario.toml");
    fs::write(&path, text).unwrap();
    path
}

fn read_json(path: &Path) -> Value {
    serde_json::from_slice(&fs::read(path).unwrap()).unwrap()
}
