//! Scripted volunteers: the real volunteer, with a scenario's hardware, quirks and cheating put in.

mod cheating;
mod conduct;
pub mod control;
mod emulated;
mod flips;
pub mod hop_log;
pub mod line;
mod passes;
mod quirks;
pub mod script;
pub mod sent;
pub mod volunteer;
