//! The carrier for nodes with an open port: TLS 1.3 over TCP.
//!
//! A message that fits the socket's buffer costs its sender one system call and wakes no task. It
//! costs its receiver one read: a short read says that the socket is empty, so none is spent to
//! find that out.

use std::{
    cell::RefCell,
    future::poll_fn,
    io::{self, BufRead, ErrorKind, IoSlice, Read, Write},
    net::SocketAddr,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use hearthmesh_protocol::PublicKey;
use parking_lot::Mutex;
use rustls::{ClientConnection, Connection, ServerConnection, pki_types::ServerName};
use socket2::{SockRef, TcpKeepalive};
use tokio::{
    io::Interest,
    net::{TcpListener, TcpSocket, TcpStream},
};

use crate::{
    Closed, PeerMisbehaved,
    frame::Frame,
    keys::{self, Keys},
    pump::{Sink, Source},
};

/// Room for a whole pool to dial at once.
const BACKLOG: u32 = 4096;
/// The dialler tests a connection that is silent this long, so it soon finds a peer that lost power.
const DIALLER_KEEP_ALIVE: Duration = Duration::from_secs(4);
/// The other side hears those tests, and sends its own only when they stop.
const LISTENER_KEEP_ALIVE: Duration = Duration::from_secs(10);
/// A connection on which nothing is acknowledged for this long is dead.
#[cfg(target_os = "linux")]
const UNACKNOWLEDGED: Duration = Duration::from_secs(15);

thread_local! {
    /// One read buffer for each thread, not for each of its thousands of links.
    static ENCRYPTED: RefCell<Vec<u8>> = RefCell::new(vec![0; 128 << 10]);
}

/// A connection whose handshake is done.
pub(crate) struct Stream {
    socket: TcpStream,
    tls: Mutex<Connection>,
}

pub(crate) fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

pub(crate) async fn dial(keys: &Keys, address: &str) -> io::Result<(PublicKey, Arc<Stream>)> {
    let socket = TcpStream::connect(address).await?;
    let name = ServerName::from(socket.peer_addr()?.ip());
    let tls = ClientConnection::new(keys.client.clone(), name).map_err(io::Error::other)?;
    handshake(socket, tls.into(), DIALLER_KEEP_ALIVE).await
}

pub(crate) async fn answer(keys: &Keys, socket: TcpStream) -> io::Result<(PublicKey, Arc<Stream>)> {
    let tls = ServerConnection::new(keys.server.clone()).map_err(io::Error::other)?;
    handshake(socket, tls.into(), LISTENER_KEEP_ALIVE).await
}

async fn handshake(
    socket: TcpStream,
    mut tls: Connection,
    keep_alive_after: Duration,
) -> io::Result<(PublicKey, Arc<Stream>)> {
    socket.set_nodelay(true)?;
    let keep_alive =
        TcpKeepalive::new().with_time(keep_alive_after).with_interval(Duration::from_secs(1));
    SockRef::from(&socket).set_tcp_keepalive(&keep_alive)?;
    #[cfg(target_os = "linux")]
    limit_retransmission(&socket)?;
    // The link's own queue is the bound.
    tls.set_buffer_limit(None);

    while tls.is_handshaking() || tls.wants_write() {
        if tls.wants_write() {
            socket.async_io(Interest::WRITABLE, || tls.write_tls(&mut Raw(&socket))).await?;
        } else if socket.async_io(Interest::READABLE, || tls.read_tls(&mut Raw(&socket))).await? > 0
        {
            tls.process_new_packets().map_err(io::Error::other)?;
        } else {
            return Err(ErrorKind::UnexpectedEof.into());
        }
    }
    let peer = tls.peer_certificates().and_then(keys::shown_key);
    let peer = peer.ok_or_else(|| io::Error::other("the peer showed no ed25519 key"))?;
    Ok((peer, Arc::new(Stream { socket, tls: Mutex::new(tls) })))
}

/// Left alone, TCP would wait about as long after a partition as the partition lasted.
#[cfg(target_os = "linux")]
fn limit_retransmission(socket: &TcpStream) -> io::Result<()> {
    use std::os::fd::AsRawFd;
    const TCP_RTO_MAX_MS: libc::c_int = 44;
    let longest_wait_ms: libc::c_int = 1_000;
    let (value, size) = (&raw const longest_wait_ms, size_of::<libc::c_int>() as _);
    // SAFETY: the descriptor is open, and the option is an `int` that outlives the call. Kernels
    // before 6.15 refuse it, and the timeout below has to do.
    unsafe {
        libc::setsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, TCP_RTO_MAX_MS, value.cast(), size)
    };
    SockRef::from(socket).set_tcp_user_timeout(Some(UNACKNOWLEDGED))
}

impl Stream {
    /// Encrypts `frame` and writes what the socket takes. False if the link's task must do the rest.
    pub fn write_now(&self, frame: &Frame) -> bool {
        self.encrypt_and_flush(Some(frame)).is_ok()
    }

    fn encrypt_and_flush(&self, frame: Option<&Frame>) -> io::Result<()> {
        let mut tls = self.tls.lock();
        if let Some(frame) = frame {
            let head = frame.head();
            let taken = tls.writer().write_vectored(&[&head, &*frame.body].map(IoSlice::new))?;
            debug_assert_eq!(taken, frame.size_bytes());
        }
        while tls.wants_write() {
            self.socket.try_io(Interest::WRITABLE, || tls.write_tls(&mut Raw(&self.socket)))?;
        }
        Ok(())
    }

    /// One read, if the socket is readable. `None` if it turned out not to be.
    fn read_encrypted(&self, buffer: &mut [u8]) -> Option<io::Result<usize>> {
        let mut outcome = None;
        let _ = self.socket.try_io(Interest::READABLE, || {
            match Raw(&self.socket).read(buffer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Err(error),
                read => outcome = Some(read),
            }
            // Telling tokio that it would block saves the read that would find the socket empty.
            let emptied = matches!(outcome, Some(Ok(read)) if read < buffer.len());
            if emptied { Err(ErrorKind::WouldBlock.into()) } else { Ok(()) }
        });
        outcome
    }

    fn decrypt(&self, mut encrypted: &[u8], to: &mut Vec<Bytes>) -> Result<(), Closed> {
        let mut tls = self.tls.lock();
        let mut plain = Vec::with_capacity(encrypted.len());
        let decrypted = loop {
            let mut reader = tls.reader();
            while let Ok(piece @ [_, ..]) = reader.fill_buf() {
                plain.extend_from_slice(piece);
                let taken = piece.len();
                reader.consume(taken);
            }
            if encrypted.is_empty() {
                break Ok(());
            }
            match tls.read_tls(&mut encrypted) {
                Ok(0) => break Err(Closed::Remotely),
                Ok(_) if tls.process_new_packets().is_ok() => {}
                _ => break Err(PeerMisbehaved::BadRecord.into()),
            }
        };
        // rustls gives back its buffer only when it next reads, which on an idle link is never.
        let _ = tls.read_tls(&mut NothingYet);
        if !plain.is_empty() {
            to.push(plain.into());
        }
        decrypted
    }
}

/// A stream's receiving half.
pub(crate) struct Reader {
    stream: Arc<Stream>,
    /// The peer's first frames may have come in with the end of its handshake.
    first_read: bool,
}

impl Reader {
    pub fn new(stream: Arc<Stream>) -> Self {
        Self { stream, first_read: true }
    }
}

impl Source for Reader {
    async fn read(&mut self, to: &mut Vec<Bytes>) -> Result<(), Closed> {
        let stream = &*self.stream;
        if std::mem::take(&mut self.first_read) {
            return stream.decrypt(&[], to);
        }
        poll_fn(|cx| stream.socket.poll_read_ready(cx)).await.map_err(|_| Closed::Remotely)?;
        ENCRYPTED.with_borrow_mut(|buffer| match stream.read_encrypted(buffer) {
            None => Ok(()),
            Some(Ok(0) | Err(_)) => Err(Closed::Remotely),
            Some(Ok(read)) => stream.decrypt(&buffer[..read], to),
        })
    }
}

impl Sink for Arc<Stream> {
    async fn write(&mut self, mut frame: Option<Frame>) -> Result<(), Closed> {
        loop {
            match self.encrypt_and_flush(frame.take().as_ref()) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                written => return written.map_err(|_| Closed::Remotely),
            }
            self.socket.writable().await.map_err(|_| Closed::Remotely)?;
        }
    }

    /// The kernel sends what it holds, even after the socket is closed.
    async fn finish(&mut self) {}
}

/// A reader that has no bytes.
struct NothingYet;

impl Read for NothingYet {
    fn read(&mut self, _: &mut [u8]) -> io::Result<usize> {
        Err(ErrorKind::WouldBlock.into())
    }
}

/// The socket as plain, non-blocking `Read` and `Write`.
struct Raw<'a>(&'a TcpStream);

impl Read for Raw<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        (&*SockRef::from(self.0)).read(buffer)
    }
}

impl Write for Raw<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        SockRef::from(self.0).send(bytes)
    }

    fn write_vectored(&mut self, pieces: &[IoSlice]) -> io::Result<usize> {
        SockRef::from(self.0).send_vectored(pieces)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
