//! What the caches are given of their gateway.

use std::sync::Arc;

use hearthmesh_host::Trusted;
use parking_lot::Mutex;

use super::turns::Turns;
use crate::{audits::auditors::Auditors, members::Members};

/// Shared by moves and prefixes.
pub(crate) struct Handles {
    pub(crate) node: Trusted,
    pub(crate) members: Members,
    pub(crate) auditors: Arc<Auditors>,
    pub(crate) turns: Arc<Mutex<Turns>>,
}
