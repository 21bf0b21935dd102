//! Sequential tests, the error budget and verdicts: statistics, with no tensors and no I/O.
//!
//! An auditor turns each recomputed hop into a finding with the crate `audit`. The [`Judge`] takes those
//! findings from the ledger's log, and answers with orders in the roster and with [`Verdict`]s,
//! whose [`Evidence`] anyone can recheck.
//!
//! Only `hits` can blame, within one [`Budget`]. Whatever they cannot decide, and every sign in
//! `watch`, leads to `quarantine` in the class `exact`, where any change at all is a hit.
//! `crates/judge/docs/statistics.md` has the hypotheses and the proofs.

mod applied;
mod assumptions;
mod budget;
mod clock;
mod coverage;
mod evidence;
mod hits;
mod judge;
mod membership;
mod naming;
mod places;
mod profile;
mod quarantine;
mod record;
mod stops;
mod vetting;
mod watch;

pub use assumptions::Assumptions;
pub use budget::{Budget, ECHOES_MAX, Grounds, HITS_MIN};
pub use coverage::{UNSETTLED_MAX, coverage};
pub use evidence::{BadEvidence, Evidence, Step, Summary, VerdictKind};
pub use hits::Neighbour;
pub use judge::{Judge, Tally, Verdict};
pub use membership::{Enrolled, Membership};
pub use profile::{Profile, Watched};
pub use vetting::{must_wait, vet};
pub use watch::Sign;
