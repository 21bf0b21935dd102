//! The seconds that auditors would take for an answer, at their best, with the trips to them.

use std::{iter::successors, ops::Range};

use hearthmesh_protocol::displaced::Speed;

/// A prompt is sent in chunks that take about as long as so many tokens, within these rows.
const CHUNK_TOKENS: f64 = 4.0;
const CHUNK_ROWS: (usize, usize) = (48, 256);
/// For a thread to wake, and to be heard from.
const WAKING_S: f64 = 1e-4;
/// What a product in attention costs, in those with weights: in a prompt, and for a token.
const ATTENTION_COSTS: [f64; 2] = [1.5, 4.0];
/// The chunk that may hold up another answer is taken to be this far into its prompt.
const USUAL_ROWS: usize = 1_024;
/// Chunks that are further in than this are smaller, so that none takes over twice as long as that one.
const FAR_ROWS: usize = 2 * USUAL_ROWS;
/// A session keeps the costs that it began with, unless a token has since become so many times cheaper. To follow
/// every small change would wear a long session's slack away.
const OUTDATED_BY: f64 = 2.0;

/// Each figure is for all stages together.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Costs {
    /// In a whole chunk, and alone.
    pub(crate) row: f64,
    pub(crate) lone_row: f64,
    /// What a row's attention to each earlier one would take, at the speed of products with weights.
    pub(crate) attention: f64,
    pub(crate) trips: f64,
    pub(crate) head: f64,
    /// What a first step may find under way at an auditor: a probe, and a batch of an audit.
    pub hold_up: f64,
}

impl Costs {
    fn chunk_rows(self) -> usize {
        let rows = CHUNK_TOKENS * (self.lone_row + self.trips) / self.row;
        (rows as usize).clamp(CHUNK_ROWS.0, CHUNK_ROWS.1)
    }

    /// These `rows` of an answer, a step's at a time.
    pub(crate) fn chunks(self, rows: Range<usize>) -> impl Iterator<Item = Range<usize>> {
        let from = move |first: usize| {
            let count = (self.chunk_rows() / (1 + first / FAR_ROWS)).max(1);
            (first < rows.end).then(|| first..rows.end.min(first + count))
        };
        successors(from(rows.start), move |last| from(last.end))
    }

    /// Of so many `rows` in one step, after so many `earlier` ones.
    pub(crate) fn step(self, earlier: usize, rows: usize) -> f64 {
        let products = rows as f64 * (earlier as f64 + rows as f64 / 2.0);
        let attention = ATTENTION_COSTS[usize::from(rows == 1)] * self.attention * products;
        WAKING_S + self.trips + self.lone_row.max(self.row * rows as f64) + attention
    }

    pub(crate) fn pick(self) -> f64 {
        WAKING_S + self.head
    }

    /// Of these `rows` of a prompt, with its first token.
    pub fn prompt(self, rows: Range<usize>) -> f64 {
        self.chunks(rows).map(|it| self.step(it.start, it.len())).sum::<f64>() + self.pick()
    }

    /// Of so many `tokens` more.
    pub fn tokens(self, rows: usize, tokens: usize) -> f64 {
        (self.step(rows + tokens / 2, 1) + self.pick()) * tokens as f64
    }

    /// Whether these were far too high, going by the `latest`.
    pub fn are_outdated_by(self, latest: Self) -> bool {
        self.tokens(0, 1) > OUTDATED_BY * latest.tokens(0, 1)
    }

    /// How many batches of other answers' tokens an auditor computes while this one's is on its way.
    pub(crate) fn batches_in_a_trip(self) -> f64 {
        self.trips / self.pass()
    }

    /// How many times slower such a batch is, if it is as slow throughout as the last probe, and is held up for as
    /// long as one of its steps.
    pub(crate) fn batch_slowness(self, speed: Speed) -> f64 {
        let steady = speed.steady_slowness.max(1.0);
        steady + (speed.slowness - steady) * self.lone_row / self.pass()
    }

    /// What a usual token takes at the auditors themselves.
    fn pass(self) -> f64 {
        Self { trips: 0.0, ..self }.step(USUAL_ROWS, 1)
    }

    /// Of a long step, which nothing interrupts.
    pub fn chunk(self) -> f64 {
        self.step(USUAL_ROWS, self.chunk_rows())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_step_of_a_long_prompt_holds_up_a_probe_for_longer_than_others_allow_for() {
        let costs = Costs { row: 1e-3, lone_row: 2e-2, attention: 1e-6, ..Costs::default() };
        let chunks = Vec::from_iter(costs.chunks(0..40_000));
        assert!(chunks.iter().all(|it| costs.step(it.start, it.len()) <= 2.0 * costs.chunk()));
        assert!(chunks.into_iter().flatten().eq(0..40_000));
    }
}
