//! The rows on which each expert is calibrated.
//!
//! An expert that the text seldom or never chooses would be fitted to a handful of rows, or to none. So its
//! own rows are made up to a fair number with those that came nearest to choosing it.

use super::observe::Inputs;
use crate::language::{family::Experts, reference::ranked};

/// An expert is calibrated on at least so many rows, and on at least this part of all.
const ROWS_MIN: usize = 256;
const PART_MIN: usize = 8;

/// How near each row came to each expert.
pub(super) struct Margins {
    experts: usize,
    /// Each logit, less that of the last expert that its row chose.
    values: Vec<f32>,
}

impl Margins {
    /// From each row's `logits`.
    pub fn of(logits: &[f32], experts: Experts) -> Self {
        let of_row = |logits: &[f32]| {
            let (logits, shared) = logits.split_at(experts.offered());
            let last = logits[ranked(logits)[experts.chosen - 1]];
            Vec::from_iter(
                logits.iter().map(|logit| logit - last).chain(shared.iter().map(|_| 0.0)),
            )
        };
        Self {
            experts: experts.count,
            values: logits.chunks(experts.count).flat_map(of_row).collect(),
        }
    }

    /// Those of `all`, which the router was given, that calibrate `expert`.
    pub fn inputs_for(&self, expert: usize, all: &Inputs) -> Inputs {
        let margin = |row: &usize| self.values[row * self.experts + expert];
        let mut rows = Vec::from_iter(0..self.values.len() / self.experts);
        rows.sort_by(|a, b| margin(b).total_cmp(&margin(a)));
        let own = rows.iter().filter(|row| margin(row) >= 0.0).count();
        rows.truncate(own.max(ROWS_MIN).max(rows.len() / PART_MIN));
        let values = rows.iter().flat_map(|row| &all.values[row * all.width..][..all.width]);
        Inputs { width: all.width, values: values.copied().collect() }
    }
}
