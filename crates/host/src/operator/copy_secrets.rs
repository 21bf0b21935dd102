//! What opens the sealed copies of a gateway's spool that format 1 left at other nodes. They follow its own key and
//! its role's secret in its key file.
//!
//! Invariant: the secret of a replaced key opens copies only for a time.

use std::path::Path;

use anyhow::Result;
use hearthmesh_protocol::{Identity, PublicKey};

use super::secret_file::{read_all_secrets, read_secret};
use crate::date_ms;

/// Time to find a clean machine, and to bring back the keepers.
const FORMER_OPENS_FOR_MS: u64 = 7 * 24 * 3_600_000;

/// One node's.
#[derive(Clone, Default)]
pub struct CopySecrets {
    /// That of its present key.
    pub own: [u8; 32],
    /// Those of the keys before it, each with the date on which it ends.
    former: Vec<([u8; 32], u64)>,
}

impl CopySecrets {
    /// They follow from the `root`, so a node's key file is not needed to replace it.
    pub fn new(root: &Identity, key: PublicKey) -> Self {
        let own = blake3::derive_key(&format!("hearthmesh copies of {key}"), &root.seed());
        Self { own, former: Vec::new() }
    }

    /// For the `new` key of a node whose `old` one may still be at `path`.
    pub fn after(root: &Identity, (old, new): (PublicKey, PublicKey), path: &Path) -> Self {
        let mut former = Self::read(path).unwrap_or_default().former;
        former.retain(|(_, end_ms)| date_ms() < *end_ms);
        former.push((Self::new(root, old).own, date_ms() + FORMER_OPENS_FOR_MS));
        Self { former, ..Self::new(root, new) }
    }

    /// If the key file has none, the node's own key serves, and its copies end with that.
    pub fn read(path: &Path) -> Result<Self> {
        let lines = read_all_secrets(path)?;
        let [_, _, own, former @ ..] = &lines[..] else {
            return Ok(Self { own: read_secret(path)?, former: Vec::new() });
        };
        let date = |line: &[u8; 32]| u64::from_be_bytes(std::array::from_fn(|at| line[24 + at]));
        let former = former.as_chunks().0.iter().map(|[secret, end]| (*secret, date(end)));
        Ok(Self { own: *own, former: former.collect() })
    }

    /// As the key file has them.
    pub fn lines(&self) -> impl Iterator<Item = [u8; 32]> {
        let former = self.former.iter().flat_map(|(secret, end_ms)| {
            let mut end = [0; 32];
            end[24..].copy_from_slice(&end_ms.to_be_bytes());
            [*secret, end]
        });
        [self.own].into_iter().chain(former)
    }

    /// All that open a copy today.
    pub fn that_open(&self) -> impl Iterator<Item = [u8; 32]> {
        let former = self.former.iter().filter(|(_, end_ms)| date_ms() < *end_ms);
        [self.own].into_iter().chain(former.map(|it| it.0))
    }
}
