//! What a canary is like, apart from its words: a recent user's session, but
//! no twin of one.
//!
//! A copy would give itself away, since real sizes are often new. So a size is copied only if two
//! real sessions had it. One that came once is replaced by a size nearby that has not come at all.
//! Canaries then have new sizes as often as real sessions do, which is Good and Turing's estimate.

use std::{collections::VecDeque, time::Duration};

use hearthmesh_model::text::Sampling;
use rand::{
    Rng,
    seq::{IndexedRandom, IteratorRandom},
};

use super::sizes::band;

const REMEMBERED: usize = 4096;
/// The answer's rough length follows so many of the latest sessions with a like prompt.
const FOLLOWED: usize = 32;
/// A size nearby is within this share, or one token.
const NEARBY: f64 = 0.125;
const TRIES: usize = 32;

/// All of a session that a volunteer could see or time, apart from its words.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Shape {
    /// Tokens in the prompt.
    pub prompt: u32,
    /// Tokens that reached the user.
    pub answer: u32,
    /// If the user hung up: how long after the last of those, or after the start.
    pub hung_up: Option<Duration>,
    /// It asked for `exact`.
    pub exact: bool,
    /// Its user read tokens as they came.
    pub streams: bool,
    /// The answer could go on past the model's own end.
    pub ignore_eos: bool,
    /// It sets the time that the gateway takes for each token. The seed is of no use.
    pub sampling: Sampling,
}

/// A request to the stand-in, whose one output counts as a token.
impl Default for Shape {
    fn default() -> Self {
        let sampling = Sampling { temperature: 0.0, ..Sampling::default() };
        Self {
            prompt: 1,
            answer: 1,
            hung_up: None,
            exact: false,
            streams: false,
            ignore_eos: false,
            sampling,
        }
    }
}

/// The latest users' sessions, newest first.
#[derive(Default)]
pub(super) struct Shapes {
    /// Also of those that have not ended.
    prompts: VecDeque<u32>,
    ended: VecDeque<Shape>,
}

impl Shapes {
    /// A user's session begins, with so many tokens.
    pub(super) fn handle_arrival(&mut self, prompt: u32) {
        self.prompts.truncate(REMEMBERED - 1);
        self.prompts.push_front(prompt);
    }

    /// A user's session has ended, and not by a failure.
    pub(super) fn handle_end(&mut self, shape: Shape) {
        self.ended.truncate(REMEMBERED - 1);
        self.ended.push_front(shape);
    }

    /// A shape with a prompt of about so many `rows`, that fits in `context` tokens. None until a session has ended.
    pub(super) fn draw(&self, rows: u32, context: u32, rng: &mut impl Rng) -> Option<Shape> {
        let latest = self.ended.iter().take(FOLLOWED);
        if latest.clone().all(|it| it.answer == 1) {
            // As on the stand-in: there is no second length to keep in step with the first.
            return latest.choose(rng).map(|it| Shape { prompt: rows, ..*it });
        }
        let mut alike: Vec<_> =
            self.ended.iter().filter(|it| band(it.prompt) == band(rows)).collect();
        let has_precedent = !alike.is_empty();
        if !has_precedent {
            alike.extend(self.ended.iter().take(FOLLOWED));
        }
        let lately = *alike[..alike.len().min(FOLLOWED)].choose(rng)?;
        alike.retain(|it| band(it.answer + 1) == band(lately.answer + 1));

        let pairs = |of: &Shape| {
            self.ended.iter().filter(|it| (it.prompt, it.answer) == (of.prompt, of.answer)).count()
        };
        let prompts = |size| self.prompts.iter().filter(|it| **it == size).count();
        let answers = |size| self.ended.iter().filter(|it| it.answer == size).count();
        let mut shape = **alike.choose(rng)?;
        if !has_precedent {
            shape.prompt = unless_rare(rows, prompts, rng);
            shape.answer = unless_rare(shape.answer, answers, rng);
        } else if pairs(&shape) == 1 {
            shape.prompt = unless_rare(shape.prompt, prompts, rng);
            shape.answer = unless_rare(shape.answer, answers, rng);
            // If each size is common, it was the pair that was new.
            for _ in 0..TRIES {
                let other = alike.choose(rng)?;
                if pairs(&shape) == 0 {
                    break;
                } else if pairs(other) == 1 {
                    shape.answer = unless_rare(other.answer, answers, rng);
                }
            }
        }
        shape.prompt = shape.prompt.min(context);
        shape.sampling.seed = rng.random();
        Some(shape)
    }
}

/// `size`, or if it has come only once, one nearby that has not come at all.
fn unless_rare(size: u32, times: impl Fn(u32) -> usize, rng: &mut impl Rng) -> u32 {
    if size == 0 || times(size) >= 2 {
        return size;
    }
    let reach = (f64::from(size) * NEARBY).ceil() as u32;
    let mut nearby = (0..TRIES).map(|_| rng.random_range((size - reach).max(1)..=size + reach));
    nearby.find(|size| times(*size) == 0).unwrap_or(size)
}
