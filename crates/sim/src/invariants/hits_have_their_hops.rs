//! With each hit, the judge counts all hops that its run had begun at that volunteer by then. Otherwise a few flipped
//! bits in a long life would look like a few in a short one.

use std::collections::BTreeMap;

use hearthmesh_protocol::Standing;

use crate::history::{Event, History};

pub fn check(history: &History) -> Result<(), String> {
    let mut ordinals = BTreeMap::new();
    let mut hops_min = BTreeMap::new();
    for (_, event) in history.iter() {
        match *event {
            Event::HopBegun { hop, ordinal, .. } => _ = ordinals.insert(hop, ordinal),
            Event::HitTaken { hop, .. } => {
                let least = hops_min.entry(hop.volunteer).or_insert(0);
                *least = ordinals[&hop].max(*least);
            }
            Event::Restored(_) => hops_min.clear(),
            Event::CaseChanged(case) if case.standing != Some(Standing::Flagged) => {
                let least = hops_min.get(&case.volunteer).map_or(0, |it| *it).max(case.hits.into());
                require!(case.hops >= least, "{case:?} should have at least {least} hops");
            }
            _ => {}
        }
    }
    Ok(())
}
