//! Has each user's calls of one kind run one at a time, with no hold on that user's other requests.

use std::{collections::HashMap, sync::Arc, time::Duration};

use hearthmesh_dispatch::limits::OWN_WAIT_MAX_MS;
use hearthmesh_host::{http::Problem, operator::UserId};
use parking_lot::Mutex;
use tokio::{
    sync::{Mutex as Line, OwnedMutexGuard},
    time::timeout,
};

const WAIT_MAX: Duration = Duration::from_millis(OWN_WAIT_MAX_MS);

/// The users who have such a call under way.
#[derive(Default)]
pub(super) struct OneByOne(Mutex<HashMap<UserId, Arc<Line<()>>>>);

impl OneByOne {
    /// Waits for the earlier `calls` of this `user`.
    pub async fn enter(&self, user: UserId, calls: &str) -> Result<OwnedMutexGuard<()>, Problem> {
        let line = {
            let mut lines = self.0.lock();
            lines.retain(|_, it| Arc::strong_count(it) > 1);
            lines.entry(user).or_default().clone()
        };
        let first = timeout(WAIT_MAX, line.lock_owned()).await;
        first.map_err(|_| Problem::unavailable(format!("your earlier {calls} are still under way")))
    }
}
