//! What each user has open, where the newest pushes out the oldest. No I/O.

use std::collections::VecDeque;

use hearthmesh_host::operator::UserId;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot::{Receiver, Sender, channel};

/// Each user's, the oldest first.
#[derive(Default)]
pub struct Places(Mutex<FxHashMap<UserId, VecDeque<Sender<()>>>>);

/// Ends when it is pushed out. It is free again when this is dropped.
pub type Place = Receiver<()>;

impl Places {
    /// Takes the place of its oldest, if `user` already has the `most` that it may.
    pub fn take(&self, user: UserId, most: usize) -> Place {
        let (mut users, (held, place)) = (self.0.lock(), channel());
        users.retain(|_, places| {
            places.retain(|it| !it.is_closed());
            !places.is_empty()
        });
        let places = users.entry(user).or_default();
        places.push_back(held);
        places.drain(..places.len().saturating_sub(most));
        place
    }
}
