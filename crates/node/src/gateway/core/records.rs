//! What a gateway holds of each attempt that has ended, and which answer stands on it.
//!
//! Invariants:
//! - There is one record for each attempt that the dispatcher remembers, in the same order.
//! - An attempt's two end tensors are held until it is finished and settled. After that they are held
//!   while there is room, so that a full check can convict a first or last stage that shows nothing.
//! - An answer is as bad as its worst attempt, and is checked or settled only when all of them are.
//! - A mark made before an attempt is linked to its answer is applied when it is.

use std::collections::{BTreeMap, VecDeque};

use hearthmesh_dispatch::{AuditOrder, Conclusion, Dispatcher, Event};
use hearthmesh_protocol::message::AuditJob;
use rustc_hash::FxHashMap;

use super::{
    attempt::Transcript,
    flights::{Listener, News},
};
use crate::gateway::answers::{AnswerBook, Mark};

const SPARE_TENSOR_BYTES_MAX: usize = 32 << 20;
/// An input may pin the buffer that it was read into.
const PINNED_BYTES: usize = 16 << 10;

struct Record {
    transcript: Option<Transcript>,
    ended_ms: u64,
    /// Its session, which may be waiting for an audit, even after earlier tokens were released.
    listener: Option<Listener>,
    answer: Option<u64>,
    mark: Option<Mark>,
}

#[derive(Default)]
pub(super) struct Records {
    first: u64,
    kept: VecDeque<Record>,
    finished_below: u64,
    /// The finished attempts that still have their tensors, oldest first, and the size of those.
    spare: VecDeque<(u64, usize)>,
    spare_bytes: usize,
    /// The attempts of each answer that is closed, while all of them are remembered.
    attempts: FxHashMap<u64, Vec<u64>>,
    /// The answers that are closed and not yet settled, by their last attempts.
    unsettled: BTreeMap<u64, u64>,
}

impl Records {
    pub(super) fn push(
        &mut self,
        (serial, ended_ms): (u64, u64),
        transcript: Option<Transcript>,
        listener: Listener,
    ) {
        debug_assert_eq!(serial, self.first + self.kept.len() as u64);
        let listener = Some(listener);
        self.kept.push_back(Record { transcript, ended_ms, listener, answer: None, mark: None });
    }

    pub(super) fn job(&self, order: &AuditOrder) -> Option<AuditJob> {
        self.get(order.serial)?.transcript.as_ref()?.job(order.scope)
    }

    /// Tells the session that was waiting for an audit what came of it.
    pub(super) fn tell(&self, serial: u64, conclusion: Conclusion) {
        if let Some(listener) = self.get(serial).and_then(|record| record.listener.as_ref()) {
            _ = listener.send(News::Event(Event::Audited(serial, conclusion)));
        }
    }

    /// Some of `answer` came of this attempt.
    pub(super) fn link(&mut self, serial: u64, answer: u64, book: &AnswerBook) {
        let Some(record) = self.get_mut(serial) else { return book.mark(answer, Mark::Unverified) };
        record.answer = Some(answer);
        if let Some(mark) = record.mark {
            self.mark(serial, mark, book);
        }
    }

    /// `answer` is whole, and came of these attempts, which are all linked to it.
    pub(super) fn close(&mut self, answer: u64, serials: Vec<u64>, book: &AnswerBook) {
        self.unsettled.extend(serials.iter().max().map(|last| (*last, answer)));
        if serials.iter().all(|serial| *serial >= self.first) {
            self.attempts.insert(answer, serials);
            self.mark_if_checked(answer, book);
        }
    }

    pub(super) fn mark(&mut self, serial: u64, mark: Mark, book: &AnswerBook) {
        let Some(record) = self.get_mut(serial) else { return };
        // As in the book: a taint is final, and hops that all passed need no sampling.
        let mark = match (record.mark, mark) {
            (Some(Mark::Tainted), _) => Mark::Tainted,
            (Some(Mark::Checked), Mark::Unverified) => Mark::Checked,
            _ => mark,
        };
        record.mark = Some(mark);
        match (record.answer, mark) {
            (Some(answer), Mark::Checked) => self.mark_if_checked(answer, book),
            (Some(answer), _) => book.mark(answer, mark),
            (None, _) => {}
        }
    }

    fn mark_if_checked(&self, answer: u64, book: &AnswerBook) {
        let is_checked = |it: &u64| self.get(*it).is_some_and(|it| it.mark == Some(Mark::Checked));
        if self.attempts_of(answer).is_some_and(|serials| serials.iter().all(is_checked)) {
            book.mark(answer, Mark::Checked);
        }
    }

    /// Lets go of what the dispatcher no longer needs.
    pub(super) fn tidy(&mut self, dispatcher: &Dispatcher, book: &AnswerBook) {
        let finished_below = dispatcher.finished_below();
        for serial in std::mem::replace(&mut self.finished_below, finished_below)..finished_below {
            if let Some(record) = self.get_mut(serial) {
                record.listener = None;
                let bytes =
                    PINNED_BYTES + record.transcript.as_ref().map_or(0, Transcript::tensor_bytes);
                self.spare.push_back((serial, bytes));
                self.spare_bytes += bytes;
            }
        }
        while self.spare_bytes > SPARE_TENSOR_BYTES_MAX
            && let Some((serial, bytes)) = self.spare.pop_front()
        {
            self.spare_bytes -= bytes;
            let transcript = self.get_mut(serial).and_then(|record| record.transcript.as_mut());
            transcript.into_iter().for_each(Transcript::drop_tensors);
        }
        let forgotten = self.kept.drain(..(dispatcher.forgotten_below() - self.first) as usize);
        for answer in forgotten.filter_map(|record| record.answer) {
            self.attempts.remove(&answer);
        }
        self.first = dispatcher.forgotten_below();
        let later = self.unsettled.split_off(&finished_below);
        for answer in std::mem::replace(&mut self.unsettled, later).into_values() {
            book.settle(answer);
        }
    }

    pub(super) fn attempts_of(&self, answer: u64) -> Option<&[u64]> {
        self.attempts.get(&answer).map(Vec::as_slice)
    }

    pub(super) fn ended_ms(&self, serial: u64) -> Option<u64> {
        Some(self.get(serial)?.ended_ms)
    }

    fn get(&self, serial: u64) -> Option<&Record> {
        self.kept.get(serial.checked_sub(self.first)? as usize)
    }

    fn get_mut(&mut self, serial: u64) -> Option<&mut Record> {
        self.kept.get_mut(serial.checked_sub(self.first)? as usize)
    }
}
