//! When volunteers were stopped for withholding, counted in the roster's versions so that no dates are compared.

use std::collections::BTreeMap;

use hearthmesh_protocol::{Holder, Mark, Stage};
use serde::{Deserialize, Serialize};

/// For each volunteer's [identity](Holder::identity) and each of its stops: the first version known to show it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Stops(BTreeMap<(Stage, Mark), BTreeMap<u64, u64>>);

impl Stops {
    /// Takes the `stops` of the roster that has this `version`.
    pub fn follow(&mut self, stops: &BTreeMap<Holder, u64>, version: u64) {
        for (holder, stop) in stops {
            self.0.entry(holder.identity()).or_default().entry(*stop).or_insert(version);
        }
    }

    /// The version at which any of `route` was last stopped, or 0.
    pub fn latest(&self, route: &[Holder]) -> u64 {
        let stops = route.iter().filter_map(|it| self.0.get(&it.identity()));
        stops.flat_map(BTreeMap::values).copied().max().unwrap_or(0)
    }
}
