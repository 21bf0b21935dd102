//! Once the ledger has a hit or a flag against one key of an invitation, no other key serves on that invitation.

use std::collections::BTreeMap;

use hearthmesh_protocol::Standing;
use itertools::Itertools;

use crate::history::{Case, Event, History};

pub fn check(history: &History) -> Result<(), String> {
    let mut cases = BTreeMap::new();
    for ((_, event), (_, next)) in history.iter().tuple_windows() {
        match *event {
            Event::Restored(_) => cases.clear(),
            Event::CaseChanged(case) => _ = cases.insert(case.volunteer, case),
            _ => continue,
        }
        // One entry may change several cases.
        if matches!(next, Event::CaseChanged(_)) {
            continue;
        }
        let is_accused = |it: &&Case| it.hits > 0 || it.standing == Some(Standing::Flagged);
        for (accused, other) in cases.values().filter(is_accused).cartesian_product(cases.values())
        {
            let is_twin =
                accused.invitation == other.invitation && accused.volunteer != other.volunteer;
            let serves = other.standing == Some(Standing::Serving);
            require!(!(is_twin && serves), "{other:?} serves in place of {accused:?}");
        }
    }
    Ok(())
}
