//! The KV caches that outlive a session: parked turns, their moves between gateways, and declared prefixes.

mod handles;
mod moved_taints;
pub(crate) mod moves;
mod prefix;
pub(crate) mod prefixes;
pub(crate) mod turns;

pub(crate) use self::handles::Handles;
