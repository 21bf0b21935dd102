//! The tokens or end tensors, and the signed hashes, of draws that may still be open. If their gateway goes, another takes them
//! from here and sees the audits through, so that nobody's try has to be ended for an erased draw.
//!
//! Invariant: a job is given only to a gateway that names its attempt.

use std::{
    collections::{HashSet, VecDeque},
    sync::Arc,
    time::{Duration, Instant},
};

use hearthmesh_protocol::{RequestId, message::AuditJob};

/// Beyond this the oldest are dropped, first of those that need volunteers' tensors anyway.
const BYTES_MAX: usize = 32 << 20;
/// More than a job takes beside its input and its rewinds.
const TRAIL_BYTES: usize = 8 << 10;
/// Long after any gateway has taken a draw over.
const KEPT_FOR: Duration = Duration::from_secs(600);

/// Oldest first.
#[derive(Default)]
pub(super) struct KeptJobs {
    jobs: VecDeque<(Instant, Arc<AuditJob>)>,
    bytes: usize,
}

impl KeptJobs {
    /// Keeps a `job` that has just come, if its draw can be decided from it and from what volunteers show.
    pub(super) fn keep(&mut self, job: &Arc<AuditJob>) {
        let has_input = job.input.is_some() || job.part.tokens.is_some();
        if job.scope.due && (has_input || !job.scope.from_tokens) {
            self.bytes += size_bytes(job);
            self.jobs.push_back((Instant::now(), job.clone()));
            self.tidy();
        }
    }

    /// Its last part has passed here, so the auditor can vouch for it.
    pub(super) fn forget(&mut self, job: &Arc<AuditJob>) {
        if let Some(at) = self.jobs.iter().rposition(|(_, it)| Arc::ptr_eq(it, job)) {
            self.jobs.remove(at);
            self.bytes -= size_bytes(job);
        }
    }

    /// Drops what is too old or too much.
    pub(super) fn tidy(&mut self) {
        while self.bytes > BYTES_MAX
            && let Some(at) = self.jobs.iter().position(|(_, it)| !it.scope.from_tokens)
            && let Some((_, job)) = self.jobs.remove(at)
        {
            self.bytes -= size_bytes(&job);
        }
        while let Some((_, job)) =
            self.jobs.pop_front_if(|(at, _)| self.bytes > BYTES_MAX || at.elapsed() > KEPT_FOR)
        {
            self.bytes -= size_bytes(&job);
        }
    }

    /// Those of `requests`: the first, and as many more as fit in `room_bytes`.
    pub(super) fn of(&self, requests: &[RequestId], room_bytes: usize) -> Vec<AuditJob> {
        let (mut wanted, mut bytes) = (HashSet::<_>::from_iter(requests), 0);
        let all = self.jobs.iter().map(|(_, job)| &**job);
        let fits = |job: &&AuditJob| {
            bytes += size_bytes(job);
            bytes <= room_bytes.max(size_bytes(job))
        };
        all.filter(|job| wanted.remove(&job.trail.ticket.request))
            .take_while(fits)
            .cloned()
            .collect()
    }
}

fn size_bytes(job: &AuditJob) -> usize {
    let tokens = job.part.tokens.as_ref();
    let first_row = tokens.and_then(|it| it.first_row.as_ref());
    let tensors = job.input.iter().chain(&job.output).chain(first_row).map(|it| it.bytes().len());
    TRAIL_BYTES
        + size_of_val(&job.trail.ticket.rewinds.0[..])
        + tokens.map_or(0, |it| size_of_val(&it.ids[..]))
        + tensors.sum::<usize>()
}
