//! `hearthmesh token`: a bearer token.

use anyhow::{Result, ensure};
use hearthmesh_host::{
    date_ms,
    operator::{Grant, Rights},
};
use hearthmesh_protocol::Serial;

use super::Outcome;
use crate::settings::OperatorArgs;

#[derive(clap::Args)]
pub struct Args {
    /// Whose it is; tokens of one name share their receipts and their rates
    user: String,
    /// Requests a second at each gateway; 0 for no limit
    #[arg(long, default_value_t = 20)]
    rate: u32,
    /// A language model's tokens a minute at each gateway, prompts and answers together; 0 for no
    /// limit [default: 3,000 times the rate]
    #[arg(long)]
    tokens_per_min: Option<u32>,
    /// All the tokens that it may ever use, over all gateways; on the stand-in, requests [default: no limit]
    #[arg(long, value_name = "TOKENS", value_parser = clap::value_parser!(u64).range(1..))]
    budget: Option<u64>,
    /// It expires after so many days [default: never]
    #[arg(long)]
    days: Option<f64>,
    /// Only one person uses it, so all its requests may reuse each other's caches, whatever their keys
    // Off, since those who share a token could then test guesses at each other's messages. Turn it on for
    // an agent that has a new key for each session. See journal/shared-tokens.md.
    #[arg(long)]
    one_person: bool,
    /// Give it only answers that have passed a full check, as if it named the model `hearthmesh:checked`
    // Keeps every altered token from its user. Off, since trusted machines then do all the work again, and nothing
    // streams until they have. Turn it on for a program that shows no labels. See journal/checked-by-name.md.
    #[arg(long, conflicts_with = "metrics")]
    check: bool,
    /// Let it name the model `hearthmesh:private`, whose prompts no volunteer sees; volunteers still serve its other requests
    // Off, since auditors then do all the work of those answers, and have less time for audits. Turn it on for a user
    // whose prompts must stay on your own machines. See journal/private-answers.md.
    #[arg(long, conflicts_with = "metrics")]
    private: bool,
    /// Let it see open cases, metrics, usage, evidence and backups
    // Off, since evidence can show users' conversations, and open cases would warn a cheater. Turn
    // it on only for the operator's own tools. There is no gain to measure, and no journal entry;
    // journal/keys.md says why it cannot revoke.
    #[arg(long)]
    operator: bool,
    /// Let it read /metrics and nothing else, as a scraper's should
    // See journal/bugs/bug-k46-tokens-and-backups-in-the-clear.md.
    #[arg(long, conflicts_with = "operator")]
    metrics: bool,
    #[command(flatten)]
    pool: OperatorArgs,
}

/// The date so many `days` from now, in seconds since 1970.
pub fn expiry_s(days: f64) -> Result<u64> {
    ensure!(days > 0.0, "--days must be above 0");
    Ok((date_ms() / 1000).saturating_add((days * 86_400.0).ceil() as u64))
}

pub fn run(args: Args) -> Result<Outcome> {
    let (_, issuer) = args.pool.load()?;
    let serial = rand::random();
    let rights = match (args.operator, args.metrics) {
        (true, _) => Rights::Operator,
        (_, true) => Rights::Metrics,
        _ => Rights::User,
    };
    let tokens_per_min = args.tokens_per_min.unwrap_or(args.rate.saturating_mul(3000));
    let expires_s = args.days.map(expiry_s).transpose()?;
    let grant = Grant {
        user: &args.user,
        serial,
        requests_per_s: args.rate,
        tokens_per_min,
        budget: args.budget,
        expires_s,
        rights,
        is_one_person: args.one_person,
        is_checked: args.check,
        may_be_private: args.private,
    };
    let token = grant.sign(&issuer.key)?;
    issuer.note(
        Serial::Token(serial),
        &args.user,
        format!("{rights:?}").to_lowercase(),
        expires_s,
    )?;
    println!("{token}");
    eprintln!("To withdraw it: hearthmesh revoke token {serial}");
    Ok(Outcome::Fine)
}
