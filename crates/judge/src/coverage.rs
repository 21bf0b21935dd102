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

/// The most unsettled trips through one volunteer, over all gateways.
pub const UNSETTLED_MAX: u32 = PROMISED_REQUESTS - WINDOW_REQUESTS;

/// The probability with which each request is drawn: the least that keeps promise 2.
pub fn coverage() -> f64 {
    static COVERAGE: LazyLock<f64> = LazyLock::new(|| {
        let (mut too_little, mut enough) = (0.0, 0.5);
        for _ in 0..30 {
            let middle = (too_little + enough) / 2.0;
            if miss_chances(middle).iter().all(|chance| *chance <= MISS_CHANCE) {
                enough = middle;
            } else {
                too_little = middle;
            }
        }
        enough
    });
    *COVERAGE
}

/// Bounds on the chance that a draw of `coverage` misses a cheater: one that places its bad hops as
/// it likes, and one that tosses a coin for each.
pub fn miss_chances(coverage: f64) -> [f64; 2] {
    let passed_over = 1.0 - coverage;
    let spare = f64::from(HITS_NEEDED - 1);
    let bad = (BAD_SHARE * f64::from(WINDOW_REQUESTS)).ceil();
    let placed = libm::pow(passed_over, bad - spare);
    let none_drawn = libm::pow(1.0 - BAD_SHARE * coverage, WINDOW_REQUESTS.into());
    [placed, none_drawn / libm::pow(passed_over, spare)]
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Follows a coin-tossing cheater request by request, with no formula.
    fn exact_miss_chance(coverage: f64) -> f64 {
        let mut with_hits = [1.0, 0.0, 0.0];
        assert_eq!(with_hits.len(), HITS_NEEDED as usize);
        for _ in 0..WINDOW_REQUESTS {
            let seen = [BAD_SHARE * coverage, BAD_SHARE, BAD_SHARE];
            let moved: Vec<f64> = with_hits.iter().zip(seen).map(|(p, seen)| p * seen).collect();
            for hits in 0..with_hits.len() {
                with_hits[hits] += hits.checked_sub(1).map_or(0.0, |h| moved[h]) - moved[hits];
            }
        }
        with_hits.iter().sum()
    }

    #[test]
    fn coverage_keeps_the_promise_and_no_less_would() {
        assert!(exact_miss_chance(coverage()) <= MISS_CHANCE * (1.0 + 1e-9));
        assert!(exact_miss_chance(coverage() - 1e-5) > MISS_CHANCE);
        assert!((0.152..0.153).contains(&coverage()), "{}", coverage());
    }
}
