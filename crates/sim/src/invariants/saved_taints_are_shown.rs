//! A taint that any disk has saved is shown in the end, through restores too, unless that disk is lost. If its
//! gateway's key was stolen, its word is no longer taken, and the answer only has to lose its good label.

use std::collections::BTreeSet;

use hearthmesh_trust::Label;

use crate::history::{Event, History, News, is_good};

pub fn check(history: &History) -> Result<(), String> {
    let surviving = BTreeSet::from_iter(history.surviving_news().into_iter().map(|(_, news)| news));
    for (at, event) in history.iter() {
        if let Event::AnswerBegun { answer, id, key } = *event
            && surviving.contains(&News::taint(id))
            && let Some(label) = history.final_label(answer)
        {
            let is_stolen =
                history.iter().any(|(_, it)| matches!(it, Event::Stolen(stolen) if *stolen == key));
            // A restore puts the ledger's time back, so an answer that has expired may be `unverified` again.
            let has_expired =
                history.iter().any(|(_, it)| matches!(it, Event::Expired(it) if *it == answer));
            require!(
                label == Label::Tainted || (is_stolen || has_expired) && !is_good(label),
                "answer {answer} of {at:?} ends as {label:?}"
            );
        }
    }
    Ok(())
}
