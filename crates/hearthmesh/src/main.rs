//! The command line. Each command is a file in `commands/`.

mod commands;
mod logs;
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
    match cli.command.run() {
        Ok(Outcome::Fine) => ExitCode::SUCCESS,
        Ok(Outcome::Failed) => ExitCode::from(1),
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::from(2)
        }
    }
}
