//! How many steps may be traced and tried elsewhere before they are late.
//!
//! If every dealt pipeline has a slow volunteer that keeps quiet, the pool looks slow as a whole, and no step
//! is ever late. Only trying other routes tells that from a pool that really is slow, where it adds to the load.
//!
//! Invariant: once its reserve is spent, a pool in which nothing is quick probes one attempt in 16 at most.

/// What an attempt's first token earns if it was slow, and if it was quick.
const EARNS: [u32; 2] = [1, 16];
const COST: u32 = 16;
const RESERVE: u32 = 256 * COST;

#[derive(Debug, Default)]
pub(crate) struct Probes {
    spent: u32,
    /// When an attempt was last quick.
    pub(crate) quick_ms: u64,
}

impl Probes {
    pub(crate) fn handle_first_token(&mut self, now_ms: u64, was_quick: bool) {
        self.spent = self.spent.saturating_sub(EARNS[usize::from(was_quick)]);
        if was_quick {
            self.quick_ms = now_ms;
        }
    }

    /// Pays for one, if it can.
    pub(crate) fn take(&mut self) -> bool {
        let spent = self.spent + COST;
        (spent <= RESERVE).then(|| self.spent = spent).is_some()
    }
}
