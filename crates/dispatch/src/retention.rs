//! Which attempts a volunteer must still hold.
//!
//! A volunteer keeps a hop until the same gateway has begun [`HOPS_KEPT`] more with it since that hop's
//! last step, whatever became of those. The gateway counts the very same events, so it never holds a
//! volunteer to a hop that a flood of cancelled requests has pushed off its disk.

use std::collections::VecDeque;

use hearthmesh_protocol::HOPS_KEPT;

/// One attempt in so many is remembered.
const STRIDE: usize = 32;
/// The rest of what is kept is slack, for attempts that are on their way while an auditor asks.
const COUNTED_ON: usize = HOPS_KEPT * 3 / 4;

/// The attempts that this gateway has begun with one volunteer.
#[derive(Debug, Default)]
pub(crate) struct Retention {
    begun: usize,
    /// The numbers, among all of the gateway's attempts, of every [`STRIDE`]th. The newest is first.
    numbers: VecDeque<u64>,
}

impl Retention {
    pub(crate) fn handle_attempt(&mut self, number: u64) {
        if self.begun.is_multiple_of(STRIDE) {
            self.numbers.truncate(COUNTED_ON / STRIDE);
            self.numbers.push_front(number);
        }
        self.begun += 1;
    }

    /// Whether it must hold a hop whose last step was sent when the gateway had begun `attempts`.
    pub(crate) fn holds(&self, attempts: u64) -> bool {
        self.numbers.get(COUNTED_ON / STRIDE).is_none_or(|oldest| *oldest <= attempts)
    }
}
