//! The test of rows beyond the noise bound.
//!
//! Null: any `k` given hops of an honest volunteer are all beyond the bound with a chance of at most
//! `glitch_rate` to the power `k`. Then `k` hits among `n` hops in a row have a chance of at most
//! `C(n, k)` times that, and the e-value is one over this, less a share for where the run starts.
//!
//! Invariants:
//! - `n` counts every hop that was *begun*, checked or not. Neighbours can fail the hops that came out
//!   clean and let only the others end, so the rate among checked hops means nothing.
//! - Every doubt about `n` makes it larger.
//! - A hit counts once however often it is reported, and a clean record banks only its logarithm.

use hearthmesh_model::Class;
use hearthmesh_protocol::Exhibit;
use serde::{Deserialize, Serialize};

use crate::{Budget, budget::weight, evidence::Scene};

/// Fewer hits never convict, however rare glitches are taken to be.
pub const HITS_MIN: u32 = 3;
/// A run of hops starts at a multiple of this.
pub(crate) const BLOCK_HOPS: u64 = 128;
/// So far back a hit is placed to the block, which is what promise 2 counts on. An older one may be
/// placed half as far back again.
const BLOCKS_EXACT: u64 = 32;
/// More than a window of promise 2 needs to hold. Forgetting older ones only removes verdicts.
const HITS_KEPT: usize = 96;

/// The hits that a verdict rests on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Grounds {
    /// Some are in a coarse class, so it holds only as far as the noise bound does.
    Drift,
    /// All are in `exact`, where honest error is zero.
    Exact,
}

/// One row beyond the bound.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Hit {
    /// Its hop was begun after at least so many whole blocks of the volunteer's hops.
    pub block: u64,
    /// As a multiple of the noise bound; capped, so that any format can hold it.
    pub drift: f32,
    pub exhibit: Exhibit,
    pub scene: Scene,
}

/// Hits, all of which are among the hops from the earliest of their blocks up to `begun`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Run {
    pub hits: Vec<Hit>,
    pub begun: u64,
}

/// One volunteer's hops and hits.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Hits {
    pub latest: Run,
    /// How many blocks were whole at what time, by the judge's clock. Older marks lie further apart.
    marks: Vec<(u64, u64)>,
    /// Its hits ever.
    pub count: u32,
}

impl Hits {
    pub fn count_begun(&mut self, now_ms: u64, hops: u32) {
        let before = self.latest.begun / BLOCK_HOPS;
        self.latest.begun += u64::from(hops);
        let whole = self.latest.begun / BLOCK_HOPS;
        if whole == before {
            return;
        }
        self.marks.push((whole, now_ms));
        let is_needless = |around: &[(u64, u64)]| {
            let (age, gap) = (whole - around[2].0, around[2].0 - around[0].0);
            age >= BLOCKS_EXACT && gap <= age / 2
        };
        while let Some(at) = self.marks.windows(3).position(is_needless) {
            self.marks.remove(at + 1);
        }
    }

    /// Takes a hit in a hop that was counted no earlier than `counted_ms`. Returns whether it is news.
    pub fn add(&mut self, counted_ms: u64, drift: f32, exhibit: &Exhibit, scene: Scene) -> bool {
        let hits = &mut self.latest.hits;
        if hits.iter().any(|hit| hit.exhibit.hop.request == exhibit.hop.request) {
            return false;
        }
        let earlier = self.marks.iter().rfind(|(_, whole_ms)| *whole_ms < counted_ms);
        let block = earlier.map_or(0, |(blocks, _)| *blocks);
        hits.drain(..hits.len().saturating_sub(HITS_KEPT - 1));
        hits.push(Hit { block, drift: drift.min(f32::MAX), exhibit: exhibit.clone(), scene });
        self.count += 1;
        true
    }

    /// The shortest run up to now that convicts at `threshold`, if any does: of exact hits if it can.
    pub fn proof(&self, budget: &Budget, threshold: f64) -> Option<Run> {
        let Run { hits, begun } = &self.latest;
        [Grounds::Exact, Grounds::Drift].into_iter().find_map(|grounds| {
            let counted = hits.iter().filter(|hit| grounds == Grounds::Drift || hit.is_exact());
            let from = |block| counted.clone().filter(move |hit| hit.block >= block);
            let budget = budget.on(grounds);
            let convicts = |block: &u64| {
                convicts(from(*block).count() as u32, (*block, *begun), &budget, threshold)
            };
            let block = counted.clone().map(|hit| hit.block).filter(convicts).max()?;
            Some(Run { hits: from(block).cloned().collect(), begun: *begun })
        })
    }
}

impl Hit {
    fn is_exact(&self) -> bool {
        self.exhibit.hop.class == Class::Exact
    }
}

impl Run {
    pub fn grounds(&self) -> Grounds {
        if self.hits.iter().all(Hit::is_exact) { Grounds::Exact } else { Grounds::Drift }
    }

    fn span(&self) -> (u64, u64) {
        (self.hits.iter().map(|hit| hit.block).min().unwrap_or_default(), self.begun)
    }

    /// The logarithm of the e-value that its first hit gives, its first two, and so on.
    pub fn growth(&self, budget: &Budget) -> impl Iterator<Item = f64> {
        let budget = budget.on(self.grounds());
        (1..=self.hits.len() as u32).map(move |hits| log_e_value(hits, self.span(), &budget))
    }

    pub fn convicts(&self, budget: &Budget, threshold: f64) -> bool {
        convicts(self.hits.len() as u32, self.span(), &budget.on(self.grounds()), threshold)
    }
}

/// Whether so many `hits` convict, among the hops from the start of a block up to a count.
pub(crate) fn convicts(hits: u32, span: (u64, u64), budget: &Budget, threshold: f64) -> bool {
    hits >= HITS_MIN && log_e_value(hits, span, budget) >= threshold
}

fn log_e_value(hits: u32, (block, begun): (u64, u64), budget: &Budget) -> f64 {
    let hops = begun.saturating_sub(block.saturating_mul(BLOCK_HOPS)).max(hits.into());
    let factor =
        |hit: u32| (hops - u64::from(hit)) as f64 / f64::from(hit + 1) * budget.glitch_rate;
    let log_chance: f64 = (0..hits).map(|hit| libm::log(factor(hit))).sum();
    libm::log(weight(block.saturating_add(1)) * weight(hits.into())) - log_chance
}
