//! What comes of a tensor that nobody showed. Its holders are asked again, in a *recheck*.
//!
//! Invariants:
//! - A hop is *withheld* only if a recheck lacks it while its volunteer and both neighbours, as far as they
//!   were silent too, are there to be asked. While one is away the recheck waits, however long that takes.
//! - Holders that are there wait for one that is away, whose output they need to compute theirs again. That ends after
//!   [`ABSENCE_MAX_MS`], or one accomplice could leave and save any number of pairs from their stops.
//! - A hop that stays missing leaves its answer unverified, unless the test of its [ends](super::ends) finds it wrong.
//! - Playing dead gains nothing. The holders' term began with their first silence, their past is doubted
//!   after [`ABSENCE_MAX_MS`], and they can come back and go again only [`RETURNS_MAX`] times.

use std::collections::{BTreeSet, VecDeque};

use hearthmesh_protocol::{ABSENCE_MAX_MS, StageSet, VolunteerId, message::Scope};

use super::{
    order::{AuditOrder, Kind},
    queue::Queue,
    recheck::{Patience, Recheck},
};
use crate::{attempts::Ended, log::Log, volunteers::Volunteers};

/// So many rechecks may wait. Beyond that the oldest is given up, and its volunteers serve their terms.
const WAITING_MAX: usize = 1 << 15;

/// The rechecks that wait for a volunteer or an auditor to be back, or for room among the audits. Oldest first.
#[derive(Debug, Default)]
pub(crate) struct Postponed(VecDeque<Waiting>);

#[derive(Debug)]
struct Waiting {
    serial: u64,
    scope: Scope,
    recheck: Recheck,
    /// It is repeated as soon as any of these is there.
    awaited: StageSet,
}

impl Postponed {
    /// Has the `recheck` in `order` wait for one of the `awaited`.
    pub(crate) fn push(
        &mut self,
        now_ms: u64,
        order: &AuditOrder,
        mut recheck: Recheck,
        awaited: StageSet,
    ) {
        if recheck.patience == Patience::Unused {
            recheck.patience = Patience::Until(now_ms + ABSENCE_MAX_MS);
        }
        if self.0.len() == WAITING_MAX {
            self.0.pop_front();
        }
        let AuditOrder { serial, scope, .. } = *order;
        self.0.push_back(Waiting { serial, scope, recheck, awaited });
    }

    /// Their attempts.
    pub(crate) fn serials(&self) -> impl Iterator<Item = u64> {
        self.0.iter().map(|it| it.serial)
    }

    /// Queues those for which somebody is back. Volunteers can have that done again and again, so half
    /// of the room is kept for first rechecks.
    pub(crate) fn repeat(
        &mut self,
        now_ms: u64,
        queue: &mut Queue,
        attempts: &mut Log<Ended>,
        volunteers: &Volunteers,
    ) {
        self.0.retain(|Waiting { serial, scope, recheck, awaited }| {
            let Some(Ended { departure, audits, .. }) = attempts.get(*serial) else { return false };
            let members = volunteers.on(&departure.route, |_, _| true);
            let there = volunteers.on(&departure.route, |_, it| it.reachable);
            let have_left = awaited.intersection(members).is_empty();
            let is_due = !awaited.intersection(there).is_empty()
                || recheck.input_wait.has_begun() && have_left
                || recheck.input_wait.is_over(now_ms) && recheck.stops();
            let is_paused = recheck.paused_until_ms.is_some_and(|ms| now_ms < ms);
            if !is_due || is_paused || queue.is_half_full(Kind::Recheck) {
                return is_due || !have_left;
            }
            let are_all_back = recheck.reported.without(audits.cleared).without(there).is_empty();
            // An auditor's failure is no return of theirs.
            let has_returned = are_all_back && recheck.paused_until_ms.is_none();
            let mut recheck = *recheck;
            recheck.returns = recheck.returns.saturating_add(has_returned.into());
            (recheck.repeated_ms, recheck.paused_until_ms) = (Some(now_ms), None);
            let answer = scope.answer && audits.hits.is_empty();
            let hops = scope.hops.without(audits.cleared);
            !queue.push(AuditOrder::recheck_of(*serial, hops, answer, recheck), attempts)
        });
    }

    /// There is no auditor. That is not held against those who are back.
    pub(crate) fn put_off(&mut self, now_ms: u64, attempts: &Log<Ended>, volunteers: &Volunteers) {
        for Waiting { serial, recheck, awaited, .. } in &mut self.0 {
            let Some(Ended { departure, .. }) = attempts.get(*serial) else { continue };
            let there = volunteers.on(&departure.route, |_, it| it.reachable);
            if let Patience::Until(ms) = &mut recheck.patience
                && !awaited.intersection(there).is_empty()
            {
                *ms = (now_ms + hearthmesh_protocol::Recheck::TIME_TO_ASK_MS).max(*ms);
            }
        }
    }

    /// The volunteers whose hops have now been waited for too long. Each recheck gives them once.
    pub(crate) fn take_overdue(
        &mut self,
        now_ms: u64,
        attempts: &Log<Ended>,
    ) -> BTreeSet<VolunteerId> {
        let mut overdue = BTreeSet::new();
        for Waiting { serial, scope, recheck, .. } in &mut self.0 {
            let is_over = matches!(recheck.patience, Patience::Until(ms) if now_ms >= ms);
            let Some(attempt) = attempts.get(*serial).filter(|_| is_over && recheck.stops()) else {
                continue;
            };
            recheck.patience = Patience::Spent;
            let missing = scope.hops.intersection(recheck.reported).without(attempt.audits.cleared);
            overdue.extend(missing.iter().map(|stage| attempt.departure.route[stage.position()]));
        }
        overdue
    }
}
