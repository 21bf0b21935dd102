//! The caches of displaced answers, kept for their conversations' later turns too.
//!
//! A later turn's floor counts its new rows only, so the others must not have to be computed again.
//!
//! Invariants:
//! - Caches are kept only while their gateway wants them.
//! - They stay within the shelf's room. The user who has most loses what it used least lately, so users who
//!   keep only displaced conversations push out their own.

use std::{
    cmp::Reverse,
    collections::{HashMap, HashSet},
};

use hearthmesh_protocol::{PublicKey, displaced::RollCall};

/// More answers than a gateway begins while a roll call is on its way.
const OVERTAKING_MAX: u64 = 1 << 20;

/// A gateway, and its number for an answer.
type Key = (PublicKey, u64);

pub(super) struct Shelf<T> {
    slots: HashMap<Key, Slot<T>>,
    rows: usize,
    rows_max: usize,
    uses: u64,
}

struct Slot<T> {
    user: u64,
    rows: usize,
    last_use: u64,
    /// None once they have given way.
    caches: Option<T>,
}

impl<T: Clone + Default> Shelf<T> {
    pub(super) fn new(rows_max: usize) -> Self {
        Self { slots: HashMap::new(), rows: 0, rows_max, uses: 0 }
    }

    /// The caches of an answer that is about to have so many `rows`. None if they have had to give way.
    pub(super) fn grow(&mut self, key: Key, user: u64, rows: usize) -> Option<T> {
        let new = || Slot { user, rows: 0, last_use: 0, caches: Some(T::default()) };
        let slot = self.slots.entry(key).or_insert_with(new);
        slot.caches.as_ref()?;
        self.rows = self.rows + rows - std::mem::replace(&mut slot.rows, rows);
        self.touch(key);
        self.make_room();
        self.touch(key)
    }

    /// The caches of any gateway's answer with this `number`, which count as used.
    pub(super) fn find(&mut self, number: u64) -> Option<T> {
        let key = *self.slots.keys().find(|key| key.1 == number)?;
        self.touch(key)
    }

    fn touch(&mut self, key: Key) -> Option<T> {
        let slot = self.slots.get_mut(&key)?;
        self.uses += 1;
        slot.last_use = self.uses;
        slot.caches.clone()
    }

    /// Forgets the answers that `gateway` does not want, and gives those of the others that have given way.
    pub(super) fn call_roll(&mut self, gateway: PublicKey, call: &RollCall) -> Vec<u64> {
        let wanted = HashSet::<_>::from_iter(&call.wanted);
        self.slots.retain(|(owner, answer), _| {
            *owner != gateway
                || wanted.contains(answer)
                || answer.wrapping_sub(call.next) < OVERTAKING_MAX
        });
        self.rows = self.slots.values().map(|it| it.rows).sum();
        let is_lost = |answer: &u64| {
            self.slots.get(&(gateway, *answer)).is_some_and(|it| it.caches.is_none())
        };
        call.wanted.iter().copied().filter(is_lost).collect()
    }

    fn make_room(&mut self) {
        while self.rows > self.rows_max {
            let mut rows_by_user = HashMap::<u64, usize>::new();
            self.slots.values().for_each(|it| *rows_by_user.entry(it.user).or_default() += it.rows);
            let kept = self.slots.values_mut().filter(|it| it.rows > 0);
            let first_to_go = kept.max_by_key(|it| (rows_by_user[&it.user], Reverse(it.last_use)));
            let slot = first_to_go.expect("some rows are kept");
            self.rows -= std::mem::take(&mut slot.rows);
            slot.caches = None;
        }
    }
}

#[cfg(test)]
mod tests {
    use hearthmesh_protocol::Identity;

    use super::*;

    #[test]
    fn a_user_who_fills_the_shelf_loses_its_own_oldest_caches_and_nobody_elses() {
        let (mut shelf, gateway) = (Shelf::<()>::new(1_000), Identity::generate().public_key());
        shelf.grow((gateway, 0), 1, 300).unwrap();
        (1..=20).for_each(|answer| shelf.grow((gateway, answer), 2, 100).unwrap());
        let call = RollCall { wanted: (0..=20).collect(), next: 21 };
        assert_eq!(shelf.call_roll(gateway, &call), Vec::from_iter(1..=13));
        assert_eq!(shelf.grow((gateway, 1), 2, 1), None);
    }

    #[test]
    fn a_roll_call_frees_only_its_own_gateways_answers_and_none_that_overtook_it() {
        let [own, other] = [(); 2].map(|()| Identity::generate().public_key());
        let (mut shelf, keys) =
            (Shelf::<()>::new(1_000), [(own, 1), (own, 2), (own, 3), (other, 1)]);
        keys.iter().for_each(|key| shelf.grow(*key, 1, 10).unwrap());
        shelf.call_roll(own, &RollCall { wanted: vec![2], next: 3 });
        assert_eq!(keys.map(|key| shelf.touch(key).is_some()), [false, true, true, true]);
        assert_eq!(shelf.rows, 30);
    }
}
