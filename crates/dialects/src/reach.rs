//! How much of an earlier turn's caches a request may take over.
//!
//! What is reused shows, in `cached_tokens` and in time. So if many people share a token, and their requests name no user
//! and no key, one of them could test guesses at another's messages. Such a request therefore reaches only as far as a
//! system prompt and its tools, unless it shows a [`Sign`] that the conversation is its own.
//!
//! Invariants:
//! - Only an answer that the pool gave is a sign. An application's own examples are known to all its users.
//! - A sign opens nothing that follows its answer. Anybody can know the answer to a greeting.

use std::{
    collections::BTreeSet,
    sync::{Arc, OnceLock},
};

use serde::{Deserialize, Serialize};

/// What only somebody who was given an answer is likely to have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Sign {
    /// The digest of a part of a chat's answer, or a request's own secret number.
    Said(u128),
    /// An answer that follows its whole raw prompt. Alone, that of one token would be there by chance.
    Spelt {
        /// Its bytes.
        prompt: Stamp,
        /// Likewise.
        answer: Stamp,
    },
}

/// Stands for some bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    length: usize,
    digest: u128,
}

/// What a request that names nobody has to show.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Shown {
    /// The tokens of its system prompt and its tools.
    pub opening: usize,
    /// The digests of the answers that a chat repeats.
    pub said: BTreeSet<u128>,
    /// Where a chat's control tokens are, in order. No message goes on past one.
    pub marks: Vec<usize>,
    /// A raw prompt's bytes.
    pub spelt: Vec<u8>,
    /// Lets its later sessions follow its earlier ones.
    pub secret: u128,
}

/// Which of its owner's turns a prompt may follow, and how far.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub enum Reach {
    /// Any, all the way.
    #[default]
    All,
    /// Those of which it shows a sign, as far as that answer, and the openings of the others.
    Nameless(Shown),
}

/// What the sessions of one choice have in common, also when it is made again.
#[derive(Default)]
pub struct Thread {
    /// Which turns they may follow.
    pub reach: Arc<Reach>,
    /// Those of its answer, once that has been read. Its turn is parked before then.
    pub signs: Arc<OnceLock<Vec<Sign>>>,
    /// Whether a canary took the place of its first session. Volunteers can tell that the others belong to that one.
    pub coin: OnceLock<bool>,
}

/// What a parked turn asks of a prompt that would follow it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Guard {
    opening: usize,
    /// Those of its conversation's earlier answers, so that the latest question can be edited, or asked again. Each
    /// opens so many rows.
    earlier: Vec<(Sign, usize)>,
    #[serde(skip)]
    own: Arc<OnceLock<Vec<Sign>>>,
}

/// Of `bytes`, for a [`Sign`].
pub(crate) fn digest(bytes: &[u8]) -> u128 {
    u128::from_le_bytes(*blake3::hash(bytes).as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

impl Stamp {
    pub(crate) fn of(bytes: &[u8]) -> Self {
        Self { length: bytes.len(), digest: digest(bytes) }
    }

    fn begins(self, bytes: &[u8]) -> bool {
        bytes.get(..self.length).is_some_and(|it| Self::of(it) == self)
    }
}

impl Shown {
    fn has(&self, sign: &Sign) -> bool {
        match *sign {
            Sign::Said(said) => said == self.secret || self.said.contains(&said),
            Sign::Spelt { prompt, answer } => {
                // The shorter first.
                let rest = self.spelt.get(prompt.length..).unwrap_or_default();
                answer.begins(rest) && prompt.begins(&self.spelt)
            }
        }
    }
}

impl Reach {
    /// The most rows that it may take of a turn with this `guard`.
    pub fn rows_of(&self, guard: &Guard) -> usize {
        let Self::Nameless(shown) = self else { return usize::MAX };
        // Some templates write a system prompt into the first message, so both have to end there.
        let opening = shown.opening.min(guard.opening);
        guard.signs().filter(|it| shown.has(&it.0)).map(|it| it.1).fold(opening, usize::max)
    }

    /// The most rows that it may take of any turn, with no sign.
    pub fn opening(&self) -> usize {
        match self {
            Self::All => usize::MAX,
            Self::Nameless(shown) => shown.opening,
        }
    }

    /// The same with signs alone, if it can have any.
    pub fn by_signs(&self) -> Option<Self> {
        let Self::Nameless(shown) = self else { return None };
        let has_any = !shown.said.is_empty() || !shown.spelt.is_empty();
        has_any.then(|| Self::Nameless(Shown { opening: 0, ..shown.clone() }))
    }
}

impl Thread {
    /// For the turn of a session that follows one with this `earlier` guard, and takes so many of its rows.
    pub fn guard(&self, earlier: Option<(&Guard, usize)>) -> Guard {
        let Reach::Nameless(shown) = &*self.reach else { return Guard::default() };
        let secret = Sign::Said(shown.secret);
        let inherited = earlier.into_iter().flat_map(|(guard, taken)| {
            // A repeated answer need not have the tokens that the model gave it.
            let end = shown.marks.iter().find(|it| **it >= taken).map_or(taken, |it| it + 1);
            guard.signs().map(move |(sign, rows)| (sign, rows.min(end)))
        });
        let repeated = inherited.filter(|(sign, _)| *sign != secret && shown.has(sign));
        let earlier = repeated.chain([(secret, usize::MAX)]).collect();
        Guard { opening: shown.opening, earlier, own: self.signs.clone() }
    }
}

impl Guard {
    fn signs(&self) -> impl Iterator<Item = (Sign, usize)> {
        let own = self.own.get().into_iter().flatten().map(|sign| (*sign, usize::MAX));
        self.earlier.iter().copied().chain(own)
    }

    /// As it goes to another gateway.
    pub fn for_another(&self) -> Self {
        Self { opening: self.opening, earlier: self.signs().collect(), own: Arc::default() }
    }
}
