//! Whom the ids in a batch stand for.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Binding, PublicKey, Roster, VolunteerId, digest_of};

/// With this, a batch counts in any ledger of its pool.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Legend {
    /// An id that is not here is read as the ledger's own.
    pub keys: BTreeMap<VolunteerId, PublicKey>,
    /// Those of the keys, for a ledger that has lost them.
    pub bindings: Vec<Binding>,
}

/// Stands in for a [`Legend`] that says nothing new to the ledger, as is usual.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LegendDigest([u8; 32]);

impl Legend {
    /// Of its keys.
    pub fn digest(&self) -> LegendDigest {
        LegendDigest(digest_of("hearthmesh legend", &self.keys))
    }
}

impl LegendDigest {
    /// Whether `roster` has the same keys for these `ids`.
    pub fn agrees_with(self, roster: &Roster, ids: impl IntoIterator<Item = VolunteerId>) -> bool {
        let keys = ids.into_iter().filter_map(|id| Some((id, roster.members.get(&id)?.key)));
        self == Legend { keys: keys.collect(), bindings: Vec::new() }.digest()
    }
}
