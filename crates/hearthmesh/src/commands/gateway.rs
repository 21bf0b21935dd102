//! `hearthmesh gateway`: serves users.

use std::{fs, path::PathBuf, time::Duration};

use anyhow::{Context, Result};
use hearthmesh_node::{Trusted, gateway, operator::Role};

use super::{Outcome, run_node};
use crate::settings::TrustedArgs;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pub node: TrustedArgs,
    /// How long users can look up their receipts
    #[arg(long, env = "HEARTHMESH_RETENTION_S", default_value_t = 3600)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..))]
    retention_s: u64,
    /// Sentences for a language model's canaries, as docs/canaries.md describes [default: built in]
    #[arg(long, env = "HEARTHMESH_CANARY_CORPUS", value_name = "FILE")]
    canary_corpus: Option<PathBuf>,
    /// Threads for requests; one costs the least for each
    #[arg(long, default_value_t = 1)]
    threads: usize,
}

pub fn run(args: Args) -> Result<Outcome> {
    serve(args.node.load(Role::Gateway)?, &args)
}

pub fn serve(node: Trusted, args: &Args) -> Result<Outcome> {
    let read = |path: &PathBuf| {
        fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
    };
    let corpus = args.canary_corpus.as_ref().map(read).transpose()?;
    run_node(args.threads, gateway::run(node, Duration::from_secs(args.retention_s), corpus))
}
