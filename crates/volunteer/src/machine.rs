//! What the stages of one machine share: its line, and a way to hand steps on without it.
//!
//! Invariant: a stage takes a step from its own machine just as it would from a link, with every check, and in order.

use std::{
    sync::{Arc, OnceLock},
    time::Instant,
};

use hearthmesh_protocol::{PublicKey, message::Job};
use parking_lot::Mutex;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};

use super::{handler::LinkHandler, upload::Upload};

/// Give each stage's [`Config`](crate::Config) a clone of the same one.
#[derive(Clone, Default)]
pub struct Machine(Arc<Shared>);

#[derive(Default)]
struct Shared {
    upload: OnceLock<Arc<Upload>>,
    stages: Mutex<Vec<(PublicKey, Sibling)>>,
}

/// The way to another stage of this machine. What waits in it has counted toward its sender's backlog, and is
/// taken without delay.
#[derive(Clone)]
pub(crate) struct Sibling(UnboundedSender<(PublicKey, Vec<Job>)>);

impl Sibling {
    /// Passes on the `jobs` that the stage with the key `from` has computed together, and that stay one batch.
    pub fn hand_over(&self, from: PublicKey, jobs: Vec<Job>) {
        // One that has just stopped is missed by its gateway, like any other.
        _ = self.0.send((from, jobs));
    }
}

impl Machine {
    /// Its line, which the first stage to start opens.
    pub(crate) fn upload(&self, open: impl FnOnce() -> Upload) -> Arc<Upload> {
        self.0.upload.get_or_init(|| open().into()).clone()
    }

    /// The stage with this `key`, if it is running here.
    pub(crate) fn stage(&self, key: &PublicKey) -> Option<Sibling> {
        let stages = self.0.stages.lock();
        stages.iter().find(|(own, it)| own == key && !it.0.is_closed()).map(|(_, it)| it.clone())
    }

    /// Gives `handler` what other stages pass on to `key`, for as long as the task is kept.
    pub(crate) fn serve(
        &self,
        key: PublicKey,
        handler: Arc<LinkHandler>,
    ) -> impl Future<Output = ()> + use<> {
        let ((sibling, mut batches), mut stages) = (unbounded_channel(), self.0.stages.lock());
        stages.retain(|(_, it)| !it.0.is_closed());
        stages.push((key, Sibling(sibling)));
        async move {
            while let Some((from, jobs)) = batches.recv().await {
                let at = Instant::now();
                jobs.into_iter().for_each(|job| handler.receive((from, None), job, at));
            }
        }
    }
}
