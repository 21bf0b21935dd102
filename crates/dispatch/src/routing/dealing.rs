//! Deals a cell's volunteers into pipelines, each of which lies in one region and keeps its machines whole.
//!
//! The ledger knows nothing of either, so its seats serve as they are only where there is neither. Otherwise each
//! gateway deals by the gateways' secret, which gives all of them the same pipelines.
//!
//! Invariants:
//! - Within a region only the secret decides: not distance, nor speed, nor the size of a machine.
//! - Whoever is near no gateway is dealt into a region by the secret too, with odds by the regions' sizes. So it
//!   meets any given volunteer as seldom as in a pool with no regions, and seeming far away gains nothing.
//! - Each region is dealt anew once in a round, and each at another time.
//! - One who joins, leaves or turns out to be elsewhere moves only a few others.

use std::collections::BTreeMap;

use hearthmesh_protocol::{Seats, Stage, VolunteerId, digest_of};
use rustc_hash::FxHashMap;

use super::{
    Followers, Region,
    pipelines::{Mover, Pipeline, rank, seat},
};

/// As long as the ledger's round.
const ROUND_MS: u64 = 300_000;

/// What a deal depends on, but for the roster.
#[derive(derive_more::Debug, Default)]
pub(crate) struct Dealer {
    #[debug(skip)]
    pub(crate) secret: [u8; 32],
    /// How many regions the pool has, or 1 if the cell's gateways are all in one.
    pub(crate) regions: u64,
    /// The region of each volunteer that has proved to be near a gateway.
    pub(crate) near: FxHashMap<VolunteerId, Region>,
    /// How many regions have been dealt, by the judge's time.
    deals: u64,
}

impl Dealer {
    /// Whether a new deal is due, now that the judge's time is this.
    pub(crate) fn handle_time(&mut self, judge_ms: u64) -> bool {
        let deals = judge_ms / (ROUND_MS / self.regions.max(1));
        std::mem::replace(&mut self.deals, deals) != deals
    }

    /// The pipelines of those who have the ledger's `seats`, region after region.
    pub(crate) fn deal(&self, stages: usize, seats: Seats, followers: &Followers) -> Vec<Pipeline> {
        if self.regions <= 1 && followers.is_empty() {
            let holder = |stage, at| seats.at(stage).get(at).copied().flatten();
            let as_seated = |at| Pipeline {
                label: at as u64,
                region: None,
                seats: Stage::all(stages).map(|stage| holder(stage, at)).collect(),
            };
            return (0..seats.pipelines()).map(as_seated).collect();
        }
        let mut sizes = BTreeMap::<Region, u32>::new();
        for region in seats.holders().filter_map(|id| self.near.get(&id)) {
            *sizes.entry(*region).or_default() += 1;
        }
        let mut crowds = BTreeMap::<Option<Region>, Vec<Vec<VolunteerId>>>::new();
        let mut led = FxHashMap::default();
        for stage in Stage::all(stages) {
            for &id in seats.at(stage).iter().flatten() {
                let region = led.get(&id).copied().unwrap_or_else(|| self.region_of(id, &sizes));
                led.extend(followers.get(&id).map(|follower| (*follower, region)));
                let crowd = crowds.entry(region).or_default();
                crowd.resize_with(stages, Vec::new);
                crowd[stage.position()].push(id);
            }
        }
        crowds
            .into_iter()
            .flat_map(|(region, crowd)| self.deal_region(region, &crowd, followers))
            .collect()
    }

    /// `crowd` has the region's volunteers of each stage.
    fn deal_region(
        &self,
        region: Option<Region>,
        crowd: &[Vec<VolunteerId>],
        followers: &Followers,
    ) -> Vec<Pipeline> {
        let (counts, first) = (crowd.iter().map(Vec::len), u64::from(region.unwrap_or(0)) << 16);
        let empty =
            |at| Pipeline { label: first + at as u64, region, seats: vec![None; crowd.len()] };
        let mut pipelines = Vec::from_iter((0..counts.clone().max().unwrap_or(0)).map(empty));
        // One who is dealt in makes its stage one too many, and must not be the one left over more often than
        // others are, or those would meet in the few mixed pipelines.
        let usual = (counts.sum::<usize>() + crowd.len() / 2) / crowd.len();
        let mover = |&id: &VolunteerId| {
            let reach =
                if region.is_none() || self.near.contains_key(&id) { usize::MAX } else { usual };
            Mover { id, from: None, lot: self.lot("seat", id, region), reach }
        };
        for (stage, ids) in crowd.iter().enumerate() {
            let mut movers = Vec::from_iter(ids.iter().map(mover));
            movers.sort_unstable_by_key(|it| (it.reach, it.lot));
            seat(&mut pipelines, stage, movers, followers);
        }
        pipelines
    }

    /// By weighted rendezvous hashing, so that few change their region as the `sizes` change.
    fn region_of(&self, id: VolunteerId, sizes: &BTreeMap<Region, u32>) -> Option<Region> {
        self.near.get(&id).copied().or_else(|| {
            let lot = self.lot("region", id, None);
            let wait = |(region, size): (&Region, &u32)| {
                let even = rank(lot, (*region).into()) as f64 / u64::MAX as f64;
                (-even.ln() / f64::from(*size), *region)
            };
            sizes.iter().map(wait).min_by(|a, b| a.0.total_cmp(&b.0)).map(|it| it.1)
        })
    }

    /// A volunteer's secret number for this `purpose`, in the present round of `region`.
    fn lot(&self, purpose: &str, id: VolunteerId, region: Option<Region>) -> u64 {
        let round = (self.deals + u64::from(region.unwrap_or(0))) / self.regions.max(1);
        let digest = digest_of("hearthmesh lot", &(self.secret, purpose, round, id));
        u64::from_le_bytes(*digest.first_chunk().expect("a digest has 32 bytes"))
    }
}
