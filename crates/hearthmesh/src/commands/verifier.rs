//! `hearthmesh verifier`: one replica of the ledger.

use anyhow::Result;
use hearthmesh_node::{Trusted, operator::Role, verifier};

use super::{Outcome, run_node};
use crate::settings::TrustedArgs;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    node: TrustedArgs,
}

pub fn run(args: Args) -> Result<Outcome> {
    serve(args.node.load(Role::Verifier)?)
}

/// One thread: the log is applied in order anyway, and handing tasks between threads costs CPU.
pub fn serve(node: Trusted) -> Result<Outcome> {
    run_node(1, verifier::run(node))
}
