//! How many sessions a pool keeps moving, once it has been given more than that.
//!
//! Caches say how many sessions fit, and nothing of how fast they run. In a pool that computes all that it can,
//! one more only slows the others. By Little's law, tokens take some time each if there are as many sessions as
//! get a token in that time.
//!
//! Invariants:
//! - There is no limit until most tokens have been slow for seconds. A stall and a few slow volunteers set none.
//! - A token is slow only beside what its own volunteers have been seen to do, so long links set none either.
//! - Links that have become long since look like a crowd. So a limit is put on [`Trial`], and goes unless
//!   further sessions slow the tokens.

mod trial;

use std::time::Duration;

use hearthmesh_protocol::VolunteerId;
use rustc_hash::FxHashMap;

use self::trial::{Level, Trial};

/// A token may take so many times its route's quickest, by when larger batches gain little, and at least so long.
const ALLOWED_IN_QUICKEST: u32 = 8;
const ALLOWED_MIN: Duration = Duration::from_millis(500);
/// After a trial, it may take so many times the most that it took under the limit. That is less, since a trial can err.
const ALLOWED_IN_TRIED: u32 = 3;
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
/// Users' first sessions may come to so many times what the pool carries, or those who were there first would shut
/// the others out for as long as their answers take.
const FIRST_SESSIONS_IN_CARRIED: usize = 8;

/// How many sessions a crowded pool is to have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Carried {
    /// Users share so many.
    pub shared: usize,
    /// One who has none still gets one, until there are so many.
    pub most: usize,
}

#[derive(Debug, Default)]
pub(crate) struct Crowding {
    /// The quickest token of any route through each.
    quickest: FxHashMap<VolunteerId, Duration>,
    period: Period,
    busy_periods: u32,
    limit: Option<Limit>,
    trial: Trial,
    /// The longest mean time of a token in any period of that limit.
    slowest: Duration,
}

#[derive(Debug, Default)]
struct Period {
    began_ms: u64,
    tokens: u32,
    slow_tokens: u32,
    /// The sums of what they took, and of what they might have.
    took: Duration,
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
        self.period.took += took;
        self.period.allowed += allowed;
    }

    /// None unless the pool has lately been given all that it can compute.
    pub(crate) fn sessions_max(&self, now_ms: u64) -> Option<Carried> {
        let limit = self.limit.filter(|it| now_ms < it.until_ms)?;
        let (carried, tried) = (SESSIONS_MIN.max(limit.sessions as usize), self.trial.sessions());
        let most = tried.max(FIRST_SESSIONS_IN_CARRIED.saturating_mul(carried));
        Some(Carried { shared: tried.max(carried), most })
    }

    fn end_period(&mut self, now_ms: u64, sessions: usize) {
        let next = Period { began_ms: now_ms, ..Period::default() };
        let Period { began_ms, tokens, slow_tokens, took, allowed } =
            std::mem::replace(&mut self.period, next);
        let carried = allowed.div_duration_f64(Duration::from_millis(now_ms - began_ms));
        let is_busy = f64::from(slow_tokens) > SLOW_SHARE * f64::from(tokens);
        self.busy_periods = if is_busy { self.busy_periods + 1 } else { 0 };
        self.limit.take_if(|it| now_ms >= it.until_ms);
        let took = took / tokens.max(1);
        let level = Level { sessions: sessions as f64, took };
        let is_slow_anyway = self.trial.handle_period(now_ms, level);
        if self.limit.is_none() {
            (self.trial, self.slowest) = Default::default();
        }
        self.slowest = took.max(self.slowest);
        let until_ms = now_ms + KEPT_MS;
        match &mut self.limit {
            _ if self.busy_periods >= BUSY_PERIODS && sessions <= SESSIONS_MIN => {
                self.quickest.clear();
            }
            _ if is_slow_anyway => {
                let least = self.slowest * ALLOWED_IN_TRIED / ALLOWED_IN_QUICKEST;
                self.quickest.values_mut().for_each(|it| *it = least.max(*it));
                (self.limit, self.busy_periods, self.trial) = Default::default();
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
mod tests;
