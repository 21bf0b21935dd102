//! `hearthmesh token`: a bearer token.

use anyhow::Result;
use hearthmesh_node::operator::{Credential, Grant, Rights, TokenKey};

use super::Outcome;
use crate::settings::OperatorArgs;

#[derive(clap::Args)]
pub struct Args {
    /// Whose it is; tokens of one name share their receipts and their limits
    user: String,
    /// Requests a second at each gateway; 0 for no limit
    #[arg(long, default_value_t = 20)]
    rate: u32,
    /// Let it see open cases and metrics, and revoke
    #[arg(long)]
    operator: bool,
    #[command(flatten)]
    pool: OperatorArgs,
}

pub fn run(args: Args) -> Result<Outcome> {
    let (_, secret) = args.pool.load()?;
    let serial = Credential::Token.fresh_serial(&secret);
    let rights = if args.operator { Rights::Operator } else { Rights::User };
    let grant = Grant { user: &args.user, serial, requests_per_s: args.rate, rights };
    println!("{}", TokenKey::new(&secret).issue(grant)?);
    eprintln!("To withdraw it: hearthmesh revoke token {serial}");
    Ok(Outcome::Fine)
}
