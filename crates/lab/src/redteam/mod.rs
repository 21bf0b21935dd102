//! The red team for promise 5: can volunteers tell canaries from real requests?
//!
//! Volunteers write all that they see to a [`Tap`], and the load generator writes what it sends to
//! the [`Truth`]; an attempt whose input it did not send is a canary, so gateways give nothing away.
//! [`assess()`] then trains a gradient-boosted classifier on some of the attempts and scores it on
//! fresh ones. The [`Spotter`] is what a cheater can learn as it goes, without labels.

mod assess;
mod classifier;
mod content;
mod features;
mod guessed;
mod history;
mod leaky;
mod rehearsal;
mod replays;
mod split;
mod spotter;
mod tap;
mod truth;
mod turns;

pub use assess::{Score, Secrecy, View, assess};
pub use classifier::Auc;
pub use features::Clues;
pub use leaky::Leak;
pub use rehearsal::rehearse;
pub use spotter::{Guess, Spotter};
pub use tap::Tap;
pub use truth::Truth;
