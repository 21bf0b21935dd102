//! The answer book's files. For each page there is `<incarnation>-<page>.states`, with one byte an
//! answer; `.rows`, with one row of fixed size an answer; and, if any answer changed its route,
//! `.moves`, with a serial and the new names on each line. `flagged` has one name a line.
//!
//! Invariants:
//! - Every answer has its own place in the first two, so a write can be repeated, and a missing one
//!   leaves zeros, which read as unverified and as no row.
//! - A move is synced before any state that was made after it is written.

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
    pages::{ANSWERS_PER_PAGE, Moves, Row, Slot, Unsaved},
};
use crate::{gateway::disk, operator::UserId};

/// A row has two times and the user, and then an index for each stage.
const ROW_HEAD_BYTES: usize = 24;

/// Names the files of a page.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PageId {
    pub incarnation: u64,
    pub number: u64,
}

impl PageId {
    fn of(stub: &Stub) -> Self {
        Self { incarnation: stub.incarnation, number: stub.serial / ANSWERS_PER_PAGE }
    }
}

pub struct Shelf {
    pub dir: PathBuf,
    pub gateway: u16,
    pub stages: usize,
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
        for (number, moves) in &unsaved.moves {
            let mut text = String::new();
            for (serial, joined) in
                moves.iter().flat_map(|(serial, all)| all.iter().map(move |it| (serial, it)))
            {
                let names: String = joined.iter().map(|name| format!(" {name}")).collect();
                text += &format!("{serial}{names}\n");
            }
            let path = self.path(PageId { incarnation, number: *number }, "moves");
            disk::replace(&path, &[text.as_bytes()])?;
        }
        for (number, slots) in &unsaved.slots {
            put(*number, "states", 0, slots)?;
        }
        let adjacent = |a: &&Row, b: &&Row| {
            a.stub.serial + 1 == b.stub.serial && !b.stub.serial.is_multiple_of(ANSWERS_PER_PAGE)
        };
        for run in Vec::from_iter(unsaved.rows.values()).chunk_by(adjacent) {
            let rows: Vec<_> = run.iter().flat_map(|row| self.pack(row)).collect();
            let first = run[0].stub.serial;
            put(
                first / ANSWERS_PER_PAGE,
                "rows",
                first % ANSWERS_PER_PAGE * self.row_bytes() as u64,
                &rows,
            )?;
        }
        if sync { File::open(&self.dir)?.sync_all() } else { Ok(()) }
    }

    /// What an earlier incarnation left about its answer: its slot, and who joined it later.
    pub fn get(&self, stub: &Stub) -> (Slot, Vec<Name>) {
        let byte = self.read_place(stub, "states", 1)[0];
        let moves = self.moves(PageId::of(stub)).remove(&stub.serial).unwrap_or_default();
        (Slot::after_restart(byte, moves.len()), moves.concat())
    }

    /// When the answer was closed, as far as that was saved.
    pub fn last_ms(&self, stub: &Stub) -> u64 {
        let row = self.read_place(stub, "rows", self.row_bytes());
        self.unpack(PageId::of(stub), 0, &row).last_ms
    }

    /// The answer's own `bytes` of a file, or zeros.
    fn read_place(&self, stub: &Stub, extension: &str, bytes: usize) -> Vec<u8> {
        let (mut place, offset) = (vec![0; bytes], stub.serial % ANSWERS_PER_PAGE * bytes as u64);
        _ = File::open(self.path(PageId::of(stub), extension))
            .and_then(|file| file.read_exact_at(&mut place, offset));
        place
    }

    fn moves(&self, page: PageId) -> Moves {
        let text = fs::read_to_string(self.path(page, "moves")).unwrap_or_default();
        let lines = text.lines().filter_map(|line| {
            let (serial, names) = line.split_once(' ')?;
            let names: Option<_> = names.split(' ').map(|name| name.parse().ok()).collect();
            serial.parse().ok().zip(names)
        });
        let mut moves = Moves::new();
        lines.for_each(|(serial, joined)| moves.entry(serial).or_default().push(joined));
        moves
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

    /// The answers of `user` on one page, each with what [`Shelf::get`] would give.
    pub fn answers_of(&self, user: UserId, page: PageId) -> Vec<(Row, Slot, Vec<Name>)> {
        let read = |extension| fs::read(self.path(page, extension)).unwrap_or_default();
        let (rows, states, mut moves) = (read("rows"), read("states"), self.moves(page));
        let rows = rows.chunks_exact(self.row_bytes()).enumerate();
        let own = rows.filter(|(_, row)| row[16..ROW_HEAD_BYTES] == user.0.to_le_bytes());
        let answers = own.map(|(position, row)| {
            let row = self.unpack(page, position, row);
            let moves = moves.remove(&row.stub.serial).unwrap_or_default();
            let byte = states.get(position).copied().unwrap_or_default();
            (row, Slot::after_restart(byte, moves.len()), moves.concat())
        });
        answers.collect()
    }

    /// Deletes the pages, but for those `in_use`, that nothing was written to for `age`.
    pub fn discard(&self, age: Duration, in_use: impl Fn(PageId) -> bool) {
        for (page, written) in self.pages() {
            if !in_use(page) && written.elapsed().is_ok_and(|elapsed| elapsed > age) {
                for extension in ["rows", "moves", "states"] {
                    _ = fs::remove_file(self.path(page, extension));
                }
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

    fn row_bytes(&self) -> usize {
        ROW_HEAD_BYTES + self.stages * size_of::<u32>()
    }

    fn pack(&self, Row { stub, last_ms }: &Row) -> Vec<u8> {
        let mut row = [stub.time_ms, *last_ms, stub.user.0].map(u64::to_le_bytes).concat();
        row.extend(stub.indices.iter().flat_map(|index| index.to_le_bytes()));
        row.resize(self.row_bytes(), 0);
        row
    }

    fn unpack(&self, page: PageId, position: usize, row: &[u8]) -> Row {
        let (head, indices) = row.split_at(ROW_HEAD_BYTES);
        let word = |at: usize| u64::from_le_bytes(head.as_chunks().0[at]);
        let stub = Stub {
            gateway: self.gateway,
            incarnation: page.incarnation,
            serial: page.number * ANSWERS_PER_PAGE + position as u64,
            time_ms: word(0),
            user: UserId(word(2)),
            indices: indices.as_chunks().0.iter().copied().map(u32::from_le_bytes).collect(),
        };
        Row { stub, last_ms: word(1) }
    }
}
