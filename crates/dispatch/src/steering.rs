//! Draws a pipeline for a trip, and trades canaries for real requests so that suspects get probes.
//!
//! That shows across pipelines, so it is done only as far as requests are too short for the usual
//! share of canaries to do: not at all where a probe brings 3.3 rows or more.
//!
//! Invariants:
//! - As many canaries move to the suspects' pipelines as other trips move away, on average, so
//!   every pipeline keeps its rate.
//! - A draw depends on no earlier one. With a count or a debt, a suspect could tell when its next
//!   probe is due.

use hearthmesh_protocol::Stage;
use rand::Rng;

use crate::{canary::SHARE, volunteers::Volunteers};

/// The rows of probes that a suspect is to get for each trip, while other pipelines have any to give.
const PROBED_ROWS_PER_TRIP: f64 = 0.066;
/// The most of its trips that are canaries.
const PROBE_SHARE_MAX: f64 = 0.055;
const TRIPS_AVERAGED: f64 = 256.0;

#[derive(Clone, Copy)]
pub(crate) struct Draw {
    pub(crate) pipeline: usize,
    /// The stage of the suspect that this canary was steered to.
    pub(crate) steered_to: Option<Stage>,
}

#[derive(Debug, Default)]
pub(crate) struct Steering {
    /// The rows after the first that a probe would bring, as a mean over the latest trips.
    further_rows: f64,
}

impl Steering {
    pub(crate) fn handle_trip(&mut self, probed_rows: u32) {
        self.further_rows += (f64::from(probed_rows - 1) - self.further_rows) / TRIPS_AVERAGED;
    }

    /// Panics if there is no pipeline.
    pub(crate) fn draw(&self, all: &Volunteers, fresh_canary: bool, rng: &mut impl Rng) -> Draw {
        let pipelines = all.roster.pipelines();
        let even = Draw { pipeline: rng.random_range(0..pipelines), steered_to: None };
        let probed =
            all.suspects.iter().filter(|it| it.escort.is_some() || it.stage == Stage::FIRST);
        let probed = probed.filter_map(|suspect| Some((suspect.pipeline?, suspect.stage)));
        if probed.clone().any(|(pipeline, _)| pipeline == even.pipeline) == fresh_canary {
            return even;
        }

        let mut probed: Vec<_> = probed.collect();
        probed.sort_unstable();
        probed.dedup_by_key(|(pipeline, _)| *pipeline);
        let (takers, givers) = (probed.len(), pipelines.saturating_sub(probed.len()));
        // The share of each taker's trips that is traded.
        let wanted = PROBE_SHARE_MAX.min(PROBED_ROWS_PER_TRIP / (1.0 + self.further_rows)) - SHARE;
        let traded = wanted.min(SHARE * givers as f64 / takers as f64);
        if fresh_canary && rng.random::<f64>() * SHARE * (givers as f64) < traded * takers as f64 {
            let (pipeline, stage) = probed[rng.random_range(0..takers)];
            Draw { pipeline, steered_to: Some(stage) }
        } else if !fresh_canary && rng.random::<f64>() * (1.0 - SHARE) < traded {
            let skip = |giver, (taker, _): &(usize, Stage)| giver + usize::from(*taker <= giver);
            Draw { pipeline: probed.iter().fold(rng.random_range(0..givers), skip), ..even }
        } else {
            even
        }
    }
}
