//! What a user may spend in a given time, such as tokens a minute.
//!
//! Invariant: a user who owes nothing takes no memory for long.

use std::time::Duration;

use hearthmesh_host::{
    http::Problem,
    operator::{Grant, UserId},
};
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use super::Admission;

/// What is counted at a rate.
#[derive(Clone, Copy)]
pub enum Meter {
    Requests,
    Lookups,
    Lists,
    FullChecks,
    FurtherRoutes,
    Tokens,
}

/// One unit is earned `every` so often, and a `burst` of them may be spent ahead.
#[derive(Clone, Copy)]
pub struct Rate {
    meter: Meter,
    pub every: Duration,
    pub burst: u32,
}

/// A list scans the answer book.
pub const LISTS: Rate = Rate { meter: Meter::Lists, every: Duration::from_secs(1), burst: 30 };
/// A full check costs about seven times what an answer does on average.
pub const FULL_CHECKS: Rate =
    Rate { meter: Meter::FullChecks, every: Duration::from_secs(180), burst: 20 };

impl Rate {
    /// So many in each `period_s`, all of which may be spent at once. 0 is no limit.
    pub fn of(meter: Meter, burst: u32, period_s: u64) -> Self {
        Self {
            meter,
            every: Duration::from_secs(period_s).checked_div(burst).unwrap_or_default(),
            burst,
        }
    }

    /// Two seconds' worth may come at once.
    fn of_calls(meter: Meter, per_s: u32) -> Self {
        Self::of(meter, per_s.saturating_mul(2), 2)
    }

    pub(super) fn of_tokens(per_min: u32) -> Self {
        Self::of(Meter::Tokens, per_min, 60)
    }
}

/// What is left of a [`Rate`] just now.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Allowance {
    pub limit: u32,
    pub remaining: u32,
    /// When it will be at its limit again, if nothing is spent.
    pub full_in: Duration,
}

/// For each user and meter, when what was spent will have been earned.
#[derive(Default)]
pub(super) struct Debts(FxHashMap<UserId, PaidUntil>);

type PaidUntil = [Option<Instant>; Meter::Tokens as usize + 1];

impl Debts {
    fn of(&mut self, user: UserId) -> &mut PaidUntil {
        if self.0.len() == self.0.capacity() {
            let now = Some(Instant::now());
            self.0.retain(|_, it| it.iter().any(|until| *until > now));
            // Room for as many again, so that sweeps stay rare.
            self.0.reserve(self.0.len().max(1024));
        }
        self.0.entry(user).or_default()
    }
}

impl Admission {
    /// What is left of a user's requests and tokens, where `grant` limits those.
    pub fn allowances(&self, grant: &Grant<'_>) -> [Option<Allowance>; 2] {
        let tokens_per_min = if self.has_sessions { grant.tokens_per_min } else { 0 };
        let rates = [
            Rate::of_calls(Meter::Requests, grant.requests_per_s),
            Rate::of_tokens(tokens_per_min),
        ];
        let (user, now) = (grant.user_id(), Instant::now());
        let paid_until = self.debts.lock().0.get(&user).copied().unwrap_or_default();
        rates.map(|Rate { meter, every, burst }| {
            let full_in = paid_until[meter as usize].map_or(Duration::ZERO, |until| until - now);
            let owed = (!every.is_zero()).then(|| full_in.as_nanos().div_ceil(every.as_nanos()))?;
            let remaining = burst.saturating_sub(owed.try_into().unwrap_or(u32::MAX));
            Some(Allowance { limit: burst, remaining, full_in })
        })
    }

    /// Spends `count` units, or says how long the user has to wait for them. More than a burst is
    /// taken from a user who owes nothing.
    pub fn spend(&self, user: UserId, rate: Rate, count: usize) -> Result<(), Duration> {
        self.change_debt(user, rate, |owed| {
            let (cost, burst) = (rate.every * count as u32, rate.every * rate.burst);
            let wait = (owed + cost.min(burst)).saturating_sub(burst);
            if wait.is_zero() { Ok(owed + cost) } else { Err(wait) }
        })
    }

    /// Corrects what was `spent` ahead to what was `used`.
    pub fn correct(&self, user: UserId, rate: Rate, spent: usize, used: usize) {
        let [spent, used] = [spent, used].map(|count| rate.every * count as u32);
        _ = self.change_debt(user, rate, |owed| Ok((owed + used).saturating_sub(spent)));
    }

    /// Holds a user to the `per_s` calls in their token.
    pub fn pace(&self, meter: Meter, user: UserId, per_s: u32) -> Result<(), Problem> {
        self.spend(user, Rate::of_calls(meter, per_s), 1).map_err(|_| {
            Problem::too_many(format!("this token allows {per_s} requests a second; slow down"))
        })
    }

    fn change_debt(
        &self,
        user: UserId,
        rate: Rate,
        change: impl FnOnce(Duration) -> Result<Duration, Duration>,
    ) -> Result<(), Duration> {
        if !rate.every.is_zero() {
            let (mut debts, now) = (self.debts.lock(), Instant::now());
            let until = &mut debts.of(user)[rate.meter as usize];
            *until = Some(now + change(until.map_or(Duration::ZERO, |until| until - now))?);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::iter::from_fn;

    use tokio::time::advance;

    use super::*;
    use crate::api::admission::tests::{admission, open};

    #[tokio::test(start_paused = true)]
    async fn a_flood_gets_the_burst_and_then_the_rate_and_others_are_untouched() {
        let (admission, mut passed) = (admission(), 0);
        for _ in 0..=10_000 {
            passed += usize::from(admission.pace(Meter::Requests, UserId(1), 10).is_ok());
            advance(Duration::from_millis(1)).await;
        }
        assert_eq!(passed, 20 + 100);
        assert!(admission.pace(Meter::Requests, UserId(2), 10).is_ok());

        advance(Duration::from_secs(10)).await;
        for user in 0..100_000 {
            assert!(admission.pace(Meter::Requests, UserId(user), 10).is_ok());
            advance(Duration::from_millis(1)).await;
        }
        assert!(admission.debts.lock().0.len() < 5_000, "users who went quiet are forgotten");
    }

    #[tokio::test(start_paused = true)]
    async fn allowances_tell_just_how_much_would_pass_and_when_all_is_back() {
        let grant = Grant { requests_per_s: 5, tokens_per_min: 600, ..Grant::unlimited("ada", 1) };
        let admission = admission();
        admission.open(&grant).unwrap().prepay(100).unwrap();
        let [requests, tokens] = admission.allowances(&grant).map(Option::unwrap);
        assert_eq!(
            tokens,
            Allowance { limit: 600, remaining: 500, full_in: Duration::from_secs(10) }
        );
        assert_eq!((requests.limit, requests.remaining), (10, 9));
        assert_eq!(from_fn(|| admission.open(&grant).ok()).count(), 9);
        advance(tokens.full_in).await;
        assert_eq!(admission.allowances(&grant).map(|it| it.unwrap().remaining), [10, 600]);
        assert_eq!(admission.allowances(&Grant::unlimited("ada", 2)), [None; 2]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_gets_a_minutes_tokens_and_then_the_rate_whatever_it_declares() {
        for (prompt, ahead, answer) in [(90, 10, 10), (1, 1_024, 5), (1, 1_024, 3_000)] {
            let (admission, mut used) = (admission(), 0);
            for _ in 0..36_000 {
                let slot = open(&admission, 1, 2_000).unwrap();
                if slot.prepay(prompt + ahead).is_ok() {
                    slot.settle(prompt + ahead, prompt + answer);
                    used += prompt + answer;
                }
                advance(Duration::from_millis(100)).await;
            }
            assert!((120_000..=125_000).contains(&used), "{used} tokens in an hour");
        }
    }
}
