//! A second, patient request for tensors that nobody showed. The log keeps it, so that it outlives its gateway.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{RequestId, Route, StageSet};

/// So long a volunteer may stay away from a recheck, which is enough for a machine to start again. Until then its past
/// answers keep their labels.
pub const ABSENCE_MAX_MS: u64 = 600_000;

impl Recheck {
    /// A volunteer that is there has at least this long once there is an auditor to ask it.
    pub const TIME_TO_ASK_MS: u64 = 120_000;
    /// A volunteer that keeps computing lost hops again has so long to come to any one of them.
    pub const QUEUED_MAX_MS: u64 = 7_200_000;
    /// The log keeps no longer [`job`](Self::job). It has room for the trail of any route, and for most inputs.
    pub const JOB_BYTES_MAX: usize = 96 << 10;
}

/// All that it takes to make one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Recheck {
    /// The attempt.
    pub request: RequestId,
    /// The hops that could not be judged.
    pub hops: StageSet,
    /// Whether a hop that stays away stops its volunteer.
    pub stops: bool,
    /// An encoded [`AuditJob`](crate::message::AuditJob), with signed hashes. Its first input, if it has one, is
    /// sealed with the gateways' secret.
    pub job: Bytes,
}

/// One whose gateway has gone, as the leader hands it to another.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LostRecheck {
    /// Who served its attempt.
    pub route: Route,
    /// Those of them whose terms for silence it has yet to decide.
    pub unshown: StageSet,
    /// What to do.
    pub recheck: Recheck,
}
