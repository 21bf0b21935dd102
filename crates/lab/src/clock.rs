//! A scenario's time, which all processes of a pool share through the system's clock.

use std::time::{Duration, Instant, SystemTime};

/// Counts seconds from the start of the traffic.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    zero: Instant,
    zero_unix_s: f64,
}

impl Clock {
    /// A clock that reads 0 now.
    pub fn start() -> Self {
        Self { zero: Instant::now(), zero_unix_s: unix_s() }
    }

    /// A clock that will read 0 at `zero_unix_s`. None if that is past.
    pub fn starting_at(zero_unix_s: f64) -> Option<Self> {
        let wait = Duration::try_from_secs_f64(zero_unix_s - unix_s()).ok()?;
        Some(Self { zero: Instant::now().checked_add(wait)?, zero_unix_s })
    }

    /// What it reads.
    pub fn now_s(&self) -> f64 {
        self.zero.elapsed().as_secs_f64()
    }

    /// When it read 0, by the system's clock.
    pub fn zero_unix_s(&self) -> f64 {
        self.zero_unix_s
    }

    /// The moment at which it reads `at_s`, or 0 if that is negative.
    pub fn instant(&self, at_s: f64) -> Instant {
        self.zero + Duration::from_secs_f64(at_s.max(0.0))
    }

    /// Waits until it reads `at_s`.
    pub async fn reach(&self, at_s: f64) {
        tokio::time::sleep_until(self.instant(at_s).into()).await;
    }
}

/// Seconds since 1970.
pub fn unix_s() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64()
}
