//! The arithmetic of one audit: each hop from the input that it signed for, and the whole route
//! against the reference's own run of the session.

use std::sync::atomic::Ordering::Relaxed;

use hearthmesh_judge::Residual;
use hearthmesh_model::{Class, Element, Expected, Tensor};
use hearthmesh_protocol::{
    BadSignature, Digest, Finding, Findings, Outcome, Reading, Stage, message::AuditJob,
};

use super::{Auditor, gather::Gathered};

impl Auditor {
    /// Clears a route that was all in `exact` from its input alone: the signed hashes are either the
    /// reference's or they are not. None if one is not, and its tensors are needed as evidence.
    pub(super) fn examine_hashes(&self, job: &AuditJob) -> Option<Findings> {
        let mut expected = Expected::new(&self.node.model, job.input.as_ref()?.unpack());
        for (position, receipt) in job.trail.receipts.iter().enumerate() {
            let right = Tensor::round(expected.tensor(position + 1), Element::F32);
            self.hops_recomputed.fetch_add(1, Relaxed);
            (Digest::of(&right) == receipt.output).then_some(())?;
        }
        let clear = |stage| Finding { stage, outcome: Outcome::Within(Reading::default()) };
        let hops = job.scope.hops.iter().map(clear).collect();
        Some(Findings { hops, divergence: Some(0.0), ..Findings::default() })
    }

    /// Recomputes the hops whose tensors were had, and tests the answer if that is asked for.
    pub(super) fn examine(&self, job: &AuditJob, gathered: &Gathered) -> Findings {
        let Gathered { unopened, withheld, late, .. } = *gathered;
        let mut findings = Findings { unopened, withheld, late, ..Findings::default() };
        let stages = self.node.pool.stages;
        let mut expected =
            gathered.tensor(0).map(|it| Expected::new(&self.node.model, it.unpack()));
        let mut last_error: Option<(Stage, Residual)> = None;
        for stage in job.scope.hops.iter() {
            let mut tensors = gathered.tensors_of(stage);
            // Such an input has no reference. An honest stage sends it back, and signs nothing.
            if tensors.take_if(|(input, _)| !input.is_finite()).is_some()
                && let Some(sender) = stage.previous()
            {
                findings.doubt_pair(sender, stages);
            }
            let before =
                last_error.take().filter(|(earlier, _)| stage.previous() == Some(*earlier));
            let before = before.as_ref().map(|(_, residual)| residual);
            let outcome = match tensors.and_then(|it| self.recompute(job, stage, it, before)) {
                Some(Ok((outcome, residual))) => {
                    last_error = residual.map(|residual| (stage, residual));
                    unless_far(outcome, gathered, expected.as_mut())
                }
                // Its seal held, so it sent a bad signature and the next stage let that pass.
                Some(Err(BadSignature)) => {
                    findings.doubt_pair(stage, stages);
                    Outcome::Unseen
                }
                None => Outcome::Unseen,
            };
            findings.hops.push(Finding { stage, outcome });
        }
        // After a hit the answer is tainted anyway, and its moving would be held against the honest.
        if job.scope.answer && findings.hits().union(findings.far()).is_empty() {
            let ends = expected.zip(gathered.tensor(stages));
            findings.divergence = ends.map(|(mut expected, y)| {
                expected.divergence(&y.unpack(), job.answer_from as usize)
            });
        }
        findings
    }

    /// What [`Reader::examine`](hearthmesh_judge::Reader::examine) makes of one hop; none if the trail
    /// has no receipt for it.
    fn recompute(
        &self,
        job: &AuditJob,
        stage: Stage,
        tensors: (&Tensor, &Tensor),
        before: Option<&Residual>,
    ) -> Option<Result<(Outcome, Option<Residual>), BadSignature>> {
        let (hop, receipt) =
            job.trail.ticket.claim(self.node.pool.model, stage, &job.trail.receipts)?;
        self.hops_recomputed.fetch_add(1, Relaxed);
        let block = self.node.model.block(stage.position());
        Some(self.reader.examine(&*block, (&hop, receipt.signature), tensors, before))
    }
}

/// A coarse hit is evidence only if the rows that it rests on are shown to be near the reference's.
fn unless_far(outcome: Outcome, gathered: &Gathered, expected: Option<&mut Expected>) -> Outcome {
    let Outcome::Beyond { drift, exhibit } = &outcome else { return outcome };
    if exhibit.hop.class == Class::Exact {
        return outcome;
    }
    let Some(expected) = expected else {
        return Outcome::Far { drift: *drift, departed: None, is_measured: false };
    };
    let rows = exhibit.input_rows.start as usize..exhibit.input_rows.end as usize;
    let mut is_near = |position| {
        let x = gathered.tensor(position)?.unpack();
        Some(expected.is_near(position, &x, rows.clone()))
    };
    let own = exhibit.hop.stage.position();
    if is_near(own) == Some(true) {
        return outcome;
    }
    let departed = Stage::all(own).find(|stage| {
        (is_near(stage.position()), is_near(stage.position() + 1)) == (Some(true), Some(false))
    });
    Outcome::Far { drift: *drift, departed, is_measured: true }
}
