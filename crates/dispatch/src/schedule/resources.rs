//! What requests take, how much of it there is, and what one that waits is said to lack.

use hearthmesh_protocol::STEP_ROWS_MAX;

use crate::CacheSizes;

/// The stand-in's largest request is so much [`Resource::Work`], and its smallest is 1.
pub const LARGEST_WORK: usize = 16;
/// A user may hold so much of a resource for each unit that stays free: four fifths, if alone.
pub(super) const HELD_FOR_EACH_FREE: usize = 4;
/// A user may have so many sessions that soon end, and book no caches. Where others hold all of those,
/// the seconds that a volunteer can sit on a step would otherwise hold up all of a user's requests.
pub(super) const SHORT_SESSIONS: usize = 64;
/// There is one such for so many rows of the caches, so that all fit in the quarter that is kept for retries.
pub(super) const ROWS_FOR_A_SHORT_SESSION: usize = 2_048;
/// Of each kind of memory, a request may have a third and a user a half.
pub(super) const REQUESTS_IN_MEMORY: usize = 3;
const USERS_IN_MEMORY: usize = 2;
/// Open requests beyond those for which there are sessions. A longer line would only be refused later.
const WAITING_MAX: usize = 4_000;
/// Auditors compute so many whole answers at once for one gateway.
const PRIVATE_ANSWERS: usize = 10;

/// What a request holds for a while.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Resource {
    /// Open requests, waiting or not. Each has a connection.
    Requests,
    /// Of bodies that are arriving, or whose requests wait.
    BodyBytes,
    /// Sessions under way.
    Sessions,
    /// Their inputs, which the gateway keeps for retries and audits.
    InputBytes,
    /// Their schemas, and their answers until those have been read.
    AnswerBytes,
    /// The most that the processes of their grammars may take.
    GrammarBytes,
    /// What volunteers have yet to answer: for a language model, the rows of prompts that have no token yet.
    Work,
    /// Sessions that have KV caches. Volunteers count a short one like any other.
    Caches,
    /// Those of them that soon end, and book no rows.
    ShortSessions,
    /// Rows of the volunteers' KV caches.
    CacheRows,
    /// Answers that auditors compute alone.
    PrivateAnswers,
}

pub(super) const RESOURCES: usize = Resource::PrivateAnswers as usize + 1;

impl Resource {
    /// What is free again once a request's sessions have ended.
    pub const OF_SESSIONS: [Self; 8] = [
        Self::Sessions,
        Self::InputBytes,
        Self::GrammarBytes,
        Self::Work,
        Self::Caches,
        Self::ShortSessions,
        Self::CacheRows,
        Self::PrivateAnswers,
    ];

    /// If it is memory, what for.
    pub(super) fn memory_for(self) -> Option<&'static str> {
        match self {
            Self::InputBytes => Some("its prompt"),
            Self::AnswerBytes => Some("its answer"),
            Self::GrammarBytes => Some("its schemas"),
            _ => None,
        }
    }

    pub(super) fn lack(self) -> Lack {
        match self {
            Self::Requests => Lack::Connections,
            Self::BodyBytes | Self::InputBytes | Self::AnswerBytes | Self::GrammarBytes => {
                Lack::Memory
            }
            Self::Sessions => Lack::Sessions,
            Self::Work => Lack::Prompts,
            Self::Caches | Self::ShortSessions | Self::CacheRows => Lack::Caches,
            Self::PrivateAnswers => Lack::Auditors,
        }
    }
}

/// Why a request waits, or was refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lack {
    /// An earlier request of its user is being read.
    Turn,
    /// Too many requests are open.
    Connections,
    /// The gateway's.
    Memory,
    /// One more session would slow the others' tokens.
    Sessions,
    /// Volunteers have as many rows of prompts as they can soon answer.
    Prompts,
    /// Volunteers' KV caches.
    Caches,
    /// They are behind with audits, or with answers of their own.
    Auditors,
}

impl Lack {
    /// In the order of their numbers, each with the name that operators see.
    pub const ALL: [(Self, &str); 7] = [
        (Self::Turn, "turn"),
        (Self::Connections, "connections"),
        (Self::Memory, "memory"),
        (Self::Sessions, "sessions"),
        (Self::Prompts, "prompts"),
        (Self::Caches, "caches"),
        (Self::Auditors, "auditors"),
    ];
}

/// Why a request cannot have what it wants.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// The pool has none to spare.
    Full(Lack),
    /// Its user has its share already.
    OverShare(Lack),
    /// It never could.
    TooLarge {
        /// What the memory is for.
        purpose: &'static str,
        /// What it may need.
        bytes: usize,
        /// What one request may have.
        limit: usize,
    },
}

impl Refusal {
    /// Whether the request would fit, and waits only so that those before it keep their speed.
    pub(super) fn is_of_window(self) -> bool {
        matches!(self, Self::Full(Lack::Sessions | Lack::Auditors)) || self.lack() == Lack::Prompts
    }

    /// What is missing.
    pub fn lack(self) -> Lack {
        match self {
            Self::Full(lack) | Self::OverShare(lack) => lack,
            Self::TooLarge { .. } => Lack::Memory,
        }
    }
}

/// What each of a request's sessions takes.
#[derive(Clone, Copy, Debug)]
pub struct Needs {
    /// See [`Resource::Work`].
    pub work: usize,
    /// None if it has no cache.
    pub rows: Option<Growth>,
    /// See [`Resource::InputBytes`].
    pub input_bytes: usize,
}

/// The rows of a session's cache.
#[derive(Clone, Copy, Debug)]
pub struct Growth {
    /// Those that it is sure to have.
    pub prompt: usize,
    /// The most that it may come to have.
    pub most: usize,
}

/// What a request wants before it can begin.
#[derive(Clone, Debug, Default)]
pub struct Wants {
    /// What it takes as a whole.
    pub whole: Vec<(Resource, usize)>,
    /// How many sessions it has, and what each needs. It begins once one fits.
    pub sessions: Option<(usize, Needs)>,
}

impl Wants {
    pub(super) fn is_private(&self) -> bool {
        self.whole.iter().any(|(what, _)| *what == Resource::PrivateAnswers)
    }
}

/// What is known of the room in a pool, and in the gateway's machine.
#[derive(Clone, Copy, Debug, Default)]
pub struct Room {
    /// The pool serves a language model, and not the stand-in.
    pub has_sessions: bool,
    /// Those that have seats.
    pub pipelines: usize,
    /// This gateway's part of them.
    pub share: f64,
    /// Those of all stages that can be reached, in whole pipelines.
    pub volunteers: usize,
    /// The sessions of the planned length that the tightest stage has caches for.
    pub sessions: usize,
    /// What that length is, and what any other counts for.
    pub cache_sizes: CacheSizes,
    /// Sessions share small pages, so that a cache need not be booked in full.
    pub is_paged: bool,
    /// The canaries' floor is as high as it may be, and auditors still cannot keep its pace.
    pub is_floor_at_cap: bool,
    /// The bytes of the largest input that the model takes.
    pub input_bytes: usize,
    /// All the memory of the gateway's machine.
    pub machine_bytes: usize,
    /// How many connections may wait for the pool.
    pub connections: usize,
}

impl Room {
    /// How many pipelines this gateway has to itself, in effect.
    pub(super) fn own_pipelines(&self) -> f64 {
        (self.pipelines as f64 * self.share).max(1.0)
    }

    /// With nobody to reach the pool is down, and a session will say so.
    pub fn is_down(&self) -> bool {
        self.has_sessions && self.volunteers == 0
    }

    /// The most of `what` for one user, and for all together.
    pub(super) fn limits(&self, what: Resource) -> (usize, usize) {
        const ANY: usize = usize::MAX;
        let cache_rows = self.sessions.saturating_mul(self.cache_sizes.planned_rows as usize);
        let memory = |all: usize| (all / USERS_IN_MEMORY, all);
        // Room for a stall of a few seconds, and for each pipeline's long links.
        let least = 2_048 + 32 * self.pipelines;
        let sessions = if self.has_sessions { least.max(self.sessions) } else { least };
        match what {
            Resource::Requests => {
                (2_048, self.connections.min(sessions.saturating_add(WAITING_MAX)))
            }
            Resource::BodyBytes => (64 << 20, 512 << 20),
            Resource::Sessions => (ANY, sessions),
            Resource::InputBytes => memory((REQUESTS_IN_MEMORY * self.input_bytes).max(2 << 30)),
            Resource::AnswerBytes => memory(2 << 30),
            // Few grammars come near their limits.
            Resource::GrammarBytes => memory((self.machine_bytes / 2).max(4 << 30)),
            Resource::Work | Resource::Caches | Resource::CacheRows if self.is_down() => (ANY, ANY),
            // One step of a prompt keeps a volunteer busy, and a second is ready for it.
            Resource::Work if self.has_sessions => {
                (2 * self.volunteers * STEP_ROWS_MAX as usize, ANY)
            }
            // Enough for one user to keep each pipeline busy over long links.
            Resource::Work => ((64 * self.pipelines).clamp(128, 1_024), ANY),
            Resource::Caches => {
                (self.sessions - self.sessions.div_ceil(HELD_FOR_EACH_FREE + 1), ANY)
            }
            Resource::ShortSessions => (SHORT_SESSIONS, cache_rows / ROWS_FOR_A_SHORT_SESSION),
            Resource::CacheRows => (ANY, cache_rows),
            Resource::PrivateAnswers => (ANY, PRIVATE_ANSWERS),
        }
    }
}
