//! The latest of a growing sequence, each under its serial.

use std::collections::{BTreeMap, VecDeque};

/// Whatever is kept of each attempt that has ended. Serials count up from 0.
#[derive(Debug)]
pub struct Log<T> {
    first: u64,
    kept: VecDeque<T>,
    /// Earlier ones that are still wanted.
    spared: BTreeMap<u64, T>,
}

impl<T> Default for Log<T> {
    fn default() -> Self {
        Self { first: 0, kept: VecDeque::new(), spared: BTreeMap::new() }
    }
}

impl<T> Log<T> {
    /// The serials that are all kept. The next one is its end.
    pub fn serials(&self) -> std::ops::Range<u64> {
        self.first..self.first + self.kept.len() as u64
    }

    /// Adds the next.
    pub fn push(&mut self, item: T) {
        self.kept.push_back(item);
    }

    /// None if it is forgotten.
    pub fn get(&self, serial: u64) -> Option<&T> {
        serial
            .checked_sub(self.first)
            .map_or_else(|| self.spared.get(&serial), |at| self.kept.get(at as usize))
    }

    /// None if it is forgotten.
    pub fn get_mut(&mut self, serial: u64) -> Option<&mut T> {
        serial
            .checked_sub(self.first)
            .map_or_else(|| self.spared.get_mut(&serial), |at| self.kept.get_mut(at as usize))
    }

    /// Those from `serial` on.
    pub fn since(&self, serial: u64) -> impl DoubleEndedIterator<Item = (u64, &T)> {
        let spared = self.spared.range(serial..).map(|(at, _)| *at);
        let serials = spared.chain(serial.max(self.first)..self.serials().end);
        serials.filter_map(|at| Some((at, self.get(at)?)))
    }

    /// Forgets those below `serial`, but for any that `is_wanted`.
    pub fn forget_below(&mut self, serial: u64, is_wanted: impl Fn(u64) -> bool) {
        let count = serial.saturating_sub(self.first);
        let old = (self.first..).zip(self.kept.drain(..count as usize));
        self.spared.retain(|at, _| is_wanted(*at));
        self.spared.extend(old.filter(|(at, _)| is_wanted(*at)));
        self.first += count;
    }
}
