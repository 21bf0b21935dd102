//! The seconds that idle auditors would take for an answer.

use std::{
    iter::successors,
    ops::{Add, Range},
};

/// A prompt is sent in chunks that take about as long as so many tokens, within these rows.
const CHUNK_TOKENS: f64 = 4.0;
const CHUNK_ROWS: (usize, usize) = (48, 256);
/// For a thread to wake, and to be heard from.
const WAKING_S: f64 = 1e-4;
/// What a product in attention costs, in those with weights: in a prompt, and for a token.
const ATTENTION_COSTS: [f64; 2] = [1.5, 4.0];
/// Chunks that are further in than this are smaller, so that none holds others up for much longer than the first.
const FAR_ROWS: usize = 2_048;
/// The most rows that one stage computes at once for an audit.
const AUDIT_BATCH_ROWS: f64 = 256.0;
/// A trip is allowed so many times the shortest of late.
const TRIP_SLACK: f64 = 1.25;
/// Past this K, only waits are allowed more. Stalls can need any K of a short answer, and would else cost a long one minutes.
pub(super) const ARITHMETIC_MULTIPLE_MAX: f64 = 16.0;

/// Seconds, of which a busy auditor lengthens only the work.
#[derive(Clone, Copy, Debug, Default)]
pub struct Time {
    /// On the way to auditors, and back.
    pub trips: f64,
    /// Of computing, and of waiting for threads.
    pub work: f64,
    /// The part of that which is waiting.
    pub waits: f64,
}

impl Time {
    /// So many seconds of `arithmetic` and of `waits`, with no trip.
    pub(super) fn of(arithmetic: f64, waits: f64) -> Self {
        Self { trips: 0.0, work: arithmetic + waits, waits }
    }

    /// What is allowed for it, if K is this `multiple`.
    pub fn at(self, multiple: f64) -> f64 {
        let of_all = multiple.min(ARITHMETIC_MULTIPLE_MAX);
        TRIP_SLACK * self.trips + of_all * self.work + (multiple - of_all) * self.waits
    }

    /// The K at which so many `seconds` are allowed.
    pub fn multiple_in(self, seconds: f64) -> f64 {
        let beyond = seconds - self.at(ARITHMETIC_MULTIPLE_MAX);
        ARITHMETIC_MULTIPLE_MAX + beyond / if beyond > 0.0 { self.waits } else { self.work }
    }
}

impl Add for Time {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        let Self { trips, work, waits } = other;
        Self { trips: self.trips + trips, work: self.work + work, waits: self.waits + waits }
    }
}

/// Each time is for all stages together.
#[derive(Clone, Copy, Debug, Default)]
pub struct Costs {
    /// Of a row in a whole chunk.
    pub row: f64,
    /// Of a row alone.
    pub lone_row: f64,
    /// What a row's attention to each earlier one would take, at the speed of products with weights.
    pub attention: f64,
    /// One to each auditor that a step passes.
    pub trips: f64,
    /// Of a token's logits, at the gateway.
    pub head: f64,
    /// How many the model has.
    pub stages: usize,
    /// The share of them that even the auditor with most lacks. Others work on those meanwhile, a chunk apart.
    pub overlap: f64,
}

impl Costs {
    /// These `rows` of an answer, a step's at a time.
    pub fn chunks(self, rows: Range<usize>) -> impl Iterator<Item = Range<usize>> {
        let most = CHUNK_TOKENS * (self.lone_row + self.trips) / self.row;
        let most = (most as usize).clamp(CHUNK_ROWS.0, CHUNK_ROWS.1);
        let from = move |first: usize| {
            let count = (most / (1 + first / FAR_ROWS)).max(1);
            (first < rows.end).then(|| first..rows.end.min(first + count))
        };
        successors(from(rows.start), move |last| from(last.end))
    }

    /// Of these `rows` in one step.
    pub fn step(self, rows: Range<usize>) -> Time {
        let weights = self.lone_row.max(self.row * rows.len() as f64);
        Time { trips: self.trips, ..Time::of(weights + self.attending(rows), WAKING_S) }
    }

    /// What they add to a batch that reads the weights in any case.
    pub fn in_a_batch(self, rows: Range<usize>) -> f64 {
        self.row * rows.len() as f64 + self.attending(rows)
    }

    /// Each chunk of these `rows` of a prompt, with the time until it has passed all stages.
    pub fn parts(self, rows: Range<usize>) -> impl Iterator<Item = (Range<usize>, Time)> {
        let (mut all, mut longest) = (Time::default(), 0.0);
        self.chunks(rows).map(move |chunk| {
            let time = self.step(chunk.clone());
            (all, longest) = (all + time, time.work.max(longest));
            (chunk, Time { work: all.work - self.overlap * (all.work - longest), ..all })
        })
    }

    /// Of these `rows` of a prompt, with its first token.
    pub fn prompt(self, rows: Range<usize>) -> Time {
        self.parts(rows).last().map(|it| it.1).unwrap_or_default() + self.pick()
    }

    /// Of so many `tokens` more, after so many `rows`.
    pub fn tokens(self, rows: usize, tokens: usize) -> Time {
        let middle = rows + tokens / 2;
        let (Time { trips, work, waits }, count) =
            (self.step(middle..middle + 1) + self.pick(), tokens as f64);
        Time { trips: trips * count, work: work * count, waits: waits * count }
    }

    /// What a first step may find under way at an auditor: a batch of an audit.
    pub(super) fn hold_up(self) -> f64 {
        self.row * AUDIT_BATCH_ROWS / self.stages.max(1) as f64
    }

    fn attending(self, rows: Range<usize>) -> f64 {
        let products = rows.len() as f64 * (rows.start + rows.end) as f64 / 2.0;
        ATTENTION_COSTS[usize::from(rows.len() == 1)] * self.attention * products
    }

    fn pick(self) -> Time {
        Time::of(self.head, WAKING_S)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_step_of_a_long_prompt_takes_over_twice_as_long_as_an_early_one() {
        let costs = Costs { row: 1e-3, lone_row: 2e-2, attention: 1e-6, ..Costs::default() };
        let (chunks, early) =
            (Vec::from_iter(costs.chunks(0..40_000)), costs.chunks(1_024..40_000));
        let early = early.map(|it| costs.step(it).work).next().unwrap();
        assert!(chunks.iter().all(|it| costs.step(it.clone()).work <= 2.0 * early));
        assert!(chunks.into_iter().flatten().eq(0..40_000));
    }
}
