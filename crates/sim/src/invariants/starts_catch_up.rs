//! Promise 4: a gateway that starts takes no token until it has heard from a majority that was together since that
//! start, or from a peer that is serving.

use crate::history::{Event, History};

pub fn check(history: &History) -> Result<(), String> {
    for (at, event) in history.iter() {
        if let Event::Serving { node, started_ms, majority_ms, briefed } = *event {
            require!(
                briefed || majority_ms >= started_ms,
                "node {node} serves at {at:?} on its own word"
            );
        }
    }
    Ok(())
}
