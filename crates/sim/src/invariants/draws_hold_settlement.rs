//! Once a volunteer knows that a hop of it was drawn, no answer that it begins later settles until that draw is
//! decided: the hop has passed, or the ledger has all of that volunteer's hops audited. Otherwise a cheater that can
//! knock out a gateway would have another try. So the log has the draw before the volunteer knows of it.

use std::collections::{BTreeMap, BTreeSet};

use hearthmesh_protocol::Cause;

use crate::history::{Answer, Event, History, Hop};

pub fn check(history: &History) -> Result<(), String> {
    let (mut drawn, mut logged) = (BTreeSet::new(), Vec::new());
    let mut open = BTreeSet::<Hop>::new();
    let mut watched = BTreeSet::new();
    let mut held_by = BTreeMap::<Answer, Vec<Hop>>::new();
    for (_, event) in history.iter() {
        match *event {
            Event::Drawn(hop, cause) if cause != Cause::LookBack => _ = drawn.insert(hop),
            Event::Asked(hop) if drawn.remove(&hop) && !watched.contains(&hop.volunteer) => {
                require!(
                    logged.iter().any(|it| hop.is_of(*it)),
                    "the log lacks the draw of {hop:?}"
                );
                open.insert(hop);
            }
            Event::DrawTaken(request) => logged.push(request),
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
