//! Each hit that the log has taken counts exactly once, against the key that signed its hop, until that key is flagged.

use hearthmesh_protocol::Standing;

use crate::history::{Event, History};

pub fn check(history: &History) -> Result<(), String> {
    for (at, event) in history.iter() {
        if let Event::CaseChanged(case) = event {
            let is_flagged = case.standing == Some(Standing::Flagged);
            require!(is_flagged || case.hits == case.hits_taken, "{case:?} at {at:?}");
        }
    }
    Ok(())
}
