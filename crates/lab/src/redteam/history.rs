//! What a coalition has seen, arranged for looking back from one hop.
//!
//! Invariant: a [`Past`] holds nothing that came after its hop was signed.

use rustc_hash::{FxHashMap, FxHashSet};

use super::tap::TappedHop;

/// All hops of one coalition. Every list is in order of time.
#[derive(Default)]
pub(super) struct History<'a> {
    /// Each gateway's attempts, where the coalition first saw them, by the time on the ticket.
    by_gateway: FxHashMap<u16, Vec<&'a TappedHop>>,
    by_stage: FxHashMap<u8, Vec<&'a TappedHop>>,
    by_stream: FxHashMap<(u16, u8), Vec<&'a TappedHop>>,
    by_input: FxHashMap<u64, Vec<&'a TappedHop>>,
}

/// The hops on either side of one, among some like it.
pub(super) struct Around<'a> {
    /// The latest is last.
    pub before: &'a [&'a TappedHop],
    /// Those that came while it waited and was computed.
    pub after: &'a [&'a TappedHop],
}

/// What the coalition knows when it signs for one hop.
pub(super) struct Past<'a> {
    /// The hops at its stage.
    pub stage: Around<'a>,
    /// Those of them that are from its gateway.
    pub stream: Around<'a>,
    /// Its gateway's latest other attempts, seen at any stage, by the time on the ticket.
    pub issued: Vec<&'a TappedHop>,
    /// Earlier attempts with the very same input.
    pub same_input: &'a [&'a TappedHop],
}

/// How far to either side [`Past::issued`] reaches.
const ISSUED_REACH: usize = 64;

impl<'a> History<'a> {
    /// `hops` are in the order in which they came.
    pub(super) fn new(hops: impl IntoIterator<Item = &'a TappedHop>) -> Self {
        let mut history = Self::default();
        let (mut known, mut named) = (FxHashSet::default(), FxHashSet::default());
        for hop in hops {
            history.by_stage.entry(hop.position).or_default().push(hop);
            history.by_stream.entry((hop.gateway, hop.position)).or_default().push(hop);
            if known.insert(hop.request) {
                history.by_gateway.entry(hop.gateway).or_default().push(hop);
            }
            // A prompt that broke off has come further at early stages, which then know it by another input.
            if named.insert((hop.request, hop.input)) {
                history.by_input.entry(hop.input).or_default().push(hop);
            }
        }
        history
            .by_gateway
            .values_mut()
            .for_each(|attempts| attempts.sort_by_key(|attempt| attempt.issued_ms));
        history
    }

    /// Panics unless `hop` is one of the coalition's.
    pub(super) fn past(&self, hop: &TappedHop) -> Past<'_> {
        let attempts = &self.by_gateway[&hop.gateway];
        let middle = attempts.partition_point(|attempt| attempt.issued_ms < hop.issued_ms);
        let near = attempts[middle.saturating_sub(ISSUED_REACH)..].iter().take(2 * ISSUED_REACH);
        let known =
            near.filter(|attempt| attempt.at_us <= hop.signed_us && attempt.request != hop.request);
        let same = &self.by_input[&hop.input];
        let same = &same[..same.partition_point(|attempt| attempt.at_us <= hop.at_us)];
        let own = same.iter().rposition(|attempt| attempt.request == hop.request);
        Past {
            stage: Around::new(&self.by_stage[&hop.position], hop),
            stream: Around::new(&self.by_stream[&(hop.gateway, hop.position)], hop),
            issued: known.copied().collect(),
            same_input: &same[..own.unwrap_or(same.len())],
        }
    }
}

impl<'a> Around<'a> {
    fn new(hops: &'a [&'a TappedHop], hop: &TappedHop) -> Self {
        let known = &hops[..hops.partition_point(|other| other.at_us <= hop.signed_us)];
        let place = known.iter().rposition(|other| other.request == hop.request);
        let (before, from) = known.split_at(place.expect("the hop is the coalition's"));
        Self { before, after: &from[1..] }
    }

    /// Up to `count` of those before, the latest first.
    pub(super) fn latest(&self, count: usize) -> impl Iterator<Item = &'a TappedHop> + Clone {
        self.before.iter().rev().take(count).copied()
    }

    /// The one that came `steps` earlier, from 1.
    pub(super) fn back(&self, steps: usize) -> Option<&'a TappedHop> {
        Some(self.before[self.before.len().checked_sub(steps)?])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_attempt_may_have_another_input_at_a_stage_that_saw_less_of_its_prompt() {
        let hop = |at_us, request, position, input| TappedHop {
            at_us,
            signed_us: at_us,
            request,
            position,
            input,
            ..Default::default()
        };
        let hops = [hop(1, 1, 0, 16), hop(2, 1, 1, 8), hop(3, 2, 0, 8)];
        let history = History::new(&hops);
        assert_eq!(hops.each_ref().map(|it| history.past(it).same_input.len()), [0, 0, 1]);
    }
}
