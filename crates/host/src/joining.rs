//! What a volunteer and a gateway say to each other over HTTP: where it is to serve, and what it has given.

use std::num::NonZero;

use hearthmesh_model::Model;
use hearthmesh_protocol::{Invitation, Pass, Pool, Stage, message::Refusal};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

/// What the program takes beside weights, caches and tensors on their way.
const BASE_BYTES: usize = 64 << 20;

/// A machine asks where it is needed: before it downloads anything, and every few seconds while it serves.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Offer {
    /// The last that it was given, or else its link with its own secret filled in.
    pub invitation: Invitation,
    /// How many adjacent stages it serves. It makes an offer for each.
    pub stages: NonZero<u8>,
    /// The most that it may take for this one.
    pub memory_bytes: u64,
    /// The most of that which may go to KV caches.
    pub cache_bytes: u64,
}

/// The reply to an [`Offer`]: an invitation to the stage that the machine is to serve.
pub type Placed = Result<Invitation, Unplaced>;

/// Why a machine has no place.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Unplaced {
    /// Its link does not let it in.
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// It wants more stages than there are.
    #[error("the pool has only {0} stages; lower --stages")]
    TooManyStages(usize),
    /// It fits no stage.
    #[error(
        "the pool's smallest stage needs over {mib} MiB; free some memory, or raise --memory-mib"
    )]
    TooSmall {
        /// What that stage takes without caches.
        mib: u64,
    },
}

/// What a machine has given over its life, by its own count. It cannot tell canaries or audited hops from
/// others, so these numbers say nothing of either.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Given {
    /// The sessions that it took on.
    pub requests: u64,
    /// Of prompts and answers.
    pub tokens: u64,
    /// For which it was in the pool, busy or not.
    pub served_ms: u64,
}

/// A volunteer tells a gateway what to show on its page.
pub type Told = (Pass, Given);

impl Given {
    /// As people see it.
    pub fn to_json(self) -> Value {
        let hours = self.served_ms as f64 / 3_600_000.0;
        json!({ "requests": self.requests, "tokens": self.tokens, "hours": hours })
    }
}

/// The memory that a volunteer of `stage` takes in `exact`, with no session open.
pub fn fixed_bytes(pool: &Pool, model: &Model, stage: Stage) -> usize {
    let weights = model.language().map(|it| it.manifest()).map_or(0, |manifest| {
        let file = manifest.stages[stage.position()].bytes;
        // A first stage reads the embedding out of the ends' file.
        let ends = if stage == Stage::FIRST { 3 * manifest.ends.bytes / 2 } else { 0 };
        // While a converted stage loads, the device's copy is beside the weights that were read.
        if model.is_converted() { 2 * file + ends } else { file }
    });
    // An opening of the longest hop is read, joined and encoded.
    BASE_BYTES + weights as usize + 3 * pool.max_message_bytes(2)
}
