//! How long a connection waits for its client to read.
//!
//! A client's kernel takes in much of a response at once, and makes room again only after tens of kilobytes have
//! been read, or many more. So somebody who reads five tokens a second looks for minutes like one who reads nothing.
//! An answer is booked against its user's own share of memory, and so it can be given that long.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
    time::Duration,
};

use tokio::{
    io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf},
    net::TcpStream,
    time::{Instant, Sleep, sleep},
};

/// A client that takes nothing for so long is dropped, or it would pin its response in memory.
const STALL_MAX: Duration = Duration::from_secs(20);
/// The same for a user's answer.
const ANSWER_STALL_MAX: Duration = Duration::from_secs(600);
const LOOK_EVERY: Duration = Duration::from_secs(2);

/// A socket whose writes fail once its client has stalled.
pub(super) struct Patient {
    socket: TcpStream,
    /// The pool has worked for the present request.
    is_answer: Arc<AtomicBool>,
    stall: Option<Stall>,
}

struct Stall {
    /// When the client last took something, and what was left for it then.
    since: Instant,
    left: usize,
    next_look: Pin<Box<Sleep>>,
}

impl Patient {
    pub(super) fn new(socket: TcpStream, is_answer: Arc<AtomicBool>) -> Self {
        Self { socket, is_answer, stall: None }
    }

    /// Stays until an answer's end has been taken, since the kernel soon gives up on a socket that is closed.
    pub(super) async fn close(mut self) {
        if self.is_answer.load(Relaxed) && self.left() > 0 {
            _ = self.socket.shutdown().await;
            std::future::poll_fn(|cx| {
                let has_stalled = self.poll_stalled(cx).is_ready();
                let is_gone = self.socket.peer_addr().is_err();
                if has_stalled || is_gone || self.left() == 0 {
                    Poll::Ready(())
                } else {
                    Poll::Pending
                }
            })
            .await;
        }
    }

    /// The bytes that were written and that the client has yet to take, where that is known.
    fn left(&self) -> usize {
        #[cfg(target_os = "linux")]
        return hearthmesh_system::unacknowledged_bytes(&self.socket).unwrap_or(0);
        #[cfg(not(target_os = "linux"))]
        0
    }

    /// The kernel takes more only once a third of its buffer is free, so that alone would be a late sign.
    fn poll_stalled(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        let (left, is_answer) = (self.left(), self.is_answer.load(Relaxed));
        let begin =
            || Stall { since: Instant::now(), left, next_look: Box::pin(sleep(LOOK_EVERY)) };
        let stall = self.stall.get_or_insert_with(begin);
        if is_answer && left < stall.left {
            (stall.since, stall.left) = (Instant::now(), left);
        }
        while stall.since.elapsed() < if is_answer { ANSWER_STALL_MAX } else { STALL_MAX } {
            ready!(stall.next_look.as_mut().poll(cx));
            stall.next_look.as_mut().reset(Instant::now() + LOOK_EVERY);
        }
        Poll::Ready(())
    }
}

impl AsyncWrite for Patient {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.socket).poll_write_vectored(cx, parts);
        if written.is_ready() {
            self.stall = None;
            return written;
        }
        self.poll_stalled(cx).map(|()| Err(io::ErrorKind::TimedOut.into()))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}

impl AsyncRead for Patient {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        to: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_read(cx, to)
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::io::Read;

    use super::*;

    /// More than both kernels hold.
    const BYTES: usize = 64 << 20;

    fn connection(is_answer: bool) -> (Patient, std::net::TcpStream) {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (socket, _) = listener.accept().unwrap();
        socket.set_nonblocking(true).unwrap();
        (Patient::new(TcpStream::from_std(socket).unwrap(), Arc::new(is_answer.into())), client)
    }

    #[tokio::test(start_paused = true)]
    async fn a_client_that_reads_nothing_is_dropped_soon_unless_it_has_an_answer_and_then_late() {
        for (is_answer, limit) in [(false, STALL_MAX), (true, ANSWER_STALL_MAX)] {
            let ((mut server, _client), began) = (connection(is_answer), Instant::now());
            let failure = server.write_all(&vec![0; BYTES]).await.unwrap_err();
            assert_eq!(failure.kind(), io::ErrorKind::TimedOut);
            server.close().await;
            // The kernels go on for a moment of real time, which may be several limits on this clock.
            assert!(began.elapsed() >= limit && (is_answer || began.elapsed() < ANSWER_STALL_MAX));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn an_answers_socket_stays_open_until_its_end_is_taken() {
        let (mut server, mut client) = connection(true);
        _ = tokio::time::timeout(STALL_MAX, server.write_all(&vec![0; BYTES])).await;
        let mut closing = std::pin::pin!(server.close());
        assert!(tokio::time::timeout(ANSWER_STALL_MAX / 2, &mut closing).await.is_err());
        client.read_to_end(&mut Vec::new()).unwrap();
        drop(client);
        tokio::time::timeout(2 * LOOK_EVERY, closing).await.unwrap();
    }
}
