//! The part of the answer book that is in memory. No I/O.

use std::collections::{BTreeMap, HashSet, VecDeque};

use hearthmesh_protocol::Flag;

use super::{
    answer::{Answer, Check, Trust},
    database::Key,
};

/// About two minutes' worth at the target's rate, which is how long a full disk costs nothing.
pub const ANSWERS_IN_MEMORY: usize = 1 << 16;
/// While the disk is away, so many of them may be kept for their news.
pub const URGENT_ROWS_MAX: usize = ANSWERS_IN_MEMORY / 4 * 3;

#[derive(Default)]
pub struct Memory {
    pub last_serial: u64,
    pub rows: BTreeMap<Key, Row>,
    /// The rows that have changed since they were last saved.
    pub unsaved: HashSet<Key>,
    /// Each taints all answers through its volunteer.
    pub taints: HashSet<Flag>,
    /// The latest news that some other node has yet to take, and how much there has been in all.
    pub news: VecDeque<(Key, Answer)>,
    pub news_count: u64,
    /// How many rows have turned tainted here.
    pub taint_count: u64,
    /// No answer is older than this, as far as is known.
    pub founded_ms: u64,
    /// When a row was last dropped unsaved.
    pub dropped_ms: u64,
    /// Whether news has been dropped unsaved since the disk last worked.
    pub has_shed: bool,
}

#[derive(Default)]
pub struct Row {
    pub answer: Answer,
    /// It has been here since its answer began, so the disk knows no more.
    pub is_whole: bool,
    /// The ledger has its passed check, so a response may tell of that.
    pub is_check_committed: bool,
    /// It has been `unverified`, which a passed check hides.
    pub was_unverified: bool,
    /// It has bad news that the disk lacks, so it stays until it is saved.
    pub is_urgent: bool,
}

impl Row {
    fn is_in_use(&self) -> bool {
        self.is_whole && self.answer.is_open() || self.check() == Some(Check::Running)
    }

    /// A check ends with a mark.
    pub fn check(&self) -> Option<Check> {
        self.answer.check.filter(|_| self.answer.trust < Trust::Checked)
    }
}

impl Memory {
    pub fn change(&mut self, key: Key) -> &mut Row {
        self.unsaved.insert(key);
        self.rows.entry(key).or_default()
    }

    /// Adds bad news to a row.
    pub fn apply(&mut self, key: Key, news: &Answer) -> &mut Row {
        let was = self.change(key).answer.trust;
        self.taint_count += u64::from(news.trust == Trust::Tainted && was != Trust::Tainted);
        let row = self.change(key);
        row.answer.merge(news);
        row.is_urgent = true;
        row
    }

    /// The same, for news that other nodes are to have too. Gives the count of all news, this included.
    pub fn spread(&mut self, key: Key, news: &Answer) -> u64 {
        let copy = self.apply(key, news).answer.to_copy();
        // A node that is so far behind asks for all of it when it starts.
        self.news.drain(..self.news.len().saturating_sub(4 * ANSWERS_IN_MEMORY));
        self.news.push_back((key, copy));
        self.news_count += 1;
        self.news_count
    }

    pub fn note_committed_check(&mut self, key: Key) {
        self.rows.entry(key).and_modify(|row| row.is_check_committed = true);
    }

    /// Whether it has bad news of an answer that the disk lacks.
    pub fn has_urgent_row(&self) -> bool {
        self.unsaved.iter().any(|key| self.rows[key].is_urgent)
    }

    /// What it has of an answer, and whether that is all there is.
    pub fn recall(&self, key: Key) -> (Answer, bool) {
        self.rows.get(&key).map(|row| (row.answer.clone(), row.is_whole)).unwrap_or_default()
    }

    pub fn note_saved(&mut self, key: Key, saved: &Answer) {
        let Some(row) = self.rows.get_mut(&key) else { return };
        if row.answer == *saved {
            row.is_urgent = false;
            self.unsaved.remove(&key);
        }
    }

    /// The disk has been lost, and is to have again all that is here.
    pub fn note_loss(&mut self, now_ms: u64) {
        self.dropped_ms = self.dropped_ms.max(now_ms);
        self.news.clone().iter().for_each(|(key, news)| _ = self.apply(*key, news));
        self.unsaved.extend(self.rows.keys());
        self.rows.values_mut().for_each(|row| row.is_urgent |= row.answer.has_news());
    }

    /// Drops the oldest news that a disk which is away has no prospect of taking, and says whether there was any.
    pub fn shed(&mut self, now_ms: u64) -> bool {
        let is_held = |row: &Row| row.is_urgent && !row.is_in_use();
        let excess =
            self.rows.values().filter(|it| is_held(it)).count().saturating_sub(URGENT_ROWS_MAX);
        for (key, _) in self.rows.extract_if(.., |_, row| is_held(row)).take(excess) {
            self.unsaved.remove(&key);
            (self.has_shed, self.dropped_ms) = (true, self.dropped_ms.max(now_ms));
        }
        excess > 0
    }

    /// Drops the oldest rows that can go. One that was never saved then reads as `unverified`.
    pub fn evict(&mut self, now_ms: u64) {
        let can_go = |_: &Key, row: &mut Row| !row.is_urgent && !row.is_in_use();
        let excess = self.rows.len().saturating_sub(ANSWERS_IN_MEMORY);
        for (key, _) in self.rows.extract_if(.., can_go).take(excess) {
            if self.unsaved.remove(&key) {
                self.dropped_ms = self.dropped_ms.max(now_ms);
            }
        }
    }
}
