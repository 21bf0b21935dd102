//! A volunteer's own measure of whether it keeps up. Its word sets its [`Pace`](crate::pace::Pace).

use std::time::Duration;

use crate::Steps;

/// A step that has waited so long is about to be late: the stand-in's, and a session's.
const WAIT_MAX: [Duration; 2] = [Duration::from_millis(125), Duration::from_millis(1_500)];
/// Once paced, it no longer falls behind. After this long it finds out whether it still would.
const BEHIND_FOR: Duration = Duration::from_secs(30);

/// Times are on any clock that does not jump.
#[derive(Debug, Default)]
pub struct Backlog {
    /// When the oldest step came that is being computed.
    oldest: Option<Duration>,
    behind_until: Duration,
    /// The work since an attempt's first step last ended.
    worked: Duration,
    /// The recent mean of that.
    cost: Duration,
}

impl Backlog {
    /// Work begins on steps of which the oldest `came` then.
    pub fn handle_start(&mut self, came: Duration) {
        self.oldest = Some(came);
    }

    /// That work `took` so long. It `began_attempt` if one of the steps was a first.
    pub fn handle_end(&mut self, took: Duration, began_attempt: bool) {
        (self.oldest, self.worked) = (None, self.worked + took);
        if began_attempt {
            self.cost = (3 * self.cost + std::mem::take(&mut self.worked)) / 4;
        }
    }

    /// An attempt's first step has come. Gives what to tell its gateway, if anything: the cost of an
    /// attempt, in microseconds.
    pub fn handle_attempt(&mut self, now: Duration, steps: Steps) -> Option<u32> {
        let wait_max = WAIT_MAX[usize::from(steps == Steps::Many)];
        if self.oldest.is_some_and(|came| now > came + wait_max) {
            self.behind_until = now + BEHIND_FOR;
        }
        (now < self.behind_until).then(|| self.cost.min(BEHIND_FOR).as_micros() as u32)
    }
}
