//! The program that users, volunteers and operators install.

use std::process::ExitCode;

use clap::Parser;
use hearthmesh::{Command, EXIT_CODES, LogArgs};
use hearthmesh_protocol::{VERSION, VERSIONS};

const IN_THE_LAB: [&str; 7] =
    ["demo", "up", "drill", "remote-drill", "simulate", "red-team", "score"];

/// Serves a model through volunteers' machines, and says which of them to distrust.
///
/// The demo, drills and simulations are in another program, `hearthmesh-lab`.
#[derive(Parser)]
#[command(version = version(), after_help = EXIT_CODES)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    logs: LogArgs,
}

/// `scripts/release` supplies the commit. Asking git here would rebuild the lab after each one.
fn version() -> &'static str {
    // Set it for a build that others will run. No measured gain. No journal entry.
    let commit = option_env!("HEARTHMESH_COMMIT").unwrap_or("not recorded");
    let (release, oldest) = (env!("CARGO_PKG_VERSION"), VERSIONS.start());
    format!("{release} (commit {commit}; format versions {oldest} to {VERSION})").leak()
}

fn main() -> ExitCode {
    let asked = std::env::args_os().nth(1).unwrap_or_default();
    if let Some(name) = IN_THE_LAB.iter().find(|name| asked == **name) {
        eprintln!("error: `{name}` is in another program; run `hearthmesh-lab {name}`");
        return ExitCode::from(2);
    }
    let Cli { command, logs } = Cli::parse();
    hearthmesh::run(logs, || command.run())
}
