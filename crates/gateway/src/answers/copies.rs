//! The copies that other nodes keep of a book's *news*: the taints, the doubts, the later routes and the
//! passed checks, which no receipt id holds and nobody can work out again. The *keepers* are the other
//! gateways, by their indices; the ledger, which has this gateway's own; and after those the *lone*
//! ones: each auditor and each verifier by itself.
//!
//! Invariants:
//! - News goes to every keeper, again and again until it is taken. The pin holds what the ledger lacks.
//! - After a start or a loss, the book and each keeper give each other what they lack.
//! - Only the ledger's copy is shown. The others bring it what an outage or a restore has kept from it.
//! - Disk and pin may go back together, to before a taint that the ledger never got. So a start says `audited`
//!   only if those whom it has not heard are no [quorum](Copies::is_quorum).
//! - A keeper's own start may be on an old disk too. Unless all are heard, it counts as unheard until a start
//!   of this gateway that had met every quorum has [caught it up](AnswerBook::keep_caught_up).
//! - No keeper's word makes an answer better, and none is waited for while another has to wait.

use std::{
    collections::BTreeMap,
    ops::{Bound, RangeBounds},
    pin::pin,
    sync::{Arc, OnceLock, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use hearthmesh_host::keeper::Runs;
use hearthmesh_protocol::{AnswerUpdate, AnswerUpdates, encode, message::KeeperRun};
use serde::{Deserialize, Serialize};
use tokio::{
    sync::{Mutex, watch},
    time::{sleep, timeout},
};

use super::{
    Answer, AnswerBook, Key, SCAN_WAIT_MAX, SERIALS_PER_MS, Trust, WAIT_MAX, database::Span,
};
use crate::pin::Pinned;

/// Rows in one message.
const PAGE_ROWS: usize = 1_024;
/// As much news as a pin holds.
pub const UNTOLD_MAX: usize = 1_024;
const COPY_AGAIN_AFTER: Duration = Duration::from_millis(100);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(500);
/// For so long after a start, keepers that are silent may be starting too.
const START_WAIT: Duration = Duration::from_secs(3);

/// Rows, or the parts of them that are news.
pub type News = Vec<(Key, Answer)>;

/// As the ledger and the pin hold it.
pub fn as_updates<'a>(news: impl IntoIterator<Item = &'a (Key, Answer)>) -> Vec<AnswerUpdate> {
    let update = |(key, it): &(Key, Answer)| AnswerUpdate {
        answer: *key,
        joined: it.later.clone(),
        is_tainted: it.trust == Trust::Tainted,
        is_doubted: it.is_doubted,
        passed: it.passed.clone(),
        incarnation: None,
    };
    news.into_iter().map(update).collect()
}

/// Some of what a keeper has.
#[derive(Serialize, Deserialize)]
pub struct NewsPage {
    /// Of any gateway's answers.
    pub news: News,
    /// The key to ask after next, if there is more.
    pub next: Option<Key>,
}

impl From<Vec<AnswerUpdate>> for NewsPage {
    fn from(updates: Vec<AnswerUpdate>) -> Self {
        let next = next_after(&updates);
        let news = updates.into_iter().map(
            |AnswerUpdate { answer, joined, is_tainted, is_doubted, passed, .. }| {
                (
                    answer,
                    Answer { later: joined, passed, ..Answer::bad_news(is_tainted, is_doubted) },
                )
            },
        );
        Self { news: news.collect(), next }
    }
}

fn next_after(page: &[AnswerUpdate]) -> Option<Key> {
    page.last().filter(|_| page.len() >= AnswerUpdates::PAGE).map(|it| it.answer)
}

fn span(after: Key, last: Option<Key>) -> Span {
    (Bound::Excluded(after), last.map_or(Bound::Unbounded, Bound::Included))
}

/// How far a keeper's news has come back.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Heard {
    #[default]
    NotAsked,
    Silent,
    /// It has no more to give.
    InFull,
}

#[derive(Clone, Copy, Default)]
struct Keeper {
    /// So much of the news it has saved.
    taken: u64,
    /// It was so far behind that it may lack any of this much.
    skipped: u64,
    heard: Heard,
    /// Whether what it has given was all that it ever took.
    is_whole: bool,
}

impl Keeper {
    fn has(&self, count: u64) -> bool {
        self.skipped < count && count <= self.taken
    }
}

struct State {
    keepers: Vec<Keeper>,
    /// Those of the disk that `heard` takes into account.
    losses: u64,
}

pub struct Copies {
    state: watch::Sender<State>,
    ledger: usize,
    /// Where the lone verifiers begin.
    verifiers: usize,
    /// When it started, and how long the answers from before then last.
    earlier: (Instant, Duration),
    /// From when on it does without those that it has not heard.
    give_up_at: OnceLock<Instant>,
    /// Held by the one exchange that has this book's news in memory, and never while a keeper is awaited.
    exchange: Mutex<()>,
    /// As a keeper of the other gateways.
    runs: parking_lot::Mutex<Runs>,
}

impl Copies {
    pub fn new(
        gateway: u16,
        (gateways, auditors, verifiers): (u16, u16, u16),
        retention: Duration,
    ) -> Self {
        let keepers = vec![Keeper::default(); (gateways + auditors + verifiers).into()];
        let (state, exchange) = (watch::Sender::new(State { keepers, losses: 0 }), Mutex::new(()));
        Self {
            state,
            ledger: gateway.into(),
            verifiers: (gateways + auditors).into(),
            earlier: (Instant::now(), retention),
            give_up_at: OnceLock::new(),
            exchange,
            runs: Default::default(),
        }
    }

    /// There is more to copy.
    pub fn wake(&self) {
        self.state.send_modify(|_| {});
    }

    pub fn note_loss(&self, losses: u64) {
        self.state.send_modify(|state| {
            state.losses = losses;
            state
                .keepers
                .iter_mut()
                .for_each(|it| (it.heard, it.is_whole) = (Heard::NotAsked, false));
        });
    }

    /// Of the answers from before its start.
    fn have_expired(&self) -> bool {
        self.earlier.0.elapsed() > self.earlier.1
    }

    /// Returns once a majority has committed the news with this `count`.
    pub async fn ledger_has(&self, count: u64) {
        _ = self.state.subscribe().wait_for(|it| it.keepers[self.ledger].has(count)).await;
    }

    /// Whether `those` are a quorum of so many `keepers`: the ledger, or any two that are not both lone verifiers.
    /// Where the verifiers have only one other beside them, that one will do.
    /// So a start can do without any one node, or a minority of verifiers.
    fn is_quorum(&self, keepers: usize, those: impl Fn(usize) -> bool) -> bool {
        let others = (0..self.verifiers).filter(|it| *it != self.ledger && those(*it)).count();
        let has_verifier = (self.verifiers..keepers).any(&those);
        those(self.ledger) || others >= 2 || others == 1 && (has_verifier || self.verifiers == 2)
    }

    /// Whether it has all that any quorum had, unless every one of that has lost it: it has
    /// heard all keepers, or in every quorum one that has lost nothing.
    pub fn have_met_every_quorum(&self) -> bool {
        self.has_met_every_quorum(&self.state.borrow())
    }

    fn has_met_every_quorum(&self, State { keepers, .. }: &State) -> bool {
        keepers.iter().all(|it| it.heard > Heard::Silent)
            || !self.is_quorum(keepers.len(), |at| !keepers[at].is_whole)
    }

    /// Waits for that, until those that it has not heard have had their time. That runs from the first call.
    pub async fn await_the_rest(&self) {
        let at = || (Instant::now() + WAIT_MAX).max(self.earlier.0 + START_WAIT);
        let left = self.give_up_at.get_or_init(at).saturating_duration_since(Instant::now());
        _ = timeout(left, self.state.subscribe().wait_for(|it| self.has_met_every_quorum(it)))
            .await;
    }

    #[cfg(test)]
    pub fn give_up_now(&self) {
        self.give_up_at.get_or_init(Instant::now);
    }

    /// Waits a moment until every keeper has been asked for its news.
    pub async fn have_been_asked(&self) {
        let have = |state: &State| state.keepers.iter().all(|it| it.heard > Heard::NotAsked);
        _ = timeout(WAIT_MAX, self.state.subscribe().wait_for(have)).await;
    }
}

impl AnswerBook {
    /// Puts into `pin` all the news that the ledger lacks. If that is too much, the earliest taints that nobody
    /// else has: those came of audits, and later ones only of verdicts.
    pub(super) fn pin_untold(&self, pin: &mut Pinned) {
        let taken = Vec::from_iter(self.copies.state.borrow().keepers.iter().map(|it| it.taken));
        let memory = self.memory.lock();
        let after = |taken: u64| {
            let count = (memory.news_count - taken) as usize;
            memory.news.range(memory.news.len().saturating_sub(count)..)
        };
        let untold = after(taken[self.copies.ledger]);
        pin.untold = (untold.len() <= UNTOLD_MAX).then(|| as_updates(untold));
        let unshared = after(taken.into_iter().max().unwrap_or(0));
        let taints = unshared.filter(|(_, it)| pin.untold.is_none() && it.trust == Trust::Tainted);
        pin.unshared = as_updates(taints.take(UNTOLD_MAX));
    }

    /// As a lone keeper holds it: each piece under its MAC, so that it is merged with no other.
    pub fn for_lone_keeper(&self, news: &News) -> Vec<AnswerUpdate> {
        let with_mac = |it: AnswerUpdate| AnswerUpdate {
            answer: (it.answer.0, self.mac(&it)),
            incarnation: Some(it.answer.1),
            ..it
        };
        as_updates(news).into_iter().map(with_mac).collect()
    }

    /// A lone keeper's page, less what it has changed or made up.
    pub fn read_lone_page(&self, updates: Vec<AnswerUpdate>) -> NewsPage {
        let next = next_after(&updates);
        let original = |it: AnswerUpdate| {
            let (serial, mac) = it.answer;
            let it = AnswerUpdate { answer: (serial, it.incarnation?), incarnation: None, ..it };
            (self.mac(&it) == mac).then_some(it)
        };
        NewsPage { next, ..Vec::from_iter(updates.into_iter().filter_map(original)).into() }
    }

    fn mac(&self, update: &AnswerUpdate) -> u64 {
        let mac = blake3::keyed_hash(&self.copies_key, &encode(update));
        u64::from_le_bytes(mac.as_bytes().as_chunks().0[0])
    }

    /// How many there are, the ledger among them.
    pub fn keepers(&self) -> u16 {
        self.copies.state.borrow().keepers.len() as u16
    }

    /// Gives all news to a `keeper` through `send`, which says whether it was saved. For ever.
    pub async fn copy_to<F: Future<Output = bool>>(&self, keeper: u16, send: impl Fn(News) -> F) {
        let (keeper, mut state) = (usize::from(keeper), self.copies.state.subscribe());
        loop {
            let taken = state.borrow_and_update().keepers[keeper].taken;
            let (news, first, end) = {
                let memory = self.memory.lock();
                let first = memory.news_count - memory.news.len() as u64;
                let rest = memory.news.range(taken.saturating_sub(first) as usize..);
                let news: News = rest.take(PAGE_ROWS).cloned().collect();
                let end = taken.max(first) + news.len() as u64;
                (news, first, end)
            };
            if news.is_empty() {
                _ = state.changed().await;
                continue;
            }
            let is_taken = send(news).await;
            self.copies.state.send_modify(|State { keepers, .. }| {
                let it = &mut keepers[keeper];
                it.taken = if is_taken { end } else { taken };
                it.skipped = if first > taken { first } else { it.skipped };
            });
            self.drop_taken_news();
            if !is_taken {
                sleep(COPY_AGAIN_AFTER).await;
            }
        }
    }

    fn drop_taken_news(&self) {
        let taken = self.copies.state.borrow().keepers.iter().map(|it| it.taken).min();
        let mut memory = self.memory.lock();
        let left = (memory.news_count - taken.unwrap_or(0)) as usize;
        let excess = memory.news.len().saturating_sub(left);
        memory.news.drain(..excess);
    }

    /// Gets what a `keeper` has from `fetch`, page by page, after a start and after every loss.
    /// In between it catches up each new `run` of that keeper. For ever.
    pub async fn recover_from<F, R>(
        self: &Arc<Self>,
        keeper: u16,
        fetch: impl Fn(Key) -> F,
        run: impl Fn(Option<u64>) -> R,
    ) where
        F: Future<Output = Option<NewsPage>>,
        R: Future<Output = Option<KeeperRun>>,
    {
        let is_ledger = keeper == self.gateway;
        let (keeper, mut state) = (usize::from(keeper), self.copies.state.subscribe());
        loop {
            let is_due = |it: &State| it.keepers[keeper].heard < Heard::InFull;
            let losses = tokio::select! {
                biased;
                losses = async { state.wait_for(is_due).await.map(|it| it.losses).ok() } => losses,
                () = self.keep_caught_up(keeper, &fetch, &run), if !is_ledger => continue,
            };
            let note = |heard: Heard, is_whole| {
                self.copies.state.send_modify(|state| {
                    let it = &mut state.keepers[keeper];
                    if Some(state.losses) == losses {
                        it.heard = heard.max(it.heard);
                        it.is_whole |= is_whole;
                    }
                });
            };
            let mut exchange = pin!(self.exchange_news(&fetch));
            let heard = match timeout(SCAN_WAIT_MAX, &mut exchange).await {
                Ok(heard) => heard,
                Err(_) => {
                    // Until it has done, it counts as away.
                    note(Heard::Silent, false);
                    exchange.await
                }
            };
            // A run that has caught up did so before this exchange, so the pages were its own.
            let is_whole = heard > Heard::Silent
                && (is_ledger || run(None).await.is_some_and(|it| it.has_caught_up));
            note(heard, is_whole);
            if heard < Heard::InFull {
                sleep(ASK_AGAIN_AFTER).await;
            }
        }
    }

    /// Gives each new `run` of a `keeper` that has been heard what it lacks, and then tells it so. That waits
    /// until this book itself lacks nothing. For ever.
    async fn keep_caught_up<F, R>(
        self: &Arc<Self>,
        keeper: usize,
        fetch: &impl Fn(Key) -> F,
        run: &impl Fn(Option<u64>) -> R,
    ) where
        F: Future<Output = Option<NewsPage>>,
        R: Future<Output = Option<KeeperRun>>,
    {
        let (copies, mut state) = (&self.copies, self.copies.state.subscribe());
        loop {
            let State { losses, .. } = *state.borrow();
            let skipped = state.borrow().keepers[keeper].skipped;
            if let Some(KeeperRun { id, has_caught_up: false }) = run(None).await
                && (copies.have_met_every_quorum() || copies.have_expired())
                && self.exchange_news(fetch).await > Heard::Silent
            {
                let count = self.memory.lock().news_count;
                _ = state.wait_for(|it| it.keepers[keeper].taken >= count).await;
                let is_unbroken = state.borrow().keepers[keeper].skipped == skipped
                    && self.database.losses.load(Relaxed) == losses;
                if is_unbroken && !self.memory.lock().has_shed {
                    run(Some(id)).await;
                }
            }
            sleep(ASK_AGAIN_AFTER).await;
        }
    }

    /// For another gateway: its reply to [`ToKeeper::Run`](hearthmesh_protocol::message::ToKeeper::Run).
    pub fn run_for(&self, gateway: u16, caught_up: Option<u64>) -> KeeperRun {
        let id = self.incarnation.wrapping_add(self.database.losses.load(Relaxed));
        self.copies.runs.lock().reply(id, gateway, caught_up)
    }

    async fn exchange_news<F: Future<Output = Option<NewsPage>>>(
        self: &Arc<Self>,
        fetch: &impl Fn(Key) -> F,
    ) -> Heard {
        let (mut next, mut heard) = (Some((0, 0)), Heard::InFull);
        while let Some(after) = next {
            let goes_on = |page: &NewsPage| page.next.is_none_or(|next| next > after);
            let Some(page) = fetch(after).await.filter(goes_on) else { return Heard::Silent };
            next = page.next;
            let _turn = self.copies.exchange.lock().await;
            if heard > Heard::Silent
                && let Some(own) = self.read_news(span(after, next), usize::MAX).await
            {
                self.even_out(own.news, self.as_copies(page.news));
            } else {
                self.apply_copies(page.news);
                heard = Heard::Silent;
            }
        }
        heard
    }

    /// What only one of the two has is spread again, so that every keeper comes to have it.
    fn even_out(&self, own: News, theirs: News) {
        let mut both = BTreeMap::<Key, [Answer; 2]>::new();
        for (side, news) in [own, theirs].into_iter().enumerate() {
            news.iter().for_each(|(key, it)| both.entry(*key).or_default()[side].merge(it));
        }
        let mut memory = self.memory.lock();
        for (key, [mut own, theirs]) in both {
            let (is_lacking, is_unshared) = (!own.has_news_of(&theirs), !theirs.has_news_of(&own));
            // Only gateways keep that, and no list can have the answer without it.
            let lacks_stub = own.stub.is_none() && theirs.stub.is_some();
            own.merge(&theirs);
            if self.is_recent(key) && (is_lacking || is_unshared) {
                memory.spread(key, &own);
            } else if is_lacking || lacks_stub {
                // It may only seem old, and nobody is asked twice.
                memory.apply(key, &own);
            }
        }
        drop(memory);
        self.wake_for_news();
    }

    /// For another gateway: the news that this one keeps, `after` a key.
    pub async fn news_page(self: &Arc<Self>, after: Key) -> Option<NewsPage> {
        self.read_news(span(after, None), PAGE_ROWS).await
    }

    async fn read_news(self: &Arc<Self>, span: Span, limit: usize) -> Option<NewsPage> {
        let mut news: News = {
            let memory = self.memory.lock();
            let keys = memory.unsaved.iter().filter(|key| span.contains(*key));
            let rows = keys.map(|key| (*key, &memory.rows[key].answer));
            rows.filter(|(_, it)| it.has_news()).map(|(key, it)| (key, it.to_copy())).collect()
        };
        let saved = self.read_disk(SCAN_WAIT_MAX, move |it| it.database.news(span, limit)).await?;
        let next = saved.last().filter(|_| saved.len() == limit).map(|(key, _)| *key);
        news.retain(|(key, _)| next.is_none_or(|last| *key <= last));
        news.extend(saved.iter().map(|(key, it)| (*key, it.to_copy())));
        Some(NewsPage { news, next })
    }

    /// Takes another gateway's `news`, and says whether it is saved.
    pub async fn keep_copies(&self, news: News) -> bool {
        self.apply_copies(news);
        self.flush(WAIT_MAX).await
    }

    fn apply_copies(&self, news: News) {
        let (news, mut memory) = (self.as_copies(news), self.memory.lock());
        news.iter().for_each(|(key, it)| _ = memory.apply(*key, it));
    }

    /// As much of another node's `news` as is taken on its word. Only this incarnation begins and ends
    /// its own answers, none ends before it began, and each is in the row that its stub names.
    fn as_copies(&self, news: News) -> News {
        let last_serial = self.memory.lock().last_serial;
        let copy = |(key, it): (Key, Answer)| {
            let is_own = key.1 == self.incarnation;
            let ended_ms = it.ended_ms.filter(|it| !is_own && *it >= key.0 / SERIALS_PER_MS);
            let stub = it.stub.filter(|it| it.key() == key);
            (!is_own || key.0 <= last_serial)
                .then(|| (key, Answer { stub, ended_ms, ..it.to_copy() }))
        };
        news.into_iter().filter_map(copy).collect()
    }
}
