//! Which inputs a gateway has seen lately.
//!
//! Invariant: at most `2 * GENERATION` inputs are remembered, and among them all of the last
//! `GENERATION` distinct ones.

use std::{collections::HashMap, mem};

const GENERATION: usize = 28_000;

/// An input that comes more often than this is popular.
const MOST_ORDINARY_REPEATS: u32 = 3;

/// What was known of an input when it came. The default is a first sighting.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Sighting {
    /// How often it had come to this gateway before.
    pub times_before: u32,
    /// How often to others, if they told of it.
    pub times_elsewhere: u32,
    /// How many requests ago it last came; 0 if never.
    pub requests_ago: u32,
}

impl Sighting {
    /// Whether it had come before.
    pub fn is_repeat(self) -> bool {
        self.times_before > 0
    }

    /// Whether it has come so often that canaries, a fiftieth of the traffic, cannot do the same.
    pub fn is_popular(self) -> bool {
        self.times_before > MOST_ORDINARY_REPEATS
    }

    pub(super) fn times_anywhere(self) -> u32 {
        self.times_before.saturating_add(self.times_elsewhere)
    }
}

/// A bounded memory of live inputs, by their hashes.
#[derive(Default)]
pub struct RecentInputs {
    // Users choose the keys, so these keep the standard library's keyed hasher.
    young: HashMap<u64, Seen>,
    old: HashMap<u64, Seen>,
    requests: u32,
}

#[derive(Clone, Copy)]
struct Seen {
    times: u16,
    times_elsewhere: u16,
    last_request: u32,
}

impl RecentInputs {
    /// Records a live request whose input has this BLAKE3 hash.
    pub fn note(&mut self, hash: &[u8; 32]) -> Sighting {
        self.count(key(hash), |seen| &mut seen.times)
    }

    /// Records one that came to another gateway.
    pub(super) fn note_elsewhere(&mut self, key: u64) {
        self.count(key, |seen| &mut seen.times_elsewhere);
    }

    fn count(&mut self, key: u64, counter: impl FnOnce(&mut Seen) -> &mut u16) -> Sighting {
        if self.young.len() == GENERATION {
            mem::swap(&mut self.young, &mut self.old);
            self.young.clear();
        }
        self.requests = self.requests.wrapping_add(1);
        let never = Seen { times: 0, times_elsewhere: 0, last_request: self.requests };
        let seen = self.young.entry(key).or_insert_with(|| *self.old.get(&key).unwrap_or(&never));
        let sighting = Sighting {
            times_before: seen.times.into(),
            times_elsewhere: seen.times_elsewhere.into(),
            requests_ago: self.requests.wrapping_sub(seen.last_request),
        };
        seen.last_request = self.requests;
        let times = counter(seen);
        *times = times.saturating_add(1);
        sighting
    }
}

/// Enough of an input's hash to tell it from others.
pub(super) fn key(hash: &[u8; 32]) -> u64 {
    u64::from_le_bytes(hash.as_chunks().0[0])
}
