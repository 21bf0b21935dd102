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
    /// How often it had come before.
    pub times_before: u32,
    /// How many requests ago it last came; 0 if never.
    pub requests_ago: u32,
}

impl Sighting {
    /// Whether it had come before.
    pub fn is_repeat(self) -> bool {
        self.times_before > 0
    }

    /// Whether it has come so often that a canary which did the same would be found out: every
    /// trip of a canary is opened, and only about one in seven of a real input.
    pub fn is_popular(self) -> bool {
        self.times_before > MOST_ORDINARY_REPEATS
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
    times: u32,
    last_request: u32,
}

impl RecentInputs {
    /// Records a live request whose input has this BLAKE3 hash.
    pub fn note(&mut self, hash: &[u8; 32]) -> Sighting {
        if self.young.len() == GENERATION {
            mem::swap(&mut self.young, &mut self.old);
            self.young.clear();
        }
        self.requests = self.requests.wrapping_add(1);
        let key = u64::from_le_bytes(hash.as_chunks().0[0]);
        let never = Seen { times: 0, last_request: self.requests };
        let seen = self.young.entry(key).or_insert_with(|| *self.old.get(&key).unwrap_or(&never));
        let requests_ago = self.requests.wrapping_sub(seen.last_request);
        let sighting = Sighting { times_before: seen.times, requests_ago };
        *seen = Seen { times: seen.times.saturating_add(1), last_request: self.requests };
        sighting
    }
}
