//! The pool as its users and readers see it: nothing but the public HTTP API.

mod api;
pub mod checker;
mod failover;
pub mod load;
pub(crate) mod question;
pub(crate) mod readers;
mod tally;
pub mod tokens;

pub use api::Client;
pub(crate) use api::Denied;
