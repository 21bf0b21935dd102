//! What a gateway holds of each attempt that has ended, and which answer stands on it.
//!
//! Invariants:
//! - There is one record for each attempt that the dispatcher remembers, under the same serial.
//! - An attempt's two end tensors are held until it is finished and settled. After that they are held
//!   while there is room, so that a full check can convict a first or last stage that shows nothing.
//!   Those that no audit needs any more are dropped first if one unfinished attempt keeps many back.
//! - A language model's tokens are kept for as long as their attempt is remembered. They give its input
//!   again, so the check of an answer in `exact` needs no volunteer.
//! - An answer is as bad as its worst attempt, and is checked or settled only when all of them are.
//! - A taint reaches every later attempt on the same KV caches, ended or not.
//! - Of a canary, the answer that it displaced takes only whether sampling was live.
//! - A mark made before an attempt is linked to its answer is applied when it is.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use hearthmesh_dispatch::{AuditOrder, Conclusion, Departure, Dispatcher, Event, Log, Release};
use hearthmesh_host::operator::UserId;
use hearthmesh_model::Model;
use hearthmesh_protocol::{
    Cause, Digest, Holder, Roster,
    message::{AuditJob, Scope},
};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::task::spawn_blocking;

use super::{
    exchange::Transcript,
    flights::{Listener, News},
};
use crate::{
    answers::{AnswerBook, Status, Trust},
    served::Served,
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
    answer: Option<u64>,
    mark: Option<Trust>,
}

/// An audit's job, and the tokens that stand in for its input once that has been dropped.
pub(super) struct Job {
    pub(super) job: AuditJob,
    tokens: Arc<[u32]>,
}

impl Job {
    /// The job with its input, if that can be had. Unless the transcript has kept its own tokens, canaries and
    /// wrong guesses have rows that are not the session's tokens', so the result counts only if it is what the ticket names.
    pub(super) async fn with_input(self, model: &Model) -> AuditJob {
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

pub(super) struct Records {
    book: Arc<AnswerBook>,
    log: Log<Record>,
    /// The finished attempts that still have their tensors, and the size of those.
    spare: std::ops::Range<u64>,
    spare_bytes: usize,
    /// The later ones that still have theirs, with those sizes.
    unfinished: BTreeMap<u64, usize>,
    unfinished_bytes: usize,
    /// The attempts of each answer that is closed, while all of them are remembered.
    attempts: FxHashMap<u64, Vec<u64>>,
    /// Those of them that have none, by the last of the canaries that took their place.
    displaced: BTreeMap<u64, u64>,
    /// The answers that are closed and not yet settled, by their last attempts.
    unsettled: BTreeMap<u64, u64>,
    /// No answer from this serial on has an attempt that is forgotten.
    remembered_from: u64,
    roster_version: u64,
}

impl Records {
    pub(super) fn new(book: Arc<AnswerBook>) -> Self {
        let (log, spare, spare_bytes, attempts, unsettled) = Default::default();
        let (unfinished, unfinished_bytes) = Default::default();
        Self {
            book,
            log,
            spare,
            spare_bytes,
            unfinished,
            unfinished_bytes,
            attempts,
            unsettled,
            remembered_from: 0,
            roster_version: 0,
            displaced: BTreeMap::new(),
        }
    }

    /// For the attempt that the dispatcher has just ended.
    pub(super) fn push(&mut self, transcript: Transcript, listener: Listener) {
        let mark = transcript.taint.load(Relaxed).then_some(Trust::Tainted);
        let bytes = PINNED_BYTES + transcript.tensor_bytes();
        self.unfinished.insert(self.log.serials().end, bytes);
        self.unfinished_bytes += bytes;
        let (tokens, listener) = (Arc::default(), Some(listener));
        self.log.push(Record { transcript, tokens, listener, answer: None, mark });
    }

    /// Notes the `tokens` of the session that an attempt was part of.
    pub(super) fn keep_tokens(&mut self, serial: u64, tokens: Vec<u32>) {
        if let Some(record) = self.log.get_mut(serial) {
            record.tokens = tokens.into();
        }
    }

    pub(super) fn job(&self, order: &AuditOrder) -> Option<Job> {
        let scope = Scope { witness: order.cause == Cause::Quarantine, ..order.scope };
        let Record { transcript, tokens, .. } = self.log.get(order.serial)?;
        Some(Job { job: transcript.job(scope)?, tokens: tokens.clone() })
    }

    pub(super) fn attempts_of(&self, answer: u64) -> Option<&[u64]> {
        self.attempts.get(&answer).map(Vec::as_slice)
    }

    /// Marks the answer, and tells the session that was waiting for this audit, if one was.
    pub(super) fn conclude(&mut self, order: &AuditOrder, conclusion: Conclusion) {
        match conclusion {
            Conclusion { tainted: true, .. } => _ = self.taint(order.serial),
            Conclusion { checked: true, .. } => self.mark(order.serial, Trust::Checked),
            _ => {}
        }
        let record = self.log.get(order.serial).filter(|_| !order.gate.is_empty());
        if let Some(listener) = record.and_then(|record| record.listener.as_ref()) {
            _ = listener.send(News::Event(Event::Audited(order.serial, conclusion)));
        }
    }

    /// Taints an attempt, and those that have taken over its rows.
    fn taint(&mut self, serial: u64) -> Option<()> {
        let taint = self.log.get(serial)?.transcript.taint.clone();
        self.taint_caches(&taint, serial);
        Some(())
    }

    /// Taints the attempts from `serial` on that share this `taint`, ended or not.
    pub(super) fn taint_caches(&mut self, taint: &Arc<AtomicBool>, serial: u64) {
        taint.store(true, Relaxed);
        let heirs =
            self.log.since(serial).filter(|(_, it)| Arc::ptr_eq(&it.transcript.taint, taint));
        let heirs: Vec<_> = heirs.map(|(serial, _)| serial).collect();
        heirs.into_iter().for_each(|serial| self.mark(serial, Trust::Tainted));
    }

    pub(super) fn mark(&mut self, serial: u64, mark: Trust) {
        let Some(record) = self.log.get_mut(serial) else { return };
        record.mark = record.mark.max(Some(mark));
        match record.answer.zip(record.mark) {
            Some((answer, Trust::Checked)) => self.mark_if_checked(answer),
            Some((answer, mark)) => self.book.mark(answer, mark),
            None => {}
        }
    }

    fn mark_if_checked(&self, answer: u64) {
        let is_checked =
            |it: &u64| self.log.get(*it).is_some_and(|it| it.mark == Some(Trust::Checked));
        if self.attempts_of(answer).is_some_and(|serials| serials.iter().all(is_checked)) {
            self.book.mark(answer, Trust::Checked);
        }
    }

    /// The dispatcher sees to the attempts that it remembers of a stopped volunteer, and the book to the rest.
    pub(super) fn follow_stops(&mut self, roster: &Roster) {
        if std::mem::replace(&mut self.roster_version, roster.version) != roster.version {
            self.book.stops.follow(&roster.stops, self.remembered_from);
        }
    }

    /// Lets go of what the dispatcher no longer needs.
    pub(super) fn tidy(&mut self, dispatcher: &Dispatcher) {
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
        let forgotten = self.log.serials().start..forgotten_below;
        for answer in forgotten.filter_map(|serial| self.log.get(serial)?.answer) {
            self.attempts.remove(&answer);
            self.remembered_from = self.remembered_from.max(answer + 1);
        }
        self.log.forget_below(forgotten_below, |serial| dispatcher.remembers(serial));
        for (_, answer) in self.displaced.extract_if(..forgotten_below, |_, _| true) {
            self.attempts.remove(&answer);
        }
        // A recheck dies with the gateway, and must then leave its answer unverified.
        let open: Vec<_> =
            dispatcher.rechecks().filter_map(|it| self.log.get(it)?.answer).collect();
        for (_, answer) in self.unsettled.extract_if(..finished_below, |_, it| !open.contains(it)) {
            self.book.mark(answer, Trust::Settled);
        }
    }
}

/// An answer that is being given: by one session, or by one for each of a request's choices. If it is
/// dropped before it is closed, it stays unverified.
pub(super) struct Draft<'a> {
    user: UserId,
    book: &'a AnswerBook,
    /// When its request began to wait for room, unless it is being made again.
    pub(super) asked: Option<Instant>,
    /// The reference has let one of its sessions in.
    pub(super) is_admitted: AtomicBool,
    /// The floor has allowed one of them a token.
    pub(super) is_allowed: AtomicBool,
    /// One of them was refused for an overload, so the others need not wait on.
    pub(super) is_refused: AtomicBool,
    /// None before its first token.
    pub(super) parts: Mutex<Option<Parts>>,
}

pub(super) struct Parts {
    pub(super) served: Served,
    /// False if some of it escaped the draw.
    pub(super) is_covered: bool,
    /// Whether all of it came back under live sampling.
    is_audited: bool,
    serials: Vec<u64>,
    /// Those of the canaries that took the place of some of it.
    canaries: Vec<u64>,
}

impl<'a> Draft<'a> {
    pub(super) fn new(user: UserId, book: &'a AnswerBook) -> Self {
        Self {
            user,
            book,
            asked: None,
            is_admitted: false.into(),
            is_allowed: false.into(),
            is_refused: false.into(),
            parts: None.into(),
        }
    }

    /// How long its user has waited, if that counts and there is no token yet.
    pub(super) fn waited(&self) -> Option<Duration> {
        self.asked.filter(|_| self.parts.lock().is_none()).map(|it| it.elapsed())
    }

    /// Names an attempt's volunteers in the answer book, before any token of it is released.
    pub(super) fn enter(&self, roster: &Roster, departure: &Departure) {
        let Departure { route, exact, reused: cached_tokens, .. } = *departure;
        let holders: Vec<_> =
            route.iter().filter_map(|id| Some(roster.members.get(id)?.holder())).collect();
        let mut parts = self.parts.lock();
        parts.iter().for_each(|it| self.book.add_route(&it.served.entry.stub, &holders));
        let Parts { served, is_audited, .. } =
            parts.get_or_insert_with(|| self.open(&holders, cached_tokens));
        *is_audited &= holders.len() == route.len();
        served.exact &= exact.iter().count() == route.len();
        let names = holders.iter().map(|it| it.name);
        let newcomers: Vec<_> = names.filter(|it| !served.route.contains(it)).collect();
        served.route.extend(newcomers);
    }

    /// The gateway computes some of it, while a canary takes its place.
    pub(super) fn enter_displaced(&self) {
        let mut parts = self.parts.lock();
        let served = &mut parts.get_or_insert_with(|| self.open(&[], 0)).served;
        served.by_gateway = true;
        self.book.note_by_gateway(served.entry.stub.serial);
    }

    fn open(&self, route: &[Holder], cached_tokens: u32) -> Parts {
        let entry = self.book.open(self.user, route);
        let served =
            Served { entry, route: Vec::new(), by_gateway: false, exact: true, cached_tokens };
        let (serials, canaries) = Default::default();
        Parts { served, is_covered: true, is_audited: true, serials, canaries }
    }

    /// An attempt of that canary has ended.
    pub(super) fn note_canary(&self, serial: u64, audited: bool) {
        if let Some(Parts { is_audited, canaries, .. }) = &mut *self.parts.lock() {
            *is_audited &= audited;
            canaries.push(serial);
        }
    }

    /// Some of it came of the attempt with this `serial`, which has ended.
    pub(super) fn link(&self, records: &mut Records, serial: u64, audited: bool) {
        let Some(Parts { served, is_audited, serials, .. }) = &mut *self.parts.lock() else {
            return;
        };
        let answer = served.entry.stub.serial;
        *is_audited &= audited;
        serials.push(serial);
        let Some(record) = records.log.get_mut(serial) else {
            return self.book.mark(answer, Trust::Unverified);
        };
        record.answer = Some(answer);
        record.mark.into_iter().for_each(|mark| records.mark(serial, mark));
    }

    /// Whether it may go to a user who has seen none of it. None while that hangs on an audit.
    pub(super) fn is_fit(&self, dispatcher: &Dispatcher) -> Option<bool> {
        let Some(Parts { served, serials, .. }) = &*self.parts.lock() else { return Some(true) };
        let any_is = |release| serials.iter().any(|it| dispatcher.release_of(*it) == release);
        if any_is(Release::Never) || self.book.peek(&served.entry.stub) == Status::Tainted {
            return Some(false);
        }
        (!any_is(Release::AfterAudit)).then_some(true)
    }

    /// All its sessions have ended. None if they gave no token.
    pub(super) fn close(
        &self,
        records: &mut Records,
        dispatcher: &mut Dispatcher,
        now_ms: u64,
    ) -> Option<Served> {
        let Parts { served, is_covered, is_audited, serials, canaries } =
            self.parts.lock().take()?;
        let (answer, forgotten_below) = (served.entry.stub.serial, dispatcher.forgotten_below());
        if served.exact {
            self.book.note_exact(answer);
        }
        let still_is = |it: &u64| *it < forgotten_below || dispatcher.is_audited(now_ms, *it);
        let mut all = serials.iter().chain(&canaries);
        let last = all.clone().max().copied().filter(|_| is_covered);
        self.book.close(answer, is_audited && is_covered && all.all(still_is));
        records.unsettled.extend(last.map(|last| (last, answer)));
        if let Some(last) = last.filter(|_| serials.is_empty()) {
            records.displaced.insert(last, answer);
            records.attempts.insert(answer, serials);
        } else if last.is_some() && serials.iter().all(|serial| *serial >= forgotten_below) {
            records.attempts.insert(answer, serials);
            records.mark_if_checked(answer);
        }
        Some(served)
    }
}

impl Drop for Draft<'_> {
    fn drop(&mut self) {
        self.parts
            .get_mut()
            .iter()
            .for_each(|it| self.book.close(it.served.entry.stub.serial, false));
    }
}

#[cfg(test)]
mod tests {
    use hearthmesh_protocol::{Identity, RoleSecret};

    use super::*;
    use crate::pin::Pin;

    #[test]
    fn a_taint_reaches_the_later_turns_on_its_caches_whether_or_not_they_have_ended() {
        let dir = tempfile::tempdir().unwrap();
        let disk = (dir.path(), Pin::open(dir.path().join("pin")));
        let book = AnswerBook::new(
            disk,
            (&RoleSecret([7; 32]), &Identity::generate()),
            (0, 1),
            (1, 0, 0),
            Duration::MAX,
        );
        let (mut records, listener) =
            (Records::new(book), tokio::sync::mpsc::unbounded_channel().0);
        let (own, other) = (Transcript::default(), Transcript::default());
        [&own, &own, &other, &own]
            .into_iter()
            .for_each(|it| records.push(it.clone(), listener.clone()));
        records.taint(1);
        records.push(own, listener);
        let tainted = records.log.since(0).filter(|(_, it)| it.mark == Some(Trust::Tainted));
        assert_eq!(Vec::from_iter(tainted.map(|(serial, _)| serial)), [1, 3, 4]);
    }
}
