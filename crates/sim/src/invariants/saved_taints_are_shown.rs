//! A taint that any disk has saved is shown in the end, through restores too, unless that disk is lost. The ledger
//! takes no stolen key's word, so if such keys have signed all the copies, the answer only has to lose its good label.

use hearthmesh_trust::Label;

use crate::history::{Event, History, News, is_good};

pub fn check(history: &History) -> Result<(), String> {
    let surviving = history.surviving_news();
    for (at, event) in history.iter() {
        let Event::AnswerBegun { answer, id } = *event else { continue };
        for copy in surviving.iter().filter(|it| it.news == News::taint(id)) {
            let Some(label) = history.final_label(answer) else { continue };
            let may_be_lost = || {
                copy.signer.is_some_and(|key| history.is_stolen(key)) || history.has_expired(answer)
            };
            require!(
                label == Label::Tainted || may_be_lost() && !is_good(label),
                "answer {answer} of {at:?} ends as {label:?}"
            );
        }
    }
    Ok(())
}
