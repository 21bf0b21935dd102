//! What decides a run, beside its scenario.

use std::fmt;

use hearthmesh_judge::Budget;
use serde::Serialize;

use crate::{
    arrivals::Arrivals,
    scenario::{Attack, PoolPlan, Scenario},
};

/// The rows that may be really computed at each stage over all runs, at a width of 256: about a
/// minute of one core.
const REAL_ROWS_MAX: f64 = 60_000.0;
/// An altered row costs as much as this many audited ones, and one that a framer searched for more.
const ALTERED_ROW_COST: f64 = 3.0;
const FRAMED_ROW_COST: f64 = 15.0;

/// With its scenario, this repeats a run exactly. All but the first two are for experiments.
#[derive(Clone, Copy, Debug, Default)]
pub struct Settings {
    /// Stands for all the pool's secrets: draws, routes, ids, deals, canaries and dither.
    pub secret_seed: u64,
    /// Where audited hops get their scores.
    pub scores: Scores,
    /// The judge's budget, in place of the pool's.
    pub budget: Option<Budget>,
    /// The chance that an audit takes an honest hop for a hit.
    pub glitch_rate: f64,
    /// The busiest user brings about a loud row, a steady direction and a moved answer in every coarse hop
    /// of its requests, though no known input does that to every volunteer.
    // This and the settings below gain a pool nothing, and nor does `glitch_rate`. They are off so
    // that a scenario runs as written. A campaign or a test turns one on to try that attack, or
    // with `until_caught` to save time, which was not measured. Only `keep_quiet` has a journal
    // entry: journal/bugs/bug-61-volunteers.md.
    pub frames: bool,
    /// Ends the traffic at the last cheater's verdict, or with none at the first.
    pub until_caught: bool,
    /// Every cheater is told when it is in quarantine, and behaves meanwhile.
    pub tips_off: bool,
    /// A cheater passes on each step that it altered so many microseconds late.
    pub altering_us: u64,
    /// No volunteer says that it is behind.
    pub keep_quiet: bool,
    /// None owns to more than so many microseconds for an attempt.
    pub cost_told_max_us: Option<u32>,
}

/// Where audited hops get their scores.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Scores {
    /// Really compute every audited hop
    Real,
    /// Draw from pools of really computed hops
    #[default]
    Pooled,
}

impl Settings {
    /// The pool as it is in production.
    pub fn new(secret_seed: u64, scores: Scores) -> Self {
        Self { secret_seed, scores, ..Self::default() }
    }
}

/// The budget that such a pool has in production.
pub fn budget_of(pool: &PoolPlan) -> Budget {
    if pool.model.is_some() { Budget::LANGUAGE } else { Budget::default() }
}

impl Scores {
    /// Real arithmetic, if so many `runs` of `scenario` can afford it.
    pub fn affordable(scenario: &Scenario, runs: usize) -> Self {
        let altering = scenario.cheaters.iter().map(|cheater| match cheater.attack {
            Attack::FrameNext => FRAMED_ROW_COST * cheater.share,
            _ => ALTERED_ROW_COST * cheater.share,
        });
        let altering = altering.sum::<f64>() / f64::from(scenario.pool.per_stage());
        let share = hearthmesh_judge::coverage(&Default::default(), 0) + altering;
        let row_cost = share * runs as f64 * scenario.pool.row_cost().max(0.05);
        let mut cost = 0.0;
        let too_much = scenario.pool.model.is_some()
            || Arrivals::new(scenario).any(|arrival| {
                cost += row_cost * arrival.input.rows as f64;
                cost > REAL_ROWS_MAX
            });
        if too_much { Self::Pooled } else { Self::Real }
    }
}

impl fmt::Display for Scores {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(if *self == Self::Real { "real" } else { "pooled" })
    }
}
