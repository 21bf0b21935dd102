//! A replicated log of verdicts that survives lost and rolled-back disks.
//!
//! Raft (openraft) orders commands; a deterministic [`Machine`] turns them into verdicts; the
//! verdicts are hash-chained and kept on disk with their evidence. Raft alone trusts every disk.
//! Here none is trusted after a start: see [`rejoin`], and `docs/rejoining.md` for the argument.
//!
//! Tensors too large for the log are *attachments*: pieces that are kept by their hashes. A replica
//! syncs them before the command or snapshot that names them, so they are as safe as the log is.
//!
//! The crate meets the world through [`Disk`] and [`Network`] only, so the simulator runs the same
//! code as a real verifier.

mod chain;
pub mod database;
mod handle;
mod pacing;
mod peers;
mod raft;
pub mod rejoin;
mod replica;
mod status;
mod storage;
pub mod wire;

pub use chain::{Draft, Hash, Head, Record};
pub use handle::Ledger;
pub use peers::{Network, call_timeout};
pub use raft::Command;
pub use status::{Phase, Refusal, Settings, Status};
pub use storage::{
    BadBackup, CheckedBackup, Directory, Disk, Fault, Machine, Pin, check_backup, restore_into,
};

/// A verifier's place in the pool's list, from 0. It outlives disks, keys and machines.
pub type Seat = usize;
