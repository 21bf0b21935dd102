//! How a [`Register`] is stored and sent. One with no unnamed issuer, and that was never restored, has the shape of formats 1 and 2.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{Binding, Register, Restored, Revoked};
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
    WithHistory(Option<SignedPool>, Vec<PublicKey>, Option<Restored>),
}

impl From<Register> for Stored {
    fn from(register: Register) -> Self {
        let Register {
            version,
            pool,
            auditors_ever,
            unnamed_issuers,
            restored,
            bound,
            revoked,
            ..
        } = register;
        let editions = match unnamed_issuers.is_empty() && restored.is_none() {
            true => pool.map_or(Editions::None, Editions::Latest),
            false => Editions::WithHistory(pool, unnamed_issuers, restored),
        };
        Self { version, editions, auditors_ever, bound, revoked }
    }
}

impl From<Stored> for Register {
    fn from(Stored { version, editions, auditors_ever, bound, revoked }: Stored) -> Self {
        let (pool, unnamed_issuers, restored) = match editions {
            Editions::None => (None, Vec::new(), None),
            Editions::Latest(pool) => (Some(pool), Vec::new(), None),
            Editions::WithHistory(pool, issuers, restored) => (pool, issuers, restored),
        };
        let rules = Rules::default();
        Self { version, pool, auditors_ever, unnamed_issuers, restored, bound, revoked, rules }
    }
}
