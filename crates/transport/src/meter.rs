//! Counts what a QUIC connection really takes of the line.
//!
//! Frames are weighed as if they went over TCP. QUIC also acknowledges and repeats packets, and the relay wraps
//! each once more. Whatever that adds is counted as unpaced traffic, which a [`Pacer`](crate::Pacer) pays back.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use iroh::endpoint::ConnectionStats;
use parking_lot::Mutex;

use crate::{
    Traffic,
    frame::{Frame, with_headers},
};

/// A reading takes the connection's lock, so not every frame has one.
const READ_EVERY: Duration = Duration::from_millis(20);
/// UDP over IPv4.
const DIRECT_HEADER_BYTES: u64 = 28;
/// The relay's own head, with the peer's key; a WebSocket's; a TLS record's; and TCP over IPv4.
const RELAYED_HEADER_BYTES: u64 = 34 + 8 + 22 + 52;

/// What a connection says of itself.
pub(crate) struct Reading {
    pub stats: ConnectionStats,
    pub is_relayed: bool,
}

/// One for each connection.
pub(crate) struct Meter {
    read: Box<dyn Fn() -> Reading + Send + Sync>,
    traffic: Arc<Mutex<Traffic>>,
    count: Mutex<Count>,
}

#[derive(Default)]
struct Count {
    read_at: Option<Instant>,
    datagrams: u64,
    header_bytes: u64,
    /// All that the node has been charged for this connection.
    charged_bytes: u64,
}

impl Meter {
    pub fn new(
        traffic: Arc<Mutex<Traffic>>,
        read: impl Fn() -> Reading + Send + Sync + 'static,
    ) -> Arc<Self> {
        Arc::new(Self { read: Box::new(read), traffic, count: Mutex::default() })
    }

    /// These are about to be written, and have been weighed already.
    pub fn note_frames(&self, frames: &[Frame]) {
        self.charge_excess();
        let weighed: usize = frames.iter().map(|it| with_headers(it.size_bytes())).sum();
        self.count.lock().charged_bytes += weighed as u64;
    }

    /// Charges the node with what has been sent beyond the frames' weights.
    pub fn charge_excess(&self) {
        let count = &mut *self.count.lock();
        if count.read_at.is_some_and(|it| it.elapsed() < READ_EVERY) {
            return;
        }
        let Reading { stats: ConnectionStats { udp_tx: sent, .. }, is_relayed } = (self.read)();
        let header_bytes = if is_relayed { RELAYED_HEADER_BYTES } else { DIRECT_HEADER_BYTES };
        count.header_bytes += header_bytes * sent.datagrams.saturating_sub(count.datagrams);
        (count.read_at, count.datagrams) = (Some(Instant::now()), sent.datagrams);
        let excess = (sent.bytes + count.header_bytes).saturating_sub(count.charged_bytes);
        count.charged_bytes += excess;
        self.traffic.lock().unpaced_bytes += excess;
    }
}
