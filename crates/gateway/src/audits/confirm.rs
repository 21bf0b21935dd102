//! Has an audit made, and each of its hits and final silences confirmed.
//!
//! Invariants:
//! - A hit goes to the ledger only if somebody besides its auditor has recomputed it. That is a second
//!   auditor, or else this gateway, which holds the stages for volunteers anyway. To wait for an auditor
//!   that is away would break promise 2, and to call answers unverified meanwhile, promise 4.
//! - If this gateway has to, and its disk hangs, the volunteer serves a term as if it had not shown the hop.
//! - A tensor counts as withheld only if other auditors, if any are ready, could not get it
//!   either. They only fetch it: if they judged it, one stolen key could clear every withholding pair.

use std::time::Duration;

use hearthmesh_audit::is_hit;
use hearthmesh_host::{Trusted, stage_files};
use hearthmesh_protocol::{
    Attestation, Finding, Findings, Outcome, Peer, Pool,
    message::{AuditJob, Part, Scope, Shown, ToAuditor},
};
use tokio::{sync::Semaphore, task::spawn_blocking, time::Instant};

use super::auditors::{Among, Auditors};

/// A gateway's cores are for its users.
static THREADS: Semaphore = Semaphore::const_new(2);
/// How long other auditors have to fetch tensors, beside the time to show them. A due audit holds up settlement.
const FETCH_WAIT: Duration = Duration::from_secs(1);
const PATIENT_FETCH_WAIT: Duration = Duration::from_secs(5);
/// One auditor's no may be a lie, so those that are away are waited for. But it may be true of a thief's
/// hit, and they may be gone for good.
const AWAIT_OTHERS_FOR: Duration = Duration::from_secs(600);

/// None if no auditor could make it, or a second one has to sign a hit and none did.
pub(crate) async fn audit(
    node: &Trusted,
    auditors: &Auditors,
    serial: u64,
    job: AuditJob,
) -> Option<Findings> {
    let turn = serial as usize;
    let (mut findings, finders) = auditors.audit((turn, &[]), &job).await?;
    // Until it has the model of a later edition, the pool serves on as it is.
    let pool = &node.pool;
    let is_outdated = !findings.lost.is_empty()
        && (job.trail.ticket.rows as usize > pool.max_rows
            || pool.former_model_of(&job.trail).is_some());
    if job.scope.patient || !findings.withheld.is_empty() {
        findings = with_others_tensors(auditors, (turn, &finders), job, findings).await;
    }
    findings.is_outdated = is_outdated;
    let (mut refuted, pool) = (Vec::new(), node.keyring.pool());
    for hop in findings.hops.iter_mut().filter(|it| matches!(it.outcome, Outcome::Beyond { .. })) {
        // Where the ledger asks for two auditors' signatures, one that did another part of the audit may be the second.
        let signed = findings.attestations.iter().filter(|it| it.stage == hop.stage);
        let signers =
            Vec::from_iter(signed.filter_map(|it| Peer::index_in(&pool.auditors, it.auditor)));
        let passed_over = if pool.two_auditors { &signers } else { &finders };
        match second_opinion(auditors, (turn, passed_over), hop).await {
            Some(second) => findings.attestations.push(second),
            // A second auditor's no is not believed either, or it could shield every cheater.
            _ => match recheck(node, hop.outcome.clone()).await {
                Some(Outcome::Beyond { .. }) if pool.two_auditors => return None,
                Some(outcome) => hop.outcome = outcome,
                None if !stage_files::is_disk_hung() => return None,
                None => {
                    hop.outcome = Outcome::Unseen;
                    findings.unconfirmed.insert(hop.stage);
                    continue;
                }
            },
        }
        refuted.extend((hop.outcome == Outcome::Unseen).then_some(hop.stage));
    }
    for stage in refuted {
        tracing::error!(auditors = ?finders, "an auditor's hit is false; replace its key");
        findings.doubt_pair(stage, node.pool.stages);
    }
    Some(findings)
}

/// Has the `finders` do their `job` again, if other auditors are shown tensors that they lacked.
/// Its volunteers have had their time, so nobody waits long again.
async fn with_others_tensors(
    auditors: &Auditors,
    (turn, finders): (usize, &[usize]),
    mut job: AuditJob,
    mut findings: Findings,
) -> Findings {
    let others = &auditors.besides(finders);
    // One that did only a part has not asked for the other parts' tensors.
    let is_alone = finders.iter().all(|it| *it == finders[0]);
    let fetchers = auditors.besides(if is_alone { finders } else { &[] });
    let is_patient = std::mem::take(&mut job.scope.patient);
    let wait = if is_patient { PATIENT_FETCH_WAIT } else { FETCH_WAIT };
    let (scope, ran) = (job.scope, job.trail.signed_hops.len());
    let unseen = |it: &Findings| scope.hops.without(it.recomputed());
    let lacks_answer =
        |it: &Findings| scope.answer && it.divergence.is_none() && it.hits().is_empty();
    let (hops, answer) = (unseen(&findings), lacks_answer(&findings));
    if hops.is_empty() && !answer || fetchers.is_empty() {
        return findings;
    }
    let wanted = AuditJob {
        scope: Scope { hops, openers: hops, answer, ..scope },
        part: Part { stages: 0..ran, ..Part::default() },
        ..job.clone()
    };
    for Shown(mut shown) in auditors.fetch(turn, &fetchers, wanted, wait).await {
        // Anything larger would cost the link to the auditor that is sent it.
        shown.resize(ran + 1, None);
        shown.iter_mut().for_each(|it| _ = it.take_if(|it| !job.trail.ticket.fits(it)));
        let has = |ends: [usize; 2]| ends.iter().all(|at| shown[*at].is_some());
        let helps = unseen(&findings).iter().any(|it| has([it.position(), it.position() + 1]))
            || lacks_answer(&findings) && has([0, ran]);
        if !helps {
            continue;
        }
        shown[0].take_if(|_| job.input.is_some());
        shown[ran].take_if(|_| job.output.is_some());
        job.part.shown = Shown(shown);
        if let Some((again, _)) = auditors.audit((turn, others), &job).await
            && findings.recomputed().without(again.recomputed()).is_empty()
            && (lacks_answer(&findings) || !lacks_answer(&again))
        {
            findings = Findings { late: findings.late.union(again.late), ..again };
        }
    }
    findings
}

/// The signature on `hit` of an auditor that had no part in finding it.
async fn second_opinion(
    auditors: &Auditors,
    others: Among<'_>,
    hit: &Finding,
) -> Option<Attestation> {
    auditors.ask(others, hit.stage.position(), |_| ToAuditor::Confirm(hit.clone())).await?.0
}

/// The signatures that a hit has in `pool` once they are enough, or it is given up. None while it has to
/// wait for an auditor. `first_refusal` is the latest edition in which one was refused, and since when.
pub(crate) async fn sign_again(
    auditors: &Auditors,
    pool: &Pool,
    (whole, mut signed): (Finding, Vec<(usize, Attestation)>),
    first_refusal: &mut Option<(u64, Instant)>,
) -> Option<Vec<Attestation>> {
    // Auditors sign a hit in the form that the ledger keeps.
    let mut hit = whole.clone();
    if let Outcome::Beyond { row_proof, .. } = &mut hit.outcome {
        row_proof.detach();
    }
    let mut asked = Vec::from_iter(signed.iter().map(|(seat, _)| *seat));
    while signed.len() < pool.auditors_needed() {
        let confirm = |_| ToAuditor::Confirm(whole.clone());
        match auditors.ask::<Option<Attestation>>((0, &asked), hit.stage.position(), confirm).await
        {
            Some((signature, _, seat)) => {
                let good = hit.attested_by(pool, signature.as_slice());
                signed.extend(good.into_iter().filter(|it| it.0 == seat));
                asked.push(seat);
            }
            None if asked.len() == signed.len() => return None,
            None => {
                first_refusal.take_if(|(edition, _)| *edition != pool.edition);
                let (_, since) = first_refusal.get_or_insert((pool.edition, Instant::now()));
                let mut others = (0..pool.auditors.len()).filter(|seat| !asked.contains(seat));
                let may_sign = |seat| auditors.may_hold(seat, hit.stage);
                if since.elapsed() < AWAIT_OTHERS_FOR && others.any(may_sign) {
                    return None;
                }
                tracing::error!("too few auditors sign a hit that waits, so it is given up");
                break;
            }
        }
    }
    Some(signed.into_iter().map(|(_, signature)| signature).collect())
}

/// What is left of a `hit` once it has been recomputed here. None if its stage cannot be read.
pub(crate) async fn recheck(node: &Trusted, hit: Outcome) -> Option<Outcome> {
    let (model, _thread) = (node.model.clone(), THREADS.acquire().await);
    if let Outcome::Beyond { row_proof, .. } = &hit {
        let hop = row_proof.hop;
        stage_files::load(model.or_former(hop.model), hop.stage.position(), hop.class).await?;
    }
    let recheck = move || {
        let Outcome::Beyond { drift, row_proof } = &hit else { return Outcome::Unseen };
        if is_hit(&model, row_proof, *drift) { hit } else { Outcome::Unseen }
    };
    spawn_blocking(recheck).await.ok()
}
