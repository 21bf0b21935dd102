//! Promise 1: nobody is flagged who has fewer wrong hops than a verdict needs. That takes in an honest machine that
//! has flipped a bit or two, and the second key on a cheater's invitation.

use std::collections::BTreeSet;

use hearthmesh_judge::HITS_MIN;
use hearthmesh_protocol::Standing;

use crate::history::{Event, History};

pub fn check(history: &History) -> Result<(), String> {
    let mut wrong = BTreeSet::new();
    for (_, event) in history.iter() {
        match *event {
            Event::HopBegun { hop, is_wrong: true, .. } => _ = wrong.insert(hop),
            Event::CaseChanged(case) => {
                let own = wrong.iter().filter(|hop| hop.volunteer == case.volunteer).count() as u32;
                let is_flagged = case.standing == Some(Standing::Flagged);
                require!(
                    !is_flagged || own >= HITS_MIN,
                    "{case:?} is flagged for {own} wrong hops"
                );
                require!(case.hits <= own, "{case:?} has had only {own} wrong hops");
            }
            _ => {}
        }
    }
    Ok(())
}
