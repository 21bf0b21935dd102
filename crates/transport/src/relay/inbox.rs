//! What waits at the relay for one volunteer.
//!
//! Invariants:
//! - Its senders get equal shares of the volunteer's line (deficit round robin).
//! - It holds [`BYTES_MAX`] at most, and makes room at the cost of whoever has the most in it.

use std::collections::VecDeque;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Notify;

/// More than QUIC lets one link have under way.
const BYTES_MAX: usize = 2 << 20;
const QUANTUM_BYTES: isize = 16 << 10;
/// What a packet counts for at least: a small one costs its receiver nearly as much as a full one.
const PACKET_BYTES_MIN: usize = 512;

#[derive(Default)]
pub(super) struct Inbox {
    /// Those that have frames or debts, in the order of their turns.
    senders: Mutex<VecDeque<Sender>>,
    filled: Notify,
}

/// With the number of packets in it.
type Frame = (Bytes, usize);

struct Sender {
    /// Its invitation's, since keys cost nothing.
    serial: u64,
    frames: VecDeque<Frame>,
    bytes: usize,
    credit_bytes: isize,
}

impl Inbox {
    pub fn push(&self, serial: u64, frame: Frame) {
        let mut senders = self.senders.lock();
        let at = senders.iter().position(|it| it.serial == serial).unwrap_or_else(|| {
            let frames = VecDeque::new();
            senders.push_back(Sender { serial, frames, bytes: 0, credit_bytes: QUANTUM_BYTES });
            senders.len() - 1
        });
        senders[at].bytes += cost(&frame);
        senders[at].frames.push_back(frame);
        while senders.iter().map(|it| it.bytes).sum::<usize>() > BYTES_MAX {
            senders.iter_mut().max_by_key(|it| it.bytes).and_then(Sender::pop);
        }
        self.filled.notify_one();
    }

    pub async fn next(&self) -> Frame {
        loop {
            if let Some(frame) = self.pop() {
                return frame;
            }
            self.filled.notified().await;
        }
    }

    fn pop(&self) -> Option<Frame> {
        let mut senders = self.senders.lock();
        loop {
            let first = senders.front_mut()?;
            if first.credit_bytes <= 0 {
                first.credit_bytes += QUANTUM_BYTES;
                senders.rotate_left(1);
            } else if let Some(frame) = first.pop() {
                first.credit_bytes -= cost(&frame) as isize;
                return Some(frame);
            } else {
                senders.pop_front();
            }
        }
    }
}

impl Sender {
    fn pop(&mut self) -> Option<Frame> {
        self.frames.pop_front().inspect(|frame| self.bytes -= cost(frame))
    }
}

fn cost((bytes, packets): &Frame) -> usize {
    bytes.len().max(packets * PACKET_BYTES_MIN)
}
