//! An answer stays `audited` only if it has settled, and the audit of each hop of it that was drawn has ended.

use std::collections::BTreeSet;

use hearthmesh_trust::Label;

use crate::history::{Event, History};

pub fn check(history: &History) -> Result<(), String> {
    let mut unfinished = BTreeSet::new();
    let mut settled = BTreeSet::new();
    for (_, event) in history.iter() {
        match *event {
            Event::Drawn(hop, _) => _ = unfinished.insert(hop),
            Event::AuditEnded(hop) => _ = unfinished.remove(&hop),
            Event::Settled(answer) => _ = settled.insert(answer),
            _ => {}
        }
    }
    for (_, event) in history.iter() {
        if let Event::Served { answer, hop, .. } = *event
            && history.final_label(answer) == Some(Label::Audited)
        {
            require!(settled.contains(&answer), "answer {answer} stays audited, and never settled");
            require!(!unfinished.contains(&hop), "answer {answer} stays audited without {hop:?}");
        }
    }
    Ok(())
}
