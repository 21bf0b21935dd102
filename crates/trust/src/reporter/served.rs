//! The volunteers at which one run has begun hops, and how many.

use std::collections::BTreeMap;

use hearthmesh_protocol::{
    Binding, Counts, KeyTag, Observation, Outcome, PublicKey, Report, Roster, Subject, Total,
    VolunteerId,
};

/// It outlasts the roster, which forgets a volunteer if the ledger is restored while its hops are being audited.
#[derive(Debug, Default)]
pub(super) struct Served {
    /// Whom each id last stood for.
    keys: BTreeMap<VolunteerId, PublicKey>,
    volunteers: BTreeMap<PublicKey, Volunteer>,
}

#[derive(Debug)]
struct Volunteer {
    id: VolunteerId,
    binding: Option<Binding>,
    begun: u64,
}

impl Served {
    /// Notes whom `roster` has under this `id`, if anybody.
    pub(super) fn look_up(&mut self, id: VolunteerId, roster: &Roster) {
        if let Some(member) = roster.members.get(&id) {
            self.name(id, member.key, roster.register.bound.get(&member.invitation));
        }
    }

    /// From now on `id` stands for `key`.
    pub(super) fn name(&mut self, id: VolunteerId, key: PublicKey, binding: Option<&Binding>) {
        self.keys.insert(id, key);
        let known = self.volunteers.entry(key).or_insert(Volunteer { id, binding: None, begun: 0 });
        known.id = id;
        if let Some(binding) = binding.filter(|it| it.key == key && !it.is_contested()) {
            known.binding = Some(*binding);
        }
    }

    /// Counts `more` hops at the volunteer with this `id`, and gives its key.
    pub(super) fn count(&mut self, id: VolunteerId, more: u64) -> Option<PublicKey> {
        let key = *self.keys.get(&id)?;
        let begun = &mut self.volunteers.get_mut(&key)?.begun;
        *begun = begun.saturating_add(more);
        Some(key)
    }

    pub(super) fn begun(&self, id: VolunteerId) -> u64 {
        self.keys.get(&id).and_then(|key| self.volunteers.get(key)).map_or(0, |it| it.begun)
    }

    /// The totals of this `run` at the volunteers with these `keys`.
    pub(super) fn counts<'a>(&self, run: u64, keys: impl Iterator<Item = &'a PublicKey>) -> Counts {
        let total = |key: &PublicKey| {
            let &Volunteer { id, begun, .. } = self.volunteers.get(key)?;
            Some(Total { tag: KeyTag::new(run, *key), likely_id: id, begun })
        };
        Counts(keys.filter_map(total).collect())
    }

    /// Whom a `report` is about and what it says of them, if it [is a finding](is_finding).
    pub(super) fn describe(&self, report: Report) -> Option<(Vec<Option<Subject>>, Observation)> {
        let by_id = |id: VolunteerId| self.keys.get(&id).map(|key| self.subject(*key));
        let (id, observation) = match report {
            Report::Audit(audit) => {
                let mut subjects = Vec::from_iter(audit.route.into_iter().map(by_id));
                // A hit falls on the key that signed its hop, whoever has the id by now.
                for hop in &audit.findings.hops {
                    if let Outcome::Beyond { row_proof, .. } = &hop.outcome
                        && let Some(subject) = subjects.get_mut(hop.stage.position())
                    {
                        *subject = Some(self.subject(row_proof.hop.volunteer));
                    }
                }
                return Some((subjects, Observation::Audit(audit.into())));
            }
            Report::Recheck(route, recheck) => {
                return Some((
                    route.into_iter().map(by_id).collect(),
                    Observation::Recheck(recheck),
                ));
            }
            Report::Shown(id, request) => (id, Observation::Shown(request)),
            Report::Withheld(id) => (id, Observation::Withheld),
            Report::Spoilt(id) => (id, Observation::Spoilt),
            Report::Absent(id) => (id, Observation::Absent),
            Report::Erased(id) => (id, Observation::Erased),
            _ => return None,
        };
        Some((vec![by_id(id)], observation))
    }

    pub(super) fn subject(&self, key: PublicKey) -> Subject {
        let known = self.volunteers.get(&key);
        let begun = known.map(|it| it.begun).filter(|begun| *begun > 0);
        Subject { key, binding: known.and_then(|it| it.binding), begun }
    }
}

/// Whether `report` may count against a volunteer, or takes back one that did, and so must not be lost.
pub(super) fn is_finding(report: &Report) -> bool {
    match report {
        Report::Audit(_) => report.is_urgent(),
        Report::Shown(..)
        | Report::Withheld(_)
        | Report::Spoilt(_)
        | Report::Absent(_)
        | Report::Erased(_)
        | Report::Recheck(..) => true,
        _ => false,
    }
}
