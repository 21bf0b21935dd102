//! `hearthmesh invite`: leave for one volunteer to join.

use anyhow::{Context, Result, ensure};
use hearthmesh_protocol::{Invitation, Name, Serial, Stage};

use super::{Outcome, token::expiry_s};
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
    /// For whom it is, to list and revoke it by; it stays on this machine
    #[arg(long, default_value = "-")]
    name: String,
    /// It expires unless it is used within so many days
    #[arg(long, default_value_t = 7.0)]
    days: f64,
    #[command(flatten)]
    operator: OperatorArgs,
}

pub fn run(args: Args) -> Result<Outcome> {
    let (pool, issuer) = args.operator.load()?;
    let stage = args.stage.or(args.back.map(|name| name.stage)).context("name a stage")?;
    ensure!(stage.position() < pool.stages, "this pool has {} stages", pool.stages);
    let expires_s = expiry_s(args.days)?;
    let terms = issuer.next_terms(stage, args.back.map(|name| name.index))?;
    let serial = terms.serial;
    issuer.note(
        Serial::Invitation(serial),
        &args.name,
        format!("stage {stage}"),
        Some(expires_s),
    )?;
    println!("{}", Invitation::issue(&issuer.key, pool.root, terms, expires_s));
    let url = &pool.gateways[0].url;
    eprintln!("To use it: hearthmesh volunteer --join {url} --invitation WORD");
    eprintln!("Good for one machine. To withdraw it: hearthmesh revoke invitation {serial}");
    Ok(Outcome::Fine)
}
