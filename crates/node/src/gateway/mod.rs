//! The gateway: takes users' requests, routes them and has them audited.

pub mod answers;
pub mod api;
pub mod joining;
