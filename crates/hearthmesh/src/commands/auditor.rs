//! `hearthmesh auditor`: recomputes the hops that gateways pick.

use anyhow::{Context, Result};
use hearthmesh_node::{Trusted, auditor, operator::Role};

use super::{Outcome, run_node};
use crate::settings::TrustedArgs;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    node: TrustedArgs,
}

pub fn run(args: Args) -> Result<Outcome> {
    serve(args.node.load(Role::Auditor)?)
}

/// One thread serves the links; the arithmetic takes as many more as it needs.
pub fn serve(node: Trusted) -> Result<Outcome> {
    for position in 0..node.model.stages() {
        node.pool
            .reference
            .check(&node.model, position)
            .context("an auditor needs the file of every stage, and its known answer")?;
    }
    run_node(1, auditor::run(node))
}
