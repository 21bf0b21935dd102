//! What the caches are given of their gateway.

use std::sync::Arc;

use hearthmesh_host::Trusted;
use parking_lot::{Mutex, MutexGuard};

use super::turns::Turns;
use crate::{audits::auditors::Auditors, members::Members, reference::Reference};

/// Shared by moves and prefixes.
pub(crate) struct Handles {
    pub(crate) node: Trusted,
    pub(crate) members: Members,
    pub(crate) auditors: Arc<Auditors>,
    /// None in a pool without canaries.
    pub(crate) reference: Option<Arc<Reference>>,
    pub(crate) turns: Arc<Mutex<Turns>>,
}

impl Handles {
    /// The turns, which then know of every failure of an auditor so far.
    pub(super) fn lock_turns(&self) -> MutexGuard<'_, Turns> {
        let mut turns = self.turns.lock();
        self.reference.iter().for_each(|it| turns.note_auditors_failures(it.failures()));
        turns
    }
}
