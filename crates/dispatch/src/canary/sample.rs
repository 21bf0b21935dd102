//! Measures a few rows of a live input: which kind it is, and the sizes of its values.

use hearthmesh_model::{Element, Matrix, Tensor};

/// Rows measured.
const ROWS: usize = 4;
/// A channel is loud if it is this many times the row's median size.
const LOUD: f32 = 12.0;
/// More loud channels than this are taken for a heavy tail.
const MOST_LOUD: usize = 8;
/// Rows whose scales differ by more than this factor have a scale each.
const EVEN: f32 = 2.0;

/// Inputs whose values can be pooled.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Kind {
    /// The narrowest type that holds the values.
    pub precision: Element,
    /// The type in which they travel.
    pub element: Element,
    pub spread: Spread,
    pub has_loud_channels: bool,
    /// Its rows come from a vocabulary.
    pub has_words: bool,
}

/// How the sizes of values are spread over an input.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Spread {
    /// Most values are zero.
    Sparse,
    /// All rows have about one scale: this power of two.
    Even(i8),
    /// Each row has a scale of its own.
    Uneven,
}

/// The first rows of an input.
pub(super) struct Sample {
    pub kind: Kind,
    pub values: Matrix,
    /// For each row, the root mean square of the channels that are not loud.
    pub scales: Vec<f32>,
    pub loud_channels: Vec<usize>,
}

impl Sample {
    pub(super) fn of(input: &Tensor, has_words: bool) -> Self {
        let (element, width) = (input.element(), input.width());
        let length = input.rows().min(ROWS) * width * element.size();
        let head = Tensor::new(element, width, input.bytes().slice(..length));
        let values = head.expect("whole rows").unpack();
        let (precision, mut sizes) = (Tensor::pack(&values).element(), values.clone());
        sizes.values_mut().iter_mut().for_each(|value| *value = value.abs());

        let zeros = sizes.values().iter().filter(|size| **size == 0.0).count();
        let is_sparse = 4 * zeros > 3 * sizes.values().len();
        let loud_channels = if is_sparse { Vec::new() } else { loud_channels(&sizes) };
        let scales: Vec<f32> =
            (0..sizes.rows()).map(|row| quiet_scale(sizes.row(row), &loud_channels)).collect();
        let least = scales.iter().copied().fold(f32::MAX, f32::min);
        let most = scales.iter().copied().fold(0.0, f32::max);
        let spread = if is_sparse {
            Spread::Sparse
        } else if most > EVEN * least {
            Spread::Uneven
        } else {
            Spread::Even(((most.log2() + least.log2()) / 2.0).round() as i8)
        };
        let has_loud_channels = !loud_channels.is_empty();
        let kind = Kind { precision, element, spread, has_loud_channels, has_words };
        Self { kind, values, scales, loud_channels }
    }
}

fn loud_channels(sizes: &Matrix) -> Vec<usize> {
    let mut energy = vec![0.0; sizes.width()];
    for row in sizes.values().chunks(sizes.width()) {
        // A rough median will do, and this is on the request's path.
        let mut some: Vec<f32> = row.iter().copied().filter(|size| *size > 0.0).take(48).collect();
        if some.is_empty() {
            continue;
        }
        let middle = some.len() / 2;
        let per_median = some.select_nth_unstable_by(middle, f32::total_cmp).1.recip();
        energy.iter_mut().zip(row).for_each(|(sum, size)| *sum += (size * per_median).powi(2));
    }
    let threshold = LOUD * LOUD * sizes.rows() as f32;
    let loud: Vec<usize> =
        (0..energy.len()).filter(|channel| energy[*channel] > threshold).collect();
    if loud.len() <= MOST_LOUD && 4 * loud.len() < energy.len() { loud } else { Vec::new() }
}

fn quiet_scale(row: &[f32], loud_channels: &[usize]) -> f32 {
    let energy = |size: &f32| f64::from(*size).powi(2);
    let loud: f64 = loud_channels.iter().map(|channel| energy(&row[*channel])).sum();
    let quiet = (row.iter().map(energy).sum::<f64>() - loud).max(0.0);
    ((quiet / (row.len() - loud_channels.len()) as f64).sqrt() as f32).max(f32::MIN_POSITIVE)
}
