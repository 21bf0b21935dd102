//! A scenario's time, which all processes of a pool share.
//!
//! On one machine they go by its steady clock. The date jumps when it is set, or when a virtual
//! machine wakes, and a cheater's diary would then disagree with the clients' record.

use std::time::{Duration, Instant, SystemTime};

use rustix::time::{ClockId, clock_gettime};

/// Counts seconds from the start of the traffic.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    zero: Instant,
    zero_unix_s: f64,
}

/// When a scenario's time began. As text, it is the one or two numbers with a space between.
#[derive(Clone, Copy, Debug)]
pub struct Zero {
    /// In seconds since 1970.
    pub unix_s: f64,
    /// By this machine's steady clock; none in a pool on several machines.
    steady_s: Option<f64>,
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

    /// When it read 0, for the other processes on this machine.
    pub fn zero(&self) -> Zero {
        Zero { unix_s: self.zero_unix_s, steady_s: Some(steady_s() - self.now_s()) }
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

impl Zero {
    /// None unless `text` starts with a number.
    pub fn parse(text: &str) -> Option<Self> {
        let mut numbers = text.split_whitespace().map_while(|word| word.parse().ok());
        Some(Self { unix_s: numbers.next()?, steady_s: numbers.next() })
    }

    /// The scenario's time.
    pub fn elapsed_s(&self) -> f64 {
        self.steady_s.map_or_else(|| unix_s() - self.unix_s, |zero_s| steady_s() - zero_s)
    }
}

impl std::fmt::Display for Zero {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}", self.unix_s)?;
        self.steady_s.map_or(Ok(()), |steady_s| write!(f, " {steady_s}"))
    }
}

fn steady_s() -> f64 {
    let now = clock_gettime(ClockId::Monotonic);
    now.tv_sec as f64 + now.tv_nsec as f64 / 1e9
}

/// Seconds since 1970.
pub fn unix_s() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_jump_of_the_date_does_not_move_the_scenarios_time() {
        let clock = Clock { zero_unix_s: unix_s() - 3600.0, ..Clock::start() };
        let here = Zero::parse(&clock.zero().to_string()).unwrap();
        assert!((0.0..60.0).contains(&here.elapsed_s()));
        let elsewhere = Zero::parse(&format!("{}\n", clock.zero_unix_s())).unwrap();
        assert!(elsewhere.elapsed_s() > 3500.0);
    }
}
