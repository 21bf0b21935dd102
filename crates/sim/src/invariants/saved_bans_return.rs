//! A flag or a revocation that any disk has saved is in the ledger in the end, through restores too, unless that disk
//! is lost. For a flag it is enough that its volunteer does not serve.

use std::collections::{BTreeMap, BTreeSet};

use hearthmesh_protocol::Standing;

use crate::history::{Event, History, News};

pub fn check(history: &History) -> Result<(), String> {
    let mut revoked = BTreeSet::new();
    let mut standings = BTreeMap::new();
    for event in history.of_last_ledger() {
        match *event {
            Event::Revoked { token } => _ = revoked.insert(token),
            Event::CaseChanged(case) => _ = standings.insert(case.volunteer, case.standing),
            _ => {}
        }
    }
    for (at, news) in history.surviving_news() {
        let holds = match news {
            News::Revocation { token } => revoked.contains(&token),
            News::Flag(key) => standings.get(&key) != Some(&Some(Standing::Serving)),
            News::Hit(_) | News::Taint { .. } | News::Move { .. } => true,
        };
        require!(holds, "{news:?} was saved at {at:?}, and the ledger ends without it");
    }
    Ok(())
}
