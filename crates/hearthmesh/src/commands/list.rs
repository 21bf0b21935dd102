//! `hearthmesh list`: the tokens and invitations that were made on this machine.

use anyhow::Result;
use hearthmesh_host::{date_ms, operator::Issued};
use hearthmesh_protocol::{Binding, Register, Serial, message::Refusal};

use super::{Outcome, register};
use crate::settings::OperatorArgs;

pub fn run(args: OperatorArgs) -> Result<Outcome> {
    let (pool, issuer) = args.load()?;
    let register = register::read(&pool, &issuer).inspect_err(|why| eprintln!("{why}")).ok();
    for Issued { serial, name, terms, expires_s, issuer } in issuer.issued()? {
        let (kind, number) = match serial {
            Serial::Token(number) => ("token", number),
            Serial::Invitation(number) => ("invitation", number),
        };
        let state = match (&register, expires_s.map(|it| it.checked_sub(date_ms() / 1000))) {
            (None, _) => "unknown".into(),
            (Some(register), _) if let Some(fate) = fate(register, serial) => fate,
            _ if !pool.issuer.to_string().starts_with(&issuer) => "of an old issuer".into(),
            (.., None) => "good".into(),
            (.., Some(None | Some(0))) => "expired".into(),
            (.., Some(Some(left_s))) if kind == "token" => {
                format!("good, {} hours left", left_s / 3600)
            }
            (.., Some(Some(left_s))) => format!("unused, {} hours left", left_s / 3600),
        };
        println!("{kind:<10}  {number:>20}  {name:<20}  {terms:<8}  {state}");
    }
    Ok(Outcome::Fine)
}

/// What has become of a token or an invitation, unless it is neither used nor revoked.
fn fate(register: &Register, serial: Serial) -> Option<String> {
    let bindings = match serial {
        Serial::Token(_) => Vec::new(),
        Serial::Invitation(number) => {
            let uses = register.uses_by_serial(number).map(|(_, binding)| binding);
            register.bound.get(&number).into_iter().chain(uses).collect()
        }
    };
    let is_contested = |it: &&Binding| {
        let admitted = it.terms.link_use().map(|own| register.admit_use(own));
        it.is_contested() || admitted == Some(Err(Refusal::Contested))
    };
    let is_out = |it: &&Binding| register.puts_out(&register.revoked, it.terms);
    let describe = |it: &&Binding| match (is_out(it), is_contested(it)) {
        (true, _) => format!("{} (revoked)", it.name),
        (_, true) => format!("{} (two keys)", it.name),
        _ => it.name.to_string(),
    };
    let names = Vec::from_iter(bindings.iter().map(describe)).join(", ");
    let is_revoked = register.revoked.contains_key(&serial);
    match bindings.iter().any(|it| it.terms.is_shared()) {
        true if is_revoked => Some(format!("revoked for newcomers, used by {names}")),
        false if is_revoked || bindings.iter().any(is_out) => Some("revoked".into()),
        false if bindings.iter().any(is_contested) => Some("used by two keys".into()),
        _ => (!bindings.is_empty()).then(|| format!("used by {names}")),
    }
}
