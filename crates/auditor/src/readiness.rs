//! Whether the gateways know that an auditor has started.
//!
//! An operator stops the next auditor as soon as this one is ready. A gateway that had yet to hear of it would
//! have none for a moment, and make all its unsettled answers unverified.

use std::{collections::HashSet, time::Duration};

use hearthmesh_protocol::PublicKey;
use parking_lot::Mutex;
use tokio::time::Instant;

/// A gateway that has not been told by this time after the start is taken to be down.
const TOLD_WITHIN: Duration = Duration::from_secs(4);

pub(super) struct Announcement {
    started: Instant,
    told: Mutex<HashSet<PublicKey>>,
}

impl Announcement {
    pub(super) fn new() -> Self {
        Self { started: Instant::now(), told: Mutex::default() }
    }

    /// The answer to a ping tells this `gateway` that the auditor is ready.
    pub(super) fn note_told(&self, gateway: PublicKey) {
        self.told.lock().insert(gateway);
    }

    /// Whether all that are up of so many `gateways` have been told.
    pub(super) fn has_reached(&self, gateways: usize) -> bool {
        self.told.lock().len() >= gateways || self.started.elapsed() >= TOLD_WITHIN
    }
}
