//! The test that convicts a push inside the noise bound by its direction.
//!
//! Each probe's error is compared with the sum of those before it in the case. Null: whatever went
//! before, the square of that cosine, where positive, has an expectation of at most
//! [`honest_share`]. Each bet `1 + stake * (square / share - 1)` then has an expectation of at most
//! 1, and so has the mean of their products over [`STAKES`].
//!
//! Invariant: whether a probe counts depends only on its input and on the probes before it.

use hearthmesh_protocol::{Direction, Exhibit};
use serde::{Deserialize, Serialize};

use crate::{direction::cosine, evidence::Scene};

/// Bold for a push on every request, timid for one on a few.
const STAKES: [f64; 3] = [0.95, 0.6, 0.25];
/// An input whose cosine with an earlier probe's is above this could repeat its rounding.
const INPUT_LIKENESS_MAX: f64 = 0.8;
/// A case that has lost its bets after this many probes is dropped.
const PROBES_TO_ACQUIT: usize = 12;
/// No case takes more. This caps the evidence.
pub(crate) const PROBES_MAX: usize = 96;

/// The most of an honest error's square that any one direction holds on average: 16 times what
/// it would hold if the error favoured none, and never less than that at the stand-in's width.
pub(crate) fn honest_share(width: usize) -> f64 {
    16.0 / width.clamp(16, 256) as f64
}

/// One probe that counted.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Probe {
    /// The hop's typical drift.
    pub level: f32,
    pub direction: Direction,
    pub exhibit: Exhibit,
    pub scene: Scene,
}

/// The probes of one case, and the bets on them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Trial {
    pub probes: Vec<Probe>,
    sum: Vec<i32>,
    /// For each stake. The most that it can reach is 16 to the power of [`PROBES_MAX`].
    wealth: [f64; STAKES.len()],
}

impl Trial {
    /// Bets on `probe`, and gives its cosine with those before. None if it is no fresh evidence.
    pub fn add(&mut self, probe: Probe) -> Option<f64> {
        let Direction { input, error } = &probe.direction;
        let is_stale = self.probes.iter().any(|earlier| {
            earlier.exhibit.hop.request == probe.exhibit.hop.request
                || cosine(&earlier.direction.input, input) > INPUT_LIKENESS_MAX
        });
        if is_stale || input.iter().all(|value| *value == 0) || self.probes.len() == PROBES_MAX {
            return None;
        }
        let agreement = cosine(&self.sum, error);
        if self.probes.is_empty() {
            (self.sum, self.wealth) = (vec![0; error.len()], [1.0; STAKES.len()]);
        } else {
            let odds = agreement.max(0.0) * agreement.max(0.0) / honest_share(error.len());
            for (wealth, stake) in self.wealth.iter_mut().zip(STAKES) {
                *wealth *= 1.0 + stake * (odds - 1.0);
            }
        }
        self.sum.iter_mut().zip(error).for_each(|(sum, value)| *sum += i32::from(*value));
        self.probes.push(probe);
        Some(agreement)
    }

    /// The logarithm of the e-value.
    pub fn log_e_value(&self) -> f64 {
        if self.probes.is_empty() {
            return 0.0;
        }
        libm::log(self.wealth.iter().sum::<f64>() / STAKES.len() as f64)
    }

    /// Whether more probes are not worth their cost.
    pub fn is_futile(&self) -> bool {
        let taken = self.probes.len();
        taken == PROBES_MAX || (taken >= PROBES_TO_ACQUIT && self.log_e_value() < 0.0)
    }
}
