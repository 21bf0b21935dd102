//! A batch's rows, grouped by the experts that they go to. Every device takes these from the host.

use std::ops::Range;

use bytemuck::{Pod, Zeroable};

use crate::definition::routing::route_and_share;

/// One row's visit to one expert.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
pub struct Visit {
    /// Its number in the batch.
    pub row: u32,
    /// What the expert's result is multiplied by.
    pub weight: f32,
}

/// All visits of a batch in one layer.
#[derive(Default)]
pub struct Routes {
    /// Expert by expert. No row visits an expert twice.
    pub visits: Vec<Visit>,
    /// Each expert that has any, with their place, in the order in which results are added to the rows.
    pub experts: Vec<(usize, Range<usize>)>,
}

impl Routes {
    /// From each row's `logits` for so many `experts`, of which it takes `chosen`, and the last if it `shares_last`.
    pub fn of(logits: &[f32], experts: usize, chosen: usize, shares_last: bool) -> Self {
        let mut by_expert = vec![Vec::new(); experts];
        for (row, logits) in (0..).zip(logits.chunks(experts)) {
            for (expert, weight) in route_and_share(logits, chosen, shares_last) {
                by_expert[expert].push(Visit { row, weight });
            }
        }
        let mut routes = Self::default();
        for (expert, own) in by_expert.into_iter().enumerate().filter(|it| !it.1.is_empty()) {
            let first = routes.visits.len();
            routes.visits.extend(own);
            routes.experts.push((expert, first..routes.visits.len()));
        }
        routes
    }
}
