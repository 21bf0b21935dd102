//! The log takes a hit only from a gateway and from auditors whose keys its pool file lists at that moment.

use crate::history::{Event, History};

pub fn check(history: &History) -> Result<(), String> {
    for (at, event) in history.iter() {
        if let Event::HitTaken { hop, is_vouched_for } = *event {
            require!(is_vouched_for, "{hop:?} is taken on a replaced key's word at {at:?}");
        }
    }
    Ok(())
}
