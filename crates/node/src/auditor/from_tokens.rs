//! The audit of a route that was all in `exact`: the session is computed from its first input, as one prompt,
//! and each stage's hash is compared with the signed one. No volunteer is asked for anything.
//!
//! Invariant: it stops at the first hash that differs. All before it match, so that hop signed for the very
//! input that the reference has computed, and that input is its evidence.

use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use hearthmesh_audit::Calibrated;
use hearthmesh_model::Tensor;
use hearthmesh_protocol::{
    Finding, Findings, Outcome, Reading, Stage, Trail,
    message::{AuditJob, AuditReply, PartEnd},
};

use super::{Auditor, baton::Baton};

/// How the stages of one part have come out.
enum Run {
    /// With the output of the last.
    Passed(Tensor),
    Hit(Finding),
}

impl Auditor {
    /// None if hashes cannot decide: the input is missing, or the reference is not finite.
    pub(super) fn examine_from_tokens(&self, job: &AuditJob) -> AuditReply {
        let mut input = match job.part.stages.start {
            0 => job.input.clone()?,
            _ => Baton::open(&self.baton_key, job)?.cleared?,
        };
        job.trail.ticket.fits(&input).then_some(())?;
        input.rewinds = job.trail.ticket.rewinds.clone();
        let clear = |stage| Finding { stage, outcome: Outcome::Within(Reading::default()) };
        match self.run_stages(job, input)? {
            Run::Passed(output) => {
                let hops = job.scope.hops.iter().map(clear).collect();
                let divergence = job.scope.answer.then_some(0.0);
                let baton = match job.part.is_last {
                    true => Bytes::new(),
                    false => Baton { cleared: Some(output), ..Baton::default() }
                        .seal(&self.baton_key, job),
                };
                let findings = Findings { hops, divergence, ..Findings::default() };
                Some((findings, PartEnd { baton, cached_rows: 0 }))
            }
            Run::Hit(hit) => {
                let before = job.scope.hops.iter().filter(|stage| *stage < hit.stage);
                let mut hops = Vec::from_iter(before.map(clear));
                hops.push(hit);
                Some((Findings { hops, ..Findings::default() }, PartEnd::default()))
            }
        }
    }

    fn run_stages(&self, job: &AuditJob, mut tensor: Tensor) -> Option<Run> {
        let Trail { ticket, signed_hops } = &job.trail;
        for position in job.part.stages.clone() {
            let stage = Stage::at(position)?;
            let (hop, signed_hop) = ticket.claim(self.node.pool.model, stage, signed_hops)?;
            let block = self.node.model.block(position);
            self.hops_recomputed.fetch_add(1, Relaxed);
            match self.reader.examine_hash(&*block, (&hop, signed_hop.signature), &tensor).ok()? {
                (outcome @ Outcome::Beyond { .. }, _) => {
                    return Some(Run::Hit(Finding { stage, outcome }));
                }
                (_, output) => tensor = output?,
            }
        }
        Some(Run::Passed(tensor))
    }
}
