//! How many sessions a pool keeps moving, once it has been given more than that.
//!
//! Caches say how many sessions fit, and nothing of how fast they run. In a pool that computes all that it can,
//! one more only slows the others. By Little's law, tokens take some time each if there are as many sessions as
//! get a token in that time.
//!
//! Invariants:
//! - There is no limit until most tokens have been slow for seconds. A stall and a few slow volunteers set none.
//! - A token is slow only beside what its own volunteers have been seen to do, so long links set none either.

use std::time::Duration;

use hearthmesh_protocol::VolunteerId;
use rustc_hash::FxHashMap;

/// A token may take so many times its route's quickest, by when larger batches gain little, and at least so long.
const ALLOWED_IN_QUICKEST: u32 = 8;
const ALLOWED_MIN: Duration = Duration::from_millis(500);
const PERIOD_MS: u64 = 1_000;
/// A period is busy if this share of its tokens took over half of what they may.
const SLOW_SHARE: f64 = 0.75;
/// So many of those in a row set a limit.
const BUSY_PERIODS: u32 = 3;
/// Each busy period moves the limit this share of the way to what it has shown, and any other raises it by as much.
const STEP: f64 = 0.25;
/// The limit goes so long after the last busy period.
const KEPT_MS: u64 = 10_000;
/// If as few as these are slow, the pool itself has become slower.
const SESSIONS_MIN: usize = 64;

#[derive(Debug, Default)]
pub(crate) struct Crowding {
    /// The quickest token of any route through each.
    quickest: FxHashMap<VolunteerId, Duration>,
    period: Period,
    busy_periods: u32,
    limit: Option<Limit>,
}

#[derive(Debug, Default)]
struct Period {
    began_ms: u64,
    tokens: u32,
    slow_tokens: u32,
    /// The sum of what they might have taken.
    allowed: Duration,
}

#[derive(Clone, Copy, Debug)]
struct Limit {
    sessions: f64,
    until_ms: u64,
}

impl Crowding {
    /// A token after the first `took` so long on `route`, among so many `sessions`.
    pub(crate) fn handle_token(
        &mut self,
        now_ms: u64,
        route: &[VolunteerId],
        took: Duration,
        sessions: usize,
    ) {
        if now_ms >= self.period.began_ms + PERIOD_MS {
            self.end_period(now_ms, sessions);
        }
        let mut allowed = ALLOWED_MIN;
        for id in route {
            let quickest = self.quickest.entry(*id).or_insert(took);
            *quickest = took.min(*quickest);
            allowed = allowed.max(ALLOWED_IN_QUICKEST * *quickest);
        }
        self.period.tokens += 1;
        self.period.slow_tokens += u32::from(took > allowed / 2);
        self.period.allowed += allowed;
    }

    /// None unless the pool has lately been given all that it can compute.
    pub(crate) fn sessions_max(&self, now_ms: u64) -> Option<usize> {
        let limit = self.limit.filter(|it| now_ms < it.until_ms)?;
        Some(SESSIONS_MIN.max(limit.sessions as usize))
    }

    fn end_period(&mut self, now_ms: u64, sessions: usize) {
        let next = Period { began_ms: now_ms, ..Period::default() };
        let Period { began_ms, tokens, slow_tokens, allowed } =
            std::mem::replace(&mut self.period, next);
        let carried = allowed.div_duration_f64(Duration::from_millis(now_ms - began_ms));
        let is_busy = f64::from(slow_tokens) > SLOW_SHARE * f64::from(tokens);
        self.busy_periods = if is_busy { self.busy_periods + 1 } else { 0 };
        self.limit.take_if(|it| now_ms >= it.until_ms);
        let until_ms = now_ms + KEPT_MS;
        match &mut self.limit {
            _ if self.busy_periods >= BUSY_PERIODS && sessions <= SESSIONS_MIN => {
                self.quickest.clear();
            }
            Some(limit) if is_busy => {
                limit.sessions += STEP * (carried - limit.sessions);
                limit.until_ms = until_ms;
            }
            Some(limit) => limit.sessions = carried.max((1.0 + STEP) * limit.sessions),
            None if self.busy_periods >= BUSY_PERIODS => {
                self.limit = Some(Limit { sessions: carried, until_ms });
            }
            None => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One pipeline, whose tokens take `trip_ms` until there are more than it computes.
    struct Pipeline {
        crowding: Crowding,
        now_ms: u64,
        trip_ms: u64,
        tokens_per_s: u64,
    }

    impl Pipeline {
        fn new(trip_ms: u64, tokens_per_s: u64) -> Self {
            let mut new = Self { crowding: Crowding::default(), now_ms: 0, trip_ms, tokens_per_s };
            new.run(1, 1);
            new
        }

        /// Runs as many of the `wanted` sessions as it admits, and gives its limit after so many `seconds`.
        fn run(&mut self, wanted: usize, seconds: u64) -> Option<usize> {
            let end_ms = self.now_ms + 1_000 * seconds;
            while self.now_ms < end_ms {
                let sessions =
                    self.crowding.sessions_max(self.now_ms).unwrap_or(wanted).min(wanted);
                let took_ms = self.trip_ms.max(1_000 * sessions as u64 / self.tokens_per_s);
                self.now_ms += took_ms;
                for _ in 0..sessions {
                    let took = Duration::from_millis(took_ms);
                    self.crowding.handle_token(self.now_ms, &[VolunteerId(0)], took, sessions);
                }
            }
            self.crowding.sessions_max(self.now_ms)
        }
    }

    #[test]
    fn the_limit_follows_what_the_pool_computes_and_goes_with_the_overload() {
        let mut pipeline = Pipeline::new(20, 1_000);
        assert_eq!(pipeline.run(200, 60), None);
        assert!((495..=505).contains(&pipeline.run(5_000, 60).unwrap()));
        pipeline.tokens_per_s = 800;
        assert!((395..=405).contains(&pipeline.run(5_000, 20).unwrap()));
        assert_eq!(pipeline.run(100, 12), None);
    }

    #[test]
    fn neither_long_links_nor_a_stall_set_a_limit() {
        let mut pipeline = Pipeline::new(900, 100_000);
        assert_eq!(pipeline.run(5_000, 60), None);
        for trip_ms in [8_000, 900, 900, 900] {
            pipeline.trip_ms = trip_ms;
            assert_eq!(pipeline.run(5_000, 1), None);
        }
    }

    #[test]
    fn a_pool_whose_links_have_become_long_is_not_held_to_few_sessions_for_good() {
        let mut pipeline = Pipeline::new(20, 100_000);
        pipeline.trip_ms = 2_000;
        assert_eq!(pipeline.run(5_000, 90), None);
    }
}
