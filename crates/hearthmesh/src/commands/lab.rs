//! `hearthmesh lab`: the nodes that `up`, `drill` and `demo` start. Each is a production role,
//! on a line that a scenario may delay or cut.

use std::{fs, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use hearthmesh_lab::puppet::{self, leash::Leash};
use hearthmesh_node::{Trusted, operator::Role};
use tokio::runtime::Builder;

use super::Outcome;
use crate::settings::{PoolArgs, TrustedArgs};

#[derive(clap::Subcommand)]
pub enum Command {
    Gateway(super::gateway::Args),
    Auditor(TrustedArgs),
    Verifier(TrustedArgs),
    Volunteer {
        #[command(flatten)]
        pool: PoolArgs,
        /// Its key, its arithmetic, and all else that the scenario says of it
        #[arg(long, value_name = "FILE")]
        brief: PathBuf,
        #[arg(long, value_name = "DIR")]
        data_dir: PathBuf,
    },
}

pub fn run(command: Command) -> Result<Outcome> {
    let leash = Leash::put_on()?;
    let trusted = |args: &TrustedArgs, role| {
        anyhow::Ok(Trusted { wire: leash.wire(Duration::ZERO), ..args.load(role)? })
    };
    match command {
        Command::Gateway(args) => super::gateway::serve(trusted(&args.node, Role::Gateway)?, &args),
        Command::Auditor(args) => super::auditor::serve(trusted(&args, Role::Auditor)?),
        Command::Verifier(args) => super::verifier::serve(trusted(&args, Role::Verifier)?),
        Command::Volunteer { pool: files, brief, data_dir } => {
            let pool = files.load()?;
            let model = files.model(&pool, None)?;
            let text =
                fs::read(&brief).with_context(|| format!("cannot read {}", brief.display()))?;
            let brief = serde_json::from_slice(&text)?;
            let volunteer = puppet::volunteer::run(brief, Arc::new(pool), model, data_dir, leash);
            Builder::new_current_thread().enable_all().build()?.block_on(volunteer)?;
            Ok(Outcome::Fine)
        }
    }
}
