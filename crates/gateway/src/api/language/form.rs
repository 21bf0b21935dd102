//! What a request's reader leaves for its answer's writer. No I/O.

use super::{
    completions,
    endpoint::Writer,
    messages,
    responses::{self, Shelf},
};

/// How an answer is to be written.
#[derive(Debug)]
pub(super) enum Form {
    Completions(completions::Form),
    Responses(responses::Form),
    Messages,
}

impl Form {
    /// What it has to keep for later requests goes on the `shelf`.
    pub(super) fn writer(self, shelf: Shelf) -> Box<dyn Writer> {
        match self {
            Self::Completions(form) => Box::new(completions::Chunks::new(form)),
            Self::Responses(form) => Box::new(responses::Items::new(form, shelf)),
            Self::Messages => Box::new(messages::Blocks::default()),
        }
    }

    /// The memory that it holds until the answer has been read, if its request took `tree_bytes`.
    pub(super) fn bytes(&self, tree_bytes: usize) -> usize {
        match self {
            Self::Completions(form) if form.echo.is_some() => tree_bytes,
            Self::Responses(form) => form.bytes(),
            _ => 0,
        }
    }
}
