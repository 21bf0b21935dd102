//! What one user may take of a language model: tokens a minute, open requests, and sessions.
//!
//! Invariants:
//! - A user gets more of the gateway's slots, or of the volunteers' KV caches, only in proportion to
//!   what is left of them. So there is room for a user who has none.
//! - A user's prompts wait here, behind that user's own, and not at the volunteers, where
//!   everybody's would wait behind them.
//! - Every token of a prompt or an answer is paid for, however the session ends.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use hearthmesh_engine::PLANNED_ROWS;
use hearthmesh_protocol::STEP_ROWS_MAX;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::{
    sync::{Notify, OwnedMutexGuard},
    time::timeout,
};

use super::refusal::Refusal;
use crate::{
    gateway::api::{InferError, limits::too_many},
    http::KEPT_OPEN_MAX,
    operator::UserId,
};

/// Each has a connection, and other calls need some too.
const SLOTS_MAX: usize = KEPT_OPEN_MAX / 3 * 2;
/// A user may run so many sessions for each that the pool still has room for: four fifths, if alone.
const SESSIONS_FOR_EACH_FREE: usize = 4;
/// The pool's room is looked up at most so often.
const ROOM_LASTS: Duration = Duration::from_secs(1);
/// A user may have so many chunks of prompts under way for each volunteer. One keeps it busy.
const CHUNKS_FOR_EACH_VOLUNTEER: usize = 2;
/// Long, since a batch job with one key would rather wait than be refused.
const TURN_WAIT_MAX: Duration = Duration::from_secs(60);
/// So many of an answer's tokens are paid for ahead. With all of them, a chat that gives no
/// `max_tokens` would cost the whole context; with none, a burst of requests would be free.
const PREPAID_MAX: usize = 1024;
/// A rate may be spent this far ahead.
const MINUTE: Duration = Duration::from_secs(60);

/// What the pool has room for.
#[derive(Clone, Copy)]
pub(super) struct Room {
    pub sessions: usize,
    /// Those of all stages, in whole pipelines.
    pub volunteers: usize,
}

#[derive(Default)]
pub(super) struct Quotas {
    users: Mutex<Users>,
    freed: Notify,
}

#[derive(Default)]
struct Users {
    open: usize,
    running: usize,
    /// With when it was learned.
    room: Option<(Room, Instant)>,
    all: FxHashMap<UserId, User>,
}

struct User {
    open: usize,
    running: usize,
    /// Rows at the volunteers, of prompts that have no token yet.
    prefilling: usize,
    /// When the tokens spent so far will have been earned.
    paid_until: Instant,
    /// Held until a prompt is ready, so that a user's many requests wait behind each other only.
    turn: Arc<tokio::sync::Mutex<()>>,
}

/// One of a user's open requests, until this is dropped.
pub(super) struct Slot {
    quotas: Arc<Quotas>,
    pub user: UserId,
    /// 0 for no limit.
    tokens_per_min: u32,
    turn: Arc<tokio::sync::Mutex<()>>,
}

/// A request's share of the pool, until this is dropped. It counts as so many sessions.
pub(super) struct Share(pub Arc<Slot>, usize);

/// A prompt that has no token yet, until this is dropped.
pub(super) struct Prefill(Arc<Slot>, usize);

impl Quotas {
    pub(super) fn open(
        self: &Arc<Self>,
        user: UserId,
        tokens_per_min: u32,
        now: Instant,
    ) -> Result<Slot, Refusal> {
        let Users { open, all, .. } = &mut *self.users.lock();
        let free = SLOTS_MAX - *open;
        match all.get(&user).map_or(0, |it| it.open) {
            0 if free == 0 => return Err(InferError::Overloaded.into()),
            own if own >= free => {
                return Err(too_many(format!(
                    "you have {own} requests open; wait for some to end"
                ))
                .into());
            }
            _ => *open += 1,
        }
        if all.len() == all.capacity() {
            all.retain(|_, it| it.open > 0 || it.paid_until > now);
            all.reserve(all.len().max(1024));
        }
        let own = all.entry(user).or_insert_with(|| User {
            open: 0,
            running: 0,
            prefilling: 0,
            paid_until: now,
            turn: Arc::default(),
        });
        own.open += 1;
        Ok(Slot { quotas: self.clone(), user, tokens_per_min, turn: own.turn.clone() })
    }
}

impl Slot {
    /// Waits for the user's turn, and for a share of the pool.
    pub(super) async fn wait(
        self: &Arc<Self>,
        room: impl Fn() -> Room,
    ) -> Result<(OwnedMutexGuard<()>, Share), Refusal> {
        let admitted = timeout(TURN_WAIT_MAX, async {
            let turn = self.turn.clone().lock_owned().await;
            loop {
                let ended = self.quotas.freed.notified();
                if let Some(share) = self.take_share(&room, Instant::now()) {
                    return (turn, share);
                }
                ended.await;
            }
        });
        let late = |_| {
            too_many("your answers under way fill your share of the pool; ask for fewer at once")
        };
        Ok(admitted.await.map_err(late)?)
    }

    fn take_share(self: &Arc<Self>, look_up: impl Fn() -> Room, now: Instant) -> Option<Share> {
        let Users { running, room, all, .. } = &mut *self.quotas.users.lock();
        room.take_if(|(_, learned)| now > *learned + ROOM_LASTS);
        let (room, own) =
            (room.get_or_insert_with(|| (look_up(), now)).0, all.get_mut(&self.user)?);
        let free = room.sessions.saturating_sub(*running);
        let fits = own.running <= free.saturating_mul(SESSIONS_FOR_EACH_FREE)
            && own.prefilling
                <= room.volunteers * CHUNKS_FOR_EACH_VOLUNTEER * STEP_ROWS_MAX as usize;
        // With no room at all the pool is down, and the session will say so.
        (fits || room.sessions == 0).then(|| {
            (own.running, *running) = (own.running + 1, *running + 1);
            Share(self.clone(), 1)
        })
    }

    /// Counts a prompt of so many `rows`, of which each of the `stages` has a chunk at most.
    pub(super) fn prefill(self: &Arc<Self>, rows: usize, stages: usize) -> Prefill {
        let rows = rows.min(stages * STEP_ROWS_MAX as usize);
        self.with_user(|user| user.prefilling += rows);
        Prefill(self.clone(), rows)
    }

    /// Pays for a prompt and the start of its answer. Gives the number of tokens paid for.
    pub(super) fn prepay(
        &self,
        prompt: usize,
        max_tokens: usize,
        now: Instant,
    ) -> Result<usize, Refusal> {
        let tokens = prompt + max_tokens.min(PREPAID_MAX);
        let cost = self.cost(tokens);
        self.with_user(|user| {
            // What is too much for any one minute is taken from a user who owes nothing.
            let owed = user.paid_until.saturating_duration_since(now);
            let wait = (owed + cost.min(MINUTE)).saturating_sub(MINUTE);
            if self.tokens_per_min > 0 && !wait.is_zero() {
                let (rate, wait_s) = (self.tokens_per_min, wait.as_secs() + 1);
                let message =
                    format!("this key allows {rate} tokens a minute; try again in {wait_s} s");
                return Err(Refusal { retry_after: Some(wait), ..too_many(message).into() });
            }
            user.paid_until = now + owed + cost;
            Ok(tokens)
        })
    }

    /// Corrects a prepayment by what the session `used`.
    pub(super) fn settle(&self, prepaid: usize, used: usize, now: Instant) {
        let (due, back) = (used.saturating_sub(prepaid), prepaid.saturating_sub(used));
        let (due, back) = (self.cost(due), self.cost(back));
        self.with_user(|user| {
            let owed = user.paid_until.saturating_duration_since(now);
            user.paid_until = now + (owed + due).saturating_sub(back);
        });
    }

    fn cost(&self, tokens: usize) -> Duration {
        (MINUTE * tokens as u32).checked_div(self.tokens_per_min).unwrap_or_default()
    }

    fn with_user<T>(&self, change: impl FnOnce(&mut User) -> T) -> T {
        change(self.quotas.users.lock().all.get_mut(&self.user).expect("kept while it has a slot"))
    }
}

impl Share {
    /// Volunteers count their room in sessions of [`PLANNED_ROWS`], so a longer one takes several.
    pub(super) fn fit(&mut self, choices: usize, prompt: usize, max_tokens: usize) {
        let sessions = choices * (prompt + max_tokens).div_ceil(PLANNED_ROWS);
        let more = sessions.saturating_sub(self.1);
        self.0.with_user(|user| user.running += more);
        self.0.quotas.users.lock().running += more;
        self.1 += more;
    }
}

impl Drop for Prefill {
    fn drop(&mut self) {
        self.0.with_user(|user| user.prefilling -= self.1);
        self.0.quotas.freed.notify_waiters();
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.0.with_user(|user| user.running -= self.1);
        self.0.quotas.users.lock().running -= self.1;
        self.0.quotas.freed.notify_waiters();
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.with_user(|user| user.open -= 1);
        self.quotas.users.lock().open -= 1;
    }
}

#[cfg(test)]
mod tests {
    use std::iter::from_fn;

    use futures::FutureExt;

    use super::*;

    const ROOM: Room = Room { sessions: 100, volunteers: 16 };

    #[test]
    fn greedy_users_leave_slots_for_a_newcomer() {
        let (quotas, now) = (Arc::new(Quotas::default()), Instant::now());
        let grab = |user| from_fn(|| quotas.open(UserId(user), 0, now).ok()).collect::<Vec<_>>();
        let (first, second) = (grab(1), grab(2));
        assert_eq!((first.len(), second.len()), (SLOTS_MAX / 2, SLOTS_MAX / 4));
        assert_eq!(quotas.open(UserId(1), 0, now).err().unwrap().problem.status, 429);
        assert!(quotas.open(UserId(3), 0, now).is_ok());
        drop((first, second));
        assert_eq!(grab(2).len(), SLOTS_MAX / 2);
    }

    #[tokio::test]
    async fn a_user_who_fills_the_pool_waits_and_others_do_not() {
        let (quotas, now) = (Arc::new(Quotas::default()), Instant::now());
        let slot = |user| Arc::new(quotas.open(UserId(user), 0, now).unwrap());
        let grab = |user| from_fn(|| slot(user).take_share(|| ROOM, now)).collect::<Vec<_>>();
        let mut shares = grab(1);
        assert_eq!(shares.len(), 81);
        let greedy = slot(1);
        let mut waiting = Box::pin(greedy.wait(|| ROOM));
        assert!((&mut waiting).now_or_never().is_none());
        assert!(slot(2).wait(|| ROOM).await.is_ok());
        shares.pop();
        assert!(waiting.await.is_ok());
    }

    #[test]
    fn long_sessions_leave_rows_for_others_too() {
        let (quotas, now) = (Arc::new(Quotas::default()), Instant::now());
        let begin = |user| {
            let slot = Arc::new(quotas.open(UserId(user), 0, now).unwrap());
            let mut share = slot.take_share(|| ROOM, now)?;
            share.fit(1, 3_073, 1_000);
            Some(share)
        };
        let shares: Vec<_> = from_fn(|| begin(1)).collect();
        assert!(shares.len() * 4_096 < ROOM.sessions * PLANNED_ROWS && begin(2).is_some());
        drop(shares);
        assert_eq!(quotas.users.lock().running, 0);
    }

    #[test]
    fn a_long_answer_counts_for_all_its_rows() {
        let (quotas, now) = (Arc::new(Quotas::default()), Instant::now());
        let slot = Arc::new(quotas.open(UserId(1), 0, now).unwrap());
        let mut share = slot.take_share(|| ROOM, now).unwrap();
        share.fit(1, 100, 30_000);
        assert!(quotas.users.lock().running * PLANNED_ROWS >= 30_100);
    }

    #[test]
    fn long_prompts_wait_for_their_own_users_first_tokens() {
        let (quotas, now) = (Arc::new(Quotas::default()), Instant::now());
        let begin = |user| {
            let slot = Arc::new(quotas.open(UserId(user), 0, now).unwrap());
            slot.take_share(|| ROOM, now).map(|share| (slot.prefill(2000, 8), share))
        };
        let (mut prefills, _shares): (Vec<_>, Vec<_>) = from_fn(|| begin(1)).unzip();
        assert_eq!(prefills.len(), 5, "on two pipelines");
        assert!(begin(2).is_some());
        prefills.pop();
        assert!(begin(1).is_some());
    }

    #[test]
    fn a_flood_gets_a_minutes_tokens_and_then_the_rate_whatever_it_declares() {
        for (prompt, max_tokens, answer) in [(90, 10, 10), (1, 30_000, 5), (1, 30_000, 3_000)] {
            let (quotas, start, mut used) = (Arc::new(Quotas::default()), Instant::now(), 0);
            for now in (0..36_000).map(|tenths| start + Duration::from_millis(100 * tenths)) {
                let slot = quotas.open(UserId(1), 2_000, now).unwrap();
                if let Ok(prepaid) = slot.prepay(prompt, max_tokens, now) {
                    slot.settle(prepaid, prompt + answer, now);
                    used += prompt + answer;
                }
            }
            assert!((120_000..=125_000).contains(&used), "{used} tokens in an hour");
        }
    }
}
