//! Once a flag is committed, no look-up gives a good label to an answer that its volunteer really served, first or
//! later. Only a restore that loses the flag lets that volunteer serve anew.

use std::collections::BTreeMap;

use hearthmesh_protocol::Standing;

use crate::history::{Event, History, Source, is_good};

pub fn check(history: &History) -> Result<(), String> {
    let mut flagged = BTreeMap::new();
    let mut served = Vec::new();
    // For each answer, since when a volunteer of it has been flagged.
    let mut bad_since = BTreeMap::new();
    for (at, event) in history.iter() {
        match *event {
            Event::Restored(_) => flagged.clear(),
            Event::Served { answer, hop, .. } => {
                served.push((answer, hop.volunteer));
                if flagged.contains_key(&hop.volunteer) {
                    bad_since.entry(answer).or_insert(at);
                }
            }
            Event::CaseChanged(case) if case.standing == Some(Standing::Flagged) => {
                flagged.insert(case.volunteer, at);
                for (answer, _) in served.iter().filter(|(_, key)| *key == case.volunteer) {
                    bad_since.entry(*answer).or_insert(at);
                }
            }
            Event::Shown(shown) if shown.source != Source::Response && is_good(shown.label) => {
                let since = bad_since.get(&shown.answer).filter(|since| **since < shown.asked);
                require!(since.is_none(), "{shown:?}, though a flag taints it since {since:?}");
            }
            _ => {}
        }
    }
    Ok(())
}
