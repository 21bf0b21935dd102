//! What an auditor hands to the one that takes the next stages of the same audit.
//!
//! The gateway carries it, but cannot alter it: it could otherwise pass a moved answer, or taint a right one.

use bytes::Bytes;
use hearthmesh_audit::{Residual, RouteBound};
use hearthmesh_model::{Matrix, Tensor};
use hearthmesh_protocol::{decode, digest_of, encode, message::AuditJob};
use serde::{Deserialize, Serialize};

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Baton {
    /// Where the run from tokens has got to.
    pub expected: Option<Matrix>,
    /// Likewise the stand-in's bound for the whole route.
    pub route_bound: Option<RouteBound>,
    /// The errors of the last hops, so that a push that is split across the handover is still seen.
    pub residual: Option<Residual>,
    /// The last hop's output, if nobody showed it and it was worked out from its hash.
    pub inferred: Option<Tensor>,
    /// In an audit from tokens, the last hop's output. All hops so far have the reference's hashes.
    pub cleared: Option<Tensor>,
}

impl Baton {
    /// For the part that follows that of `job`.
    pub fn seal(&self, key: &[u8; 32], job: &AuditJob) -> Bytes {
        let body = encode(self);
        [&mac(key, job, job.part.stages.end, &body).as_bytes()[..], &body].concat().into()
    }

    /// The one that `job` comes with. None if no auditor made it for this part of this attempt.
    pub fn open(key: &[u8; 32], job: &AuditJob) -> Option<Self> {
        if job.part.stages.start == 0 {
            return Some(Self::default());
        }
        let (given, body) = job.part.baton.split_first_chunk()?;
        (mac(key, job, job.part.stages.start, body) == *given).then(|| decode(body).ok())?
    }
}

fn mac(key: &[u8; 32], job: &AuditJob, position: usize, body: &[u8]) -> blake3::Hash {
    let place = digest_of("hearthmesh baton", &(&job.trail, position));
    blake3::Hasher::new_keyed(key).update(&place).update(body).finalize()
}
