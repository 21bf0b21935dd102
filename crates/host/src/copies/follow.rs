//! Keeps a peer's table level with this one.
//!
//! New rows are sent as they come. Whenever either side may have missed one, the two compare digests, and each gets
//! the other's rows of the spans that differ. So a restart costs an hour's rows, and not a month's.
//!
//! Invariant: new rows go from memory, and wait neither for this node's disk nor for a comparison.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::Notify,
    time::{Instant, sleep, timeout},
};

use super::{
    Keeper, Key, Kind, Memory, Ring, Row, TRY_AGAIN_AFTER, Table,
    file::{SPAN_S, Span, View},
    queue::Queue,
};

/// A slow link carries this in time. A page has at least one row, however large.
const PAGE_BYTES: usize = 256 << 10;
const PAGE_ROWS: usize = 2_048;
/// What a crash can cost, beside a round trip.
const SEND_GAP: Duration = Duration::from_millis(100);
/// How soon an idle node learns that its peer has a new life.
const GREET_EVERY: Duration = Duration::from_secs(1);
/// Less than any caller waits, which would take silence for a stalled link.
const DISK_WAIT: Duration = Duration::from_millis(1_400);

/// From one node's table to another's.
#[derive(Clone, Serialize, Deserialize)]
pub enum Call {
    /// Gives [`Reply::Taken`].
    Put {
        /// With none, it only asks for that table's life.
        rows: Vec<Row>,
        /// Whether the reply is to wait for their sync.
        is_awaited: bool,
        /// A spare may drop the rows from before this second.
        floor: Option<u64>,
    },
    /// Gives [`Reply::Digests`].
    Digests,
    /// Gives a [`Reply::Page`] of this giver's rows, from that key to the end of its span.
    Page(u16, Key),
}

/// To a [`Call`].
#[derive(Clone, Serialize, Deserialize)]
pub enum Reply {
    /// It has the rows, at least in memory.
    Taken {
        /// Its table's.
        life: u64,
        /// Whether they are known to be on its disk.
        is_synced: bool,
    },
    /// Of each span that it has rows of.
    Digests(BTreeMap<Span, u64>),
    /// With the key at which the next begins.
    Page(Vec<Row>, Option<Key>),
}

/// While this stays the same, neither side has missed a row: the two lives, and the outlet's overflows.
type Lives = (u64, Option<u64>, u64);

/// The way to one peer.
pub(super) struct Outlet {
    keeper: Keeper,
    ring: Ring,
    kind: Kind,
    unsent: Queue,
    /// Somebody waits for those.
    is_urgent: bool,
    wake: Arc<Notify>,
    floor: Option<u64>,
    /// None until a call has ended.
    has_answered: Option<bool>,
    peers_life: Option<u64>,
    overflows: u64,
    /// How many calls have left `unsent` without the peer's word that it has synced them.
    unsynced_calls: u64,
    /// As they were when the last whole comparison began.
    level_in: Option<Lives>,
}

impl Outlet {
    pub fn offer(&mut self, rows: &[Row]) {
        let (ring, keeper, kind) = (self.ring, self.keeper, self.kind);
        let rows = rows.iter().filter(|it| ring.is_kept_by(keeper, kind, it.giver));
        self.overflows += u64::from(!self.unsent.add(rows));
    }

    pub fn hurry(&mut self) {
        self.is_urgent = true;
        self.wake.notify_one();
    }

    /// While this stays the same, an urgent row that has left is on the peer's disk.
    pub fn mishaps(&self) -> u64 {
        self.overflows + self.unsynced_calls
    }

    /// Whether the rows with these `keys` have left. None if they may yet.
    pub fn has_copied(&self, keys: &[Key]) -> Option<bool> {
        let has_left = !self.unsent.has_any(keys);
        (has_left || self.has_answered == Some(false)).then_some(has_left)
    }

    pub fn is_idle(&self) -> bool {
        self.unsent.rows.is_empty() || self.has_answered == Some(false)
    }

    fn lives(&self, own: u64) -> Lives {
        (own, self.peers_life, self.overflows)
    }

    /// Whether the peer answers, and each has had the other's earlier rows. None while that is first being found out.
    fn is_level(&self, own_life: u64) -> Option<bool> {
        match self.has_answered? {
            true => Some(self.level_in? == self.lives(own_life)),
            false => Some(false),
        }
    }
}

/// As many of `rows` as fit a page, and the key of the next.
fn page_of(rows: impl Iterator<Item = Result<Row>>) -> Result<(Vec<Row>, Option<Key>)> {
    let (mut page, mut bytes) = (Vec::new(), 0);
    for row in rows {
        let row = row?;
        if bytes >= PAGE_BYTES || page.len() >= PAGE_ROWS {
            return Ok((page, Some(row.key)));
        }
        bytes += row.value.len();
        page.push(row);
    }
    Ok((page, None))
}

fn read_page(view: &View, giver: u16, from: Key) -> Result<(Vec<Row>, Option<Key>)> {
    let last_s = from.0.saturating_add(SPAN_S - 1 - from.0 % SPAN_S);
    let (mut rows, next) = page_of(view.rows(from..=(last_s, u64::MAX, u64::MAX, u64::MAX))?)?;
    rows.retain(|it| it.giver == giver);
    Ok((rows, next))
}

impl Table {
    /// Answers a peer. None if the disk cannot.
    pub async fn answer(self: &Arc<Self>, call: Call) -> Option<Reply> {
        Some(match call {
            Call::Put { rows, is_awaited, .. } => {
                let (life, keys) = self.receive(rows);
                let saved = timeout(DISK_WAIT, self.saved(&keys, life));
                Reply::Taken { life, is_synced: is_awaited && saved.await == Ok(true) }
            }
            Call::Digests => Reply::Digests(self.digests()?),
            Call::Page(giver, from) => {
                let (rows, next) =
                    self.read(DISK_WAIT, move |it| read_page(it, giver, from)).await?;
                Reply::Page(rows, next)
            }
        })
    }

    /// Gives the life in which it has taken those of a peer's `rows` that pass the filter, and their keys.
    fn receive(&self, rows: Vec<Row>) -> (u64, Vec<Key>) {
        let (life, mut keys) = (self.memory.lock().life, Vec::new());
        let mut take = |rows: &[Row]| {
            self.memory.lock().take(rows);
            keys.extend(rows.iter().map(|it| it.key));
        };
        match self.filter.get() {
            Some(filter) => filter(rows, &mut take),
            None => take(&rows),
        }
        (life, keys)
    }

    /// A span with unsaved rows is given one that no peer has. None until the file has been opened.
    fn digests(&self) -> Option<BTreeMap<Span, u64>> {
        let memory = self.memory.lock();
        let mut digests = memory.sums.as_ref()?.digests.clone();
        let spans = memory.unsaved.rows.values().map(|it| (it.key.0 - it.key.0 % SPAN_S, it.giver));
        digests.extend(spans.map(|span| (span, memory.life)));
        Some(digests)
    }

    /// Whether every peer answers, and is level. None while any is first being asked, or fewer than `count` are.
    pub fn are_peers_level(&self, count: usize) -> Option<bool> {
        self.memory.lock().are_peers_level(count)
    }

    /// Returns once that can be told.
    pub async fn peers_tried(&self, count: usize) {
        self.until(|it| it.are_peers_level(count)).await;
    }

    /// Whether this table has had all of that `keeper`'s rows, at any time in its present life. Until then its disk may
    /// be an old one. Waits while that is being found out.
    pub async fn has_caught_up_with(&self, keeper: Keeper) -> bool {
        self.until(|memory| {
            let outlet = memory.outlets.get(&keeper)?;
            let has = outlet.level_in.is_some_and(|it| it.0 == memory.life);
            (has || outlet.has_answered == Some(false)).then_some(has)
        })
        .await
    }

    /// Whether a spare has been sent all of this table's rows.
    pub fn has_spare_all(&self) -> bool {
        let memory = self.memory.lock();
        let spare = memory.outlets.get(&Keeper::Spare);
        spare.is_some_and(|it| it.is_level(memory.life) == Some(true) && it.unsent.rows.is_empty())
    }

    /// Lets a spare drop the rows from before this `second` that this table has dropped. Blocks.
    pub fn release_before(&self, second: u64) -> Result<()> {
        if self.has_spare_all() {
            let floor = self.look(|it| it.first_from(0))?.map_or(second, |it| it.key.0.min(second));
            let mut memory = self.memory.lock();
            memory.outlets.entry(Keeper::Spare).and_modify(|it| it.floor = Some(floor));
        }
        Ok(())
    }

    /// Keeps that `keeper` level for as long as it shares rows with this place in the `ring`, and otherwise returns at
    /// once. `ask` gives its reply, unless it is silent.
    pub async fn follow<F: Future<Output = Option<Reply>>>(
        self: &Arc<Self>,
        (ring, keeper): (Ring, Keeper),
        ask: impl Fn(Call) -> F,
    ) {
        if !ring.shares_with(keeper, self.kind) {
            return;
        }
        let (unsent, is_urgent, wake, floor, has_answered, peers_life) = Default::default();
        let outlet = Outlet {
            keeper,
            ring,
            kind: self.kind,
            unsent,
            is_urgent,
            wake,
            floor,
            has_answered,
            peers_life,
            overflows: 0,
            unsynced_calls: 0,
            level_in: None,
        };
        self.memory.lock().outlets.insert(keeper, outlet);
        scopeguard::defer!({
            self.memory.lock().outlets.remove(&keeper);
            self.progress.send_replace(());
        });
        tokio::join!(self.keep_sending(keeper, &ask), self.keep_comparing((ring, keeper), &ask));
    }

    fn with_outlet<T>(&self, keeper: Keeper, work: impl FnOnce(&mut Outlet) -> T) -> T {
        work(self.memory.lock().outlets.get_mut(&keeper).expect("it is being followed"))
    }

    async fn keep_sending<F: Future<Output = Option<Reply>>>(
        &self,
        keeper: Keeper,
        ask: &impl Fn(Call) -> F,
    ) {
        let (wake, mut greet_at) = (self.with_outlet(keeper, |it| it.wake.clone()), Instant::now());
        loop {
            let (rows, is_awaited, floor) = self.with_outlet(keeper, |it| {
                // A peer that is away is only greeted.
                let unsent = it.unsent.rows.values().filter(|_| it.has_answered != Some(false));
                let (rows, _) = page_of(unsent.cloned().map(Ok)).expect("memory does not fail");
                (rows, it.is_urgent, it.floor.take())
            });
            if rows.is_empty() && floor.is_none() && Instant::now() < greet_at {
                _ = timeout(SEND_GAP, wake.notified()).await;
                continue;
            }
            let reply = ask(Call::Put { rows: rows.clone(), is_awaited, floor }).await;
            let has_more = self.with_outlet(keeper, |it| {
                it.has_answered = Some(matches!(reply, Some(Reply::Taken { .. })));
                let Some(Reply::Taken { life, is_synced }) = reply else { return None };
                it.peers_life = Some(life);
                it.unsent.remove(&rows);
                it.unsynced_calls += u64::from(is_awaited && !is_synced && !rows.is_empty());
                it.is_urgent &= !it.unsent.rows.is_empty();
                Some(it.is_urgent || it.unsent.rows.len() >= PAGE_ROWS / 8)
            });
            self.progress.send_replace(());
            match has_more {
                None => sleep(TRY_AGAIN_AFTER).await,
                Some(true) => {}
                Some(false) => _ = timeout(SEND_GAP, wake.notified()).await,
            }
            greet_at = Instant::now() + GREET_EVERY * u32::from(has_more.is_some());
        }
    }

    async fn keep_comparing<F: Future<Output = Option<Reply>>>(
        self: &Arc<Self>,
        (ring, keeper): (Ring, Keeper),
        ask: &impl Fn(Call) -> F,
    ) {
        loop {
            let due = |memory: &Memory| {
                let outlet = &memory.outlets[&keeper];
                let lives = outlet.lives(memory.life);
                (outlet.has_answered == Some(true) && outlet.level_in != Some(lives))
                    .then_some(lives)
            };
            let lives = self.until(due).await;
            if self.compare((ring, keeper), ask).await.is_some() {
                self.with_outlet(keeper, |it| it.level_in = Some(lives));
                self.progress.send_replace(());
            }
            sleep(TRY_AGAIN_AFTER).await;
        }
    }

    /// Gives each side what only the other has, the latest first.
    async fn compare<F: Future<Output = Option<Reply>>>(
        self: &Arc<Self>,
        (ring, keeper): (Ring, Keeper),
        ask: &impl Fn(Call) -> F,
    ) -> Option<()> {
        // Usage is wanted in memory, whatever becomes of a disk.
        let (kind, needs_disks) = (self.kind, self.kind != Kind::Usage);
        let own = self.digests();
        (own.is_some() || !needs_disks).then_some(())?;
        let Reply::Digests(theirs) = ask(Call::Digests).await? else { return None };
        let mine = |span| own.as_ref()?.get(span);
        let spans = BTreeSet::from_iter(own.iter().flatten().chain(&theirs).map(|(span, _)| span));
        for span in spans.into_iter().rev().filter(|it| mine(*it) != theirs.get(it)) {
            let (start, giver) = ((span.0, 0, 0, 0), span.1);
            let is_wanted = ring.is_kept_by(Keeper::Gateway(ring.seat), kind, giver);
            let mut next = (is_wanted && theirs.contains_key(span)).then_some(start);
            while let Some(from) = next {
                let Reply::Page(rows, after) = ask(Call::Page(giver, from)).await? else {
                    return None;
                };
                let (life, keys) = self.receive(rows);
                (!needs_disks || self.saved(&keys, life).await).then_some(())?;
                next = after.filter(|it| *it > from);
            }
            let is_owed = ring.is_kept_by(keeper, kind, giver) && mine(span).is_some();
            let mut next = is_owed.then_some(start);
            while let Some(from) = next {
                let (rows, after) =
                    self.read(DISK_WAIT, move |it| read_page(it, giver, from)).await?;
                let call = Call::Put { rows, is_awaited: needs_disks, floor: None };
                let Reply::Taken { is_synced, .. } = ask(call).await? else { return None };
                (is_synced || !needs_disks).then_some(())?;
                next = after;
            }
        }
        own.map(drop)
    }
}

impl Memory {
    fn are_peers_level(&self, count: usize) -> Option<bool> {
        (self.outlets.len() >= count).then_some(())?;
        self.outlets.values().try_fold(true, |all, it| Some(it.is_level(self.life)? && all))
    }
}
