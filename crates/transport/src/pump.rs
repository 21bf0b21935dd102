//! The one task that each link has: reads frames for the handler, and writes those that had to
//! queue. An idle link holds no buffer and no timer here.
//!
//! Invariant: the task lets others run after a hundred or so frames, after each of a stranger's, and
//! within a long one, however much has come. One read can hold thousands, thousands of strangers may be
//! waiting, and a node may serve all its links on one thread.

use std::{collections::VecDeque, io, pin::pin, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, stream};
use tokio::{
    task::{coop::consume_budget, yield_now},
    time::{Instant, sleep, timeout_at},
};

use crate::{
    Closed, Direction, Handler, Link, PeerMisbehaved,
    carrier::{Sink, Source},
    frame::{Deframer, Frame},
    wire::Hold,
};

/// A frame must arrive within this time, plus what its bytes so far would take at the rate below.
const FRAME_GRACE: Duration = Duration::from_secs(10);
/// Half a megabit a second: slower than any line that could serve a stage.
const SLOWEST_BYTES_PER_MS: u64 = 64;
/// How long a closed link's queue may take to drain.
const LINGER: Duration = Duration::from_secs(1);
/// Frames that a wire holds back before reading stops and the peer feels it.
const HELD_FRAMES: usize = 1024;
/// So much of one frame is read before other tasks run. Tokio would allow 16 MiB, which can take a tenth of a second.
const TURN_BYTES: usize = 512 << 10;

/// Serves `link` until it ends.
pub(crate) async fn run(
    link: &Link,
    source: &mut Source,
    sink: &mut dyn Sink,
    handler: Option<&dyn Handler>,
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
        written = write_out(link, sink) => written.map_or(Closed::Remotely, |()| Closed::Locally),
        why = lingered => why,
        why = read_in(link, source, handler) => why,
    };
    link.close_for(why);
    // Handles may outlive the link, and must not keep what could not be written.
    while link.next_queued().is_some() {}
    if let Closed::Misbehaved(how) = why {
        tracing::debug!(peer = ?link.peer(), "closed a link: {how}");
    }
    handler.inspect(|handler| handler.on_close(link));
    // Across a cut, the peer must not even learn that the link is gone.
    link.path().carry(None, Direction::Outbound).await;
}

async fn write_out(link: &Link, sink: &mut dyn Sink) -> io::Result<()> {
    let mut uploaded = None;
    loop {
        link.outbox_filled().await;
        // Read before draining: nothing can be queued after the close.
        let closing = link.is_closed();
        sink.write(&[]).await?;
        while let Some((frame, hold)) = link.next_queued() {
            link.path().carry(hold.map(|it| it.due), Direction::Outbound).await;
            let (frames, uplink_bytes) = link.with_those_due(frame, hold);
            link.path().upload(hold.map(|it| Hold { uplink_bytes, ..it }), &mut uploaded).await;
            sink.write(&frames).await?;
        }
        if closing {
            sink.finish().await;
            return Ok(());
        }
    }
}

/// With no wire each frame is delivered before the next is cut, so a limit that one raises applies
/// to the next.
async fn read_in(link: &Link, source: &mut Source, handler: Option<&dyn Handler>) -> Closed {
    let start = (source, Deframer::default(), Bytes::new());
    let mut arrivals = pin!(stream::unfold(start, |(source, mut deframer, mut uncut)| async {
        let arrival = next_frame(link, source, &mut deframer, &mut uncut).await;
        Some((arrival, (source, deframer, uncut)))
    }));
    // Frames, and last of all the link's end, that are still on the wire.
    let mut held = VecDeque::<(Result<Frame, Closed>, _)>::new();
    loop {
        let has_room = held.len() < HELD_FRAMES && held.back().is_none_or(|it| it.0.is_ok());
        let due = held.front().map(|it| it.1);
        tokio::select! {
            biased;
            () = link.path().carry(due.flatten(), Direction::Inbound), if due.is_some() => {}
            Some(arrival) = arrivals.next(), if has_room => {
                held.push_back((arrival, link.path().due()));
                continue;
            }
        }
        match held.pop_front().expect("one was due").0.map(|it| link.receive(it).zip(handler)) {
            Ok(Some(((body, reply), handler))) => handler.on_message(link, body, reply),
            Ok(None) => {}
            Err(why) => return why,
        }
        if link.is_stranger() { yield_now().await } else { consume_budget().await }
    }
}

async fn next_frame(
    link: &Link,
    source: &mut Source,
    deframer: &mut Deframer,
    uncut: &mut Bytes,
) -> Result<Frame, Closed> {
    let (mut began, mut turn_bytes) = (None, 0);
    loop {
        if let Some(frame) = deframer.next(uncut, link.frame_limit_bytes())? {
            return Ok(frame);
        }
        // Though empty, it would pin its buffer.
        *uncut = Bytes::new();
        if turn_bytes >= TURN_BYTES {
            turn_bytes = 0;
            yield_now().await;
        }
        let piece = match deframer.unfinished_bytes() as u64 {
            0 => source.next().await,
            bytes => {
                link.note_piece();
                let allowed = FRAME_GRACE + Duration::from_millis(bytes / SLOWEST_BYTES_PER_MS);
                let deadline = *began.get_or_insert_with(Instant::now) + allowed;
                timeout_at(deadline, source.next()).await.or(Err(PeerMisbehaved::StalledFrame))?
            }
        };
        *uncut = piece.ok_or(Closed::Remotely)??;
        turn_bytes += uncut.len();
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    };

    use hearthmesh_protocol::PublicKey;

    use super::*;
    use crate::{frame::Kind, wire::Path};

    /// Bug 2880. Its sender is so quick that no read has to wait.
    #[tokio::test]
    async fn other_tasks_run_while_a_long_frame_is_read() {
        const READ_BYTES: usize = 128 << 10;
        let frame = Frame { kind: Kind::Message, call: 0, body: vec![7; 64 * READ_BYTES].into() };
        let (bytes, reads) =
            ([&frame.head()[..], &frame.body].concat(), Arc::<AtomicUsize>::default());
        let count = reads.clone();
        let pieces = Vec::from_iter(bytes.chunks(READ_BYTES).map(Bytes::copy_from_slice));
        let pieces = stream::iter(pieces).inspect(move |_| _ = count.fetch_add(1, Relaxed));
        let path = Path { wire: None, peer: PublicKey([0; 32]) };
        let link = Link::new(path, 0, None, usize::MAX, 0, Arc::default());
        let (mut source, (mut deframer, mut uncut)) = (pieces.map(Ok).boxed(), Default::default());
        let mut reading = pin!(next_frame(&link, &mut source, &mut deframer, &mut uncut));
        loop {
            let polled = futures::poll!(&mut reading);
            assert!(reads.swap(0, Relaxed) <= 4, "it keeps the thread");
            if polled.is_ready() {
                return assert_eq!(polled, Ok(frame).into());
            }
        }
    }
}
