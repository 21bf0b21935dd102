//! The commands. Each builds the runtime that suits it. Those of trusted nodes exist only on Linux.

mod add_cell;
#[cfg(target_os = "linux")]
mod backup;
mod change_model;
mod device;
mod engine;
mod evidence;
mod export;
mod init;
mod invite;
mod keys;
mod list;
mod node;
mod pause;
#[cfg(target_os = "linux")]
mod receipt;
mod register;
mod relay;
mod revoke;
#[cfg(target_os = "linux")]
mod run;
mod self_test;
mod standing;
mod token;
#[cfg(target_os = "linux")]
mod trusted;
#[cfg(target_os = "linux")]
mod usage;
mod verdicts;
mod volunteer;

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use anyhow::Result;
#[cfg(target_os = "linux")]
use hearthmesh_gateway::language::{run_template, serve_grammars, serve_templates};
use hearthmesh_transport::Wire;

use self::node::run_node;
use crate::settings::{HomeArgs, OperatorArgs, PoolArgs, TrustedArgs};

/// What the program is asked to do.
#[derive(clap::Subcommand)]
pub enum Command {
    // For anyone.
    /// List or follow the verdicts, with an alarm if they ever change
    Verdicts(verdicts::Args),
    /// Recheck a verdict offline
    Evidence(evidence::Args),
    /// Check offline what a pool has said of an answer
    #[cfg(target_os = "linux")]
    Receipt(receipt::Args),

    // For volunteers.
    /// Serve one stage of a pool from this machine
    Volunteer(Box<volunteer::Args>),
    /// Find this machine's hardware class, or learn that none suits it
    SelfTest(self_test::Args),
    /// Write a converted stage as an ordinary GGUF file, for a --backend to load
    Export(export::Args),
    /// Show the public standing of the volunteer on this machine
    Standing(standing::Args),
    /// Have the volunteer on this machine leave the pool and free its memory and GPU, until `resume`
    Pause(HomeArgs),
    /// Have a paused volunteer serve again
    Resume(HomeArgs),

    // For operators.
    /// Make a new pool's keys, model file and pool file
    #[cfg(target_os = "linux")]
    Init(init::Args),
    /// Run a whole pool on this machine
    #[cfg(target_os = "linux")]
    Run(run::Args),
    /// Serve users
    #[cfg(target_os = "linux")]
    Gateway(trusted::GatewayArgs),
    /// Recompute the hops that gateways pick
    #[cfg(target_os = "linux")]
    Auditor(trusted::AuditorArgs),
    /// Run one replica of the ledger
    #[cfg(target_os = "linux")]
    Verifier(TrustedArgs),
    /// Run the relay through which volunteers behind NATs find each other
    Relay(relay::Args),
    /// Invite a volunteer
    Invite(invite::Args),
    /// Make a token for a user or an operator
    Token(token::Args),
    /// Print the certificates by which a scraper can tell the pool's nodes
    Certificates(PoolArgs),
    /// List the tokens and invitations that were made, and what became of them
    List(OperatorArgs),
    /// Show what each user has used
    #[cfg(target_os = "linux")]
    Usage(usage::Args),
    /// Withdraw a token or an invitation
    Revoke(revoke::Args),
    /// Give a node or the issuer a new key, and revoke its old one; takes the root key
    Rotate(keys::RotateArgs),
    /// Add gateways and auditors that have volunteers of their own; takes the root key
    AddCell(add_cell::Args),
    /// Sign the pool file if it was edited, and give it to the running pool
    Publish(keys::Args),
    /// Serve another model, or convert the present one; takes the root key
    ChangeModel(change_model::Args),
    /// Copy the ledger of a running pool to a file
    #[cfg(target_os = "linux")]
    Backup(backup::BackupArgs),
    /// Put a backup on a verifier's empty disk, after a majority has lost theirs
    #[cfg(target_os = "linux")]
    Restore(backup::RestoreArgs),
    /// What a gateway starts to follow users' schemas
    #[command(hide = true)]
    #[cfg(target_os = "linux")]
    Grammars,
    /// What a gateway starts to run its model's chat template
    #[command(hide = true)]
    #[cfg(target_os = "linux")]
    Templates,
}

/// How a command ended that could do its job. One that could not gives an error.
pub enum Outcome {
    /// All is well.
    Fine,
    /// A promise or a check failed.
    Failed,
}

impl Outcome {
    /// Of a command that checks something.
    pub fn of(passed: bool) -> Self {
        if passed { Self::Fine } else { Self::Failed }
    }
}

impl Command {
    /// If this starts a trusted node, what a test may put between that node and its links.
    #[cfg(target_os = "linux")]
    pub fn wire(&mut self) -> Option<&mut Option<Arc<dyn Wire>>> {
        match self {
            Self::Gateway(trusted::GatewayArgs { node, .. })
            | Self::Auditor(trusted::AuditorArgs { node, .. })
            | Self::Verifier(node) => Some(&mut node.wire),
            _ => None,
        }
    }

    /// Runs it to its end.
    pub fn run(self) -> Result<Outcome> {
        #[cfg(target_os = "linux")]
        if matches!(self, Self::Init(_) | Self::ChangeModel(_)) {
            hearthmesh_text::Template::run_all_with(run_template);
        }
        match self {
            Self::Verdicts(args) => verdicts::run(args),
            Self::Evidence(args) => evidence::run(args),
            #[cfg(target_os = "linux")]
            Self::Receipt(args) => receipt::run(args),
            Self::Volunteer(args) => volunteer::run(*args),
            Self::SelfTest(args) => self_test::run(args),
            Self::Export(args) => export::run(args),
            Self::Standing(args) => standing::run(args),
            Self::Pause(args) => pause::pause(args),
            Self::Resume(args) => pause::resume(args),
            #[cfg(target_os = "linux")]
            Self::Init(args) => init::run(args),
            #[cfg(target_os = "linux")]
            Self::Run(args) => run::run(args),
            #[cfg(target_os = "linux")]
            Self::Gateway(args) => trusted::gateway(args),
            #[cfg(target_os = "linux")]
            Self::Auditor(args) => trusted::auditor(args),
            #[cfg(target_os = "linux")]
            Self::Verifier(args) => trusted::verifier(args),
            Self::Relay(args) => relay::run(args),
            Self::Invite(args) => invite::run(args),
            Self::Token(args) => token::run(args),
            Self::Certificates(args) => {
                print!("{}", hearthmesh_host::http::authorities(&args.load()?)?);
                Ok(Outcome::Fine)
            }
            Self::List(args) => list::run(args),
            #[cfg(target_os = "linux")]
            Self::Usage(args) => usage::run(args),
            Self::Revoke(args) => revoke::run(args),
            Self::Rotate(args) => keys::rotate(args),
            Self::AddCell(args) => add_cell::run(args),
            Self::Publish(args) => keys::publish(args),
            Self::ChangeModel(args) => change_model::run(args),
            #[cfg(target_os = "linux")]
            Self::Backup(args) => backup::backup(args),
            #[cfg(target_os = "linux")]
            Self::Restore(args) => backup::restore(args),
            #[cfg(target_os = "linux")]
            Self::Templates => serve_templates().map(|()| Outcome::Fine),
            #[cfg(target_os = "linux")]
            Self::Grammars => serve_grammars().map(|()| Outcome::Fine),
        }
    }
}

static HAS_HAD_STOP_SIGNAL: AtomicBool = AtomicBool::new(false);

/// Waits until the process is asked to stop.
pub async fn stop_signal() -> Result<()> {
    hearthmesh_system::stop_signal().await?;
    HAS_HAD_STOP_SIGNAL.store(true, Relaxed);
    Ok(())
}

pub(crate) fn has_had_stop_signal() -> bool {
    HAS_HAD_STOP_SIGNAL.load(Relaxed)
}
