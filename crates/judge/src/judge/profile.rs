//! What the judge knows of one volunteer, for its page on the dashboard.

use std::f64::consts::LN_10;

use hearthmesh_protocol::Name;
use serde::Serialize;

use super::Judge;

/// For operators only: it would tell a volunteer when it is checked.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Profile {
    /// The hops that were begun through it.
    pub hops: u64,
    /// Those that were recomputed, and found inside the noise bound.
    pub clean_hops: u64,
    /// Those found beyond it.
    pub hits: u32,
    /// Whether each of its hops is now checked.
    pub quarantined: bool,
    /// Its learned baseline, as a share of the noise bound.
    pub baseline: f32,
    /// The drift of its latest clean hops, oldest first.
    pub history: Vec<f32>,
    /// The evidence against it so far, as a power of ten.
    pub log10_e_value: f64,
    /// The evidence that would convict it.
    pub log10_threshold: f64,
}

impl Judge {
    /// None for a stranger, and for a flagged volunteer, whose record has become evidence.
    pub fn profile(&self, name: Name) -> Option<Profile> {
        let (id, member) = self.roster().members.iter().find(|(_, it)| it.name == name)?;
        let record = self.records.get(*id)?;
        Some(Profile {
            hops: record.hits.latest.begun,
            clean_hops: record.readings,
            hits: record.hits.count,
            quarantined: member.orders.escrow,
            baseline: record.baseline.level,
            history: record.baseline.history(),
            log10_e_value: record.hits.latest.growth(&self.budget).fold(0.0, f64::max) / LN_10,
            log10_threshold: self.budget.for_hits(*id) / LN_10,
        })
    }
}
