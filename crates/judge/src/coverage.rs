//! The share of requests that the secret draw picks, derived from promise 2.
//!
//! From the first drawn hit on, every later hop of the volunteer is checked, for good. So a cheater
//! has one try, and is missed only if the draw passes over all its bad hops but the last
//! `HITS_NEEDED - 1`. Nothing here counts on injected canaries, or on hops that a look-back finds
//! from before the first hit.

use std::sync::LazyLock;

use crate::HITS_NEEDED;

/// Promise 2: flagged within this many requests.
pub(crate) const PROMISED_REQUESTS: u32 = 2000;
/// The requests in which the cheating is counted.
const WINDOW_REQUESTS: u32 = 1850;
/// The share of them that is beyond the bound.
const BAD_SHARE: f64 = 0.05;
/// The chance of a miss that each cheater may have.
const MISS_CHANCE: f64 = 1e-6;

/// How often an outage may erase a drawn hop before it is judged.
const ERASED_SHARE: f64 = 0.01;

/// The most unsettled trips through one volunteer, over all gateways.
pub const UNSETTLED_MAX: u32 = PROMISED_REQUESTS - WINDOW_REQUESTS;

/// The probability with which each request is drawn: the least that keeps promise 2.
pub fn coverage() -> f64 {
    static COVERAGE: LazyLock<f64> = LazyLock::new(|| {
        let (mut too_little, mut enough) = (0.0, 0.5);
        for _ in 0..30 {
            let middle = (too_little + enough) / 2.0;
            if miss_chance(middle) <= MISS_CHANCE {
                enough = middle;
            } else {
                too_little = middle;
            }
        }
        enough / (1.0 - ERASED_SHARE)
    });
    *COVERAGE
}

/// The bad hops with which a window starts the count, however they were placed.
fn enough_bad() -> u32 {
    (BAD_SHARE * f64::from(WINDOW_REQUESTS)).ceil() as u32
}

/// A bound on the chance of missing a cheater whose bad hops are each judged with probability
/// `judged`. It may toss a coin for each request of a window, and it may stop once it has enough.
fn miss_chance(judged: f64) -> f64 {
    let missed = |bad: u32| libm::pow(1.0 - judged, bad.saturating_sub(HITS_NEEDED - 1).into());
    let mut chance = libm::pow(1.0 - BAD_SHARE, WINDOW_REQUESTS.into());
    let mut sum = 0.0;
    for bad in 0..=WINDOW_REQUESTS {
        sum += chance * missed(bad.min(enough_bad()));
        let ways = f64::from(WINDOW_REQUESTS - bad) / f64::from(bad + 1);
        chance *= ways * BAD_SHARE / (1.0 - BAD_SHARE);
    }
    sum
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Follows a cheater request by request, with no formula. It tosses coins, and as soon as the
    /// bad hops that cannot convict it would make enough, it places those and has won.
    fn exact_miss_chance(judged: f64) -> f64 {
        let (needed, enough) = (HITS_NEEDED as usize, enough_bad() as usize);
        // By bad hops that were passed over, and then by hits.
        let mut chances = vec![vec![0.0; needed + 1]; enough];
        chances[0][0] = 1.0;
        for _ in 0..WINDOW_REQUESTS {
            for passed in (0..=enough - needed).rev() {
                for hits in (0..needed).rev() {
                    let bad = chances[passed][hits] * BAD_SHARE;
                    let hit = if hits == 0 { bad * judged } else { bad };
                    chances[passed][hits] -= bad;
                    chances[passed][hits + 1] += hit;
                    chances[passed + 1][hits] += bad - hit;
                }
            }
        }
        chances.iter().flat_map(|by_hits| &by_hits[..needed]).sum()
    }

    #[test]
    fn coverage_keeps_the_promise_and_no_less_would() {
        let judged = coverage() * (1.0 - ERASED_SHARE);
        assert!(exact_miss_chance(judged) <= MISS_CHANCE * (1.0 + 1e-9));
        assert!(exact_miss_chance(judged - 1e-5) > MISS_CHANCE);
    }
}
