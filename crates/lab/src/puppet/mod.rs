//! The lab's end of a node's process. It wraps the production roles, and adds what a scenario asks
//! for: cuts, delays, quirks, cheating and taps.

mod cheating;
pub(crate) mod diary;
mod emulated;
pub mod leash;
mod quirks;
pub(crate) mod turncoat;
pub mod volunteer;
