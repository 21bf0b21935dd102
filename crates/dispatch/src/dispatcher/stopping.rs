//! What a gateway that is asked to stop needs of its dispatcher.

use super::Dispatcher;
use crate::audits::Kind;

impl Dispatcher {
    /// Has every session end with [`Stopping`](crate::SessionError::Stopping), at its next event.
    pub fn stop_sessions(&mut self) {
        self.is_stopping = true;
    }

    /// Whether every attempt has ended and settled, and every check that a user asked for has ended too.
    pub fn is_drained(&self) -> bool {
        self.out.is_empty()
            && self.finished_below() == self.attempts.serials().end
            && self.queue.serials(Kind::FullCheck).next().is_none()
    }
}
