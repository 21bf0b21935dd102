//! The pool's one lifetime chance of blaming an honest volunteer, and how it is shared out.
//!
//! Invariants:
//! - The shares of all volunteers that will ever enrol, both tests and all cases sum to at most
//!   [`Budget::false_blame`].
//! - Logarithms come from `libm`, which is plain IEEE arithmetic: the same bits on every processor.

use hearthmesh_protocol::VolunteerId;
use serde::{Deserialize, Serialize};

/// What the tests that can blame may spend. Only experiments use anything but the default.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Budget {
    /// The chance that any honest volunteer is ever flagged.
    pub false_blame: f64,
    /// The chance of a hit that an honest hop may have. The noise bound promises none at all; this
    /// is the margin for its being wrong.
    pub glitch_rate: f64,
}

impl Default for Budget {
    fn default() -> Self {
        // The largest power of two at which three hits convict any volunteer, however old or late.
        Self { false_blame: 1e-6, glitch_rate: 1.0 / (1u64 << 48) as f64 }
    }
}

impl Budget {
    /// The logarithm of the e-value at which the hits of `volunteer` convict it.
    pub fn for_hits(&self, volunteer: VolunteerId) -> f64 {
        let half = self.false_blame / 2.0;
        -libm::log(half * weight(u64::from(volunteer.0) + 1))
    }

    /// The same for the probes of its case number `case`, counted from 1.
    pub fn for_probes(&self, volunteer: VolunteerId, case: u32) -> f64 {
        self.for_hits(volunteer) - libm::log(weight(case.into()))
    }

    /// Whether it allows no more than promise 1 does.
    pub(crate) fn is_strict(&self) -> bool {
        let promised = Self::default();
        (f64::MIN_POSITIVE..=promised.false_blame).contains(&self.false_blame)
            && (promised.glitch_rate..1.0).contains(&self.glitch_rate)
    }
}

/// `1 / log2(n + 1) - 1 / log2(n + 2)`. Over `n` from 1 these telescope to 1, and they fall hardly
/// faster than `1 / n`, so the millionth newcomer needs little more evidence than the first.
pub(crate) fn weight(n: u64) -> f64 {
    let next = n.max(1) as f64 + 1.0;
    // The difference is taken inside the logarithm, where it loses no digits.
    std::f64::consts::LN_2 * libm::log1p(1.0 / next) / (libm::log(next) * libm::log(next + 1.0))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn weights_telescope_to_less_than_one() {
        let sum: f64 = (1..=1_000_000).map(weight).sum();
        assert!((sum - (1.0 - 1.0 / 1_000_002f64.log2())).abs() < 1e-9, "{sum}");
    }

    #[test]
    fn all_shares_together_stay_inside_the_budget() {
        let budget = Budget::default();
        let spent = (0..20_000).map(VolunteerId).map(|volunteer| {
            let cases = (1..200).map(|case| (-budget.for_probes(volunteer, case)).exp());
            (-budget.for_hits(volunteer)).exp() + cases.sum::<f64>()
        });
        let share = spent.sum::<f64>() / budget.false_blame;
        assert!((0.8..1.0).contains(&share), "{share}");
    }
}
