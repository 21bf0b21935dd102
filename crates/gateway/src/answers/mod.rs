//! The answer book: what is known by now of each answer that this gateway gave.
//!
//! An answer is opened with its first token, may move to other routes, and is closed with its last.
//! Audits then move its [`Trust`]. The newest answers are in memory, and the retention window is on disk.
//! Every label comes from [`AnswerBook::describe`]: a response's, a receipt's and a list's. A response says what
//! memory has, and a [look-up](look_up) only what a majority has committed.
//!
//! Invariants:
//! - Opening, marking, closing and labelling a response touch memory only. A disk that is slow or full stops no inference.
//! - `checked` is said only once the ledger has it.
//! - Bad news goes to the disk, the ledger and the other [keepers](copies) at once.
//! - A disk that may have lost such news vouches for no answer by sampling.
//! - Only what this incarnation has seen saved is known to be on disk, and a list says since when.

mod answer;
mod calendar;
mod checked;
mod copies;
mod database;
mod look_up;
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
use hearthmesh_dispatch::CheckError;
use hearthmesh_host::operator::UserId;
use hearthmesh_protocol::{Flag, Holder, Identity, RoleSecret};
pub use look_up::{Committed, Listed, Obstacle, Unsure};
use parking_lot::Mutex;
pub use receipt_id::{ReceiptKey, Stub};
use serde::{Deserialize, Serialize};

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

/// A look-up waits so long for a disk, or for other nodes.
const WAIT_MAX: Duration = Duration::from_secs(2);
/// Long enough for the verifiers to elect a new leader meanwhile.
const COMMIT_WAIT_MAX: Duration = Duration::from_secs(5);
/// A list is worth a longer wait.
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
    /// The label with which it was found fit, if it was held back until then.
    pub label: Option<Status>,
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
        let database = Database::new(dir, pin.clone(), (incarnation, identity.public_key()));
        let (started_ms, pinned_ms) = (date_ms(), pin.at_start.date_ms);
        let calendars = Calendars::new((started_ms, Instant::now()), pinned_ms, retention);
        // If the date has gone back, answers may have been lost that are later than this start.
        let dropped_ms =
            pinned_ms.filter(|it| *it > started_ms).map_or(0, |it| it + PIN_DATE_EVERY_MS);
        let mut memory = Memory { dropped_ms, ..Memory::default() };
        let untold =
            NewsPage::from(pin.at_start.untold.as_ref().unwrap_or(&pin.at_start.unshared).clone());
        untold.news.iter().for_each(|(key, news)| _ = memory.spread(*key, news));
        Arc::new(Self {
            gateway,
            retention,
            key: ReceiptKey::new(secret),
            stops: Default::default(),
            check_key: CheckKey(identity.clone()),
            copies_key: secret.derive("hearthmesh lone copies"),
            incarnation,
            started_ms,
            calendars: Mutex::new(calendars),
            saving: Saving::new(),
            copies: Copies::new(gateway, keepers, retention),
            memory: Mutex::new(memory),
            database,
            pin,
        })
    }

    /// New answers are dated no earlier than the verifiers' `date_ms`, or other gateways would call them expired.
    pub fn hear_date(&self, date_ms: u64) {
        self.calendars.lock().hear(date_ms, Instant::now());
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
        Entry { receipt: self.key.encrypt(&stub), stub, label: None }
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
        let Row { answer, was_unverified, .. } = memory.change((serial, self.incarnation));
        if answer.is_open() {
            *was_unverified |= !audited;
            let trust = if audited { Trust::Unsettled } else { Trust::Unverified };
            answer.merge(&Answer { ended_ms: Some(self.now_ms()), trust, ..Answer::default() });
        }
    }

    /// Notes what audits found. Good news counts only of an answer that has ended.
    pub fn mark(&self, serial: u64, trust: Trust) {
        let key = (serial, self.incarnation);
        let mut memory = self.memory.lock();
        let row = memory.change(key);
        let is_open = row.is_whole && row.answer.is_open();
        row.was_unverified |= trust == Trust::Unverified;
        let news = match trust {
            Trust::Tainted => Answer::bad_news(true, false),
            // Some copy of the disk may vouch for it.
            Trust::Unverified if !row.is_whole || row.answer.trust == Trust::Settled => {
                Answer::bad_news(false, true)
            }
            Trust::Unsettled | Trust::Settled | Trust::Checked if is_open => return,
            _ => {
                // The disk may have it as it ended, and a later `Settled` would vouch for that.
                row.is_urgent |= trust == Trust::Unverified && row.answer.trust < trust && !is_open;
                row.answer.trust = row.answer.trust.max(trust);
                return;
            }
        };
        drop(memory);
        self.tell(key, &news);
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
        self.memory.lock().change((serial, self.incarnation)).answer.check = Some(check);
    }

    /// Notes `flags` that came from the ledger, or whose signatures have been checked.
    pub fn add_flags(&self, flags: &[Flag]) {
        let mut memory = self.memory.lock();
        let before = memory.taints.len();
        memory.taints.extend(flags);
        if memory.taints.len() > before {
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

    /// A number that changes with each start, each flag and each answer that an audit taints.
    pub fn taint_count(&self) -> u64 {
        let memory = self.memory.lock();
        self.incarnation.wrapping_add(memory.taints.len() as u64 + memory.taint_count)
    }

    /// Those against any of `holders`, under whatever name.
    pub fn flags_of(&self, holders: &[Holder]) -> Vec<Flag> {
        let is_against =
            |flag: &&Flag| holders.iter().any(|it| it.identity() == flag.holder.identity());
        self.memory.lock().taints.iter().filter(is_against).copied().collect()
    }

    /// The label of an answer that is open, or has lately been closed, for its response.
    pub fn peek(&self, stub: &Stub) -> Status {
        let memory = self.memory.lock();
        let (mut answer, is_whole) = memory.recall(stub.key());
        // Any drawn answer may have passed by now. Until the ledger has that, it reads as it did before.
        if let Some(row) = memory.rows.get(&stub.key())
            && answer.trust == Trust::Checked
            && !row.is_check_committed
        {
            answer.trust = if row.was_unverified { Trust::Unverified } else { Trust::Unsettled };
        }
        drop(memory);
        self.describe(stub, (answer, is_whole)).status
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
        let is_vouched_for = stub.gateway == self.gateway
            && (is_whole || self.database.is_whole_for(stub.incarnation));
        let may_lack_news = !is_vouched_for && answer.trust != Trust::Checked;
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
