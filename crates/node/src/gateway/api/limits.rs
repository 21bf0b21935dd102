//! What one user may take of a gateway. No I/O.
//!
//! Invariant: a user who is within every limit and has no call in progress takes no memory for
//! long.

use std::{
    collections::hash_map::Entry,
    time::{Duration, Instant},
};

use axum::http::StatusCode;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::{
    http::Problem,
    operator::{Grant, UserId},
};

/// A token's rate may be spent this far ahead.
const BURST_S: u32 = 2;
/// A list scans the answer book.
pub const LISTS: Rate = Rate { every: Duration::from_secs(1), burst: 30 };
/// A full check costs about seven times what an answer does on average.
pub const FULL_CHECKS: Rate = Rate { every: Duration::from_secs(180), burst: 20 };

/// Of bodies that have begun to arrive.
const MAX_UPLOAD_BYTES: usize = 512 << 20;
const MAX_UPLOAD_BYTES_EACH: usize = MAX_UPLOAD_BYTES / 8;

#[derive(Default)]
pub struct Limits {
    pub requests: Pacer,
    pub lookups: Pacer,
    pub lists: Pacer,
    pub full_checks: Pacer,
    uploads: Mutex<Uploads>,
}

#[derive(Clone, Copy)]
pub struct Rate {
    pub every: Duration,
    pub burst: u32,
}

/// A token bucket for each user, kept as the time when it will be full again.
#[derive(Default)]
pub struct Pacer(Mutex<FxHashMap<UserId, Instant>>);

impl Pacer {
    pub fn allows(&self, user: UserId, rate: Rate, now: Instant) -> bool {
        let mut full_at = self.0.lock();
        if full_at.len() == full_at.capacity() {
            full_at.retain(|_, full_at| *full_at > now);
            // Room for as many again, so that sweeps stay rare.
            let kept = full_at.len();
            full_at.reserve(kept.max(1024));
        }
        let full_at = full_at.entry(user).or_insert(now);
        let after = (*full_at).max(now) + rate.every;
        let allowed = after <= now + rate.every * rate.burst;
        if allowed {
            *full_at = after;
        }
        allowed
    }

    /// Gives back a turn that came to nothing.
    pub fn refund(&self, user: UserId, rate: Rate) {
        self.0.lock().entry(user).and_modify(|full_at| *full_at -= rate.every);
    }

    /// Holds a caller to the rate in their token.
    pub fn pace(&self, grant: &Grant<'_>, user: UserId) -> Result<(), Problem> {
        let per_s = grant.requests_per_s;
        let Some(every) = Duration::from_secs(1).checked_div(per_s) else { return Ok(()) };
        let rate = Rate { every, burst: per_s.saturating_mul(BURST_S) };
        if self.allows(user, rate, Instant::now()) {
            return Ok(());
        }
        Err(too_many(format!("this token allows {per_s} requests a second; slow down")))
    }
}

pub fn too_many(message: impl std::fmt::Display) -> Problem {
    Problem::new(StatusCode::TOO_MANY_REQUESTS, message)
}

#[derive(Default)]
struct Uploads {
    bytes: usize,
    bytes_of: FxHashMap<UserId, usize>,
}

/// The memory that one arriving body holds, until this is dropped.
pub struct Upload<'a> {
    uploads: &'a Mutex<Uploads>,
    user: UserId,
    bytes: usize,
}

impl Limits {
    pub fn upload(&self, user: UserId) -> Upload<'_> {
        Upload { uploads: &self.uploads, user, bytes: 0 }
    }
}

impl Upload<'_> {
    pub fn grow(&mut self, bytes: usize) -> Result<(), Problem> {
        let mut uploads = self.uploads.lock();
        let own = uploads.bytes_of.get(&self.user).copied().unwrap_or_default();
        // One body is always let through, however large the pool's tensors are.
        if own - self.bytes > MAX_UPLOAD_BYTES_EACH {
            return Err(too_many(
                "too many of your requests are still arriving; send fewer at once",
            ));
        }
        if uploads.bytes - self.bytes > MAX_UPLOAD_BYTES {
            return Err(Problem::unavailable("the gateway is overloaded; try again shortly"));
        }
        uploads.bytes_of.insert(self.user, own + bytes);
        uploads.bytes += bytes;
        self.bytes += bytes;
        Ok(())
    }
}

impl Drop for Upload<'_> {
    fn drop(&mut self) {
        let mut uploads = self.uploads.lock();
        uploads.bytes -= self.bytes;
        if let Entry::Occupied(mut own) = uploads.bytes_of.entry(self.user) {
            *own.get_mut() -= self.bytes;
            if *own.get() == 0 {
                own.remove();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_gets_the_burst_and_then_the_rate_and_others_are_untouched() {
        let (pacer, start) = (Pacer::default(), Instant::now());
        let rate = Rate { every: Duration::from_millis(100), burst: 20 };
        let at = |ms| start + Duration::from_millis(ms);
        let passed = (0..=10_000).filter(|ms| pacer.allows(UserId(1), rate, at(*ms))).count();
        assert_eq!(passed, 20 + 100);
        assert!(pacer.allows(UserId(2), rate, at(10_000)));

        for user in 0..100_000 {
            assert!(pacer.allows(UserId(user), rate, at(20_000 + user)));
        }
        assert!(pacer.0.lock().len() < 5_000, "users who went quiet are forgotten");
    }

    #[test]
    fn stalled_uploads_shut_out_only_their_own_user_and_only_while_they_last() {
        let limits = Limits::default();
        let mut stalled = limits.upload(UserId(1));
        stalled.grow(MAX_UPLOAD_BYTES_EACH + 1).unwrap();
        assert_eq!(limits.upload(UserId(1)).grow(1).unwrap_err().status, 429);
        assert!(limits.upload(UserId(2)).grow(1).is_ok());
        drop(stalled);
        assert!(limits.upload(UserId(1)).grow(1).is_ok());
        assert!(limits.uploads.lock().bytes_of.is_empty());
    }
}
