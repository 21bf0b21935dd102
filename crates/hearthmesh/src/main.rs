//! The command line. Each command is a file in `commands/`.

mod commands;
mod heap;
mod logs;
mod reports;
mod settings;

use std::process::ExitCode;

use clap::Parser;

use crate::commands::{Command, Outcome};

/// Serves a model through volunteers' machines, and says which of them to distrust.
#[derive(Parser)]
#[command(version, after_help = "Exit codes: 0 fine, 1 a promise or a check failed, 2 bad input.")]
struct Cli {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    logs: logs::Args,
}

fn main() -> ExitCode {
    let cli = Cli::parse();
    cli.logs.start();
    // A gateway holds a socket for each volunteer and each client; the usual soft limit is 1,024.
    _ = rlimit::increase_nofile_limit(1 << 20);
    // A write past a limit on file size should fail as on a full disk, not end the process.
    // SAFETY: ignoring a signal installs no handler.
    unsafe { libc::signal(libc::SIGXFSZ, libc::SIG_IGN) };
    match cli.command.run() {
        Ok(Outcome::Fine) => ExitCode::SUCCESS,
        Ok(Outcome::Failed) => ExitCode::from(1),
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::from(2)
        }
    }
}
