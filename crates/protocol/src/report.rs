//! What gateways tell the ledger. A dispatcher makes [`Batch`]es of reports, and the judge takes such. On the
//! way, findings travel as [`Record`](crate::Record)s.

use std::collections::{BTreeMap, BTreeSet};

use derive_more::AddAssign;
use hearthmesh_model::Class;
use serde::{Deserialize, Serialize};

use crate::{
    Address, Audit, Binding, Counts, DrawNews, Epoch, Holder, Invitation, Notice, PublicKey,
    Recheck, RequestId, Route, RowProof, VolunteerId,
};

/// Names a batch, so that one sent twice counts once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BatchId {
    /// The gateway's index in the pool file, or [`Self::VERIFIER`].
    pub gateway: u16,
    /// Random for each start of the gateway, so that an old or empty disk repeats no name.
    pub incarnation: u64,
    /// From 1. All before it are saved or given up, unless it [says otherwise](Report::Follows).
    pub sequence: u64,
}

impl BatchId {
    /// Stands for a gateway's index in a batch of a verifier's notices.
    pub const VERIFIER: u16 = u16::MAX;
}

/// Some reports from one gateway.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Batch {
    /// Its name.
    pub id: BatchId,
    /// By the gateway's clock, since 1970. The state machine has no clock of its own.
    pub time_ms: u64,
    /// Fresh secret randomness for dealing pipelines; the state machine has none of its own.
    pub entropy: [u8; 32],
    /// Applied in order.
    pub reports: Vec<Report>,
}

impl Batch {
    /// The row proofs of its hits.
    pub fn row_proofs_mut(&mut self) -> impl Iterator<Item = &mut RowProof> {
        self.reports.iter_mut().flat_map(Report::row_proofs_mut)
    }

    /// All that it names.
    pub fn ids(&self) -> BTreeSet<VolunteerId> {
        let mut ids = BTreeSet::new();
        self.reports.iter().for_each(|report| report.add_ids_to(&mut ids));
        ids
    }
}

/// One thing that a gateway saw.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Report {
    /// A volunteer with a good invitation asks for work: a newcomer, or a member that is back or
    /// has a new address or class.
    Enrol(Enrolment),
    /// A volunteer said that it leaves, or has long been unreachable. It may enrol again.
    Leave(VolunteerId),
    /// What the operator has signed.
    Notice(Notice),
    /// The attempts through each volunteer since the last such report. They are told no later than their audits.
    Begun(BTreeMap<VolunteerId, Hops>),
    /// Some hops were audited.
    Audit(Audit),
    /// A volunteer has shown, late, a hop that it was reported for withholding. It had only been down.
    Shown(VolunteerId, RequestId),
    /// It has not, though it was asked again and given time. That stops it, and is published only if it was stopped so before.
    Withheld(VolunteerId),
    /// Only format 1 has these. Something happened to these answers after their receipts' ids were made. Those with serials
    /// below the number are past the retention window.
    AnswerUpdates(Vec<AnswerUpdate>, u64),
    /// This edition of the pool file lists all who signed the hits and silences of the batch. Only version 1's log has any.
    Edition(u64),
    /// An outage may have erased a hit: a hop was drawn, and no audit can now tell whether it was bad.
    Erased(VolunteerId),
    /// When the batch was made, those up to this number still waited, so they count even if they come later.
    /// They tell of so many hops begun by each volunteer that has a hit in it. Only version 1's log has any.
    Follows(u64, BTreeMap<VolunteerId, u64>),
    /// The requests that the batch counts as [ended](Hops::ended) all did so after the judge's time was this.
    EndedAfter(u64),
    /// What version 1 sent in place of [`Bindings`](Self::Bindings). Only its log has any.
    Bound(Binding),
    /// It was reported for not showing a hop, and has been out of reach for too long to wait for.
    /// That casts doubt on its past as [`Withheld`](Self::Withheld) does, but publishes nothing.
    Absent(VolunteerId),
    /// The ledger once made these, and may have lost them since.
    Bindings(Vec<Binding>),
    /// The median of the verifiers' dates, by which the batch's invitations expire. Only the leader adds it.
    Dated(u64),
    /// Draws that the run has opened or closed. It is the first report of its batch.
    Draws(DrawNews),
    /// The run's totals of hops begun, where they have grown.
    Counts(Counts),
    /// That of the ledger which gave out the batch's ids, if the run has heard of any.
    Epoch(Option<Epoch>),
    /// Some hops of this route are to be asked for again.
    Recheck(Route, Recheck),
    /// As [`Withheld`](Self::Withheld), but the answer was wrong, and nothing else explains that. So the stop is published.
    Spoilt(VolunteerId),
}

/// Counts of one volunteer's hops.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, AddAssign)]
pub struct Hops {
    /// All that it may have computed, whatever became of them.
    pub begun: u64,
    /// Those that ended with their answer's last token, and have settled, so that no outage writes them off.
    pub ended: u64,
}

/// What format 1 copied to other nodes of an answer. Now it is only read.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AnswerUpdate {
    /// The answer's serial, and the start of the gateway that gave it.
    pub answer: (u64, u64),
    /// Those who took over in mid-answer.
    pub joined: Vec<Holder>,
    /// Whether an audit found against it.
    pub is_tainted: bool,
    /// Whether its `audited` has been taken back.
    pub is_doubted: bool,
    /// If it was shown as `checked`, its gateway's signed word on that.
    pub passed: Vec<PassedCheck>,
    /// At an auditor or a lone verifier the gateway's start is here, and a MAC has its place in `answer`.
    pub incarnation: Option<u64>,
}

impl AnswerUpdate {
    fn merge(&mut self, other: &Self) {
        let new: Vec<_> = other.joined.iter().filter(|name| !self.joined.contains(name)).collect();
        self.joined.extend(new);
        self.is_tainted |= other.is_tainted;
        self.is_doubted |= other.is_doubted;
        PassedCheck::unite(&mut self.passed, &other.passed);
    }
}

/// In format 1, a gateway's word that an answer has passed a full check.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PassedCheck {
    /// Higher than those of the answer's earlier ones, which other keys made.
    pub number: u32,
    /// When the answer ended.
    pub ended_ms: u64,
    /// Whether every hop of it was in `exact`.
    pub is_exact: bool,
    /// Whether the gateway computed some of it.
    pub by_gateway: bool,
    /// The answer's receipt, under its gateway's MAC on these and its later volunteers.
    pub stub: Vec<u8>,
}

impl PassedCheck {
    /// For one answer. Only the present key's counts, so the latest are kept.
    pub const KEPT_MAX: usize = 4;

    /// Adds them. The result is the same in any order.
    fn unite(kept: &mut Vec<Self>, more: &[Self]) {
        kept.extend_from_slice(more);
        kept.sort();
        kept.dedup();
        kept.drain(..kept.len().saturating_sub(Self::KEPT_MAX));
        kept.shrink_to_fit();
    }
}

/// What a ledger of format 1 keeps of all gateways' updates, by answer.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AnswerUpdates(BTreeMap<(u64, u64), AnswerUpdate>);

impl AnswerUpdates {
    /// So many are kept however old they are said to be, since a gateway's clock may be wrong.
    pub const KEPT_MIN: usize = 1 << 14;
    /// Some 30 MB in a snapshot: a quarter of an hour's answers at the target's rate.
    pub const KEPT_MAX: usize = 1 << 19;

    /// Adds `updates`, which may have come before. Answers with serials below `recent_from` can go.
    pub fn add(&mut self, updates: &[AnswerUpdate], recent_from: u64) {
        for update in updates {
            self.0.entry(update.answer).or_insert_with(|| update.clone()).merge(update);
        }
        while let Some(((serial, _), _)) = self.0.first_key_value()
            && self.0.len() > if *serial < recent_from { Self::KEPT_MIN } else { Self::KEPT_MAX }
        {
            self.0.pop_first();
        }
    }

    /// All of them, in order.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &AnswerUpdate> {
        self.0.values()
    }
}

/// A volunteer's application.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Enrolment {
    /// Its leave to join, which the ledger checks again.
    pub invitation: Invitation,
    /// The key that its link proved.
    pub key: PublicKey,
    /// The class that it declares.
    pub class: Class,
    /// Where other volunteers can dial it.
    pub address: Address,
}

impl Report {
    /// The row proofs of its hits.
    pub fn row_proofs_mut(&mut self) -> impl Iterator<Item = &mut RowProof> {
        let audit = match self {
            Self::Audit(audit) => Some(audit),
            _ => None,
        };
        audit.into_iter().flat_map(Audit::row_proofs_mut)
    }

    fn add_ids_to(&self, ids: &mut BTreeSet<VolunteerId>) {
        match self {
            Self::Begun(counts) => ids.extend(counts.keys()),
            Self::Follows(_, counts) => ids.extend(counts.keys()),
            Self::Audit(Audit { route, .. }) | Self::Recheck(route, _) => ids.extend(*route),
            Self::Leave(id)
            | Self::Shown(id, _)
            | Self::Withheld(id)
            | Self::Spoilt(id)
            | Self::Erased(id)
            | Self::Absent(id) => _ = ids.insert(*id),
            Self::Enrol(_)
            | Self::Notice(_)
            | Self::AnswerUpdates(..)
            | Self::Edition(_)
            | Self::EndedAfter(_)
            | Self::Bound(_)
            | Self::Bindings(_)
            | Self::Dated(_)
            | Self::Draws(_)
            | Self::Counts(_)
            | Self::Epoch(_) => {}
        }
    }

    /// Replaces its ids.
    pub fn map_ids(&mut self, new: impl Fn(VolunteerId) -> VolunteerId) {
        match self {
            Self::Begun(counts) => std::mem::take(counts)
                .into_iter()
                .for_each(|(id, hops)| *counts.entry(new(id)).or_default() += hops),
            Self::Follows(_, counts) => std::mem::take(counts)
                .into_iter()
                .for_each(|(id, hops)| *counts.entry(new(id)).or_default() += hops),
            Self::Audit(Audit { route, .. }) | Self::Recheck(route, _) => {
                *route = route.iter().map(|id| new(*id)).collect()
            }
            Self::Leave(id)
            | Self::Shown(id, _)
            | Self::Withheld(id)
            | Self::Spoilt(id)
            | Self::Erased(id)
            | Self::Absent(id) => *id = new(*id),
            Self::Enrol(_)
            | Self::Notice(_)
            | Self::AnswerUpdates(..)
            | Self::Edition(_)
            | Self::EndedAfter(_)
            | Self::Bound(_)
            | Self::Bindings(_)
            | Self::Dated(_)
            | Self::Draws(_)
            | Self::Counts(_)
            | Self::Epoch(_) => {}
        }
    }

    /// The volunteer that it stops for a hop that never will be shown.
    pub fn withholder(&self) -> Option<VolunteerId> {
        match *self {
            Self::Withheld(id) | Self::Spoilt(id) => Some(id),
            _ => None,
        }
    }

    /// Whether it can lead to a verdict or change who gets work. Such a report is sent at once, and
    /// is the last to be dropped from a full disk.
    pub fn is_urgent(&self) -> bool {
        match self {
            Self::Audit(Audit { findings, .. }) => {
                findings.taints() || !findings.unopened.union(findings.withheld).is_empty()
            }
            Self::Begun(_) | Self::Follows(..) | Self::EndedAfter(_) => false,
            _ => true,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_ledger_keeps_the_updates_of_a_whole_window_once_each() {
        let (mut kept, count) = (AnswerUpdates::default(), 5 * AnswerUpdates::KEPT_MIN as u64);
        let taint =
            |serial| AnswerUpdate { answer: (serial, 7), is_tainted: true, ..Default::default() };
        let updates: Vec<_> = (1..=count).map(taint).collect();
        let read = |kept: &AnswerUpdates| Vec::from_iter(kept.iter().cloned());
        (0..2).for_each(|_| kept.add(&updates, 0));
        assert!(read(&kept) == updates);
        kept.add(&[], 100);
        assert!(read(&kept) == updates[99..]);
        kept.add(&[], u64::MAX);
        assert_eq!(read(&kept).len(), AnswerUpdates::KEPT_MIN);
    }
}
