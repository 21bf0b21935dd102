//! Which of a drill's cores each node runs on.

use anyhow::{Result, ensure};
use rustix::thread::{CpuSet, sched_getaffinity};

use crate::scenario::Node;

/// Those of `node`, if the last so many are for the `volunteers` alone.
pub(super) fn of(node: Node, volunteers: usize) -> Result<CpuSet> {
    let allowed = sched_getaffinity(None)?;
    let all = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|core| allowed.is_set(*core)));
    ensure!(
        (1..all.len()).contains(&volunteers),
        "--volunteer-cores has to be at least 1, and under the {} that this drill may use",
        all.len()
    );
    let (trusted, theirs) = all.split_at(all.len() - volunteers);
    let mut cores = CpuSet::new();
    for core in if matches!(node, Node::Volunteer(_)) { theirs } else { trusted } {
        cores.set(*core);
    }
    Ok(cores)
}
