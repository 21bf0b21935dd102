//! The choices that a volunteer's owner could make differently. Nothing in the pool relies on
//! them, and the lab replaces them to build cheaters and taps.

use std::time::Instant;

use hearthmesh_model::Tensor;
use hearthmesh_protocol::{
    Hop, Identity, PublicKey, RequestId, SignedHop,
    message::{Job, Open, Opening, Resume},
};

/// A job, with all that a volunteer learns from how it came.
#[derive(Clone, Debug)]
pub struct Arrival {
    /// The job.
    pub job: Job,
    /// Who delivered it.
    pub from: PublicKey,
    /// When its last byte came.
    pub at: Instant,
}

/// Each method's default is what an honest volunteer does.
pub trait Conduct: Send + Sync + 'static {
    /// What to pass on, sign for and keep, given what the backend computed. With none the attempt
    /// ends in silence. Called on the compute thread, step after step.
    fn output(&self, _arrival: &Arrival, computed: Tensor) -> Option<Tensor> {
        Some(computed)
    }

    /// The signed hop to add for `hop`, given the one that was `signed` with its batch.
    fn signed_hop(&self, _hop: &Hop, signed: SignedHop, _: &Identity) -> Option<SignedHop> {
        Some(signed)
    }

    /// Whether to hand a parked cache to a later turn.
    fn resumes(&self, _resume: &Resume) -> bool {
        true
    }

    /// An attempt begins with this input and output, which an earlier one computed.
    fn resumed(&self, _resume: &Resume, _tensors: [&Tensor; 2]) {}

    /// The attempt has no more steps. Called when it is parked, and when its cache is freed.
    fn closed(&self, _request: RequestId) {}

    /// What to tell a gateway that asks whether a late attempt was passed on.
    fn passed_on(&self, truth: bool) -> bool {
        truth
    }

    /// What to show an auditor, given what was kept. With none the call is declined. Must not
    /// block.
    fn opening(&self, _asked: &Open, kept: Opening) -> Option<Opening> {
        Some(kept)
    }

    /// The same for an output that was lost, and has been computed `again`.
    fn redone(&self, asked: &Open, again: Opening) -> Option<Opening> {
        self.opening(asked, again)
    }
}

/// Does all that is asked.
pub struct Honest;

impl Conduct for Honest {}
