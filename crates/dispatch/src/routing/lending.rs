//! Which region's pipelines a gateway draws.
//!
//! A gateway keeps to its own region as far as that is due the work. A region whose gateways have more than its
//! share of the cell's load passes the rest on to those that have less, and to the mixed pipelines.
//!
//! Invariant: over all of a cell's gateways, each pipeline is drawn equally often, wherever the users are. So
//! everybody keeps a share, and no user can bring its load to bear on a region by its choice of gateway.

use rand::Rng;

use super::{Pipelines, Region, nearness::Load};

/// Where a cell's load comes in.
#[derive(Debug, Default)]
pub(crate) struct Lending {
    /// This gateway's region, and its part of the cell's load.
    own: (Option<Region>, f64),
    /// The part of each region's gateways, and of those in none. Empty in a cell that lies in one region.
    loads: Vec<(Option<Region>, f64)>,
}

impl Lending {
    /// From this gateway's region and load, and those of the `others`, in a pool of so many `regions`.
    pub(crate) fn new(regions: u64, own: Load, others: &[Load]) -> Self {
        // The attempt that it is about to begin counts, so a lone one goes anywhere.
        let own = (own.0, own.1 + 1.0);
        let all = || others.iter().chain([&own]);
        let total: f64 = all().map(|it| it.1).sum();
        let part = |region| all().filter(|it| it.0 == region).map(|it| it.1).sum::<f64>() / total;
        let regions = (0..regions as Region).map(Some).chain([None]).filter(|_| regions > 1);
        Self { own: (own.0, own.1 / total), loads: regions.map(|it| (it, part(it))).collect() }
    }

    /// The part of this gateway's attempts that goes to each region's pipelines.
    fn odds(&self, pipelines: &Pipelines) -> impl Iterator<Item = (Option<Region>, f64)> {
        let due = |region| pipelines.of(region).len() as f64 / pipelines.count().max(1) as f64;
        let lack = move |(region, load): &(_, f64)| (due(*region) - load).max(0.0);
        let (own, all_lack) = (self.own.0, self.loads.iter().map(lack).sum::<f64>());
        let load = self.loads.iter().find(|it| it.0 == own).map_or(1.0, |it| it.1);
        let kept = (due(own) / load).min(1.0);
        let lent = (1.0 - kept) / all_lack.max(f64::MIN_POSITIVE);
        self.loads.iter().map(move |it| (it.0, if it.0 == own { kept } else { lent * lack(it) }))
    }

    pub(super) fn draw(&self, pipelines: &Pipelines, rng: &mut impl Rng) -> usize {
        if !self.loads.is_empty() {
            let mut left = rng.random::<f64>();
            let is_drawn = |(_, odds): &(_, f64)| {
                left -= odds;
                left < 0.0
            };
            let drawn = self.odds(pipelines).find(is_drawn).map(|it| pipelines.of(it.0));
            if let Some(drawn @ [_, ..]) = drawn {
                return drawn[rng.random_range(0..drawn.len())];
            }
        }
        rng.random_range(0..pipelines.count().max(1))
    }

    /// This gateway's part of the work that each region's volunteers get.
    pub(super) fn parts(
        &self,
        pipelines: &Pipelines,
    ) -> impl Iterator<Item = (Option<Region>, f64)> {
        self.odds(pipelines).map(|(region, odds)| {
            let due = pipelines.of(region).len().max(1) as f64 / pipelines.count().max(1) as f64;
            (region, (self.own.1 * odds / due).min(1.0))
        })
    }
}
