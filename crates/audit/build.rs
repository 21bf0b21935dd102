//! Hashes the code that a conversion's bytes depend on, so that no cached one outlives it.

use std::{fs, io};

use walkdir::WalkDir;

const SOURCES: [&str; 4] =
    ["src", "../model/src/language", "../text/src/calibration", "../exact/src/definition"];

fn main() -> io::Result<()> {
    let mut hasher = blake3::Hasher::new();
    for folder in SOURCES {
        println!("cargo::rerun-if-changed={folder}");
        for entry in WalkDir::new(folder).sort_by_file_name() {
            let entry = entry?;
            if entry.file_type().is_file() {
                hasher.update(&fs::read(entry.path())?);
            }
        }
    }
    println!("cargo::rustc-env=HEARTHMESH_CONVERTER={}", hasher.finalize());
    Ok(())
}
