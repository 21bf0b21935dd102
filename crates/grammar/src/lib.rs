//! Gives an answer the form of its schema or of a call, and leaves its values to the model.
//!
//! The model picks each token with no mask, and that pick is [offered](Grammar::offer). Mostly it is taken.
//! Where only the form is wrong, the model picks again among the tokens that write the right form: a call's
//! marks, an opening bracket, a comma where a key is missing. A key or a value that does not fit is written to
//! its end, and fails the answer. Only a request that asks to be *coerced* has those masked, by
//! llguidance's stock grammar.
//!
//! `shaper` has that rule, `document` reads the JSON, and `server` runs both in a process for each answer.
//!
//! Invariants:
//! - Unless it is coerced, an answer has the keys and values that the model picked, or fails.
//! - Unless it is coerced, a document that fits its schema keeps its tokens.
//! - No answer ends well that breaks its schema, or that of a strict tool.
//! - The schema of a tool that is not strict fails no answer, and changes none that is not coerced.

mod client;
mod document;
mod expected;
pub mod literals;
mod loosening;
mod messages;
mod parser;
mod patterns;
mod plan;
pub mod process;
mod server;
mod shaper;
#[cfg(test)]
mod tests;
mod validation;

pub use self::{
    client::{Grammar, Grammars, Rules},
    messages::{Choice, Failure, Step, Unfit, Verdict},
    plan::Wishes,
    server::serve_grammars,
};
