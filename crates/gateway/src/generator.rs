//! What turns a session's outputs into an answer: a language model's sampler, or nothing at all.

use std::sync::Arc;

use async_trait::async_trait;
use futures::future::BoxFuture;
use hearthmesh_model::Tensor;

pub use super::trips::Trip;
use super::{answers::Entry, reference::Kept};

/// Guesses for a step of their own, which come while the session goes on.
pub type Further = BoxFuture<'static, Drafted>;

/// What comes of that.
pub struct Drafted {
    /// The answer and the guesses that they follow.
    pub(crate) after: Vec<u32>,
    /// Each with its probability.
    pub(crate) drafts: Vec<(u32, f32)>,
}

/// The user's side of a session. The gateway calls [`pick`](Self::pick) once for each token, and
/// says apart from that when tokens may be shown, since a volunteer in quarantine is checked first.
#[async_trait]
pub trait Generator: Send + Sync {
    /// Waits until the next token may be picked. False if it was [cancelled](Self::cancelled) first.
    async fn wait_to_pick(&mut self) -> bool {
        true
    }

    /// Picks a token from the last row of `output`, which is finite and covered by signed hops.
    /// Gives the row to send next, or none if that token ends the answer.
    async fn pick(&mut self, output: Tensor) -> Option<Tensor>;

    /// The first `count` tokens picked may go to the user. `entry` is the same until a restart, and
    /// holds the answer's receipt. Must not wait for the user.
    fn release(&mut self, count: usize, entry: Option<&Entry>);

    /// Forgets every token picked after the first `count`. None of those was released.
    fn rewind(&mut self, count: usize);

    /// Forgets every token, released or not, since its user has seen none. Another session follows.
    fn restart(&mut self) {}

    /// Returns once the user has hung up. May be dropped and called again.
    async fn cancelled(&self);

    /// Hears its prompt's tokens, before its first pick.
    fn begin(&mut self, _prompt: &[u32]) {}

    /// Hears all that the last stage has given so far, step by step, before each pick.
    fn hear_outputs(&mut self, _outputs: &[Tensor]) {}

    /// Whether it ever [guesses](Self::guess).
    fn may_guess(&self) -> bool {
        false
    }

    /// Rows that are likely to follow the last one that it gave, if they are worth sending on
    /// this `trip`. They have no bearing on what it picks.
    async fn guess(&mut self, _trip: Trip) -> Option<Tensor> {
        None
    }

    /// Begins on rows to follow so many guesses that were `sent`, while those are out on this `trip`.
    fn guess_further(&mut self, _trip: Trip, _sent: usize) -> Option<Further> {
        None
    }

    /// Those rows, if they still follow.
    fn take_further(&mut self, _drafted: Drafted) -> Option<Tensor> {
        None
    }

    /// The tokens that it has picked.
    fn tokens(&self) -> &[u32] {
        &[]
    }

    /// The tokens that were sent in place of its prompt and of those, if its session is a canary.
    fn made_up(&self) -> Option<&[u32]> {
        None
    }

    /// The reference's caches of the answer that it displaced, likewise.
    fn take_kept(&mut self) -> Option<Arc<Kept>> {
        None
    }
}
