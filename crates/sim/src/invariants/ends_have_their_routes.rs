//! The ledger never has an answer's end without all of its later volunteers. A verdict on one would miss the answer,
//! whose receipt says that its route is complete.

use std::collections::BTreeSet;

use crate::history::{Event, History};

pub fn check(history: &History) -> Result<(), String> {
    let (mut moves, mut taken) = (Vec::new(), BTreeSet::new());
    for (_, event) in history.iter() {
        match *event {
            Event::Restored(_) => taken.clear(),
            Event::Moved { answer, news, .. } => moves.push((answer, news)),
            Event::MoveTaken(news) => _ = taken.insert(news),
            Event::EndTaken(ended) => {
                let lacking = moves.iter().find(|(it, news)| *it == ended && !taken.contains(news));
                require!(lacking.is_none(), "the ledger has an end without {lacking:?}");
            }
            _ => {}
        }
    }
    Ok(())
}
