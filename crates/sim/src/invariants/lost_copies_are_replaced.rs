//! In the end, each taint and later volunteer that is on any disk is on three. So disks that are lost one at a time
//! never take the last copy.

use std::collections::{BTreeMap, BTreeSet};

use crate::history::{History, News, NodeId};

const DISKS_WANTED: usize = 3;

pub fn check(history: &History) -> Result<(), String> {
    let mut holders = BTreeMap::<News, BTreeSet<NodeId>>::new();
    for (node, _, news) in history.surviving_copies() {
        if matches!(news, News::Taint { .. } | News::Move { .. }) {
            holders.entry(news).or_default().insert(node);
        }
    }
    for (news, nodes) in holders {
        require!(nodes.len() >= DISKS_WANTED, "only {nodes:?} have {news:?} in the end");
    }
    Ok(())
}
