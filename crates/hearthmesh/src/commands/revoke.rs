//! `hearthmesh revoke`: withdraws a token or an invitation, at every gateway and for good.

use anyhow::{Context, Result, bail};
use hearthmesh_node::{
    http::put,
    operator::{Credential, TokenKey},
};
use hearthmesh_protocol::Invitation;

use super::Outcome;
use crate::settings::OperatorArgs;

#[derive(clap::Args)]
pub struct Args {
    kind: Kind,
    /// Its serial, which was printed when it was made; or the token or invitation itself
    which: String,
    #[command(flatten)]
    pool: OperatorArgs,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Kind {
    /// A user's or an operator's token
    Token,
    /// An invitation, used or not; its volunteer gets no more work, and is not blamed
    Invitation,
}

pub fn run(args: Args) -> Result<Outcome> {
    let (pool, secret) = args.pool.load()?;
    let key = TokenKey::new(&secret);
    let which = args.which.trim();
    let (noun, inside) = match args.kind {
        Kind::Token => (Credential::Token, key.check(which).ok().map(|grant| grant.serial)),
        Kind::Invitation => {
            let invitation = which.parse::<Invitation>().and_then(|it| it.check(pool.authority));
            (Credential::Invitation, invitation.ok().map(|terms| terms.serial))
        }
    };
    let serial = inside.or_else(|| which.parse().ok()).with_context(|| {
        format!("that is not one of this pool's {noun}s; give all of it, or its serial")
    })?;
    noun.check_serial(&secret, serial)?;

    let token = key.for_command("revoke")?;
    for gateway in &pool.gateways {
        let url = format!("{}/v1/revoked/{noun}s/{serial}", gateway.url.trim_end_matches('/'));
        match put(&url, Some(&token)) {
            Ok(_) => {
                println!("The ledger has saved that {noun} {serial} is revoked.");
                return Ok(Outcome::Fine);
            }
            Err(error) => eprintln!("Not through {}: {error:#}", gateway.url),
        }
    }
    bail!("revoking takes a gateway and a majority of verifiers; try again when they are back")
}
