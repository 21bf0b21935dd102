//! The answer book's memory: one slot for each answer of this incarnation. No I/O.
//!
//! Invariants:
//! - A taint is never replaced. Until it is closed, an answer is tainted or unverified.
//! - A slot is one byte, 0 means "nothing is known", and it counts its answer's moves. So whatever
//!   part of a write reaches the disk, an answer reads as no better than it was.
//! - A page is kept while it has an open answer, and for the window after the last one closed.
//! - At most [`MAX_UNSAVED_ROWS`] rows wait for the disk; later ones are dropped.

use std::collections::BTreeMap;

use hearthmesh_protocol::Name;

use super::{Mark, Stub};

/// Answers are saved, and forgotten, a page at a time.
pub const ANSWERS_PER_PAGE: u64 = 1 << 14;
/// Over a minute's worth.
const MAX_UNSAVED_ROWS: usize = 1 << 17;
/// What four bits of a slot can count.
const MOVES_COUNTED: usize = 15;

/// What audits say of one answer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(u8)]
pub enum State {
    #[default]
    Unverified = 0,
    /// Came back under live sampling, but audits that bear on it are still to finish.
    Unsettled = 1,
    /// Those audits have ended, so it stays `audited` through a crash.
    Settled = 2,
    Checked = 3,
    Tainted = 4,
}

/// All that changes about an answer, but for the names of those that it moved to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Slot {
    pub state: State,
    /// It has ended, so nobody else will serve it.
    pub closed: bool,
    /// How often it went on through volunteers that had not served it yet.
    moves: u8,
}

/// For each answer of a page that moved, by serial: who joined it at each move.
pub type Moves = BTreeMap<u64, Vec<Vec<Name>>>;

impl Slot {
    fn to_byte(self) -> u8 {
        self.state as u8 | u8::from(self.closed) << 3 | self.moves << 4
    }

    /// What a saved `byte` means to another incarnation, which finds so many `moves` beside it.
    /// Audits died with the gateway, and a route that is not all there may hide a cheater.
    pub fn after_restart(byte: u8, moves: usize) -> Self {
        let moves = moves.min(MOVES_COUNTED) as u8;
        let closed = byte & 8 != 0 && byte >> 4 == moves;
        let lasting = [State::Settled, State::Checked, State::Tainted];
        let state = lasting.into_iter().find(|state| *state as u8 == byte & 7);
        let state = state.filter(|state| closed || *state == State::Tainted).unwrap_or_default();
        Self { state, closed, moves }
    }
}

/// What lists an answer on disk.
#[derive(Clone, Copy, Debug)]
pub struct Row {
    pub stub: Stub,
    /// When it was closed; until then, when it was opened.
    pub last_ms: u64,
}

/// An answer that is still being given, with the marks that wait for its end.
struct Open {
    stub: Stub,
    checked: bool,
    unverified: bool,
}

#[derive(Default)]
struct Page {
    slots: Vec<Slot>,
    moves: Moves,
    last_ms: u64,
    slots_unsaved: bool,
    moves_unsaved: bool,
}

#[derive(Default)]
pub struct Pages {
    pages: BTreeMap<u64, Page>,
    open: BTreeMap<u64, Open>,
    next_serial: u64,
    unsaved_rows: BTreeMap<u64, Row>,
    /// How many taints there have been.
    pub taints: u64,
}

/// What is to be written: of each changed page, by its number, and rows by serial.
#[derive(Default)]
pub struct Unsaved {
    pub slots: Vec<(u64, Vec<u8>)>,
    pub moves: Vec<(u64, Moves)>,
    pub rows: BTreeMap<u64, Row>,
}

impl Pages {
    pub fn next_serial(&self) -> u64 {
        self.next_serial
    }

    /// Adds the answer whose serial is [`Pages::next_serial`].
    pub fn open(&mut self, stub: Stub) {
        let page = self.pages.entry(stub.serial / ANSWERS_PER_PAGE).or_default();
        page.slots.push(Slot::default());
        self.next_serial += 1;
        self.open.insert(stub.serial, Open { stub, checked: false, unverified: false });
        self.list(Row { stub, last_ms: stub.time_ms });
    }

    /// False if nobody on `route` is new to the answer, or it is not open.
    pub fn add_route(&mut self, serial: u64, route: &[Name]) -> bool {
        let page = self.pages.get_mut(&(serial / ANSWERS_PER_PAGE));
        let Some((open, page)) = self.open.get_mut(&serial).zip(page) else { return false };
        // More hops follow, which no check has seen.
        open.checked = false;
        let earlier = page.moves.get(&serial).into_iter().flatten().flatten().copied();
        let known: Vec<_> = open.stub.route().chain(earlier).collect();
        let joined: Vec<_> = route.iter().copied().filter(|name| !known.contains(name)).collect();
        if joined.is_empty() {
            return false;
        }
        let moves = page.moves.entry(serial).or_default();
        moves.push(joined);
        let count = moves.len().min(MOVES_COUNTED) as u8;
        page.moves_unsaved = true;
        self.change(serial, |slot| slot.moves = count);
        true
    }

    pub fn close(&mut self, serial: u64, audited: bool, time_ms: u64) {
        let Some(Open { stub, checked, unverified }) = self.open.remove(&serial) else { return };
        self.change(serial, |slot| {
            slot.closed = true;
            slot.state = match slot.state {
                State::Tainted => State::Tainted,
                _ if checked => State::Checked,
                _ if audited && !unverified => State::Unsettled,
                _ => State::Unverified,
            };
        });
        self.list(Row { stub, last_ms: time_ms.max(stub.time_ms) });
    }

    pub fn mark(&mut self, serial: u64, mark: Mark) {
        self.taints += u64::from(mark == Mark::Tainted);
        match (self.open.get_mut(&serial), mark) {
            (Some(open), Mark::Checked) => open.checked = true,
            (Some(open), Mark::Unverified) => open.unverified = true,
            _ => self.change(serial, |slot| {
                slot.state = match (slot.state, mark) {
                    (State::Tainted, _) | (_, Mark::Tainted) => State::Tainted,
                    // All its hops passed, whatever became of other audits.
                    (State::Checked, _) | (_, Mark::Checked) => State::Checked,
                    (_, Mark::Unverified) => State::Unverified,
                }
            }),
        }
    }

    pub fn settle(&mut self, serial: u64) {
        self.change(serial, |slot| {
            if slot.state == State::Unsettled {
                slot.state = State::Settled;
            }
        });
    }

    /// The answer's slot, and those who joined it after its first route.
    pub fn get(&self, serial: u64) -> Option<(Slot, Vec<Name>)> {
        let page = self.pages.get(&(serial / ANSWERS_PER_PAGE))?;
        let later = page.moves.get(&serial).map(|moves| moves.concat()).unwrap_or_default();
        Some((*page.slots.get((serial % ANSWERS_PER_PAGE) as usize)?, later))
    }

    pub fn is_open(&self, serial: u64) -> bool {
        self.open.contains_key(&serial)
    }

    /// Whether the page of this `number` is still kept.
    pub fn holds(&self, number: u64) -> bool {
        self.pages.contains_key(&number)
    }

    fn change(&mut self, serial: u64, edit: impl FnOnce(&mut Slot)) {
        let Some(page) = self.pages.get_mut(&(serial / ANSWERS_PER_PAGE)) else { return };
        page.slots_unsaved = true;
        page.slots.get_mut((serial % ANSWERS_PER_PAGE) as usize).map(edit);
    }

    fn list(&mut self, row: Row) {
        let serial = row.stub.serial;
        if let Some(page) = self.pages.get_mut(&(serial / ANSWERS_PER_PAGE)) {
            (page.last_ms, page.slots_unsaved) = (page.last_ms.max(row.last_ms), true);
        }
        if self.unsaved_rows.len() < MAX_UNSAVED_ROWS {
            self.unsaved_rows.insert(serial, row);
        }
    }

    /// Drops the pages, but for the last, whose answers were all closed before `time_ms`.
    pub fn forget_before(&mut self, time_ms: u64) {
        self.pages.retain(|number, page| {
            let serials = number * ANSWERS_PER_PAGE..(number + 1) * ANSWERS_PER_PAGE;
            page.last_ms >= time_ms
                || serials.end >= self.next_serial
                || self.open.range(serials).next().is_some()
        });
    }

    pub fn take_unsaved(&mut self) -> Unsaved {
        let mut unsaved =
            Unsaved { rows: std::mem::take(&mut self.unsaved_rows), ..Unsaved::default() };
        for (number, page) in &mut self.pages {
            if std::mem::take(&mut page.slots_unsaved) {
                unsaved.slots.push((*number, page.slots.iter().map(|it| it.to_byte()).collect()));
            }
            if std::mem::take(&mut page.moves_unsaved) {
                unsaved.moves.push((*number, page.moves.clone()));
            }
        }
        unsaved
    }

    /// Takes back what could not be written.
    pub fn restore(&mut self, Unsaved { slots, moves, mut rows }: Unsaved) {
        for (number, page) in &mut self.pages {
            page.slots_unsaved |= slots.iter().any(|(unsaved, _)| unsaved == number);
            page.moves_unsaved |= moves.iter().any(|(unsaved, _)| unsaved == number);
        }
        rows.append(&mut self.unsaved_rows);
        self.unsaved_rows = rows.into_iter().take(MAX_UNSAVED_ROWS).collect();
    }
}
