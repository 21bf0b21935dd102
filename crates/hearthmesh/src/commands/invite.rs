//! `hearthmesh invite`: leave for one volunteer to join.

use anyhow::{Context, Result, ensure};
use hearthmesh_node::operator::Credential;
use hearthmesh_protocol::{Invitation, Name, Stage, Terms};

use super::Outcome;
use crate::settings::OperatorArgs;

#[derive(clap::Args)]
pub struct Args {
    /// The stage to serve, counted from 1; the dashboard shows which are short
    #[arg(long, required_unless_present = "back", conflicts_with = "back")]
    stage: Option<Stage>,
    /// Invites back, in `exact` only, a volunteer that was flagged on drift alone, such as s3-0. It needs a new
    /// key and gets a new name, and the ledger links the two
    #[arg(long, value_name = "NAME")]
    back: Option<Name>,
    #[command(flatten)]
    operator: OperatorArgs,
}

pub fn run(args: Args) -> Result<Outcome> {
    let (pool, secret) = args.operator.load()?;
    let stage = args.stage.or(args.back.map(|name| name.stage)).context("name a stage")?;
    ensure!(stage.position() < pool.stages, "this pool has {} stages", pool.stages);
    let serial = Credential::Invitation.fresh_serial(&secret);
    let terms = Terms { serial, stage, index: None, formerly: args.back.map(|name| name.index) };
    println!("{}", Invitation::issue(&secret.authority(), terms));
    let url = &pool.gateways[0].url;
    eprintln!("To use it: hearthmesh volunteer --join {url} --invitation WORD");
    eprintln!("Good for one machine. To withdraw it: hearthmesh revoke invitation {serial}");
    Ok(Outcome::Fine)
}
