//! A gateway's dealings with the verifiers.

mod absences;
mod bans;
mod client;
mod format_1;
mod leader;
mod lost_rechecks;
mod reporting;
mod updates;

pub(crate) use self::client::{Handles, Ledger, Signals};
