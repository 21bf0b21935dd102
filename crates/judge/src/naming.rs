//! Reads a batch's volunteers by their keys, so that it counts alike before and after a restore.
//!
//! Invariants:
//! - A hit falls on the key that signed its hop, whatever id it came under.
//! - Its run has the hops that were counted under that key, or else far more than can have gone uncounted.
//! - Only a binding that the verifiers signed makes a member.

use std::collections::BTreeMap;

use hearthmesh_protocol::{
    Audit, Ban, Batch, Binding, Finding, Hop, Hops, Legend, Notice, Outcome, PublicKey, Report,
    RequestId, VolunteerId,
};

use crate::{Judge, Verdict, record::Record};

/// What a hit adds to its run if it comes with no count of its signer's hops: over four days' worth at the
/// target load. Six such hits still convict on a language model, and three on the stand-in.
const UNCOUNTED_HOPS: u64 = 1 << 20;

type Ids = BTreeMap<PublicKey, VolunteerId>;

impl Judge {
    /// The id of the member with this `key`. If a restore has lost it, it is taken back by its `binding`, which may
    /// add to the `verdicts`.
    pub fn find_or_take_back(
        &mut self,
        key: PublicKey,
        binding: Option<Binding>,
        verdicts: &mut Vec<Verdict>,
    ) -> Option<VolunteerId> {
        let (roster, binding) = (self.roster(), binding.filter(|it| it.key == key));
        let likely = binding.and_then(|it| roster.register.bound.get(&it.terms.serial));
        let likely = likely.and_then(|it| roster.members.get_key_value(&it.member));
        let found = likely.into_iter().chain(&roster.members).find(|(_, it)| it.key == key);
        let mut ids = Ids::from_iter(found.map(|(id, _)| (key, *id)));
        verdicts.extend(binding.and_then(|it| self.take_back(&it, &mut ids)));
        ids.get(&key).copied()
    }

    /// Takes a `ban` whose signature has been checked. A flag that a restore has lost holds again, with no new verdict.
    pub fn apply_ban(&mut self, ban: Ban) -> Vec<Verdict> {
        let mut verdicts = Vec::new();
        match ban {
            Ban::Flag(flag) => self.membership.take_back_flag(flag),
            Ban::Revocation(serial, by) => self.membership.take_notice(&Notice::Revoke(serial, by)),
            Ban::Spent(it) => _ = self.find_or_take_back(it.key, Some(it), &mut verdicts),
        }
        verdicts
    }

    /// The hops to count for a hit of `volunteer` in `audit` that comes with no count. None if it has that hit.
    pub fn uncounted_hops(&self, volunteer: VolunteerId, audit: &Audit) -> u64 {
        let is_news = |Record { hits, .. }: &Record| {
            !hits.latest.hits.iter().any(|it| it.row_proof.hop.first == audit.first)
        };
        if self.records.get(volunteer).is_some_and(is_news) { UNCOUNTED_HOPS } else { 0 }
    }

    /// Whether it has the hit in this `hop`, or has no use for it since its signer is flagged.
    pub fn has_hit(&self, hop: &Hop) -> bool {
        let roster = self.roster();
        let signer = roster.members.iter().find(|(_, it)| it.key == hop.volunteer);
        signer.is_some_and(|(id, _)| {
            let mut hits = self.records.get(*id).into_iter().flat_map(|it| &it.hits.latest.hits);
            roster.is_flagged(*id) || hits.any(|it| it.row_proof.hop.request == hop.request)
        })
    }

    /// Whether the term of `volunteer` for silence may yet be undone or published because of its hop in `request`.
    pub fn awaits_hop(&self, volunteer: VolunteerId, request: RequestId) -> bool {
        self.records.get(volunteer).is_some_and(|it| it.quarantine.awaits(request))
    }

    /// Takes back the lost members that `batch` names, and puts this ledger's ids in it. Call it before
    /// [`vet`](crate::vet), unless the batch [must wait](crate::must_wait).
    pub fn resolve(&mut self, batch: &mut Batch) -> Vec<Verdict> {
        if self.has_applied(batch.id) {
            return Vec::new();
        }
        let mut legend: Option<Legend> = None;
        for report in &batch.reports {
            match report {
                Report::Legend(more) => {
                    let Legend { keys, bindings } = legend.get_or_insert_default();
                    keys.extend(&more.keys);
                    bindings.extend(&more.bindings);
                }
                Report::Bindings(more) => legend.get_or_insert_default().bindings.extend(more),
                _ => {}
            }
        }
        let Some(Legend { keys, bindings }) = legend else {
            // Version 1 left `Leave` alone, since one that had a new id had come back.
            let reports = batch.reports.iter_mut().filter(|it| !matches!(it, Report::Leave(_)));
            reports.for_each(|it| it.map_ids(|id| self.membership.new_id_v1(id)));
            return Vec::new();
        };
        let mut ids: Ids = self.roster().members.iter().map(|(id, it)| (it.key, *id)).collect();
        let verdicts = bindings.iter().filter_map(|it| self.take_back(it, &mut ids)).collect();
        let own_id = |id| match keys.get(&id) {
            Some(key) => ids.get(key).copied().unwrap_or(VolunteerId::NOBODY),
            None => id,
        };
        batch.reports.iter_mut().for_each(|it| it.map_ids(own_id));
        self.give_hits_to_their_signers(batch, &ids);
        verdicts
    }

    fn take_back(&mut self, binding: &Binding, ids: &mut Ids) -> Option<Verdict> {
        let evidence = self.roster().register.pool.as_ref()?.evidence;
        if ids.contains_key(&binding.key) || !binding.is_from(evidence) {
            return None;
        }
        let enrolled = self.membership.take_back(binding);
        ids.insert(binding.key, enrolled.id()?);
        self.note_enrolled(enrolled, (binding.key, binding.class))
    }

    fn give_hits_to_their_signers(&self, batch: &mut Batch, ids: &Ids) {
        let mut uncounted = BTreeMap::<_, Hops>::new();
        for report in &mut batch.reports {
            let Report::Audit(audit) = report else { continue };
            for Finding { stage, outcome } in &audit.findings.hops {
                if let Outcome::Beyond { row_proof, .. } = outcome
                    && let Some(&signer) = ids.get(&row_proof.hop.volunteer)
                    && let Some(named) = audit.route.get_mut(stage.position())
                    && std::mem::replace(named, signer) != signer
                    && let Some(Record { hits, .. }) = self.records.get(signer)
                    && !hits.latest.hits.iter().any(|it| it.row_proof.hop.first == audit.first)
                {
                    uncounted.entry(signer).or_default().begun += UNCOUNTED_HOPS;
                }
            }
        }
        batch.reports.push(Report::Begun(uncounted));
    }
}
