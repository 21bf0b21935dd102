//! The test that convicts a push inside the noise bound by its direction.
//!
//! Whoever can touch a volunteer's input can line up its roundings, dither or no dither. So a probe
//! is a row that has passed no user and no volunteer: an auditor hands it to the suspect.
//!
//! Each probe's error is compared with the sum of those before it in the case. Null: whatever went
//! before, [`Trial::odds`] of that cosine have an expectation of at most 1. So has each bet
//! `1 + stake * (odds - 1)`, and the mean of their products over [`STAKES`].

use hearthmesh_model::Matrix;
use hearthmesh_protocol::{Probed, RequestId};
use serde::{Deserialize, Serialize};

use crate::{direction::cosine, evidence::Scene};

/// Bold for a push on every request, timid for one on a few.
const STAKES: [f64; 3] = [0.95, 0.6, 0.2];
/// A case is dropped once the logarithm of its e-value is below this, which takes an honest
/// volunteer about 20 probes. A weak or rare push loses its first bets too, until its direction shows.
const LOG_E_VALUE_TO_ACQUIT: f64 = -5.0;
/// No case takes more. This caps the evidence.
const PROBES_MAX: usize = 96;

/// The input of the probe with this id: one row of nearly normal values, with a deviation of 1.
///
/// It is the same bits on every processor, so whoever checks evidence can see that nobody chose it.
pub fn probe_input(request: RequestId, width: usize) -> Matrix {
    let mut bytes = vec![0; 8 * width];
    let mut hasher = blake3::Hasher::new_derive_key("hearthmesh probe");
    hasher.update(&request.0).finalize_xof().fill(&mut bytes);
    let values = bytes.as_chunks::<2>().0.chunks(4).map(|terms| {
        let sum: f32 = terms.iter().map(|term| f32::from(i16::from_le_bytes(*term)) + 0.5).sum();
        sum * (3f32.sqrt() / 65536.0)
    });
    Matrix::new(width, values.collect()).expect("one row")
}

/// One probe that counted.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Probe {
    pub found: Probed,
    pub scene: Scene,
}

/// The bets on the probes of one case.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Trial {
    probes: Vec<RequestId>,
    sum: Vec<i32>,
    /// For each stake. The most that it can reach is 256 to the power of `PROBES_MAX`.
    wealth: [f64; STAKES.len()],
}

impl Default for Trial {
    fn default() -> Self {
        Self { probes: Vec::new(), sum: Vec::new(), wealth: [1.0; STAKES.len()] }
    }
}

impl Trial {
    /// Bets on a probe, and gives its cosine with those before. None if it has counted already, or
    /// the case is full.
    pub fn bet(&mut self, probe: RequestId, direction: &[i8]) -> Option<f64> {
        if self.probes.contains(&probe) || self.probes.len() == PROBES_MAX {
            return None;
        }
        let agreement = cosine(&self.sum, direction);
        if self.probes.is_empty() {
            self.sum = vec![0; direction.len()];
        } else {
            let odds = Self::odds(agreement, direction.len());
            for (wealth, stake) in self.wealth.iter_mut().zip(STAKES) {
                *wealth *= 1.0 + stake * (odds - 1.0);
            }
        }
        self.sum.iter_mut().zip(direction).for_each(|(sum, value)| *sum += i32::from(*value));
        self.probes.push(probe);
        Some(agreement)
    }

    /// What a cosine pays in rows of `width` values: 1 at four deviations of an error that favours
    /// no direction, or at 0.25 if that is more. The null is that this averages at most 1.
    pub fn odds(cosine: f64, width: usize) -> f64 {
        let square = cosine.max(0.0) * cosine.max(0.0) * width.clamp(16, 256) as f64 / 16.0;
        square * square
    }

    /// The logarithm of the e-value.
    pub fn log_e_value(&self) -> f64 {
        libm::log(self.wealth.iter().sum::<f64>() / STAKES.len() as f64)
    }

    /// Whether more probes are not worth their cost.
    pub fn is_futile(&self) -> bool {
        self.probes.len() == PROBES_MAX || self.log_e_value() < LOG_E_VALUE_TO_ACQUIT
    }
}
