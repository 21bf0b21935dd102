//! The prompts that have left for volunteers in an overload, and have to be back by some time. Their steps
//! take turns, so at slow volunteers all would be half done by then, unless the youngest gave way.
//!
//! Invariants:
//! - Only rows and times count here, which are the same for a canary.
//! - The oldest never gives way, nor does one that keeps its time, nor any while nothing comes back.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tokio::time::Instant;

/// A prompt's first steps say little, so it stays for at least this share of its time.
const TRIAL_SHARE: f64 = 0.25;
/// Of the rows that are likely to come back in time, this share is counted on.
const SURE_SHARE: f64 = 0.8;

#[derive(Default)]
pub(super) struct Crowd(Mutex<Rows>);

#[derive(Default)]
struct Rows {
    /// What each prompt lacks, oldest first.
    lacking: BTreeMap<u64, u32>,
    /// All that have ever come back.
    back: u64,
}

/// One of the crowd, until it is dropped.
pub(super) struct Prompt<'a> {
    crowd: &'a Crowd,
    number: u64,
    /// When it left, and how many of the crowd's rows were back by then.
    left: (Instant, u64),
    back: u32,
    pub(super) refused_at: Instant,
}

impl Crowd {
    pub(super) fn join(&self, rows: u32, refused_at: Instant) -> Prompt<'_> {
        let all = &mut *self.0.lock();
        let number = all.lacking.last_key_value().map_or(0, |(last, _)| last + 1);
        all.lacking.insert(number, rows);
        Prompt { crowd: self, number, left: (Instant::now(), all.back), back: 0, refused_at }
    }
}

impl Prompt<'_> {
    /// It is now `lacking` so many rows. Those that were kept from an earlier turn have not `come_back`.
    pub(super) fn note(&mut self, lacking: u32, come_back: bool) {
        let all = &mut *self.crowd.0.lock();
        let before = all.lacking.insert(self.number, lacking).filter(|_| come_back);
        let back = before.unwrap_or_default().saturating_sub(lacking);
        self.back += back;
        all.back += u64::from(back);
    }

    /// Whether it will be late as it goes, and would be even if all younger ones gave way.
    pub(super) fn gives_way(&self) -> bool {
        let (all, (left_at, back_then)) = (self.crowd.0.lock(), self.left);
        let used_s = left_at.elapsed().as_secs_f64();
        let left_s = (self.refused_at - Instant::now()).as_secs_f64();
        let is_late = |lacking: f64, back: f64| lacking * used_s > back * left_s;
        let (own, back) = (f64::from(all.lacking[&self.number]), (all.back - back_then) as f64);
        let older: f64 = all.lacking.range(..self.number).map(|(_, rows)| f64::from(*rows)).sum();
        used_s >= TRIAL_SHARE * (used_s + left_s)
            && older > 0.0
            && back > 0.0
            && is_late(own, self.back.into())
            && is_late(older + own, SURE_SHARE * back)
    }
}

impl Drop for Prompt<'_> {
    fn drop(&mut self) {
        self.crowd.0.lock().lacking.remove(&self.number);
    }
}

#[cfg(test)]
mod tests {
    use std::{collections::VecDeque, time::Duration};

    use tokio::time::sleep;

    use super::*;

    /// How many of so many `prompts` of 8 steps are back in 28 s, if their steps take turns after a pause.
    async fn served(prompts: usize, step_ms: u64, pause_s: u64) -> usize {
        let (crowd, refused_at) = (Crowd::default(), Instant::now() + Duration::from_secs(28));
        let mut out = VecDeque::from_iter((0..prompts).map(|_| (crowd.join(8, refused_at), 8)));
        let mut served = 0;
        sleep(Duration::from_secs(pause_s)).await;
        loop {
            out.retain(|(prompt, _)| !prompt.gives_way());
            sleep(Duration::from_millis(step_ms)).await;
            match out.pop_front().filter(|_| Instant::now() < refused_at) {
                None => return served,
                Some((mut prompt, lacking)) => {
                    prompt.note(lacking - 1, true);
                    if lacking == 1 { served += 1 } else { out.push_back((prompt, lacking - 1)) }
                }
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn over_half_as_many_are_served_as_the_volunteers_have_time_for() {
        for (prompts, step_ms) in [(16, 500), (8, 500), (100, 500), (120, 60), (16, 2_000)] {
            let served = served(prompts, step_ms, 0).await as u64;
            assert!(2 * served > 28_000 / (8 * step_ms), "{served} of {prompts}, {step_ms} ms");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn nobody_gives_way_in_a_crowd_that_has_time() {
        for (prompts, step_ms, pause_s) in [(5, 500, 0), (100, 25, 0), (16, 50, 5), (1, 500, 20)] {
            assert_eq!(served(prompts, step_ms, pause_s).await, prompts);
        }
    }
}
