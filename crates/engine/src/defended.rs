//! What stands between a user's own rows and a backend of the stand-in. A request has no other
//! route to turn to, so where [`Guarded`](crate::Guarded) would decline, this computes the row itself.
//!
//! Invariants:
//! - The backend sees only rows and batches of sizes that were tested, freshly dithered.
//! - Unless it is `checked`, what it answers is passed on unjudged: a volunteer answers for its backend.
//! - If it is, no output is beyond the noise bound, whatever the backend does.

use std::{iter::repeat_n, ops::RangeInclusive, sync::Arc};

use hearthmesh_model::{Arithmetic, Block, Class, Element, Fusion, Matrix, Tensor, Weights};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use rand_distr::StandardNormal;

use crate::{Backend, BackendError, Dithered, guarded::size, stage_test::row_drifts};

const BATCH_ROWS_MAX: usize = 256;
/// Batches of odd rows, beside every size up to 17. Each size may pick another kernel.
const BATCH_ROWS: [usize; 12] = [24, 32, 33, 48, 64, 65, 96, 127, 128, 129, 255, BATCH_ROWS_MAX];
const SHAPES: RangeInclusive<u8> = 1..=9;
/// The rest of the bound is left for dither, and for a more patient attacker.
const DRIFT_MAX: f32 = 0.75;
/// The bound was sized for its class's known kernels. A backend may be so much noisier than they.
const LEVEL_MARGIN: f32 = 1.15;

/// A backend that gets only what it was tested on. The built-in arithmetic computes the rest.
pub struct Defended {
    backend: Dithered,
    block: Arc<dyn Block>,
    /// Of the largest value of a row that the backend gets.
    pub sizes: RangeInclusive<f32>,
    /// Whether each hop is audited before it is signed.
    pub checked: bool,
}

impl Defended {
    /// No backend gets rows of other sizes. The built-in kernels pass on all of these.
    pub const SIZES: RangeInclusive<f32> = 1.0 / 4096.0..=512.0;

    /// For a backend of `block` that is taken on trust.
    pub fn new(backend: Arc<dyn Backend>, block: Arc<dyn Block>, class: Class) -> Self {
        Self { backend: Dithered { backend, class }, block, sizes: Self::SIZES, checked: false }
    }

    /// Narrows it to well inside the `sizes` that the self-test found, and tries what a hostile user
    /// would send. A backend that fails on any such row is checked from now on.
    pub fn tested(self, sizes: &RangeInclusive<f32>, weights: &Weights) -> Self {
        let least = self.sizes.start().max(sizes.start() * 4.0).min(0.25);
        let most = self.sizes.end().min(sizes.end() / 4.0).max(8.0);
        let (rng, Dithered { backend, class }) = (&mut StdRng::seed_from_u64(0), &self.backend);
        let ask = |x: &Matrix| backend.run(&Tensor::round(x, Element::F32)).map(|y| y.unpack());
        // The errors of a narrow row stray further from their usual size.
        let strays = 2.5 * ((weights.width() as f32).sqrt().recip() - 1.0 / 16.0);
        let limit = (DRIFT_MAX + strays).clamp(DRIFT_MAX, 0.9);
        // Rounding is coarsest just above a power of two. Each shape goes alone at each, then in batches.
        let powers = (-12..9).map(|power| 1.06 * 2f32.powi(power));
        let sizes = powers.filter(|size| (least..=most).contains(size));
        let cases: Vec<_> = sizes.flat_map(|size| SHAPES.map(move |shape| (shape, size))).collect();
        let mut next = cases.iter().cycle();
        let withstands = repeat_n(1, cases.len()).chain(2..=17).chain(BATCH_ROWS).all(|rows| {
            let values =
                next.by_ref().take(rows).flat_map(|it| odd_row(weights, *it, rng)).collect();
            let x = Matrix::new(weights.width(), values).expect("whole rows");
            let seen = ask(&x).map(|y| self.block.measure(&x, &y, *class));
            seen.is_ok_and(|it| it.beyond.is_none() && row_drifts(&it).all(|drift| drift <= limit))
        });
        let x = self.block.transformer().typical_input(BATCH_ROWS_MAX, rng);
        let is_usual = ask(&x).is_ok_and(|y| !is_noisy(&*self.block, *class, &x, &y));
        Self { sizes: least..=most, checked: !(withstands && is_usual), ..self }
    }

    fn compute(&self, x: &Matrix) -> Result<Matrix, BackendError> {
        let (covered, others): (Vec<_>, Vec<_>) =
            (0..x.rows()).partition(|row| self.sizes.contains(&size(x.row(*row))));
        let mut y = x.clone();
        for rows in covered.chunks(BATCH_ROWS_MAX) {
            let x = Tensor::round(&gather(x, rows), Element::F32);
            scatter(&self.backend.run(&x)?.unpack(), rows, &mut y);
        }
        if !others.is_empty() {
            let noisiest = Arithmetic::noisiest(self.backend.class);
            let fine = Arithmetic {
                block_size: 32,
                fusion: Fusion::Everything,
                truncates: false,
                ..noisiest
            };
            scatter(&self.block.run(&gather(x, &others), &fine), &others, &mut y);
        }
        Ok(y)
    }
}

impl Backend for Defended {
    fn run(&self, input: &Tensor) -> Result<Tensor, BackendError> {
        let (x, class) = (input.unpack(), self.backend.class);
        let y = match self.compute(&x) {
            Ok(y) if self.checked && self.block.measure(&x, &y, class).beyond.is_some() => {
                self.block.reference(&x)
            }
            // JSON has no way to write what overflows.
            Err(BackendError::BadAnswer(_)) if self.checked => self.block.reference(&x),
            y => y?,
        };
        Ok(Tensor::pack(&y))
    }
}

/// Whether `y` errs by clearly more than the noisiest known kernel of `class` does.
pub(crate) fn is_noisy(block: &dyn Block, class: Class, x: &Matrix, y: &Matrix) -> bool {
    let known = block.run(x, &Arithmetic::noisiest(class));
    block.measure(x, y, class).level > LEVEL_MARGIN * block.measure(x, &known, class).level
}

/// A row that absorbs, cancels, repeats one rounding or lights one hidden unit. Its largest
/// value has the `wanted` size.
fn odd_row(weights: &Weights, (shape, wanted): (u8, f32), rng: &mut StdRng) -> Vec<f32> {
    let ([gate, up, _], width, hidden) = (weights.matrices(), weights.width(), weights.hidden());
    let (unit, small) = (rng.random_range(0..hidden), rng.random::<f32>());
    let spike = *[0, 0, 1, width - 1].choose(rng).expect("not empty");
    // The largest value that a sum of squares in f32, f16 or bf16 absorbs beside a 1.
    let absorbed = 0.999 * [-12.0f32, -5.5, -4.0].choose(rng).expect("not empty").exp2();
    let (sign, with_up) = (if rng.random() { 1.0 } else { -1.0 }, f32::from(rng.random::<bool>()));
    let values = (0..width).map(|at| {
        let normal: f32 = rng.sample(StandardNormal);
        let lit = sign * (gate[at * hidden + unit] + with_up * up[at * hidden + unit]);
        match shape {
            1..=4 if at == spike => 1.0,
            1 | 2 => absorbed,
            3 => f32::powf(0.5, 22.0 * small) * lit.signum(),
            4 => normal * f32::from(normal.abs() > 2.3),
            5 => sign + normal * f32::powf(0.5, 24.0 * small),
            6 => normal * (3.0 * rng.sample::<f32, _>(StandardNormal)).exp(),
            7 => lit + normal / 256.0,
            8 => lit.signum(),
            _ => (lit + normal / 256.0) * if at < width / 2 { 1.0 } else { -1.0 },
        }
    });
    let values: Vec<f32> = values.collect();
    let by = wanted / size(&values);
    values.into_iter().map(|value| value * by).collect()
}

fn gather(from: &Matrix, rows: &[usize]) -> Matrix {
    let rows: Vec<_> = rows.iter().map(|row| from.row(*row)).collect();
    Matrix::new(from.width(), rows.concat()).expect("whole rows")
}

fn scatter(from: &Matrix, rows: &[usize], to: &mut Matrix) {
    rows.iter().enumerate().for_each(|(at, row)| to.row_mut(*row).copy_from_slice(from.row(at)));
}
