//! What a gateway that is asked to stop needs of its dispatcher.

use super::Dispatcher;

impl Dispatcher {
    /// Has every session end with [`Stopping`](crate::SessionError::Stopping), at its next event.
    pub fn stop_sessions(&mut self) {
        self.is_stopping = true;
    }

    /// Whether every attempt has ended and settled, and no audit is left that could be made.
    pub fn is_drained(&self) -> bool {
        self.out.is_empty()
            && self.finished_below() == self.attempts.serials().end
            && (self.audit_backlog() == 0 || !self.has_auditor)
            && self.next_batch_ms().is_none()
    }
}
