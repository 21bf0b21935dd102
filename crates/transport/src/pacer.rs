//! Sends a node's work over all its links by one [`Schedule`].
//!
//! Invariant: all that the node's links send counts against the speed, but only what is sent here waits for it.
//! A late answer to a ping or to an auditor would look like a fault.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, timeout_at},
};

use crate::{
    Link, LinkError,
    frame::{Frame, Kind, PIECE_OVERHEAD_BYTES, piece_bytes},
    schedule::{Flow, Next, Priority, Schedule},
};

/// Holds a node's upload to a speed. Until it is given one, it holds nothing back.
pub struct Pacer {
    state: Mutex<State>,
    filled: Notify,
    started: Instant,
    queue_bytes: usize,
}

struct State {
    schedule: Schedule<Message>,
    /// The [bytes](crate::Traffic::unpaced_bytes) that went past the schedule, as far as that knows.
    unpaced_bytes: u64,
}

#[derive(Clone)]
struct Message {
    link: Link,
    body: Bytes,
    line_bytes: usize,
}

impl Pacer {
    /// One that refuses messages while `queue_bytes` wait. It needs [`Self::run`].
    pub fn new(queue_bytes: usize) -> Arc<Self> {
        let state = Mutex::new(State { schedule: Schedule::new(), unpaced_bytes: 0 });
        Arc::new(Self { state, filled: Notify::new(), started: Instant::now(), queue_bytes })
    }

    /// Packets' headers count. It may be infinite.
    pub fn set_speed(&self, bytes_per_s: f64) {
        self.state.lock().schedule.bytes_per_s = bytes_per_s;
    }

    /// As [`Link::send`], once it is this message's turn. If the link has closed by then, it is lost.
    pub fn send(
        &self,
        link: &Link,
        body: Bytes,
        flow: Flow,
        priority: Priority,
    ) -> Result<(), LinkError> {
        self.queue(link, body, priority, |schedule, message, bytes| {
            schedule.push(message, bytes, flow, priority);
        })
    }

    /// The same for an urgent message of `flow` and of `others` too. None of them may be [held back](Self::holds_back).
    pub fn send_shared(
        &self,
        link: &Link,
        body: Bytes,
        (flow, others): (Flow, Vec<Flow>),
    ) -> Result<(), LinkError> {
        self.queue(link, body, Priority::Urgent, |schedule, message, bytes| {
            schedule.push_shared(message, bytes, flow, others);
        })
    }

    /// Whether an urgent message of `flow` would have to wait behind another of its own.
    pub fn holds_back(&self, flow: Flow) -> bool {
        self.state.lock().schedule.holds_back(flow)
    }

    fn queue(
        &self,
        link: &Link,
        body: Bytes,
        priority: Priority,
        push: impl FnOnce(&mut Schedule<Message>, Message, usize),
    ) -> Result<(), LinkError> {
        let State { schedule, unpaced_bytes } = &mut *self.state.lock();
        match schedule.waiting_bytes() {
            0 if schedule.bytes_per_s.is_infinite() => return link.send(body),
            _ if link.is_closed() => return Err(LinkError::Closed),
            bytes if bytes >= self.queue_bytes => return Err(LinkError::Full),
            _ => {}
        }
        let before = std::mem::replace(unpaced_bytes, link.traffic().unpaced_bytes);
        schedule.handle_unpaced(self.started.elapsed(), (*unpaced_bytes - before) as usize);
        let mut line_bytes =
            link.path().weigh(&Frame { kind: Kind::Message, call: 0, body: body.clone() });
        if priority != Priority::Urgent {
            let added_bytes = line_bytes / piece_bytes(schedule.bytes_per_s) * PIECE_OVERHEAD_BYTES;
            link.path().wire.iter().for_each(|wire| wire.note_pieces(added_bytes));
            line_bytes += added_bytes;
        }
        push(schedule, Message { link: link.clone(), body, line_bytes }, line_bytes);
        // A token is mostly due at once. Posted here, it leaves with the rest of its batch and wakes no task.
        if self.send_due(schedule).is_some() {
            self.filled.notify_one();
        }
        Ok(())
    }

    /// Drops what waits of `flow`.
    pub fn forget(&self, flow: Flow) {
        self.state.lock().schedule.forget(flow);
    }

    /// Lets messages out as they fall due. Never ends.
    pub async fn run(self: Arc<Self>) {
        loop {
            let next = self.send_due(&mut self.state.lock().schedule);
            match next {
                Some(due) => _ = timeout_at(due, self.filled.notified()).await,
                None => self.filled.notified().await,
            }
        }
    }

    /// Says when more will be due. It posts under the lock, so that no message can overtake.
    fn send_due(&self, schedule: &mut Schedule<Message>) -> Option<Instant> {
        loop {
            match schedule.poll(self.started.elapsed()) {
                Next::Send(message, part) => message.post(part),
                Next::WaitUntil(due) => return Some(self.started + due),
                Next::Idle => return None,
            }
        }
    }
}

impl Message {
    /// Hands the link as much of the body as `part` is of its bytes on the line.
    fn post(&self, part: Range<usize>) {
        let kind = match (part.start == 0, part.end == self.line_bytes) {
            (true, true) => Kind::Message,
            (_, false) => Kind::Piece,
            (false, true) => Kind::LastPiece,
        };
        let offset = |at: usize| at * self.body.len() / self.line_bytes;
        let body = self.body.slice(offset(part.start)..offset(part.end));
        // The peer would join the pieces around a missing one.
        if self.link.post_paced(Frame { kind, call: 0, body }, part.len()).is_err() {
            self.link.close();
        }
    }
}
