//! What the judge knows of volunteers, for operators only: it would tell one when it is checked.

use std::f64::consts::LN_10;

use hearthmesh_protocol::{Name, Standing, VolunteerId};
use serde::{Deserialize, Serialize};

use crate::{Judge, Sign};

/// One volunteer's page on the dashboard.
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

/// A volunteer that is in quarantine or due there.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Watched {
    /// Its public name.
    pub volunteer: Name,
    /// The signs that put it on the watch list for its present term, each with its e-value.
    pub signs: Vec<(Sign, f64)>,
    /// Rows beyond the bound, too few to convict.
    pub hits: usize,
    /// Requests still to be served in quarantine.
    pub quarantine_requests: u32,
    /// The same, under the name that clients first knew.
    pub escrow_requests: u32,
    /// Whether it serves them in `exact` now.
    pub exact: bool,
    /// Its learned baseline, as a share of the noise bound.
    pub baseline: f32,
}

impl Profile {
    /// None for a stranger, and for a flagged volunteer, whose record has become evidence.
    pub fn of(judge: &Judge, name: Name) -> Option<Self> {
        let (id, _) = judge.roster().members.iter().find(|(_, it)| it.name == name)?;
        Self::of_member(judge, *id)
    }

    /// The same by id, since the two keys of a contested invitation have one name.
    pub fn of_member(judge: &Judge, id: VolunteerId) -> Option<Self> {
        let (member, record) = (judge.roster().members.get(&id)?, judge.records.get(id)?);
        Some(Self {
            hops: record.hits.latest.hops.begun,
            clean_hops: record.clean_hops,
            hits: record.hits.count,
            quarantined: member.orders.quarantined,
            baseline: record.signs.baseline.level,
            history: record.signs.baseline.history(),
            log10_e_value: record.hits.latest.growth(&judge.budget).fold(0.0, f64::max) / LN_10,
            log10_threshold: judge.budget.for_hits(id) / LN_10,
        })
    }
}

impl Watched {
    /// All who serve, and are in quarantine or due there.
    pub fn all(judge: &Judge) -> Vec<Self> {
        let watched = judge.roster().members.iter().filter_map(|(id, member)| {
            let record = judge.records.get(*id)?;
            let requests = record.quarantine.requests_left();
            let listed_for = record.signs.listed_for.filter(|_| record.quarantine.has_term());
            (member.standing == Standing::Serving && requests > 0).then(|| Self {
                volunteer: member.name,
                signs: listed_for.into_iter().collect(),
                hits: record.hits.count as usize,
                quarantine_requests: requests,
                escrow_requests: requests,
                exact: member.orders.exact,
                baseline: record.signs.baseline.level,
            })
        });
        watched.collect()
    }
}
