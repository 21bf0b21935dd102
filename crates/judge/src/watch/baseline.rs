//! A volunteer's usual drift.
//!
//! Invariant: learning only ever lowers a baseline. It rises only after a departure has been acted
//! on or the model has changed, and never above its class's, so no slow ramp can teach the pool a false normal.

use hearthmesh_model::Class;
use serde::{Deserialize, Serialize};

use crate::Budget;

/// Clean hops that are averaged before the baseline learns from them.
const EPOCH_HOPS: usize = 64;
/// Drift may average this multiple of the baseline, since inputs differ.
const TOLERANCE: f32 = 1.5;
/// A departure to no more than this multiple of the level of its class is taken for honest.
const EXPLAINED: f32 = 1.25;
/// No hop counts as more than this multiple of what is tolerated, so a few odd inputs say little.
const ODDS_MAX: f32 = 3.0;
/// Below this a volunteer computes exactly, and ratios mean nothing.
const LEVEL_MIN: f32 = 1e-3;

/// The learned baseline, and the latest levels.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Baseline {
    pub level: f32,
    class_level: f32,
    /// A ring, whose oldest is at `next` once it is full.
    recent: Vec<f32>,
    next: usize,
}

impl Baseline {
    /// Starts from the level of the class's noisiest machine on ordinary inputs, as the model
    /// crate's example `levels` prints it.
    pub fn of(class: Class, budget: &Budget) -> Self {
        let level = budget.honest_level.unwrap_or(match class {
            Class::Exact => LEVEL_MIN,
            Class::Fp32 => 0.21,
            Class::Tf32 => 0.25,
            Class::Fp16Acc16 => 0.31,
            Class::Fp16 | Class::Bf16 | Class::Q8 => 0.34,
        });
        Self { level, class_level: level, recent: Vec::new(), next: 0 }
    }

    /// Takes the level of a hop inside the bound, and gives it as a multiple of what is tolerated.
    pub fn observe(&mut self, level: f32) -> f64 {
        let odds = (level / (TOLERANCE * self.level)).clamp(0.0, ODDS_MAX);
        match self.recent.get_mut(self.next) {
            Some(oldest) => *oldest = level,
            None => self.recent.push(level),
        }
        self.next = (self.next + 1) % EPOCH_HOPS;
        if self.next == 0 {
            self.level = self.level.min(mean(&self.recent));
        }
        odds.into()
    }

    /// Takes the present drift for normal, as after a driver update, as far as the class explains it.
    /// Returns whether the class explains all of it.
    pub fn accept(&mut self) -> bool {
        let history = self.history();
        let latest = mean(&history[history.len().saturating_sub(EPOCH_HOPS / 8)..]);
        self.level = latest.max(TOLERANCE * self.level).min(self.class_level);
        // Levels from before the change would only drag it down again.
        (self.recent, self.next) = (Vec::new(), 0);
        latest <= EXPLAINED * self.class_level
    }

    /// Starts from its class's level again.
    pub fn unlearn(&mut self) {
        (self.level, self.recent, self.next) = (self.class_level, Vec::new(), 0);
    }

    /// The latest levels, oldest first.
    pub fn history(&self) -> Vec<f32> {
        let (newer, older) = self.recent.split_at(self.next.min(self.recent.len()));
        [older, newer].concat()
    }
}

fn mean(levels: &[f32]) -> f32 {
    (levels.iter().sum::<f32>() / levels.len().max(1) as f32).max(LEVEL_MIN)
}
