//! The editions that a pool file was made from. Numbers alone cannot tell a later edition from an old copy that was
//! signed often enough.

use serde::{Deserialize, Serialize};

use super::{Pool, split};

/// The root is trusted, so this has only to tell accidents apart.
type EditionId = [u8; 4];
/// Stands for a file that had no signature, as before a pool's first edition. It matches any.
const UNKNOWN: EditionId = [0; 4];

/// One id for each edition that format 3 has signed, oldest first: that of the file which it was made from.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Lineage(#[serde(with = "hex")] Vec<u8>);

impl Lineage {
    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl Pool {
    fn id(&self) -> EditionId {
        split(&self.text).0.and_then(|it| it.0[0].first_chunk().copied()).unwrap_or(UNKNOWN)
    }

    /// That of an edition which is made from this one.
    pub(super) fn next_lineage(&self) -> Lineage {
        Lineage([&self.lineage.0[..], &self.id()].concat())
    }

    /// The number of the last edition that a program of format 1 or 2 signed, or 0.
    pub fn last_edition_before_format_3(&self) -> u64 {
        self.edition.saturating_sub((self.lineage.0.len() / size_of::<EditionId>()) as u64)
    }

    /// Whether this version signed it on top of an earlier version's edition that is later than `latest`. A number that
    /// was raised by hand looks like that, and would pass for steps of format 2, which are held to fewer rules.
    pub fn skips_past(&self, latest: &Self) -> bool {
        !self.lineage.is_empty() && self.last_edition_before_format_3() > latest.edition
    }

    /// Whether it was made from `earlier`, in any number of steps.
    pub(super) fn descends_from(&self, earlier: &Self) -> bool {
        let since = self.lineage.0.strip_prefix(&earlier.lineage.0[..]).unwrap_or_default();
        since.first_chunk().is_some_and(|it| [earlier.id(), UNKNOWN].contains(it))
    }
}
