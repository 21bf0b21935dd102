//! How a load is going, for whoever watches a long run. The record has the exact figures.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Counts since the traffic began.
#[derive(Default)]
pub struct Tally {
    pub(super) sent: AtomicU64,
    pub(super) ended: AtomicU64,
    /// Errors from a gateway, whether or not another then answered.
    pub(super) refusals: AtomicU64,
    pub(super) tokens: AtomicU64,
}

impl Tally {
    /// Gives a line for each period, if it is asked every `period_s`.
    pub fn lines(&self, period_s: u64) -> impl Iterator<Item = String> {
        let mut before = [0; 4];
        std::iter::repeat_with(move || {
            let now = [&self.sent, &self.ended, &self.refusals, &self.tokens];
            let now @ [sent, ended, refusals, tokens] = now.map(|count| count.load(Relaxed));
            let [sent_before, _, refusals_before, tokens_before] =
                std::mem::replace(&mut before, now);
            format!(
                "{} requests and {} tokens a second, {} open, {} refused",
                (sent - sent_before) / period_s,
                (tokens - tokens_before) / period_s,
                sent.saturating_sub(ended),
                refusals - refusals_before,
            )
        })
    }
}
