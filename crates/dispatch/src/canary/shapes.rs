//! What a canary is like, apart from its words: a recent user's session, sometimes a little altered.

use std::{collections::VecDeque, time::Duration};

use hearthmesh_model::text::Sampling;
use rand::Rng;

const REMEMBERED: usize = 4096;
/// This share of canaries have their lengths moved by up to a tenth, since users' are often new.
const MOVED: f64 = 0.3;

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
    ended: VecDeque<Shape>,
}

impl Shapes {
    /// A user's session has ended, and not by a failure.
    pub(super) fn handle_end(&mut self, shape: Shape) {
        self.ended.truncate(REMEMBERED - 1);
        self.ended.push_front(shape);
    }

    /// None until a session has ended.
    pub(super) fn draw(&self, context: u32, rng: &mut impl Rng) -> Option<Shape> {
        let mut shape = *self.ended.get(rng.random_range(0..self.ended.len().max(1)))?;
        if rng.random_bool(MOVED) {
            for length in [&mut shape.prompt, &mut shape.answer] {
                let moved = f64::from(*length) * rng.random_range(0.9..1.1);
                *length = (moved.round() as u32).clamp(1, context);
            }
        }
        shape.sampling.seed = rng.random();
        Some(shape)
    }
}
