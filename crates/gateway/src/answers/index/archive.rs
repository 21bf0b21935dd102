//! Packs lines for keeping, and finds the tainted ones among them. journal/copied-tables.md has the figures.
//!
//! A *batch* is some of one run's lines from one *period*. Its head names each of their volunteers once, and its blocks
//! have each user's lines as small numbers. So a list passes over a batch that nothing taints after one row, and over
//! other users' blocks unread.
//!
//! Invariant: a batch is named by its lines, so two gateways that pack the same ones make the same rows.

use std::{collections::BTreeMap, hash::Hash};

use anyhow::Result;
use hearthmesh_host::copies::{Key, Row, View};
use hearthmesh_protocol::{Holder, PerStage, decode, encode};
use hearthmesh_trust::{AnswerId, BegunIn, Receipt, RunId};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::{Line, Search};

pub const PERIOD_S: u64 = 600;
/// Few enough that a block seldom needs a page of the file to itself.
const LINES_IN_A_BLOCK: usize = 64;

/// Under the key (period, 0, batch, 0).
#[derive(Serialize, Deserialize)]
struct Head {
    run: RunId,
    /// The least and the greatest of its answers'.
    numbers: (u64, u64),
    /// The latest of its answers'.
    expires_ms: u64,
    settings: Vec<Setting>,
    holders: Vec<Holder>,
}

/// What seldom changes from one receipt to the next: its gateway, secret, epoch and version of the roster.
type Setting = (u16, u16, BegunIn, u64);

/// Under the key (period, user, batch, n), where n counts from 1.
#[derive(Default, Serialize, Deserialize)]
struct Block {
    entries: Vec<Entry>,
}

/// A line. Its setting and volunteers are places in the head's lists.
#[derive(Serialize, Deserialize)]
struct Entry {
    /// How far its [`Marks`] are from the last entry's.
    steps: [i64; 3],
    setting: u32,
    first_route: PerStage<u32>,
    later: Vec<u32>,
}

/// An answer's date, its number, and how much its expiry exceeds that date.
type Marks = [u64; 3];

/// Gives each value a number, in the order in which they first come.
struct Places<T>(FxHashMap<T, u32>, Vec<T>);

impl<T: Copy + Eq + Hash> Places<T> {
    fn of(&mut self, value: T) -> u32 {
        *self.0.entry(value).or_insert_with(|| {
            self.1.push(value);
            self.1.len() as u32 - 1
        })
    }
}

/// A batch that is being packed.
struct Packer {
    giver: u16,
    name: blake3::Hasher,
    numbers: (u64, u64),
    expires_ms: u64,
    settings: Vec<Setting>,
    holders: Places<Holder>,
    /// Each user's unfinished block, with the marks of its last entry.
    open: BTreeMap<u64, (Block, Marks)>,
    /// Each with its user.
    finished: Vec<(u64, bytes::Bytes)>,
}

impl Packer {
    fn new(giver: u16) -> Self {
        let (name, settings, open, finished) = Default::default();
        let holders = Places(FxHashMap::default(), Vec::new());
        Self {
            giver,
            name,
            numbers: (u64::MAX, 0),
            expires_ms: 0,
            settings,
            holders,
            open,
            finished,
        }
    }

    fn add(&mut self, row: &Row, Line { receipt, later }: Line) {
        let Receipt { gateway, secret, id, user, time_ms, begun_in, roster_version, .. } = receipt;
        self.name.update(&row.key.3.to_le_bytes());
        self.numbers = (self.numbers.0.min(id.number), self.numbers.1.max(id.number));
        self.expires_ms = self.expires_ms.max(id.expires_ms);
        let setting = (gateway, secret, begun_in, roster_version);
        let setting = self.settings.iter().rposition(|it| *it == setting).unwrap_or_else(|| {
            self.settings.push(setting);
            self.settings.len() - 1
        });
        let (block, last) = self.open.entry(user).or_default();
        let marks = [time_ms, id.number, id.expires_ms.wrapping_sub(time_ms)];
        let steps = std::array::from_fn(|at| marks[at].wrapping_sub(last[at]) as i64);
        *last = marks;
        block.entries.push(Entry {
            steps,
            setting: setting as u32,
            first_route: receipt.route(&[]).into_iter().map(|it| self.holders.of(it)).collect(),
            later: later.into_iter().map(|it| self.holders.of(it)).collect(),
        });
        if block.entries.len() == LINES_IN_A_BLOCK {
            self.finished.push((user, encode(block)));
            self.open.remove(&user);
        }
    }

    fn into_rows(self, period: u64, run: RunId) -> impl Iterator<Item = Row> {
        let Self { giver, name, numbers, expires_ms, settings, holders, open, finished } = self;
        let name = u64::from_le_bytes(name.finalize().as_bytes().as_chunks().0[0]);
        let head = (0, encode(&Head { run, numbers, expires_ms, settings, holders: holders.1 }));
        let open = open.into_iter().map(|(user, (block, _))| (user, encode(&block)));
        let all = [head].into_iter().chain(finished).chain(open).zip(0..);
        all.map(move |((user, value), at)| Row {
            key: (period, user, name, at),
            giver,
            rank: 0,
            value,
        })
    }
}

/// Packs the `lines` of the earliest period that has any from before that second. Gives the archive's new rows, and
/// the keys of those lines.
pub(super) fn pack_earliest(lines: &View, before_s: u64) -> Result<Option<(Vec<Row>, Vec<Key>)>> {
    let Some((first_s, ..)) = lines.first_from(0)?.map(|it| it.key).filter(|it| it.0 < before_s)
    else {
        return Ok(None);
    };
    let period = first_s - first_s % PERIOD_S;
    let (mut packers, mut keys) = (BTreeMap::new(), Vec::new());
    for row in lines.rows(..(before_s.min(period + PERIOD_S), 0, 0, 0))? {
        let row = row?;
        if let Some(line) = Line::of(&row) {
            let packer = packers.entry(line.receipt.id.run);
            packer.or_insert_with(|| Packer::new(row.giver)).add(&row, line);
        }
        keys.push(row.key);
    }
    let mut rows =
        Vec::from_iter(packers.into_iter().flat_map(|(run, it)| it.into_rows(period, run)));
    rows.sort_by_key(|it| it.key);
    Ok(Some((rows, keys)))
}

/// The heads of a `period`'s batches, each with its name.
fn heads(archive: &View, period: u64) -> Result<Vec<(u64, Head)>> {
    let rows = archive.rows((period, 0, 0, 0)..(period, 1, 0, 0))?.collect::<Result<Vec<_>>>()?;
    let heads = rows.into_iter().filter(|it| it.key.3 == 0);
    Ok(heads.filter_map(|it| Some((it.key.2, decode(&it.value).ok()?))).collect())
}

/// The date at which the earliest period ends, and the latest expiry of its answers.
pub(super) fn earliest_period(archive: &View) -> Result<Option<(u64, u64)>> {
    let Some((period, ..)) = archive.first_from(0)?.map(|it| it.key) else { return Ok(None) };
    let expires_ms = heads(archive, period)?.iter().map(|(_, it)| it.expires_ms).max();
    let end_ms = period.checked_add(PERIOD_S).and_then(|it| it.checked_mul(1_000));
    Ok(end_ms.map(|it| (it, expires_ms.unwrap_or(0))))
}

pub(super) fn search(mut search: Search, archive: &View) -> Result<Search> {
    let (first_s, mut blamed) = (search.from_ms / 1_000, FxHashMap::default());
    let mut from_s = Some(first_s - first_s % PERIOD_S);
    while let Some(from) = from_s
        && let Some((period, ..)) = archive.first_from(from)?.map(|it| it.key)
        && search.has_room(period.saturating_mul(1_000), u64::MAX)
    {
        for (name, head) in heads(archive, period)? {
            let is_blamed =
                |it: &Holder| *blamed.entry(*it).or_insert_with(|| search.taints.blames(it));
            let are_blamed = Vec::from_iter(head.holders.iter().map(is_blamed));
            if are_blamed.contains(&true)
                || search.taints.has_any(head.run, head.numbers.0, head.numbers.1)
            {
                let user = search.user;
                for row in archive.rows((period, user, name, 1)..=(period, user, name, u64::MAX))? {
                    let Ok(block) = decode(&row?.value) else { continue };
                    if !search_block(&mut search, (&head, &are_blamed), block) {
                        break;
                    }
                }
            }
        }
        from_s = period.checked_add(1);
    }
    Ok(search)
}

/// Says whether the user's later blocks of this batch can have anything to add.
fn search_block(search: &mut Search, (head, are_blamed): (&Head, &[bool]), block: Block) -> bool {
    let mut marks = Marks::default();
    for entry in block.entries {
        marks = std::array::from_fn(|at| marks[at].wrapping_add(entry.steps[at] as u64));
        let [time_ms, number, _] = marks;
        let mut route = entry.first_route.iter().chain(&entry.later);
        let is_tainted = route.any(|it| are_blamed.get(*it as usize) == Some(&true))
            || search.taints.answers.get(&head.run).is_some_and(|it| it.contains(number));
        if is_tainted
            && search.has_room(time_ms, time_ms)
            && let Some(line) = head.unpack(search.user, marks, &entry)
        {
            search.add(line);
        }
    }
    // They are in order only by the second.
    search.has_room(marks[0] - marks[0] % 1_000, u64::MAX)
}

impl Head {
    fn unpack(&self, user: u64, [time_ms, number, life_ms]: Marks, entry: &Entry) -> Option<Line> {
        let holder = |place: &u32| self.holders.get(*place as usize).copied();
        let (gateway, secret, begun_in, roster_version) =
            *self.settings.get(entry.setting as usize)?;
        let id = AnswerId { run: self.run, number, expires_ms: time_ms.wrapping_add(life_ms) };
        let first_route =
            entry.first_route.iter().map(|it| holder(it).map(|it| (it.name.index, it.mark)));
        let first_route = first_route.collect::<Option<_>>()?;
        let receipt =
            Receipt { gateway, secret, id, user, time_ms, begun_in, roster_version, first_route };
        Some(Line { receipt, later: entry.later.iter().map(holder).collect::<Option<_>>()? })
    }
}
