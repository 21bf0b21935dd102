//! What a gateway holds of each attempt that has ended, and which answer stands on it.
//!
//! Invariants:
//! - There is one record for each attempt that the dispatcher remembers, under the same serial.
//! - An attempt's two end tensors are held until it is finished and settled. After that they are held
//!   while there is room, so that a full check can convict a first or last stage that shows nothing.
//!   Those that no audit needs any more are dropped first if one unfinished attempt keeps many back.
//! - A language model's tokens are kept for as long as their attempt is remembered. They give its input
//!   again, so the check of an answer in `exact` needs no volunteer.
//! - A taint reaches every later attempt on the same KV caches, ended or not.
//! - Of a canary, the answer that it displaced takes only whether sampling was live.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

use hearthmesh_dispatch::{
    AuditOrder, Conclusion, Departure, Dispatcher, Ends, Event, Log, Release, canary::TURNS_MAX,
};
use hearthmesh_host::operator::UserId;
use hearthmesh_model::Model;
use hearthmesh_protocol::{
    Cause, Digest, Holder, RequestId, Roster, decode, encode,
    message::{AuditJob, Scope},
};
use hearthmesh_trust::{AnswerId, Attempts, Fact, Label, Links, RunId, Tidying};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;

use super::second_computing::{Displaced, DisplacedAnswers};
use crate::{
    answers::AnswerBook,
    served::Served,
    shard::{
        caches_taint::CachesTaint,
        exchange::Transcript,
        flights::{Listener, News},
    },
};

const SPARE_TENSOR_BYTES_MAX: usize = 32 << 20;
/// Of the attempts that are not finished. Only those that settlement allows can exceed it.
const UNFINISHED_TENSOR_BYTES_MAX: usize = 64 << 20;
/// An input may pin the buffer that it was read into.
const PINNED_BYTES: usize = 16 << 10;

struct Record {
    transcript: Transcript,
    /// Those of its rows, and maybe later ones. The stand-in has none.
    tokens: Arc<[u32]>,
    /// Its session, which may be waiting for an audit, even after earlier tokens were released.
    listener: Option<Listener>,
    /// The answer that some of it went into.
    answer: Option<AnswerId>,
}

/// What an [`AuditJob`] says of its attempt's answers, so that they can be tainted after their gateway has gone.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Stakes {
    pub(crate) answers: Vec<AnswerId>,
    /// What a recheck is to find out about them.
    pub(crate) ends: Ends,
}

impl Stakes {
    /// None if the `job` is of format 2, or names more than any conversation has.
    pub(crate) fn of(job: &AuditJob) -> Self {
        let stakes = decode::<Self>(&job.stakes).ok();
        stakes.filter(|it| it.answers.len() <= 2 * TURNS_MAX as usize).unwrap_or_default()
    }
}

/// An audit's job, and the tokens that stand in for its input once that has been dropped.
pub(crate) struct Job {
    pub(crate) job: AuditJob,
    tokens: Arc<[u32]>,
}

impl Job {
    /// The job with its input, if that can be had. Unless the transcript has kept its own tokens, canaries and
    /// wrong guesses have rows that are not the session's tokens', so the result counts only if it is what the ticket names.
    pub(crate) async fn with_input(self, model: &Model) -> AuditJob {
        let Self { mut job, tokens } = self;
        let (rows, digest) = (job.trail.ticket.rows as usize, job.trail.ticket.input);
        if job.input.is_none() && (job.part.tokens.is_some() || rows <= tokens.len()) {
            let (model, own) = (model.clone(), job.part.tokens.take());
            let embed = move || {
                let input = match own {
                    Some(own) => model.language()?.input_of(&own)?,
                    None => model.language()?.input(&tokens[..rows]),
                };
                (Some(Digest::of(&input)) == digest).then_some(input)
            };
            job.input = spawn_blocking(embed).await.ok().flatten();
        }
        job
    }
}

pub(crate) struct Records {
    book: Arc<AnswerBook>,
    log: Log<Record>,
    /// The finished attempts that still have their tensors, and the size of those.
    spare: std::ops::Range<u64>,
    spare_bytes: usize,
    /// The later ones that still have theirs, with those sizes.
    unfinished: BTreeMap<u64, usize>,
    unfinished_bytes: usize,
    links: Links,
    pub(crate) displaced: DisplacedAnswers,
    roster_version: u64,
}

impl Records {
    pub(crate) fn new(book: Arc<AnswerBook>) -> Self {
        let (log, spare, spare_bytes, links) = Default::default();
        let (unfinished, unfinished_bytes) = Default::default();
        Self {
            book,
            log,
            spare,
            spare_bytes,
            unfinished,
            unfinished_bytes,
            links,
            displaced: DisplacedAnswers::default(),
            roster_version: 0,
        }
    }

    /// For the attempt that the dispatcher has just ended.
    pub(crate) fn push(&mut self, transcript: Transcript, listener: Listener) {
        if transcript.taint.is_set() {
            self.mark(self.log.serials().end, Fact::Tainted);
        }
        transcript.taint.add_attempt(self.log.serials().end, transcript.request());
        let bytes = PINNED_BYTES + transcript.tensor_bytes();
        self.unfinished.insert(self.log.serials().end, bytes);
        self.unfinished_bytes += bytes;
        let (tokens, listener) = (Arc::default(), Some(listener));
        self.log.push(Record { transcript, tokens, listener, answer: None });
    }

    /// Notes the `tokens` of the session that an attempt was part of.
    pub(crate) fn keep_tokens(&mut self, serial: u64, tokens: Vec<u32>) {
        if let Some(record) = self.log.get_mut(serial) {
            record.tokens = tokens.into();
        }
    }

    pub(crate) fn job(&self, order: &AuditOrder) -> Option<Job> {
        let scope = Scope { witness: order.cause == Cause::Quarantine, ..order.scope };
        let Record { transcript, tokens, answer, .. } = self.log.get(order.serial)?;
        let stakes = encode(&Stakes { answers: Vec::from_iter(*answer), ends: Ends::Moot });
        Some(Job { job: AuditJob { stakes, ..transcript.job(scope)? }, tokens: tokens.clone() })
    }

    /// The same for the log to keep for a recheck. That may outlast the settlement of later turns, so it names those too.
    pub(crate) fn job_for_recheck(&self, order: &AuditOrder, ends: Ends) -> Option<AuditJob> {
        let taint = &self.log.get(order.serial)?.transcript.taint;
        let turns =
            self.log.since(order.serial).filter(|(_, it)| Arc::ptr_eq(&it.transcript.taint, taint));
        let answers = turns.filter_map(|(_, it)| it.answer).chain(taint.heirs()).collect();
        let stakes = encode(&Stakes { answers, ends });
        Some(AuditJob { stakes, ..self.job(order)?.job })
    }

    pub(crate) fn attempts_of(&self, answer: u64) -> Option<&[u64]> {
        self.links.attempts_of(answer)
    }

    pub(crate) fn canaries_of(&self, answer: u64) -> &[u64] {
        self.links.canaries_of(answer)
    }

    /// Marks the answer, and tells the session that was waiting for this audit, if one was.
    pub(crate) fn conclude(&mut self, order: &AuditOrder, conclusion: Conclusion) {
        match conclusion {
            Conclusion { tainted: true, .. } => _ = self.taint(order.serial),
            Conclusion { checked: true, .. } => self.mark(order.serial, Fact::Checked),
            _ => {}
        }
        let record = self.log.get(order.serial).filter(|_| !order.gate.is_empty());
        if let Some(listener) = record.and_then(|record| record.listener.as_ref()) {
            _ = listener.send(News::Event(Event::Audited(order.serial, conclusion)));
        }
    }

    /// Taints an attempt, those that have taken over its rows, ended or not, and their heirs.
    fn taint(&mut self, serial: u64) -> Option<()> {
        let taint = self.log.get(serial)?.transcript.taint.clone();
        taint.set();
        taint.heirs().into_iter().for_each(|heir| self.book.taint_later_turn(heir));
        self.mark(serial, Fact::Tainted);
        self.on_caches(&taint, serial + 1).into_iter().for_each(|it| self.taint_later_turn(it));
        Some(())
    }

    fn taint_later_turn(&mut self, serial: u64) {
        self.book.with(|book, now_ms| self.links.taint_later_turn(now_ms, book, serial));
    }

    /// The giver of the caches of `turn`, which have this `taint`, has found them spoilt. The answers on them that
    /// have settled here unknown to a giver are left to the ledger, which learns of them from their rows.
    pub(crate) fn taint_moved_caches(&mut self, turn: RequestId, taint: &Arc<CachesTaint>) {
        taint.set();
        self.book.taint(self.book.with(|book, _| book.id_of_caches(RunId::of_caches(turn))));
        for serial in self.on_caches(taint, 0) {
            let answer = self.links.answer_at_stake(serial);
            let is_open = |it| {
                self.book.with(|book, now_ms| {
                    book.is_known_to_givers(it) || book.reopen(now_ms, &[book.id_of(it)])
                })
            };
            if answer.is_none_or(is_open) {
                self.taint_later_turn(serial);
            }
        }
    }

    /// The attempts from `serial` on that share this `taint`.
    fn on_caches(&self, taint: &Arc<CachesTaint>, serial: u64) -> Vec<u64> {
        let later =
            self.log.since(serial).filter(|(_, it)| Arc::ptr_eq(&it.transcript.taint, taint));
        later.map(|(serial, _)| serial).collect()
    }

    /// See [`Links::mark`].
    pub(crate) fn mark(&mut self, serial: u64, fact: Fact) {
        self.book.with(|book, now_ms| self.links.mark(now_ms, book, serial, fact));
    }

    /// See [`Links::mark_computed_again`].
    pub(crate) fn mark_computed_again(&mut self, answer: u64) {
        self.book.with(|book, now_ms| self.links.mark_computed_again(now_ms, book, answer));
    }

    /// Tells the book of the dispatcher's `roster`.
    pub(crate) fn follow(&mut self, roster: &Roster) {
        if std::mem::replace(&mut self.roster_version, roster.version) != roster.version {
            self.book.with(|book, _| book.follow(roster));
        }
    }

    /// Lets go of what the dispatcher no longer needs.
    pub(crate) fn tidy(&mut self, dispatcher: &Dispatcher) {
        let (finished_below, forgotten_below) =
            (dispatcher.finished_below(), dispatcher.forgotten_below());
        for serial in std::mem::replace(&mut self.spare.end, finished_below)..finished_below {
            let record = self.log.get_mut(serial).expect("it was not finished until now");
            record.listener = None;
            self.unfinished_bytes -= self.unfinished.remove(&serial).unwrap_or(0);
            self.spare_bytes += PINNED_BYTES + record.transcript.tensor_bytes();
        }
        while (self.spare_bytes > SPARE_TENSOR_BYTES_MAX || self.spare.start < forgotten_below)
            && let Some(record) = self.spare.next().and_then(|serial| self.log.get_mut(serial))
        {
            self.spare_bytes -= PINNED_BYTES + record.transcript.tensor_bytes();
            record.transcript.drop_tensors();
        }
        let mut needless = self.unfinished.extract_if(.., |it, _| !dispatcher.needs_tensors(*it));
        while self.unfinished_bytes > UNFINISHED_TENSOR_BYTES_MAX
            && let Some((serial, bytes)) = needless.next()
        {
            self.unfinished_bytes -= bytes;
            self.log.get_mut(serial).into_iter().for_each(|it| it.transcript.drop_tensors());
        }
        drop(needless);
        let remembers = &|serial| dispatcher.remembers(serial);
        self.log.forget_below(forgotten_below, remembers);
        self.displaced.tidy(|answer| self.links.attempts_of(answer).is_some());
        let displaced =
            self.displaced.at_stake().map(|it| self.book.with(|book, _| book.id_of(it)));
        let at_stake =
            dispatcher.second_looks().flat_map(|it| self.at_stake(it)).chain(displaced).collect();
        let tidying = Tidying { finished_below, forgotten_below, remembers, at_stake };
        self.book.with(|book, now_ms| self.links.tidy(now_ms, book, tidying));
    }

    /// Whether an audit of this attempt may begin that settlement does not wait for. If not, the ledger is asked to
    /// reopen what it may taint.
    pub(crate) fn reopen(&self, serial: u64) -> bool {
        let at_stake = self.at_stake(serial);
        self.book.with(|book, now_ms| book.reopen(now_ms, &at_stake))
    }

    /// The answer of an attempt, and the later ones on its caches, here and at other gateways.
    fn at_stake(&self, serial: u64) -> Vec<AnswerId> {
        let Some(Record { transcript, .. }) = self.log.get(serial) else { return Vec::new() };
        let (later, mut answers) =
            (transcript.taint.attempts_since(serial), transcript.taint.heirs());
        let own = later.into_iter().filter_map(|it| self.links.answer_at_stake(it));
        self.book.with(|book, _| answers.extend(own.map(|number| book.id_of(number))));
        answers
    }
}

/// An answer that is being given: by one session, or by one for each of a request's choices. If it is
/// dropped before it is closed, it stays unverified.
pub(crate) struct Draft<'a> {
    user: UserId,
    book: &'a Arc<AnswerBook>,
    /// When its request began to wait for room, unless it is being made again.
    pub(crate) asked: Option<Instant>,
    /// Its user gets its receipt with its first token.
    pub(crate) streams: bool,
    /// Its user waits for a full check.
    pub(crate) is_to_be_checked: bool,
    /// Its sessions whose place a canary took.
    pub(crate) displaced: Mutex<Vec<Arc<Displaced>>>,
    /// None before its first token.
    pub(crate) parts: Mutex<Option<Parts>>,
}

pub(crate) struct Parts {
    pub(crate) served: Served,
    /// False if some of it escaped the draw.
    pub(crate) is_covered: bool,
    /// Whether all of it came back under live sampling.
    is_audited: bool,
    attempts: Attempts,
}

impl<'a> Draft<'a> {
    pub(crate) fn new(user: UserId, book: &'a Arc<AnswerBook>) -> Self {
        Self {
            user,
            book,
            asked: None,
            streams: false,
            is_to_be_checked: false,
            displaced: Mutex::default(),
            parts: None.into(),
        }
    }

    /// How long its user has waited, if that counts and there is no token yet.
    pub(crate) fn waited(&self) -> Option<Duration> {
        self.asked.filter(|_| self.parts.lock().is_none()).map(|it| it.elapsed())
    }

    /// Names an attempt's volunteers in the answer book, before any token of it is released.
    pub(crate) fn enter(&self, roster: &Roster, departure: &Departure) {
        let Departure { route, exact, reused: cached_tokens, .. } = *departure;
        let holders: Vec<_> =
            route.iter().filter_map(|id| Some(roster.members.get(id)?.holder())).collect();
        let mut parts = self.parts.lock();
        parts.iter().for_each(|it| self.book.add_route(&it.served.entry.receipt, &holders));
        let Parts { served, is_audited, .. } =
            parts.get_or_insert_with(|| self.open(&holders, cached_tokens));
        *is_audited &= holders.len() == route.len();
        served.exact &= exact.iter().count() == route.len();
        let names = holders.iter().map(|it| it.name);
        let newcomers: Vec<_> = names.filter(|it| !served.route.contains(it)).collect();
        served.route.extend(newcomers);
    }

    /// The gateway computes some of it, while a canary takes its place, and takes over so many `cached_tokens`.
    pub(crate) fn enter_displaced(&self, cached_tokens: u32) {
        let mut parts = self.parts.lock();
        let served = &mut parts.get_or_insert_with(|| self.open(&[], cached_tokens)).served;
        served.by_gateway = true;
        self.book.with(|book, now_ms| book.add_gateway(now_ms, &served.entry.receipt));
    }

    fn open(&self, route: &[Holder], cached_tokens: u32) -> Parts {
        let entry = self.book.open(self.user, route);
        if self.streams {
            entry.reveal();
        }
        let served =
            Served { entry, route: Vec::new(), by_gateway: false, exact: true, cached_tokens };
        Parts { served, is_covered: true, is_audited: true, attempts: Attempts::default() }
    }

    /// An attempt of that canary has ended.
    pub(crate) fn note_canary(&self, serial: u64, audited: bool) {
        if let Some(Parts { is_audited, attempts, .. }) = &mut *self.parts.lock() {
            *is_audited &= audited;
            attempts.canaries.push(serial);
        }
    }

    /// Some of it came of the attempt with this `serial`, which has ended.
    pub(crate) fn link(&self, records: &mut Records, serial: u64, audited: bool) {
        let Some(Parts { served, is_audited, attempts, .. }) = &mut *self.parts.lock() else {
            return;
        };
        let is_remembered = records.log.get(serial).is_some();
        *is_audited &= audited && is_remembered;
        attempts.own.push(serial);
        if let Some(record) = records.log.get_mut(serial) {
            record.answer = Some(served.entry.receipt.id);
            let taint = &record.transcript.taint;
            self.book.with(|book, _| taint.tell_givers(book, served.entry.receipt.id));
        }
        let answer = served.entry.number();
        self.book.with(|book, now_ms| records.links.link(now_ms, book, serial, answer));
    }

    /// Whether it may go to a user who has seen none of it. None while that hangs on an audit.
    pub(crate) fn is_fit(&self, dispatcher: &Dispatcher) -> Option<bool> {
        let Some(Parts { served, attempts, .. }) = &*self.parts.lock() else { return Some(true) };
        let any_is = |release| attempts.own.iter().any(|it| dispatcher.release_of(*it) == release);
        if any_is(Release::Never) || self.book.peek(&served.entry.receipt) == Label::Tainted {
            return Some(false);
        }
        (!any_is(Release::AfterAudit)).then_some(true)
    }

    /// All its sessions have ended. None if they gave no token.
    pub(crate) fn close(
        &self,
        records: &mut Records,
        dispatcher: &mut Dispatcher,
        now_ms: u64,
    ) -> Option<Served> {
        let Parts { served, is_covered, is_audited, attempts } = self.parts.lock().take()?;
        let (answer, forgotten_below) = (served.entry.number(), dispatcher.forgotten_below());
        if served.exact {
            self.book.mark(answer, Fact::Exact);
        }
        if attempts.own.iter().all(|it| dispatcher.audits_stopped_hops(*it)) {
            self.book.with(|book, _| book.outlive_stops(&served.entry.receipt));
        }
        let still_is = |it: &u64| *it < forgotten_below || dispatcher.is_audited(now_ms, *it);
        if !(is_audited
            && is_covered
            && attempts.own.iter().chain(&attempts.canaries).all(still_is))
        {
            self.book.mark(answer, Fact::Doubted);
        }
        if is_covered {
            if !attempts.canaries.is_empty() {
                records.displaced.add(answer, std::mem::take(&mut self.displaced.lock()));
            }
            self.book.with(|book, now_ms| records.links.complete(now_ms, book, answer, attempts));
        }
        Some(served)
    }
}

impl Drop for Draft<'_> {
    fn drop(&mut self) {
        if let Some(Parts { served, .. }) = self.parts.get_mut() {
            self.book.mark(served.entry.number(), Fact::Doubted);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_taint_reaches_the_later_turns_on_its_caches_whether_or_not_they_have_ended() {
        let book = AnswerBook::for_tests();
        let (mut records, listener) =
            (Records::new(book.clone()), tokio::sync::mpsc::unbounded_channel().0);
        let (own, other) = (Transcript::default(), Transcript::default());
        [&own, &own, &other, &own]
            .into_iter()
            .for_each(|it| records.push(it.clone(), listener.clone()));
        records.taint(1);
        records.push(own, listener);
        let taints_its_answer = |serial: &u64| {
            let draft = Draft::new(UserId(0), &book);
            draft.enter_displaced(0);
            draft.link(&mut records, *serial, true);
            book.peek(&draft.parts.lock().as_ref().unwrap().served.entry.receipt) == Label::Tainted
        };
        assert_eq!(Vec::from_iter((0..5).filter(taints_its_answer)), [1, 3, 4]);
    }

    #[test]
    #[should_panic(expected = "only a real answer is made again")]
    fn known_issue_2845_a_verdict_on_a_canarys_route_does_not_hold_up_the_answer_that_it_displaced()
    {
        let (book, mut dispatcher) =
            (AnswerBook::for_tests(), crate::caches::turns::tests::dispatcher());
        let mut payload = hearthmesh_dispatch::Payload { rows: 1, ..Default::default() };
        let departure = dispatcher.start(0, &mut payload, &[]).unwrap();
        let (serial, _) =
            dispatcher.end(0, &departure, hearthmesh_dispatch::Ending::Complete).unwrap();
        let [real, displaced] = [(); 2].map(|()| Draft::new(UserId(0), &book));
        real.enter(dispatcher.roster(), &departure);
        real.link(&mut Records::new(book.clone()), serial, true);
        displaced.enter_displaced(0);
        displaced.note_canary(serial, true);
        dispatcher.handle_flag(hearthmesh_protocol::PublicKey([0; 32]));
        assert_eq!(real.is_fit(&dispatcher), Some(false));
        assert_eq!(displaced.is_fit(&dispatcher), Some(false), "only a real answer is made again");
    }
}
