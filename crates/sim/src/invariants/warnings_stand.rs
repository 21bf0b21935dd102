//! Once a gateway has warned of an answer, no look-up calls it good, and the ledger never gives one the grounds to.
//!
//! A flag that a restore has lost is left to `saved_bans_return`: until it is back, a gateway that never knew it may give
//! the volunteer new work.

use std::collections::{BTreeMap, BTreeSet};

use crate::history::{Event, History, Source, is_good};

pub fn check(history: &History) -> Result<(), String> {
    let (mut warned, mut vouched_for, mut is_restored) = (BTreeMap::new(), BTreeSet::new(), false);
    for (at, event) in history.iter() {
        match *event {
            Event::Restored(_) => {
                is_restored = true;
                vouched_for.clear();
            }
            Event::Warned { is_of_flag: true, .. } if is_restored => {}
            Event::Warned { answer, .. } => {
                require!(
                    !vouched_for.contains(&answer),
                    "answer {answer} is warned of at {at:?}, while the ledger calls it good"
                );
                warned.entry(answer).or_insert(at);
            }
            Event::Vouched { answer, is_vouched_for: false } => _ = vouched_for.remove(&answer),
            Event::Vouched { answer, is_vouched_for: true } => {
                let earlier = warned.get(&answer);
                require!(
                    earlier.is_none(),
                    "answer {answer} was warned of at {earlier:?}, and the ledger calls it good at {at:?}"
                );
                vouched_for.insert(answer);
            }
            Event::Shown(shown) if shown.source == Source::LookUp && is_good(shown.label) => {
                let earlier = warned.get(&shown.answer).filter(|it| **it < shown.asked);
                require!(earlier.is_none(), "a warning at {earlier:?}, and then {shown:?}");
            }
            _ => {}
        }
    }
    Ok(())
}
