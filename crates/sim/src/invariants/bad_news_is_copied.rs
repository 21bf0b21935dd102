//! A hit, a taint or a later volunteer that has to wait for the ledger is soon on its gateway's disk, and on those of
//! two other trusted nodes if so many are in reach.

use std::collections::{BTreeMap, BTreeSet};

use crate::history::{Event, History, News, NodeId};

const COPIES_WANTED: usize = 2;

pub fn check(history: &History) -> Result<(), String> {
    let mut holders = BTreeMap::<News, BTreeSet<NodeId>>::new();
    for (at, event) in history.iter() {
        match *event {
            Event::Saved { node, news } | Event::SavedInVain { node, news } => {
                _ = holders.entry(news).or_default().insert(node)
            }
            Event::Waiting { news, has_own_disk, peers } => {
                let holders = holders.entry(news).or_default();
                require!(
                    holders.len() >= usize::from(has_own_disk) + peers.min(COPIES_WANTED),
                    "only {holders:?} have saved {news:?} at {at:?}, with {peers} peers in reach"
                );
            }
            _ => {}
        }
    }
    Ok(())
}
