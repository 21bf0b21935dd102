//! The arithmetic of one audit: each hop from the input that it signed for, and the whole route
//! against the reference's own run of the session.

use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use hearthmesh_audit::{Calibrated, Expected, Residual, RouteBound};
use hearthmesh_model::{Class, Matrix, Tensor};
use hearthmesh_protocol::{
    BadSignature, Finding, Findings, Outcome, Reading, Stage, Trail,
    message::{AuditJob, AuditReply, PartEnd},
};

use super::{Auditor, baton::Baton, gather::Gathered};

/// The divergence of an answer that is wrong by another measure than nats.
const WRONG: f32 = f32::MAX;

impl Auditor {
    /// Recomputes the hops whose tensors were had, and tests the answer if that is asked for.
    pub(super) fn examine(&self, job: &AuditJob, mut gathered: Gathered) -> AuditReply {
        let mut findings = Findings::default();
        let (stages, own) = (self.node.pool.stages, job.part.stages.clone());
        let Baton { expected, route_bound, residual, inferred, cleared } =
            Baton::open(&self.baton_key, job)?;
        if let Some(mut input) = inferred.or(cleared) {
            input.rewinds = job.trail.ticket.rewinds.clone();
            gathered.infer(own.start, input);
        }
        let mut expected = self.expected(job, gathered.tensor(0), expected);
        let mut last_error = Stage::at(own.start).and_then(Stage::previous).zip(residual);
        let has_last_output = gathered.tensor(own.end).is_some();
        for stage in job.scope.hops.iter() {
            let mut tensors = gathered.tensors_of(stage);
            // Such an input has no reference. An honest stage sends it back, and signs nothing.
            if tensors.take_if(|(input, _)| !input.is_finite()).is_some()
                && let Some(sender) = stage.previous()
            {
                findings.doubt_pair(sender, stages);
                findings.divergence = Some(WRONG);
            }
            let before =
                last_error.take().filter(|(earlier, _)| stage.previous() == Some(*earlier));
            let before = before.as_ref().map(|(_, residual)| residual);
            let outcome = match tensors.and_then(|it| self.recompute(job, stage, it, before)) {
                Some(Ok((outcome, mut residual))) => {
                    if let (Some(expected), Some((x, _))) = (&mut expected, tensors)
                        && let Some(reference) =
                            residual.as_mut().and_then(|it| it.reference.take())
                    {
                        expected.adopt(stage.position(), &x.unpack(), reference);
                    }
                    last_error = residual.map(|residual| (stage, residual));
                    outcome
                }
                // Its gateway has checked it, so one of the two trusted machines errs. The hop is bad all the same.
                Some(Err(BadSignature)) => {
                    findings.doubt_pair(stage, stages);
                    findings.divergence = Some(WRONG);
                    Outcome::Unseen
                }
                None => self
                    .examine_withheld(job, stage, &mut gathered, expected.as_mut())
                    .unwrap_or(Outcome::Unseen),
            };
            findings.hops.push(Finding { stage, outcome });
        }
        findings.unopened = findings.unopened.union(gathered.unopened);
        findings.withheld = findings.withheld.union(gathered.withheld);
        findings.late = gathered.late;
        let route_bound = self.route_bound(job, gathered.tensor(0), route_bound);
        // After a hit the answer is tainted anyway, and its moving would be held against the honest.
        if job.scope.answer && !findings.taints() && own.end == stages {
            let ends = expected.as_mut().zip(gathered.tensor(stages));
            findings.divergence = ends
                .map(|(expected, y)| test_answer(job, expected, route_bound.as_ref(), &y.unpack()));
        }
        let residual = last_error.filter(|it| it.0.position() + 1 == own.end).map(|it| it.1);
        let inferred = gathered.tensor(own.end).filter(|_| !has_last_output).cloned();
        let baton = self.hand_on(
            job,
            expected,
            Baton { route_bound, residual, inferred, ..Baton::default() },
        );
        Some((findings, PartEnd { baton, cached_rows: 0, lost: gathered.lost }))
    }

    /// What the hashes alone say of a hop in `exact` that was not shown. Where all earlier hops are in
    /// `exact` too, the run from tokens can stand in for its input. If it passes, both of its tensors are
    /// known, and are added to what was `gathered`.
    fn examine_withheld(
        &self,
        job: &AuditJob,
        stage: Stage,
        gathered: &mut Gathered,
        expected: Option<&mut Expected>,
    ) -> Option<Outcome> {
        let (Trail { ticket, signed_hops }, position) = (&job.trail, stage.position());
        let (hop, signed_hop) = ticket.claim(self.model_of(job)?.id(), stage, signed_hops)?;
        (hop.class == Class::Exact).then_some(())?;
        let is_all_exact = ticket.route[..position].iter().all(|it| it.class == Class::Exact);
        let expected = expected.filter(|_| is_all_exact && job.part.stages.contains(&position));
        let input = gathered.tensor(position).cloned();
        let mut input =
            input.or_else(|| Some(Tensor::round(expected?.tensor(position), hop.input.element)))?;
        input.rewinds = ticket.rewinds.clone();
        ticket.fits(&input).then_some(())?;
        let block = self.model_of(job)?.block(position);
        let (outcome, output) = self
            .readers
            .present()
            .examine_hash(&*block, (&hop, signed_hop.signature), &input)
            .ok()?;
        let Some(output) = output else { return Some(outcome) };
        gathered.infer(position, input);
        gathered.infer(position + 1, output);
        Some(Outcome::Within(Reading::default()))
    }

    /// The run from tokens, which begins with the session's `input`, or else with what was `handed_on`.
    fn expected(
        &self,
        job: &AuditJob,
        input: Option<&Tensor>,
        handed_on: Option<Matrix>,
    ) -> Option<Expected<'_>> {
        let start = job.part.stages.start;
        let mut first = if start == 0 { input?.unpack() } else { handed_on? };
        first.rewinds = job.trail.ticket.rewinds.clone();
        let classes = job.trail.ticket.route.iter().map(|it| it.class);
        Some(Expected::resume(self.model_of(job)?, start, first).for_classes(classes))
    }

    /// The stand-in's bound, from the session's `input` or else what was `handed_on`, to the end of this part. Only a
    /// recheck needs it: the stand-in has no words to choose, so an answer whose hops all pass is right.
    fn route_bound(
        &self,
        job: &AuditJob,
        input: Option<&Tensor>,
        handed_on: Option<RouteBound>,
    ) -> Option<RouteBound> {
        let is_needed = job.scope.answer && job.scope.is_recheck();
        let model = self.model_of(job).filter(|it| is_needed && it.language().is_none())?;
        let own = job.part.stages.clone();
        let mut bound = if own.start == 0 { RouteBound::new(&input?.unpack()) } else { handed_on? };
        for position in own {
            bound.pass(model, position, job.trail.ticket.route.get(position)?.class);
        }
        Some(bound)
    }

    /// Takes the run from tokens to the end of this part, if a later one needs it, and seals `baton`.
    fn hand_on(&self, job: &AuditJob, expected: Option<Expected>, mut baton: Baton) -> Bytes {
        if job.part.is_last || job.part.stages.end == self.node.pool.stages {
            return Bytes::new();
        }
        if let Some(mut expected) = expected.filter(|_| job.scope.answer) {
            baton.expected = Some(expected.tensor(job.part.stages.end).clone());
        }
        baton.seal(&self.baton_key, job)
    }

    /// What [`Reader::examine`](hearthmesh_judge::Reader::examine) makes of one hop; none if the trail
    /// has no signed hop for it.
    fn recompute(
        &self,
        job: &AuditJob,
        stage: Stage,
        tensors: (&Tensor, &Tensor),
        before: Option<&Residual>,
    ) -> Option<Result<(Outcome, Option<Residual>), BadSignature>> {
        let (hop, signed_hop) =
            job.trail.ticket.claim(self.model_of(job)?.id(), stage, &job.trail.signed_hops)?;
        self.hops_recomputed.fetch_add(1, Relaxed);
        let block = self.model_of(job)?.block(stage.position());
        let dither = *job.dithers.get(stage.position())?;
        Some(self.readers.present().examine(
            &*block,
            (&hop, signed_hop.signature),
            dither,
            tensors,
            before,
        ))
    }
}

/// The test of an answer by its ends: the [divergence](Findings::divergence) of the last stage's output `y`.
fn test_answer(
    job: &AuditJob,
    expected: &mut Expected,
    route_bound: Option<&RouteBound>,
    y: &Matrix,
) -> f32 {
    let is_wrong = match route_bound {
        _ if job.trail.ticket.route.iter().all(|it| it.class == Class::Exact) => {
            expected.differs_from(y)
        }
        Some(bound) => bound.drift(y) > 1.0,
        None => return expected.divergence(y, job.answer_from as usize),
    };
    if is_wrong { WRONG } else { 0.0 }
}
