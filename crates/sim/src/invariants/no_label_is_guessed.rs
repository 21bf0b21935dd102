//! Promise 4: responses are marked within 2 s of the loss of the majority, a look-up without one is refused, and
//! nothing is called `checked` before the ledger says so.

use std::collections::BTreeSet;

use hearthmesh_trust::Label;

use crate::history::{History, MARKED_WITHIN_MS, Source};

pub fn check(history: &History) -> Result<(), String> {
    let mut checked = BTreeSet::new();
    for (at, shown) in history.labels() {
        let is_founded = match (shown.source, shown.label) {
            (Source::Response, Label::Audited) => at.ms <= shown.majority_ms + MARKED_WITHIN_MS,
            (Source::Response, Label::Checked) => checked.contains(&shown.answer),
            (Source::LookUp, _) => shown.majority_ms >= shown.asked.ms,
            (Source::Ledger, Label::Checked) => {
                checked.insert(shown.answer);
                true
            }
            _ => true,
        };
        require!(is_founded, "{shown:?} at {at:?}");
    }
    Ok(())
}
