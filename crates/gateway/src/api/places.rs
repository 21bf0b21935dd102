//! Counts what each user has open. No I/O.

use std::sync::Arc;

use hearthmesh_host::operator::UserId;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

/// Each of a user's places is a clone of the one that is kept here.
#[derive(Default)]
pub struct Places(Mutex<FxHashMap<UserId, Arc<()>>>);

/// It is free again when this is dropped.
pub struct Place {
    _count: Arc<()>,
}

impl Places {
    /// None if `user` already has the `most` that it may.
    pub fn take(&self, user: UserId, most: usize) -> Option<Place> {
        let mut users = self.0.lock();
        users.retain(|_, count| Arc::strong_count(count) > 1);
        let count = users.entry(user).or_default();
        (Arc::strong_count(count) <= most).then(|| Place { _count: count.clone() })
    }
}
