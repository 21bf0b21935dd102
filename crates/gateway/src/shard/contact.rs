//! A volunteer, as an attempt knows it.

use std::sync::Arc;

use hearthmesh_protocol::{MacKey, Signer, Waypoint, message::Line};
use hearthmesh_transport::Link;

/// What it takes to send a volunteer work and to check what comes back.
#[derive(Clone)]
pub(crate) struct Contact {
    pub(crate) link: Link,
    pub(crate) waypoint: Arc<Waypoint>,
    pub(crate) mac_key: MacKey,
    pub(crate) signer: Arc<Signer>,
    pub(crate) line: Line,
}
