//! How much work one user may have in the pool at once. The rest waits here, in a queue of that
//! user's own, and not at the volunteers, where everybody's requests would wait behind it.
//!
//! Invariant: a user with no request under way takes no memory.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::timeout,
};

use super::InferError;
use crate::operator::UserId;

/// Work is counted in small requests, and the largest is this many.
const LARGEST: usize = 16;
/// Enough for one user to keep a pipeline busy over long links.
const WINDOW_PER_PIPELINE: usize = 64;
const WINDOW_MIN: usize = 2 * WINDOW_PER_PIPELINE;
/// Half of what a gateway takes on at the least.
const WINDOW_MAX: usize = 1_024;
/// Room for a stall of a few seconds.
const WAITING_MAX: usize = 2_048;
const WAIT_MAX: Duration = Duration::from_secs(6);

#[derive(Default)]
pub struct Windows(Mutex<FxHashMap<UserId, Window>>);

struct Window {
    size: usize,
    free: Arc<Semaphore>,
    /// By requests under way, and by those that wait.
    claimed: usize,
}

/// A request's part of its user's window, until this is dropped.
pub struct Claim<'a> {
    windows: &'a Windows,
    user: UserId,
    work: usize,
    granted: Option<OwnedSemaphorePermit>,
}

impl Windows {
    /// Waits for room for a request that is `share` as large as the largest.
    pub async fn claim(
        &self,
        user: UserId,
        share: f64,
        pipelines: usize,
    ) -> Result<Claim<'_>, InferError> {
        let work = ((share * LARGEST as f64) as usize).clamp(1, LARGEST);
        let size = (pipelines * WINDOW_PER_PIPELINE).clamp(WINDOW_MIN, WINDOW_MAX);
        let free = {
            let mut windows = self.0.lock();
            let new = || Window { size, free: Arc::new(Semaphore::new(size)), claimed: 0 };
            let window = windows.entry(user).or_insert_with(new);
            if window.claimed + work > window.size + WAITING_MAX {
                return Err(InferError::Overloaded);
            }
            // A busy user's window may be older than much of the pool.
            window.free.add_permits(size.saturating_sub(window.size));
            window.size = window.size.max(size);
            window.claimed += work;
            window.free.clone()
        };
        let mut claim = Claim { windows: self, user, work, granted: None };
        let granted = timeout(WAIT_MAX, free.acquire_many_owned(work as u32)).await;
        claim.granted = Some(granted.ok().and_then(Result::ok).ok_or(InferError::Overloaded)?);
        Ok(claim)
    }
}

impl Drop for Claim<'_> {
    fn drop(&mut self) {
        let mut windows = self.windows.0.lock();
        let Some(window) = windows.get_mut(&self.user) else { return };
        window.claimed -= self.work;
        if window.claimed == 0 {
            windows.remove(&self.user);
        }
    }
}
