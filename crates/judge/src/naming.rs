//! Finds volunteers by their keys, so that a record counts alike before and after a restore.
//!
//! Invariant: only a binding that the verifiers signed makes a member.

use hearthmesh_protocol::{
    Audit, Ban, Batch, Binding, Hop, Notice, PublicKey, Report, RequestId, Rules, VolunteerId,
};

use crate::{Judge, Verdict, record::Record};

/// What a hit adds to its run if it comes with no count of its signer's hops: over four days' worth at the
/// target load. Six such hits still convict on a language model, and three on the stand-in.
const UNCOUNTED_HOPS: u64 = 1 << 20;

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
        if let Some((id, _)) = found {
            return Some(*id);
        }
        let pool = roster.register.pool.as_ref()?;
        let binding = binding.filter(|it| Ban::Spent(*it).is_from(pool))?;
        let enrolled = self.membership.take_back(&binding);
        verdicts.extend(self.note_enrolled(enrolled, (key, binding.class)));
        enrolled.id()
    }

    /// Takes a `ban` whose signature has been checked. A flag that a restore has lost holds again, with no new verdict.
    pub fn apply_ban(&mut self, ban: Ban) -> Vec<Verdict> {
        let mut verdicts = Vec::new();
        match ban {
            Ban::Flag(flag) => self.membership.take_back_flag(flag),
            Ban::Revocation(serial, by) => {
                let notice = Notice::Revoke(serial, by);
                let pool = self.roster().register.pool.as_ref();
                // Version 2 took only the present issuer's.
                if self.rules() >= Rules::V3 || pool.is_some_and(|it| notice.is_from(it)) {
                    self.membership.take_notice(&notice);
                }
            }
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

    /// Takes back the lost members whose bindings `batch` has. Call it before [`vet`](crate::vet), unless the batch
    /// [must wait](crate::must_wait).
    pub fn resolve(&mut self, batch: &mut Batch) -> Vec<Verdict> {
        let mut verdicts = Vec::new();
        for report in &mut batch.reports {
            match report {
                Report::Bindings(lost) => {
                    for binding in lost {
                        self.find_or_take_back(binding.key, Some(*binding), &mut verdicts);
                    }
                }
                // Version 1 read a lost id as its holder's new one. But one that had a new id had come back.
                Report::Leave(_) => {}
                report => report.map_ids(|id| self.membership.new_id_v1(id)),
            }
        }
        verdicts
    }
}
