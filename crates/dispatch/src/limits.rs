//! How long a request may wait. Many clients give up after 30 s of silence and never learn why, and all of these
//! follow from that.

/// When such a client stops listening.
pub const SILENCE_MAX_MS: u64 = 30_000;
/// By then a request that waits has been refused, or has been promised its turn.
pub const VERDICT_MS: u64 = 1_000;
/// The longest line in which a turn is promised: a burst of 10 s, and the error of a forecast.
pub const BURST_MS: u64 = 12_000;
/// A promised request is then due. It goes ahead of all others, and may overdraw the windows.
pub const DUE_MS: u64 = 10_000;
/// It is refused after all if it has not begun by then.
pub const WAIT_MAX_MS: u64 = 13_500;
/// A stream's head waits so long for its first token. Until then a refusal is an HTTP status, which clients try again.
pub const HEAD_WAIT_MAX_MS: u64 = 14_000;
/// The wait behind a user's own requests, if none of those begins meanwhile.
pub const OWN_WAIT_MAX_MS: u64 = 25_000;
/// The same if they do. Clients' libraries give a whole request ten minutes.
pub const BATCH_WAIT_MAX_MS: u64 = 540_000;
/// Either wait in a pool of the stand-in. It is no longer than a fault may hold up a healthy pool.
pub const STAND_IN_WAIT_MAX_MS: u64 = 6_000;
/// A step that has not come back by then has failed.
pub const STEP_WAIT_MAX_MS: u64 = 24_000;
/// A first step that has not come back so long after its request is refused, whatever the time went to.
pub const FIRST_STEP_MAX_MS: u64 = 29_000;

const _: () = {
    assert!(VERDICT_MS < DUE_MS && DUE_MS < BURST_MS && BURST_MS < WAIT_MAX_MS);
    assert!(WAIT_MAX_MS < HEAD_WAIT_MAX_MS && 2 * HEAD_WAIT_MAX_MS < SILENCE_MAX_MS);
    assert!(STEP_WAIT_MAX_MS < FIRST_STEP_MAX_MS && OWN_WAIT_MAX_MS < FIRST_STEP_MAX_MS);
    assert!(FIRST_STEP_MAX_MS < SILENCE_MAX_MS);
};
