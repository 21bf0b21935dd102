//! Writing the reports of drills and simulations.

use std::{
    fs::{self, File},
    io::{BufWriter, Write},
    path::Path,
};

use anyhow::{Context, Result};
use hearthmesh_lab::{drill, page, progress::say, report::Report};

use crate::commands::Outcome;

/// Saves and prints a drill's report.
pub fn conclude(report: &Report, path: Option<&Path>) -> Result<Outcome> {
    path.map(|path| write_report(path, "A drill, on real processes", report)).transpose()?;
    say(drill::summarise(report));
    Ok(Outcome::of(report.passed()))
}

/// Better to learn of a bad path before a long run than after it.
pub fn make_folder_for(file: &Path) -> Result<()> {
    let Some(folder) = file.parent() else { return Ok(()) };
    fs::create_dir_all(folder).with_context(|| format!("cannot make {}", folder.display()))
}

/// Writes a report as JSON and, unless that went to a pipe or the like, as a page beside it.
pub fn write_report(path: &Path, title: &str, report: &impl serde::Serialize) -> Result<()> {
    write_json(path, report)?;
    if path.symlink_metadata().is_ok_and(|file| file.is_file()) {
        let page = page::write(path, title, report).context("cannot write the report's page")?;
        eprintln!("The report, with plots: {}", page.display());
    }
    Ok(())
}

fn write_json(path: &Path, value: &impl serde::Serialize) -> Result<()> {
    let write = || {
        let mut file = BufWriter::new(File::create(path)?);
        serde_json::to_writer_pretty(&mut file, value)?;
        file.flush()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}
