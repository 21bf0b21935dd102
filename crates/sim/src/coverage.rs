//! The states that schedules have to reach, or the invariants would hold for lack of anything to check.

use std::collections::{BTreeMap, BTreeSet};

use hearthmesh_protocol::Standing;
use hearthmesh_trust::Label;
use serde::{Deserialize, Serialize};
use strum::EnumIter;

use crate::history::{Event, History, News, NodeId, Source};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, EnumIter, Serialize, Deserialize)]
pub enum State {
    AuditedResponse,
    UnverifiedResponse,
    TaintedResponse,
    AnswerMovedToAnotherRoute,
    AnswerSettled,
    AnswerReopened,
    CheckedLookUp,
    LookUpRefused,
    LookUpRefusedWithWarning,
    AuditedTurnedUnverified,
    AuditedTurnedTainted,
    UnverifiedTurnedChecked,
    CheckedTurnedTainted,
    AnswerExpired,
    RestoreLostATaint,
    TaintCameBackAfterRestore,
    VolunteerFlagged,
    VerdictRead,
    TwoKeysPutOut,
    NewsWaitedWithTwoPeersInReach,
    HitOutlivedItsFirstDisk,
    HitWaitedThroughRestore,
    /// Every disk that had it was lost first, which no design can help.
    HitLostForGood,
    OwnHitSignedAgain,
    AnothersHitSignedAgain,
    /// A volunteer had heard of it, and its gateway never had the findings.
    DrawOrphaned,
    StartedFromPeer,
    GatewayCloned,
    KeyStolen,
    RevocationConfirmed,
    OneBackupRestoredTwice,
}

impl State {
    /// Whether a few hundred schedules may well miss it.
    pub fn is_rare(self) -> bool {
        matches!(self, Self::HitLostForGood | Self::TwoKeysPutOut)
    }
}

pub fn reached(history: &History) -> BTreeSet<State> {
    let mut reached = BTreeSet::from_iter(history.iter().filter_map(|(_, event)| shown_by(event)));
    reached.extend(changes_of_labels(history));
    reached.extend(fates_of_hits(history));
    let (mut backups, mut hops, mut open_draws) =
        (BTreeSet::new(), BTreeMap::new(), BTreeMap::new());
    for (_, event) in history.iter() {
        match *event {
            Event::Restored(backup) if !backups.insert(backup) => {
                reached.insert(State::OneBackupRestoredTwice);
            }
            Event::Served { answer, hop, .. } => {
                hops.entry(answer).or_insert_with(BTreeSet::new).insert(hop.volunteer);
            }
            Event::Drawn(hop, _) => _ = open_draws.insert(hop, false),
            Event::Asked(hop) => _ = open_draws.entry(hop).and_modify(|is_known| *is_known = true),
            Event::AuditEnded(hop) => _ = open_draws.remove(&hop),
            _ => {}
        }
    }
    let has_moved = hops.values().any(|volunteers| volunteers.len() > crate::plan::STAGES);
    reached.extend(has_moved.then_some(State::AnswerMovedToAnotherRoute));
    reached.extend(open_draws.values().any(|is_known| *is_known).then_some(State::DrawOrphaned));
    reached
}

fn shown_by(event: &Event) -> Option<State> {
    Some(match event {
        Event::Shown(shown) => match (shown.source, shown.label) {
            (Source::Response, Label::Audited) => State::AuditedResponse,
            (Source::Response, Label::Unverified) => State::UnverifiedResponse,
            (Source::Response, Label::Tainted) => State::TaintedResponse,
            (Source::LookUp, Label::Checked) => State::CheckedLookUp,
            (_, Label::Expired) => State::AnswerExpired,
            _ => return None,
        },
        Event::CaseChanged(case) => match case.standing? {
            Standing::Flagged => State::VolunteerFlagged,
            Standing::Revoked => State::TwoKeysPutOut,
            _ => return None,
        },
        Event::Settled(_) => State::AnswerSettled,
        Event::Reopened => State::AnswerReopened,
        Event::Refused { warns: false } => State::LookUpRefused,
        Event::Refused { warns: true } => State::LookUpRefusedWithWarning,
        Event::Verdicts { hashes, .. } if !hashes.is_empty() => State::VerdictRead,
        Event::Waiting { peers: 2.., .. } => State::NewsWaitedWithTwoPeersInReach,
        Event::Repaired { is_own: true } => State::OwnHitSignedAgain,
        Event::Repaired { is_own: false } => State::AnothersHitSignedAgain,
        Event::Serving { briefed: true, .. } => State::StartedFromPeer,
        Event::Cloned => State::GatewayCloned,
        Event::Stolen => State::KeyStolen,
        Event::Confirmed { .. } => State::RevocationConfirmed,
        _ => return None,
    })
}

fn changes_of_labels(history: &History) -> Vec<State> {
    let (mut reached, mut latest, mut lost) = (Vec::new(), BTreeMap::new(), BTreeSet::new());
    for (_, shown) in history.labels().filter(|(_, it)| it.source == Source::Ledger) {
        reached.push(match (latest.insert(shown.answer, shown.label), shown.label) {
            (Some(Label::Audited), Label::Unverified) => State::AuditedTurnedUnverified,
            (Some(Label::Audited), Label::Tainted) => State::AuditedTurnedTainted,
            (Some(Label::Unverified), Label::Checked) => State::UnverifiedTurnedChecked,
            (Some(Label::Checked), Label::Tainted) => State::CheckedTurnedTainted,
            (Some(Label::Tainted), Label::Unverified) => {
                lost.insert(shown.answer);
                State::RestoreLostATaint
            }
            (_, Label::Tainted) if lost.contains(&shown.answer) => State::TaintCameBackAfterRestore,
            _ => continue,
        });
    }
    reached
}

fn fates_of_hits(history: &History) -> Vec<State> {
    let (mut reached, mut taken) = (Vec::new(), BTreeSet::new());
    // For each hit that waits: the first disk that saved it, and what it has been through.
    let mut waiting = BTreeMap::<_, (NodeId, Vec<State>)>::new();
    for (_, event) in history.iter() {
        match *event {
            Event::Saved { node, news: News::Hit(hop) } if !taken.contains(&hop) => {
                waiting.entry(hop).or_insert((node, Vec::new()));
            }
            Event::DiskLost(node) => {
                let its_own = waiting.values_mut().filter(|(first, _)| *first == node);
                its_own.for_each(|(_, fate)| fate.push(State::HitOutlivedItsFirstDisk));
            }
            Event::Restored(_) => {
                waiting
                    .values_mut()
                    .for_each(|(_, fate)| fate.push(State::HitWaitedThroughRestore));
            }
            Event::HitTaken { hop, .. } => {
                taken.insert(hop);
                reached.extend(waiting.remove(&hop).into_iter().flat_map(|(_, fate)| fate));
            }
            _ => {}
        }
    }
    reached.extend((!waiting.is_empty()).then_some(State::HitLostForGood));
    reached
}
