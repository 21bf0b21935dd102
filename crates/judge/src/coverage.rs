//! The share of requests that the secret draw picks, derived from promise 2.
//!
//! From a drawn hit on, every hop of the volunteer is checked, until well past the end of any window
//! that has begun. So a cheater is missed only if the draw passes over all its bad hops but the last
//! few, too few to convict. When its quarantine ends it has another try, so each hit raises the share
//! of its hops that are drawn. Nothing here counts on injected canaries, or on hops that a look-back
//! finds from before the first hit.

use crate::{Budget, budget::weight};

/// Promise 2: flagged within this many requests.
pub(crate) const PROMISED_REQUESTS: u32 = 2000;
/// The requests in which the cheating is counted.
const WINDOW_REQUESTS: u32 = 1850;
/// The share of them that is beyond the bound.
const BAD_SHARE: f64 = 0.05;
/// The chance of a miss that each cheater may have.
const MISS_CHANCE: f64 = 1e-6;
/// The share of that which is kept for all its tries after the first.
const LATER_TRIES_SHARE: f64 = 0.01;

/// How often an outage may erase a drawn hop before it is judged.
const ERASED_SHARE: f64 = 0.01;

/// The most unsettled attempts through one volunteer, over all gateways.
pub const UNSETTLED_MAX: u32 = PROMISED_REQUESTS - WINDOW_REQUESTS;

/// The probability with which a hop is drawn, if its volunteer has had so many `hits`: the least that
/// keeps promise 2. Takes some tens of microseconds.
pub fn coverage(budget: &Budget, hits: u32) -> f64 {
    let (allowed, needed) = (allowed_miss_chance(hits), bad_hops_needed(budget));
    let (mut too_little, mut enough) = (0.0, 1.0);
    for _ in 0..30 {
        let middle = (too_little + enough) / 2.0;
        if miss_chance(middle, needed) <= allowed {
            enough = middle;
        } else {
            too_little = middle;
        }
    }
    (enough / (1.0 - ERASED_SHARE)).min(1.0)
}

/// So many bad hops, from a drawn one on, convict.
fn bad_hops_needed(budget: &Budget) -> u32 {
    budget.hits_needed() + budget.echoes
}

fn allowed_miss_chance(hits: u32) -> f64 {
    MISS_CHANCE
        * if hits == 0 { 1.0 - LATER_TRIES_SHARE } else { LATER_TRIES_SHARE * weight(hits.into()) }
}

/// The bad hops with which a window starts the count, however they were placed.
fn enough_bad() -> u32 {
    (BAD_SHARE * f64::from(WINDOW_REQUESTS)).ceil() as u32
}

/// A bound on the chance of missing a cheater whose bad hops are each judged with probability
/// `judged`. It may toss a coin for each request of a window, and it may stop once it has enough.
fn miss_chance(judged: f64, hits_needed: u32) -> f64 {
    let missed = |bad: u32| libm::pow(1.0 - judged, bad.saturating_sub(hits_needed - 1).into());
    let mut chance = libm::pow(1.0 - BAD_SHARE, WINDOW_REQUESTS.into());
    let (mut sum, mut chance_of_enough) = (0.0, 1.0);
    for bad in 0..enough_bad() {
        sum += chance * missed(bad);
        chance_of_enough -= chance;
        let ways = f64::from(WINDOW_REQUESTS - bad) / f64::from(bad + 1);
        chance *= ways * BAD_SHARE / (1.0 - BAD_SHARE);
    }
    sum + chance_of_enough * missed(enough_bad())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Follows a cheater request by request, with no formula. It tosses coins, and as soon as the
    /// bad hops that cannot convict it would make enough, it places those and has won.
    fn exact_miss_chance(judged: f64, budget: &Budget) -> f64 {
        let (needed, enough) = (bad_hops_needed(budget) as usize, enough_bad() as usize);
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
        for budget in [Budget::default(), Budget::LANGUAGE] {
            for hits in [0, 1, 1_000] {
                let (judged, allowed) =
                    (coverage(&budget, hits) * (1.0 - ERASED_SHARE), allowed_miss_chance(hits));
                println!("{budget:?}, after {hits} hits: {}", coverage(&budget, hits));
                assert!(exact_miss_chance(judged, &budget) <= allowed * (1.0 + 1e-9));
                assert!(exact_miss_chance(judged - 1e-5, &budget) > allowed);
            }
        }
    }

    /// It is asked to open a hop, and knocks out the gateway, its auditor and the ledger's leader. The log has the
    /// draw, so that ends its try: see `a_draw_outlives_its_gateway_and_the_leader_together` in `dispatch`.
    #[test]
    fn a_cheater_that_erases_a_drawn_hop_is_missed_no_more_often_because_that_ends_its_try() {
        let budget = &Budget::LANGUAGE;
        let missed_in_try = |earlier| exact_miss_chance(coverage(budget, earlier), budget);
        assert!(missed_in_try(0) + missed_in_try(1) <= MISS_CHANCE);

        let (judged, passed) =
            (coverage(budget, 0), f64::from(enough_bad() + 1 - bad_hops_needed(budget)));
        let without_a_trace = (1.0 - judged).powf(passed - 1.0) * (1.0 - judged + passed * judged);
        assert!(without_a_trace > MISS_CHANCE, "a draw need not be committed");
    }

    /// The figures in `docs/capacity.md`.
    #[test]
    fn one_miss_in_a_thousand_would_halve_the_draw() {
        let misses = |draw: f64| exact_miss_chance(draw * (1.0 - ERASED_SHARE), &Budget::LANGUAGE);
        let allowed = 1e-3 * (1.0 - LATER_TRIES_SHARE);
        assert!(misses(0.104) < allowed && allowed < misses(0.103));
        assert!((0.208..0.209).contains(&coverage(&Budget::LANGUAGE, 0)));
    }

    #[test]
    fn all_tries_together_stay_inside_the_promise() {
        assert!((0..1_000_000).map(allowed_miss_chance).sum::<f64>() < MISS_CHANCE);
    }
}
