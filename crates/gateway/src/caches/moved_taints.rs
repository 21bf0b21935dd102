//! The taints of the turns that have come from other gateways, or are on their way. No I/O.
//!
//! Invariants:
//! - A turn and the news of its taint may arrive in either order.
//! - A turn that moves on at once is still known here, so that such news can follow it.

use std::{
    collections::{HashMap, VecDeque},
    sync::{Arc, Weak},
};

use hearthmesh_protocol::RequestId;

use crate::shard::caches_taint::CachesTaint;

/// A minute's worth if every one of 1,200 turns a second moves, which is far longer than one takes to settle.
const RECENT_MAX: usize = 1 << 16;

#[derive(Default)]
pub(super) struct MovedTaints {
    /// The latest, which are kept whether or not any attempt here has them.
    recent: HashMap<RequestId, Arc<CachesTaint>>,
    /// Their turns, oldest first.
    order: VecDeque<RequestId>,
    /// Earlier ones, for as long as anything has them.
    older: HashMap<RequestId, Weak<CachesTaint>>,
}

impl MovedTaints {
    /// The taint that all attempts on the caches of `turn` share.
    pub(crate) fn of(&mut self, turn: RequestId) -> Arc<CachesTaint> {
        if let Some(taint) = self.older.get(&turn).and_then(Weak::upgrade) {
            return taint;
        }
        let taint = Arc::clone(self.recent.entry(turn).or_insert_with(|| {
            self.order.push_back(turn);
            Arc::default()
        }));
        for oldest in self.order.drain(..self.order.len().saturating_sub(RECENT_MAX)) {
            self.older.extend(self.recent.remove(&oldest).map(|it| (oldest, Arc::downgrade(&it))));
        }
        taint
    }

    /// Forgets the earlier ones that nothing has any more.
    pub(crate) fn tidy(&mut self) {
        self.older.retain(|_, taint| taint.strong_count() > 0);
    }
}

#[cfg(test)]
mod tests {

    use super::*;

    fn turn(number: usize) -> RequestId {
        RequestId((number as u128).to_le_bytes())
    }

    #[test]
    fn a_taint_that_overtakes_its_turn_waits_for_it() {
        let mut taints = MovedTaints::default();
        taints.of(turn(0)).set();
        taints.tidy();
        assert_eq!([0, 1].map(|it| taints.of(turn(it)).is_set()), [true, false]);
    }

    #[test]
    fn a_taint_finds_a_turn_that_has_moved_on_or_has_long_been_in_use() {
        let mut taints = MovedTaints::default();
        let given_on = taints.of(turn(0));
        // A gateway stops watching a turn that it has given away once nothing else here has its taint.
        assert!(Arc::strong_count(&given_on) > 1);
        (1..=RECENT_MAX + 1).for_each(|it| drop(taints.of(turn(it))));
        taints.tidy();
        taints.of(turn(0)).set();
        assert!(given_on.is_set());
        assert_eq!((taints.recent.len(), taints.older.len()), (RECENT_MAX, 1));
    }
}
