//! The KV caches of displaced answers that have ended, kept for their conversations' later turns.
//!
//! A later turn's floor counts its new rows only, so the reference must not have to compute the others again.
//!
//! Invariants:
//! - Caches are kept only while their [`Ticket`] is, and go to one later turn.
//! - They stay within the shelf's room. The user who has most loses its oldest, so users who keep only
//!   displaced conversations push out their own.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
};

use parking_lot::Mutex;
use tokio::sync::Notify;

pub(super) struct Shelf<T> {
    /// By the number of their answer, so oldest first. None while that is still being written.
    slots: Mutex<BTreeMap<u64, Option<Stored<T>>>>,
    rows_max: usize,
    settled: Notify,
}

pub(super) struct Stored<T> {
    pub(super) user: u64,
    /// Those that they take memory for.
    pub(super) rows: usize,
    pub(super) caches: T,
}

/// The right to one answer's caches.
pub struct Ticket<T> {
    shelf: Arc<Shelf<T>>,
    number: u64,
}

impl<T> Shelf<T> {
    pub(super) fn new(rows_max: usize) -> Arc<Self> {
        Arc::new(Self { slots: Mutex::default(), rows_max, settled: Notify::new() })
    }

    /// For the answer with this `number`, which has yet to be [put](Self::put) here.
    pub(super) fn reserve(self: &Arc<Self>, number: u64) -> Ticket<T> {
        self.slots.lock().insert(number, None);
        Ticket { shelf: self.clone(), number }
    }

    /// The answer with this `number` has ended, with its caches or without.
    pub(super) fn put(&self, number: u64, stored: Option<Stored<T>>) {
        let mut slots = self.slots.lock();
        if slots.remove(&number).is_some() && stored.is_some() {
            slots.insert(number, stored);
        }
        loop {
            let all = || slots.iter().filter_map(|(number, it)| Some((*number, it.as_ref()?)));
            let mut rows_by_user = HashMap::<u64, usize>::new();
            all().for_each(|(_, it)| *rows_by_user.entry(it.user).or_default() += it.rows);
            if rows_by_user.values().sum::<usize>() <= self.rows_max {
                break;
            }
            // Of equals, this gives the last.
            let first_to_go = all().rev().max_by_key(|(_, it)| rows_by_user[&it.user]);
            let (number, _) = first_to_go.expect("some rows are kept");
            slots.remove(&number);
        }
        self.settled.notify_waiters();
    }
}

impl<T> Ticket<T> {
    /// Whether its caches had to give way.
    pub fn is_lost(&self) -> bool {
        !self.shelf.slots.lock().contains_key(&self.number)
    }

    /// Waits for the last step of their answer, which may outlast a user who hung up. None if they are lost.
    pub(super) async fn redeem(self) -> Option<Stored<T>> {
        loop {
            let settled = self.shelf.settled.notified();
            if let Some(stored) = self.shelf.slots.lock().get_mut(&self.number)?.take() {
                return Some(stored);
            }
            settled.await;
        }
    }
}

impl<T> Drop for Ticket<T> {
    fn drop(&mut self) {
        self.shelf.slots.lock().remove(&self.number);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn keep(shelf: &Arc<Shelf<()>>, number: u64, user: u64, rows: usize) -> Ticket<()> {
        let ticket = shelf.reserve(number);
        shelf.put(number, Some(Stored { user, rows, caches: () }));
        ticket
    }

    #[test]
    fn a_user_who_fills_the_shelf_loses_its_own_oldest_caches_and_nobody_elses() {
        let shelf = Shelf::new(1_000);
        let others = keep(&shelf, 0, 1, 300);
        let own = Vec::from_iter((1..=20).map(|number| keep(&shelf, number, 2, 100)));
        assert!(!others.is_lost());
        assert_eq!(own.iter().rposition(Ticket::is_lost), Some(12));
        assert_eq!(own.iter().filter(|it| it.is_lost()).count(), 13);
        drop((others, own));
        assert!(shelf.slots.lock().is_empty());
    }

    #[test]
    fn a_later_turn_waits_for_the_last_step_of_the_turn_before() {
        for has_caches in [false, true] {
            let shelf = Shelf::new(1_000);
            let mut redeemed = Box::pin(shelf.reserve(0).redeem());
            assert!((&mut redeemed).now_or_never().is_none());
            shelf.put(0, has_caches.then_some(Stored { user: 1, rows: 9, caches: () }));
            assert_eq!(redeemed.now_or_never().unwrap().is_some(), has_caches);
        }
    }

    #[test]
    fn caches_that_nobody_has_a_ticket_for_are_not_kept() {
        let shelf = Shelf::new(1_000);
        drop(shelf.reserve(0));
        shelf.put(0, Some(Stored { user: 1, rows: 9, caches: () }));
        assert!(shelf.slots.lock().is_empty());
    }
}
