//! An answer is `checked` only if an auditor has passed every hop of it, and `tainted` only if a hop of it was unsound
//! or a holder of one of its invitations is flagged. One in which the ledger has a hit does not keep a good label.

use std::collections::{BTreeMap, BTreeSet};

use hearthmesh_protocol::Standing;
use hearthmesh_trust::Label;

use crate::history::{Answer, Case, Event, History, Hop, is_good};

pub fn check(history: &History) -> Result<(), String> {
    let mut hops = BTreeMap::<Answer, Vec<(Hop, bool)>>::new();
    let mut answers = BTreeMap::new();
    let mut passed = BTreeSet::new();
    let mut invitations = BTreeMap::new();
    let mut flagged = BTreeSet::new();
    for (_, event) in history.iter() {
        match *event {
            Event::Served { answer, hop, is_sound } => {
                hops.entry(answer).or_default().push((hop, is_sound));
                answers.insert(hop, answer);
            }
            Event::Passed(hop) => _ = passed.insert(hop),
            Event::CaseChanged(Case {
                volunteer, invitation: Some(invitation), standing, ..
            }) => {
                invitations.insert(volunteer, invitation);
                flagged.extend((standing == Some(Standing::Flagged)).then_some(invitation));
            }
            Event::Shown(shown) if shown.label == Label::Checked => {
                let all_passed = hops[&shown.answer].iter().all(|(hop, _)| passed.contains(hop));
                require!(all_passed, "{shown:?}, though a hop of it has not passed");
            }
            Event::Shown(shown) if shown.label == Label::Tainted => {
                let is_bad = |(hop, is_sound): &(Hop, bool)| {
                    !is_sound || flagged.contains(&invitations[&hop.volunteer])
                };
                require!(hops[&shown.answer].iter().any(is_bad), "{shown:?} cries wolf");
            }
            Event::HitTaken { hop, .. } => {
                let label = answers.get(&hop).and_then(|answer| history.final_label(*answer));
                require!(
                    !label.is_some_and(is_good),
                    "{hop:?} is a hit, and its answer stays {label:?}"
                );
            }
            _ => {}
        }
    }
    Ok(())
}
