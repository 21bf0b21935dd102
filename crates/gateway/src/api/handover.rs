//! When a gateway that has the pool's next model may stop serving the old one.
//!
//! It waits until half of each stage's volunteers hold the new stage, but not once nobody is fetching, or once the old
//! model has no whole pipeline either. Volunteers' words are not checked. A lie costs what a slow download would.

use std::{
    collections::HashSet,
    sync::{Arc, Weak},
    time::Duration,
};

use hearthmesh_model::Language;
use hearthmesh_protocol::Terms;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::state::Api;

const LOOK_EVERY: Duration = Duration::from_millis(250);
const LOOKS_PER_REPORT: usize = 240;
/// Several times the pause between a volunteer's words.
const PATIENCE: Duration = Duration::from_secs(12);
/// More than a cell has in one stage.
const HOLDERS_MAX: usize = 4096;

/// That of this process's gateway. It is the process that starts afresh.
static RUNNING: Mutex<Weak<NextModel>> = Mutex::new(Weak::new());

/// Where [`hand_out`] and a gateway's routes meet.
pub(super) struct NextModel {
    api: Arc<Api>,
    pub handover: Mutex<Option<Handover>>,
}

impl NextModel {
    pub fn new(api: Arc<Api>) -> Arc<Self> {
        let this = Arc::new(Self { api, handover: Mutex::default() });
        *RUNNING.lock() = Arc::downgrade(&this);
        this
    }
}

/// A change of model that is under way.
pub(super) struct Handover {
    pub next: Arc<Language>,
    /// Of its manifest.
    pub hash: [u8; 32],
    /// By stage, the serials of those that have all its files.
    holders: Vec<HashSet<u64>>,
    last_heard_fetching: Instant,
    /// When the old model last had a whole pipeline.
    last_whole: Option<Instant>,
}

impl Handover {
    pub fn handle_word(&mut self, Terms { serial, stage, .. }: Terms, has_files: bool) {
        if !has_files {
            self.last_heard_fetching = Instant::now();
        } else if let Some(holders) = self.holders.get_mut(stage.position())
            && holders.len() < HOLDERS_MAX
        {
            holders.insert(serial);
        }
    }

    pub fn holders(&self) -> Vec<usize> {
        self.holders.iter().map(HashSet::len).collect()
    }

    /// `at_work` counts the old model's volunteers by stage.
    fn is_due(&mut self, at_work: &[usize]) -> bool {
        if !at_work.contains(&0) {
            self.last_whole = Some(Instant::now());
        }
        let is_staffed = |(holders, now): (usize, &usize)| holders >= now.div_ceil(2).max(1);
        self.holders().into_iter().zip(at_work).all(is_staffed)
            || self.last_heard_fetching.elapsed() > PATIENCE
            || self.last_whole.is_none_or(|it| it.elapsed() > PATIENCE)
    }
}

/// Has this process's gateway hand out the `next` model's stages, and returns once it should change to that.
pub async fn hand_out(next: Language) {
    struct UnderWay(Arc<NextModel>);
    impl Drop for UnderWay {
        fn drop(&mut self) {
            // It may be dropped for yet another model. Otherwise volunteers go on fetching while the gateway drains.
            let mut handover = self.0.handover.lock();
            let pool = self.0.api.node.keyring.pool();
            handover.take_if(|it| it.hash[..] != pool.manifest);
        }
    }
    let Some(running) = RUNNING.lock().upgrade().map(UnderWay) else { return };
    *running.0.handover.lock() = Some(Handover {
        holders: vec![HashSet::new(); next.manifest().stages.len()],
        hash: next.manifest().hash(),
        next: Arc::new(next),
        last_heard_fetching: Instant::now(),
        last_whole: None,
    });
    for look in 0.. {
        let at_work = running.0.api.core.at_work();
        let state =
            running.0.handover.lock().as_mut().map(|it| (it.is_due(&at_work), it.holders()));
        let Some((false, have_it)) = state else { return };
        if look % LOOKS_PER_REPORT == 0 {
            tracing::info!(
                ?have_it,
                ?at_work,
                "the old model serves until half of each stage has the new one; a restart changes at once"
            );
        }
        sleep(LOOK_EVERY).await;
    }
}
