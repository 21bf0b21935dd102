//! What a link needs of the connection under it, be that TLS over TCP or QUIC.

use std::io;

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::BoxStream;
use hearthmesh_protocol::PublicKey;

use crate::{Closed, DialError, frame::Frame};

/// A connection whose handshake is done.
pub(crate) struct Carrier {
    /// The key that the other side proved to hold.
    pub peer: PublicKey,
    pub version: Result<u32, DialError>,
    pub source: Source,
    pub sink: Box<dyn Sink>,
    pub shortcut: Option<Shortcut>,
}

/// The bytes that come in, decrypted.
pub(crate) type Source = BoxStream<'static, Result<Bytes, Closed>>;

/// Takes frames from their sender, without waking the link's task. False if some part is left for
/// the [`Sink`] to write.
pub(crate) type Shortcut = Box<dyn Fn(&[Frame]) -> bool + Send>;

#[async_trait]
pub(crate) trait Sink: Send {
    /// Writes out `frames` together, after whatever the shortcut left behind.
    async fn write(&mut self, frames: &[Frame]) -> io::Result<()>;

    /// Lets what was written reach the peer before the connection is dropped.
    async fn finish(&mut self) {}
}
