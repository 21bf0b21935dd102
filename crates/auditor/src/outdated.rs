//! Rechecks that have outlived the pool file under which their attempts ran.
//!
//! Invariant: what the operator has changed since makes no hop look withheld.

use hearthmesh_model::Model;
use hearthmesh_protocol::{
    Findings, Outcome, encode,
    message::{AuditJob, AuditReply, PartEnd},
};

use super::{Auditor, baton::Baton};

impl Auditor {
    /// The model for which the hops of `job` were signed, unless its folder has gone.
    pub(super) fn model_of(&self, AuditJob { trail, scope, .. }: &AuditJob) -> Option<&Model> {
        let (pool, model) = (&self.node.pool, &self.node.model);
        match scope.is_recheck().then(|| pool.former_model_of(trail)).flatten() {
            Some(id) => Some(model.or_former(id)).filter(|it| it.id() == id),
            None => Some(model),
        }
    }

    /// Findings on no hop. With no reply, the gateway would take this auditor for unfit for any job.
    pub(super) fn pass_over(&self, job: &AuditJob) -> AuditReply {
        let baton = Baton::default().seal(&self.baton_key, job);
        Some((Findings::default(), PartEnd { baton, ..PartEnd::default() }))
    }

    /// A session can be longer than `max_rows` is now. Its hits may then be more than a gateway takes, and count as withheld.
    pub(super) fn fit(&self, job: &AuditJob, mut findings: Findings) -> Findings {
        if job.trail.ticket.rows as usize > self.node.pool.max_rows
            && encode(&findings).len() > self.node.pool.max_findings_bytes() / 2
        {
            let hits =
                findings.hops.iter_mut().filter(|it| matches!(it.outcome, Outcome::Beyond { .. }));
            hits.for_each(|hop| hop.outcome = Outcome::Unseen);
        }
        findings
    }
}
