//! `hearthmesh list`: the tokens and invitations that were made on this machine.

use anyhow::Result;
use hearthmesh_host::{date_ms, operator::Issued};
use hearthmesh_protocol::Serial;

use super::{Outcome, register};
use crate::settings::OperatorArgs;

pub fn run(args: OperatorArgs) -> Result<Outcome> {
    let (pool, issuer) = args.load()?;
    let register = register::read(&pool, &issuer).inspect_err(|why| eprintln!("{why}")).ok();
    for Issued { serial, name, terms, expires_s, issuer } in issuer.issued()? {
        let (kind, number, binding) = match serial {
            Serial::Token(number) => ("token", number, None),
            Serial::Invitation(number) => {
                ("invitation", number, register.as_ref().and_then(|it| it.bound.get(&number)))
            }
        };
        let uses = register
            .iter()
            .filter(|_| kind == "invitation")
            .flat_map(|it| it.uses_by_serial(number));
        let names = Vec::from_iter(uses.map(|(_, it)| it.name.to_string()));
        let state = match (&register, binding, expires_s.map(|it| it.checked_sub(date_ms() / 1000)))
        {
            (None, ..) => "unknown".into(),
            (Some(register), ..) if register.revoked.contains_key(&serial) => "revoked".into(),
            (_, Some(binding), _) if binding.is_contested() => "used by two keys".into(),
            (_, Some(binding), _) => format!("used by {}", binding.name),
            _ if !names.is_empty() => format!("used by {}", names.join(", ")),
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
