//! The answer book's memory: one state for each answer of this incarnation. No I/O.
//!
//! Invariants:
//! - A taint is never replaced.
//! - A state is one byte and stands alone, and the byte 0 means "not settled". So whatever part of
//!   a write reaches the disk, an answer reads as no better than it was.
//! - At most [`MAX_UNSAVED_ROWS`] rows wait for the disk; later ones are dropped.

use std::{collections::VecDeque, ops::Range};

use super::{Mark, Stub};

/// Answers are saved, and forgotten, a page at a time.
pub const ANSWERS_PER_PAGE: u64 = 1 << 14;
/// A row is what lists an answer on disk; see [`super::shelf`]. This is over a minute's worth.
const MAX_UNSAVED_ROWS: usize = 1 << 17;

/// What is known of one answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum State {
    /// Came back under live sampling, but audits that bear on it are still to finish.
    Unsettled = 0,
    /// Those audits have ended, so it stays `audited` through a crash.
    Settled = 1,
    Unverified = 2,
    Checked = 3,
    Tainted = 4,
}

impl State {
    /// What a byte left by an earlier incarnation means now: its audits died with it.
    pub fn after_restart(byte: u8) -> Self {
        let known = [Self::Settled, Self::Checked, Self::Tainted];
        known.into_iter().find(|state| *state as u8 == byte).unwrap_or(Self::Unverified)
    }
}

struct Page {
    states: Vec<State>,
    last_ms: u64,
    unsaved: bool,
}

#[derive(Default)]
pub struct Pages {
    /// The number of the first of `pages`.
    first: u64,
    pages: VecDeque<Page>,
    next_serial: u64,
    /// No answer below this is unsettled.
    settled_below: u64,
    unsaved_rows: Vec<Stub>,
    /// How many taints there have been.
    pub taints: u64,
}

/// What is to be written.
pub struct Unsaved {
    /// Each changed page's number and states.
    pub pages: Vec<(u64, Vec<u8>)>,
    /// In order of serial.
    pub rows: Vec<Stub>,
}

impl Pages {
    pub fn next_serial(&self) -> u64 {
        self.next_serial
    }

    /// Adds the answer whose serial is [`Pages::next_serial`].
    pub fn push(&mut self, stub: Stub) {
        if self.next_serial.is_multiple_of(ANSWERS_PER_PAGE) {
            let states = Vec::with_capacity(ANSWERS_PER_PAGE as usize);
            self.pages.push_back(Page { states, last_ms: 0, unsaved: true });
        }
        let page = self.pages.back_mut().expect("the last page is never dropped");
        page.states.push(if stub.audited { State::Unsettled } else { State::Unverified });
        (page.last_ms, page.unsaved) = (stub.time_ms, true);
        self.next_serial += 1;
        if self.unsaved_rows.len() < MAX_UNSAVED_ROWS {
            self.unsaved_rows.push(stub);
        }
    }

    pub fn state(&self, serial: u64) -> Option<State> {
        let page = self.pages.get((serial / ANSWERS_PER_PAGE).checked_sub(self.first)? as usize)?;
        page.states.get((serial % ANSWERS_PER_PAGE) as usize).copied()
    }

    pub fn mark(&mut self, serial: u64, mark: Mark) {
        self.taints += u64::from(mark == Mark::Tainted);
        self.change(serial..serial.saturating_add(1), |state| match (state, mark) {
            (State::Tainted, _) | (_, Mark::Tainted) => State::Tainted,
            // All its hops passed, whatever became of other audits.
            (State::Checked, _) | (_, Mark::Checked) => State::Checked,
            (_, Mark::Unverified) => State::Unverified,
        });
    }

    pub fn settle_below(&mut self, serial: u64) {
        let serials = self.settled_below..serial.min(self.next_serial);
        self.settled_below = serials.end.max(serials.start);
        self.change(
            serials,
            |state| if state == State::Unsettled { State::Settled } else { state },
        );
    }

    fn change(&mut self, serials: Range<u64>, step: impl Fn(State) -> State) {
        let kept = serials.start.max(self.first * ANSWERS_PER_PAGE);
        for serial in kept..serials.end.min(self.next_serial) {
            let page = &mut self.pages[(serial / ANSWERS_PER_PAGE - self.first) as usize];
            let state = &mut page.states[(serial % ANSWERS_PER_PAGE) as usize];
            (*state, page.unsaved) = (step(*state), true);
        }
    }

    /// Drops the full pages whose answers all came before `time_ms`.
    pub fn forget_before(&mut self, time_ms: u64) {
        while self.pages.len() > 1 && self.pages[0].last_ms < time_ms {
            self.pages.pop_front();
            self.first += 1;
        }
    }

    /// The number of the page that is being filled.
    pub fn last_page(&self) -> u64 {
        self.next_serial.saturating_sub(1) / ANSWERS_PER_PAGE
    }

    pub fn take_unsaved(&mut self) -> Unsaved {
        let changed = (self.first..).zip(&mut self.pages).filter(|(_, page)| page.unsaved);
        let pages = changed.map(|(number, page)| {
            page.unsaved = false;
            (number, page.states.iter().map(|state| *state as u8).collect())
        });
        Unsaved { pages: pages.collect(), rows: std::mem::take(&mut self.unsaved_rows) }
    }

    /// Takes back what could not be written.
    pub fn restore(&mut self, Unsaved { pages, mut rows }: Unsaved) {
        for position in pages.iter().filter_map(|(number, _)| number.checked_sub(self.first)) {
            self.pages[position as usize].unsaved = true;
        }
        rows.append(&mut self.unsaved_rows);
        rows.truncate(MAX_UNSAVED_ROWS);
        self.unsaved_rows = rows;
    }
}
