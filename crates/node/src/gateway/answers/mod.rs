//! The answer book: what is known by now of each answer that this gateway gave.
//!
//! An answer is opened with its first token, may move to other routes, and is closed with its last.
//! Audits then move its [`Trust`]. The newest answers are in memory, and the retention window is on disk.
//! Every label comes from [`AnswerBook::describe`]: a response's, a receipt's and a list's.
//!
//! Invariants:
//! - Opening, marking and closing touch memory only. A disk that is slow or full stops no inference.
//! - `checked` is said only once it is synced. It, a taint and a later route are shown only once they
//!   are synced and another trusted node has a copy, or trying that has failed.
//! - A label is taken back only once the next start is bound to know: the disk has that, or the pin is
//!   ahead of the disk, or every keeper has it. Until then nothing is said. A start, for its part, says
//!   nothing from its disk before it has heard some keepers.
//! - Disk and pin may go back together. So what any copy of them could vouch for is taken back only once a
//!   quorum of keepers has that, or the ledger has a verdict behind it. A start that has not heard enough
//!   of them to be sure gives up the `audited` of each earlier answer that it is asked about.
//! - A disk that may have lost such news vouches for no answer by sampling.
//! - Only what this incarnation has seen saved is known to be on disk, and a list says since when.
//! - Of an answer that is only on a disk which cannot be read, nothing is said.

mod answer;
mod calendar;
mod checked;
mod copies;
mod database;
mod memory;
mod receipt_id;
mod saving;
mod stops;
#[cfg(test)]
mod tests;

use std::{
    path::Path,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

pub use answer::{Answer, Check, Status, Trust};
pub use copies::{News, NewsPage, as_updates};
pub use database::Key;
use futures::future::join_all;
use hearthmesh_dispatch::CheckError;
use hearthmesh_protocol::{Flag, Holder, Identity, RoleSecret};
use parking_lot::Mutex;
pub use receipt_id::{ReceiptKey, Stub};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use self::{
    calendar::{Calendars, Dates},
    checked::CheckKey,
    copies::Copies,
    database::Database,
    memory::{Memory, Row},
    receipt_id::SERIALS_PER_MS,
    saving::{PIN_DATE_EVERY_MS, Saving},
};
use super::{date_ms, pin::Pin};
use crate::operator::UserId;

/// A look-up waits so long for a disk, or for other nodes.
const WAIT_MAX: Duration = Duration::from_secs(2);
/// A list or the result of a check is worth a longer wait.
const SCAN_WAIT_MAX: Duration = Duration::from_secs(10);
/// Two gateways' dates that differ by more are not both right.
const SKEW_MAX_MS: u64 = 10_000;

/// An answer's line in the book.
#[derive(Clone, Debug)]
pub struct Entry {
    /// What its receipt id holds, the serial for marks among it.
    pub stub: Stub,
    /// The id for the user.
    pub receipt: String,
}

/// What one gateway knows of an answer, beside what its [`Stub`] says.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Known {
    /// What its receipt says.
    pub status: Status,
    /// Who served it beside its first route, in the order in which they joined.
    pub later: Vec<Holder>,
    /// Whether it has ended, and nothing that happened to it can have been forgotten.
    pub route_complete: bool,
    /// Whether every hop of it is known to have been in `exact`.
    pub exact: bool,
    /// Whether the gateway is known to have computed some or all of it.
    pub by_gateway: bool,
    /// Until when it may have been under way.
    pub until_ms: u64,
    /// Its latest full check.
    pub check: Option<Check>,
}

impl Known {
    /// All who are known to have served the answer with this `stub`.
    pub fn route(&self, stub: &Stub) -> Vec<Holder> {
        stub.route().chain(self.later.iter().copied()).collect()
    }
}

/// One gateway's answers.
pub struct AnswerBook {
    /// The index of its gateway.
    pub gateway: u16,
    /// How long it keeps an answer after its end.
    pub retention: Duration,
    /// Turns stubs into receipt ids and back.
    pub key: ReceiptKey,
    /// Its gateway's.
    pub pin: Arc<Pin>,
    /// Who has been stopped.
    pub stops: stops::Stops,
    check_key: CheckKey,
    copies_key: [u8; 32],
    incarnation: u64,
    started_ms: u64,
    calendars: Mutex<Calendars>,
    memory: Mutex<Memory>,
    database: Database,
    saving: Saving,
    copies: Copies,
}

// What happens to answers.
impl AnswerBook {
    /// The book in `dir`, among so many gateways, auditors and verifiers. `incarnation` must be new. Run
    /// [`keep`](Self::keep) with it, and for each keeper [`copy_to`](Self::copy_to) and
    /// [`recover_from`](Self::recover_from).
    pub fn new(
        (dir, pin): (&Path, Arc<Pin>),
        (secret, identity): (&RoleSecret, &Identity),
        (gateway, incarnation): (u16, u64),
        keepers: (u16, u16, u16),
        retention: Duration,
    ) -> Arc<Self> {
        let database = Database::new(dir, pin.clone(), incarnation);
        let (started_ms, pinned_ms) = (date_ms(), pin.at_start.date_ms);
        let calendars = Calendars::new((started_ms, Instant::now()), pinned_ms, retention);
        // If the date has gone back, answers may have been lost that are later than this start.
        let dropped_ms =
            pinned_ms.filter(|it| *it > started_ms).map_or(0, |it| it + PIN_DATE_EVERY_MS);
        let mut memory = Memory { dropped_ms, ..Memory::default() };
        let untold =
            NewsPage::from(pin.at_start.untold.as_ref().unwrap_or(&pin.at_start.unshared).clone());
        untold.news.iter().for_each(|(key, news)| memory.spread(*key, news));
        Arc::new(Self {
            gateway,
            retention,
            key: ReceiptKey::new(secret),
            stops: Default::default(),
            check_key: CheckKey::new(identity),
            copies_key: secret.derive("hearthmesh lone copies"),
            incarnation,
            started_ms,
            calendars: Mutex::new(calendars),
            saving: Saving::new(),
            copies: Copies::new(gateway, keepers, &pin.at_start, retention),
            memory: Mutex::new(memory),
            database,
            pin,
        })
    }

    /// Enters an answer whose first part is about to be released, with a name for each stage in
    /// order, or none if that part is the gateway's own. Every answer has to be closed.
    pub fn open(&self, user: UserId, route: &[Holder]) -> Entry {
        let mut memory = self.memory.lock();
        memory.last_serial = (memory.last_serial + 1).max(self.now_ms() * SERIALS_PER_MS);
        let (serial, indices) =
            (memory.last_serial, route.iter().map(|it| (it.name.index, it.invitation)).collect());
        let stub =
            Stub { gateway: self.gateway, incarnation: self.incarnation, serial, user, indices };
        let row = memory.change(stub.key());
        (row.answer.stub, row.is_whole) = (Some(stub), true);
        row.answer.after_stops = self.stops.of(route);
        drop(memory);
        Entry { receipt: self.key.encrypt(&stub), stub }
    }

    /// An open answer goes on through `route`. Call it before anything from there is released.
    pub fn add_route(&self, stub: &Stub, route: &[Holder]) {
        let earlier = self.memory.lock().recall(stub.key()).0.later;
        let is_new = |name: &Holder| !earlier.contains(name) && !stub.route().any(|it| it == *name);
        let later: Vec<_> = route.iter().copied().filter(is_new).collect();
        let after_stops = self.stops.of(&later);
        self.tell(stub.key(), &Answer { later, after_stops, ..Answer::default() });
    }

    /// Every hop of an answer that is about to be closed was in `exact`.
    pub fn note_exact(&self, serial: u64) {
        self.memory.lock().change((serial, self.incarnation)).answer.is_exact = true;
    }

    /// The gateway computes some of an open answer itself.
    pub fn note_by_gateway(&self, serial: u64) {
        self.memory.lock().change((serial, self.incarnation)).answer.by_gateway = true;
    }

    /// The answer has ended, and came back under live sampling throughout if `audited`. Only the
    /// first call counts.
    pub fn close(&self, serial: u64, audited: bool) {
        let mut memory = self.memory.lock();
        let answer = &mut memory.change((serial, self.incarnation)).answer;
        if answer.is_open() {
            let trust = if audited { Trust::Unsettled } else { Trust::Unverified };
            answer.merge(&Answer { ended_ms: Some(self.now_ms()), trust, ..Answer::default() });
        }
    }

    /// Notes what audits found. Good news counts only of an answer that has ended.
    pub fn mark(&self, serial: u64, trust: Trust) {
        let key = (serial, self.incarnation);
        if trust == Trust::Tainted {
            return self.tell(key, &Answer { trust, ..Answer::default() });
        }
        let mut memory = self.memory.lock();
        let row = memory.change(key);
        // The disk vouches for one that was saved as it ended, once it has left memory.
        let may_be_vouched_for =
            row.answer.trust < Trust::Unverified && !(row.is_whole && row.answer.is_open());
        row.is_urgent |= trust == Trust::Unverified && may_be_vouched_for;
        row.answer.was_vouched_for |=
            may_be_vouched_for && trust == Trust::Settled || trust == Trust::Checked;
        match trust {
            Trust::Unverified if !row.is_whole || row.answer.trust == Trust::Settled => {
                memory.apply(key, &Answer { trust, ..Answer::default() });
            }
            Trust::Unsettled | Trust::Settled | Trust::Checked
                if row.is_whole && row.answer.is_open() => {}
            Trust::Checked => row.has_passed = true,
            _ => row.answer.trust = row.answer.trust.max(trust),
        }
    }

    /// Its user gets another answer in its place, so no list is to have it.
    pub fn withdraw(&self, serial: u64) {
        self.memory.lock().change((serial, self.incarnation)).answer.is_withdrawn = true;
    }

    fn tell(&self, key: Key, news: &Answer) {
        let mut memory = self.memory.lock();
        if !memory.recall(key).0.has_news_of(news) {
            memory.spread(key, news);
            drop(memory);
            self.wake_for_news();
        }
    }

    fn wake_for_news(&self) {
        self.saving.urgent.notify_one();
        self.copies.wake();
    }

    /// The pool gave no answer before this time.
    pub fn note_founding(&self, founded_ms: u64) {
        self.memory.lock().founded_ms = founded_ms;
    }

    /// Notes how a full check stands. A mark of `Checked` or `Tainted` hides that.
    pub fn note_check(&self, serial: u64, check: Check) {
        let mut memory = self.memory.lock();
        let row = memory.change((serial, self.incarnation));
        row.answer.check = Some(check);
        row.is_urgent |= matches!(row.check(), Some(Check::Failed(_)));
    }

    /// A full check is over. Unless it has left a mark, it failed for this reason.
    pub async fn end_check(&self, serial: u64, why: CheckError) {
        let key = (serial, self.incarnation);
        let has_passed = self.memory.lock().rows.get(&key).is_some_and(|row| row.has_passed);
        let is_unsaved = has_passed && !self.flush(SCAN_WAIT_MAX).await;
        self.note_check(serial, Check::Failed(if is_unsaved { CheckError::Unsaved } else { why }));
    }

    /// Notes `flags` that came from the ledger, or whose signatures have been checked.
    pub fn add_flags(&self, flags: &[Flag]) {
        let mut memory = self.memory.lock();
        let before = memory.taints.len();
        memory.taints.extend(flags);
        if memory.taints.len() > before {
            memory.retractions += 1;
            memory.flagged_at = memory.retractions;
            self.saving.urgent.notify_one();
        }
    }
}

// What is said of them.
impl AnswerBook {
    /// All that it knows of.
    pub fn flags(&self) -> Vec<Flag> {
        self.memory.lock().taints.iter().copied().collect()
    }

    /// Those against any of `holders`, under whatever name.
    pub fn flags_of(&self, holders: &[Holder]) -> Vec<Flag> {
        let is_against =
            |flag: &&Flag| holders.iter().any(|it| it.identity() == flag.holder.identity());
        self.memory.lock().taints.iter().filter(is_against).copied().collect()
    }

    /// How an answer stands that is open, or has just been closed. Not for showing: that may not be saved yet.
    pub fn peek(&self, stub: &Stub) -> Status {
        let recalled = self.memory.lock().recall(stub.key());
        self.describe(stub, recalled).status
    }

    /// The label for the response that hands an answer over: what its receipt says just now.
    pub async fn label(self: &Arc<Self>, stub: Stub) -> Status {
        self.look_up(&stub).await.unwrap_or_default().status
    }

    /// What this gateway knows of any gateway's answer, fit to be shown. None for one of its own of
    /// which its disk or another node may know better, and for what a kill could take back.
    pub async fn look_up(self: &Arc<Self>, stub: &Stub) -> Option<Known> {
        let began = Instant::now();
        match self.look_up_once(stub).await {
            None if self.copies.await_the_rest(began).await => self.look_up_once(stub).await,
            known => known,
        }
    }

    async fn look_up_once(self: &Arc<Self>, stub: &Stub) -> Option<Known> {
        let (key, is_own) = (stub.key(), stub.gateway == self.gateway);
        let has_asked = !is_own || self.gave(stub) || self.copies.have_been_asked().await;
        let secured = self.secure(key).await;
        let can_vouch = self.gave(stub) || self.copies.have_met_every_quorum();
        let (answer, is_whole) = self.memory.lock().recall(key);
        let saved = match is_whole || !is_own && self.disk_failing() {
            true => Some(Vec::new()),
            false => self.read_disk(WAIT_MAX, move |it| it.database.read(key..=key, Some, 1)).await,
        };
        let is_sure = is_whole
            || has_asked
                && saved.is_some()
                && (self.gave(stub) || self.copies.have_witnessed())
                && (self.database.is_whole_for(stub.incarnation) || self.has_recovered());
        let mut all = saved.into_iter().flatten().next().unwrap_or_default();
        [answer, self.memory.lock().recall(key).0].iter().for_each(|it| all.merge(it));
        if is_own {
            if self.check_key.restore(stub, &mut all) && !is_whole {
                self.save_restored(key, &all);
            }
            self.check_key.news_of(stub, &all).inspect(|news| self.tell(key, news));
        }
        let (was_told, own_status) = (all.trust == Trust::Tainted, all.status(self.gave(stub)));
        let mut known = self.describe(stub, (all.clone(), is_whole));
        if known.status == Status::Tainted && !was_told {
            self.tell_taint(stub, &known);
        }
        if known.status == Status::Audited && !can_vouch {
            (is_sure && self.copies.gives_up()).then_some(())?;
            known.status = Status::Unverified;
        }
        // That doubt goes into the row, and a stop's too, since the next start may see no cause for either.
        let is_doubted = known.route_complete
            && (own_status, known.status) == (Status::Audited, Status::Unverified);
        if is_doubted {
            all.trust = Trust::Unverified;
            self.memory
                .lock()
                .apply(key, &Answer { trust: Trust::Unverified, ..Answer::default() });
        }
        let unwitnessed = self.call_witnesses(stub, &all, &known);
        if is_doubted || self.awaits(key) > secured {
            self.secure(key).await;
        }
        let is_known = is_sure || !is_own || known.status >= Status::Expired;
        (is_known && self.will_last(stub, unwitnessed).await).then_some(known)
    }

    /// What is to be shown of an answer, given what is `known` elsewhere and the verdicts that are known here.
    pub async fn judge(&self, stub: &Stub, mut known: Known) -> Option<Known> {
        if known.status != Status::Tainted && self.is_tainted_by_verdict(stub, &known) {
            known.status = Status::Tainted;
            self.tell_taint(stub, &known);
            self.secure(stub.key()).await;
            self.will_last(stub, None).await.then_some(())?;
        }
        Some(known)
    }

    /// A check that came back from a copy goes onto the disk before it is shown, since a new key believes no copy.
    fn save_restored(&self, key: Key, answer: &Answer) {
        let mut memory = self.memory.lock();
        let row = memory.change(key);
        row.answer.merge(&Answer { trust: Trust::Unsettled, ..answer.clone() });
        (row.has_passed, row.is_urgent, row.answer.was_vouched_for) = (true, true, true);
    }

    /// A verdict's taint goes into the answer's own row as it is first shown, and so stands by itself.
    fn tell_taint(&self, stub: &Stub, known: &Known) {
        let (later, trust) = (known.later.clone(), Trust::Tainted);
        if stub.time_ms().max(known.until_ms) >= self.window_start_ms() {
            self.tell(stub.key(), &Answer { stub: Some(*stub), later, trust, ..Answer::default() });
        }
    }

    /// Sees that the keepers are offered what takes back the `audited` or `checked` of an `answer`, and gives
    /// that if a quorum has yet to be seen to have it. A verdict needs none, since the ledger has it.
    fn call_witnesses(&self, stub: &Stub, answer: &Answer, known: &Known) -> Option<Trust> {
        let is_tainted = known.status == Status::Tainted;
        let is_due = match (known.status, answer.trust) {
            (Status::Unverified, Trust::Unverified) => answer.was_vouched_for,
            // Another gateway's disk, or one that has lost its past, cannot tell what it was.
            (Status::Tainted, Trust::Tainted) => {
                let is_known = self.gave(stub) || self.database.is_whole_for(stub.incarnation);
                (answer.was_vouched_for || !is_known) && !self.is_tainted_by_verdict(stub, known)
            }
            _ => false,
        };
        (is_due && answer.witnessed < answer.trust).then_some(())?;
        let mut memory = self.memory.lock();
        if memory.rows.get(&stub.key()).and_then(|it| it.count_of(is_tainted)).is_none() {
            memory.spread(stub.key(), &Answer::bad_news(is_tainted, !is_tainted));
            drop(memory);
            self.wake_for_news();
        }
        Some(answer.trust)
    }

    /// How much news must have been copied before a row is shown, and whether it must be saved first.
    fn awaits(&self, key: Key) -> (u64, bool) {
        let awaits = |row: &Row| (row.news_count, row.awaits_disk());
        self.memory.lock().rows.get(&key).map(awaits).unwrap_or_default()
    }

    /// Waits for that, as far as the disk and other nodes allow, and gives what it waited for.
    async fn secure(&self, key: Key) -> (u64, bool) {
        let (count, awaits_disk) = self.awaits(key);
        if count > 0 || awaits_disk {
            let saved = async { awaits_disk && self.flush(WAIT_MAX).await };
            tokio::join!(saved, self.copies.await_copy(count));
        }
        (count, awaits_disk)
    }

    /// Whether the next start is bound to know all that has been taken back of an answer, or is within a moment.
    /// That takes a quorum for what is `unwitnessed`.
    async fn will_last(&self, stub: &Stub, unwitnessed: Option<Trust>) -> bool {
        let is_flagged = !self.flags_of(&Vec::from_iter(stub.route())).is_empty();
        let (due, taint_count, count) = {
            let memory = self.memory.lock();
            let Some(row) = memory.rows.get(&stub.key()) else { return unwitnessed.is_none() };
            let flagged_at = if is_flagged { memory.flagged_at } else { u64::MAX };
            let count = row.count_of(unwitnessed == Some(Trust::Tainted));
            (row.retracted_at.min(flagged_at), row.taint_count, count)
        };
        let lasts = async {
            tokio::select! {
                biased;
                () = self.saving.covers(due) => {}
                () = self.copies.all_have(taint_count.unwrap_or(u64::MAX)) => {}
            }
            if let Some(trust) = unwitnessed {
                self.copies.quorum_has(stub.gateway, count.unwrap_or(u64::MAX)).await;
                let mut memory = self.memory.lock();
                let witnessed = &mut memory.change(stub.key()).answer.witnessed;
                *witnessed = trust.max(*witnessed);
            }
        };
        timeout(WAIT_MAX, lasts).await.is_ok()
    }

    /// The earliest `limit` of the tainted answers that `user` began to get here from `from_ms` on, if
    /// the disk works, and they do not end in that very millisecond: the next page would skip the rest of it.
    /// Those that cannot be shown yet are left out. With the rest comes whether there were none such.
    pub async fn tainted(
        self: &Arc<Self>,
        user: UserId,
        from_ms: u64,
        limit: usize,
    ) -> Option<(Vec<(Stub, Known)>, bool)> {
        let (is_saved, _) = tokio::join!(self.flush(SCAN_WAIT_MAX), self.copies.have_been_asked());
        is_saved.then_some(())?;
        let scan = move |book: &Self| {
            let start_ms = book.window_start_ms();
            let listed = |answer: Answer| {
                let stub =
                    answer.stub.filter(|it| (it.user, it.gateway) == (user, book.gateway))?;
                let is_listed = !answer.is_withdrawn && book.is_in_window(&answer, start_ms);
                let known = is_listed.then(|| book.describe(&stub, (answer.clone(), false)))?;
                (known.status == Status::Tainted).then_some((stub, known, answer))
            };
            let keys = (from_ms.saturating_mul(SERIALS_PER_MS), 0)..=(u64::MAX, u64::MAX);
            book.database.read(keys, listed, limit)
        };
        let listed = self.read_disk(SCAN_WAIT_MAX, scan).await?;
        listed.get(limit - 1).is_none_or(|(stub, ..)| stub.time_ms() > from_ms).then_some(())?;
        let untold = listed.iter().filter(|(.., answer)| answer.trust != Trust::Tainted);
        untold.for_each(|(stub, known, _)| self.tell_taint(stub, known));
        let calls = listed.iter().map(|(stub, known, it)| self.call_witnesses(stub, it, known));
        let unwitnessed = Vec::from_iter(calls);
        if let Some(latest) = listed.iter().map(|it| it.0.key()).max_by_key(|it| self.awaits(*it)) {
            self.secure(latest).await;
        }
        let lasting = listed.into_iter().zip(unwitnessed).map(async |((stub, known, _), it)| {
            self.will_last(&stub, it).await.then_some((stub, known))
        });
        let lasting = join_all(lasting).await;
        let is_whole = lasting.iter().all(Option::is_some);
        Some((lasting.into_iter().flatten().collect(), is_whole))
    }

    /// Lists that were made until now lack no answer that began at this time or later. 0 if they lack
    /// none in the window, and `u64::MAX` if there is no telling.
    pub fn complete_from_ms(&self) -> u64 {
        let (memory, dates) = (self.memory.lock(), self.dates());
        // A date from well before the pool's founding is wrong, and says nothing of what was lost.
        if dates.now_ms + SKEW_MAX_MS < memory.founded_ms {
            return u64::MAX;
        }
        let opened_ms = self.database.opened_ms.load(Relaxed);
        let lost_ms = memory.dropped_ms.max(opened_ms).max(dates.doubted_ms);
        if lost_ms < memory.founded_ms.max(self.window_start_ms()) { 0 } else { lost_ms + 1 }
    }

    /// Decides the label of an `answer`, whose row `is_whole` if it has never left memory.
    fn describe(&self, stub: &Stub, (answer, is_whole): (Answer, bool)) -> Known {
        let (start_ms, is_live) = (self.window_start_ms(), self.gave(stub));
        let may_lack_news = stub.gateway != self.gateway
            || !is_whole
                && !self.database.is_whole_for(stub.incarnation)
                && answer.trust != Trust::Checked;
        let status = match stub.time_ms() >= start_ms || self.is_in_window(&answer, start_ms) {
            true if may_lack_news && answer.trust != Trust::Tainted => Status::Unverified,
            true => answer.status(is_live),
            false => Status::Expired,
        };
        let until_ms = answer.ended_ms.unwrap_or(match answer.is_open() {
            true if is_live => u64::MAX,
            true if stub.gateway == self.gateway => self.started_ms.max(stub.time_ms()),
            _ => stub.time_ms(),
        });
        let check = match answer.check.filter(|_| answer.trust < Trust::Checked) {
            Some(Check::Running) if !is_live => Some(Check::Failed(CheckError::TooOld)),
            check => check,
        };
        let route_complete = answer.ended_ms.is_some() && !may_lack_news;
        let by_gateway = answer.by_gateway || stub.indices.is_empty();
        let Answer { later, after_stops, is_exact: exact, .. } = answer;
        let known = Known { status, later, route_complete, exact, by_gateway, until_ms, check };
        let is_tainted = self.is_tainted_by_verdict(stub, &known);
        let is_doubted = status == Status::Audited
            && self.stops.doubt(stub, &known.route(stub), &after_stops, is_live);
        let status = if is_doubted { Status::Unverified } else { status };
        Known { status: if is_tainted { Status::Tainted } else { status }, ..known }
    }

    fn is_tainted_by_verdict(&self, stub: &Stub, known: &Known) -> bool {
        !self.flags_of(&known.route(stub)).is_empty()
    }

    /// An answer is kept while this incarnation gives it, and for the window after its end. Of a copy
    /// that end may be unknown.
    fn is_in_window(&self, answer: &Answer, start_ms: u64) -> bool {
        answer.stub.is_some_and(|stub| match answer.ended_ms {
            Some(ended_ms) => ended_ms >= start_ms,
            None => self.gave(&stub) || stub.time_ms() >= start_ms,
        })
    }

    /// Whether news of this answer is still worth copying.
    fn is_recent(&self, (serial, _): Key) -> bool {
        serial >= self.recent_from()
    }

    /// The lowest serial of which that holds, with room for an answer that lasted as long as the window.
    pub fn recent_from(&self) -> u64 {
        self.window_start_ms().saturating_sub(self.retention.as_millis() as u64) * SERIALS_PER_MS
    }

    /// Whether this very incarnation gave the answer.
    pub fn gave(&self, stub: &Stub) -> bool {
        (stub.gateway, stub.incarnation) == (self.gateway, self.incarnation)
    }

    /// Whether it is still giving that answer, and what was last noted of a full check.
    pub fn progress(&self, stub: &Stub) -> (bool, Option<Check>) {
        let progress = |row: &Row| (row.is_whole && row.answer.is_open(), row.check());
        self.memory.lock().rows.get(&stub.key()).map(progress).unwrap_or_default()
    }

    fn dates(&self) -> Dates {
        self.calendars.lock().read(date_ms(), Instant::now())
    }

    fn now_ms(&self) -> u64 {
        self.dates().now_ms
    }

    fn window_start_ms(&self) -> u64 {
        self.dates().earliest_ms.saturating_sub(self.retention.as_millis() as u64)
    }
}
