//! `hearthmesh invite`: leave for one volunteer to join.

use anyhow::{Result, ensure};
use hearthmesh_node::operator::Credential;
use hearthmesh_protocol::{Invitation, Stage, Terms};

use super::Outcome;
use crate::settings::OperatorArgs;

#[derive(clap::Args)]
pub struct Args {
    /// The stage to serve, counted from 1; the dashboard shows which are short
    #[arg(long)]
    stage: Stage,
    #[command(flatten)]
    operator: OperatorArgs,
}

pub fn run(args: Args) -> Result<Outcome> {
    let (pool, secret) = args.operator.load()?;
    ensure!(args.stage.position() < pool.stages, "this pool has {} stages", pool.stages);
    let serial = Credential::Invitation.fresh_serial(&secret);
    let terms = Terms { serial, stage: args.stage, index: None };
    println!("{}", Invitation::issue(&secret.authority(), terms));
    let url = &pool.gateways[0].url;
    eprintln!("To use it: hearthmesh volunteer --join {url} --invitation WORD");
    eprintln!("Good for one machine. To withdraw it: hearthmesh revoke invitation {serial}");
    Ok(Outcome::Fine)
}
