//! A bounded memory of the latest values.

use rand::{Rng, seq::IndexedRandom};

/// The last `N` values pushed, in no order.
pub(super) struct Ring<T, const N: usize> {
    values: Vec<T>,
    oldest: usize,
}

impl<T, const N: usize> Default for Ring<T, N> {
    fn default() -> Self {
        Self { values: Vec::new(), oldest: 0 }
    }
}

impl<T, const N: usize> Ring<T, N> {
    pub(super) fn push(&mut self, value: T) {
        if self.values.len() < N {
            self.values.push(value);
        } else {
            self.values[self.oldest] = value;
            self.oldest = (self.oldest + 1) % N;
        }
    }

    pub(super) fn values(&self) -> &[T] {
        &self.values
    }

    pub(super) fn pick(&self, rng: &mut impl Rng) -> Option<&T> {
        self.values.choose(rng)
    }
}
