//! Links between nodes, authenticated and encrypted by node key.
//!
//! Bind an [`Endpoint`], give it a [`Handler`], and dial others by key and address. Either end of a
//! [`Link`] may send messages and make calls; each direction delivers in order, at most once, and
//! with no gap for as long as the link lives.
//!
//! Everything that a peer can make a node hold is bounded: frames in size and in time, queues in
//! bytes, and connections from unknown keys in number, in age and in the time that they take.

mod carrier;
mod config;
mod endpoint;
mod error;
pub mod frame;
mod keys;
mod lane;
mod link;
mod meter;
mod pacer;
mod pump;
mod queue;
mod quic;
mod relay;
mod schedule;
mod scope;
mod screen;
mod tcp;
mod uplink;
mod versions;
mod wire;

pub use config::{Admission, Config, Handler, Listen};
pub use endpoint::Endpoint;
pub use error::{Closed, DialError, LinkError, PeerMisbehaved};
pub use keys::{demanding_key, proving_key, secret_der};
pub use lane::{Lane, Party};
pub use link::{Cork, Link, Reply, Traffic};
pub use pacer::Pacer;
pub use queue::{Seat, admit, party_at};
pub use quic::local_ip_towards;
pub use relay::{RelayPass, RelayServer, probe_relay};
pub use schedule::{Flow, Priority};
pub use scope::Scope;
pub use tcp::listen;
pub use uplink::Uplink;
pub use wire::{Direction, Wire};
