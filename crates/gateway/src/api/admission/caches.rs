//! What a session books of the volunteers' KV caches.
//!
//! A request that names no `max_tokens` may grow to the whole context, and hardly any does. So where caches are
//! paged, a session books the rows that it has and a few more, and books again as it grows.
//!
//! Invariants:
//! - Growth takes no user with several sessions beyond four fifths of the caches.
//! - A user's only session is never refused room to grow.
//! - An answer that is refused it gives up its rows and waits, and none of its user's later requests books any
//!   meanwhile. So it goes on, at the latest when that user's other answers have ended.

use async_trait::async_trait;
use hearthmesh_engine::Booking;
use hearthmesh_host::http::Problem;
use tokio::time::sleep;

use super::{HELD_FOR_EACH_FREE, RECHECK, Resource::CacheRows, Slot, State};
use crate::language::CacheRoom;

/// A session books so many rows beyond those that it has. Most answers are shorter.
const ROWS_AHEAD: usize = 512;
/// It goes on without those while it has so many, which cover the steps that are under way.
const ROWS_AHEAD_MIN: usize = 64;

/// The rows of a session's cache.
#[derive(Clone, Copy)]
pub struct Growth {
    /// Those that it begins with.
    pub prompt: usize,
    /// Those that it is sure to have.
    pub least: usize,
    /// The most that it may come to have.
    pub most: usize,
}

/// A session has outgrown its user's share of the caches.
#[derive(Debug)]
pub(super) struct Outgrown;

impl Slot {
    /// What each of a request's `sessions` books at its start, and whether it may need more later.
    pub(super) fn rows_to_book(&self, rows: Growth, sessions: usize) -> (usize, bool) {
        let booking = self.admission.room().booking;
        let all = booking.cache_rows(rows.most);
        if booking != Booking::Paged || sessions > 1 {
            return (all, false);
        }
        let first = booking.cache_rows(rows.least.max(rows.prompt + ROWS_AHEAD)).min(all);
        (first, first < all)
    }

    /// A user's further session that may outgrow its `rows` starts only if as much stays free as that user then holds.
    pub(super) fn require_room_to_grow(&self, rows: usize) -> Result<(), Problem> {
        let (_, all) = self.admission.room().limits(CacheRows, true);
        let own = self.held_by_user(CacheRows);
        let used = self.admission.state.lock().used[CacheRows as usize];
        let fits = own == 0 || own + rows <= all.saturating_sub(used + rows);
        if fits { Ok(()) } else { Err(self.admission.over_share()) }
    }

    /// Books for a session that has come to have so many `rows`, of `most`. After a refusal it holds none.
    pub(super) fn grow(&self, rows: usize, most: usize) -> Result<(), Outgrown> {
        let held = self.held.lock()[CacheRows as usize];
        let [wanted, needed] = [ROWS_AHEAD, ROWS_AHEAD_MIN].map(|ahead| most.min(rows + ahead));
        // A short session books no rows at all.
        if held == 0 || held >= wanted || self.book(wanted) || held >= needed {
            return Ok(());
        }
        // At once, or all of its user's answers would find no room at their next tokens.
        self.release(&[CacheRows]);
        Err(Outgrown)
    }

    /// Whether it may have so many `rows`. A user's only session may, but books no more than that user's share.
    fn book(&self, rows: usize) -> bool {
        let held = &mut self.held.lock()[CacheRows as usize];
        let room = self.admission.room();
        let (_, all) = room.limits(CacheRows, true);
        let State { used, users, .. } = &mut *self.admission.state.lock();
        let used = &mut used[CacheRows as usize];
        let account = users.get_mut(&self.user).expect("kept while it has a slot");
        let own = &mut account.held[CacheRows as usize];

        let (share, is_only) = (all / (HELD_FOR_EACH_FREE + 1) * HELD_FOR_EACH_FREE, *own == *held);
        let rows = if is_only { rows.min(share) } else { rows };
        let more = room.booking.cache_rows(rows).saturating_sub(*held);
        let fits = is_only || *own + more <= share && *used + more <= all;
        if fits {
            [used, own, held].into_iter().for_each(|amount| *amount += more);
        }
        fits
    }
}

#[async_trait]
impl CacheRoom for Slot {
    fn extend(&self, rows: usize, most: usize) -> bool {
        self.grow(rows, most).is_ok()
    }

    async fn wait(&self, rows: usize, most: usize) {
        let _first = self.queue.paused.lock().await;
        // Its rows may have to be computed again. With room for as many more, all replays are under twice its length.
        let wanted = most.min(rows + rows.max(ROWS_AHEAD) + ROWS_AHEAD_MIN);
        // A pool that is down has no limits, and would come back to all that wait at once.
        let may_book = || self.admission.room().volunteers > 0 || self.held_by_user(CacheRows) == 0;
        while !(may_book() && self.book(wanted)) {
            sleep(RECHECK).await;
        }
    }
}
