//! A volunteer's secret moves on its own input.
//!
//! Arithmetic repeats, so whoever chooses an input's last bits chooses its roundings, and can have
//! them again and again. Moved by a secret coin, they can be neither repeated nor wholly steered.
//!
//! Invariants:
//! - The input is first rounded to the class, so no kernel meets bits that the class does not keep.
//! - A value moves by at most one last bit of the class's operands, up as often as down.
//! - However the coins fall, a row moves by no more than if `share` of its values, all of one size,
//!   had moved. So the few values that dominate a row stay, and bad luck cannot leave the bound.
//! - No large value moves. Its one coin would shift the row's norm, and so tip all first roundings at
//!   once, on a toss that no shadow shares.
//! - A row's moves do not depend on how many rows follow it.
//! - No finite value becomes infinite, and a zero stays zero.

use rand::Rng;

use crate::{Class, Matrix, format::binade, lanes};

/// In mean squares of its row: the most that a value which moves may have, going by its power of two.
const MOST_SQUARES: f32 = 4.0;

/// An input with some of its values moved.
pub struct Dither {
    /// What to compute on. The volunteer still signs for the input that it was given.
    pub input: Matrix,
    /// Where, and by how much.
    moves: Vec<(usize, f32)>,
}

impl Dither {
    /// The share of values that a volunteer moves. A whole last bit has the variance of twelve
    /// roundings, so moving all would use up the noise bound.
    pub const SHARE: f32 = 0.125;

    /// Moves `share` of the values of `x`, in steps of 1/128. `rng` must be secret.
    pub fn new(x: &Matrix, class: Class, share: f32, rng: &mut (impl Rng + ?Sized)) -> Self {
        let (mut input, mut moves) = (x.clone(), Vec::new());
        let mut coins = vec![0u8; x.width()];
        let (stored, last_bit) = (class.stored(), 2.0 * class.roundoff());
        for row in 0..x.rows() {
            rng.fill_bytes(&mut coins);
            let values = input.row_mut(row);
            for value in values.iter_mut().filter(|it| it.abs() <= stored.largest()) {
                *value = stored.round(*value);
            }
            let mut budget = f64::from(share * last_bit * last_bit) * lanes::squares(values);
            let most = budget * f64::from(MOST_SQUARES / share) / coins.len() as f64;
            // From a random place, so that no column is the first to go without.
            let start = rng.random_range(0..coins.len());
            let columns = (start..coins.len()).chain(0..start);
            for at in columns.filter(|at| coins[*at] >> 1 < (share * 128.0) as u8) {
                let from = stored.round(values[at]);
                let step = binade(from) * if coins[at] & 1 == 0 { last_bit } else { -last_bit };
                let cost = f64::from(step) * f64::from(step);
                if cost <= budget.min(most) && from.abs() + step.abs() <= stored.largest() {
                    (values[at], budget) = (stored.round(from + step), budget - cost);
                    moves.push((row * coins.len() + at, values[at] - from));
                }
            }
        }
        Self { input, moves }
    }

    /// Takes the moves out of an output of the input's shape, to which the residual connection has
    /// carried them. What they did to the layers' arithmetic stays. The result is not rounded.
    pub fn undo(&self, y: &mut Matrix) {
        self.moves.iter().for_each(|(at, by)| y.values_mut()[*at] -= by);
    }
}
