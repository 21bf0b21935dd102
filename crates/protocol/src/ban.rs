//! What shuts somebody out for good. Each proves itself, so any node may keep it and pass it on.

use serde::{Deserialize, Serialize};

use crate::{Binding, Flag, Notice, Pool, Roster, Serial, Signature};

/// The pool must not forget one, though its ledger is restored from a backup.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Ban {
    /// The verifiers'.
    Flag(Flag),
    /// The issuer's.
    Revocation(Serial, Signature),
    /// The binding of a flagged volunteer, which could otherwise use its invitation again with a new key.
    Spent(Binding),
}

impl Ban {
    /// Whether the right key of that `pool` signed it.
    pub fn is_from(&self, pool: &Pool) -> bool {
        match *self {
            Self::Flag(flag) => flag.is_from(pool.evidence),
            Self::Revocation(serial, signature) => Notice::Revoke(serial, signature).is_from(pool),
            Self::Spent(binding) => binding.is_from(pool.evidence),
        }
    }
}

impl Roster {
    /// The bans that come of one of its flags.
    pub fn bans_of(&self, flag: Flag) -> impl Iterator<Item = Ban> {
        let binding = self.register.bound.values().find(|it| it.key == flag.key);
        let spent = binding.filter(|it| !it.is_contested()).copied().map(Ban::Spent);
        [Ban::Flag(flag)].into_iter().chain(spent)
    }
}
