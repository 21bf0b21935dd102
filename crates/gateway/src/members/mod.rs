//! The volunteers that have links here, and whether they are still there.

pub(crate) mod distance;
mod handle;
pub(crate) mod liveness;
mod lost_bindings;
mod pongs;
pub(crate) mod presence;

pub(crate) use self::handle::{Crew, Members, Owner};
