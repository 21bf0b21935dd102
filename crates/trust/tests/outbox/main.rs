//! Records from a run's reporter, through outboxes, to the judge.

mod batches;
mod carrying;
mod counting;
mod keys;
mod later_volunteers;
mod rig;
mod silences;
