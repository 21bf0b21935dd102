//! Tells a thread that computes, or waits for a core, from one that is blocked. Only Linux says.

use std::{
    fs,
    path::{Path, PathBuf},
};

/// A view of one thread of this process.
#[derive(Debug)]
pub struct ThreadWatch {
    folder: Option<PathBuf>,
    /// What the kernel said at the last look, of the time that it has run.
    run_time: String,
}

impl ThreadWatch {
    /// Of the calling thread.
    pub fn of_this_thread() -> Self {
        let folder = fs::read_link("/proc/thread-self").ok().map(|it| Path::new("/proc").join(it));
        Self { folder, run_time: String::new() }
    }

    /// Whether it has run since the last look, or is ready to. True if the system does not say.
    pub fn has_worked(&mut self) -> bool {
        self.look().unwrap_or(true)
    }

    fn look(&mut self) -> Option<bool> {
        let folder = self.folder.as_ref()?;
        let stat = fs::read_to_string(folder.join("stat")).ok()?;
        // After its name come its state, and in the 12th and 13th places its times in ticks.
        let fields = Vec::from_iter(stat.rsplit_once(')')?.1.split_whitespace());
        let finer = fs::read_to_string(folder.join("schedstat")).unwrap_or_default();
        let run_time = fields.get(11..13)?.join(" ") + &finer;
        Some(std::mem::replace(&mut self.run_time, run_time) != self.run_time || fields[0] == "R")
    }
}
