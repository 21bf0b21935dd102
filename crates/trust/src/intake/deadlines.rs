//! How long volunteers may stay away from the rechecks of their hops, in the ledger's time.
//!
//! Invariant: a deadline outlives the gateway that drew its hop, its volunteer's term, and the recheck itself. It ends
//! only when the hop is decided.

use std::collections::{BTreeMap, BTreeSet};

use hearthmesh_protocol::{ABSENCE_MAX_MS, Recheck, Report, RequestId, VolunteerId};
use serde::{Deserialize, Serialize};

/// One volunteer's hop in one attempt.
type Hop = (VolunteerId, RequestId);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Deadlines {
    due_ms: BTreeMap<Hop, u64>,
    /// Those that need none any more, for as long as their rechecks are kept.
    decided: BTreeSet<Hop>,
}

impl Deadlines {
    /// Sets one for each of the `owed` hops that needs it.
    pub fn set(&mut self, horizon_ms: u64, owed: BTreeSet<Hop>) {
        self.decided.retain(|hop| owed.contains(hop));
        for hop in owed.difference(&self.decided) {
            self.due_ms.entry(*hop).or_insert(horizon_ms.saturating_add(ABSENCE_MAX_MS));
        }
    }

    /// No auditor could ask for the hops of those for whom `is_there` holds.
    pub fn put_off(&mut self, horizon_ms: u64, is_there: impl Fn(VolunteerId) -> bool) {
        for (_, due_ms) in self.due_ms.iter_mut().filter(|((id, _), _)| is_there(*id)) {
            *due_ms = horizon_ms.saturating_add(Recheck::TIME_TO_ASK_MS).max(*due_ms);
        }
    }

    /// Ends those of the hops that `report` decides.
    pub fn follow(&mut self, report: &Report) {
        match report {
            Report::Shown(volunteer, request) => self.end((*volunteer, *request)),
            Report::Withheld(volunteer) | Report::Spoilt(volunteer) => {
                self.due_ms.retain(|(own, _), _| own != volunteer)
            }
            Report::Audit(audit) => {
                let hits = audit.findings.hits();
                for volunteer in hits.iter().filter_map(|it| audit.route.get(it.position())) {
                    self.end((*volunteer, audit.request));
                }
            }
            _ => {}
        }
    }

    /// Ends those that have passed, and gives their volunteers.
    pub fn take_overdue(&mut self, horizon_ms: u64) -> BTreeSet<VolunteerId> {
        let overdue = self.due_ms.iter().filter(|(_, due_ms)| **due_ms <= horizon_ms);
        let overdue = Vec::from_iter(overdue.map(|(hop, _)| *hop));
        overdue.iter().for_each(|hop| self.end(*hop));
        overdue.into_iter().map(|(volunteer, _)| volunteer).collect()
    }

    fn end(&mut self, hop: Hop) {
        self.due_ms.remove(&hop);
        self.decided.insert(hop);
    }
}
