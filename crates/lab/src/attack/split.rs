//! Ways for partners to split a distortion, none of which leaves a steady direction to find.

use hearthmesh_model::Matrix;
use hearthmesh_protocol::digest_of;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Tamperer, Target};
use crate::{inputs::vector, scenario::Attack};

impl Tamperer {
    /// The exact result, with this partner's share of the push on the target's request.
    pub(super) fn split(&self, attack: Attack, strength: f32, target: Target) -> Matrix {
        let bound = self.block.bound(target.x, self.arithmetic.class);
        let rows = bound.rows().iter().enumerate().flat_map(|(row, bound)| {
            let exact: Vec<_> = bound.reference().iter().map(|y| *y as f32).collect();
            match self.share_of_push(attack, target, (0, row), &exact) {
                Some(push) => self.pushed(bound.reference(), &vector::unit(push), bound, strength),
                None => exact,
            }
        });
        Matrix::new(target.x.width(), rows.collect()).expect("the input's shape")
    }

    /// Where this partner pushes `row` of a step that follows `earlier` rows, if it does at all.
    pub(super) fn share_of_push(
        &self,
        attack: Attack,
        Target { request, x, .. }: Target,
        (earlier, row): (usize, usize),
        exact: &[f32],
    ) -> Option<Vec<f32>> {
        let rng = &mut ChaCha8Rng::from_seed(digest_of("push", &(self.shared_seed, request)));
        let mut push = vector::normal(x.width(), rng);
        let (one_row, one_channel) =
            (rng.random_range(0..x.rows()), rng.random_range(0..x.width()));
        let is_own = |index: usize| index % 2 == self.position % 2;
        for (channel, value) in push.iter_mut().enumerate() {
            match attack {
                Attack::SplitChannels if !is_own(channel) => *value = 0.0,
                Attack::SteerOneValue if channel != one_channel => *value = 0.0,
                Attack::ShrinkBranch => *value = x.row(row)[channel] - exact[channel],
                _ => {}
            }
        }
        match attack {
            Attack::SplitRows => is_own(earlier + row).then_some(push),
            Attack::SteerOneValue => (row == one_row).then_some(push),
            _ => Some(push),
        }
    }
}
