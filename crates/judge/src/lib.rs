//! Baselines, sequential tests, the error budget and attribution, without I/O.

mod membership;

pub use membership::{Enrolled, Membership};
