//! The answer book's dealings with its disk.
//!
//! Invariants:
//! - A disk that hangs holds two threads that write and [`READERS_MAX`] that read, and no caller for
//!   longer than its limit.
//! - While there is bad news that such a disk lacks, the pin is ahead of it.

use std::{
    sync::{
        Arc,
        atomic::{
            AtomicBool,
            Ordering::{Acquire, Relaxed, Release},
        },
    },
    time::{Duration, Instant},
};

use anyhow::Result;
use futures::future::OptionFuture;
use parking_lot::{Mutex, MutexGuard};
use tokio::{
    sync::{Notify, Semaphore, watch},
    task::{JoinHandle, spawn_blocking},
    time::timeout,
};

use super::{AnswerBook, WAIT_MAX, memory::Memory, receipt_id::SERIALS_PER_MS};

/// What a crash can cost: so much of the answers turn `unverified`, and drop out of lists.
const SAVE_EVERY: Duration = Duration::from_millis(500);
const TIDY_EVERY: Duration = Duration::from_secs(10);
const FIRST_TIDY_AFTER: Duration = Duration::from_secs(600);
const HUNG_AFTER: Duration = Duration::from_secs(10);
/// A gateway starts without a disk that takes longer.
const LOAD_WAIT_MAX: Duration = Duration::from_secs(3);
/// How far the pin goes ahead. The disk may be past the edition that is known here, by writes that
/// landed though they failed, or just before a crash.
const LEAD: u64 = 1 << 16;
pub const READERS_MAX: usize = 8;
pub const PIN_DATE_EVERY_MS: u64 = 60_000;

pub struct Saving {
    /// Whether the flags that the disk had at the start have been read.
    is_loaded: AtomicBool,
    /// Held while writing: how many of the verdicts' taints are on disk, and after how many losses.
    written: Mutex<(usize, u64)>,
    rounds: watch::Sender<Rounds>,
    /// Rung for what should not wait for the next regular save.
    pub urgent: Notify,
    readers: Arc<Semaphore>,
    /// Whether bad news may have been shown unsaved since the latest save began.
    is_overdue: AtomicBool,
}

#[derive(Default)]
struct Rounds {
    ended: u64,
    /// When the one that is under way began.
    began: Option<Instant>,
    has_failed: bool,
}

impl Saving {
    pub fn new() -> Self {
        let readers = Semaphore::new(READERS_MAX).into();
        let (is_loaded, written, rounds, urgent, is_overdue) = Default::default();
        Self { is_loaded, written, rounds, urgent, readers, is_overdue }
    }

    fn is_hung(&self) -> bool {
        self.rounds.borrow().began.is_some_and(|began| began.elapsed() > HUNG_AFTER)
    }
}

impl AnswerBook {
    /// Opens its file, unless that takes too long. Nothing is read from it or written before that is done.
    pub async fn await_disk(self: &Arc<Self>) {
        self.read_disk(LOAD_WAIT_MAX, |_| Ok(())).await;
    }

    /// Blocks.
    pub(super) fn load(&self) -> Result<()> {
        let is_loaded = &self.saving.is_loaded;
        let written = (!is_loaded.load(Acquire)).then(|| self.saving.written.lock());
        if let Some(mut written) = written.filter(|_| !is_loaded.load(Acquire)) {
            let taints = self.database.taints()?;
            *written = (taints.len(), self.database.losses.load(Relaxed));
            self.memory.lock().taints.extend(taints);
            self.copies.note_loss(written.1);
            is_loaded.store(true, Release);
        }
        Ok(())
    }

    /// Saves and tidies the book, for ever.
    pub async fn keep(self: Arc<Self>) {
        // The date may be wrong at a start, and is then soon set right.
        let mut tidy_at = Instant::now() + self.retention.min(FIRST_TIDY_AFTER);
        loop {
            _ = timeout(SAVE_EVERY, self.saving.urgent.notified()).await;
            let (book, tidies) = (self.clone(), Instant::now() >= tidy_at);
            let mut chores = spawn_blocking(move || {
                book.save();
                if tidies {
                    book.tidy();
                }
            });
            let (began, mut owning_up) = (Instant::now(), None::<JoinHandle<()>>);
            while timeout(SAVE_EVERY, &mut chores).await.is_err() {
                let mut memory = self.memory.lock();
                self.make_room(&mut memory, self.saving.is_hung());
                // Well before a warning would stop waiting for the disk.
                if owning_up.as_ref().is_none_or(JoinHandle::is_finished)
                    && began.elapsed() >= WAIT_MAX / 2
                    && (began.elapsed() >= HUNG_AFTER - WAIT_MAX || memory.has_urgent_row())
                {
                    let book = self.clone();
                    owning_up = Some(spawn_blocking(move || book.own_up()));
                }
            }
            OptionFuture::from(owning_up).await;
            tidy_at = if tidies { Instant::now() + TIDY_EVERY } else { tidy_at };
        }
    }

    fn make_room(&self, memory: &mut Memory, is_disk_away: bool) {
        if is_disk_away && memory.shed(self.now_ms()) {
            self.database.is_disowned.store(true, Relaxed);
        }
        memory.evict(self.now_ms());
    }

    /// Puts the pin ahead of the disk, even if the write that is under way should end. Blocks.
    fn own_up(&self) {
        self.pin.update(|pin| {
            self.saving.is_overdue.store(true, Relaxed);
            pin.edition = self.database.edition().map(|it| it + LEAD);
            self.pin_untold(pin);
        });
    }

    /// Writes and syncs what has changed, and then the pin. Blocks.
    pub(super) fn save(&self) {
        self.saving.rounds.send_modify(|it| it.began = Some(Instant::now()));
        let loaded = self.load();
        let (taints_saved, losses) = &mut *self.saving.written.lock();
        let mut memory = self.memory.lock();
        if std::mem::replace(losses, self.database.losses.load(Relaxed)) != *losses {
            *taints_saved = 0;
            memory.note_loss(self.now_ms());
            self.copies.note_loss(*losses);
        }
        self.saving.is_overdue.store(false, Relaxed);
        let rows = memory.unsaved.iter().map(|key| (*key, &memory.rows[key]));
        let answers: Vec<_> = rows.map(|(key, row)| (key, row.answer.clone())).collect();
        let is_new = memory.taints.len() != *taints_saved;
        let taints: Vec<_> = memory.taints.iter().filter(|_| is_new).cloned().collect();
        let has_bad_news = is_new || memory.has_urgent_row();
        let written = MutexGuard::unlocked(&mut memory, || {
            let written = loaded.and_then(|()| match answers.is_empty() && taints.is_empty() {
                true => Ok(()),
                false => self.database.write(&answers, &taints, has_bad_news),
            });
            self.pin.update(|pin| {
                let is_overdue = self.saving.is_overdue.load(Relaxed);
                let lead = if is_overdue || has_bad_news && written.is_err() { LEAD } else { 0 };
                pin.edition = self.database.edition().map(|edition| edition + lead);
                self.pin_untold(pin);
                // Not on a full disk, where trying would cost the whole pin.
                let date_ms = self.dates().lasting_ms;
                let is_due = pin.date_ms.is_none_or(|it| it.abs_diff(date_ms) >= PIN_DATE_EVERY_MS);
                if is_due && written.is_ok() && !answers.is_empty() {
                    pin.date_ms = Some(date_ms);
                }
            });
            written
        });
        if written.is_ok() {
            *taints_saved = taints.len().max(*taints_saved);
            answers.iter().for_each(|(key, answer)| memory.note_saved(*key, answer));
            // Now there is room for what the keepers have of that.
            self.database.losses.fetch_add(std::mem::take(&mut memory.has_shed).into(), Relaxed);
        }
        self.make_room(&mut memory, written.is_err());
        drop(memory);
        if let (false, Err(error)) = (self.saving.rounds.borrow().has_failed, &written) {
            tracing::error!(%error, "cannot save the answer book; free some disk before a restart");
        }
        self.saving.rounds.send_modify(|it| {
            *it = Rounds { ended: it.ended + 1, began: None, has_failed: written.is_err() }
        });
    }

    pub(super) fn tidy(&self) {
        let start_ms = self.window_start_ms();
        let keep = |answer: &_| self.is_in_window(answer, start_ms);
        _ = self.database.forget(start_ms * SERIALS_PER_MS, keep);
    }

    /// Whether all that is in the book now could be saved within `limit`.
    pub async fn flush(&self, limit: Duration) -> bool {
        let mut rounds = self.saving.rounds.subscribe();
        let due = Some(rounds.borrow()).map(|it| it.ended + 1 + u64::from(it.began.is_some()));
        self.saving.urgent.notify_one();
        let limit = if self.saving.is_hung() { Duration::ZERO } else { limit };
        let ended = timeout(limit, rounds.wait_for(|it| Some(it.ended) >= due)).await;
        ended.is_ok_and(|rounds| rounds.is_ok_and(|it| !it.has_failed))
    }

    /// What `read` gives on a thread of its own, unless it fails or takes longer than `limit`.
    pub(super) async fn read_disk<T: Send + 'static>(
        self: &Arc<Self>,
        limit: Duration,
        read: impl FnOnce(&Self) -> Result<T> + Send + 'static,
    ) -> Option<T> {
        let (book, readers) = (self.clone(), self.saving.readers.clone());
        let turn = timeout(limit, readers.acquire_owned()).await.ok()?;
        let reading = spawn_blocking(move || (book.load().and_then(|()| read(&book)), turn).0);
        timeout(limit, reading).await.ok()?.ok()?.ok()
    }

    /// Whether the last save failed, or this one hangs.
    pub fn disk_failing(&self) -> bool {
        self.saving.is_hung() || self.saving.rounds.borrow().has_failed
    }
}
