//! What an escort computes.
//!
//! A volunteer's rounding is a function of the last bits of its input, so whoever chooses those
//! bits chooses its error. An escort computes finely and spends its noise on fresh secret dither
//! instead: no one further up can then steer or repeat the roundings of the suspect behind it.

use hearthmesh_model::{Arithmetic, Block, Class, Fusion, Matrix, Order};
use rand::Rng;

use crate::direction::dot;

/// The dither's range on either side, in roundings of the branch. Its deviation is then about that
/// of the half-dozen roundings which an ordinary machine of the class makes.
const ROUNDINGS: f32 = 2.0;

/// The output of an escort of `class`, exact in that class's type and inside its noise bound.
pub fn dithered(block: &dyn Block, class: Class, x: &Matrix, rng: &mut impl Rng) -> Matrix {
    let fine = Arithmetic {
        class: Class::Fp32,
        order: Order::Forward,
        block_size: 64,
        fusion: Fusion::Everything,
        reciprocal: false,
        truncates: false,
    };
    let mut x = x.clone();
    class.round(x.values_mut());
    let mut y = block.run(&x, &fine);
    for row in 0..x.rows() {
        let branch: Vec<f32> = y.row(row).iter().zip(x.row(row)).map(|(y, x)| y - x).collect();
        let size = (dot(&branch, &branch) / branch.len() as f32).sqrt();
        let range = ROUNDINGS * class.roundoff() * size;
        y.row_mut(row).iter_mut().for_each(|y| *y += range * rng.random_range(-1.0..1.0));
    }
    class.round(y.values_mut());
    y
}
