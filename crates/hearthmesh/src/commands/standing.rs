//! `hearthmesh standing`: what the pool says in public of the volunteer on this machine.

use anyhow::Result;
use hearthmesh_protocol::Standing;

use super::Outcome;
use crate::settings::HomeArgs;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    home: HomeArgs,
}

pub fn run(args: Args) -> Result<Outcome> {
    let (name, standing) = args.home.home().standing()?;
    let (words, outcome) = match standing {
        Standing::Serving => ("serving", Outcome::Fine),
        Standing::Away => ("away; start it again and it gets work again", Outcome::Fine),
        Standing::Revoked => (
            "revoked by the operator, or for an invitation with two keys, which is no blame",
            Outcome::Failed,
        ),
        Standing::Flagged => ("flagged; the dashboard shows the evidence", Outcome::Failed),
    };
    println!("{name} is {words}");
    Ok(outcome)
}
