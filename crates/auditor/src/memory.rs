//! Keeps the audits under way within an auditor's memory, by what each is expected to take.
//!
//! An audit books room twice: for its tensors before it asks for them, and then for its arithmetic. So
//! it seldom has to leave the tensors with the volunteers, who keep them only for a while.
//!
//! Invariants:
//! - Due audits wait only for due ones, and short ones only for short ones.
//! - A user holds half of a room at most.
//! - What is too large for its part of a room takes all of that part, so nothing waits for ever.

use hearthmesh_model::Model;
use tokio::sync::Semaphore;

use super::cores::{Lane, Shares};

/// A booking is short if so many fit in a room.
const SHORT_PART: usize = 8;
/// Tensors of a session's size that the arithmetic of one hop holds, besides a layer's own.
const WORKING_TENSORS: usize = 12;

/// Half of what is spare goes to tensors, a quarter to arithmetic, and the rest to the jobs that wait.
pub(super) struct Memory {
    pub spare_bytes: usize,
    pub tensors: Rooms,
    pub arithmetic: Rooms,
}

/// Counted in KiB.
pub(super) struct Rooms {
    /// For long work and short, each for what is asked for and what is due.
    all: [[Semaphore; 2]; 2],
    /// The same two, for each user.
    shares: [Shares; 2],
    size: usize,
}

impl Memory {
    pub(super) fn new(spare_bytes: usize) -> Self {
        Self {
            spare_bytes,
            tensors: Rooms::new(spare_bytes / 2),
            arithmetic: Rooms::new(spare_bytes / 4),
        }
    }
}

impl Rooms {
    fn new(bytes: usize) -> Self {
        let size = ((bytes / 4) >> 10).clamp(2, u32::MAX as usize);
        let all = [[size; 2].map(Semaphore::new), [size; 2].map(Semaphore::new)];
        Self { all, shares: Default::default(), size }
    }

    /// Waits for room, which is held until the result is dropped.
    pub(super) async fn book(&self, lane: Lane, bytes: usize) -> Option<impl Sized> {
        let kib = bytes.div_ceil(1 << 10);
        let length = usize::from(kib * SHORT_PART <= self.size);
        let [asked, due] = &self.all[length];
        let Lane::Of(user) = lane else {
            let room = due.acquire_many(kib.min(self.size) as u32).await.ok()?;
            return Some((None, room));
        };
        let (share, kib) =
            (self.shares[length].of(user, self.size / 2), kib.min(self.size / 2) as u32);
        let own = share.acquire_many_owned(kib).await.ok()?;
        Some((Some(own), asked.acquire_many(kib).await.ok()?))
    }
}

/// What so many tensors take, for a session of so many `rows`.
pub(super) fn tensor_bytes(model: &Model, tensors: usize, rows: usize) -> usize {
    tensors * rows * model.width() * size_of::<f32>()
}

/// What it takes to recompute so many `stages` from `first` on, one after another, and keep their outputs.
pub(super) fn arithmetic_bytes(
    model: &Model,
    (first, stages): (usize, usize),
    rows: usize,
) -> usize {
    let values = model.language().and_then(|it| it.exact(first).ok()).map_or(0, |stage| {
        let shape = stage.architecture();
        2 * shape.layers.len() * shape.kv_heads * shape.head_size + 3 * shape.hidden
    });
    tensor_bytes(model, stages + WORKING_TENSORS, rows) + values * rows * size_of::<f32>()
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    const ROOM: usize = 1 << 30;

    #[test]
    fn long_audits_take_turns_and_keep_nothing_of_another_kind_waiting() {
        let rooms = Rooms::new(4 * ROOM);
        let now = |lane, bytes| rooms.book(lane, bytes).now_or_never().flatten();
        let (ann, bob) = (Lane::Of(Some(1)), Lane::Of(Some(2)));
        let giants = [Lane::Due, ann].map(|lane| now(lane, 100 * ROOM).expect("it is alone"));
        assert!(now(Lane::Due, ROOM / 2).is_none() && now(ann, ROOM / 2).is_none());
        assert!(now(bob, 100 * ROOM).is_some());
        let short = Vec::from_iter(std::iter::from_fn(|| now(Lane::Due, ROOM / 16)));
        assert_eq!(short.len(), 16);
        assert!(now(ann, ROOM / 16).is_some());
        drop(giants);
        assert!(now(Lane::Due, ROOM / 2).is_some() && now(ann, ROOM / 2).is_some());
    }
}
