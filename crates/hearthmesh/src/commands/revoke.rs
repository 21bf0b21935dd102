//! `hearthmesh revoke`: withdraws tokens or invitations, everywhere and for good.
//!
//! A gateway that starts learns what is revoked from a majority of verifiers, or from a peer that is
//! serving. So a revocation holds for ever from any moment at which the ledger and every running gateway
//! have it. One poll shows no such moment: a gateway that has answered can restart, and catch up from a
//! peer that has yet to be told. Two polls do, if the same runs answer both and the ledger saves between.

use anyhow::{Context, Result, ensure};
use hearthmesh_host::operator::Grant;
use hearthmesh_protocol::{Invitation, Name, Notice, Pool, Serial};

use super::{Outcome, register};
use crate::settings::OperatorArgs;

/// Polls after the first. All but one are for gateways that restart meanwhile.
const FURTHER_POLLS_MAX: usize = 3;

#[derive(clap::Args)]
pub struct Args {
    kind: Kind,
    /// A name, for all that were made for it; a volunteer, such as s3-0; a serial; or the thing itself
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
    let ((pool, issuer), which) = (args.pool.load()?, args.which.trim());
    let (noun, serial, inside): (_, fn(u64) -> Serial, _) = match args.kind {
        Kind::Token => {
            ("token", Serial::Token, Grant::check(which, pool.issuer).ok().map(|it| it.serial))
        }
        Kind::Invitation => {
            let invitation = which.parse::<Invitation>().ok().filter(|it| it.root == pool.root);
            ("invitation", Serial::Invitation, invitation.map(|it| it.terms.serial))
        }
    };
    let mut numbers = Vec::from_iter(inside);
    for issued in issuer.issued()? {
        let (Serial::Token(number) | Serial::Invitation(number)) = issued.serial;
        let is_named = [&issued.name, &number.to_string()].iter().any(|it| *it == which);
        numbers.extend((is_named && issued.serial == serial(number)).then_some(number));
    }
    if let (Kind::Invitation, Ok(name)) = (args.kind, which.parse::<Name>()) {
        let why = "only the ledger knows volunteers' names; in an outage give the invitation's serial, or the name that it was made for";
        let bound = register::read(&pool, &issuer).context(why)?.bound.into_values();
        numbers.extend(bound.filter(|it| it.name == name).map(|it| it.terms.serial));
    }
    ensure!(
        !numbers.is_empty(),
        "this pool never issued that {noun}; give all of it, or its serial or name in `hearthmesh list`"
    );
    let notices = Vec::from_iter(numbers.iter().map(|it| Notice::revoke(serial(*it), &issuer.key)));
    // All go to the gateways first, since in an outage the ledger takes none.
    let first_polls = Vec::from_iter(notices.iter().map(|it| register::tell_gateways(&pool, it)));
    for ((number, notice), first) in numbers.iter().zip(&notices).zip(first_polls) {
        register::save(&pool, notice).inspect_err(|_| warn(&pool, &doubts(&first, &first)))?;
        println!("The ledger has saved that {noun} {number} is revoked.");
        match confirm(first, || register::tell_gateways(&pool, notice))[..] {
            [] => println!("No gateway will take it again."),
            ref doubts => warn(&pool, doubts),
        }
    }
    Ok(Outcome::Fine)
}

/// For each gateway, the id of the run that has the revocation, or why none said so.
type Poll = Vec<Result<String>>;

/// A gateway's seat, and why it may still take what was revoked.
type Doubt = (usize, String);

/// Polls until the same runs have answered twice in a row, or some gateway is silent twice.
fn confirm(mut earlier: Poll, mut poll: impl FnMut() -> Poll) -> Vec<Doubt> {
    let mut left = Vec::new();
    for _ in 0..FURTHER_POLLS_MAX {
        let later = poll();
        left = doubts(&earlier, &later);
        if left.iter().all(|(seat, _)| earlier[*seat].is_err() && later[*seat].is_err()) {
            break;
        }
        earlier = later;
    }
    left
}

fn doubts(earlier: &Poll, later: &Poll) -> Vec<Doubt> {
    let doubt = |(seat, replies)| match replies {
        (Ok(before), Ok(after)) if before == after => None,
        (_, Err(why)) => Some((seat, format!("{why:#}"))),
        _ => Some((seat, "it keeps restarting".to_owned())),
    };
    let replies = earlier.iter().map(Result::as_ref).zip(later.iter().map(Result::as_ref));
    replies.enumerate().filter_map(doubt).collect()
}

fn warn(pool: &Pool, doubts: &[Doubt]) {
    for (seat, why) in doubts {
        eprintln!(
            "A gateway has not confirmed it. That one, and any that starts from it, may take it \
             until they hear from the ledger: {}: {why}",
            pool.gateways[*seat].url
        );
    }
}

#[cfg(test)]
mod tests {
    use anyhow::anyhow;

    use super::*;

    /// Each poll has a letter for each gateway's run, or `-` for silence. All must be used.
    fn doubted(polls: &[&str]) -> Vec<usize> {
        let reply = |run| if run == '-' { Err(anyhow!("silent")) } else { Ok(String::from(run)) };
        let mut polls = polls.iter().map(|it| it.chars().map(reply).collect());
        let doubts = confirm(polls.next().unwrap(), || polls.next().unwrap());
        assert!(polls.next().is_none());
        doubts.into_iter().map(|(seat, _)| seat).collect()
    }

    #[test]
    fn it_confirms_only_once_the_same_runs_have_answered_twice() {
        assert!(doubted(&["ab", "ab"]).is_empty());
        assert!(doubted(&["ab", "cb", "cb"]).is_empty());
        assert!(doubted(&["ab", "-b", "cb", "cb"]).is_empty());
        assert_eq!(doubted(&["a-", "a-"]), [1]);
        assert_eq!(doubted(&["ab", "cb", "db", "eb"]), [0]);
    }
}
