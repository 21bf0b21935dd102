//! The command line. Each command is a file in `commands/`.
//!
//! It is a library so that `hearthmesh-lab` can run the very same nodes.

// Elsewhere there are no trusted nodes, which leaves their share of the options unused.
#![cfg_attr(not(target_os = "linux"), allow(dead_code, unused_imports))]

/// As `println!`, for a node: an output that is closed, full or not read must not stop it.
macro_rules! say {
    ($($words:tt)*) => {
        crate::output::Output::Out.print((format!($($words)*) + "\n").as_bytes())
    };
}

mod commands;
#[cfg(target_os = "linux")]
mod edition_watch;
mod heap;
mod hours;
mod hub;
mod logs;
mod network_watch;
mod output;
mod settings;

use std::{
    backtrace::{Backtrace, BacktraceStatus},
    panic,
    process::ExitCode,
    thread,
    time::{Duration, Instant},
};

use hearthmesh_engine::DeviceError;

use crate::output::Output;
pub use crate::{
    commands::{Command, Outcome, stop_signal},
    hub::find_model,
    logs::Args as LogArgs,
    settings::PoolArgs,
};

/// For a device that is lost again and again.
const RESTART_GAP_MIN: Duration = Duration::from_secs(10);

/// What a shell gives for a program whose output has lost its reader.
const UNREAD_EXIT_CODE: i32 = 141;

/// Ends each program's help.
pub const EXIT_CODES: &str = "Exit codes: 0 fine, 1 a promise or a check failed, 2 bad input.";

/// Prepares the process, runs `command`, and turns how it ended into one of [`EXIT_CODES`].
pub fn run(logs: LogArgs, command: impl FnOnce() -> anyhow::Result<Outcome>) -> ExitCode {
    logs.start();
    // A gateway holds a socket for each volunteer and each client; the usual soft limit is 1,024.
    _ = rlimit::increase_nofile_limit(1 << 20);
    #[cfg(unix)]
    // A write past a limit on file size should fail as on a full disk, not end the process.
    // SAFETY: ignoring a signal installs no handler.
    unsafe {
        libc::signal(libc::SIGXFSZ, libc::SIG_IGN)
    };
    let began = Instant::now();
    // The usual hook waits for the output, and the process would then neither work nor end.
    panic::set_hook(Box::new(move |what| {
        // As after `| head`. No node prints in the way that gives this.
        let unread = |it: &str| it.starts_with("failed printing to stdout: Broken pipe");
        if what.payload_as_str().is_some_and(unread) {
            std::process::exit(UNREAD_EXIT_CODE);
        }
        let trace =
            Some(Backtrace::capture()).filter(|it| it.status() == BacktraceStatus::Captured);
        let trace = trace.map(|it| it.to_string()).unwrap_or_default();
        Output::Error.print(format!("a thread {what}\n{trace}").as_bytes());
        Output::finish();
        let is_lost = what.payload_as_str().is_some_and(|it| it.starts_with(DeviceError::LOST));
        if is_lost {
            thread::sleep(RESTART_GAP_MIN.saturating_sub(began.elapsed()));
            if !commands::has_had_stop_signal() {
                _ = hearthmesh_system::start_afresh();
            }
        }
    }));
    let code = match command() {
        Ok(Outcome::Fine) => ExitCode::SUCCESS,
        Ok(Outcome::Failed) => ExitCode::from(1),
        Err(error) => {
            Output::Error.print(format!("error: {error:#}\n").as_bytes());
            ExitCode::from(2)
        }
    };
    Output::finish();
    code
}
