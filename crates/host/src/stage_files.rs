//! Reads a stage that a running gateway or auditor needs for the first time.
//!
//! Invariant: nobody waits for a disk that hangs, and no damaged file ends the process. The node has [`trouble`]
//! instead, and goes on reading until the stage is in memory.

use std::{
    io::ErrorKind,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use hearthmesh_model::{Class, Model, ModelError};
use hearthmesh_protocol::Pool;
use tokio::{
    sync::Mutex,
    task::{JoinHandle, spawn_blocking},
    time::{sleep, timeout},
};

const READ_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// For any other reason than a lack of open files or of memory.
const READ_FAILURES_MAX: u32 = 10;
/// Beside the time that the slowest sound disk takes.
const HANGS_AFTER: Duration = Duration::from_secs(15);
const SLOWEST_BYTES_PER_S: u64 = 10 << 20;

/// Many audits may need one stage at once, and each read of it takes its whole memory.
static TURN: Mutex<()> = Mutex::const_new(());
static HUNG_READS: AtomicUsize = AtomicUsize::new(0);
static BAD_FILES: AtomicUsize = AtomicUsize::new(0);

/// Whether some read is overdue.
pub fn is_disk_hung() -> bool {
    HUNG_READS.load(Relaxed) > 0
}

/// Why this process cannot read some stage just now.
pub fn trouble() -> Option<&'static str> {
    if is_disk_hung() {
        return Some("the disk with its model hangs, so it can recompute no hop");
    }
    (BAD_FILES.load(Relaxed) > 0)
        .then_some("a file of its model is damaged or unreadable; copy the one that its log names")
}

/// How many auditors it takes to confirm a hit in `pool`. A gateway in [`trouble`] cannot stand in for the second.
pub fn auditors_needed(pool: &Pool) -> usize {
    if trouble().is_some() { 2 } else { pool.auditors_needed() }
}

/// Returns once a hop in `class` of the stage at `position` can be recomputed with no file. None if there is
/// [`trouble`]. Strangers' connections can use up the open files, and that must cost no hit, so it is waited out.
pub async fn load(model: &Model, position: usize, class: Class) -> Option<()> {
    let stage = StageFile { model: model.clone(), position, class };
    if stage.is_loaded() {
        return Some(());
    }
    let (_turn, mut failures) = (TURN.lock().await, 0);
    while trouble().is_none() {
        let mut reading = stage.read();
        let Ok(read) = timeout(HANGS_AFTER + stage.reading_time(), &mut reading).await else {
            tracing::error!("the disk with the model hangs, so this node can recompute no hop");
            HUNG_READS.fetch_add(1, Relaxed);
            tokio::spawn(async move {
                if let Ok(Err(error)) = reading.await {
                    stage.keep_trying(&error);
                }
                HUNG_READS.fetch_sub(1, Relaxed);
            });
            break;
        };
        match read.ok()? {
            Ok(()) => return Some(()),
            Err(ModelError::Io(error))
                if error.kind() != ErrorKind::NotFound && failures < READ_FAILURES_MAX =>
            {
                let is_shortage =
                    matches!(error.kind(), ErrorKind::QuotaExceeded | ErrorKind::OutOfMemory);
                failures += u32::from(!is_shortage);
                tracing::warn!(%error, "cannot read a stage yet, so an audit or a hit waits");
                sleep(READ_AGAIN_AFTER).await;
            }
            Err(error) => stage.clone().keep_trying(&error),
        }
    }
    None
}

#[derive(Clone)]
struct StageFile {
    model: Model,
    position: usize,
    class: Class,
}

impl StageFile {
    fn is_loaded(&self) -> bool {
        self.position >= self.model.stages()
            || self.model.language().is_none_or(|it| it.has_loaded(self.position, self.class))
    }

    /// What the slowest sound disk takes.
    fn reading_time(&self) -> Duration {
        let part = self.model.language().and_then(|it| it.manifest().stages.get(self.position));
        Duration::from_secs(part.map_or(0, |it| it.bytes / SLOWEST_BYTES_PER_S))
    }

    fn read(&self) -> JoinHandle<Result<(), ModelError>> {
        let Self { model, position, class } = self.clone();
        spawn_blocking(move || match class {
            Class::Exact => model.exact(position).map(drop),
            _ => model.layers(position).map(drop),
        })
    }

    /// A read has ended in this `error`. There is [`trouble`] until another succeeds.
    fn keep_trying(self, error: &ModelError) {
        tracing::error!(%error, "this node is not ready until a stage's file is copied to it again");
        BAD_FILES.fetch_add(1, Relaxed);
        tokio::spawn(async move {
            while !matches!(self.read().await, Ok(Ok(()))) {
                sleep(READ_AGAIN_AFTER.max(self.reading_time() / 10)).await;
            }
            tracing::info!("the stage's file is sound again");
            BAD_FILES.fetch_sub(1, Relaxed);
        });
    }
}
