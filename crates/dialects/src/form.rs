//! What a request's reader leaves for its answer's writer.

use super::{
    completions,
    endpoint::Writer,
    messages,
    responses::{self, Shelf},
};

/// How an answer is to be written.
#[derive(Debug)]
pub enum Form {
    /// By a chat or a text completion.
    Completions(completions::Form),
    /// By a response.
    Responses(responses::Form),
    /// By a message.
    Messages,
}

impl Form {
    /// What it has to keep for later requests goes on the `shelf`.
    pub fn writer(self, shelf: impl Shelf) -> Box<dyn Writer> {
        match self {
            Self::Completions(form) => Box::new(completions::Chunks::new(form)),
            Self::Responses(form) => Box::new(responses::Items::new(form, Box::new(shelf))),
            Self::Messages => Box::new(messages::Blocks::default()),
        }
    }

    /// The memory that it holds until the answer has been read, if its request took `tree_bytes`.
    pub fn bytes(&self, tree_bytes: usize) -> usize {
        match self {
            Self::Completions(form) if form.echo.is_some() => tree_bytes,
            Self::Responses(form) => form.bytes(),
            _ => 0,
        }
    }
}
