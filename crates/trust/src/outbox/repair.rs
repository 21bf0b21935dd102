//! What a gateway does with a hit that the ledger has refused, as it does once a key that signed it is replaced.
//!
//! Invariant: a gateway puts its key to nothing that another has said, except hits that it has recomputed. The thief
//! of a replaced key may have an auditor's too, so no signature will do in place of that.

use std::sync::Arc;

use hearthmesh_protocol::{
    Attestation, Audit, Author, Binding, Cause, Finding, Findings, Found, Hop, Identity,
    Observation, Outcome, Parcel, Pool, RecordId, Stage, Subject, VolunteerId,
};

use super::{Outbox, held::Step};

/// A gateway whose key is still listed gets this long to repair its own finding, which loses less.
const OWNER_FIRST_MS: u64 = 10_000;

/// A finding whose hits are to be confirmed anew.
#[derive(Clone, Debug)]
pub struct Repair {
    /// Whether this gateway's present key signed it. If not, the gateway has to recompute each hit itself.
    pub is_own: bool,
    pub(crate) id: RecordId,
    author: Author,
    parcel: Arc<Parcel>,
}

impl Outbox {
    /// The next finding that this `gateway` of `pool` is to repair. It is given again until that is done.
    pub fn poll_repair(&self, now_ms: u64, gateway: u16, pool: &Pool) -> Option<Repair> {
        self.waiting.values().find_map(|held| {
            let Step::Repair(refused_ms) = held.step else { return None };
            let finding = held.record().finding()?;
            let (author, is_listed) = (finding.author, finding.is_from(pool));
            let is_own = is_listed && author.gateway == gateway;
            let is_due = is_own || !is_listed || now_ms >= refused_ms + OWNER_FIRST_MS;
            is_due.then(|| Repair {
                is_own,
                id: held.id,
                author,
                parcel: held.stored.parcel.clone(),
            })
        })
    }
}

impl Repair {
    /// Its hits with their whole proofs. Each comes with its signatures that count in `pool`, by seat.
    pub fn hits(&self, pool: &Pool) -> Vec<(Finding, Vec<(usize, Attestation)>)> {
        let (Some(sent), Some(whole)) = (self.parcel.record.finding(), self.parcel.whole_finding())
        else {
            return Vec::new();
        };
        let signed = whole.audit().map_or(&[][..], |it| &it.findings.attestations);
        let both = whole.hits().zip(sent.body.hits());
        both.map(|((whole, _), (sent, _))| (whole.clone(), sent.attested_by(pool, signed)))
            .collect()
    }

    /// The gateway's own finding under its old number, with these `attestations` and the hits that they suffice for.
    pub(crate) fn signed_again(
        &self,
        attestations: &[Attestation],
        pool: &Pool,
        key: &Identity,
    ) -> Option<Parcel> {
        let mut found = Found { edition: pool.edition, ..self.parcel.whole_finding()? };
        let Observation::Audit(audit) = &mut found.observation else { return None };
        audit.findings.attestations = attestations.to_vec();
        audit.findings.hops.retain(|hop| {
            !matches!(hop.outcome, Outcome::Beyond { .. })
                || of_stage(attestations, hop.stage).len() >= pool.auditors_needed()
        });
        Some(Parcel::of_finding(self.author, found, key))
    }

    /// Each hit that these `attestations` suffice for, with only what its volunteer, the auditors and the verifiers
    /// have signed.
    pub(crate) fn salvaged(
        &self,
        attestations: &[Attestation],
        pool: &Pool,
    ) -> Vec<(Vec<Option<Subject>>, Observation)> {
        let Some(found) = self.parcel.whole_finding() else { return Vec::new() };
        let mut salvaged = Vec::new();
        for (hit, row_proof) in found.hits() {
            let (attestations, hop) = (of_stage(attestations, hit.stage), &row_proof.hop);
            if attestations.len() < pool.auditors_needed() {
                continue;
            }
            let named = found.subjects.iter().flatten().find(|it| it.key == hop.volunteer);
            let binding = named.and_then(|it| it.binding);
            salvaged.push(bare_hit((hit, hop), attestations, binding, pool.stages));
        }
        salvaged
    }
}

/// A finding of just one `hit` and its `hop`, for a gateway that did not serve that attempt and has no totals for it.
pub(crate) fn bare_hit(
    (hit, hop): (&Finding, &Hop),
    attestations: Vec<Attestation>,
    binding: Option<Binding>,
    stages: usize,
) -> (Vec<Option<Subject>>, Observation) {
    let signer = Subject { key: hop.volunteer, binding, begun: None };
    let subjects = Stage::all(stages).map(|it| (it == hit.stage).then_some(signer));
    let findings = Findings { hops: vec![hit.clone()], attestations, ..Findings::default() };
    let route = Stage::all(stages).map(|_| VolunteerId::NOBODY).collect();
    let audit = Audit::new(hop.request, route, Cause::Drawn, findings);
    let audit = Audit { first: hop.first, is_whole: false, ..audit };
    (subjects.collect(), Observation::Audit(audit.into()))
}

pub(crate) fn of_stage(attestations: &[Attestation], stage: Stage) -> Vec<Attestation> {
    attestations.iter().filter(|it| it.stage == stage).copied().collect()
}
