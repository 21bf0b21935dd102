//! Real replicas of the ledger, with openraft and redb, on simulated disks and links.
//!
//! The ledger's own tests run a counter on them, and the crate `sim` runs a whole pool. Both do so on a
//! runtime of one thread whose clock is paused, so that time is virtual.

mod cluster;
mod disk;
mod nemesis;
mod network;
mod process;

pub use cluster::{Cluster, Program, within};
pub use disk::{Drive, File};
pub use nemesis::Nemesis;
pub use network::{Links, Weather};
pub use process::Process;
