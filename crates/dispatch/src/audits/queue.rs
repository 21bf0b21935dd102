//! The audits that wait for an auditor, or are under way. Each [`Kind`] has its own limits, so that
//! none can crowd out those that promise 2 relies on.

use std::collections::VecDeque;

use super::order::{AuditOrder, Kind};
use crate::{
    attempts::{Ended, FullCheck},
    holdings::Holdings,
    log::Log,
    volunteers::Volunteers,
};

const KINDS: [Kind; 5] = [Kind::Again, Kind::Recheck, Kind::FullCheck, Kind::Due, Kind::Older];
/// One user's full checks leave room for the others'.
const FULL_CHECKS_FOR_ONE_USER_MAX: usize = 8;

/// How many there may be in all, and how many under way: each of those holds tensors at an auditor.
fn limits(kind: Kind) -> (usize, usize) {
    match kind {
        // Each was under way, and they go first.
        Kind::Again => (usize::MAX, 512),
        // Further ones are postponed.
        Kind::Recheck => (512, 512),
        // Far more than users' quotas let them ask for.
        Kind::FullCheck => (8_192, 32),
        // None is ever refused. With this many, no audited attempt starts.
        Kind::Due => (1_536, 512),
        // A few at a time, since the verdict usually comes early.
        Kind::Older => (16_384, 8),
    }
}

#[derive(Debug, Default)]
pub(crate) struct Queue {
    waiting: [VecDeque<AuditOrder>; KINDS.len()],
    /// Those that wait for the ledger to reopen their answers.
    held: [Vec<AuditOrder>; KINDS.len()],
    /// The serials of their attempts.
    under_way: [Vec<u64>; KINDS.len()],
}

impl Queue {
    fn count(&self, kind: Kind) -> usize {
        self.waiting[kind as usize].len()
            + self.held[kind as usize].len()
            + self.under_way[kind as usize].len()
    }

    pub(crate) fn len(&self) -> usize {
        KINDS.map(|kind| self.count(kind)).iter().sum()
    }

    pub(crate) fn is_full(&self, kind: Kind) -> bool {
        self.count(kind) >= limits(kind).0
    }

    pub(crate) fn is_half_full(&self, kind: Kind) -> bool {
        self.count(kind) >= limits(kind).0 / 2
    }

    /// The attempts of those of this `kind`.
    pub(crate) fn serials(&self, kind: Kind) -> impl Iterator<Item = u64> {
        self.unheld(kind).chain(self.held[kind as usize].iter().map(|order| order.serial))
    }

    /// The same, less those that wait for the ledger.
    pub(crate) fn unheld(&self, kind: Kind) -> impl Iterator<Item = u64> {
        let waiting = self.waiting[kind as usize].iter().map(|order| order.serial);
        waiting.chain(self.under_way(kind))
    }

    /// The attempts of all that do.
    pub(crate) fn held(&self) -> impl Iterator<Item = u64> {
        self.held.iter().flatten().map(|order| order.serial)
    }

    /// Has those try again, ahead of the others.
    pub(crate) fn release(&mut self) {
        for (held, waiting) in self.held.iter_mut().zip(&mut self.waiting) {
            held.drain(..).rev().for_each(|order| waiting.push_front(order));
        }
    }

    /// The attempts of those that settlement does not wait for.
    pub(crate) fn second_looks(&self) -> impl Iterator<Item = u64> {
        KINDS.into_iter().filter(|kind| *kind != Kind::Due).flat_map(|kind| self.serials(kind))
    }

    pub(crate) fn under_way(&self, kind: Kind) -> impl Iterator<Item = u64> {
        self.under_way[kind as usize].iter().copied()
    }

    /// Whether any audit of this attempt has yet to end.
    pub(crate) fn has(&self, serial: u64) -> bool {
        KINDS.into_iter().flat_map(|kind| self.serials(kind)).any(|it| it == serial)
    }

    /// Queues `order`, and claims its hops. False if there is no room, or no such attempt.
    pub(crate) fn push(&mut self, order: AuditOrder, attempts: &mut Log<Ended>) -> bool {
        let kind = order.kind();
        let has_room = kind == Kind::Due || !self.is_full(kind);
        let Some(attempt) = attempts.get_mut(order.serial).filter(|_| has_room) else {
            return false;
        };
        let audits = &mut attempt.audits;
        match kind {
            Kind::Again | Kind::Due | Kind::Older => {
                audits.claimed = audits.claimed.union(order.scope.hops)
            }
            Kind::FullCheck => audits.full_check = FullCheck::Waiting,
            Kind::Recheck => {}
        }
        audits.open += u8::from(kind == Kind::Due);
        // A user waits for one that has a gate.
        match order.gate.is_empty() {
            true => self.waiting[kind as usize].push_back(order),
            false => self.waiting[kind as usize].push_front(order),
        }
        true
    }

    /// The next to start. Without an auditor, those that hold no attempt open wait for it to be back.
    /// One that would ask about a hit waits until that has been `acted_on`, and one that is not due until its
    /// attempt `is_open`.
    pub(crate) fn start(
        &mut self,
        attempts: &mut Log<Ended>,
        volunteers: &Volunteers,
        (has_auditor, holdings): (bool, &Holdings),
        (acted_on, mut is_open): (u64, impl FnMut(u64) -> bool),
    ) -> Option<AuditOrder> {
        let may_start = |kind: &Kind| has_auditor || !matches!(kind, Kind::Again | Kind::Older);
        for kind in KINDS.into_iter().filter(may_start) {
            while let Some(mut order) = self.take_next(kind, attempts, holdings, acted_on) {
                let Some(attempt) = attempts.get_mut(order.serial) else { continue };
                let flagged = || volunteers.flagged(&attempt.departure.route);
                match kind {
                    Kind::Older if order.scope.hops.without(flagged()).is_empty() => continue,
                    Kind::FullCheck if attempt.is_decided(volunteers) => continue,
                    _ if kind != Kind::Due && !is_open(order.serial) => {
                        self.held[kind as usize].push(order);
                        continue;
                    }
                    Kind::FullCheck => {
                        let hops = attempt.ran().without(attempt.audits.cleared);
                        (order.scope.hops, order.scope.openers) = (hops, hops);
                        let was_held = attempt.departure.is_held(volunteers);
                        let gone = attempt.departure.out_of_reach(volunteers);
                        attempt.audits.full_check = FullCheck::UnderWay { was_held, gone };
                    }
                    _ => {}
                }
                order.choose_way(attempt);
                if kind == Kind::FullCheck || attempt.is_long && kind != Kind::Recheck {
                    order.scope.user = Some(attempt.departure.payload.user.unwrap_or_default());
                }
                self.under_way[kind as usize].push(order.serial);
                return Some(order);
            }
        }
        None
    }

    /// A full check waits until its attempt has no other audit open, and its user has room. Look-backs
    /// wait for memory as if they were one user's.
    fn take_next(
        &mut self,
        kind: Kind,
        attempts: &Log<Ended>,
        holdings: &Holdings,
        acted_on: u64,
    ) -> Option<AuditOrder> {
        let (waiting, under_way) =
            (&mut self.waiting[kind as usize], &self.under_way[kind as usize]);
        if under_way.len() >= limits(kind).1 {
            return None;
        }
        let user = |serial: u64| attempts.get(serial).map(|it| it.departure.payload.user);
        let rows =
            |serial: &u64| attempts.get(*serial).map_or(0, |it| u64::from(it.departure.rows));
        let all_rows = || under_way.iter().map(rows).sum();
        let has_turn = |order: &AuditOrder| {
            let own = under_way.iter().filter(|other| user(**other) == user(order.serial));
            attempts.get(order.serial).is_none_or(|attempt| attempt.audits.open == 0)
                && own.clone().count() < FULL_CHECKS_FOR_ONE_USER_MAX
                && holdings.has_room_beside(own.map(rows).sum(), all_rows(), rows(&order.serial))
        };
        let is_ready = |order: &AuditOrder| {
            attempts.get(order.serial).is_none_or(|attempt| !order.awaits_saving(attempt, acted_on))
        };
        let place = match kind {
            Kind::FullCheck => waiting.iter().position(has_turn)?,
            Kind::Older => {
                let place = waiting.iter().position(is_ready)?;
                let next = rows(&waiting[place].serial);
                holdings.has_room_beside(all_rows(), all_rows(), next).then_some(place)?
            }
            _ => waiting.iter().position(is_ready)?,
        };
        waiting.remove(place)
    }

    pub(crate) fn end(&mut self, order: &AuditOrder) {
        let under_way = &mut self.under_way[order.kind() as usize];
        if let Some(place) = under_way.iter().position(|serial| *serial == order.serial) {
            under_way.swap_remove(place);
        }
    }
}
