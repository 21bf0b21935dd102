//! Baselines, sequential tests, the error budget and attribution, without I/O.
//!
//! An auditor turns each recomputed hop into a finding with a [`Reader`]. The [`Judge`] takes those
//! findings from the ledger's log, and answers with orders in the roster and with [`Verdict`]s,
//! whose [`Evidence`] anyone can recheck.
//!
//! Two tests can blame, `hits` and `probes`; they share one [`Budget`]. Those in `watch`, `span`
//! and `baseline` only open cases or part neighbours. `docs/statistics.md` has the hypotheses and the proofs.

mod baseline;
mod budget;
mod coverage;
mod direction;
mod escrow;
mod evidence;
mod hits;
mod judge;
mod membership;
mod probes;
mod reader;
mod span;
mod watch;

pub use budget::Budget;
pub use coverage::{UNSETTLED_MAX, coverage};
pub use direction::direction;
pub use evidence::{BadEvidence, Evidence, Ground, Neighbour, Step, Summary};
pub use hits::HITS_MIN;
pub use judge::{Judge, Tally, Verdict, VerdictKind, Watched};
pub use membership::{Enrolled, Membership};
pub use probes::{Trial, probe_input};
pub use reader::{Reader, Residual};
pub use watch::{Heading, Sign};
