//! Once `revoke` has confirmed, no gateway takes the token, unless the ledger is restored.

use std::collections::BTreeMap;

use crate::history::{Event, History};

pub fn check(history: &History) -> Result<(), String> {
    let mut confirmed = BTreeMap::new();
    for (at, event) in history.iter() {
        match event {
            Event::Confirmed { token, asked } => _ = confirmed.insert(token, *asked),
            Event::WouldTake { node, tokens } => {
                for token in tokens {
                    let may_take = confirmed
                        .get(token)
                        .is_none_or(|asked| history.has_restore_between(*asked, at));
                    require!(may_take, "node {node} takes token {token} at {at:?}");
                }
            }
            _ => {}
        }
    }
    Ok(())
}
