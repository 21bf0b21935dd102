//! Tells a thread that computes, or waits for a core, from one that is blocked. Only Linux says.

use std::{
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

/// The unit of times in `/proc`.
const TICK: Duration = Duration::from_millis(10);

/// A view of one thread of this process.
#[derive(Debug)]
pub struct ThreadWatch {
    folder: Option<PathBuf>,
    /// What the kernel said at the last look, of the time that it has run: in ticks, and more finely.
    run_time: Option<(u32, String)>,
}

impl ThreadWatch {
    /// Of the calling thread.
    pub fn of_this_thread() -> Self {
        let folder = fs::read_link("/proc/thread-self").ok().map(|it| Path::new("/proc").join(it));
        Self { folder, run_time: None }
    }

    /// For how long it has had a core since the last look. None if it has not run, and is not ready to.
    /// Zero at the first look, and if the system does not say.
    pub fn work(&mut self) -> Option<Duration> {
        let Some((now, is_ready)) = self.look() else { return Some(Duration::ZERO) };
        let Some(before) = self.run_time.replace(now.clone()) else { return Some(Duration::ZERO) };
        (is_ready || now != before).then(|| TICK * now.0.saturating_sub(before.0))
    }

    fn look(&self) -> Option<((u32, String), bool)> {
        let folder = self.folder.as_ref()?;
        let stat = fs::read_to_string(folder.join("stat")).ok()?;
        // After its name come its state, and in the 12th and 13th places its times in ticks.
        let fields = Vec::from_iter(stat.rsplit_once(')')?.1.split_whitespace());
        let ticks =
            fields.get(11..13)?.iter().map(|it| it.parse::<u32>().ok()).sum::<Option<_>>()?;
        let finer = fs::read_to_string(folder.join("schedstat")).unwrap_or_default();
        Some(((ticks, finer), fields[0] == "R"))
    }
}
