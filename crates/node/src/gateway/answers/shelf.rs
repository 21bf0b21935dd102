//! The answer book's files. For each page there is `<incarnation>-<page>.states`, with one byte an
//! answer, and `.rows`, with one row of fixed size an answer. `flagged` has one name a line.
//!
//! Invariant: every answer has its own place in both, so a write can be repeated, and a missing
//! one leaves zeros, which read as an unsettled state and as no row.

use std::{
    collections::BTreeSet,
    fs::{self, File, OpenOptions},
    io,
    os::unix::fs::FileExt,
    path::PathBuf,
    time::{Duration, SystemTime},
};

use hearthmesh_protocol::Name;

use super::{
    Stub,
    pages::{ANSWERS_PER_PAGE, State, Unsaved},
};
use crate::{gateway::disk, operator::UserId};

/// The time with the audited bit, the user, the count of stages, and their indices.
const ROW_BYTES: usize = 84;

/// Names the two files of a page.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PageId {
    pub incarnation: u64,
    pub number: u64,
}

pub struct Shelf {
    pub dir: PathBuf,
    pub gateway: u16,
}

impl Shelf {
    fn path(&self, page: PageId, extension: &str) -> PathBuf {
        self.dir.join(format!("{:016x}-{}.{extension}", page.incarnation, page.number))
    }

    pub fn write(&self, incarnation: u64, unsaved: &Unsaved, sync: bool) -> io::Result<()> {
        fs::create_dir_all(&self.dir)?;
        let put = |number, extension, offset, bytes: &[u8]| {
            let path = self.path(PageId { incarnation, number }, extension);
            let file = OpenOptions::new().write(true).create(true).truncate(false).open(path)?;
            file.write_all_at(bytes, offset)?;
            if sync { file.sync_data() } else { Ok(()) }
        };
        for (number, states) in &unsaved.pages {
            put(*number, "states", 0, states)?;
        }
        let adjacent = |a: &Stub, b: &Stub| {
            a.serial + 1 == b.serial && !b.serial.is_multiple_of(ANSWERS_PER_PAGE)
        };
        for run in unsaved.rows.chunk_by(adjacent) {
            let rows: Vec<_> = run.iter().map(pack).collect();
            let offset = run[0].serial % ANSWERS_PER_PAGE * ROW_BYTES as u64;
            put(run[0].serial / ANSWERS_PER_PAGE, "rows", offset, rows.as_flattened())?;
        }
        if sync { File::open(&self.dir)?.sync_all() } else { Ok(()) }
    }

    /// What an earlier incarnation left about its answer.
    pub fn state(&self, stub: &Stub) -> State {
        let page = PageId { incarnation: stub.incarnation, number: stub.serial / ANSWERS_PER_PAGE };
        let mut byte = [0];
        _ = File::open(self.path(page, "states"))
            .and_then(|file| file.read_exact_at(&mut byte, stub.serial % ANSWERS_PER_PAGE));
        State::after_restart(byte[0])
    }

    /// Every page that has states, with when they were last written.
    pub fn pages(&self) -> impl Iterator<Item = (PageId, SystemTime)> {
        fs::read_dir(&self.dir).into_iter().flatten().flatten().filter_map(|file| {
            let name = file.file_name();
            let (incarnation, number) = name.to_str()?.strip_suffix(".states")?.split_once('-')?;
            let incarnation = u64::from_str_radix(incarnation, 16).ok()?;
            let written = file.metadata().ok()?.modified().ok()?;
            Some((PageId { incarnation, number: number.parse().ok()? }, written))
        })
    }

    /// The answers of `user` on one page, each with its state as saved.
    pub fn answers_of(&self, user: UserId, page: PageId) -> Vec<(Stub, State)> {
        let read = |extension| fs::read(self.path(page, extension)).unwrap_or_default();
        let (rows, states) = (read("rows"), read("states"));
        let rows = rows.as_chunks::<ROW_BYTES>().0.iter().enumerate();
        let own = rows.filter(|(_, row)| row[8..16] == user.0.to_le_bytes());
        let answers = own.map(|(position, row)| {
            let state = State::after_restart(states.get(position).copied().unwrap_or_default());
            (self.unpack(page, position, row), state)
        });
        answers.collect()
    }

    /// Deletes the pages, but for `in_use`, that nothing was written to for `age`.
    pub fn discard(&self, age: Duration, in_use: PageId) {
        for (page, written) in self.pages() {
            if page != in_use && written.elapsed().is_ok_and(|elapsed| elapsed > age) {
                _ = fs::remove_file(self.path(page, "rows"));
                _ = fs::remove_file(self.path(page, "states"));
            }
        }
    }

    pub fn flagged(&self) -> BTreeSet<Name> {
        let text = fs::read_to_string(self.dir.join("flagged")).unwrap_or_default();
        text.lines().filter_map(|line| line.parse().ok()).collect()
    }

    /// Replaces the file whole, since half of one name could be another.
    pub fn write_flagged(&self, names: &BTreeSet<Name>) -> io::Result<()> {
        let text: String = names.iter().map(|name| format!("{name}\n")).collect();
        disk::replace(&self.dir.join("flagged"), &[text.as_bytes()])
    }

    fn unpack(&self, page: PageId, position: usize, row: &[u8; ROW_BYTES]) -> Stub {
        let (words, indices) = (row.as_chunks::<8>().0, row[20..].as_chunks::<4>().0);
        let time_and_audited = u64::from_le_bytes(words[0]);
        Stub {
            gateway: self.gateway,
            incarnation: page.incarnation,
            serial: page.number * ANSWERS_PER_PAGE + position as u64,
            time_ms: time_and_audited >> 1,
            user: UserId(u64::from_le_bytes(words[1])),
            indices: indices
                .iter()
                .take(row[16].into())
                .map(|it| u32::from_le_bytes(*it))
                .collect(),
            audited: time_and_audited & 1 == 1,
        }
    }
}

fn pack(stub: &Stub) -> [u8; ROW_BYTES] {
    let mut row = [0; ROW_BYTES];
    row[..8].copy_from_slice(&(stub.time_ms << 1 | u64::from(stub.audited)).to_le_bytes());
    row[8..16].copy_from_slice(&stub.user.0.to_le_bytes());
    row[16] = stub.indices.len() as u8;
    for (place, index) in row[20..].as_chunks_mut().0.iter_mut().zip(stub.indices) {
        *place = index.to_le_bytes();
    }
    row
}
