//! A seam for tests of distance, slow uplinks and partition. In production there is no wire.
//!
//! Invariant: a wire holds frames back and never drops or reorders them, just as TCP does for a
//! connection that outlives a partition. The end of a link is held back like a frame.

use std::{sync::Arc, time::Duration};

use hearthmesh_protocol::PublicKey;
use tokio::time::{Instant, sleep, sleep_until};

use crate::{
    Uplink,
    frame::{Frame, with_headers},
};

/// How often held traffic asks whether the cut has healed.
const RECHECK: Duration = Duration::from_millis(20);

/// Which way traffic moves, as this node sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// From the peer to this node.
    Inbound,
    /// From this node to the peer.
    Outbound,
}

/// What lies between one node and all the others. Asked for every frame, so answers may change.
pub trait Wire: Send + Sync + 'static {
    /// Added once to all that the node sends to `peer`, and once to all that it receives from there.
    fn delay(&self, peer: &PublicKey) -> Duration;

    /// Whether traffic with `peer` now gets through in `direction`.
    fn passes(&self, peer: &PublicKey, direction: Direction) -> bool;

    /// The bytes that `frame` takes on the line. Asked once for each frame that the node sends,
    /// and for a message in pieces as a whole.
    fn weigh(&self, _peer: &PublicKey, frame: &Frame) -> usize {
        frame.size_bytes()
    }

    /// A message that was weighed leaves in pieces, which adds so many bytes.
    fn note_pieces(&self, _added_bytes: usize) {}

    /// What all the node's links share, if its upload is limited.
    fn uplink(&self) -> Option<&Uplink> {
        None
    }

    /// How many times its real size a tensor weighs on volunteers' lines.
    fn padding(&self) -> f64 {
        1.0
    }
}

/// What a wire does to a frame that is sent.
#[derive(Clone, Copy)]
pub(crate) struct Hold {
    /// When its delay is over.
    pub due: Instant,
    /// What it then takes of the uplink; zero if that has no limit.
    pub uplink_bytes: usize,
}

/// The wire, if any, as it applies to one peer.
#[derive(Clone)]
pub(crate) struct Path {
    pub wire: Option<Arc<dyn Wire>>,
    pub peer: PublicKey,
}

impl Path {
    pub fn delay(&self) -> Duration {
        self.wire.as_ref().map_or(Duration::ZERO, |wire| wire.delay(&self.peer))
    }

    /// When a frame that sets out now comes off the wire; `None` if at once.
    pub fn due(&self) -> Option<Instant> {
        Some(self.delay()).filter(|delay| !delay.is_zero()).map(|delay| Instant::now() + delay)
    }

    /// The bytes that `frame` takes on the line. Ask once for each.
    pub fn weigh(&self, frame: &Frame) -> usize {
        match &self.wire {
            Some(wire) => wire.weigh(&self.peer, frame),
            None => with_headers(frame.size_bytes()),
        }
    }

    /// For a frame of so many `bytes` on the line that is sent now; `None` if it may leave at once.
    pub fn hold(&self, bytes: usize) -> Option<Hold> {
        let wire = self.wire.as_ref()?;
        let delay = wire.delay(&self.peer);
        let uplink_bytes = wire.uplink().map_or(0, |_| bytes);
        (uplink_bytes > 0 || !delay.is_zero())
            .then(|| Hold { due: Instant::now() + delay, uplink_bytes })
    }

    /// Waits until the uplink has taken frames that are due. `uploaded` is when it had taken the link's last.
    pub async fn upload(&self, hold: Option<Hold>, uploaded: &mut Option<Instant>) {
        if let Some((hold, uplink)) = hold.zip(self.wire.as_ref().and_then(|wire| wire.uplink())) {
            let ready = uploaded.map_or(hold.due, |uploaded| uploaded.max(hold.due));
            *uploaded = Some(Box::pin(uplink.carry(hold.uplink_bytes, ready)).await);
        }
    }

    pub fn passes(&self, direction: Direction) -> bool {
        self.wire.as_ref().is_none_or(|wire| wire.passes(&self.peer, direction))
    }

    /// Waits until `due`, and then for as long as `direction` is cut.
    pub async fn carry(&self, due: Option<Instant>, direction: Direction) {
        if let Some(due) = due.filter(|due| *due > Instant::now()) {
            sleep_until(due).await;
        }
        while !self.passes(direction) {
            sleep(RECHECK).await;
        }
    }

    /// Waits as long as the two round trips of a handshake would take.
    pub async fn carry_handshake(&self) {
        for direction in [Direction::Outbound, Direction::Inbound].repeat(2) {
            self.carry(self.due(), direction).await;
        }
    }
}
