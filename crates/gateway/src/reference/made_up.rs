//! Answers that nobody asked for. They show how late a displaced one would be, in a pool that has few canaries.
//!
//! Invariant: when one begins depends on sessions and the clock, and on no coin.

use std::{sync::Arc, time::Duration};

use hearthmesh_dispatch::floor::{Costs, Schedule, Terms};
use tokio::time::{Instant, sleep_until};

use super::{Reference, Seat};

/// Stands for their user.
const NOBODY: u64 = u64::MAX;
const PROMPT: [u32; 8] = [0; 8];
const TOKENS: usize = 2;
/// They come at most so often, and take at most one part in so many of the auditors' time.
const EVERY: Duration = Duration::from_secs(1);
const AUDITORS_PART: f64 = 50.0;
/// So many more follow the last session, so that the next one does not meet the floor of a busy moment.
const AFTERWARDS: usize = 3;
/// Tokens that take less than this say little of an auditor's speed.
const NOISE_S: f64 = 0.002;

impl Reference {
    /// For ever. An idle gateway sends none.
    pub(super) async fn keep_making_up(self: &Arc<Self>) {
        let (mut due, mut left, mut sessions) = (Instant::now(), AFTERWARDS, 0);
        loop {
            let (begun, is_idle) = self.floors.prompts.lock().activity();
            if std::mem::replace(&mut sessions, begun) != begun || !is_idle {
                left = AFTERWARDS;
            }
            let mut every = EVERY;
            if let Some(costs) = self.costs().filter(|_| left > 0) {
                left -= 1;
                self.make_up(costs).await;
                let work = (1 + TOKENS) as f64 * costs.step(0..PROMPT.len()).work;
                let share = AUDITORS_PART * self.gateways_per_auditor();
                every = every.max(Duration::from_secs_f64(share * work));
            }
            while due <= Instant::now() {
                due += every;
            }
            sleep_until(due).await;
        }
    }

    /// Has one computed, and tells the floor of it unless its auditor fails.
    pub(super) async fn make_up(self: &Arc<Self>, costs: Costs) -> Option<()> {
        let (floors, multiples) = (&self.floors, self.floors.terms.load().multiples.clone());
        // No token of it is picked.
        let terms = Terms { costs: Costs { head: 0.0, ..costs }, multiples };
        let schedule = Schedule::new(floors.now_s(), &terms, NOBODY, (0..PROMPT.len(), 0.0));
        let mut seat = Seat::new(self, schedule.clone(), 0, None);
        seat.begin(&PROMPT, 0, false).await?;
        let first_s = floors.now_s();
        // These are due at once, so they show the auditor's speed and not its queue.
        for _ in 0..TOKENS {
            seat.step(0, Some(first_s)).await?;
        }
        let (last_s, mut tokens) = (floors.now_s(), terms.costs.tokens(PROMPT.len(), TOKENS));
        tokens.work += NOISE_S;
        let need = schedule.need(&terms, 0, first_s).max(schedule.need(&terms, TOKENS, last_s));
        floors.steering.lock().handle_made_up(need, tokens.multiple_in(last_s - first_s));
        Some(())
    }
}
