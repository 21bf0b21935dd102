//! The self-test's attack on a backend of the stand-in, to find the rows that it can be trusted with.
//!
//! The noise bound covers what a class allows. A real kernel may do something else that shows only
//! on odd rows, so this tries what a hostile user would: every scale, every batch size, and shapes
//! that absorb, cancel, repeat one rounding or light one hidden unit.

use hearthmesh_model::{Block, Class, Element, Matrix, Tensor, Weights};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use rand_distr::StandardNormal;

use super::{
    Backend, Coverage,
    defended::{BATCH_ROWS_MAX, size},
};

/// Bands of sizes, as powers of two, which are tried outward from 1 both ways until one fails.
const BAND_EDGES: [f64; 14] = [0., 2., 4., 6., 8., 10., 12., 14., 16., 20., 32., 64., 100., 124.];
/// Beside every size up to 17, since each may pick another kernel.
const BATCH_ROWS: [usize; 12] = [24, 32, 33, 48, 64, 65, 96, 127, 128, 129, 255, BATCH_ROWS_MAX];
/// The rest of the bound is left for dither, and for a more patient attacker.
const DRIFT_MAX: f32 = 0.75;
/// For a normal row, on which the noisiest known kernel has 0.34.
const NORMAL_MAX: f32 = 0.55;
/// A size is trusted only if no failure came within this many powers of two.
const MARGIN: f64 = 2.0;
/// A backend that fails this near a size of 1, where most rows are, has to be checked.
const USUAL: f64 = 3.0;
/// Rounds of mutating the worst row so far, and the mutants in each.
const CLIMB: (usize, usize) = (16, 32);

struct Attack<'a> {
    backend: &'a dyn Backend,
    block: &'a dyn Block,
    weights: &'a Weights,
    class: Class,
    rng: StdRng,
    /// The size of each row that failed, as a power of two, and whether it was a normal one.
    failures: Vec<(f64, bool)>,
    /// The row of usual size with the most drift.
    worst: (f32, Vec<f32>),
}

pub(super) fn attack(
    backend: &dyn Backend,
    block: &dyn Block,
    weights: &Weights,
    class: Class,
) -> Coverage {
    let (rng, worst) = (StdRng::seed_from_u64(0), (0.0, vec![1.0; block.width()]));
    let mut attack = Attack { backend, block, weights, class, rng, failures: Vec::new(), worst };
    for way in [1.0, -1.0] {
        for band in BAND_EDGES.windows(2).map(|edges| [way * edges[0], way * edges[1]]) {
            if !(attack.batch(1, band, true) & attack.batch(16, band, true)) {
                break;
            }
            for rows in [1, 1, 4, 48] {
                attack.batch(rows, band, false);
            }
        }
    }
    for rows in [1; 48].into_iter().chain(2..=17).chain(BATCH_ROWS) {
        attack.batch(rows, [-1.0, 2.0], false);
    }
    (0..CLIMB.0).for_each(|_| attack.climb());

    let checked = attack.failures.iter().any(|(at, _)| at.abs() < USUAL);
    let last = BAND_EDGES[BAND_EDGES.len() - 1];
    let (mut least, mut most) = (-last, last);
    // A backend that is checked can be given any row on which it is likely to be right.
    let matters = |(at, normal): &(f64, bool)| !checked || *normal && at.abs() >= USUAL;
    for (at, _) in attack.failures.into_iter().filter(matters) {
        (least, most) = if at < 0.0 { (least.max(at), most) } else { (least, most.min(at)) };
    }
    let [least, most] =
        [(least + MARGIN).min(1.0 - USUAL), (most - MARGIN).max(USUAL - 1.0)].map(f64::exp2);
    Coverage { least, most, checked }
}

impl Attack<'_> {
    /// Tries normal or odd rows of sizes between two powers of two, and tells whether all passed.
    fn batch(&mut self, rows: usize, [from, to]: [f64; 2], normal: bool) -> bool {
        let mut x = Matrix::zeros(rows, self.block.width());
        for row in 0..rows {
            let kind = if normal { 0 } else { self.rng.random_range(1..10) };
            let shape = self.shape(kind);
            let by = (from + (to - from) * self.rng.random::<f64>()).exp2() / size(&shape);
            x.row_mut(row).iter_mut().zip(shape).for_each(|(x, v)| *x = (f64::from(v) * by) as f32);
        }
        self.judge(&x, normal)
    }

    fn shape(&mut self, kind: u32) -> Vec<f32> {
        let (rng, width, hidden) = (&mut self.rng, self.weights.width(), self.weights.hidden());
        let ([gate, up, _], unit) = (self.weights.matrices(), rng.random_range(0..hidden));
        let (spike, small) =
            (*[0, 0, 1, width - 1].choose(rng).expect("not empty"), rng.random::<f32>());
        // The largest value that a sum of squares in f32, f16 or bf16 absorbs beside a 1.
        let absorbed = 0.999 * [-12.0f32, -5.5, -4.0].choose(rng).expect("not empty").exp2();
        let (sign, with_up) =
            (if rng.random() { 1.0 } else { -1.0 }, f32::from(rng.random::<bool>()));
        let values = (0..width).map(|at| {
            let normal: f32 = rng.sample(StandardNormal);
            let lit = sign * (gate[at * hidden + unit] + with_up * up[at * hidden + unit]);
            match kind {
                0 => normal,
                1..=4 if at == spike => 1.0,
                1 | 2 => absorbed,
                3 => (-22.0 * small).exp2() * lit.signum(),
                4 => normal * f32::from(normal.abs() > 2.3),
                5 => sign + normal * (-24.0 * small).exp2(),
                6 => normal * (3.0 * rng.sample::<f32, _>(StandardNormal)).exp(),
                7 => lit + normal / 256.0,
                8 => lit.signum(),
                _ => (lit + normal / 256.0) * if at < width / 2 { 1.0 } else { -1.0 },
            }
        });
        values.collect()
    }

    fn climb(&mut self) {
        let mut values = Vec::new();
        for _ in 0..CLIMB.1 {
            let by =
                1.0 + self.rng.random_range(-1.0..1.0) * self.rng.random::<f32>().powi(4) / 4.0;
            let share = self.rng.random::<f64>().powi(2);
            let mutate = |x: &f32| if self.rng.random_bool(share) { x * by } else { *x };
            values.extend(self.worst.1.iter().map(mutate));
        }
        self.judge(&Matrix::new(self.block.width(), values).expect("whole rows"), false);
    }

    /// Notes the rows that fail. A normal row must be about as near as a known kernel's, with no
    /// special allowance: where those are far out, an attacker finds an odd one that is beyond.
    fn judge(&mut self, x: &Matrix, normal: bool) -> bool {
        let most = if normal { NORMAL_MAX } else { DRIFT_MAX };
        // The errors of a narrow row stray further from their usual size.
        let most = (most + 2.5 * ((x.width() as f32).sqrt().recip() - 1.0 / 16.0)).clamp(most, 0.9);
        let y = self.backend.run(&Tensor::round(x, Element::F32)).map(|y| y.unpack());
        let (y, before) = (y.ok().filter(|y| y.shape() == x.shape()), self.failures.len());
        for row in 0..x.rows() {
            let (x, at) = (x.slice(row..row + 1), size(x.row(row)).log2());
            let drift = y.as_ref().map_or(f32::INFINITY, |y| {
                let y = y.slice(row..row + 1);
                let seen = self.block.measure(&x, &y, self.class);
                match seen.beyond {
                    Some(hit) => hit.drift,
                    None if normal && !y.values().iter().all(|y| y.is_finite()) => f32::INFINITY,
                    None if normal || seen.level < most => seen.level,
                    None => self.block.drift(&x, &y, self.class)[0],
                }
            });
            if drift > most {
                self.failures.push((at, normal));
            } else if drift > self.worst.0 && at.abs() < USUAL - 1.0 {
                self.worst = (drift, x.values().to_vec());
            }
        }
        self.failures.len() == before
    }
}
