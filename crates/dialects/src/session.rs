//! What a session is asked for, and what it gives.

use std::sync::Arc;

use hearthmesh_model::Tensor;
use hearthmesh_text::{Allowed, Pick, Sampling};

/// How an answer is made, and when it ends.
#[derive(Clone, Debug, Default)]
pub struct Settings {
    /// The tokens that it follows.
    pub prompt: Arc<[u32]>,
    /// How its tokens are picked.
    pub sampling: Sampling,
    /// One for each of its request's choices, in place of the one from which each prompt's choices draw theirs.
    pub seeds: Option<Arc<[u64]>>,
    /// It ends with so many tokens.
    pub max_tokens: usize,
    /// Nothing else ends it until it has so many.
    pub min_tokens: usize,
    /// It goes on past the model's own end.
    pub ignore_eos: bool,
    /// It ends before the first of these, unless that is in JSON or a call. None is empty.
    pub stops: Vec<String>,
    /// It ends with the first of these, whose text is not shown.
    pub stop_tokens: Vec<u32>,
    /// Its thinking is not shown.
    pub hides_thought: bool,
    /// Added to these tokens' logits.
    pub biases: Vec<(u32, f32)>,
    /// How many answers its user asked for with this prompt.
    pub choices: usize,
    /// Its first piece brings what the last stage made of its prompt.
    pub scores_prompt: bool,
    /// What its grammar is made from.
    pub allowed: Allowed,
}

/// Why an answer ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finish {
    /// The model or a stop string ended it.
    Stop,
    /// It has `max_tokens`.
    Length,
}

/// A token, as the reader gets it.
#[derive(Clone, Debug, PartialEq)]
pub struct Piece {
    /// Which of the request's choices it is of.
    pub choice: usize,
    /// It is its choice's first, and takes the place of all that came before a restart.
    pub is_first: bool,
    /// The token.
    pub pick: Pick,
    /// What may be shown now that it has come, which may be nothing or more than itself.
    pub text: String,
    /// On the last one.
    pub finish: Option<Finish>,
    /// On the first one, if its prompt is to be scored. They come of the same attempt as the token,
    /// so the answer's label covers them.
    pub prompt_outputs: Vec<Tensor>,
    /// What its grammar made of it, if its answer has one.
    pub shaped: Option<Vec<u8>>,
}
