//! `hearthmesh usage`: what each user has used, over all gateways.

use anyhow::{Context, Result};
use hearthmesh_gateway::api::{UsageReport, UserUsage};
use hearthmesh_host::{date_ms, http::Channel};
use hearthmesh_protocol::Peer;

use super::Outcome;
use crate::settings::OperatorArgs;

#[derive(clap::Args)]
pub struct Args {
    /// Print what `GET /v1/usage` gives
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    pool: OperatorArgs,
}

pub fn run(args: Args) -> Result<Outcome> {
    let (pool, issuer) = args.pool.load()?;
    let token = issuer.token_for("usage")?;
    let ask = |gateway: &Peer| -> Result<UsageReport> {
        let body = Channel::to(gateway).showing(&token).at("v1/usage").get()?;
        Ok(serde_json::from_slice(&body.into_with_config().read_to_vec()?)?)
    };
    let answer = |it: &Peer| ask(it).inspect_err(|why| eprintln!("{}: {why:#}", it.url)).ok();
    let report = pool.gateways.iter().find_map(answer).context("no gateway answers")?;
    if !report.complete {
        eprintln!("Some gateway has not been heard lately, so its latest charges may be missing.");
    }
    if args.json {
        println!("{}", serde_json::to_string(&report)?);
        return Ok(Outcome::Fine);
    }
    println!("{:<24}  {:>10}  {:>14}  {:>10}  budgets", "user", "requests", "tokens", "hours idle");
    for UserUsage { user, requests, tokens, last_used_ms, keys } in report.users {
        let idle_h = date_ms().saturating_sub(last_used_ms) / 3_600_000;
        let budgets = keys.iter().filter_map(|it| Some(format!("{} of {}", it.tokens, it.budget?)));
        let budgets = Vec::from_iter(budgets).join(", ");
        println!("{user:<24}  {requests:>10}  {tokens:>14}  {idle_h:>10}  {budgets}");
    }
    Ok(Outcome::Fine)
}
