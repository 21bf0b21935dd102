//! Promise 4: a hit that any disk has saved reaches the log, unless that disk is lost first or its volunteer is flagged
//! without it. That holds through restores, and whatever keys are replaced meanwhile.

use std::collections::BTreeSet;

use hearthmesh_protocol::Standing;

use crate::history::{Event, History, News, SavedNews};

pub fn check(history: &History) -> Result<(), String> {
    let mut saved = BTreeSet::new();
    let mut flagged = BTreeSet::new();
    let mut done = BTreeSet::new();
    for (_, event) in history.iter() {
        match *event {
            Event::Saved { news: News::Hit(hop), .. } => _ = saved.insert(hop),
            Event::HitTaken { hop, .. } => _ = done.insert(hop),
            Event::CaseChanged(case) if case.standing == Some(Standing::Flagged) => {
                flagged.insert(case.volunteer);
            }
            Event::Restored(_) => flagged.clear(),
            _ => continue,
        }
        done.extend(saved.iter().filter(|hop| flagged.contains(&hop.volunteer)));
    }
    for SavedNews { at, news, .. } in history.surviving_news() {
        if let News::Hit(hop) = news {
            require!(done.contains(&hop), "{hop:?} was saved at {at:?}, and never counted");
        }
    }
    Ok(())
}
