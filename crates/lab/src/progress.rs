//! What a long command shows while it runs: a bar on a terminal, and a line now and then in a log.

use std::{
    io::{IsTerminal, Write},
    sync::LazyLock,
    time::{Duration, Instant},
};

use indicatif::{MultiProgress, ProgressBar, ProgressFinish, ProgressStyle};
use parking_lot::Mutex;

const LOG_EVERY: Duration = Duration::from_secs(10);

static SCREEN: LazyLock<MultiProgress> = LazyLock::new(MultiProgress::new);

/// One step of a command. It leaves the screen when dropped.
pub struct Progress {
    bar: ProgressBar,
    logged: Mutex<Instant>,
}

impl Progress {
    /// Shows that `what` has begun, and has `parts` parts.
    pub fn new(what: &'static str, parts: u64) -> Self {
        let style = ProgressStyle::with_template("{prefix} {bar:30} {percent}% {wide_msg}");
        let bar = ProgressBar::new(parts).with_style(style.expect("a good template"));
        let bar = SCREEN.add(bar.with_prefix(what).with_finish(ProgressFinish::AndClear));
        Self { bar, logged: Mutex::new(Instant::now()) }
    }

    /// Says how it is going.
    pub fn describe(&self, how: String) {
        self.bar.set_message(how);
    }

    /// Counts some parts as done.
    pub fn advance(&self, parts: u64) {
        let (bar, mut logged) = (&self.bar, self.logged.lock());
        bar.inc(parts);
        if logged.elapsed() > LOG_EVERY && !std::io::stderr().is_terminal() {
            *logged = Instant::now();
            let percent = 100 * bar.position() / bar.length().unwrap_or_default().max(1);
            writeln!(std::io::stderr(), "{} {percent}% {}", bar.prefix(), bar.message()).ok();
        }
    }
}

/// Prints a line on standard output, clear of any bar. A reader that has gone stops nothing.
pub fn say(line: impl AsRef<str>) {
    SCREEN.suspend(|| writeln!(std::io::stdout(), "{}", line.as_ref()).ok());
}

/// Prints something that happened at `at_s`.
pub fn announce(at_s: f64, what: String) {
    say(format!("{at_s:7.1} s  {what}"));
}
