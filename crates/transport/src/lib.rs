//! Links between nodes, authenticated and encrypted by node key.
//!
//! Bind an [`Endpoint`], give it a [`Handler`], and dial others by key and address. Either end of a
//! [`Link`] may send messages and make calls; each direction delivers in order, at most once, and
//! with no gap for as long as the link lives.
//!
//! Everything that a peer can make a node hold is bounded: frames in size and in time, queues in
//! bytes, and connections from unknown keys in number and in age.

mod endpoint;
mod error;
pub mod frame;
mod link;
mod lobby;
mod pump;
mod tcp;
mod wire;

pub use endpoint::{Admission, Config, Endpoint, Handler, Listen};
pub use error::{Closed, DialError, LinkError, PeerMisbehaved};
pub use link::{Link, Reply, Traffic};
pub use wire::{Direction, Wire};

/// Names this version of the framing in every handshake.
const ALPN: &[u8] = b"hearthmesh/1";
