//! Language models: their files, their reference and their noise bound.

mod bits;
mod bound;
mod files;
mod reference;

use std::{
    path::{Path, PathBuf},
    process::Command,
};

fn real(name: &str) -> PathBuf {
    let script = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scripts/fetch-models");
    let fetched = Command::new(&script).arg(name).output().unwrap();
    assert!(fetched.status.success(), "{}", String::from_utf8_lossy(&fetched.stderr));
    String::from_utf8(fetched.stdout).unwrap().trim().into()
}

fn data(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/language/data").join(name)
}
