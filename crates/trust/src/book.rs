//! A gateway's book of its own run: what it knows of each answer, and what the ledger has yet to hear.
//!
//! Invariants:
//! - An answer ends in the same step as its response gets its label. If that is `unverified`, it is doubted too.
//! - A response says `checked` only once that is committed.
//! - An answer that has changed is in every record, whole, until one that was made after the change is committed.
//! - An answer settles only once all who had its caches before know of it, or its row names those caches.
//! - An answer is looked at again only while the ledger has it as unsettled, reopened or doubted.

mod second_looks;

use std::collections::{BTreeMap, BTreeSet};

use hearthmesh_protocol::{CheckError, Flag, Holder, LedgerTime, Roster};
use roaring::RoaringTreemap;

use crate::{
    AnswerId, Answers, BegunIn, Check, Fact, Label, Reading, Receipt, Row, RunId, Voucher,
    flagged_among, label,
    numbering::Numbering,
    reopening::Reopenings,
    stops::Stops,
    window::{Window, expire_all},
};

/// Each record costs every replica a sync, so good news waits so long for company. Until it is committed other
/// gateways say that the answer has not ended, and a crash leaves it `unverified`.
const LINGER_MS: u64 = 250;
/// Keeps a record short enough for a slow link after a long outage.
const ROWS_IN_A_RECORD_MAX: usize = 16_384;

/// How a book is set up.
#[derive(Clone, Copy, Debug)]
pub struct BookOptions {
    /// Its gateway's index in the pool file.
    pub gateway: u16,
    /// A random one, for this process alone.
    pub run: RunId,
    /// How long an answer can be looked up.
    pub retention_ms: u64,
}

/// What a look-up is to do with a reading. If that takes too long, it refuses.
#[derive(Clone, Debug, PartialEq)]
pub enum Next {
    /// Show its [`label`].
    Show,
    /// Sign and commit this record, and read again.
    Commit(Box<Answers>),
    /// Read again in a moment. The ledger lacks a flag or a later turn's taint, which the outbox is bringing.
    Wait,
}

/// What one run knows.
#[derive(Debug)]
pub struct Book {
    options: BookOptions,
    /// Of its answers.
    pub numbering: Numbering,
    /// No answer so far expires later.
    latest_expiry_ms: u64,
    own: Window,
    /// The answers that have not ended. Their rows do not expire.
    open: RoaringTreemap,
    /// Bad news of other runs' answers, which this node holds for the ledger.
    heard: BTreeMap<RunId, Window>,
    flags: Vec<Flag>,
    stops: Stops,
    roster_version: u64,
    /// What it last heard from the ledger, and when.
    ledger: Option<(LedgerTime, u64)>,
    /// The answers that have changed since the last record was made.
    changed: RoaringTreemap,
    /// When the next record is due.
    due_ms: Option<u64>,
    /// Those of the last record, until it is committed.
    sent: Option<RoaringTreemap>,
    /// Those with a taint or a later volunteer that the outbox has not been given.
    bad_news: RoaringTreemap,
    /// Likewise the answers of other runs that this one has tainted.
    others_taints: Vec<Answers>,
    /// The later turns that it has [left to the ledger](Self::taint_later_turn), each with when it expires.
    left_to_ledger: BTreeMap<(RunId, u64), u64>,
    committed_checks: RoaringTreemap,
    /// Its answers on caches that another gateway gave, each with those, until that gateway knows of it.
    unknown_to_givers: BTreeSet<(u64, RunId)>,
    /// Those that the ledger may hold as settled, and not doubted. They stay, since they expire later there than here.
    vouched_for: RoaringTreemap,
    /// The others that are being looked at again. They do not settle meanwhile.
    looked_at: RoaringTreemap,
    /// Those that will settle once they have ended, and are no longer looked at.
    settling: RoaringTreemap,
    reopenings: Reopenings,
}

// What happens to answers.
impl Book {
    /// An empty one.
    pub fn new(options: BookOptions) -> Self {
        Self {
            options,
            numbering: Numbering::default(),
            latest_expiry_ms: 0,
            own: Window::default(),
            open: RoaringTreemap::new(),
            heard: BTreeMap::new(),
            flags: Vec::new(),
            stops: Stops::default(),
            roster_version: 0,
            ledger: None,
            changed: RoaringTreemap::new(),
            due_ms: None,
            sent: None,
            bad_news: RoaringTreemap::new(),
            others_taints: Vec::new(),
            left_to_ledger: BTreeMap::new(),
            committed_checks: RoaringTreemap::new(),
            unknown_to_givers: BTreeSet::new(),
            vouched_for: RoaringTreemap::new(),
            looked_at: RoaringTreemap::new(),
            settling: RoaringTreemap::new(),
            reopenings: Reopenings::default(),
        }
    }

    /// Enters an answer whose first part is about to be released, with a volunteer for each stage in order, or none
    /// if trusted machines computed that part. `time_ms` is the date. Every answer has to be
    /// [handed over](Self::hand_over), or marked as ended.
    pub fn open(&mut self, now_ms: u64, time_ms: u64, user: u64, route: &[Holder]) -> Receipt {
        let BookOptions { gateway, run, retention_ms } = self.options;
        let ledger = self.ledger_time(now_ms);
        // The ledger's time began at the date, and has run no faster.
        let expires_ms = ledger.map_or(time_ms, |it| it.horizon_ms).saturating_add(retention_ms);
        let id = AnswerId { run, number: self.numbering.take(), expires_ms };
        self.latest_expiry_ms = self.latest_expiry_ms.max(expires_ms);
        self.own.keep(id.number, expires_ms);
        self.open.insert(id.number);
        Receipt {
            secret: 0,
            gateway,
            id,
            user,
            time_ms,
            begun_in: ledger.map_or(BegunIn::Unknown, |it| BegunIn::Epoch(it.epoch)),
            roster_version: self.roster_version,
            first_route: route.iter().map(|it| (it.name.index, it.mark)).collect(),
        }
    }

    /// An open answer goes on through `route`. Call it before anything from there is released. Says whether
    /// anybody on it is new.
    pub fn add_route(&mut self, now_ms: u64, receipt: &Receipt, route: &[Holder]) -> bool {
        let number = receipt.id.number;
        let (known, mut news) = (receipt.route(&self.own.rows.row(number).later), Row::default());
        news.later.extend(route.iter().filter(|it| !known.contains(it)));
        if news.later.is_empty() {
            return false;
        }
        self.own.rows.add(number, &news);
        self.bad_news.insert(number);
        self.note_change(number, now_ms);
        true
    }

    /// Trusted machines compute a part of it. That outlasts the window, so it is noted only if its receipt does not say so.
    pub fn add_gateway(&mut self, now_ms: u64, receipt: &Receipt) {
        if !receipt.first_route.is_empty() {
            self.mark(now_ms, receipt.id.number, Fact::ByGateway);
        }
    }

    /// Notes a `fact` about one of its answers.
    pub fn mark(&mut self, now_ms: u64, number: u64, fact: Fact) {
        if fact == Fact::Settled && (self.open.contains(number) || self.looked_at.contains(number))
        {
            self.settling.insert(number);
            return;
        }
        if !self.own.rows.add_fact(number, fact) {
            return;
        }
        if fact == Fact::Ended {
            self.open.remove(number);
            if self.settling.remove(number) {
                self.mark(now_ms, number, Fact::Settled);
            }
        }
        if fact == Fact::Settled {
            if !self.own.rows.with(Fact::Doubted).contains(number) {
                self.vouched_for.insert(number);
            }
            let own = (number, RunId(0))..=(number, RunId(u64::MAX));
            for (_, caches) in self.unknown_to_givers.extract_if(own, |_| true) {
                self.own.rows.add_caches(number, caches);
                self.bad_news.insert(number);
            }
        }
        let is_urgent = match fact {
            Fact::Tainted => {
                self.bad_news.insert(number);
                true
            }
            Fact::Doubted => self.own.rows.with(Fact::Ended).contains(number),
            _ => false,
        };
        self.note_change(number, if is_urgent { now_ms } else { now_ms + LINGER_MS });
    }

    /// An answer stands on these [`caches`](RunId::of_caches), which another gateway has given away.
    pub fn stand_on(&mut self, number: u64, caches: RunId) {
        self.unknown_to_givers.insert((number, caches));
    }

    /// The run that gave them knows of that answer, and will taint it with them.
    pub fn handle_giver_knows(&mut self, number: u64, caches: RunId) {
        self.unknown_to_givers.remove(&(number, caches));
    }

    /// It will not, so the ledger has to.
    pub fn name_caches(&mut self, now_ms: u64, number: u64, caches: RunId) {
        if self.unknown_to_givers.remove(&(number, caches)) {
            self.own.rows.add_caches(number, caches);
            self.bad_news.insert(number);
            self.note_change(number, now_ms + LINGER_MS);
        }
    }

    /// Each hop of an answer whose volunteer was stopped while it was open is being audited, so those stops do not
    /// doubt it.
    pub fn outlive_stops(&mut self, receipt: &Receipt) {
        if self.recall(receipt).stopped_at > receipt.roster_version {
            self.own.rows.add_outlived_stops(receipt.id.number, self.roster_version);
        }
    }

    /// What to taint if these `caches`, which it gives away now, turn out to be spoilt.
    pub fn id_of_caches(&self, caches: RunId) -> AnswerId {
        AnswerId { run: caches, number: 0, expires_ms: self.latest_expiry_ms }
    }

    /// Taints an answer of any run.
    pub fn taint(&mut self, now_ms: u64, id: AnswerId) {
        if id.run == self.options.run {
            self.mark(now_ms, id.number, Fact::Tainted);
        } else if !self.row(id).has(Fact::Tainted) {
            let mut row = Row::default();
            row.set(Fact::Tainted, true);
            let record = Answers::of_one(id, &row);
            self.hear(&record);
            self.others_taints.push(record);
        }
    }

    /// A full check of an answer begins, or has come to nothing with this `failure`.
    pub fn note_check(&mut self, now_ms: u64, number: u64, failure: Option<CheckError>) {
        let earlier = self.own.rows.row(number).check.map_or(0, |it| it.earlier + 1);
        let mut news = Row::default();
        news.check = Some(Check { earlier, failure });
        self.own.rows.add(number, &news);
        self.note_change(number, now_ms + LINGER_MS);
    }

    fn note_change(&mut self, number: u64, due_ms: u64) {
        self.changed.insert(number);
        self.note_due(due_ms);
    }

    fn note_due(&mut self, due_ms: u64) {
        self.due_ms = Some(self.due_ms.map_or(due_ms, |it| it.min(due_ms)));
    }

    /// Ends an answer, and gives the label for its response. It `is_auditing` if the gateway has a lease and
    /// auditors at this very moment.
    pub fn hand_over(&mut self, now_ms: u64, receipt: &Receipt, is_auditing: bool) -> Label {
        let number = receipt.id.number;
        if !is_auditing || self.peek(receipt) == Label::Unverified {
            self.mark(now_ms, number, Fact::Doubted);
        }
        self.own.rows.add_outlived_stops(number, self.as_if_ended(receipt).row.outlived_stops);
        self.mark(now_ms, number, Fact::Ended);
        self.peek(receipt)
    }
}

// What it hears.
impl Book {
    /// The leader has told its `time`. Call [`follow`](Self::follow) next.
    pub fn handle_ledger_time(&mut self, now_ms: u64, time: LedgerTime) {
        if self.ledger.replace((time, now_ms)).is_some_and(|(it, _)| it.epoch != time.epoch) {
            // A restored ledger gives the roster's versions out again.
            (self.stops, self.roster_version) = (Stops::default(), 0);
        }
        // An end that the ledger has yet to hear of must not arrive without its doubt.
        if let Some(oldest) = [&self.open, &self.changed, &self.settling]
            .into_iter()
            .chain(&self.sent)
            .filter_map(RoaringTreemap::min)
            .min()
        {
            self.own.keep(oldest, time.horizon_ms.saturating_add(self.options.retention_ms));
        }
        expire_all(self.heard.values_mut().chain([&mut self.own]), time.horizon_ms, &self.flags);
        self.heard.retain(|_, window| window.rows.first().is_some());
        self.committed_checks.remove_range(..self.own.start());
        self.unknown_to_givers = self.unknown_to_givers.split_off(&(self.own.start(), RunId(0)));
    }

    /// A serving peer has passed its `time` on, to a gateway that starts in an outage. If that is false, this
    /// run's answers until the leader is heard are `unverified` or `expired`, and no worse.
    pub fn handle_peers_time(&mut self, now_ms: u64, time: LedgerTime) {
        self.ledger.get_or_insert((time, now_ms));
    }

    /// Routes are picked from this `roster` from now on.
    pub fn follow(&mut self, roster: &Roster) {
        if std::mem::replace(&mut self.roster_version, roster.version) != roster.version {
            self.stops.follow(&roster.stops, roster.version);
        }
    }

    /// Notes `flags` that came from the ledger, or whose signatures have been checked.
    pub fn add_flags(&mut self, flags: &[Flag]) {
        // The roster's flags come again and again, in the same order.
        let same = self.flags.iter().zip(flags).take_while(|(own, it)| own == it).count();
        for flag in &flags[same..] {
            if !self.flags.contains(flag) {
                self.flags.push(*flag);
            }
        }
    }

    /// Notes the bad news in a `record` of another run, which a trusted node holds.
    pub fn hear(&mut self, record: &Answers) {
        if record.run != self.options.run {
            let window = self.heard.entry(record.run).or_default();
            window.merge(&record.rows.bad_news(), record.expires_ms);
        }
    }
}

// What it tells the ledger.
impl Book {
    /// When [`poll_record`](Self::poll_record) will next give one.
    pub fn next_record_ms(&self) -> Option<u64> {
        if self.sent.is_none() { self.due_ms } else { Some(0) }
    }

    /// The record to sign and submit now. If that fails, poll again: the next has all of it too.
    pub fn poll_record(&mut self, now_ms: u64) -> Option<Answers> {
        self.next_record_ms().filter(|due_ms| *due_ms <= now_ms)?;
        self.changed |= self.sent.take().unwrap_or_default();
        let sent = self.changed.iter().take(ROWS_IN_A_RECORD_MAX).collect();
        self.changed -= &sent;
        self.due_ms = (!self.changed.is_empty()).then_some(now_ms);
        let record = Answers { reopened: self.reopenings.news(), ..self.record_of(&sent) };
        self.sent = Some(sent);
        Some(record)
    }

    /// The last record that [`poll_record`](Self::poll_record) gave is committed. Says whether the ledger now has
    /// all that was known when that was made.
    pub fn handle_committed(&mut self, record: &Answers) -> bool {
        self.committed_checks |= record.rows.with(Fact::Checked);
        self.vouched_for -= record.rows.with(Fact::Doubted);
        self.reopenings.handle_committed(&record.reopened);
        self.sent.take().unwrap_or_default().len() < ROWS_IN_A_RECORD_MAX as u64
    }

    /// The next record for the outbox, with what must outlive this process: new taints, later volunteers and caches.
    pub fn poll_bad_news(&mut self) -> Option<Answers> {
        let numbers = std::mem::take(&mut self.bad_news);
        (!numbers.is_empty()).then(|| self.record_of(&numbers)).or_else(|| self.others_taints.pop())
    }

    /// Whether there is such a record.
    pub fn has_bad_news(&self) -> bool {
        !self.bad_news.is_empty() || !self.others_taints.is_empty()
    }

    fn record_of(&self, numbers: &RoaringTreemap) -> Answers {
        Answers::new(self.options.run, self.latest_expiry_ms, self.own.rows.select(numbers))
    }

    /// A look-up has had this `reading` from the ledger. It may show that only if it lacks nothing that is known here.
    pub fn handle_reading(&mut self, receipt: &Receipt, reading: &Reading) -> Next {
        let (id, mut known) = (receipt.id, self.row(receipt.id));
        if id.expires_ms < reading.horizon_ms {
            known = known.lasting_bad_news();
        }
        if id.run == self.options.run && reading.row.has(Fact::Checked) {
            self.committed_checks.insert(id.number);
        }
        let is_tainted = label(receipt, reading) == Label::Tainted;
        if is_tainted {
            // So that a refusal in a later outage warns of whatever this run has shown.
            self.hear(&Answers::of_one(id, &reading.row));
        }
        let flagged = flagged_among(&receipt.route(&reading.row.later), &self.flags);
        if !reading.row.covers(&known) {
            Next::Commit(Answers::of_one(id, &known).into())
        } else if (!flagged.is_empty() || self.is_left_to_ledger(id)) && !is_tainted {
            Next::Wait
        } else {
            Next::Show
        }
    }
}

// What it says from memory.
impl Book {
    /// The label that one of its answers would get if it were handed over now, under live sampling. For any answer,
    /// it is [`Label::Tainted`] if a refused look-up is to warn.
    pub fn peek(&self, receipt: &Receipt) -> Label {
        label(receipt, &self.as_if_ended(receipt))
    }

    fn as_if_ended(&self, receipt: &Receipt) -> Reading {
        let mut reading = self.recall(receipt);
        let Reading { row, stopped_at, .. } = &mut reading;
        if row.has(Fact::Exact) && !row.has(Fact::Ended) && *stopped_at > receipt.roster_version {
            row.outlived_stops = self.roster_version;
        }
        row.set(Fact::Ended, true);
        reading
    }

    /// What the ledger will say of an answer once it has all that is known here, less an uncommitted check.
    pub fn recall(&self, receipt: &Receipt) -> Reading {
        let mut row = self.row(receipt.id);
        let is_committed = self.committed_checks.contains(receipt.id.number);
        row.set(Fact::Checked, row.has(Fact::Checked) && is_committed);
        let (route, epoch) = (receipt.route(&row.later), self.ledger.map(|(it, _)| it.epoch));
        let (flagged, stopped_at) = (flagged_among(&route, &self.flags), self.stops.latest(&route));
        Reading {
            row,
            voucher: Voucher::Gateway(epoch),
            flagged,
            stopped_at,
            epoch,
            horizon_ms: 0,
            open_at: Vec::new(),
        }
    }

    /// All that is known here of any run's answer, committed or not.
    pub fn row(&self, id: AnswerId) -> Row {
        let is_own = id.run == self.options.run;
        let window = if is_own { Some(&self.own) } else { self.heard.get(&id.run) };
        window.map(|it| it.rows.row(id.number)).unwrap_or_default()
    }

    /// The numbers of the answers that it knows an audit to have tainted, by run.
    pub fn taints(&self) -> impl Iterator<Item = (RunId, &RoaringTreemap)> {
        let runs = self.heard.iter().chain([(&self.options.run, &self.own)]);
        runs.map(|(run, window)| (*run, window.rows.with(Fact::Tainted)))
    }

    /// The taints that it has [heard](Self::hear) of, for a gateway that starts in an outage, perhaps with no disk.
    pub fn heard_taints(&self) -> Vec<Answers> {
        let record = |(run, window): (&RunId, &Window)| {
            let rows = window.rows.select(window.rows.with(Fact::Tainted));
            Answers::new(*run, window.last_expiry_ms().unwrap_or(0), rows)
        };
        self.heard.iter().map(record).filter(Answers::has_taint).collect()
    }

    /// All flags that it knows of.
    pub fn flags(&self) -> &[Flag] {
        &self.flags
    }

    /// The ledger's time, if it has run on since it was last heard.
    pub fn ledger_time(&self, now_ms: u64) -> Option<LedgerTime> {
        let (time, heard_ms) = self.ledger?;
        Some(LedgerTime { horizon_ms: time.horizon_ms.saturating_add(now_ms - heard_ms), ..time })
    }
}
