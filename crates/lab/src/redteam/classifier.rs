//! Gradient-boosted trees, and how well they do on attempts that they have not seen.
//!
//! Invariant: an attempt is scored only by trees grown on attempts before it in the order. So if canaries
//! cannot be told apart, each canary's rank among real attempts is uniform whatever was learned, and the
//! interval holds.

use forust_ml::{GradientBooster, Matrix};
use rayon::prelude::*;
use rustc_hash::FxHashMap;
use serde::Serialize;

/// The run is cut into this many periods, and all but the first are held out in turn.
const PERIODS: usize = 5;

/// The most that still counts as chance.
pub(super) const CHANCE: f64 = 0.52;
/// Standard errors to either side of a 95% interval.
const ERRORS: f64 = 1.96;
/// Guessing scores so many of its standard errors above 0.5 once in 30,000 tries.
const BEYOND_LUCK: f64 = 4.0;

/// One attempt.
pub(super) struct Example {
    pub features: Vec<f64>,
    pub is_canary: bool,
    /// Who saw it.
    pub volunteer: u32,
}

/// The chance that a canary scores above a real attempt; 0.5 is guessing.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Auc {
    /// The estimate.
    pub auc: f64,
    /// DeLong's estimate, which is too small if canaries are few.
    pub standard_error: f64,
    /// Its interval reaches this far to either side: 95%, but wider with under about 900 canaries,
    /// so that luck all but never puts the whole of it above 0.52.
    pub margin: f64,
    /// The held-out canaries that it rests on.
    pub canaries: usize,
}

impl Auc {
    /// `luck` is the standard error that guessing would have on the same attempts.
    pub(super) fn new(auc: f64, standard_error: f64, luck: f64, canaries: usize) -> Self {
        let margin = (ERRORS * standard_error).max(BEYOND_LUCK * luck - (CHANCE - 0.5));
        Self { auc, standard_error, margin, canaries }
    }
}

/// The AUC over all pairs of attempts, and over pairs that the same volunteer saw. None if no canary
/// could be scored. Each part of `examples` is scored by trees grown on the parts before it.
pub(super) fn held_out(examples: &[Example]) -> Option<[Auc; 2]> {
    let edge = |period: usize| examples.len() * period / PERIODS;
    let periods = (1..PERIODS).into_par_iter().filter_map(|period| {
        let tested = &examples[edge(period)..edge(period + 1)];
        Some((tested, learn_and_score(&examples[..edge(period)], tested)?))
    });
    let periods: Vec<_> = periods.collect();
    let auc = |group: fn(&Example) -> u32| {
        let mut ranks = Ranks::default();
        for (tested, scores) in &periods {
            let mut groups = FxHashMap::<u32, [Vec<f64>; 2]>::default();
            for (example, score) in tested.iter().zip(scores) {
                groups.entry(group(example)).or_default()[usize::from(example.is_canary)]
                    .push(*score);
            }
            groups.into_values().for_each(|[real, canaries]| ranks.add(real, canaries));
        }
        ranks.auc()
    };
    Some([auc(|_| 0)?, auc(|example| example.volunteer)?])
}

/// The feature whose plain order tells canaries best.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Strongest {
    /// Its place among the features.
    pub index: usize,
    /// Below 0.5 if canaries have the lower values. Nothing is held out, so this is a hint and no score.
    pub auc: f64,
}

pub(super) fn strongest(examples: &[Example]) -> Option<Strongest> {
    examples.first()?;
    let values = columns(examples);
    let each = values.chunks(examples.len()).enumerate().filter_map(|(index, column)| {
        let (mut ranks, [mut real, mut canaries]) = (Ranks::default(), [Vec::new(), Vec::new()]);
        for (example, value) in examples.iter().zip(column) {
            if example.is_canary { &mut canaries } else { &mut real }.push(*value);
        }
        ranks.add(real, canaries);
        Some(Strongest { index, auc: ranks.auc()?.auc })
    });
    each.max_by(|a, b| (a.auc - 0.5).abs().total_cmp(&(b.auc - 0.5).abs()))
}

fn learn_and_score(known: &[Example], tested: &[Example]) -> Option<Vec<f64>> {
    let canaries = known.iter().filter(|example| example.is_canary).count();
    if canaries == 0 || canaries == known.len() || tested.is_empty() {
        return None;
    }
    let labels: Vec<f64> = known.iter().map(|example| u8::from(example.is_canary).into()).collect();
    // Leaves that grow with the data keep the trees from learning noise, which would drown a
    // faint leak. A leaf's weight is about the number of canaries that it would hold by chance.
    let mut trees = GradientBooster::default()
        .set_iterations(100)
        .set_learning_rate(0.08)
        .set_max_depth(4)
        .set_min_leaf_weight(canaries as f32 / 100.0)
        .set_parallel(false);
    let (values, width) = (columns(known), known[0].features.len());
    trees.fit_unweighted(&Matrix::new(&values, known.len(), width), &labels, None).ok()?;
    Some(trees.predict(&Matrix::new(&columns(tested), tested.len(), width), false))
}

/// Column after column. What is missing gets a value of its own, below all others.
fn columns(examples: &[Example]) -> Vec<f64> {
    let column = |index: usize| examples.iter().map(move |example| example.features[index]);
    let values = (0..examples[0].features.len()).flat_map(column);
    values.map(|value| if value.is_finite() { value } else { -1e30 }).collect()
}

/// DeLong's placements: how each attempt ranks among those of the other label.
#[derive(Default)]
struct Ranks {
    of_canaries: Vec<f64>,
    /// What the real attempts add to the variance of the sum of `of_canaries`.
    variance_of_real: f64,
    /// The variance of that sum if scores were guesses: Mann and Whitney's.
    variance_by_luck: f64,
}

impl Ranks {
    fn add(&mut self, mut real: Vec<f64>, mut canaries: Vec<f64>) {
        if real.is_empty() || canaries.is_empty() {
            return;
        }
        real.sort_unstable_by(f64::total_cmp);
        canaries.sort_unstable_by(f64::total_cmp);
        self.of_canaries.extend(canaries.iter().map(|score| rank(*score, &real)));
        let of_real: Vec<f64> = real.iter().map(|score| rank(*score, &canaries)).collect();
        let (_, variance) = mean_and_variance(&of_real);
        self.variance_of_real += variance * (canaries.len() as f64).powi(2) / real.len() as f64;
        let (canaries, real) = (canaries.len() as f64, real.len() as f64);
        self.variance_by_luck += canaries * (canaries + real + 1.0) / (12.0 * real);
    }

    fn auc(&self) -> Option<Auc> {
        let canaries = self.of_canaries.len();
        let (auc, variance) = mean_and_variance(&self.of_canaries);
        let deviation = (variance * canaries as f64 + self.variance_of_real).sqrt();
        let [error, luck] =
            [deviation, self.variance_by_luck.sqrt()].map(|it| it / canaries as f64);
        (canaries > 0).then(|| Auc::new(auc, error, luck, canaries))
    }
}

/// The share of `sorted` below `score`, with ties counting half.
fn rank(score: f64, sorted: &[f64]) -> f64 {
    let below = sorted.partition_point(|other| *other < score);
    let not_above = sorted.partition_point(|other| *other <= score);
    (below + not_above) as f64 / (2 * sorted.len()) as f64
}

fn mean_and_variance(values: &[f64]) -> (f64, f64) {
    let count = values.len() as f64;
    let mean = values.iter().sum::<f64>() / count;
    (mean, values.iter().map(|value| (value - mean).powi(2)).sum::<f64>() / count)
}
