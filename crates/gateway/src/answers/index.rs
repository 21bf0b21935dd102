//! The receipts that this gateway has given, and those of the gateway before it, by date and user. It only proposes
//! answers for lists: no label rests on it.
//!
//! The latest have a row each in one [copied table](hearthmesh_host::copies). They then move to the [archive].
//!
//! Invariants:
//! - It lacks no answer that began after its [last loss](Index::last_loss), and that it has not
//!   [dropped](Index::kept_from_ms). Each start counts as a loss.
//! - It has no answer whose user has yet to get its receipt, so no copy has to be withdrawn.
//! - A row is named by its contents, and never replaced. So no peer can take one back.
//! - A list waits behind one stream of taints at most, however many are open.

mod archive;
mod format3;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, HashSet},
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::{Duration, Instant},
};

use anyhow::Result;
use hearthmesh_host::copies::{Kind, Row, Table, View};
pub(super) use hearthmesh_ledger::database::is_damage;
use hearthmesh_protocol::{Flag, Holder, decode, encode};
use hearthmesh_trust::{AnswerId, Answers, Numbers, Receipt, RunId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

pub use self::archive::PERIOD_S;

const SCAN_WAIT_MAX: Duration = Duration::from_secs(5);

const OLD_BOOK_CACHE_BYTES: usize = 4 << 20;

/// Opens format 1's book only once its checksums hold.
pub(super) fn builder() -> redb::Builder {
    hearthmesh_ledger::database::builder(OLD_BOOK_CACHE_BYTES)
}

/// One answer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Line {
    pub receipt: Receipt,
    /// Who served it beside its first route.
    pub later: Vec<Holder>,
}

impl Line {
    pub fn as_record(&self) -> Answers {
        let mut row = hearthmesh_trust::Row::default();
        row.later.clone_from(&self.later);
        Answers::of_one(self.receipt.id, &row)
    }

    /// So writes stay near the end of the file, and a list skips from second to second past other users' answers.
    /// An answer that gains later volunteers gets a further row.
    fn to_row(&self) -> Row {
        let (Receipt { time_ms, user, id, gateway, .. }, value) = (self.receipt, encode(self));
        Row {
            key: (time_ms / 1_000, user, id.number, hash(&value)),
            giver: gateway,
            rank: 0,
            value,
        }
    }

    fn of(row: &Row) -> Option<Self> {
        decode(&row.value).ok()
    }
}

fn hash(bytes: &[u8]) -> u64 {
    u64::from_le_bytes(blake3::hash(bytes).as_bytes().as_chunks().0[0])
}

/// Whom a scan is for.
#[derive(Clone, Copy)]
pub enum Reader {
    /// A user who waits for a list.
    List,
    /// A stream of taints. Each of those scans at every taint, and tries again if it had no turn.
    Follower,
}

/// All that taints any answer.
#[derive(Default)]
pub struct Taints {
    pub answers: BTreeMap<RunId, Numbers>,
    pub flags: Vec<Flag>,
}

impl Taints {
    fn has_any(&self, run: RunId, first: u64, last: u64) -> bool {
        self.answers
            .get(&run)
            .is_some_and(|it| it.contains(first) || it.rank(last) > it.rank(first))
    }

    fn blames(&self, holder: &Holder) -> bool {
        self.flags.iter().any(|it| it.blames(holder))
    }

    fn covers(&self, Line { receipt, later }: &Line) -> bool {
        self.answers.get(&receipt.id.run).is_some_and(|it| it.contains(receipt.id.number))
            || receipt.route(later).iter().any(|it| self.blames(it))
    }
}

/// Looks for the earliest `limit` of the tainted answers that `user` began to get from `from_ms` on.
struct Search {
    user: u64,
    from_ms: u64,
    limit: usize,
    taints: Taints,
    found: BTreeMap<(u64, AnswerId), Line>,
}

impl Search {
    /// Whether an answer from between these two dates could be among those.
    fn has_room(&self, first_ms: u64, last_ms: u64) -> bool {
        let latest = self.found.last_key_value().filter(|_| self.found.len() >= self.limit);
        last_ms >= self.from_ms && latest.is_none_or(|((latest_ms, _), _)| first_ms <= *latest_ms)
    }

    fn add(&mut self, line: Line) {
        let Receipt { time_ms, id, user, .. } = line.receipt;
        if user != self.user || !self.has_room(time_ms, time_ms) {
            return;
        }
        let known = &mut self.found.entry((time_ms, id)).or_insert_with(|| line.clone()).later;
        let mut more = line.later;
        more.retain(|it| !known.contains(it));
        known.extend(more);
        if self.found.len() > self.limit {
            self.found.pop_last();
        }
    }

    fn read_lines(mut self, view: &View) -> Result<Self> {
        let (user, mut from_s) = (self.user, Some(self.from_ms / 1_000));
        while let Some(from) = from_s.filter(|it| self.has_room(it.saturating_mul(1_000), u64::MAX))
            && let Some(next) = view.rows((from, user, 0, 0)..)?.next()
        {
            let (second, ..) = next?.key;
            for row in view.rows((second, user, 0, 0)..=(second, user, u64::MAX, u64::MAX))? {
                if let Some(line) = Line::of(&row?).filter(|it| self.taints.covers(it)) {
                    self.add(line);
                }
            }
            from_s = second.checked_add(1);
        }
        Ok(self)
    }
}

/// What the index may do with old answers.
#[derive(Clone, Copy)]
pub struct Ages {
    /// Those from before this date move to the archive.
    pub archived_before_ms: u64,
    /// One is dropped once it began before this date, and expired before that time of the ledger's. So one clock that
    /// is wrong drops none.
    pub dropped_before_ms: (u64, u64),
    /// Beyond this the earliest are dropped all the same.
    pub bytes_max: u64,
}

pub struct Index {
    pub lines: Arc<Table>,
    pub archive: Arc<Table>,
    /// The answers whose users have yet to get their receipts.
    unseen: Mutex<HashSet<AnswerId>>,
    kept_from_ms: AtomicU64,
    /// When a gateway last left the pool. Nobody can say that the copies of its lines are whole.
    last_departure: Mutex<Option<Instant>>,
    /// Held by the one stream of taints that may scan, or wait to.
    followers_turn: tokio::sync::Mutex<()>,
}

impl Index {
    pub fn new(data_dir: &Path) -> Arc<Self> {
        let (unseen, kept_from_ms, last_departure, followers_turn) = Default::default();
        Arc::new(Self {
            lines: Table::new(Kind::Lines, data_dir, Some(format3::take_lines)),
            archive: Table::new(Kind::Archive, data_dir, None),
            unseen,
            kept_from_ms,
            last_departure,
            followers_turn,
        })
    }

    /// Begins to save.
    pub fn start(&self) {
        self.lines.start();
        self.archive.start();
    }

    /// Shows `heed` the lines that peers give, once lists can have them, and None for whatever is archived.
    pub fn heed_copies(&self, heed: impl Fn(Option<&[Line]>) + Clone + Send + Sync + 'static) {
        let heed_archive = heed.clone();
        self.lines.set_filter(Box::new(move |rows, take| {
            let lines = Vec::from_iter(rows.iter().filter_map(Line::of));
            take(&Vec::from_iter(lines.iter().map(Line::to_row)));
            heed(Some(&lines));
        }));
        self.archive.set_filter(Box::new(move |mut rows, take| {
            rows.retain(|it| it.rank == 0);
            take(&rows);
            if !rows.is_empty() {
                heed_archive(None);
            }
        }));
    }

    /// An answer has begun, which it is not to have until that is [revealed](Self::reveal).
    pub fn conceal(&self, id: AnswerId) {
        self.unseen.lock().insert(id);
    }

    /// Says whether the answer was concealed until now.
    pub fn reveal(&self, id: AnswerId) -> bool {
        self.unseen.lock().remove(&id)
    }

    /// Adds an answer, or more of its later volunteers, unless it is concealed.
    pub fn put(&self, line: &Line) {
        if !self.unseen.lock().contains(&line.receipt.id) {
            self.lines.put(&[line.to_row()]);
        }
    }

    /// Adds any number of `lines`, and syncs them. Blocks.
    pub fn import(&self, lines: &[Line]) -> Result<()> {
        self.lines.import(&Vec::from_iter(lines.iter().map(Line::to_row)))
    }

    /// The lines that have later volunteers, and are not archived. Blocks.
    pub fn moved(&self) -> Result<Vec<Line>> {
        let has_moved = |row: Row| Line::of(&row).filter(|it| !it.later.is_empty());
        self.lines
            .look(|it| it.rows(..)?.filter_map(|row| row.map(has_moved).transpose()).collect())
    }

    pub fn note_departure(&self) {
        *self.last_departure.lock() = Some(Instant::now());
    }

    pub fn last_loss(&self) -> Instant {
        let loss = self.lines.last_loss().max(self.archive.last_loss());
        self.last_departure.lock().map_or(loss, |it| it.max(loss))
    }

    /// Since its start it has dropped no answer that began at this date or later. 0 if it has dropped none.
    pub fn kept_from_ms(&self) -> u64 {
        self.kept_from_ms.load(SeqCst)
    }

    /// Whether the last save failed, or this one hangs.
    pub fn is_disk_failing(&self) -> bool {
        self.lines.is_disk_failing()
    }

    /// Blocks, but not for long.
    pub fn save_before_exit(&self) {
        self.lines.save_before_exit();
    }

    /// The earliest `limit` of the answers that `user` began to get from `from_ms` on, and that have any of these
    /// `taints`. None if the disk fails.
    pub async fn scan(
        &self,
        reader: Reader,
        (user, from_ms): (u64, u64),
        limit: usize,
        taints: Taints,
    ) -> Option<Vec<Line>> {
        let _turn = match reader {
            Reader::List => None,
            Reader::Follower => {
                Some(timeout(SCAN_WAIT_MAX, self.followers_turn.lock()).await.ok()?)
            }
        };
        let search = Search { user, from_ms, limit, taints, found: BTreeMap::new() };
        // In this order, so that a line which is being archived is seen in one place or the other.
        let search = self.lines.read(SCAN_WAIT_MAX, |it| search.read_lines(it)).await?;
        let search = self.archive.read(SCAN_WAIT_MAX, |it| archive::search(search, it)).await?;
        Some(search.found.into_values().collect())
    }

    /// Archives and drops what has reached these `ages`. Blocks.
    pub fn tidy(&self, ages: Ages) -> Result<()> {
        let before_s = ages.archived_before_ms / 1_000;
        while let Some((rows, keys)) = self.lines.look(|it| archive::pack_earliest(it, before_s))? {
            self.archive.import(&rows)?;
            self.lines.remove(&keys)?;
        }
        let (date_ms, horizon_ms) = ages.dropped_before_ms;
        while let Some((end_ms, expires_ms)) = self.archive.look(archive::earliest_period)?
            && (end_ms <= date_ms && expires_ms < horizon_ms
                || self.archive.bytes(0).0 > ages.bytes_max)
        {
            self.kept_from_ms.fetch_max(end_ms, SeqCst);
            self.archive.drop_before(end_ms / 1_000)?;
        }
        if self.archive.has_spare_all() {
            self.lines.release_before(before_s)?;
        }
        self.archive.release_before(self.kept_from_ms() / 1_000)
    }
}
