//! An auditor's signature, which is all that stands between a gateway's thief and a verdict.
//!
//! Invariant: a hit is signed only if this auditor measured it itself, with its own seed, on tensors
//! that the volunteer signed for. Any other finding is signed only if the volunteer signed that hop.

use hearthmesh_audit::is_hit;
use hearthmesh_model::Class;
use hearthmesh_protocol::{
    Attestation, Digest, Finding, Findings, Outcome, Trail, message::AuditJob,
};

use super::Auditor;

impl Auditor {
    /// Signs the hits among its own `findings`, and what bears on a stop.
    pub(super) fn attest(&self, job: &AuditJob, mut findings: Findings) -> Findings {
        let (ticket, bad) = (&job.trail.ticket, findings.hits());
        let sign = |hop: &Finding| {
            let volunteer = ticket.route[hop.stage.position()].key;
            Attestation::new(&self.node.identity, hop, ticket.request, volunteer)
        };
        if !bad.is_empty() && has_signed_ends(job) {
            let hits = findings.hops.iter().filter(|hop| bad.contains(hop.stage));
            findings.attestations = hits.map(sign).collect();
        }
        let is_to_witness = |hop: &&Finding| {
            let class = ticket.route.get(hop.stage.position()).map(|it| it.class);
            findings.bears_on_stop(hop, job.scope.witness && class == Some(Class::Exact))
                && ticket.check(self.node.pool.model, hop.stage, &job.trail.signed_hops).is_ok()
        };
        findings.witnessed = findings.hops.iter().filter(is_to_witness).map(sign).collect();
        findings
    }

    /// Signs another auditor's `hit`, if it holds.
    pub(super) fn confirm(&self, hit: &Finding) -> Option<Attestation> {
        let Outcome::Beyond { drift, row_proof } = &hit.outcome else { return None };
        let (model, hop) = (&self.node.model, row_proof.hop);
        let agrees = self.readers.has_seeded(row_proof)
            && self.stages.contains(hop.stage)
            && is_hit(model, row_proof, *drift);
        agrees.then(|| Attestation::new(&self.node.identity, hit, hop.request, hop.volunteer))
    }
}

/// Whether the two tensors that came with `job` are the signed ones. Only a hit is worth hashing them.
fn has_signed_ends(AuditJob { trail, input, output, .. }: &AuditJob) -> bool {
    let Trail { ticket, signed_hops } = trail;
    let last = signed_hops.iter().take(ticket.route.len()).next_back().map(|it| it.output);
    [(input, ticket.input), (output, last)].into_iter().all(|(tensor, signed)| {
        tensor.as_ref().is_none_or(|it| ticket.fits(it) && Some(Digest::of(it)) == signed)
    })
}
