//! The statistics of a tensor that a tap keeps in place of its values.

use hearthmesh_model::{Matrix, Tensor};
use serde::{Deserialize, Serialize};

/// The rows looked at. More would slow the tapped volunteer, and would tell the request's size.
const ROWS: usize = 2;

/// How many statistics there are.
pub(super) const STATISTICS: usize = 14;

/// What the first rows of a tensor are like.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Glimpse {
    /// NaN where there is none. The first is the logarithm of the first row's root mean square.
    pub statistics: [f32; STATISTICS],
    /// One bit for each of the first 64 values. Near copies agree in most, at any stage.
    pub signs: u64,
    /// Likewise, for whether a value is large: this survives a change of signs.
    pub sizes: u64,
}

impl Glimpse {
    pub(super) fn of(tensor: &Tensor, computed: &Tensor) -> Self {
        let (x, y) = (head(tensor), head(computed));
        let row = x.row(0);
        let scale = rms(row).max(f32::MIN_POSITIVE);
        let mean_of = |of: &dyn Fn(f32) -> f32| {
            row.iter().map(|value| of(value / scale)).sum::<f32>() / row.len() as f32
        };
        let typical = mean_of(&f32::abs);
        let peak = (0..row.len()).max_by(|&a, &b| row[a].abs().total_cmp(&row[b].abs()));
        let peak = peak.expect("a row has a value");
        let second = (x.rows() > 1).then(|| x.row(1));
        let beside = |of: &dyn Fn(&[f32]) -> f32| second.map_or(f32::NAN, of);
        let statistics = [
            scale.ln(),
            mean_of(&|value| value),
            typical,
            mean_of(&|value| value.powi(3)),
            mean_of(&|value| value.powi(4)),
            mean_of(&|value| f32::from(value == 0.0)),
            row[peak].abs() / scale,
            peak as f32,
            row.iter().fold(0, |bits, value| bits | value.to_bits()).trailing_zeros() as f32,
            // What the model makes of it: inputs that were searched for stand out here.
            (rms(y.row(0)) / scale).ln(),
            cosine(row, y.row(0)),
            beside(&|second| (rms(second) / scale).ln()),
            beside(&|second| cosine(row, second)),
            beside(&|second| second[peak].abs() / rms(second)),
        ];
        let bits = |test: &dyn Fn(f32) -> bool| {
            row.iter().take(64).fold(0, |bits, value| bits << 1 | u64::from(test(*value)))
        };
        let sizes = bits(&|value| value.abs() > typical * scale);
        Self { statistics, signs: bits(&|value| value > 0.0), sizes }
    }
}

fn head(tensor: &Tensor) -> Matrix {
    let length = tensor.rows().min(ROWS) * tensor.width() * tensor.element().size();
    let head = Tensor::new(tensor.element(), tensor.width(), tensor.bytes().slice(..length));
    head.expect("whole rows").unpack()
}

fn dot(a: &[f32], b: &[f32]) -> f32 {
    a.iter().zip(b).map(|(a, b)| a * b).sum()
}

fn rms(row: &[f32]) -> f32 {
    (dot(row, row) / row.len() as f32).sqrt()
}

fn cosine(a: &[f32], b: &[f32]) -> f32 {
    dot(a, b) / (rms(a) * rms(b) * a.len() as f32)
}
