//! Promise 4: 5 s after the last fault, every gateway answers, and not as `unverified`. In the end nothing is left
//! unsettled, and nothing waits in any outbox.

use hearthmesh_trust::Label;

use crate::history::{Event, History};

pub fn check(history: &History) -> Result<(), String> {
    for (_, event) in history.iter() {
        match event {
            Event::Probed { label, has_withholder } => {
                let is_normal = label.is_some_and(|it| it != Label::Unverified || *has_withholder);
                require!(is_normal, "a request gets {label:?}, long after the last fault");
            }
            Event::End { undone, .. } => {
                require!(undone.is_empty(), "{}", undone.join("; "));
            }
            _ => {}
        }
    }
    Ok(())
}
