//! Reads requests and writes answers, in OpenAI's and Anthropic's APIs. No I/O.
//!
//! Each API has a folder, with a reader that makes the one [`Request`], and a writer for the one [`Answer`].
//! A request that is [fitted](Request::fit) to a model gives the [`Settings`] of its sessions, and those give [`Piece`]s.

mod answer;
mod choosing;
mod completions;
mod conversation;
mod endpoint;
pub mod exchange;
mod extent;
mod fields;
mod form;
mod given;
mod harmless;
mod long_integers;
mod messages;
mod model;
mod names;
mod parts;
mod plain;
pub mod reach;
mod reasoning;
mod request;
mod responses;
pub mod saved;
mod session;
mod shown_schema;
mod signs;
#[cfg(test)]
mod tests;
pub mod tokens;
mod wishes;

pub use self::{
    answer::{Answer, CACHED, Choice, Ending, Stretch, Token},
    choosing::RECEIPT,
    endpoint::{Endpoint, Event, Writer},
    extent::{BODY_BYTES, Extent},
    form::Form,
    given::Given,
    model::{TextModel, common_start},
    names::{CHECKED, Name, PRIVATE},
    request::{Assurance, Declared, Fitted, Manner, ONE_PERSON, Request, now_s},
    responses::{PRIVATE_MARK, Recall, Shelf},
    session::{Finish, Piece, Settings},
    signs::{History, Listener},
};
