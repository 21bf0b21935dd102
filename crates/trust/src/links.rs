//! Which attempts each answer stands on, so that what the dispatcher finds of those reaches the [`Book`].
//!
//! Attempts have the dispatcher's serials, and answers the book's numbers.
//!
//! Invariants:
//! - An answer is as bad as its worst attempt, and is checked or settled only when all of them are.
//! - One that a canary has displaced, wholly or in part, is checked only once that part has been computed again.
//! - A mark made before an attempt is linked to its answer is applied when it is.
//! - Of a canary, the answer that it displaced takes only when it settles, and how long its check takes.

use std::collections::BTreeMap;

use crate::{AnswerId, Book, Fact};

/// One run's.
#[derive(Debug, Default)]
pub struct Links {
    /// The attempts that the dispatcher remembers, and that have a mark or an answer.
    attempts: BTreeMap<u64, Attempt>,
    /// The attempts of each answer that is complete, while all of them are remembered.
    of_answers: BTreeMap<u64, Attempts>,
    /// Those answers that have none, by the last of the canaries that took their place.
    displaced: BTreeMap<u64, u64>,
    /// The answers that are complete and not yet settled, by their last attempts.
    unsettled: BTreeMap<u64, u64>,
    forgotten_below: u64,
}

#[derive(Clone, Copy, Debug, Default)]
struct Attempt {
    answer: Option<u64>,
    /// The one whose place it took, if it is a canary.
    displaced: Option<u64>,
    is_computed_again: bool,
    is_doubted: bool,
    is_checked: bool,
    is_tainted: bool,
}

/// All that went into an answer.
#[derive(Clone, Debug, Default)]
pub struct Attempts {
    /// The attempts that gave some of it.
    pub own: Vec<u64>,
    /// Those of the canaries that took the place of some of it.
    pub canaries: Vec<u64>,
}

/// How far the dispatcher has got with its attempts.
pub struct Tidying<'a> {
    /// Those below this are settled, and their audits have ended.
    pub finished_below: u64,
    /// Those below this are forgotten, but for a few.
    pub forgotten_below: u64,
    /// Whether one of those is remembered all the same.
    pub remembers: &'a dyn Fn(u64) -> bool,
    /// The answers that audits may still taint, though settlement does not wait for those.
    pub at_stake: Vec<AnswerId>,
}

impl Links {
    /// The attempt with this `serial` was written off ([`Fact::Doubted`]), or an audit has made it
    /// [`Fact::Checked`] or [`Fact::Tainted`].
    pub fn mark(&mut self, now_ms: u64, book: &mut Book, serial: u64, fact: Fact) {
        let attempt = self.attempts.entry(serial).or_default();
        attempt.is_doubted |= fact == Fact::Doubted;
        attempt.is_checked |= fact == Fact::Checked;
        attempt.is_tainted |= fact == Fact::Tainted;
        self.pass_on(now_ms, book, serial);
    }

    /// The attempt with this `serial` has taken over caches that are spoilt. See [`Book::taint_later_turn`].
    pub fn taint_later_turn(&mut self, now_ms: u64, book: &mut Book, serial: u64) {
        let answer = self.attempts.get(&serial).and_then(|it| it.answer).map(|it| book.id_of(it));
        match answer.filter(|it| book.row(*it).has(Fact::Checked)) {
            Some(checked) => book.taint_later_turn(now_ms, checked),
            None => self.mark(now_ms, book, serial, Fact::Tainted),
        }
    }

    /// Some of `answer` came of the attempt with this `serial`, which has ended and is still remembered.
    pub fn link(&mut self, now_ms: u64, book: &mut Book, serial: u64, answer: u64) {
        self.attempts.entry(serial).or_default().answer = Some(answer);
        self.pass_on(now_ms, book, serial);
    }

    fn pass_on(&self, now_ms: u64, book: &mut Book, serial: u64) {
        let attempt = self.attempts[&serial];
        let Some(answer) = attempt.answer else { return };
        if attempt.is_doubted {
            book.mark(now_ms, answer, Fact::Doubted);
        }
        if attempt.is_tainted {
            book.mark(now_ms, answer, Fact::Tainted);
        }
        self.mark_if_checked(now_ms, book, answer);
    }

    fn mark_if_checked(&self, now_ms: u64, book: &mut Book, answer: u64) {
        let has_passed =
            |it| self.attempts.get(it).is_some_and(|it| it.is_checked && !it.is_tainted);
        let is_once_computed =
            |it: &u64| !self.attempts.get(it).is_some_and(|it| it.is_computed_again);
        if self.attempts_of(answer).is_some_and(|serials| serials.iter().all(has_passed))
            && !self.canaries_of(answer).iter().any(is_once_computed)
        {
            book.mark(now_ms, answer, Fact::Checked);
        }
    }

    /// Whatever canaries displaced of `answer` has been computed again, and has come out the same.
    pub fn mark_computed_again(&mut self, now_ms: u64, book: &mut Book, answer: u64) {
        for serial in self.canaries_of(answer).to_vec() {
            self.attempts.entry(serial).or_default().is_computed_again = true;
        }
        self.mark_if_checked(now_ms, book, answer);
    }

    /// All of `answer` has been computed, by these linked `attempts`, and none of it has escaped the draw. Without
    /// this call it is never settled or checked.
    pub fn complete(&mut self, now_ms: u64, book: &mut Book, answer: u64, attempts: Attempts) {
        let Attempts { own, canaries } = &attempts;
        let Some(&last) = own.iter().chain(canaries).max() else { return };
        self.unsettled.insert(last, answer);
        for serial in canaries {
            self.attempts.entry(*serial).or_default().displaced = Some(answer);
        }
        if own.is_empty() {
            self.displaced.insert(last, answer);
            self.of_answers.insert(answer, attempts);
        } else if own.iter().all(|serial| *serial >= self.forgotten_below) {
            self.of_answers.insert(answer, attempts);
            self.mark_if_checked(now_ms, book, answer);
        }
    }

    /// The answer that has to be [reopened](Book::reopen) for a second look at an attempt. A canary's waits for that too,
    /// or volunteers could tell it by that.
    pub fn answer_at_stake(&self, serial: u64) -> Option<u64> {
        self.attempts.get(&serial).and_then(|it| it.answer.or(it.displaced))
    }

    /// What a full check of `answer` has to recompute. None if that is not complete, or partly forgotten.
    pub fn attempts_of(&self, answer: u64) -> Option<&[u64]> {
        self.of_answers.get(&answer).map(|it| it.own.as_slice())
    }

    /// What it recomputes too, so that volunteers cannot tell those by being spared it.
    pub fn canaries_of(&self, answer: u64) -> &[u64] {
        self.of_answers.get(&answer).map_or(&[], |it| &it.canaries)
    }

    /// Settles answers, and lets go of what the dispatcher has forgotten. Call it after each progress report, once
    /// the attempts that have been written off are marked.
    pub fn tidy(&mut self, now_ms: u64, book: &mut Book, tidying: Tidying) {
        let Tidying { finished_below, forgotten_below, remembers, at_stake } = tidying;
        self.forgotten_below = forgotten_below;
        for answer in self.attempts.range(..forgotten_below).filter_map(|(_, it)| it.answer) {
            self.of_answers.remove(&answer);
        }
        self.attempts.extract_if(..forgotten_below, |it, _| !remembers(*it)).for_each(drop);
        for (_, answer) in self.displaced.extract_if(..forgotten_below, |_, _| true) {
            self.of_answers.remove(&answer);
        }
        book.keep_open(now_ms, &at_stake);
        for (_, answer) in self.unsettled.extract_if(..finished_below, |_, _| true) {
            book.mark(now_ms, answer, Fact::Settled);
        }
    }
}
