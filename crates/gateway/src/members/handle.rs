//! The way to the dispatcher for the parts that need no more of the gateway's state.

use std::{sync::Arc, time::Duration};

use hearthmesh_dispatch::Dispatcher;
use hearthmesh_host::Keyring;
use hearthmesh_protocol::Roster;
use parking_lot::MappedMutexGuard;
use tokio::{sync::Notify, time::Instant};

use super::presence::Presences;
use crate::shard::flights::Flights;

/// The dispatcher, and the volunteers that it deals work to.
pub(crate) struct Crew {
    pub(crate) dispatcher: Dispatcher,
    pub(crate) presences: Presences,
    pub(crate) flights: Arc<Flights>,
    /// Not after a start, nor once it has taken a peer's: changes would leave what is false in those.
    pub(crate) has_ledgers_roster: bool,
}

/// Whoever keeps the [`Crew`], and acts on what its dispatcher orders.
pub(crate) trait Owner: Send + Sync {
    /// See [`Members::lock`].
    fn lock(&self) -> MappedMutexGuard<'_, Crew>;

    /// See [`Members::decide`]. It calls `change` once.
    fn decide(self: Arc<Self>, change: &mut dyn FnMut(&mut Crew, u64));
}

/// A handle on the [`Crew`].
#[derive(Clone)]
pub(crate) struct Members {
    pub(crate) owner: Arc<dyn Owner>,
    pub(crate) keyring: Arc<Keyring>,
    /// Some volunteer may have room, or may have come back.
    pub(crate) room: Arc<Notify>,
    /// When the dispatcher's time began.
    pub(crate) started: Instant,
}

impl Members {
    /// For reading, and for changes from which no work can follow.
    pub(crate) fn lock(&self) -> MappedMutexGuard<'_, Crew> {
        self.owner.lock()
    }

    /// Makes a change at the present time, and starts whatever work follows from that.
    pub(crate) fn decide<T>(&self, change: impl FnOnce(&mut Crew, u64) -> T) -> T {
        let (mut change, mut result) = (Some(change), None);
        let mut once = |crew: &mut Crew, now_ms| result = change.take().map(|it| it(crew, now_ms));
        self.owner.clone().decide(&mut once);
        result.expect("the owner makes the change once")
    }

    pub(crate) fn roster(&self) -> Arc<Roster> {
        self.lock().dispatcher.roster().clone()
    }

    pub(crate) fn has_lease(&self) -> bool {
        self.lock().dispatcher.has_lease(self.now_ms())
    }

    pub(crate) fn now_ms(&self) -> u64 {
        self.started.elapsed().as_millis() as u64
    }

    pub(crate) fn instant(&self, at_ms: u64) -> Instant {
        self.started + Duration::from_millis(at_ms)
    }
}
