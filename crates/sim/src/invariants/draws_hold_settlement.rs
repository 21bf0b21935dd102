//! Once a volunteer knows that a hop of it was drawn, no answer that it begins later settles until that draw is
//! decided: the hop has passed, or the ledger has all of that volunteer's hops audited. Otherwise a cheater that can
//! knock out a gateway would have another try.

use std::collections::{BTreeMap, BTreeSet};

use hearthmesh_protocol::Cause;

use crate::history::{Answer, Event, History, Hop};

pub fn check(history: &History) -> Result<(), String> {
    let mut drawn = BTreeSet::new();
    let mut open = BTreeSet::<Hop>::new();
    let mut watched = BTreeSet::new();
    let mut held_by = BTreeMap::<Answer, Vec<Hop>>::new();
    for (_, event) in history.iter() {
        match *event {
            Event::Drawn(hop, cause) if cause != Cause::LookBack => _ = drawn.insert(hop),
            Event::Asked(hop) if drawn.remove(&hop) && !watched.contains(&hop.volunteer) => {
                open.insert(hop);
            }
            Event::WrittenOff(hop) => _ = drawn.remove(&hop),
            Event::Passed(hop) => _ = open.remove(&hop),
            Event::CaseChanged(case) if case.is_watched => {
                watched.insert(case.volunteer);
                open.retain(|hop| hop.volunteer != case.volunteer);
            }
            // All that the draws so far were to vouch for is unverified now.
            Event::Restored(_) => (drawn, open, watched) = Default::default(),
            Event::Served { answer, hop, .. } => {
                let earlier = open.iter().filter(|it| it.volunteer == hop.volunteer);
                held_by.entry(answer).or_default().extend(earlier);
            }
            Event::Settled(answer) => {
                let passed_over = held_by[&answer].iter().find(|hop| open.contains(hop));
                require!(passed_over.is_none(), "answer {answer} settles past {passed_over:?}");
            }
            _ => {}
        }
    }
    Ok(())
}
