//! The audit of a route that was all in `exact`: the session is computed from its first input, as one prompt,
//! and each stage's hash is compared with the signed one. No volunteer is asked for anything.
//!
//! Invariant: it stops at the first hash that differs. All before it match, so that hop signed for the very
//! input that the reference has computed, and that input is its evidence.

use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use hearthmesh_audit::Calibrated;
use hearthmesh_model::{Tensor, Tokens};
use hearthmesh_protocol::{
    Digest, Finding, Findings, Outcome, Reading, Stage, StageSet, Trail,
    message::{AuditJob, AuditReply, PartEnd},
};

use super::{
    Auditor,
    baton::Baton,
    prefixes::{Cleared, Prefixes},
};

/// How the stages of one part have come out.
enum Run {
    Passed(Cleared),
    Hit(Finding),
}

impl Auditor {
    /// None if hashes cannot decide: the input is missing, or the reference is not finite.
    pub(super) fn examine_from_tokens(&self, job: &AuditJob) -> AuditReply {
        let mut input = match job.part.stages.start {
            0 => job.input.clone().or_else(|| self.embed(job.part.tokens.as_ref()?))?,
            _ => Baton::open(&self.baton_key, job)?.cleared?,
        };
        let Trail { ticket, signed_hops } = &job.trail;
        let signed = ticket.input_of(Stage::at(job.part.stages.start)?, signed_hops)?;
        (ticket.fits(&input) && Digest::of(&input) == signed).then_some(())?;
        input.rewinds = ticket.rewinds.clone();
        let clear = |stage| Finding { stage, outcome: Outcome::Within(Reading::default()) };
        match self.run_with_cache(job, &input).or_else(|| self.run_afresh(job, input))? {
            Run::Passed(Cleared { output, cached_rows }) => {
                let hops = job.scope.hops.iter().map(clear).collect();
                let divergence = job.scope.answer.then_some(0.0);
                let baton = match job.part.is_last {
                    true => Bytes::new(),
                    false => {
                        Baton { cleared: output, ..Baton::default() }.seal(&self.baton_key, job)
                    }
                };
                let findings = Findings { hops, divergence, ..Findings::default() };
                Some((
                    findings,
                    PartEnd { baton, cached_rows: cached_rows as u32, lost: StageSet::NONE },
                ))
            }
            Run::Hit(hit) => {
                let before = job.scope.hops.iter().filter(|stage| *stage < hit.stage);
                let mut hops = Vec::from_iter(before.map(clear));
                hops.push(hit);
                Some((Findings { hops, ..Findings::default() }, PartEnd::default()))
            }
        }
    }

    fn embed(&self, tokens: &Tokens) -> Option<Tensor> {
        (tokens.ids.len() <= self.node.pool.max_rows).then_some(())?;
        self.node.model.language()?.input_of(tokens)
    }

    fn run_with_cache(&self, job: &AuditJob, input: &Tensor) -> Option<Run> {
        let cleared = self.prefixes.as_ref()?.clear(&self.node.model, job, input)?;
        let (stages, cached) = (job.part.stages.len() as u64, cleared.cached_rows as u64);
        self.hops_recomputed.fetch_add(stages, Relaxed);
        self.rows_computed.fetch_add(stages * (input.rows() as u64 - cached), Relaxed);
        self.rows_cached.fetch_add(stages * cached, Relaxed);
        Some(Run::Passed(cleared))
    }

    /// With any guard that the device has.
    fn run_afresh(&self, job: &AuditJob, mut tensor: Tensor) -> Option<Run> {
        let Trail { ticket, signed_hops } = &job.trail;
        for position in job.part.stages.clone() {
            let stage = Stage::at(position)?;
            let (hop, signed_hop) = ticket.claim(self.node.pool.model, stage, signed_hops)?;
            let block = self.node.model.block(position);
            self.hops_recomputed.fetch_add(1, Relaxed);
            self.rows_computed.fetch_add(tensor.rows() as u64, Relaxed);
            match self
                .readers
                .present()
                .examine_hash(&*block, (&hop, signed_hop.signature), &tensor)
                .ok()?
            {
                (outcome @ Outcome::Beyond { .. }, _) => {
                    return Some(Run::Hit(Finding { stage, outcome }));
                }
                (_, output) => tensor = output?,
            }
        }
        self.prefixes.iter().for_each(Prefixes::forget_all);
        Some(Run::Passed(Cleared { output: Some(tensor), cached_rows: 0 }))
    }
}
