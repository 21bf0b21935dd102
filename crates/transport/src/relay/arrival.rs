//! Takes a connection to the relay as far as a proved key: TLS, a WebSocket, and iroh's handshake.
//!
//! Invariant: up to there, a stranger has it hold one TLS record and one small frame at most.

use std::{
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

use bytes::Bytes;
use futures::{Sink, SinkExt, Stream, StreamExt};
use hearthmesh_protocol::{Invitation, PublicKey};
use iroh_relay::{
    ExportKeyingMaterial,
    http::{CLIENT_AUTH_HEADER, ProtocolVersion, RELAY_PROBE_PATH},
    protos::{
        handshake::{SuccessfulAuthentication, serverside},
        streams::StreamError,
    },
};
use rustls::ServerConfig;
use socket2::SockRef;
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt},
    net::TcpStream,
};
use tokio_rustls::{TlsAcceptor, server::TlsStream};
use tokio_websockets::{Limits, Message, ServerBuilder, WebSocketStream};

use crate::tcp;

const PROOF_BYTES_MAX: usize = 256;
/// What waits in the kernel cannot be overtaken by another sender's packets.
const UNSENT_BYTES_MAX: u32 = 64 << 10;

/// A WebSocket that ends at any message but a binary one. A ping's answer would be queued without bound.
pub(super) struct Socket(WebSocketStream<TlsStream<TcpStream>>);

/// Gives the invitation that was shown too. None if the connection needs nothing more.
pub(super) async fn greet(
    tls: Arc<ServerConfig>,
    socket: TcpStream,
) -> Option<(Socket, Option<Invitation>, SuccessfulAuthentication)> {
    let socket = tcp::tune(socket, tcp::LISTENER_KEEP_ALIVE).ok()?;
    hearthmesh_system::limit_unsent(&SockRef::from(&socket), UNSENT_BYTES_MAX).ok()?;
    let mut stream = TlsAcceptor::from(tls).accept(socket).await.ok()?;
    let head = stream.fill_buf().await.ok().filter(|head| head.ends_with(b"\r\n\r\n"))?;
    // This is how a volunteer finds the relay where UDP is blocked.
    if head.starts_with(format!("GET {RELAY_PROBE_PATH} ").as_bytes()) {
        stream.write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 0\r\n\r\n").await.ok()?;
        return stream.shutdown().await.ok().and(None);
    }
    let (name, version) = ("sec-websocket-protocol".parse().ok()?, ProtocolVersion::V2);
    let server = ServerBuilder::new().add_header(name, version.to_header_value()).ok()?;
    let (request, socket) = server.accept(stream).await.ok()?;
    let (mut socket, headers) = (Socket(socket), request.headers());
    socket.allow_frames_of(PROOF_BYTES_MAX);
    let token = headers.get("authorization").and_then(|it| it.to_str().ok()?.split_once(' '));
    let proof = serverside(&mut socket, headers.get(CLIENT_AUTH_HEADER).cloned()).await.ok()?;
    let holder = PublicKey(*proof.client_key.as_bytes());
    Some((socket, token.and_then(|(_, word)| Invitation::from_concealed(word, holder)), proof))
}

impl Socket {
    pub fn allow_frames_of(&mut self, bytes: usize) {
        *self.0.limits_mut() = Limits::default().max_payload_len(Some(bytes));
    }
}

impl Stream for Socket {
    type Item = Result<Bytes, StreamError>;

    fn poll_next(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<Option<Self::Item>> {
        let message = ready!(self.0.poll_next_unpin(cx)).and_then(Result::ok);
        Poll::Ready(message.filter(Message::is_binary).map(|it| Ok(it.into_payload().into())))
    }
}

impl Sink<Bytes> for Socket {
    type Error = StreamError;

    fn poll_ready(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<Result<(), StreamError>> {
        self.0.poll_ready_unpin(cx).map_err(StreamError::from_std)
    }

    fn start_send(mut self: Pin<&mut Self>, frame: Bytes) -> Result<(), StreamError> {
        self.0.start_send_unpin(Message::binary(frame)).map_err(StreamError::from_std)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<Result<(), StreamError>> {
        self.0.poll_flush_unpin(cx).map_err(StreamError::from_std)
    }

    fn poll_close(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<Result<(), StreamError>> {
        self.0.poll_close_unpin(cx).map_err(StreamError::from_std)
    }
}

impl ExportKeyingMaterial for Socket {
    fn export_keying_material<T: AsMut<[u8]>>(
        &self,
        output: T,
        label: &[u8],
        context: Option<&[u8]>,
    ) -> Option<T> {
        self.0.get_ref().get_ref().1.export_keying_material(output, label, context).ok()
    }
}
