//! The statistics of a tensor that a tap keeps in place of its values.

use std::f32::consts::FRAC_2_PI;

use hearthmesh_model::{Matrix, Tensor};
use serde::{Deserialize, Serialize};

/// The rows looked at. With more, the tap could fall behind its volunteer.
pub(super) const ROWS: usize = 64;

/// What the first rows of a tensor are like.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Content {
    /// Of the first two rows; NaN where there is none. The first is the logarithm of the first
    /// row's root mean square.
    pub statistics: [f32; 14],
    /// Of all the rows. These are sharp enough to show a generator's own sampling error.
    pub totals: [f32; 13],
    /// One bit for each of the first 64 values. Near copies agree in most, at any stage.
    pub signs: u64,
    /// Likewise, for whether a value is large: this survives a change of signs.
    pub sizes: u64,
}

impl Content {
    pub(super) fn of(tensor: &Tensor, computed: &Tensor) -> Self {
        let (x, y) = (head(tensor, ROWS), head(computed, 1));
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
        Self { statistics, totals: totals(&x), signs: bits(&|value| value > 0.0), sizes }
    }
}

/// Where it can, this multiplies by the root of the count, so that chance has one size.
fn totals(x: &Matrix) -> [f32; 13] {
    let (values, rows) = (x.values(), || x.values().chunks(x.width()));
    let (count, scale) = (values.len() as f32, rms(values).max(f32::MIN_POSITIVE));
    let (mut sums, mut squares) = (vec![0.0; x.width()], vec![0.0; x.width()]);
    let (mut sizes, mut fourths, mut least, mut most) = (0.0, 0.0, f32::MAX, f32::MIN);
    for row in rows() {
        for ((value, sum), square) in row.iter().zip(&mut sums).zip(&mut squares) {
            (least, most) = (least.min(*value), most.max(*value));
            let value = value / scale;
            (*sum, *square) = (*sum + value, *square + value * value);
            (sizes, fourths) = (sizes + value.abs(), fourths + value.powi(4));
        }
    }
    let logs: Vec<f32> = rows().map(|row| (rms(row) / scale).ln()).collect();
    let set = rows().map(|row| row.iter().filter(|value| **value != 0.0).count());
    let cosines = rows().zip(rows().skip(1)).map(|(row, next)| cosine(row, next));
    [
        scale.ln() * count.sqrt(),
        sums.iter().sum::<f32>() / count.sqrt(),
        (sizes / count - FRAC_2_PI.sqrt()) * count.sqrt(),
        (fourths / count - 3.0) * count.sqrt(),
        least,
        most,
        most.max(-least) / scale / (2.0 * count.ln()).sqrt(),
        // Whether channels have means, and scales, of their own.
        dot(&sums, &sums) / count,
        (rms(&squares).powi(2) / x.rows() as f32 - x.rows() as f32) / 2.0,
        // Whether rows differ, and whether neighbours are alike.
        rms(&logs),
        set.min().unwrap_or_default() as f32,
        cosines.sum::<f32>() / (x.rows() as f32).sqrt(),
        dot(values, &values[1..]) / (scale * scale * count.sqrt()),
    ]
}

fn head(tensor: &Tensor, rows: usize) -> Matrix {
    let length = tensor.rows().min(rows) * tensor.element().row_bytes(tensor.width());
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
