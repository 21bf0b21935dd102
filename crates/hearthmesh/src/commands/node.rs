//! A trusted node's process: it finishes its work at a signal, and before it starts afresh.
//!
//! Invariant: once it has had a signal, it does not start afresh.

use std::{cell::Cell, future::pending, pin::pin, time::Duration};

use anyhow::{Context, Result};
use hearthmesh_host::Stop;
use tokio::{
    runtime::Builder,
    time::{Instant, sleep_until, timeout, timeout_at},
};

use super::{Outcome, stop_signal};

/// Long enough to hear of a signal that came while the node was saving its last work.
const LAST_SIGNAL_WAIT: Duration = Duration::from_millis(10);
/// Nobody has chosen the moment of a restart, so users are not kept out for long by audits that cannot settle.
const SETTLING_WAIT_MAX: Duration = Duration::from_secs(45);

/// Runs a node on `threads` threads until it ends, and runs the program again once it is `outdated`. One with no
/// `stop` has nothing to finish first.
pub(super) fn run_node(
    threads: usize,
    stop: Option<Stop>,
    node: impl Future<Output = Result<()>>,
    outdated: impl Future<Output = ()>,
) -> Result<Outcome> {
    crate::heap::give_back_free_pages();
    let runtime = match threads {
        0 | 1 => Builder::new_current_thread().enable_all().build()?,
        _ => Builder::new_multi_thread().worker_threads(threads).enable_all().build()?,
    };
    let (had_signal, is_outdated) = (Cell::new(false), Cell::new(false));
    // Both of these return once the node is out of time.
    let stopping = async {
        stop_signal().await?;
        had_signal.set(true);
        let Some(stop) = &stop else { return Ok(()) };
        tracing::info!("finishing the work under way; a second signal stops this node at once");
        timeout_at(stop.ask(), stop_signal()).await.unwrap_or(Ok(()))
    };
    let restarting = async {
        outdated.await;
        if had_signal.get() {
            return pending().await;
        }
        is_outdated.set(true);
        tracing::info!("starting afresh for the new pool file, once the work under way is done");
        if let Some(stop) = &stop {
            let exit_by = stop.ask();
            stop.is_idle_by(exit_by).await;
            sleep_until(exit_by.min(Instant::now() + SETTLING_WAIT_MAX)).await;
        }
    };
    let ended = runtime.block_on(async {
        let mut stopping = pin!(stopping);
        let ended = tokio::select! {
            ended = node => ended,
            () = restarting => Ok(()),
            stopped = &mut stopping => return stopped,
        };
        _ = timeout(LAST_SIGNAL_WAIT, stopping).await;
        ended
    });
    // Nodes survive being killed, so there is no call to wait for a stuck disk.
    runtime.shutdown_background();
    ended?;
    if is_outdated.get() && !had_signal.get() {
        return Err(hearthmesh_system::start_afresh()).context("cannot start afresh");
    }
    Ok(Outcome::Fine)
}
