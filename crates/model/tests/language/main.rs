//! Language models: their files, their reference and their noise bound.

mod bound;
mod files;
mod reference;

use std::path::{Path, PathBuf};

fn data(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/language/data").join(name)
}
