//! The test that convicts a push inside the noise bound by its direction.
//!
//! A canary may bring several rows, each with signs of its own. Here each of them is a probe.
//!
//! Each probe's error is compared with the sum of those before it in the case. Null: whatever went
//! before, the square of that cosine, where positive, has an expectation of at most 1/16;
//! see [`Trial::odds`]. Each bet `1 + stake * (odds - 1)` then has an expectation of at most 1, and
//! so has the mean of their products over [`STAKES`].
//!
//! Invariants:
//! - Whether a probe that came back counts depends only on its input and on the probes before it.
//! - One that did not is a lost bet, even before the first. Otherwise neighbours could let only the
//!   most damning canaries return.

use hearthmesh_protocol::{Direction, Exhibit};
use serde::{Deserialize, Serialize};

use crate::{direction::cosine, evidence::Scene};

/// Bold for a push on every request, timid for one on a few.
const STAKES: [f64; 3] = [0.95, 0.6, 0.25];
/// Rows that the block treats alike are rounded alike. So a probe counts only if the cosine between
/// its branch and that of each earlier probe is at most this.
const LIKENESS_MAX: f64 = 0.5;
/// A case is dropped once the logarithm of its e-value is below this, which takes an honest
/// volunteer about ten probes. A weak push loses its first few bets too, until its direction shows.
const LOG_E_VALUE_TO_ACQUIT: f64 = -3.5;
/// No case takes more. This caps the evidence.
const PROBES_MAX: usize = 96;

/// One probe that counted.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Probe {
    /// The hop's typical drift.
    pub level: f32,
    /// The probes that were lost since the one before.
    pub lost_before: u32,
    pub direction: Direction,
    pub exhibit: Exhibit,
    pub scene: Scene,
}

/// The bets on the probes of one case.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Trial {
    branches: Vec<Vec<i8>>,
    sum: Vec<i32>,
    /// For each stake. The most that it can reach is 16 to the power of `PROBES_MAX`.
    wealth: [f64; STAKES.len()],
}

impl Default for Trial {
    fn default() -> Self {
        Self { branches: Vec::new(), sum: Vec::new(), wealth: [1.0; STAKES.len()] }
    }
}

impl Trial {
    /// Bets on a probe, and gives its cosine with those before. None if it is no fresh evidence.
    pub fn bet(&mut self, Direction { branch, error }: &Direction) -> Option<f64> {
        let is_stale = branch.iter().all(|value| *value == 0)
            || self.branches.iter().any(|earlier| cosine(earlier, branch).abs() > LIKENESS_MAX);
        if is_stale || self.branches.len() == PROBES_MAX {
            return None;
        }
        let agreement = cosine(&self.sum, error);
        if self.branches.is_empty() {
            self.sum = vec![0; error.len()];
        } else {
            let odds = Self::odds(agreement, error.len());
            for (wealth, stake) in self.wealth.iter_mut().zip(STAKES) {
                *wealth *= 1.0 + stake * (odds - 1.0);
            }
        }
        self.sum.iter_mut().zip(error).for_each(|(sum, value)| *sum += i32::from(*value));
        self.branches.push(branch.clone());
        Some(agreement)
    }

    /// Loses the bets on `count` probes that were sent and could not be read.
    pub fn lose(&mut self, count: u32) {
        for (wealth, stake) in self.wealth.iter_mut().zip(STAKES) {
            *wealth *= libm::pow(1.0 - stake, count.into());
        }
    }

    /// What a cosine pays in rows of `width` values. The null is that this averages at most 1.
    ///
    /// That allows an honest error 32 times the agreement of one that favours no direction, and
    /// in wider rows than the stand-in's, more.
    pub fn odds(cosine: f64, width: usize) -> f64 {
        let honest_share = 16.0 / width.clamp(16, 256) as f64;
        cosine.max(0.0) * cosine.max(0.0) / honest_share
    }

    /// The logarithm of the e-value.
    pub fn log_e_value(&self) -> f64 {
        libm::log(self.wealth.iter().sum::<f64>() / STAKES.len() as f64)
    }

    /// Whether more probes are not worth their cost.
    pub fn is_futile(&self) -> bool {
        self.branches.len() == PROBES_MAX || self.log_e_value() < LOG_E_VALUE_TO_ACQUIT
    }
}
