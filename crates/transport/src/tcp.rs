//! The carrier for nodes with an open port: TLS 1.3 over TCP.
//!
//! After the handshake it drives rustls itself. So a message that fits the socket's buffer costs its
//! sender one system call and wakes no task, and costs its receiver one read.

use std::{
    cell::RefCell,
    io::{self, BufRead, ErrorKind, IoSlice, Read, Write},
    net::SocketAddr,
    pin::Pin,
    sync::Arc,
    task::{Poll, ready},
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use rustls::Connection;
use socket2::{SockRef, TcpKeepalive};
use tokio::{
    io::{AsyncRead, ReadBuf},
    net::{TcpListener, TcpSocket, TcpStream, tcp::OwnedWriteHalf},
};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::{
    Closed, PeerMisbehaved,
    carrier::{Carrier, Sink},
    frame::Frame,
    keys::{self, Keys},
    versions,
};

/// Room for a whole pool to dial at once.
const BACKLOG: u32 = 8192;
/// A killed process keeps its port until its memory is freed and its last write has ended.
const LISTEN_TRIES: u32 = 40;
const LISTEN_AGAIN_AFTER: Duration = Duration::from_millis(50);
/// The dialler tests a connection that is silent this long, so it soon finds a peer that lost power.
const DIALLER_KEEP_ALIVE: Duration = Duration::from_secs(4);
/// The other side hears those tests, and sends its own only when they stop.
pub(crate) const LISTENER_KEEP_ALIVE: Duration = Duration::from_secs(10);

thread_local! {
    /// One read buffer for each thread, not for each of its thousands of links.
    static ENCRYPTED: RefCell<Vec<u8>> = RefCell::new(vec![0; 128 << 10]);
}

struct Stream {
    socket: OwnedWriteHalf,
    tls: Mutex<Connection>,
}

/// Listens at `address`, even if a process has only just been killed there. Blocks while that one ends.
pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    for _ in 0..LISTEN_TRIES {
        match try_listen(address) {
            Err(error) if error.kind() == io::ErrorKind::AddrInUse => {
                std::thread::sleep(LISTEN_AGAIN_AFTER)
            }
            done => return done,
        }
    }
    try_listen(address)
}

fn try_listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

pub(crate) async fn dial(keys: &Keys, sockets: &[SocketAddr]) -> io::Result<Carrier> {
    let socket = tune(TcpStream::connect(sockets).await?, DIALLER_KEEP_ALIVE)?;
    let handshake =
        TlsConnector::from(keys.client.clone()).connect(socket.peer_addr()?.ip().into(), socket);
    let (socket, tls) = handshake.await?.into_inner();
    carrier(socket, tls.into())
}

pub(crate) async fn answer(keys: Keys, socket: TcpStream) -> io::Result<Carrier> {
    let handshake = TlsAcceptor::from(keys.server).accept(tune(socket, LISTENER_KEEP_ALIVE)?);
    let (socket, tls) = handshake.await?.into_inner();
    carrier(socket, tls.into())
}

pub(crate) fn tune(socket: TcpStream, keep_alive_after: Duration) -> io::Result<TcpStream> {
    socket.set_nodelay(true)?;
    let keep_alive =
        TcpKeepalive::new().with_time(keep_alive_after).with_interval(Duration::from_secs(1));
    SockRef::from(&socket).set_tcp_keepalive(&keep_alive)?;
    hearthmesh_system::limit_retransmission(&SockRef::from(&socket))?;
    Ok(socket)
}

fn carrier(socket: TcpStream, mut tls: Connection) -> io::Result<Carrier> {
    let peer = tls.peer_certificates().and_then(keys::shown_key);
    let peer = peer.ok_or_else(|| io::Error::other("the peer showed no ed25519 key"))?;
    let version = versions::agreed(tls.alpn_protocol().unwrap_or_default());
    // The link's own queue is the bound.
    tls.set_buffer_limit(None);
    let (mut reading, socket) = socket.into_split();
    let stream = Arc::new(Stream { socket, tls: Mutex::new(tls) });
    let (sink, sender) = (Box::new(stream.clone()), stream.clone());
    // The peer's first frames may have come in with the end of its handshake.
    let source = stream::iter([stream.decrypt(&[])]).chain(stream::poll_fn(move |cx| {
        ENCRYPTED.with_borrow_mut(|buffer| {
            let mut buffer = ReadBuf::new(buffer);
            _ = ready!(Pin::new(&mut reading).poll_read(cx, &mut buffer));
            Poll::Ready((!buffer.filled().is_empty()).then(|| stream.decrypt(buffer.filled())))
        })
    }));
    let shortcut = Box::new(move |frames: &[Frame]| sender.encrypt_and_flush(frames).is_ok());
    Ok(Carrier { peer, version, source: source.boxed(), sink, shortcut: Some(shortcut) })
}

impl Stream {
    /// The `frames` share TLS records, since a record costs more than a token's bytes do.
    fn encrypt_and_flush(&self, frames: &[Frame]) -> io::Result<()> {
        let heads = Vec::from_iter(frames.iter().map(Frame::head));
        let pieces = heads.iter().zip(frames).flat_map(|(head, frame)| [head, &*frame.body]);
        let pieces = Vec::from_iter(pieces.map(IoSlice::new));
        let mut tls = self.tls.lock();
        let taken = tls.writer().write_vectored(&pieces)?;
        debug_assert_eq!(taken, frames.iter().map(Frame::size_bytes).sum::<usize>());
        while tls.wants_write() {
            tls.write_tls(&mut Raw(&self.socket))?;
        }
        Ok(())
    }

    fn decrypt(&self, mut encrypted: &[u8]) -> Result<Bytes, Closed> {
        let (mut tls, mut plain) = (self.tls.lock(), Vec::with_capacity(encrypted.len()));
        loop {
            let mut reader = tls.reader();
            while let Ok(piece @ [_, ..]) = reader.fill_buf() {
                let taken = piece.len();
                plain.extend_from_slice(piece);
                reader.consume(taken);
            }
            if encrypted.is_empty() {
                // rustls gives back its buffer only when it next reads, which on an idle link is never.
                _ = tls.read_tls(&mut Raw(&self.socket));
                return Ok(plain.into());
            }
            match tls.read_tls(&mut encrypted) {
                Ok(0) => return Err(Closed::Remotely),
                Ok(_) if tls.process_new_packets().is_ok() => {}
                _ => return Err(PeerMisbehaved::BadRecord.into()),
            }
        }
    }
}

#[async_trait]
impl Sink for Arc<Stream> {
    async fn write(&mut self, mut frames: &[Frame]) -> io::Result<()> {
        loop {
            match self.encrypt_and_flush(std::mem::take(&mut frames)) {
                Err(why) if why.kind() == ErrorKind::WouldBlock => self.socket.writable().await?,
                written => return written,
            }
        }
    }
}

/// The socket as rustls sees it. It takes what it can without blocking, and has nothing to read.
struct Raw<'a>(&'a OwnedWriteHalf);

impl Read for Raw<'_> {
    fn read(&mut self, _: &mut [u8]) -> io::Result<usize> {
        Err(ErrorKind::WouldBlock.into())
    }
}

impl Write for Raw<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.try_write(bytes)
    }

    fn write_vectored(&mut self, pieces: &[IoSlice]) -> io::Result<usize> {
        self.0.try_write_vectored(pieces)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_port_that_is_about_to_be_free_is_waited_for() {
        let old = std::net::TcpListener::bind("127.0.0.67:0").unwrap();
        let address = old.local_addr().unwrap();
        assert_eq!(listen(address).unwrap_err().kind(), io::ErrorKind::AddrInUse);
        std::thread::spawn(move || {
            std::thread::sleep(2 * LISTEN_AGAIN_AFTER);
            drop(old);
        });
        listen(address).unwrap();
    }
}
