//! `hearthmesh revoke`: withdraws tokens or invitations, everywhere and for good.

use anyhow::{Context, Result, ensure};
use hearthmesh_host::{
    operator::{Grant, Issuer, PoolDir},
    revocations,
};
use hearthmesh_protocol::{Invitation, Name, Notice, Pool, Serial};
use hearthmesh_trust::Confirmation;

use super::{Outcome, register};
use crate::settings::OperatorArgs;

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
    note(&args.pool, &pool, &notices);
    // All go to the gateways first, since in an outage the ledger takes none.
    let first_polls = Vec::from_iter(notices.iter().map(|it| register::tell_gateways(&pool, it)));
    for ((number, notice), first) in numbers.iter().zip(&notices).zip(first_polls) {
        let silent = (0..first.len()).filter(|seat| first[*seat].is_err());
        register::save(&pool, notice)
            .inspect_err(|_| warn(&pool, &doubts(&first, silent)))
            .context("the ledger has not saved it; it is safe to repeat")?;
        println!("The ledger has saved that {noun} {number} is revoked.");
        // This folder may be an older copy, which lacks some gateways.
        let held = register::held_files(&pool).into_iter().map(|(_, it)| it);
        let later = held.filter(|it| it.edition > pool.edition).max_by_key(|it| it.edition);
        let (pool, first): (&Pool, _) = match &later {
            Some(later) => (later, register::tell_gateways(later, notice)),
            None => (&pool, first),
        };
        match confirm(&first, || register::tell_gateways(pool, notice))[..] {
            [] => println!("No gateway will take it again."),
            ref doubts => warn(pool, doubts),
        }
    }
    Ok(Outcome::Fine)
}

/// Keeps them on the operator's own disk, for a restore that no node's outlives. A folder that cannot be written must
/// not hold a revocation up.
fn note(args: &OperatorArgs, pool: &Pool, notices: &[Notice]) {
    let signed = notices.iter().filter_map(|it| match it {
        Notice::Revoke(serial, signature) => Some((*serial, *signature)),
        Notice::Pool(_) => None,
    });
    let path = args.dir().revoked_file();
    if let Err(error) = revocations::append(&path, pool, &signed.collect()) {
        eprintln!(
            "Cannot add to {}, so a restore after the loss of every disk would undo this: {error}",
            path.display()
        );
    }
}

/// Has the ledger save again what was revoked from this folder, if a restore has lost that.
pub(super) fn give_back(dir: &PoolDir, pool: &Pool) -> Result<()> {
    let path = dir.revoked_file();
    let noted = revocations::read(&path, pool)
        .with_context(|| format!("cannot read {}", path.display()))?;
    // A folder that has only the root key cannot ask what the ledger has.
    let issuer = Issuer::open(&dir.issuer_file(), pool).ok();
    let Some(issuer) = issuer.filter(|_| !noted.is_empty()) else { return Ok(()) };
    let saved = register::read(pool, &issuer)?.revoked;
    for serial in noted.into_keys().filter(|it| !saved.contains_key(it)) {
        // Signed anew, since only the present issuer is heard.
        register::save(pool, &Notice::revoke(serial, &issuer.key))
            .context("the ledger lacks a revocation; it is safe to repeat")?;
        let (Serial::Token(number) | Serial::Invitation(number)) = serial;
        println!("The ledger had lost that {number} is revoked, and has saved it again.");
    }
    Ok(())
}

/// For each gateway, the id of the run that has the revocation, or why none said so.
type Poll = Vec<Result<String>>;

/// A gateway's seat, and why it may still take what was revoked.
type Doubt = (usize, String);

/// Polls for as long as [`Confirmation`] asks for that.
fn confirm(first: &Poll, poll: impl Fn() -> Poll) -> Vec<Doubt> {
    let runs = |poll: &Poll| poll.iter().map(|reply| reply.as_ref().ok().cloned()).collect();
    let mut confirmation = Confirmation::new(runs(first));
    loop {
        let later = poll();
        if let Some(seats) = confirmation.handle_poll(runs(&later)) {
            return doubts(&later, seats);
        }
    }
}

/// Explains by the `last` poll why these `seats` have not confirmed.
fn doubts(last: &Poll, seats: impl IntoIterator<Item = usize>) -> Vec<Doubt> {
    let explain = |seat: usize| match &last[seat] {
        Err(why) => (seat, format!("{why:#}")),
        Ok(_) => (seat, "it keeps restarting".to_owned()),
    };
    seats.into_iter().map(explain).collect()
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
