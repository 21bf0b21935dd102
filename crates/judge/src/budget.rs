//! The one test that can blame, and how the pool's lifetime chance of blaming wrongly is shared out.
//!
//! Null: any `k` given hops of an honest volunteer are all beyond the bound with a chance of at most
//! `ε^k`. That is a matter of flipped bits, since it checks each hop before it signs. Then `k` hits among
//! `n` hops have a chance of at most `(nε)^k / k!`, and the e-value is one over this, less a share for where the run starts.
//!
//! Invariants:
//! - The shares of all volunteers that will ever enrol sum to at most [`Budget::false_blame`].
//! - Logarithms come from `libm`, which is plain IEEE arithmetic: the same bits on every processor.

use hearthmesh_model::Model;
use hearthmesh_protocol::VolunteerId;
use serde::{Deserialize, Serialize};

/// Fewer hits never convict, however rare glitches are taken to be.
pub const HITS_MIN: u32 = 3;
/// The most unsettled turns through one volunteer whose KV caches are handed on before they have passed
/// an audit, over all gateways.
pub const ECHOES_MAX: u32 = 5;
/// A run of hops starts at a multiple of this.
pub(crate) const BLOCK_HOPS: u64 = 128;
/// No volunteer begins more hops: some 50 years' worth at the target load.
const LIFETIME_HOPS: u64 = 1 << 32;
/// The most hops that it begins from the block of a window's first bad one until its verdict. That
/// leaves room for thousands of failed attempts for each request.
const SPAN_HOPS: u64 = 1 << 24;
/// Every run is taken to be so much longer. It is all that version 2 allows for untold hops.
const UNREPORTED_HOPS: f64 = 100.0;
/// The most hops of one run that the ledger is not told of: over four days' worth at the target load.
const UNTOLD_HOPS_MAX: u64 = 1 << 20;
/// While the ledger knows of no more gateway processes in a run, it allows for twice as many.
const FEW_PROCESSES: u64 = 32;
/// Only an experiment's budget comes near this, and promise 2 does not hold for it.
const HITS_NEEDED_MAX: u32 = 64;

/// What the tests that can blame may spend. Only experiments use any but [`Budget::of`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Budget {
    /// The chance that any honest volunteer is ever flagged.
    pub false_blame: f64,
    /// The most chance that an honest hop is beyond the noise bound, whatever its input.
    pub glitch_rate: f64,
    /// The most bad hops of a window that are no evidence, since they share a KV cache with another.
    pub echoes: u32,
    /// The most of an honest error's square that lies along those before it, in root mean square.
    /// Only a sign rests on this.
    pub steady_share: f64,
    /// Where every baseline starts, if the model's classes do not differ in that. Likewise.
    pub honest_level: Option<f32>,
}

/// The hits that a verdict rests on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Grounds {
    /// Some are in a coarse class, so it holds only if the volunteer checked its hops.
    Drift,
    /// All are in `exact`, where honest error is zero.
    Exact,
}

/// One volunteer's `hops` from the start of a `block` on.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Span {
    pub block: u64,
    pub hops: u64,
}

impl Default for Budget {
    fn default() -> Self {
        // The stand-in has no caches, and little arithmetic in which a bit can flip.
        Self {
            false_blame: 1e-6,
            glitch_rate: 1.0 / (1u64 << 48) as f64,
            echoes: 0,
            steady_share: 1.0 / 12.0,
            honest_level: None,
        }
    }
}

impl Budget {
    /// For a language model, where a bit may flip once in a year's work.
    /// Its engines round weights, so that up to a quarter of their errors is steady on prose.
    /// Its bound allows a mean drift of 0.55 and honest stages have at most 0.34, so a level of 0.375,
    /// and no more, is tolerated: one of any two hops that are together beyond the bound is above that.
    pub const LANGUAGE: Self = Self {
        false_blame: 1e-6,
        glitch_rate: 1e-8,
        echoes: ECHOES_MAX,
        steady_share: 0.5,
        honest_level: Some(0.25),
    };

    /// Whether it is for a model whose sessions hand their KV caches on.
    pub fn has_later_turns(&self) -> bool {
        self.echoes > 0
    }

    /// What promise 1 allows a pool that serves `model`.
    pub fn of(model: &Model) -> Self {
        if model.language().is_some() { Self::LANGUAGE } else { Self::default() }
    }

    /// So many hits within the span of promise 2 convict any volunteer, however old or late.
    pub fn hits_needed(&self) -> u32 {
        let hops = SPAN_HOPS + self.untold_hops(SPAN_HOPS, u64::MAX);
        let span = Span { block: LIFETIME_HOPS / BLOCK_HOPS, hops };
        let threshold = self.for_hits(VolunteerId(u32::MAX));
        (HITS_MIN..HITS_NEEDED_MAX)
            .find(|hits| self.convicts(*hits, span, threshold))
            .unwrap_or(HITS_NEEDED_MAX)
    }

    /// What to add to a run of which the ledger has been `told` so many hops, by so many gateway `processes`. A hit
    /// brings its own process's count, so no process can have hidden more hops than that which might have been in it.
    /// The budgets of experiments, whose glitches would fill any such allowance, have none.
    pub(crate) fn untold_hops(&self, told: u64, processes: u64) -> u64 {
        match processes {
            _ if self.glitch_rate > Self::LANGUAGE.glitch_rate => 0,
            ..=FEW_PROCESSES => told.saturating_mul(2 * FEW_PROCESSES).min(UNTOLD_HOPS_MAX),
            _ => UNTOLD_HOPS_MAX,
        }
    }

    pub(crate) fn convicts(&self, hits: u32, span: Span, threshold: f64) -> bool {
        hits >= HITS_MIN && self.log_e_value(hits, span) >= threshold
    }

    pub(crate) fn log_e_value(&self, hits: u32, Span { block, hops }: Span) -> f64 {
        let (expected, k) = ((UNREPORTED_HOPS + hops as f64) * self.glitch_rate, f64::from(hits));
        let log_chance = k * libm::log(expected) - libm::lgamma(k + 1.0);
        libm::log(weight(block.saturating_add(1)) * weight(hits.into())) - log_chance
    }

    /// The logarithm of the e-value at which the hits of `volunteer` convict it.
    pub(crate) fn for_hits(&self, volunteer: VolunteerId) -> f64 {
        -libm::log(self.false_blame * weight(u64::from(volunteer.0) + 1))
    }

    /// Whether it allows no more than promise 1 does.
    pub(crate) fn is_strict(&self, model: &Model) -> bool {
        let promised = Self::of(model);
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
    fn a_likelier_glitch_takes_more_hits() {
        assert_eq!([Budget::default(), Budget::LANGUAGE].map(|it| it.hits_needed()), [4, 19]);
    }

    #[test]
    fn weights_telescope_to_less_than_one() {
        let sum: f64 = (1..=1_000_000).map(weight).sum();
        assert!((sum - (1.0 - 1.0 / 1_000_002f64.log2())).abs() < 1e-9, "{sum}");
    }

    #[test]
    fn all_shares_together_stay_inside_the_budget() {
        let budget = Budget::default();
        let spent = (0..20_000).map(|id| (-budget.for_hits(VolunteerId(id))).exp());
        let share = spent.sum::<f64>() / budget.false_blame;
        assert!((0.8..1.0).contains(&share), "{share}");
    }
}
