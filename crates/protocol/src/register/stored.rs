//! How a [`Register`] is stored and sent. One with no unnamed issuer has the shape of formats 1 and 2.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{Binding, Register, Revoked};
use crate::{PublicKey, Rules, SignedPool};

#[derive(Serialize, Deserialize)]
pub(super) struct Stored {
    version: u64,
    editions: Editions,
    auditors_ever: BTreeSet<PublicKey>,
    bound: BTreeMap<u64, Binding>,
    revoked: Revoked,
}

/// Those formats stored the first two as an `Option`.
#[derive(Serialize, Deserialize)]
enum Editions {
    None,
    Latest(SignedPool),
    WithUnnamedIssuers(SignedPool, Vec<PublicKey>),
}

impl From<Register> for Stored {
    fn from(register: Register) -> Self {
        let Register { version, pool, auditors_ever, unnamed_issuers, bound, revoked, .. } =
            register;
        let editions = match pool {
            None => Editions::None,
            Some(pool) if unnamed_issuers.is_empty() => Editions::Latest(pool),
            Some(pool) => Editions::WithUnnamedIssuers(pool, unnamed_issuers),
        };
        Self { version, editions, auditors_ever, bound, revoked }
    }
}

impl From<Stored> for Register {
    fn from(Stored { version, editions, auditors_ever, bound, revoked }: Stored) -> Self {
        let (pool, unnamed_issuers) = match editions {
            Editions::None => (None, Vec::new()),
            Editions::Latest(pool) => (Some(pool), Vec::new()),
            Editions::WithUnnamedIssuers(pool, issuers) => (Some(pool), issuers),
        };
        let rules = Rules::default();
        Self { version, pool, auditors_ever, unnamed_issuers, bound, revoked, rules }
    }
}
