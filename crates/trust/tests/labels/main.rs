//! Labels, from a gateway's book through the ledger's table to a look-up.

mod alike;
mod expiry;
mod known_issues;
mod ledger;
mod looking_up;
mod moved_caches;
mod receipts;
mod reopening;
mod resumed;
mod rig;
mod stops;
mod twins;
mod window;
