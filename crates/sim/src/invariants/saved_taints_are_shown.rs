//! A taint that any disk has saved is shown in the end, unless that disk is lost: through restores, thefts of keys
//! and expiry too.

use std::collections::BTreeSet;

use hearthmesh_trust::Label;

use crate::history::{Event, History, News};

pub fn check(history: &History) -> Result<(), String> {
    let surviving = BTreeSet::from_iter(history.surviving_news().into_iter().map(|(_, news)| news));
    for (at, event) in history.iter() {
        if let Event::AnswerBegun { answer, id } = *event
            && surviving.contains(&News::taint(id))
            && let Some(label) = history.final_label(answer)
        {
            require!(label == Label::Tainted, "answer {answer} of {at:?} ends as {label:?}");
        }
    }
    Ok(())
}
