//! The test of rows beyond the noise bound.
//!
//! Null: whatever went before, each checked hop is a hit with a chance of at most
//! [`Budget::glitch_rate`]. A hit that ends a gap of `g` checked hops multiplies the e-value by
//! `weight(g) / glitch_rate`, whose expectation is then at most the sum of the weights.
//!
//! Invariants:
//! - A hit is never forgotten, and counts once however often it is reported.
//! - A clean record of any length costs the next hit only its logarithm, and later hits nothing.

use hearthmesh_protocol::Exhibit;
use serde::{Deserialize, Serialize};

use crate::{Budget, budget::weight, evidence::Scene};

/// Fewer hits never convict, so a stray glitch is never blame. Within promise 2's window this
/// many always do.
pub const HITS_NEEDED: u32 = 3;

/// One row beyond the bound.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Hit {
    /// Checked hops since the hit before, or since enrolment, this one included.
    pub gap: u64,
    /// As a multiple of the noise bound; capped, so that any format can hold it.
    pub drift: f32,
    pub exhibit: Exhibit,
    pub scene: Scene,
}

/// All the hits of one volunteer.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Hits {
    clean_since_last: u64,
    pub found: Vec<Hit>,
}

impl Hits {
    pub fn count_clean(&mut self) {
        self.clean_since_last += 1;
    }

    /// Returns whether the hit is news.
    pub fn add(&mut self, drift: f32, exhibit: &Exhibit, scene: Scene) -> bool {
        if self.found.iter().any(|hit| hit.exhibit.hop.request == exhibit.hop.request) {
            return false;
        }
        let gap = std::mem::take(&mut self.clean_since_last) + 1;
        self.found.push(Hit { gap, drift: drift.min(f32::MAX), exhibit: exhibit.clone(), scene });
        true
    }
}

/// The logarithm of the e-value after each of `hits`.
pub(crate) fn growth(hits: &[Hit], budget: &Budget) -> Vec<f64> {
    let steps = hits.iter().map(|hit| libm::log(weight(hit.gap) / budget.glitch_rate));
    let sums = steps.scan(0.0, |sum, step| {
        *sum += step;
        Some(*sum)
    });
    sums.collect()
}

/// Whether `hits` convict at `threshold`.
pub(crate) fn convict(hits: &[Hit], budget: &Budget, threshold: f64) -> bool {
    hits.len() >= HITS_NEEDED as usize && growth(hits, budget).last() >= Some(&threshold)
}

#[cfg(test)]
mod tests {
    use hearthmesh_protocol::VolunteerId;

    use super::*;

    /// The proof of promise 2 rests on these two facts.
    #[test]
    fn no_hit_lowers_the_e_value_and_three_in_a_window_convict_anyone() {
        let budget = Budget::default();
        let after = |gap| (weight(gap) / budget.glitch_rate).ln();
        let (lifetime, window) = (1 << 32, 4096);
        assert!(after(lifetime) > 0.0);
        assert!(after(lifetime) + 2.0 * after(window) >= budget.for_hits(VolunteerId(u32::MAX)));
    }
}
