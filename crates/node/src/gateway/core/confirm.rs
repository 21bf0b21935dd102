//! Has an audit made, and each of its hits confirmed.
//!
//! Invariant: a hit goes to the ledger only if somebody besides its auditor has recomputed it. That is
//! a second auditor, or else this gateway, which holds the stages for volunteers anyway. To wait for an
//! auditor that is away would break promise 2, and to call answers unverified meanwhile, promise 4.

use std::{io::ErrorKind, time::Duration};

use hearthmesh_audit::is_hit;
use hearthmesh_model::{Model, ModelError};
use hearthmesh_protocol::{
    Attestation, Finding, Findings, Outcome, Peer, Pool,
    message::{AuditJob, ToAuditor},
};
use tokio::{sync::Semaphore, task::spawn_blocking};

use super::auditors::{Among, Auditors};
use crate::Trusted;

/// A gateway's cores are for its users.
static THREADS: Semaphore = Semaphore::const_new(2);
const READ_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// For any other reason than a lack of open files or of memory.
const READ_FAILURES_MAX: u32 = 10;

/// None if no auditor could make it, or a second one has to sign a hit and none did.
pub(super) async fn audit(
    node: &Trusted,
    auditors: &Auditors,
    serial: u64,
    job: AuditJob,
) -> Option<Findings> {
    let turn = serial as usize;
    let (mut findings, finders) = auditors.audit(turn, &job).await?;
    let mut refuted = Vec::new();
    for hop in findings.hops.iter_mut().filter(|it| matches!(it.outcome, Outcome::Beyond { .. })) {
        match second_opinion(auditors, (turn, &finders), hop).await {
            Some(second) => findings.attestations.push(second),
            // A second auditor's no is not believed either, or it could shield every cheater.
            _ => match recheck(node, hop.outcome.clone()).await? {
                Outcome::Beyond { .. } if node.pool.two_auditors => return None,
                outcome => hop.outcome = outcome,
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

/// The signature on `hit` of an auditor that had no part in finding it.
async fn second_opinion(
    auditors: &Auditors,
    others: Among<'_>,
    hit: &Finding,
) -> Option<Attestation> {
    auditors.ask(others, hit.stage.position(), |_| ToAuditor::Confirm(hit.clone())).await?.0
}

/// The signatures that a `hit` needs in `pool`: those of `signed` that still count, and new ones. None
/// while it has to wait for an auditor.
pub(super) async fn sign_again(
    auditors: &Auditors,
    pool: &Pool,
    (hit, mut signed): (Finding, Vec<Attestation>),
) -> Option<Vec<Attestation>> {
    let seat_of = |it: &Attestation| Peer::index_in(&pool.auditors, it.auditor);
    signed.retain(|it| seat_of(it).is_some());
    let mut asked = Vec::from_iter(signed.iter().filter_map(seat_of));
    while signed.len() < pool.auditors_needed() {
        let confirm = |_| ToAuditor::Confirm(hit.clone());
        match auditors.ask::<Option<Attestation>>((0, &asked), hit.stage.position(), confirm).await
        {
            Some((signature, _, seat)) => {
                signed.extend(signature);
                asked.push(seat);
            }
            None if asked.len() == signed.len() => return None,
            None => {
                tracing::error!("no auditor confirms a replaced auditor's hit, so it is given up");
                break;
            }
        }
    }
    Some(signed)
}

/// What is left of a `hit` once it has been recomputed here.
async fn recheck(node: &Trusted, hit: Outcome) -> Option<Outcome> {
    let (model, _thread) = (node.model.clone(), THREADS.acquire().await);
    let recheck = move || {
        let Outcome::Beyond { drift, row_proof } = &hit else { return Outcome::Unseen };
        await_stage(&model, row_proof.hop.stage.position());
        if is_hit(&model, row_proof, *drift) { hit } else { Outcome::Unseen }
    };
    spawn_blocking(recheck).await.ok()
}

/// Returns once the stage is in memory, or its file is known to be lost, damaged or unreadable.
/// Strangers' connections can use up the open files, and that must not stop a gateway.
fn await_stage(model: &Model, position: usize) {
    let mut failures = 0;
    while position < model.stages()
        && let Err(ModelError::Io(error)) = model.layers(position)
        && error.kind() != ErrorKind::NotFound
        && failures < READ_FAILURES_MAX
    {
        failures +=
            u32::from(!matches!(error.kind(), ErrorKind::QuotaExceeded | ErrorKind::OutOfMemory));
        tracing::warn!(%error, "cannot read a stage yet, so a hit waits");
        std::thread::sleep(READ_AGAIN_AFTER);
    }
}
