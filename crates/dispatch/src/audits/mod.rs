//! Which hops are audited, in what order, and what the findings mean for an answer.

pub(crate) mod draw;
mod durations;
mod ends;
mod gathering;
mod open_draws;
mod order;
mod postponed;
mod queue;
mod recheck;
mod sequel;

pub(crate) use durations::Durations;
pub use ends::Ends;
pub use gathering::{Ask, Gathering};
pub(crate) use open_draws::OpenDraws;
pub use open_draws::Passes;
pub use order::{AuditOrder, Conclusion};
pub(crate) use order::{Kind, unseen};
pub(crate) use postponed::Postponed;
pub(crate) use queue::Queue;
pub(crate) use recheck::{InputWait, Lack, Missing, RETURNS_MAX, neighbours};
