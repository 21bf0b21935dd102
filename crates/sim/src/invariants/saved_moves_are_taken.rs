//! An answer's later volunteers reach the ledger once any disk has saved them, unless that disk is lost or the key
//! that signed them is stolen. Otherwise a verdict on one of them would not taint that answer.

use crate::history::{Event, History, News};

pub fn check(history: &History) -> Result<(), String> {
    let surviving = history.surviving_news();
    for (at, event) in history.iter() {
        let Event::AnswerBegun { answer, id } = *event else { continue };
        let mut signers =
            surviving.iter().filter(|it| it.news == News::moved(id)).flat_map(|it| it.signer);
        if signers.any(|key| !history.is_stolen(key)) {
            require!(
                history.iter().any(|(_, it)| matches!(it, Event::MoveTaken(it) if *it == answer)),
                "the ledger never heard who took over answer {answer} of {at:?}"
            );
        }
    }
    Ok(())
}
