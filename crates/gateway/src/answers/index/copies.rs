//! Each gateway's lines are also in the index of the next in the pool file, so that lists outlive either disk.
//!
//! Invariants:
//! - A keeper reads all that it should have from both its neighbours, whenever it or they may have lost a line. In
//!   between it takes each change.
//! - It moves past a page only once that is on its disk.
//! - No line is copied before its user has its receipt, so no copy has to be withdrawn.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use anyhow::Result;
use hearthmesh_host::checksum::unpack;
use redb::{ReadableDatabase, ReadableTable};
use serde::{Deserialize, Serialize};
use tokio::{
    task::spawn_blocking,
    time::{sleep, timeout},
};

use super::{Damaged, Index, Key, LINES, Line};

/// A keeper that falls further behind reads the whole index again.
const CHANGES_MAX: usize = 1 << 13;
/// So many changes, and as many saved lines.
const LINES_IN_A_PAGE: usize = 512;
/// A keeper's question waits so long for a change.
const CHANGE_WAIT_MAX: Duration = Duration::from_secs(1);
/// Each page costs its keeper a sync. This is what a crash can cost the lists, beside a round trip.
const PAGE_GAP: Duration = Duration::from_millis(100);
const TRY_AGAIN_AFTER: Duration = Duration::from_millis(500);

/// A gateway's place among all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Keeper {
    /// Its index in the pool file.
    pub seat: u16,
    /// How many that file lists.
    pub gateways: u16,
}

impl Keeper {
    /// Whether `one` seat comes right before the `other`, round the ring.
    fn precedes(self, one: u16, other: u16) -> bool {
        (u32::from(one) + 1).checked_rem(self.gateways.into()) == Some(other.into())
    }

    fn is_beside(self, peer: u16) -> bool {
        self.precedes(peer, self.seat) || self.precedes(self.seat, peer)
    }

    /// A seat that has left the pool file counts on round the ring, so its lines have two keepers again.
    fn keeps(self, line: &Line) -> bool {
        let giver = line.receipt.gateway;
        giver.checked_rem(self.gateways) == Some(self.seat) || self.precedes(giver, self.seat)
    }
}

/// How far a keeper has read an index. The default is at the start of any.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    series: u64,
    next_change: u64,
    /// None once it has had all earlier lines.
    next_line: Option<Key>,
}

/// Some lines for a keeper.
#[derive(Clone, Serialize, Deserialize)]
pub struct Page {
    lines: Vec<Line>,
    next: Cursor,
    /// Whether the next page is ready.
    has_more: bool,
}

/// The latest lines that this run has revealed or changed.
pub(super) struct Changes {
    /// Random. A cursor of another series has to begin again.
    series: u64,
    first: u64,
    lines: VecDeque<Line>,
}

impl Changes {
    pub(super) fn new() -> Self {
        Self { series: rand::random_range(1..=u64::MAX), first: 0, lines: VecDeque::new() }
    }

    pub(super) fn push(&mut self, line: Line) {
        self.lines.push_back(line);
        if self.lines.len() > CHANGES_MAX {
            self.lines.pop_front();
            self.first += 1;
        }
    }

    fn since(&self, mut next: Cursor) -> Page {
        let end = self.first + self.lines.len() as u64;
        if next.series != self.series || !(self.first..=end).contains(&next.next_change) {
            // These come again, since a disk that fails gives no earlier lines.
            let next_line = Some(Key::default());
            next = Cursor { series: self.series, next_change: self.first, next_line };
        }
        let lines = self.lines.range((next.next_change - self.first) as usize..);
        let lines = Vec::from_iter(lines.take(LINES_IN_A_PAGE).cloned());
        next.next_change += lines.len() as u64;
        Page { lines, next, has_more: next.next_change < end }
    }
}

impl Index {
    /// What this `keeper` should have beyond its `cursor`. It waits a moment if there is nothing.
    pub async fn page(self: &Arc<Self>, keeper: Keeper, cursor: Cursor) -> Page {
        let (changed, changes) =
            (self.changed.notified(), || self.memory.lock().changes.since(cursor));
        let mut page = changes();
        if let Some(from) = page.next.next_line {
            if let Some((lines, next_line)) = self.in_turn(move |it| it.read_on(from)).await {
                page.lines.extend(lines);
                page.next.next_line = next_line;
                page.has_more |= next_line.is_some();
            }
        } else if page.lines.is_empty() {
            _ = timeout(CHANGE_WAIT_MAX, changed).await;
            page = changes();
        }
        page.lines.retain(|it| keeper.keeps(it));
        page
    }

    /// The next lines `from` that key on, saved or not, and where more begin. Blocks.
    fn read_on(&self, from: Key) -> Result<(Vec<Line>, Option<Key>)> {
        self.with_file(|file| {
            let overrides = self.overrides(|key| *key >= from);
            let table = file.begin_read()?.open_table(LINES)?;
            let mut lines = BTreeMap::new();
            for saved in table.range(from..)?.take(LINES_IN_A_PAGE + 1) {
                let (key, line) = saved?;
                lines.insert(key.value(), Some(unpack(line.value()).ok_or(Damaged)?));
            }
            lines.extend(overrides);
            let next = lines.keys().nth(LINES_IN_A_PAGE).copied();
            Ok((lines.into_values().take(LINES_IN_A_PAGE).flatten().collect(), next))
        })
    }

    /// Takes in what the `keeper` that this gateway is should have of a `peer`'s index, for ever. `ask` gives a page,
    /// unless the peer is silent. `heed` is shown the lines of each, once lists can have them.
    pub async fn follow<F: Future<Output = Option<Page>>>(
        self: &Arc<Self>,
        (keeper, peer): (impl Fn() -> Keeper, u16),
        ask: impl Fn(Keeper, Cursor) -> F,
        heed: impl Fn(&[Line]),
    ) {
        let (mut cursor, mut began_with) = (Cursor::default(), None);
        loop {
            let (keeper, loss) = (keeper(), self.last_loss());
            if began_with.replace((keeper, loss)) != Some((keeper, loss)) {
                cursor = Cursor::default();
            }
            let take_page = async {
                keeper.is_beside(peer).then_some(())?;
                let (page, index) = (ask(keeper, cursor).await?, self.clone());
                spawn_blocking(move || index.merge(&page.lines).map(|()| page)).await.ok()?.ok()
            };
            let Some(Page { lines, next, has_more }) = take_page.await else {
                sleep(TRY_AGAIN_AFTER).await;
                continue;
            };
            heed(&lines);
            cursor = next;
            if !has_more {
                sleep(PAGE_GAP).await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use hearthmesh_protocol::{Holder, Mark};
    use hearthmesh_trust::{Book, BookOptions, RunId};
    use parking_lot::Mutex;
    use tempfile::TempDir;
    use tokio::task::JoinSet;

    use super::{super::Reader, *};

    /// Gateways that follow each other. Each can be started again on an empty disk.
    struct Ring {
        indexes: Arc<Mutex<Vec<Arc<Index>>>>,
        nodes: Vec<(TempDir, JoinSet<()>)>,
    }

    impl Ring {
        fn new(gateways: u16) -> Self {
            let dirs = Vec::from_iter((0..gateways).map(|_| tempfile::tempdir().unwrap()));
            let indexes = Vec::from_iter(dirs.iter().map(|it| Index::new(it.path())));
            let nodes = dirs.into_iter().map(|it| (it, JoinSet::new())).collect();
            let mut ring = Self { indexes: Arc::new(indexes.into()), nodes };
            (0..gateways).for_each(|seat| ring.lose_disk(seat));
            ring
        }

        fn lose_disk(&mut self, seat: u16) {
            let (dir, mut tasks) = (tempfile::tempdir().unwrap(), JoinSet::new());
            let (own, gateways) = (Index::new(dir.path()), self.nodes.len() as u16);
            self.indexes.lock()[usize::from(seat)] = own.clone();
            for peer in (0..gateways).filter(|it| *it != seat) {
                let (own, indexes) = (own.clone(), self.indexes.clone());
                tasks.spawn(async move {
                    let ask = |keeper, cursor| {
                        let index = indexes.lock()[usize::from(peer)].clone();
                        async move { Some(index.page(keeper, cursor).await) }
                    };
                    own.follow((|| Keeper { seat, gateways }, peer), ask, |_| ()).await;
                });
            }
            self.nodes[usize::from(seat)] = (dir, tasks);
        }

        fn index(&self, seat: u16) -> Arc<Index> {
            self.indexes.lock()[usize::from(seat)].clone()
        }

        async fn until_it_lists(&self, seat: u16, lines: &[Line]) {
            let index = self.index(seat);
            let waiting = async {
                while index.scan(Reader::List, (1, 0), usize::MAX, |_| true).await.as_deref()
                    != Some(lines)
                {
                    sleep(PAGE_GAP).await;
                }
            };
            timeout(Duration::from_secs(60), waiting).await.expect("it gets them all");
        }
    }

    #[tokio::test]
    async fn lines_outlive_every_disk_in_turn_and_none_is_copied_before_its_user_has_it() {
        let mut ring = Ring::new(3);
        let mut book = Book::new(BookOptions { gateway: 2, run: RunId(1), retention_ms: 1 });
        let (giver, mut open) = (ring.index(2), |at| book.open(0, at, 1, &[]));
        giver.open_line(open(0));
        let mut lines = Vec::new();
        // More than the changes that are kept, and few of them on its own disk.
        for at in 1..CHANGES_MAX + 2 * LINES_IN_A_PAGE {
            let line = Line { receipt: open(at as u64), later: Vec::new() };
            giver.open_line(line.receipt);
            giver.reveal(&line);
            lines.push(line);
            if at == LINES_IN_A_PAGE {
                giver.save();
            }
        }
        ring.until_it_lists(0, &lines).await;
        lines[7].later.push(Holder { name: "s1-9".parse().unwrap(), mark: Mark::Invitation(9) });
        giver.put(lines[7].receipt, lines[7].later.clone());
        ring.until_it_lists(0, &lines).await;
        for seat in [2, 0, 2] {
            ring.lose_disk(seat);
            ring.until_it_lists(seat, &lines).await;
        }
        ring.until_it_lists(1, &[]).await;
    }
}
