//! Injected canaries: when to send one, and what is in it. See `docs/canaries.md`.
//!
//! For each live request a gateway asks [`RecentInputs`] whether it is a repeat, then tells the
//! [`Schedule`] and the [`Content`]. When the schedule gives a [`Plan`], the content makes the
//! input, and from there on it is a request like any other.
//!
//! Invariant: all chance comes from the seeds, which a gateway takes from the operating system and
//! shows to nobody. That is why the types that hold them are not `Debug`.

mod channels;
mod content;
mod gaps;
mod recent;
mod ring;
mod sample;
mod schedule;
mod sizes;
mod statistics;
mod words;

pub use content::{Canary, Content};
pub use recent::{RecentInputs, Sighting};
pub use schedule::{Plan, Schedule};

/// The share of all trips that are injected canaries.
pub const SHARE: f64 = 0.02;
