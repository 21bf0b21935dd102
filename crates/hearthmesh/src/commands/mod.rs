//! One file for each command. Each builds the runtime that suits it.

mod auditor;
mod backup;
mod demo;
mod drill;
mod engine;
mod evidence;
mod gateway;
mod init;
mod invite;
mod lab;
mod red_team;
mod relay;
mod remote;
mod revoke;
mod score;
mod self_test;
mod simulate;
mod standing;
mod token;
mod up;
mod verdicts;
mod verifier;
mod volunteer;

use anyhow::Result;
use hearthmesh_node::gateway::language::serve_grammars;
use tokio::{
    runtime::Builder,
    signal::unix::{SignalKind, signal},
};

#[derive(clap::Subcommand)]
pub enum Command {
    // For anyone.
    /// Chat with a small pool, and watch it catch a cheater; needs no set-up
    Demo(demo::Args),
    /// List or follow the verdicts, with an alarm if they ever change
    Verdicts(verdicts::Args),
    /// Recheck a verdict offline
    Evidence(evidence::Args),

    // For volunteers.
    /// Serve one stage of a pool from this machine
    Volunteer(Box<volunteer::Args>),
    /// Find this machine's hardware class, or learn that it would be flagged
    SelfTest(self_test::Args),
    /// Show the public standing of the volunteer on this machine
    Standing(standing::Args),

    // For operators.
    /// Make a new pool's keys, secret, model file and pool file
    Init(init::Args),
    /// Serve users
    Gateway(gateway::Args),
    /// Recompute the hops that gateways pick
    Auditor(auditor::Args),
    /// Run one replica of the ledger
    Verifier(verifier::Args),
    /// Run the relay through which volunteers behind NATs find each other
    Relay(relay::Args),
    /// Invite a volunteer
    Invite(invite::Args),
    /// Make a token for a user or an operator
    Token(token::Args),
    /// Withdraw a token or an invitation
    Revoke(revoke::Args),
    /// Copy the ledger of a running pool to a file
    Backup(backup::BackupArgs),
    /// Put a backup on a verifier's empty disk, after a majority has lost theirs
    Restore(backup::RestoreArgs),
    /// What a gateway starts to follow users' schemas
    #[command(hide = true)]
    Grammars,

    // For putting a pool to the test.
    /// Start a scenario's pool on this machine, with no traffic and no faults
    Up(up::Args),
    /// Run a scenario on real processes, and check what clients saw against each promise
    Drill(drill::Args),
    /// Run a drill, step by step, on a pool that is spread over several machines
    #[command(subcommand)]
    RemoteDrill(remote::Step),
    /// Run a scenario in virtual time, with the same routing and deciding code
    Simulate(simulate::Args),
    /// Train a classifier to tell injected canaries from real requests
    RedTeam(red_team::Args),
    /// Score recorded hops against the noise bound
    Score(score::Args),
    #[command(subcommand, hide = true)]
    Lab(lab::Command),
}

/// How a command ended that could do its job. One that could not gives an error.
pub enum Outcome {
    Fine,
    /// A promise or a check failed.
    Failed,
}

impl Outcome {
    pub fn of(passed: bool) -> Self {
        if passed { Self::Fine } else { Self::Failed }
    }
}

impl Command {
    pub fn run(self) -> Result<Outcome> {
        match self {
            Self::Demo(args) => demo::run(args),
            Self::Verdicts(args) => verdicts::run(args),
            Self::Evidence(args) => evidence::run(args),
            Self::Volunteer(args) => volunteer::run(*args),
            Self::SelfTest(args) => self_test::run(args),
            Self::Standing(args) => standing::run(args),
            Self::Init(args) => init::run(args),
            Self::Gateway(args) => gateway::run(args),
            Self::Auditor(args) => auditor::run(args),
            Self::Verifier(args) => verifier::run(args),
            Self::Relay(args) => relay::run(args),
            Self::Invite(args) => invite::run(args),
            Self::Token(args) => token::run(args),
            Self::Revoke(args) => revoke::run(args),
            Self::Backup(args) => backup::backup(args),
            Self::Restore(args) => backup::restore(args),
            Self::Grammars => serve_grammars().map(|()| Outcome::Fine),
            Self::Up(args) => up::run(args),
            Self::Drill(args) => drill::run(args),
            Self::RemoteDrill(step) => remote::run(step),
            Self::Simulate(args) => simulate::run(args),
            Self::RedTeam(args) => red_team::run(args),
            Self::Score(args) => score::run(args),
            Self::Lab(command) => lab::run(command),
        }
    }
}

/// Waits for SIGINT or SIGTERM.
async fn stop_signal() -> Result<()> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    tokio::select! {
        _ = interrupt.recv() => Ok(()),
        _ = terminate.recv() => Ok(()),
    }
}

/// Runs a node on `threads` threads until it fails, or until SIGINT or SIGTERM.
fn run_node(threads: usize, node: impl Future<Output = Result<()>>) -> Result<Outcome> {
    crate::heap::use_huge_pages();
    let runtime = match threads {
        0 | 1 => Builder::new_current_thread().enable_all().build()?,
        _ => Builder::new_multi_thread().worker_threads(threads).enable_all().build()?,
    };
    let ended = runtime.block_on(async {
        tokio::select! {
            ended = node => ended,
            stopped = stop_signal() => stopped,
        }
    });
    // Nodes survive being killed, so there is no call to wait for a stuck disk.
    runtime.shutdown_background();
    ended.map(|()| Outcome::Fine)
}
