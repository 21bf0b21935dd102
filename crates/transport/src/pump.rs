//! The one task that each link has: reads frames for the handler, and writes those that had to
//! queue. An idle link holds no buffer and no timer here.
//!
//! Invariant: the task lets others run after a hundred or so frames, and after each of a stranger's,
//! however many have come. One read can hold thousands, a lobby holds thousands of strangers, and a
//! node may serve all its links on one thread.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use bytes::Bytes;
use tokio::{
    task::{coop::consume_budget, yield_now},
    time::{Instant, sleep, sleep_until},
};

use crate::{
    Closed, Direction, Handler, Link, PeerMisbehaved,
    frame::{Deframer, Frame},
};

/// A frame must arrive within this time, plus what its bytes so far would take at the rate below.
const FRAME_GRACE: Duration = Duration::from_secs(10);
/// Half a megabit a second: slower than any line that could serve a stage.
const SLOWEST_BYTES_PER_MS: u64 = 64;
/// How long a closed link's queue may take to drain.
const LINGER: Duration = Duration::from_secs(1);
/// Frames that a wire holds back before reading stops and the peer feels it.
const HELD_FRAMES: usize = 1024;

/// The receiving half of a carrier.
pub(crate) trait Source: Send {
    /// Waits for bytes and appends them, decrypted, to `to`. Safe to cancel.
    fn read(&mut self, to: &mut Vec<Bytes>) -> impl Future<Output = Result<(), Closed>> + Send;
}

/// The sending half of a carrier.
pub(crate) trait Sink: Send {
    /// Writes out `frame`, if any, after whatever a sender's own write left behind.
    fn write(&mut self, frame: Option<Frame>) -> impl Future<Output = Result<(), Closed>> + Send;

    /// Lets what was written reach the peer before the connection is dropped.
    fn finish(&mut self) -> impl Future<Output = ()> + Send;
}

/// Serves `link` until it ends.
pub(crate) async fn run(
    link: &Link,
    mut source: impl Source,
    mut sink: impl Sink,
    handler: Arc<dyn Handler>,
) {
    let lingered = async {
        let why = link.closed().await;
        if why == Closed::Locally {
            Box::pin(sleep(LINGER + link.path().delay())).await;
        }
        why
    };
    let why = tokio::select! {
        biased;
        why = write_out(link, &mut sink) => why,
        why = lingered => why,
        why = read_in(link, &mut source, &*handler) => why,
    };
    link.close_for(why);
    link.discard_queued();
    if let Closed::Misbehaved(how) = why {
        tracing::debug!(peer = ?link.peer(), "closed a link: {how}");
    }
    handler.on_close(link);
    // Across a cut, the peer must not even learn that the link is gone.
    link.path().carry(None, Direction::Outbound).await;
}

async fn write_out(link: &Link, sink: &mut impl Sink) -> Closed {
    loop {
        link.outbox_filled().await;
        // Read before draining: nothing can be queued after the close.
        let closing = link.is_closed();
        if let Err(why) = Box::pin(drain(link, sink)).await {
            return why;
        }
        if closing {
            Box::pin(sink.finish()).await;
            return Closed::Locally;
        }
    }
}

async fn drain(link: &Link, sink: &mut impl Sink) -> Result<(), Closed> {
    sink.write(None).await?;
    while let Some((frame, due)) = link.next_queued() {
        link.path().carry(due, Direction::Outbound).await;
        sink.write(Some(frame)).await?;
    }
    Ok(())
}

async fn read_in(link: &Link, source: &mut impl Source, handler: &dyn Handler) -> Closed {
    let path = link.path();
    let mut inbox = Inbox::default();
    let mut pieces = Vec::new();
    loop {
        while let Some((arrival, _)) =
            inbox.held.pop_front_if(|(_, due)| path.has_carried(*due, Direction::Inbound))
        {
            match arrival {
                Ok(frame) => deliver(link, frame, handler),
                Err(why) => return why,
            }
        }
        let next_due = inbox.held.front().map(|(_, due)| *due);
        let reading = !inbox.ended && inbox.held.len() < HELD_FRAMES;
        let deadline = inbox.deadline().filter(|_| reading);
        let read = tokio::select! {
            biased;
            read = source.read(&mut pieces), if reading => read,
            () = path.carry(next_due.flatten(), Direction::Inbound), if next_due.is_some() => continue,
            () = stall(deadline) => Err(PeerMisbehaved::StalledFrame.into()),
        };
        let cut = inbox.cut(&mut pieces, link, handler).await;
        if let Err(why) = cut.map_err(Closed::from).and(read) {
            inbox.ended = true;
            inbox.held.push_back((Err(why), path.due()));
        }
    }
}

async fn stall(deadline: Option<Instant>) {
    match deadline {
        Some(deadline) => sleep_until(deadline).await,
        None => std::future::pending().await,
    }
}

fn deliver(link: &Link, frame: Frame, handler: &dyn Handler) {
    if !link.is_closed()
        && let Some((body, reply)) = link.receive(frame)
    {
        handler.on_message(link, body, reply);
    }
}

#[derive(Default)]
struct Inbox {
    deframer: Deframer,
    frame_began: Option<Instant>,
    /// Frames, and last of all the link's end, that are still on the wire.
    held: VecDeque<(Result<Frame, Closed>, Option<Instant>)>,
    ended: bool,
}

impl Inbox {
    /// Delivers each frame as it is cut, so that a limit raised by one applies to the next.
    async fn cut(
        &mut self,
        pieces: &mut Vec<Bytes>,
        link: &Link,
        handler: &dyn Handler,
    ) -> Result<(), PeerMisbehaved> {
        for mut piece in pieces.drain(..) {
            while let Some(frame) = self.deframer.next(&mut piece, link.frame_limit_bytes())? {
                self.frame_began = None;
                let due = link.path().due();
                if self.held.is_empty() && due.is_none() && link.path().passes(Direction::Inbound) {
                    deliver(link, frame, handler);
                } else {
                    self.held.push_back((Ok(frame), due));
                }
                if link.is_stranger() { yield_now().await } else { consume_budget().await }
            }
        }
        if self.deframer.unfinished_bytes() > 0 {
            self.frame_began.get_or_insert_with(Instant::now);
        }
        Ok(())
    }

    fn deadline(&self) -> Option<Instant> {
        let earned_ms = self.deframer.unfinished_bytes() as u64 / SLOWEST_BYTES_PER_MS;
        Some(self.frame_began? + FRAME_GRACE + Duration::from_millis(earned_ms))
    }
}
