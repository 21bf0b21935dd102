//! What a coalition has seen, arranged for looking back from one hop.
//!
//! Invariant: a [`Past`] holds nothing that came after its hop was signed.

use rustc_hash::{FxHashMap, FxHashSet};

use super::tap::Sight;

/// All hops of one coalition. Every list is in order of time.
#[derive(Default)]
pub(super) struct History<'a> {
    /// Each gateway's trips, where the coalition first saw them, by the time on the ticket.
    by_gateway: FxHashMap<u16, Vec<&'a Sight>>,
    by_stage: FxHashMap<u8, Vec<&'a Sight>>,
    by_stream: FxHashMap<(u16, u8), Vec<&'a Sight>>,
    by_input: FxHashMap<u64, Vec<&'a Sight>>,
}

/// The hops on either side of one, among some like it.
pub(super) struct Around<'a> {
    /// The latest is last.
    pub before: &'a [&'a Sight],
    /// Those that came while it waited and was computed.
    pub after: &'a [&'a Sight],
}

/// What the coalition knows when it signs for one hop.
pub(super) struct Past<'a> {
    /// The hops at its stage.
    pub stage: Around<'a>,
    /// Those of them that are from its gateway.
    pub stream: Around<'a>,
    /// Its gateway's latest other trips, seen at any stage, by the time on the ticket.
    pub issued: Vec<&'a Sight>,
    /// Earlier trips with the very same input.
    pub same_input: &'a [&'a Sight],
}

/// How far to either side [`Past::issued`] reaches.
const ISSUED_REACH: usize = 64;

impl<'a> History<'a> {
    /// `sights` are in the order in which they came.
    pub(super) fn new(sights: impl IntoIterator<Item = &'a Sight>) -> Self {
        let (mut history, mut known) = (Self::default(), FxHashSet::default());
        for sight in sights {
            history.by_stage.entry(sight.position).or_default().push(sight);
            history.by_stream.entry((sight.gateway, sight.position)).or_default().push(sight);
            if known.insert(sight.request) {
                history.by_gateway.entry(sight.gateway).or_default().push(sight);
                history.by_input.entry(sight.input).or_default().push(sight);
            }
        }
        history.by_gateway.values_mut().for_each(|trips| trips.sort_by_key(|trip| trip.issued_ms));
        history
    }

    /// If it signs at `signed_us`. Panics unless `hop` is one of the coalition's.
    pub(super) fn past(&self, hop: &Sight, signed_us: u64) -> Past<'_> {
        let trips = &self.by_gateway[&hop.gateway];
        let middle = trips.partition_point(|trip| trip.issued_ms < hop.issued_ms);
        let near = trips[middle.saturating_sub(ISSUED_REACH)..].iter().take(2 * ISSUED_REACH);
        let known = near.filter(|trip| trip.at_us <= signed_us && trip.request != hop.request);
        let same = &self.by_input[&hop.input];
        let same = &same[..same.partition_point(|trip| trip.at_us <= hop.at_us)];
        let own = same.iter().rposition(|trip| trip.request == hop.request);
        Past {
            stage: Around::new(&self.by_stage[&hop.position], hop, signed_us),
            stream: Around::new(&self.by_stream[&(hop.gateway, hop.position)], hop, signed_us),
            issued: known.copied().collect(),
            same_input: &same[..own.unwrap_or(same.len())],
        }
    }
}

impl<'a> Around<'a> {
    fn new(hops: &'a [&'a Sight], hop: &Sight, signed_us: u64) -> Self {
        let known = &hops[..hops.partition_point(|other| other.at_us <= signed_us)];
        let place = known.iter().rposition(|other| other.request == hop.request);
        let (before, from) = known.split_at(place.expect("the hop is the coalition's"));
        Self { before, after: &from[1..] }
    }

    /// Up to `count` of those before, the latest first.
    pub(super) fn latest(&self, count: usize) -> impl Iterator<Item = &'a Sight> + Clone {
        self.before.iter().rev().take(count).copied()
    }

    /// The one that came `steps` earlier, from 1.
    pub(super) fn back(&self, steps: usize) -> Option<&'a Sight> {
        Some(self.before[self.before.len().checked_sub(steps)?])
    }
}
