//! One open connection to one peer.
//!
//! Invariants:
//! - Frames leave in the order in which they were sent. A sender writes to the socket itself only
//!   while the link's task has nothing left to write.
//! - A full queue refuses a frame whole. It holds at most `queue_bytes` plus one frame, beside
//!   those being written. That of a stranger, or of a peer that is [confined](Link::confine), holds less.
//! - Every call ends: by its reply, its timeout or the close of the link.

use std::{
    collections::VecDeque,
    fmt, slice,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use hearthmesh_protocol::PublicKey;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::{
    sync::{Notify, SetOnce, oneshot},
    time::Instant,
};

use crate::{
    Closed, Direction, LinkError, PeerMisbehaved,
    carrier::Shortcut,
    frame::{Frame, Kind, acknowledgement_bytes},
    uplink::TURN_BYTES,
    wire::{Hold, Path},
};

/// What a queued frame costs beside its bytes, so that empty frames cannot pile up either.
const QUEUE_ENTRY_BYTES: usize = 64;
/// A stranger is sent nothing but the reply to its hello.
const STRANGER_QUEUE_BYTES: usize = 16 << 10;
/// A confined peer that keeps to the rules has one call out at a time.
const UNREAD_REPLIES_MAX: usize = 16;
/// Queued frames are written together up to this size, beyond which a system call is the lesser cost.
const TOGETHER_BYTES_MAX: usize = 64 << 10;

/// A handle to a link. Cheap to clone; dropping it does not close the link.
#[derive(Clone)]
pub struct Link(Arc<Shared>);

struct Shared {
    path: Path,
    version: u32,
    outbox: Mutex<Outbox>,
    outbox_filled: Notify,
    queue_bytes: usize,
    calls: Mutex<FxHashMap<u32, oneshot::Sender<Option<Bytes>>>>,
    next_call: AtomicU32,
    frame_limit_bytes: AtomicUsize,
    /// Until then the peer is a stranger.
    accepted: SetOnce<()>,
    used: AtomicBool,
    pieces: AtomicUsize,
    closed: SetOnce<Closed>,
    traffic: Arc<Mutex<Traffic>>,
}

#[derive(Default)]
struct Outbox {
    shortcut: Option<Shortcut>,
    /// Each with how a [`Wire`](crate::Wire) holds it back.
    frames: VecDeque<(Frame, Option<Hold>)>,
    bytes: usize,
    /// Those of the frames that answer a call.
    replies: usize,
    confined_to_bytes: Option<usize>,
    task_is_writing: bool,
    corks: usize,
}

impl Outbox {
    fn note_taken(&mut self, frame: &Frame) {
        self.bytes -= frame.size_bytes() + QUEUE_ENTRY_BYTES;
        self.replies -= usize::from(frame.kind.answers());
    }
}

/// Holds back what is sent on a [`Link`], until it is dropped.
pub struct Cork(Link);

impl Drop for Cork {
    fn drop(&mut self) {
        let mut outbox = self.0.0.outbox.lock();
        outbox.corks -= 1;
        if !outbox.frames.is_empty() && !self.0.write_queued_now(&mut outbox) {
            self.0.start_writing(&mut outbox);
        }
    }
}

/// What an endpoint's links have carried, frame heads included, encryption aside.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traffic {
    /// Bytes handed to links.
    pub sent_bytes: u64,
    /// What the line has carried that no [`Pacer`](crate::Pacer) sent, headers and acknowledgements included.
    pub unpaced_bytes: u64,
    /// Bytes received in whole frames.
    pub received_bytes: u64,
}

impl Link {
    /// The key that the peer proved to hold.
    pub fn peer(&self) -> PublicKey {
        self.0.path.peer
    }

    /// The highest version that both ends know. All that crosses the link must be in that one.
    pub fn version(&self) -> u32 {
        self.0.version
    }

    /// Sends a message, without waiting.
    pub fn send(&self, body: Bytes) -> Result<(), LinkError> {
        self.post(Frame { kind: Kind::Message, call: 0, body })
    }

    /// All that is sent while the result lives is written together, and so wakes the peer once.
    pub fn cork(self) -> Cork {
        self.0.outbox.lock().corks += 1;
        Cork(self)
    }

    /// As [`Self::send`], but it is written together with what other tasks send that are ready to run now.
    pub fn send_in_company(&self, body: Bytes) -> Result<(), LinkError> {
        let (cork, sent) = (self.clone().cork(), self.send(body));
        tokio::spawn(async move { drop(cork) });
        sent
    }

    /// Sends a message and waits for its reply. The call goes out when the future is first polled.
    pub async fn call(&self, body: Bytes, timeout: Duration) -> Result<Bytes, LinkError> {
        let (call, (sender, reply)) = (self.0.next_call.fetch_add(1, Relaxed), oneshot::channel());
        self.0.calls.lock().insert(call, sender);
        // However its caller stops waiting, the call is forgotten.
        scopeguard::defer!(drop(self.0.calls.lock().remove(&call)));
        self.post(Frame { kind: Kind::Call, call, body })?;
        let reply = tokio::time::timeout(timeout, reply).await.map_err(|_| LinkError::TimedOut)?;
        reply.map_err(|_| LinkError::Closed)?.ok_or(LinkError::Declined)
    }

    /// Turns a stranger into a member, which may stay and may send frames up to the new limit.
    pub fn accept(&self, frame_limit_bytes: usize) {
        self.0.frame_limit_bytes.store(frame_limit_bytes, Relaxed);
        _ = self.0.accepted.set(());
    }

    /// Whether it has yet to be accepted.
    pub fn is_stranger(&self) -> bool {
        !self.0.accepted.initialized()
    }

    /// For a member that is not trusted. At most `queue_bytes` wait for it, and the link is closed if it
    /// goes on calling without reading the replies.
    pub fn confine(&self, queue_bytes: usize) {
        self.0.outbox.lock().confined_to_bytes = Some(queue_bytes);
    }

    /// Ends the link. What was already sent gets a moment to go out; nothing more is received.
    pub fn close(&self) {
        self.close_for(Closed::Locally);
    }

    /// Grows while a frame arrives that is too long for one read.
    pub fn pieces_received(&self) -> usize {
        self.0.pieces.load(Relaxed)
    }

    /// Whether the link has ended.
    pub fn is_closed(&self) -> bool {
        self.0.closed.initialized()
    }

    /// Waits until the link has ended, and says why.
    pub async fn closed(&self) -> Closed {
        *self.0.closed.wait().await
    }

    fn post(&self, frame: Frame) -> Result<(), LinkError> {
        self.enqueue(frame, None)
    }

    /// A pacer knows how many `paced_bytes` its frame takes on the line.
    fn enqueue(&self, frame: Frame, paced_bytes: Option<usize>) -> Result<(), LinkError> {
        let shared = &*self.0;
        let mut outbox = shared.outbox.lock();
        if self.is_closed() {
            return Err(LinkError::Closed);
        }
        let confined = outbox.confined_to_bytes;
        if confined.is_some() && frame.kind.answers() && outbox.replies >= UNREAD_REPLIES_MAX {
            drop(outbox);
            self.close_for(PeerMisbehaved::UnreadReplies.into());
            return Err(LinkError::Closed);
        }
        let own_bytes = if self.is_stranger() { Some(STRANGER_QUEUE_BYTES) } else { confined };
        let limit_bytes = own_bytes.unwrap_or(usize::MAX).min(shared.queue_bytes);
        if outbox.bytes >= limit_bytes || u32::try_from(frame.body.len()).is_err() {
            return Err(LinkError::Full);
        }
        let line_bytes = paced_bytes.unwrap_or_else(|| shared.path.weigh(&frame));
        let hold = shared.path.hold(line_bytes);
        let may_leave_now = hold.is_none() && shared.path.passes(Direction::Outbound);
        shared.used.store(true, Relaxed);
        let mut traffic = shared.traffic.lock();
        traffic.sent_bytes += frame.size_bytes() as u64;
        traffic.unpaced_bytes += paced_bytes.map_or(line_bytes as u64, |_| 0);
        drop(traffic);
        let is_corked = outbox.corks > 0;
        match &outbox.shortcut {
            Some(write_now) if may_leave_now && !is_corked && !outbox.task_is_writing => {
                if write_now(slice::from_ref(&frame)) {
                    return Ok(());
                }
            }
            _ => {
                outbox.bytes += frame.size_bytes() + QUEUE_ENTRY_BYTES;
                outbox.replies += usize::from(frame.kind.answers());
                outbox.frames.push_back((frame, hold));
            }
        }
        if !is_corked {
            self.start_writing(&mut outbox);
        }
        Ok(())
    }

    /// Writes what a cork has held back, if that needs no wait. False if anything is left for the link's task.
    fn write_queued_now(&self, outbox: &mut Outbox) -> bool {
        let Some(write_now) = &outbox.shortcut else { return false };
        let has_to_wait = outbox.task_is_writing
            || outbox.frames.iter().any(|(_, hold)| hold.is_some())
            || !self.0.path.passes(Direction::Outbound);
        if has_to_wait || outbox.bytes > TOGETHER_BYTES_MAX {
            return false;
        }
        (outbox.bytes, outbox.replies) = (0, 0);
        write_now(&Vec::from_iter(outbox.frames.drain(..).map(|(frame, _)| frame)))
    }

    fn start_writing(&self, outbox: &mut Outbox) {
        if !std::mem::replace(&mut outbox.task_is_writing, true) {
            self.0.outbox_filled.notify_one();
        }
    }
}

/// The side of a link that its task and its endpoint see.
impl Link {
    pub(crate) fn new(
        path: Path,
        version: u32,
        shortcut: Option<Shortcut>,
        frame_limit_bytes: usize,
        queue_bytes: usize,
        traffic: Arc<Mutex<Traffic>>,
    ) -> Self {
        Self(Arc::new(Shared {
            path,
            version,
            outbox: Mutex::new(Outbox { shortcut, ..Outbox::default() }),
            outbox_filled: Notify::new(),
            queue_bytes,
            calls: Mutex::default(),
            next_call: AtomicU32::new(0),
            frame_limit_bytes: AtomicUsize::new(frame_limit_bytes),
            accepted: SetOnce::new(),
            used: AtomicBool::new(true),
            pieces: AtomicUsize::new(0),
            closed: SetOnce::new(),
            traffic,
        }))
    }

    pub(crate) fn path(&self) -> &Path {
        &self.0.path
    }

    pub(crate) fn post_paced(&self, frame: Frame, line_bytes: usize) -> Result<(), LinkError> {
        self.enqueue(frame, Some(line_bytes))
    }

    /// That of all its endpoint's links.
    pub(crate) fn traffic(&self) -> Traffic {
        *self.0.traffic.lock()
    }

    /// The largest frame that the peer may send.
    pub fn frame_limit_bytes(&self) -> usize {
        self.0.frame_limit_bytes.load(Relaxed)
    }

    pub(crate) async fn accepted(&self) {
        self.0.accepted.wait().await;
    }

    /// Closes a stranger's link, unless it has just been accepted.
    pub(crate) fn expel(&self) {
        if self.is_stranger() {
            self.close_for(PeerMisbehaved::NoHello.into());
        }
    }

    /// Whether anything was sent or received since this was last asked.
    pub(crate) fn take_used(&self) -> bool {
        self.0.used.swap(false, Relaxed)
    }

    pub(crate) fn note_piece(&self) {
        self.0.pieces.fetch_add(1, Relaxed);
    }

    /// Settles a call, or returns what the handler should see.
    pub(crate) fn receive(&self, frame: Frame) -> Option<(Bytes, Option<Reply>)> {
        self.0.used.store(true, Relaxed);
        let mut traffic = self.0.traffic.lock();
        traffic.received_bytes += frame.size_bytes() as u64;
        // A test's wire carries frames alone.
        if self.0.path.wire.is_none() {
            traffic.unpaced_bytes += acknowledgement_bytes(frame.size_bytes()) as u64;
        }
        drop(traffic);
        let Frame { kind, call, body } = frame;
        match kind {
            _ if self.is_closed() => None,
            Kind::Message | Kind::Piece | Kind::LastPiece => Some((body, None)),
            Kind::Call => Some((body, Some(Reply { link: Some(self.clone()), call }))),
            Kind::Reply | Kind::Decline => {
                // A reply to no call is one that came too late.
                let caller = self.0.calls.lock().remove(&call)?;
                let _ = caller.send((kind == Kind::Reply).then_some(body));
                None
            }
        }
    }

    /// Waits until the task has something to write, or the link is closing.
    pub(crate) async fn outbox_filled(&self) {
        self.0.outbox_filled.notified().await;
    }

    /// The next frame for the task. With none left, senders may write for themselves again, so
    /// the task must have flushed before it asks.
    pub(crate) fn next_queued(&self) -> Option<(Frame, Option<Hold>)> {
        let mut outbox = self.0.outbox.lock();
        let next = outbox.frames.pop_front();
        match &next {
            Some((frame, _)) => outbox.note_taken(frame),
            None => outbox.task_is_writing = false,
        }
        next
    }

    /// `first`, and the queued frames behind it that may leave with it. Gives what they take of the uplink too.
    pub(crate) fn with_those_due(&self, first: Frame, hold: Option<Hold>) -> (Vec<Frame>, usize) {
        let weight = |hold: Option<Hold>| hold.map_or(0, |it| it.uplink_bytes);
        let (mut outbox, now) = (self.0.outbox.lock(), Instant::now());
        let (mut bytes, mut uplink_bytes) = (first.size_bytes(), weight(hold));
        let mut frames = vec![first];
        while let Some((frame, hold)) = outbox.frames.pop_front_if(|(frame, hold)| {
            hold.is_none_or(|it| it.due <= now)
                && bytes + frame.size_bytes() <= TOGETHER_BYTES_MAX
                && uplink_bytes + weight(*hold) <= TURN_BYTES
        }) {
            outbox.note_taken(&frame);
            bytes += frames.push_mut(frame).size_bytes();
            uplink_bytes += weight(hold);
        }
        (frames, uplink_bytes)
    }

    pub(crate) fn close_for(&self, why: Closed) {
        // Under the lock, so that nothing is queued after the close.
        let mut outbox = self.0.outbox.lock();
        if self.0.closed.set(why).is_ok() {
            // Handles may outlive the link; they must not keep its socket open.
            outbox.shortcut = None;
            self.0.calls.lock().clear();
            self.0.outbox_filled.notify_one();
        }
    }
}

/// Handles are equal if they are to the same connection, not merely to the same peer.
impl PartialEq for Link {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl Eq for Link {}

impl fmt::Debug for Link {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Link({:?})", self.peer())
    }
}

/// The way back to a caller. Dropping it declines the call, so that the caller need not wait.
#[derive(Debug)]
pub struct Reply {
    link: Option<Link>,
    call: u32,
}

impl Reply {
    /// Answers the call. If the link is closed or full, the caller learns that on its own side.
    pub fn send(mut self, body: Bytes) {
        self.finish(Kind::Reply, body);
    }

    /// Answers a caller that waits with no timeout. If there is no room, closing the link tells it so.
    pub fn send_or_close(mut self, body: Bytes) {
        self.finish(Kind::Reply, body).inspect(Link::close);
    }

    /// Gives the link, if that refused the frame.
    fn finish(&mut self, kind: Kind, body: Bytes) -> Option<Link> {
        self.link.take().filter(|link| link.post(Frame { kind, call: self.call, body }).is_err())
    }
}

impl Drop for Reply {
    fn drop(&mut self) {
        self.finish(Kind::Decline, Bytes::new());
    }
}
