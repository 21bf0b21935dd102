//! What a session hears, and what it asks of its driver.

use std::{ops::Range, time::Duration};

use hearthmesh_protocol::{RequestId, Route, Stage};

use crate::{attempts::Departure, audits::Conclusion};

/// What happens to a session. Attempts are named by their request ids.
#[derive(Clone, Copy, Debug)]
pub enum Event {
    /// The session is new, its alarm is due, or some volunteer may have room.
    Tick,
    /// The attempt's oldest step came back, finite and signed by every stage.
    Returned(RequestId),
    /// Its step did not have to go: that very row was guessed, and came back with the step before.
    Foreseen(RequestId),
    /// It came back with values that are not finite, signed by so many stages.
    NotFinite(RequestId, usize),
    /// It failed; with a stage, what that one passed on was not taken.
    Failed(RequestId, Option<Stage>),
    /// The KV caches of this stage have no room for it.
    Full(RequestId, Stage),
    /// A volunteer on its route can no longer be reached. The step may be past it already.
    Stranded(RequestId),
    /// Answers [`Action::Pick`]. No event but [`Cancelled`](Self::Cancelled) may come in its place.
    Picked {
        /// Whether the token ends the answer.
        is_last: bool,
    },
    /// The audit that the attempt with this serial was held for has ended.
    Audited(u64, Conclusion),
    /// The user has hung up.
    Cancelled,
}

/// What a session's driver has to do, in order.
#[derive(Clone, Debug)]
pub enum Action {
    /// A new attempt begins.
    Open(Departure),
    /// Send these rows of the input as the attempt's next step.
    Send(RequestId, Range<u32>),
    /// Ping these volunteers. One that takes longer is taken for gone.
    Ping(Route, Duration),
    /// Ask the attempt's volunteers whether they passed on so many rows, for
    /// [`handle_trace`](crate::Dispatcher::handle_trace), and wait this long for their word.
    Trace(Departure, u32, Duration),
    /// Pick a token from the attempt's latest output.
    Pick(RequestId),
    /// So many tokens may go to the user; the newest came of this attempt.
    Release(RequestId, u32),
    /// Forget all tokens but so many, and their rows of the input.
    Rewind(u32),
    /// The attempt has no more steps, and nothing more of it is heard.
    Close(RequestId),
    /// A closed attempt has ended at the dispatcher, under this serial. Audits may now ask for it.
    Ended(RequestId, u64),
    /// The session is over, and nothing follows.
    Done(Result<(), SessionError>),
}

/// Why a request has no answer, or only a part of one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SessionError {
    /// Too many requests are waiting.
    #[error("the pool is overloaded; try again shortly")]
    Overloaded,
    /// Some stage has nobody to serve it.
    #[error("some stage has no volunteer at present; try again shortly")]
    NoRoute,
    /// It is for auditors alone, and they have failed.
    #[error("no auditor can compute this private answer, and no volunteer may; try again shortly")]
    NoAuditor,
    /// Every attempt failed or was overdue.
    #[error("the request failed on every route that was tried; try again")]
    Failed,
    /// No volunteer of some stage has a KV cache that holds it.
    #[error(
        "the conversation is too long for the memory of the pool's present volunteers; shorten it"
    )]
    TooLong,
    /// Its gateway was asked to stop, and takes no new work or has run out of time.
    #[error("this gateway is stopping; try again")]
    Stopping,
    /// The user hung up.
    #[error("the request was cancelled")]
    Cancelled,
}
