//! The open connections, and which to close when there are too many.
//!
//! Invariants:
//! - At most [`CONNECTIONS_MAX`] are open.
//! - Room is made at the cost of whoever holds the most: one user, or all clients with no token
//!   together. So neither can close the connections of a user who has few.
//! - A connection whose request waits for the pool goes last: closing those would waste all work
//!   under an overload.

use std::sync::Arc;

use hearthmesh_transport::Task;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use crate::operator::UserId;

pub(super) const CONNECTIONS_MAX: usize = 8192;
/// Room is made for this many at once, so that one sort pays for many arrivals.
const THINNED: usize = CONNECTIONS_MAX / 16;
/// A user's connection has no token until its first request is read, so this many of those count as one.
const STRANGERS_SPARED: usize = CONNECTIONS_MAX / 8;

/// What a connection is up to.
#[derive(Clone, Copy)]
pub(super) struct Activity {
    /// Whose token its last request had.
    pub(super) user: Option<UserId>,
    pub(super) waits_for_pool: bool,
    /// When it last began a request, or ended such a wait.
    pub(super) at: Instant,
}

#[derive(Default)]
pub(super) struct Crowd(Vec<(Arc<Mutex<Activity>>, Task<()>)>);

impl Crowd {
    pub(super) fn admit(&mut self, activity: Arc<Mutex<Activity>>, task: Task<()>) {
        if self.0.len() >= CONNECTIONS_MAX {
            self.keep(|_| CONNECTIONS_MAX - THINNED);
        }
        self.0.push((activity, task));
    }

    /// For when the process is out of descriptors before the crowd is full.
    pub(super) fn thin(&mut self) {
        self.keep(|open| open - open / 16);
    }

    fn keep(&mut self, how_many: impl FnOnce(usize) -> usize) {
        self.0.retain(|(_, task)| !task.is_finished());
        let how_many = how_many(self.0.len());
        if self.0.len() <= how_many {
            return;
        }
        self.0.sort_by_cached_key(|(activity, _)| std::cmp::Reverse(activity.lock().at));
        let mut held = FxHashMap::<_, usize>::default();
        let mut rank = |Activity { user, waits_for_pool, .. }| {
            let count = held.entry(user).or_default();
            *count += 1;
            let spared = if user.is_none() { STRANGERS_SPARED } else { 1 };
            (!waits_for_pool, count.saturating_sub(spared))
        };
        let mut ranked: Vec<_> =
            self.0.drain(..).map(|it| (rank(*it.0.clone().lock()), it)).collect();
        // Stable, so that among equals the idlest goes.
        ranked.sort_by_key(|(rank, _)| *rank);
        self.0.extend(ranked.into_iter().take(how_many).map(|(_, connection)| connection));
    }
}
