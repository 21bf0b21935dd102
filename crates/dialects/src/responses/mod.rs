//! OpenAI's `/v1/responses`.

mod read;
mod write;

use std::{collections::HashMap, sync::Arc};

use futures::future::BoxFuture;
use serde_json::{Map, Value};

pub(crate) use self::{
    read::{kind_of, read},
    write::Items,
};

/// The `type` of an item that a [`Shelf`] adds to every list that it keeps of a private response. A gateway that does
/// not know it refuses the list.
pub const PRIVATE_MARK: &str = "hearthmesh_private";

/// Where a user's responses are kept.
pub trait Shelf: Send + 'static {
    /// Keeps a response under its `id`, with its `input` as a JSON list, and each item of its `output`. Says whether
    /// it may be called stored.
    fn keep(&self, id: String, input: String, output: Vec<Value>) -> BoxFuture<'static, bool>;
}

/// Gives the JSON list of items that an id stands for, if the user's is still kept: one item, or a
/// response's input and output.
pub type Recall<'a> = &'a dyn Fn(&str) -> Option<Arc<str>>;

/// How an answer is to be written.
#[derive(Debug)]
pub struct Form {
    /// The parameters that a response repeats, as the fields of an object. They may be long, so they
    /// are written once, while the request is read.
    repeated: String,
    metadata: Map<String, Value>,
    /// The request's items as a JSON list, if later requests may refer to it.
    input: Option<String>,
    /// Thinking is given as a summary, since some clients show nothing else.
    summarises: bool,
    /// For a tool in a namespace, that and its own name, by the name that the model knows.
    namespaces: HashMap<String, (String, String)>,
}

impl Form {
    /// The memory that it holds, with the copies in a stream's first two events.
    pub fn bytes(&self) -> usize {
        3 * self.repeated.len() + self.input.as_ref().map_or(0, String::len)
    }
}
