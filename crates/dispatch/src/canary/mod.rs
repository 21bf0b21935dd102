//! Canaries: which sessions they take the place of, and what is in them. See `docs/canaries.md`.
//!
//! A secret [`Coin`] picks a user's session, and a made-up prompt of the same length is sent in its
//! place: words from [`Prompts`], or [`rows`] on the stand-in. Trusted nodes compute the user's answer.
//!
//! Invariant: the coin sees nothing of a session, so volunteers see the real traffic's sizes and times.

mod prompts;

pub use prompts::{BUILT_IN_CORPUS, EmptyCorpus, Prompts, rows};
use rand::{Rng, SeedableRng, rngs::StdRng};

/// The usual share of sessions that are canaries.
pub const SHARE: f64 = 0.02;
/// A conversation begins anew after so many turns on one cache. A user can see which of its answers
/// were displaced, and could otherwise have the gateway compute all that it asks.
pub const TURNS_MAX: u32 = 16;

/// One gateway's. It holds a secret, and so is not `Debug`.
pub struct Coin {
    rng: StdRng,
    share: f64,
}

impl Coin {
    /// Picks this `share` of sessions, from 0 to 1.
    pub fn new(seed: [u8; 32], share: f64) -> Self {
        Self { rng: StdRng::from_seed(seed), share }
    }

    /// Whether a canary takes a session's place. One that takes over an earlier turn's rows is what
    /// that `earlier` one was, since volunteers see the two as one conversation.
    pub fn toss(&mut self, earlier: Option<bool>) -> bool {
        earlier.unwrap_or_else(|| self.rng.random_bool(self.share))
    }
}
