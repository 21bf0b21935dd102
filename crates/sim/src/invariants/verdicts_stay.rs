//! Promise 3: whatever verdicts one read returned, every later read returns, in the same order, until the operator
//! restores a backup. All replicas end in the same state.

use crate::history::{Event, History};

pub fn check(history: &History) -> Result<(), String> {
    let mut reads = Vec::new();
    for (at, event) in history.iter() {
        match event {
            Event::Verdicts { asked, hashes } => {
                reads.push((*asked, at, hashes));
                for &(earlier_asked, _, earlier) in
                    reads.iter().filter(|(_, given, _)| given < asked)
                {
                    let is_kept = hashes.starts_with(earlier)
                        || history.has_restore_between(earlier_asked, at);
                    require!(is_kept, "the read at {at:?} lacks a verdict from {earlier_asked:?}");
                }
            }
            Event::End { replicas_agree, .. } => {
                require!(*replicas_agree, "replicas that have applied the same entries differ");
            }
            _ => {}
        }
    }
    Ok(())
}
