//! Reads the stage on which a gateway has to confirm a hit.
//!
//! Invariant: nobody waits for a disk that hangs. The read goes on, so hits are confirmed again once it answers.

use std::{
    io::ErrorKind,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use hearthmesh_model::{Model, ModelError};
use hearthmesh_protocol::Pool;
use tokio::{
    task::spawn_blocking,
    time::{sleep, timeout},
};

const READ_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// For any other reason than a lack of open files or of memory.
const READ_FAILURES_MAX: u32 = 10;
/// Beside the time that the slowest sound disk takes.
const HANGS_AFTER: Duration = Duration::from_secs(15);
const SLOWEST_BYTES_PER_S: u64 = 10 << 20;

static HUNG_READS: AtomicUsize = AtomicUsize::new(0);

/// Whether some read is overdue.
pub(crate) fn is_disk_hung() -> bool {
    HUNG_READS.load(Relaxed) > 0
}

/// How many auditors it takes to confirm a hit in `pool`. On a hung disk the gateway cannot stand in for the second.
pub(crate) fn auditors_needed(pool: &Pool) -> usize {
    if is_disk_hung() { 2 } else { pool.auditors_needed() }
}

/// Returns once the stage at `position` is in memory, or its file is known to be lost, damaged or unreadable. None
/// if the disk hangs. Strangers' connections can use up the open files, and that must cost no hit.
pub(super) async fn load(model: &Model, position: usize) -> Option<()> {
    let mut failures = 0;
    while position < model.stages()
        && let Err(ModelError::Io(error)) = read(model, position).await?
        && error.kind() != ErrorKind::NotFound
        && failures < READ_FAILURES_MAX
    {
        failures +=
            u32::from(!matches!(error.kind(), ErrorKind::QuotaExceeded | ErrorKind::OutOfMemory));
        tracing::warn!(%error, "cannot read a stage yet, so a hit waits");
        sleep(READ_AGAIN_AFTER).await;
    }
    Some(())
}

/// One try at that.
async fn read(model: &Model, position: usize) -> Option<Result<(), ModelError>> {
    if is_disk_hung() {
        return None;
    }
    let part = model.language().and_then(|it| it.manifest().stages.get(position));
    let reading_time = Duration::from_secs(part.map_or(0, |it| it.bytes / SLOWEST_BYTES_PER_S));
    let model = model.clone();
    let mut reading = spawn_blocking(move || model.exact(position).map(drop));
    if let Ok(read) = timeout(HANGS_AFTER + reading_time, &mut reading).await {
        return read.ok();
    }
    tracing::error!("the disk with the model hangs, so this gateway can confirm no hit");
    HUNG_READS.fetch_add(1, Relaxed);
    tokio::spawn(async move {
        _ = reading.await;
        HUNG_READS.fetch_sub(1, Relaxed);
    });
    None
}
