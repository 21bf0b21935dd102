//! Has volunteers compute again the tensors that both of their holders have lost.
//!
//! Invariants:
//! - A volunteer is sent only the input that it signed for, and its result counts only with the digest that it signed.
//!   So one that altered its hop either shows a hit, or still withholds.
//! - Nobody is waited for who has been silent already. Each other one has as long as one that is away, whatever those
//!   before it have taken. That time begins anew with each lost hop that it gives for another recheck, up to a limit.

use std::time::Duration;

use hearthmesh_model::Tensor;
use hearthmesh_protocol::{
    ABSENCE_MAX_MS, Recheck, Stage, StageSet,
    message::{AuditJob, Open, Redo, ToVolunteer},
};
use tokio::time::{Instant, timeout, timeout_at};

use super::{
    calls::{call_while_there, open_patiently},
    keep,
};
use crate::volunteers::Volunteers;

const TIME_TO_GIVE: Duration = Duration::from_millis(ABSENCE_MAX_MS);

/// Adds what it can of the `missing` ones, in order, to `tensors`. A volunteer has `limit` to show that it is there.
/// Gives the stages whose outputs it has sought in vain.
pub(super) async fn fill_in(
    volunteers: &Volunteers,
    job: &AuditJob,
    (tensors, missing): (&mut [Option<Tensor>], Vec<usize>),
    (silent, limit): (StageSet, Duration),
) -> StageSet {
    let mut sought = StageSet::NONE;
    for at in missing {
        // The audit may be of this hop alone, though those before it were lost too.
        let known = tensors[..at].iter().rposition(Option::is_some).unwrap_or(0);
        for stage in StageSet::at(known..at).without(sought).without(silent).iter() {
            let output = fetch_output(volunteers, job, tensors, stage, limit);
            _ = timeout(Duration::from_millis(Recheck::QUEUED_MAX_MS), output).await;
        }
        sought = sought.union(StageSet::at(known..at));
    }
    sought.iter().filter(|stage| tensors[stage.position() + 1].is_none()).collect()
}

/// As `stage` has kept it, or else from its input.
async fn fetch_output(
    volunteers: &Volunteers,
    job: &AuditJob,
    tensors: &mut [Option<Tensor>],
    stage: Stage,
    limit: Duration,
) -> Option<()> {
    let (ticket, at) = (&job.trail.ticket, stage.position());
    let (key, asked) = (ticket.route[at].key, Instant::now());
    let wanted = Open { request: ticket.request, rows: ticket.rows, input: false, output: true };
    let opening = open_patiently(volunteers, key, wanted, limit);
    let kept = timeout_at(asked + TIME_TO_GIVE, opening).await.ok()??.output;
    if !keep(&job.trail, tensors, at + 1, kept) {
        let (input, dither) = (tensors[at].clone()?, *job.dithers.get(at)?);
        let redo = Redo { ticket: ticket.clone(), dither, answer_from: job.answer_from, input };
        let redo = ToVolunteer::Redo(redo.into());
        let mut last_gave = volunteers.turn_for_long_call(key)?.lock_owned().await;
        let deadline = last_gave.map_or(asked, |it| it.max(asked)) + TIME_TO_GIVE;
        (Instant::now() < deadline).then_some(())?;
        let again =
            timeout_at(deadline, call_while_there(volunteers, key, &redo, limit)).await.ok()??;
        if keep(&job.trail, tensors, at + 1, again.output) {
            *last_gave = Some(Instant::now());
        }
    }
    Some(())
}
