//! A cheater's own log, which only the scorer reads. One JSON value a line.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::Path,
};

use hearthmesh_protocol::Name;
use serde::{Deserialize, Serialize};

use crate::record::{Confession, Record};

/// One line.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Entry {
    /// A hop. Its times count from 1970.
    Hop(Confession),
    /// It applied under a new key, and was let in or not.
    Comeback(bool),
}

/// The cheater's end.
pub(super) struct Diary {
    file: File,
    /// What a full disk has not yet taken.
    unwritten: Vec<u8>,
}

impl Diary {
    pub fn open(path: &Path) -> io::Result<Self> {
        path.parent().map(fs::create_dir_all).transpose()?;
        let file = File::options().create(true).append(true).open(path)?;
        Ok(Self { file, unwritten: Vec::new() })
    }

    pub fn write(&mut self, entry: Entry) {
        serde_json::to_writer(&mut self.unwritten, &entry).expect("plain data");
        self.unwritten.push(b'\n');
        if let Ok(written) = self.file.write(&self.unwritten) {
            self.unwritten.drain(..written);
        }
    }
}

/// Adds what the cheater `name` wrote at `path`, from the start of the traffic on, to `record`.
pub fn read(path: &Path, name: Name, record: &mut Record) -> io::Result<()> {
    let (text, zero_unix_s) = (fs::read_to_string(path)?, record.zero_unix_s);
    let hops = record.confessions.entry(name).or_default();
    // A kill may have torn a line.
    for entry in text.lines().filter_map(|line| serde_json::from_str(line).ok()) {
        match entry {
            Entry::Hop(hop) if hop.at_s < zero_unix_s => {}
            Entry::Hop(hop) => {
                let (issued_s, at_s) = (hop.issued_s - zero_unix_s, hop.at_s - zero_unix_s);
                // A gateway that started after the date had jumped issues tickets from the future.
                hops.push(Confession { issued_s: issued_s.min(at_s), at_s, ..hop });
            }
            Entry::Comeback(let_in) => *record.comebacks.entry(name).or_default() |= let_in,
        }
    }
    Ok(())
}
