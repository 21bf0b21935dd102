//! Injected canaries: when to send one, and what is in it. See `docs/canaries.md`.
//!
//! A gateway shows its [`Injector`] each live request. When the [`Schedule`] gives a [`Plan`], the
//! [`Content`] makes the input, unless an earlier one is repeated, and from there on it is a request
//! like any other. On a language model only the schedule is used: [`Shapes`] say how long a session
//! is and how it ends, and [`Prompts`] give its words.
//!
//! Invariant: all chance comes from the seeds, which a gateway takes from the operating system and
//! shows to nobody. That is why the types that hold them are not `Debug`.

mod channels;
mod content;
mod gaps;
mod injector;
mod precedents;
mod prompts;
mod recent;
mod repeats;
mod ring;
mod sample;
mod schedule;
mod shapes;
mod sizes;
mod statistics;
mod words;

pub use content::Content;
pub use injector::{Injection, Injector};
pub use prompts::{BUILT_IN_CORPUS, EmptyCorpus, Prompts};
pub use recent::{RecentInputs, Sighting};
pub use schedule::{Plan, Schedule};
pub use shapes::{Shape, Shapes};

/// The share of all trips that are injected canaries.
pub const SHARE: f64 = 0.02;
