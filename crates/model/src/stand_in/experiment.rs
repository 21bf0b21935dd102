//! Shadows in place of the reach: `SHADOWS=48`, and `ALONG=1` to ask them about one direction.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::knob;
use crate::{
    Class, Dither, Matrix, lanes,
    language::{Cache, Layers, Machine, Op, Shadow},
};

/// One shadow for each row, with the noise of running sums and of flushed denormals besides.
struct Crowd(Vec<Shadow>, Class, ChaCha8Rng, usize);

impl Machine for Crowd {
    fn alter(&mut self, op: Op, values: &mut [f32]) {
        let (class, width) = (self.1, values.len() / self.0.len());
        for (shadow, row) in self.0.iter_mut().zip(values.chunks_mut(width)) {
            let least =
                class.stored().denormal_below() * if let Op::Operand(_) = op { 16.0 } else { 1.0 };
            let mean_square = lanes::dot(row, row) / width as f32;
            for value in row.iter_mut().filter(|_| op != Op::Input) {
                if op == Op::Product && class.running_sum() == class.operand() {
                    let partials =
                        (self.3 as f32 * (*value * *value / 3.0 + mean_square / 6.0)).sqrt();
                    *value += knob("SUMNOISE", 1.0)
                        * 0.736
                        * class.roundoff()
                        * partials
                        * self.2.random_range(-1.0..1.0);
                }
                if value.abs() < least {
                    *value *= if self.2.random() { 0.0 } else { 2.0 };
                }
            }
            if op != Op::Input {
                shadow.alter(op, row);
            }
        }
        if let Op::Operand(_) = op {
            self.3 = width;
        }
    }
}

pub fn shadows(layers: &Layers, x: &[f32], reference: &[f64], class: Class) -> Vec<Vec<f32>> {
    let count = knob("SHADOWS", 0.0) as usize;
    if count == 0 {
        return Vec::new();
    }
    let mut rng = ChaCha8Rng::seed_from_u64(rand::random());
    let mut copies = Matrix::new(x.len(), x.repeat(count)).unwrap();
    class.round(copies.values_mut());
    let own_grid = |index: usize| knob("ALONG", 0.0) == 0.0 && index.is_multiple_of(2);
    let all = (0..count)
        .map(|index| {
            Shadow::shifted(class, if own_grid(index) { 1.0 } else { rng.random::<f32>().exp2() })
        })
        .collect();
    let dither = Dither::new(&copies, class, Dither::SHARE, &mut rng);
    let mut y =
        layers.forward(&dither.input, &mut Cache::default(), &mut Crowd(all, class, rng, 0));
    dither.undo(&mut y);
    (0..count)
        .map(|row| {
            y.row(row)
                .iter()
                .zip(reference)
                .map(|(y, exact)| (f64::from(*y) - exact) as f32)
                .collect()
        })
        .collect()
}

pub fn limit(shadows: &[Vec<f32>], direction: &[f32], scales: &[f32]) -> f32 {
    let times = knob("TIMES", 2.0);
    let limit = if knob("ALONG", 0.0) == 0.0 {
        shadows
            .iter()
            .map(|it| lanes::sum(it, scales, |e, scale| (e * scale).powi(2)).sqrt())
            .fold(0.0, f32::max)
    } else {
        (shadows.iter().map(|it| lanes::dot(it, direction).powi(2)).sum::<f32>()
            / shadows.len() as f32
            * scales.len() as f32)
            .sqrt()
    };
    if limit.is_finite() { times * limit } else { 0.0 }
}
