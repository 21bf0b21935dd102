//! How far the open streams are from running through whole pipelines with even load.
//!
//! Batches are not simulated. But steps travel together only as far as their routes agree, so this
//! tells what a real pool's batches would come to.

use hearthmesh_protocol::{Route, VolunteerId};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::report::Report;

const SAMPLE_EVERY_S: f64 = 5.0;

/// At one moment, over the volunteers that have any stream.
#[derive(Clone, Copy, Debug, Default)]
struct Sample {
    /// The distinct routes through a volunteer, on average.
    routes: f64,
    /// The volunteers that it takes steps from or passes them to, on average.
    neighbours: f64,
    /// The streams of the busiest, over the mean.
    busiest: f64,
}

#[derive(Default)]
pub struct Scatter {
    due_s: f64,
    last: Sample,
    most: Sample,
}

impl Sample {
    fn of(streams: impl Iterator<Item = Route>) -> Option<Self> {
        let mut loads = FxHashMap::<VolunteerId, u32>::default();
        let mut routes = FxHashSet::default();
        for route in streams {
            route.iter().for_each(|id| *loads.entry(*id).or_default() += 1);
            routes.insert(route);
        }
        let pairs = FxHashSet::from_iter(routes.iter().flat_map(|route| route.windows(2)));
        let volunteers = loads.len() as f64;
        let mean_load = f64::from(loads.values().sum::<u32>()) / volunteers;
        Some(Self {
            routes: routes.iter().map(|route| route.len()).sum::<usize>() as f64 / volunteers,
            neighbours: 2.0 * pairs.len() as f64 / volunteers,
            busiest: f64::from(*loads.values().max()?) / mean_load,
        })
    }
}

impl Scatter {
    /// Looks at the routes of the open `streams`, if it is time to.
    pub fn handle_streams(&mut self, now_s: f64, streams: impl Iterator<Item = Route>) {
        if now_s < self.due_s {
            return;
        }
        self.due_s = now_s + SAMPLE_EVERY_S;
        let Some(sample) = Sample::of(streams) else { return };
        self.last = sample;
        self.most = Sample {
            routes: self.most.routes.max(sample.routes),
            neighbours: self.most.neighbours.max(sample.neighbours),
            busiest: self.most.busiest.max(sample.busiest),
        };
    }

    /// Adds its figures, if there ever was a stream. The busiest's load says little while there are few.
    pub fn enter(&self, report: &mut Report) {
        let figures = [
            ("routes_per_volunteer_most", self.most.routes),
            ("routes_per_volunteer_last", self.last.routes),
            ("neighbours_per_volunteer_most", self.most.neighbours),
            ("neighbours_per_volunteer_last", self.last.neighbours),
            ("busiest_over_mean_last", self.last.busiest),
        ];
        let measured = figures.into_iter().filter(|(_, figure)| *figure > 0.0);
        report.figures.extend(measured.map(|(name, figure)| (name.into(), figure)));
    }
}
