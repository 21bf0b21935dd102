//! What a long piece of work shows: a bar on a terminal, and a line now and then in a log.

use std::{
    borrow::Cow,
    io::{Write, stderr},
    sync::{
        LazyLock,
        mpsc::{self, RecvTimeoutError::Timeout},
    },
    thread,
    time::Duration,
};

use indicatif::{MultiProgress, ProgressBar, ProgressStyle};

const DRAW_EVERY: Duration = Duration::from_millis(500);
const LOG_EVERY: Duration = Duration::from_secs(10);
const STYLE: &str = "{prefix} {bar:20} {percent}% {elapsed} {wide_msg}";

/// All bars. Whoever prints meanwhile suspends it.
pub static SCREEN: LazyLock<MultiProgress> = LazyLock::new(MultiProgress::new);

/// One step of a command. It leaves the screen when dropped.
pub struct Progress {
    /// What is drawn.
    pub bar: ProgressBar,
    _until_dropped: mpsc::Sender<()>,
}

impl Progress {
    /// Shows that `what` has begun, and has `parts` parts.
    pub fn new(what: impl Into<Cow<'static, str>>, parts: u64) -> Self {
        let style = ProgressStyle::with_template(STYLE).expect("a good template");
        let bar = SCREEN.add(ProgressBar::new(parts).with_style(style).with_prefix(what));
        let (shown, (_until_dropped, dropped)) = (bar.clone(), mpsc::channel());
        let pause = if bar.is_hidden() { LOG_EVERY } else { DRAW_EVERY };
        // One part may take minutes, so lines do not wait for the work.
        thread::spawn(move || {
            while dropped.recv_timeout(pause) == Err(Timeout) {
                shown.tick();
                if shown.is_hidden() {
                    let percent = 100 * shown.position() / parts.max(1);
                    log(&format!("{} {percent}% {}", shown.prefix(), shown.message()));
                }
            }
        });
        Self { bar, _until_dropped }
    }

    /// Says how it is going.
    pub fn describe(&self, how: String) {
        self.bar.set_message(how);
    }

    /// Counts some parts as done.
    pub fn advance(&self, parts: u64) {
        self.bar.inc(parts);
    }

    /// Says that `done` parts are done, and what the next is.
    pub fn reach(&self, done: usize, next: impl Into<Cow<'static, str>>) {
        self.bar.set_position(done as u64);
        self.bar.set_message(next);
        self.bar.force_draw();
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        self.bar.finish_and_clear();
    }
}

/// A program that keeps a log may have promised that each line of it is JSON.
fn log(line: &str) {
    if tracing::enabled!(tracing::Level::ERROR) {
        tracing::info!(target: "hearthmesh", "{}", line.trim_end());
    } else {
        writeln!(stderr(), "{line}").ok();
    }
}
