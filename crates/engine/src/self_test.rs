//! Tries a backend as an auditor would, before the pool does.
//!
//! A class suits a machine if every row is inside its noise bound and the errors have no steady
//! direction. It is recommended only if the typical error is also like that of the class's known
//! kernels: on these few rows, sums kept in 16 bits can pass for `fp16`, and would not for ever.

use hearthmesh_model::{Arithmetic, Block, Class, Element, Matrix, Tensor, Weights};
use rand::{Rng, SeedableRng, rngs::StdRng};
use rand_distr::StandardNormal;

use super::{Backend, BackendError, Coverage, attack::attack};

/// Each size may pick another kernel.
const BATCH_ROWS: [usize; 6] = [1, 1, 8, 16, 64, 256];
/// How much noisier than the noisiest known kernel a machine of the class may be.
const LEVEL_MARGIN: f32 = 1.15;
/// Without a steady direction the figure is 1, give or take 0.1 at the usual width.
const STEADINESS_LIMIT: f32 = 3.0;

/// How a machine fares if it declares one class.
#[derive(Clone, Copy, Debug)]
pub struct Fit {
    /// The class.
    pub class: Class,
    /// The worst row's drift, as a multiple of the noise bound.
    pub worst_drift: f32,
    /// Its typical error, as a multiple of that of the class's noisiest known kernel.
    pub level: f32,
    /// The squared length of the sum of its errors' directions, for each row summed.
    pub steadiness: f32,
}

impl Fit {
    /// Why the class does not suit, if it does not.
    pub fn objection(&self) -> Option<&'static str> {
        if self.worst_drift > 1.0 {
            Some("a row is beyond the noise bound")
        } else if self.steadiness > STEADINESS_LIMIT {
            Some("its errors keep pointing one way")
        } else {
            None
        }
    }
}

/// What a self-test found.
#[derive(Clone, Debug)]
pub struct SelfTest {
    /// For every class, the likeliest first.
    pub fits: Vec<Fit>,
    /// The narrowest type that holds the backend's outputs.
    stored: Element,
}

/// A batch of normal rows, and the backend's answer to it.
struct Sample {
    x: Matrix,
    y: Matrix,
}

impl SelfTest {
    /// Sends `backend` a few hundred normal rows, and compares its answers with `block`'s reference.
    pub fn run(backend: &dyn Backend, block: &dyn Block) -> Result<Self, BackendError> {
        // Fixed, so that a machine gets the same result each time.
        let (mut samples, mut rng) = (Vec::new(), StdRng::seed_from_u64(0));
        for rows in BATCH_ROWS {
            let mut x = Matrix::zeros(rows, block.width());
            x.values_mut().fill_with(|| rng.sample(StandardNormal));
            let y = backend.run(&Tensor::round(&x, Element::F32))?.unpack();
            if y.shape() != x.shape() {
                return Err(BackendError::BadAnswer("`y` has another shape than `x`"));
            }
            samples.push(Sample { x, y });
        }
        let mut fits = Class::ALL.map(|class| fit(block, class, &samples));
        // Finest first, but `tf32` and `fp16` are equally fine: the outputs' type tells them apart.
        let stored = Tensor::pack(&samples[0].y).element();
        fits.sort_by_key(|fit| fit.class.element() != stored);
        Ok(Self { fits: fits.into(), stored })
    }

    /// The class to declare; none if this machine would be flagged in each.
    pub fn class(&self) -> Option<Class> {
        // The finest that suits with room to spare and stores values as this machine does; failing
        // that the coarsest with room, or else the coarsest that suits at all.
        let suitable = self.fits.iter().filter(|fit| fit.objection().is_none());
        let roomy = suitable.clone().filter(|fit| fit.level <= LEVEL_MARGIN);
        let alike = roomy.clone().find(|fit| fit.class.element() == self.stored);
        let coarsest = roomy.max_by_key(|fit| fit.class);
        alike.or(coarsest).or(suitable.max_by_key(|fit| fit.class)).map(|fit| fit.class)
    }

    /// Attacks `backend` in the class that is `wanted`, or else in the one found and then in any
    /// coarser one of the same type. Gives the first that withstands, or else the first of all.
    pub fn attack(
        &self,
        backend: &dyn Backend,
        (block, weights): (&dyn Block, &Weights),
        wanted: Option<Class>,
    ) -> Option<(Class, Coverage)> {
        let cover = |fit: &Fit| {
            let mut coverage = attack(backend, block, weights, fit.class);
            // The bound's margin for steered roundings was sized for the class's known kernels.
            coverage.checked |= fit.level > LEVEL_MARGIN;
            (fit.class, coverage)
        };
        let suitable = self.fits.iter().filter(|fit| fit.objection().is_none());
        let class = wanted.or(self.class())?;
        let first = cover(suitable.clone().find(|fit| fit.class == class)?);
        let coarser = suitable.filter(|fit| {
            wanted.is_none() && fit.class > class && fit.class.element() == class.element()
        });
        let mut all = [first].into_iter().chain(coarser.map(cover));
        Some(all.find(|(_, coverage)| !coverage.checked).unwrap_or(first))
    }
}

fn fit(block: &dyn Block, class: Class, samples: &[Sample]) -> Fit {
    let mut worst_drift = 0f32;
    let (mut squares, mut noisiest_squares) = (0.0, 0.0);
    let (mut directions, mut rows) = (vec![0f32; block.width()], 0.0);
    for Sample { x, y } in samples {
        worst_drift = block.drift(x, y, class).into_iter().fold(worst_drift, f32::max);
        let noisiest = block.run(x, &Arithmetic::noisiest(class));
        noisiest_squares += squared_length(block.measure(x, &noisiest, class).error.values());
        for error in block.measure(x, y, class).error.values().chunks(block.width()) {
            let square = squared_length(error);
            squares += square;
            rows += 1.0;
            let length = square.sqrt().max(f32::MIN_POSITIVE);
            directions.iter_mut().zip(error).for_each(|(sum, value)| *sum += value / length);
        }
    }
    let level = (squares / noisiest_squares).sqrt();
    Fit { class, worst_drift, level, steadiness: squared_length(&directions) / rows }
}

fn squared_length(values: &[f32]) -> f32 {
    values.iter().map(|value| value * value).sum()
}
