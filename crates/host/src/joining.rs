//! What a volunteer and a gateway say to each other over HTTP: where it is to serve, and what it has given.

use std::num::NonZero;

use hearthmesh_model::Class;
use hearthmesh_protocol::{Binding, Invitation, Pass, message::Refusal};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

/// A machine asks where it is needed: before it downloads anything, and every few seconds while it serves.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Offer {
    /// The last that it was given, or else its link with its own secret filled in.
    pub invitation: Invitation,
    /// How many adjacent stages it serves. It makes an offer for each.
    pub stages: NonZero<u8>,
    /// What it has for this one.
    pub means: Means,
    /// Whether it has just got further with fetching or loading the stage that it was given.
    pub is_arriving: bool,
}

/// A machine's memory for one stage, and what bears on how much of that a stage takes.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Means {
    /// The most that it may take.
    pub memory_bytes: u64,
    /// The most of that which may go to KV caches, if its owner has said.
    pub cache_bytes: Option<u64>,
    /// Whether its owner has named `memory_bytes`. Then the processor's caches get all that is left.
    pub is_capped: bool,
    /// The class that it is to declare.
    pub class: Class,
    /// None if its owner allows only cards.
    pub processor: Option<Unit>,
    /// Those that are faster than its processor.
    pub cards: Option<Cards>,
}

/// What would compute a converted stage.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Unit {
    /// Whether it holds the weights and the caches twice.
    pub is_guarded: bool,
    /// The multiply-adds a second that it has measured, for one stage.
    pub speed: u64,
}

/// A machine's GPUs.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Cards {
    /// All together.
    pub unit: Unit,
    /// What they have free for one stage.
    pub bytes: u64,
    /// Whether that is the machine's own memory.
    pub are_shared: bool,
}

/// What a machine sends: its offer, and its latest binding, for a ledger that has lost it in a restore.
pub type Application = (Offer, Option<Binding>);

/// A machine with cards asks how many stages to serve: with its link, its own secret filled in, and its means for each
/// of one stage, of two, and so on. The reply is a `NonZero<u8>`.
pub type Sizing = (Invitation, Vec<Means>);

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
        /// The most that is too little for that stage with the smallest caches.
        mib: u64,
    },
    /// No stage could start with its caches.
    #[error("the KV cache needs at least {mib} MiB; raise --cache-mib")]
    CacheTooSmall {
        /// For the smallest stage.
        mib: u64,
    },
    /// No stage fits on its cards, and its owner allows nothing else.
    #[error(
        "the pool's smallest stage needs {mib} MiB on a card; free some, or leave out --device"
    )]
    CardTooSmall {
        /// With the smallest caches.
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
