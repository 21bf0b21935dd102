//! `hearthmesh standing`: what the pool says in public of the volunteer on this machine, and what it has given.

use anyhow::Result;
use hearthmesh_protocol::Standing;
use hearthmesh_volunteer::UNREACHABLE;
use serde_json::json;

use super::Outcome;
use crate::settings::HomeArgs;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    home: HomeArgs,
    /// Print one JSON object, for programs
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> Result<Outcome> {
    let home = args.home.home();
    let ((name, standing, is_unreachable), given) = (home.standing()?, home.given());
    let is_unreachable = is_unreachable && standing == Standing::Serving;
    let (words, outcome) = match standing {
        Standing::Serving if is_unreachable => (UNREACHABLE, Outcome::Failed),
        Standing::Serving => ("serving", Outcome::Fine),
        Standing::Away if home.is_paused() => {
            ("paused; `hearthmesh resume` ends that", Outcome::Fine)
        }
        Standing::Away => ("away; start it again and it gets work again", Outcome::Fine),
        Standing::Revoked => (
            "revoked by the operator, or for an invitation with two keys, which is no blame",
            Outcome::Failed,
        ),
        Standing::Flagged => ("flagged; the dashboard shows the evidence", Outcome::Failed),
    };
    let mut all = given.to_json();
    if args.json {
        all["name"] = json!(name);
        all["standing"] = if is_unreachable { json!("unreachable") } else { json!(standing) };
        all["paused"] = json!(home.is_paused());
        println!("{all}");
    } else {
        let hours = all["hours"].as_f64().unwrap_or_default();
        println!("{name} is {words}");
        // Scripts read the line above as all of its output.
        eprintln!(
            "This machine has given {} requests, {} tokens and {hours:.1} hours.",
            given.requests, given.tokens
        );
    }
    Ok(outcome)
}
