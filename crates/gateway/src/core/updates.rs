//! The ledger's latest news of the roster, for gateways that an outage has kept from hearing it.

use std::collections::VecDeque;

use hearthmesh_protocol::{Settled, SignedUpdate, encode};

/// Some thousands of newcomers. The latest update is kept whatever its size.
const BYTES_MAX: usize = 1 << 20;

#[derive(Default)]
pub(crate) struct Updates {
    /// Oldest first, each with its size.
    kept: VecDeque<(SignedUpdate, usize)>,
    bytes: usize,
    /// The judge's time, as the ledger last told it.
    pub heard_ms: u64,
}

impl Updates {
    /// Takes the leader's answer to a gateway whose roster has this `version`.
    pub(super) fn note(&mut self, version: u64, settled: &Settled) {
        self.heard_ms = settled.judge_ms;
        let Some(new) = settled.signed_update(version) else { return };
        // They came twice, or are from before a restore.
        while let Some((_, bytes)) = self.kept.pop_back_if(|it| it.0.leads_to() > version) {
            self.bytes -= bytes;
        }
        let bytes = encode(&new).len();
        self.bytes += bytes;
        while let Some((_, bytes)) = self.kept.pop_front_if(|_| self.bytes > BYTES_MAX) {
            self.bytes -= bytes;
        }
        self.kept.push_back((new, bytes));
    }

    /// Those that lead beyond `version`.
    pub fn after(&self, version: u64) -> Vec<SignedUpdate> {
        self.kept.iter().map(|it| &it.0).filter(|it| it.leads_to() > version).cloned().collect()
    }
}
