//! Finds out whether slow tokens come of a crowd, by letting some more sessions in.
//!
//! Nothing else tells: where each user has one session, or answers are long, a limit takes none away.
//!
//! Invariant: a pool that more sessions do slow is tried ever more seldom.

use std::time::Duration;

/// Tokens are steady while their mean time stays within this factor of what it was.
const STEADY: f64 = 1.2;
/// So many steady periods in a row begin a trial, and then so many with more sessions end it.
const PERIODS: [u32; 2] = [4, 3];
/// A trial makes room for so many times the sessions. One user alone gets four fifths of that.
const ROOM: f64 = 2.0;
/// So many times the sessions tell whether they slow the tokens, and so many are more at all.
const GROWN: [f64; 2] = [1.55, 1.1];
/// The rest after a trial that has slowed the tokens, in which its sessions have to end, and how often that doubles.
const REST_MS: u64 = 300_000;
const DOUBLINGS_MAX: u32 = 3;
/// If it had few more sessions, links may have grown longer meanwhile. In an overload enough are waiting after this.
const SHORT_REST_MS: u64 = 10_000;

#[derive(Debug, Default)]
pub(super) struct Trial {
    /// What a token took when they last became steady, or when it began.
    took: Duration,
    /// The periods in a row that count towards its beginning, or its end.
    periods: u32,
    /// While it is under way: the sessions that there were before.
    began_with: Option<usize>,
    failures: u32,
    rests_until_ms: u64,
}

impl Trial {
    /// How many sessions it has room for. Zero unless it is under way.
    pub(super) fn sessions(&self) -> usize {
        self.began_with.map_or(0, |sessions| (ROOM * sessions as f64) as usize)
    }

    /// In a period with so many `sessions`, the mean token `took` so long. Gives whether it is now shown that
    /// their number is not the cause.
    pub(super) fn handle_period(&mut self, now_ms: u64, sessions: usize, took: Duration) -> bool {
        let [is_telling, has_grown] = GROWN
            .map(|times| self.began_with.is_some_and(|it| sessions as f64 >= times * it as f64));
        if !(self.took.div_f64(STEADY)..=self.took.mul_f64(STEADY)).contains(&took) {
            if is_telling && took > self.took {
                self.rests_until_ms = now_ms + (REST_MS << self.failures.min(DOUBLINGS_MAX));
                self.failures += 1;
            } else if has_grown {
                self.rests_until_ms = now_ms + SHORT_REST_MS;
            }
            (self.took, self.periods, self.began_with) = (took, 1, None);
        } else if self.began_with.is_some() {
            self.periods = if is_telling { self.periods + 1 } else { 0 };
        } else if self.periods + 1 >= PERIODS[0] && now_ms >= self.rests_until_ms {
            (self.took, self.periods, self.began_with) = (took, 0, Some(sessions));
        } else {
            self.periods += 1;
        }
        self.began_with.is_some() && self.periods >= PERIODS[1]
    }
}
