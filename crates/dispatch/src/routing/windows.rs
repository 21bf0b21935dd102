//! Limits the attempts of a volunteer at which late steps keep standing.
//!
//! Such attempts take places at every volunteer of their routes. Once the quick ones are full, further attempts would go
//! to the slow ones of other stages, and fill the pool for good. A route penalty does not end that, since it falls on a
//! quick neighbour too, and one late answer lifts it. So the holder gets a *window*, which grows as in TCP.
//!
//! Invariants:
//! - A step that was merely on its way to a volunteer, now and then, gives it no window.
//! - No window is ever shut. So one whose neighbour lies about passing steps on grows out of it with the others.
//! - In a pool that is slow throughout, windows soon hold nobody back.

use hearthmesh_protocol::{Route, VolunteerId};
use rustc_hash::FxHashMap;

/// Each step that has reached a volunteer counts for this much in the share that it holds.
const WEIGHT: f32 = 0.125;
/// Over this share it gets a window. That takes three steps at least.
const HELD_SHARE_MAX: f32 = 0.25;
/// All is forgotten so long after it last held one.
const MEMORY_MS: u64 = 60_000;
/// Windows hold for so long after a quick attempt. That is time enough to find the slow volunteer of each stage.
const QUICK_HOLDS_MS: u64 = 8_000;

#[derive(Debug, Default)]
pub(crate) struct Windows {
    holders: FxHashMap<VolunteerId, Holder>,
    /// When an attempt was last quick.
    quick_ms: u64,
}

#[derive(Debug, Default)]
struct Holder {
    held_share: f32,
    held_ms: u64,
    /// How many attempts it may have at once.
    window: Option<f32>,
}

impl Windows {
    /// A late step has `passed` some volunteers, and stands at this `holder`.
    pub(crate) fn handle_holder(
        &mut self,
        now_ms: u64,
        passed: &[VolunteerId],
        holder: VolunteerId,
    ) {
        self.holders.retain(|_, it| now_ms < it.held_ms + MEMORY_MS);
        for id in passed {
            self.holders.entry(*id).and_modify(|it| it.held_share *= 1.0 - WEIGHT);
        }
        let it = self.holders.entry(holder).or_default();
        (it.held_share, it.held_ms) = (it.held_share + WEIGHT * (1.0 - it.held_share), now_ms);
        if it.held_share > HELD_SHARE_MAX {
            it.window = Some(1.0);
        }
    }

    /// An attempt on `route` has been quick.
    pub(crate) fn handle_quick(&mut self, now_ms: u64, route: &Route) {
        self.quick_ms = now_ms;
        for id in route {
            self.holders.entry(*id).and_modify(|it| {
                it.held_share *= 1.0 - WEIGHT;
                it.window = it.window.map(|window| window + window.recip());
            });
        }
    }

    /// Whether a volunteer with so many attempts `in_flight` is to have no more.
    pub(crate) fn is_full(&self, now_ms: u64, id: VolunteerId, in_flight: u32) -> bool {
        let holder = self.holders.get(&id).filter(|it| now_ms < it.held_ms + MEMORY_MS);
        now_ms < self.quick_ms + QUICK_HOLDS_MS
            && holder.and_then(|it| it.window).is_some_and(|window| in_flight >= window as u32)
    }
}
