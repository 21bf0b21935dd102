//! Bounds the sessions under way, and keeps those that wait for a route in order.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use hearthmesh_model::Tensor;
use tokio::sync::Mutex;

use super::Gateway;
use crate::{gateway::api::InferError, http::KEPT_OPEN_MAX};

/// Requests under way: room for a stall of a few seconds, and for each pipeline's long links.
const REQUESTS_MAX: usize = 2_048;
const REQUESTS_MAX_PER_PIPELINE: usize = 32;
const REQUEST_BYTES_MAX: usize = 1 << 30;

#[derive(Default)]
pub(super) struct Admission {
    requests: AtomicUsize,
    bytes: AtomicUsize,
    /// Held by the one new session that may look for a route.
    pub(super) turn: Mutex<()>,
}

pub(super) struct Admitted<'a> {
    admission: &'a Admission,
    bytes: usize,
}

impl Drop for Admitted<'_> {
    fn drop(&mut self) {
        self.admission.requests.fetch_sub(1, Relaxed);
        self.admission.bytes.fetch_sub(self.bytes, Relaxed);
    }
}

impl Gateway {
    pub(super) fn admit(&self, input: &Tensor) -> Result<Admitted<'_>, InferError> {
        let pipelines = self.state.lock().dispatcher.roster().pipelines();
        let admitted = Admitted { admission: &self.admission, bytes: input.bytes().len() };
        let requests = self.admission.requests.fetch_add(1, Relaxed);
        let bytes = self.admission.bytes.fetch_add(admitted.bytes, Relaxed);
        let fits =
            requests < KEPT_OPEN_MAX.min(REQUESTS_MAX + pipelines * REQUESTS_MAX_PER_PIPELINE);
        if fits && bytes < REQUEST_BYTES_MAX { Ok(admitted) } else { Err(InferError::Overloaded) }
    }
}
