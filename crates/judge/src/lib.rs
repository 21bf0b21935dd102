//! Baselines, sequential tests, the error budget and attribution, without I/O.
//!
//! An auditor turns each recomputed hop into a finding with a [`Reader`]. The [`Judge`] takes those
//! findings from the ledger's log, and answers with orders in the roster and with [`Verdict`]s,
//! whose [`Evidence`] anyone can recheck.
//!
//! Only `hits` can blame, within one [`Budget`]. Whatever they cannot decide, and every sign in
//! `watch`, leads to `quarantine` in the class `exact`, where any change at all is a hit.
//! `docs/statistics.md` has the hypotheses and the proofs.

mod baseline;
mod budget;
mod coverage;
mod direction;
mod evidence;
mod hits;
mod judge;
mod membership;
mod quarantine;
mod reader;
mod span;
mod watch;

pub use budget::Budget;
pub use coverage::{UNSETTLED_MAX, coverage};
pub use evidence::{BadEvidence, Evidence, Neighbour, Step, Summary};
pub use hits::{Grounds, HITS_MIN};
pub use judge::{Judge, Tally, Verdict, VerdictKind, Watched};
pub use membership::{Enrolled, Membership};
pub use reader::{Reader, Residual};
pub use watch::{Heading, Sign};
