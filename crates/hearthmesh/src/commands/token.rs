//! `hearthmesh token`: a bearer token.

use anyhow::Result;
use hearthmesh_node::operator::{Grant, Rights};
use hearthmesh_protocol::Serial;

use super::Outcome;
use crate::settings::OperatorArgs;

#[derive(clap::Args)]
pub struct Args {
    /// Whose it is; tokens of one name share their receipts and their limits
    user: String,
    /// Requests a second at each gateway; 0 for no limit
    #[arg(long, default_value_t = 20)]
    rate: u32,
    /// A language model's tokens a minute at each gateway, prompts and answers together; 0 for no
    /// limit [default: 3,000 times the rate]
    #[arg(long)]
    tokens_per_min: Option<u32>,
    /// Let it see open cases, metrics, evidence and backups
    // Off, since evidence can show users' conversations, and open cases would warn a cheater. Turn
    // it on only for the operator's own tools. There is no gain to measure, and no journal entry;
    // journal/keys.md says why it cannot revoke.
    #[arg(long)]
    operator: bool,
    #[command(flatten)]
    pool: OperatorArgs,
}

pub fn run(args: Args) -> Result<Outcome> {
    let (_, issuer) = args.pool.load()?;
    let serial = rand::random();
    let rights = if args.operator { Rights::Operator } else { Rights::User };
    let tokens_per_min = args.tokens_per_min.unwrap_or(args.rate.saturating_mul(3000));
    let grant =
        Grant { user: &args.user, serial, requests_per_s: args.rate, tokens_per_min, rights };
    let token = grant.sign(&issuer.key)?;
    issuer.note(Serial::Token(serial), &args.user, format!("{rights:?}").to_lowercase(), None)?;
    println!("{token}");
    eprintln!("To withdraw it: hearthmesh revoke token {serial}");
    Ok(Outcome::Fine)
}
