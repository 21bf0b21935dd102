//! Gathers reports into numbered batches, and tracks which of those every gateway has acted on.

use std::collections::VecDeque;

use hearthmesh_protocol::{Batch, BatchId, Hops, Report, Route, VolunteerId};
use rustc_hash::FxHashMap;

/// Each batch costs every replica a sync, so reports that decide nothing wait for company.
const LINGER_MS: u64 = 1_000;
/// Nor does one wait while more attempts than this pass a volunteer: a push goes on until its signs are saved.
const ATTEMPTS_WAITED_MAX: u64 = 48;
/// A batch this long goes without waiting.
const FULL_REPORTS: usize = 1_024;
/// A crash leaves a settled answer unverified until the ledger has it, which mostly takes far less.
const COMMITTED_WITHIN_MS: u64 = 2_000;

#[derive(Debug)]
pub(crate) struct Outbox {
    next: BatchId,
    reports: Vec<Report>,
    /// Attempts through each volunteer since the last batch.
    begun: FxHashMap<VolunteerId, Hops>,
    /// Requests that have yet to be counted, each with when it settled and the judge's time from before it ended.
    settled: VecDeque<(u64, u64, Route)>,
    /// The ledger has the labels of all that settled before this. None until the gateway says so.
    labels_committed_ms: Option<u64>,
    /// The earliest such time of those that `begun` counts.
    ended_after_ms: Option<u64>,
    due_ms: Option<u64>,
    pub(crate) is_urgent: bool,
    /// Saved batches that are not yet acted on, each with the roster's version after it.
    saved: VecDeque<(u64, u64)>,
    acted_on: u64,
}

impl Outbox {
    pub(crate) fn new(gateway: u16, incarnation: u64) -> Self {
        let next = BatchId { gateway, incarnation, sequence: 1 };
        let (reports, begun, due_ms, is_urgent, saved, acted_on) = Default::default();
        let (settled, labels_committed_ms, ended_after_ms) = Default::default();
        Self {
            next,
            reports,
            begun,
            settled,
            labels_committed_ms,
            ended_after_ms,
            due_ms,
            is_urgent,
            saved,
            acted_on,
        }
    }

    /// Gives the number of the batch that will carry `report`.
    pub(crate) fn push(&mut self, now_ms: u64, report: Report) -> u64 {
        self.is_urgent |= report.is_urgent();
        let waits = !self.is_urgent && self.reports.len() < FULL_REPORTS;
        let due_ms = now_ms + if waits { LINGER_MS } else { 0 };
        self.due_ms = Some(self.due_ms.map_or(due_ms, |earlier| earlier.min(due_ms)));
        self.reports.push(report);
        self.next.sequence
    }

    pub(crate) fn count_begun(&mut self, now_ms: u64, route: &Route) {
        let due_ms = self.due_ms.get_or_insert(now_ms + LINGER_MS);
        for id in route {
            let hops = self.begun.entry(*id).or_default();
            hops.begun += 1;
            if hops.begun > ATTEMPTS_WAITED_MAX {
                *due_ms = now_ms.min(*due_ms);
            }
        }
    }

    /// These `requests` have settled. Counts the earlier ones that no crash can take back any more.
    pub(crate) fn count_ended(
        &mut self,
        now_ms: u64,
        requests: impl Iterator<Item = (u64, Route)>,
    ) {
        self.settled.extend(requests.map(|(after_ms, route)| (now_ms, after_ms, route)));
        while let Some((_, after_ms, route)) = self.settled.pop_front_if(|(at_ms, ..)| {
            now_ms >= *at_ms + COMMITTED_WITHIN_MS
                && self.labels_committed_ms.is_none_or(|it| *at_ms < it)
        }) {
            self.ended_after_ms = Some(self.ended_after_ms.map_or(after_ms, |it| it.min(after_ms)));
            route.iter().for_each(|id| self.begun.entry(*id).or_default().ended += 1);
        }
    }

    pub(crate) fn next_sequence(&self) -> u64 {
        self.next.sequence
    }

    pub(crate) fn handle_labels_committed(&mut self, at_ms: u64, are_overruled: bool) {
        let since_ms = self.labels_committed_ms.replace(at_ms).unwrap_or(0);
        if are_overruled {
            self.settled.retain(|(settled_ms, ..)| *settled_ms < since_ms);
        }
    }

    pub(crate) fn due_ms(&self) -> Option<u64> {
        self.due_ms
    }

    pub(crate) fn take_batch(&mut self, time_ms: u64, entropy: [u8; 32]) -> Batch {
        let id = self.next;
        self.next.sequence += 1;
        (self.due_ms, self.is_urgent) = (None, false);
        let begun = (!self.begun.is_empty()).then(|| Report::Begun(self.begun.drain().collect()));
        let counts = begun.into_iter().chain(self.ended_after_ms.take().map(Report::EndedAfter));
        Batch { id, time_ms, entropy, reports: counts.chain(self.reports.drain(..)).collect() }
    }

    pub(crate) fn handle_saved(&mut self, id: BatchId, roster_version: u64) -> bool {
        let own = id.incarnation == self.next.incarnation;
        if own {
            // An earlier batch has a higher version only if a restore has lost it, and that may never come again.
            while self.saved.pop_back_if(|(_, version)| *version >= roster_version).is_some() {}
            self.saved.push_back((id.sequence, roster_version));
        }
        own
    }

    /// Every live gateway, this one included, has acted on this version of the roster.
    pub(crate) fn handle_everyone_has(&mut self, roster_version: u64) {
        while let Some((sequence, _)) = self.saved.pop_front_if(|(_, v)| *v <= roster_version) {
            self.acted_on = sequence;
        }
    }

    /// The last batch that is saved, and whose orders every gateway follows.
    pub(crate) fn acted_on(&self) -> u64 {
        self.acted_on
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_counts_as_ended_only_once_the_ledger_has_it_as_settled() {
        let (mut outbox, route) = (Outbox::new(0, 1), Route::from_iter([VolunteerId(0)]));
        let counted = |outbox: &mut Outbox| {
            outbox.count_ended(9_000, [].into_iter());
            outbox.begun.values().map(|it| it.ended).sum::<u64>()
        };
        outbox.handle_labels_committed(0, false);
        [10, 20].into_iter().for_each(|at_ms| outbox.count_ended(at_ms, [(0, route)].into_iter()));
        assert_eq!(counted(&mut outbox), 0);
        outbox.handle_labels_committed(15, false);
        assert_eq!(counted(&mut outbox), 1);
        outbox.handle_labels_committed(25, true);
        assert_eq!(counted(&mut outbox), 1);
    }
}
