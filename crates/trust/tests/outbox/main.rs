//! Records from a run's reporter, through outboxes, to the judge.

mod batches;
mod carrying;
mod counting;
mod keeping;
mod keys;
mod lost_rechecks;
mod rig;
mod silences;
