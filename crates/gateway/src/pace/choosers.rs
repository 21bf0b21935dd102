//! The users who may be [choosing](super::Place::note_choosing) their answers.
//!
//! Invariant: few notes go through all users. Every stream of the gateway waits for the lock that they are made under.

use std::{collections::HashMap, time::Duration};

use tokio::time::Instant;

/// Such a user is remembered this long, and for as long as it then has sessions.
const KEPT: Duration = Duration::from_secs(600);

pub(super) struct Choosers {
    /// When each was last noted.
    noted: HashMap<u64, Instant>,
    swept: Instant,
}

impl Default for Choosers {
    fn default() -> Self {
        Self { noted: HashMap::new(), swept: Instant::now() }
    }
}

impl Choosers {
    pub(super) fn note(&mut self, user: u64) {
        let now = Instant::now();
        if now >= self.swept + KEPT {
            self.noted.retain(|_, it| now < *it + KEPT);
            self.swept = now;
        }
        self.noted.insert(user, now);
    }

    pub(super) fn contains(&self, user: u64) -> bool {
        self.noted.get(&user).is_some_and(|it| it.elapsed() < KEPT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn each_user_is_kept_for_its_time_and_a_hang_up_seldom_goes_through_the_others() {
        let (mut choosers, mut sweeps) = (Choosers::default(), 0);
        for user in 0..3_000 {
            let before = choosers.noted.len();
            choosers.note(user);
            sweeps += usize::from(choosers.noted.len() <= before);
            assert!(choosers.contains(user.saturating_sub(599)));
            assert!(user < 600 || !choosers.contains(user - 600));
            assert!(choosers.noted.len() <= 1_200);
            tokio::time::advance(Duration::from_secs(1)).await;
        }
        assert!(sweeps <= 5, "{sweeps} sweeps");
    }
}
