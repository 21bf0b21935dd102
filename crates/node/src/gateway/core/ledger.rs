//! A gateway's dealings with the verifiers: its lease and roster, its batches, and reads.

use std::{
    future::pending,
    path::Path,
    sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use hearthmesh_protocol::{
    Progress, Report, Roster, Settled, encode,
    message::{Page, ToVerifier, Unavailable},
};
use tokio::{
    sync::{Notify, watch},
    task::spawn_blocking,
    time::{Instant, sleep, timeout, timeout_at},
};

use super::{
    Gateway, State, date_ms,
    liaison::{Liaison, ask},
    spool::{self, Attached, Spool},
};

/// Two tries fit in a lease.
const PROGRESS_TIMEOUT: Duration = Duration::from_millis(550);
/// A report that has taken this long may well fail, so the way for the next is looked for meanwhile.
const PROGRESS_DOUBT: Duration = Duration::from_millis(275);
/// Without a lease there is time to fetch a whole roster over a slow link.
const PROGRESS_TIMEOUT_MAX: Duration = Duration::from_secs(8);
const SUBMIT_TIMEOUT: Duration = Duration::from_secs(2);
const READ_TIMEOUT: Duration = Duration::from_millis(1_500);
const RETRY_AFTER: Duration = Duration::from_millis(25);
/// A leader that saves nothing for this long is as good as none: the gateway lets its lease go.
const STUCK_AFTER: Duration = Duration::from_secs(3);
const SAVE_REPORT_TIMEOUT: Duration = Duration::from_secs(3);
/// A crowd that joins at once is enrolled in few batches.
const BATCH_GAP: Duration = Duration::from_millis(5);
const SAVE_ROSTER_GAP: Duration = Duration::from_secs(2);
const ROSTER_FILE: &str = "roster";

#[derive(Default)]
pub(super) struct Ledger {
    pub(super) batch_due: Notify,
    /// Saving a batch changed the roster, so the next progress report should not wait.
    roster_due: Notify,
    pub(super) liaison: Liaison,
    /// This incarnation's last saved batch, and the roster's version after it.
    saved: watch::Sender<(u64, u64)>,
    roster_version: watch::Sender<u64>,
    stuck: AtomicBool,
    batches_waiting: AtomicUsize,
}

impl Ledger {
    pub(super) fn batches_waiting(&self) -> usize {
        self.batches_waiting.load(Relaxed)
    }
}

/// The roster that an earlier start knew, so that inference can run before a majority is back.
pub(super) fn saved_roster(data_dir: &Path) -> Roster {
    spool::read_checked(&data_dir.join(ROSTER_FILE)).unwrap_or_default()
}

impl Gateway {
    /// Keeps the lease, the marks and the roster fresh, for ever.
    pub(super) async fn report_progress(&self) {
        let (mut failures, mut leased) = (0, false);
        loop {
            let (asked, progress) = self.decide(|state, now_ms| state.dispatcher.progress(now_ms));
            // Progress may have written trips off, and the book must know before they are tidied.
            self.decide(|State { dispatcher, records, flights, .. }, now_ms| {
                records.tidy(dispatcher, &self.book);
                flights.tidy(now_ms);
            });
            let behind = progress.roster_version == 0 && failures > self.verifiers.len();
            let limit = if behind { PROGRESS_TIMEOUT_MAX } else { PROGRESS_TIMEOUT };
            let settled = self.renew_lease(progress, limit, leased).await;
            failures = if settled.is_some() { 0 } else { failures + 1 };
            let (next_ms, has_lease) = self.decide(|state, now_ms| {
                if let Some(settled) = settled {
                    let touched = settled.roster.members_touched(state.dispatcher.roster());
                    state.dispatcher.handle_settled(now_ms, asked, settled);
                    state.follow_roster(now_ms, touched);
                }
                let version = state.dispatcher.roster().version;
                self.ledger
                    .roster_version
                    .send_if_modified(|v| std::mem::replace(v, version) != version);
                (state.dispatcher.next_progress_ms(), state.dispatcher.has_lease(now_ms))
            });
            self.room.notify_waiters();
            match (std::mem::replace(&mut leased, has_lease), has_lease) {
                (false, true) => tracing::info!("a majority of verifiers is reachable"),
                (true, false) => tracing::warn!("no majority of verifiers; results are unverified"),
                _ => {}
            }
            if failures > 0 {
                sleep(RETRY_AFTER).await;
            } else {
                _ = timeout_at(self.instant(next_ms), self.ledger.roster_due.notified()).await;
            }
        }
    }

    async fn renew_lease(
        &self,
        progress: Progress,
        limit: Duration,
        leased: bool,
    ) -> Option<Settled> {
        if self.ledger.stuck.load(Relaxed) {
            return None;
        }
        let (liaison, call) = (&self.ledger.liaison, encode(&ToVerifier::Progress(progress)));
        let given_up = async {
            if !leased {
                return liaison.replaced().await;
            }
            sleep(PROGRESS_DOUBT).await;
            liaison.doubt();
            pending().await
        };
        let (settled, leader): (Settled, u16) = tokio::select! {
            biased;
            answer = liaison.call(&self.verifiers, call, limit) => answer?,
            () = given_up => return None,
        };
        liaison.note_leader(leader.into());
        Some(settled)
    }

    /// Hands batches to the ledger in order, for ever. Those that it does not take wait on disk.
    pub(super) async fn save_batches(&self) {
        let mut spool = Spool::open(self.node.data_dir.join("spool"));
        let mut failing_since = None;
        loop {
            let (batch, due_ms) = {
                let dispatcher = &mut self.state.lock().dispatcher;
                (dispatcher.poll_batch(self.now_ms(), date_ms()), dispatcher.next_batch_ms())
            };
            spool.extend(batch);
            self.ledger.batches_waiting.store(spool.len(), Relaxed);
            let Some((message, count)) = spool.next_call() else {
                let woken = self.ledger.batch_due.notified();
                match due_ms {
                    Some(due_ms) => drop(timeout_at(self.instant(due_ms), woken).await),
                    None => woken.await,
                }
                continue;
            };
            let liaison = &self.ledger.liaison;
            let submit = async {
                self.hand_over(spool.attachments(count).cloned().collect()).await?;
                liaison.call::<u64>(&self.verifiers, message, SUBMIT_TIMEOUT).await
            };
            let version = tokio::select! {
                biased;
                version = submit => version,
                () = liaison.replaced() => None,
            };
            let Some(version) = version else {
                let since = *failing_since.get_or_insert_with(Instant::now);
                self.ledger.stuck.store(since.elapsed() > STUCK_AFTER, Relaxed);
                spool.keep_on_disk().await;
                sleep(RETRY_AFTER).await;
                continue;
            };
            failing_since = None;
            self.ledger.stuck.store(false, Relaxed);
            for id in spool.take_saved(count) {
                if self.state.lock().dispatcher.handle_saved(id, version) {
                    self.ledger.saved.send_replace((id.sequence, version));
                }
            }
            if version > *self.ledger.roster_version.borrow() {
                self.ledger.roster_due.notify_one();
                sleep(BATCH_GAP).await;
            }
        }
    }

    /// Gives the leader those of `attachments` that it lacks, so a second try goes on from the first.
    async fn hand_over(&self, mut attachments: Vec<Attached>) -> Option<()> {
        if attachments.is_empty() {
            return Some(());
        }
        let (liaison, verifiers) = (&self.ledger.liaison, &self.verifiers);
        let ask = encode(&ToVerifier::Lacks(attachments.iter().map(|(hash, _)| *hash).collect()));
        let lacking: Vec<[u8; 32]> = liaison.call(verifiers, ask, SUBMIT_TIMEOUT).await?;
        attachments.retain(|(hash, _)| lacking.contains(hash));
        for (_, piece) in attachments {
            liaison
                .call::<()>(verifiers, encode(&ToVerifier::Attach(piece)), SUBMIT_TIMEOUT)
                .await?;
            self.ledger.stuck.store(false, Relaxed);
        }
        Some(())
    }

    /// Returns once `report` is saved and this gateway's roster shows what came of it.
    pub(super) async fn save_report(&self, report: Report) -> Result<(), Unavailable> {
        let sequence = self.decide(|State { dispatcher, .. }, now_ms| {
            dispatcher.has_lease(now_ms).then(|| dispatcher.report(now_ms, report))
        });
        let sequence = sequence.ok_or(Unavailable)?;
        let shown = async {
            let mut saved = self.ledger.saved.subscribe();
            let (_, version) = *saved.wait_for(|(saved, _)| *saved >= sequence).await.ok()?;
            self.ledger
                .roster_version
                .subscribe()
                .wait_for(|has| *has >= version)
                .await
                .ok()
                .map(drop)
        };
        timeout(SAVE_REPORT_TIMEOUT, shown).await.ok().flatten().ok_or(Unavailable)
    }

    /// Keeps a copy of the roster on disk, for ever. It can be fetched again, so failing is no harm.
    pub(super) async fn save_rosters(&self) {
        let mut version = self.ledger.roster_version.subscribe();
        while version.changed().await.is_ok() {
            let roster = self.state.lock().dispatcher.roster().clone();
            let path = self.node.data_dir.join(ROSTER_FILE);
            if let Ok(Err(error)) =
                spawn_blocking(move || spool::write_checked(&path, &encode(&roster))).await
            {
                tracing::warn!(%error, "cannot save the roster");
            }
            sleep(SAVE_ROSTER_GAP).await;
        }
    }

    /// Asks its liaison first, and then the others, any of which may know a newer leader.
    pub(super) async fn read_ledger(&self, path: String) -> Result<Page, Unavailable> {
        let (verifiers, read) = (&self.verifiers, encode(&ToVerifier::Read(path)));
        let (first, give_up) = (self.ledger.liaison.index(), Instant::now() + READ_TIMEOUT);
        for peer in verifiers.iter().cycle().skip(first).take(verifiers.len()) {
            if let Some(page) = ask(peer, read.clone(), READ_TIMEOUT).await {
                return Ok(page);
            }
            if Instant::now() > give_up {
                break;
            }
        }
        Err(Unavailable)
    }
}
