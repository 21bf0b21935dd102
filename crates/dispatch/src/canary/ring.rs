//! A bounded memory of the latest values.

use rand::{Rng, seq::IndexedRandom};

/// The last `N` values pushed, in no order. Dealing shuffles them, so that some stay for longer.
pub(super) struct Ring<T, const N: usize> {
    values: Vec<T>,
    oldest: usize,
    /// Those before this place have been dealt in the present round.
    dealt: usize,
}

impl<T, const N: usize> Default for Ring<T, N> {
    fn default() -> Self {
        Self { values: Vec::new(), oldest: 0, dealt: 0 }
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

    /// Picks by the high bits of `lot`, but no value twice until all have had their turn. A hand
    /// dealt so is a true sample of what was pushed; picks would add the ring's own sampling error.
    pub(super) fn deal(&mut self, lot: u32) -> Option<&T> {
        if self.values.is_empty() {
            return None;
        }
        let next = if self.dealt < self.values.len() { self.dealt } else { 0 };
        let left = (self.values.len() - next) as u64;
        self.values.swap(next, next + ((u64::from(lot) * left) >> 32) as usize);
        self.dealt = next + 1;
        Some(&self.values[next])
    }
}
