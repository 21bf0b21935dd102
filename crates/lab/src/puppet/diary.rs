//! A cheater's own log, which only the scorer reads. One JSON value a line.
//!
//! Invariant: an altered hop counts as beyond the noise bound until it has been measured.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::Path,
    sync::{Arc, mpsc},
    thread,
};

use hearthmesh_model::{Block, Class, Tensor};
use hearthmesh_protocol::Name;
use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use crate::record::{Confession, Record};

/// Altered hops that may wait to be measured, before the cheater has to.
const UNMEASURED_MAX: usize = 256;

/// One line.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Entry {
    /// A hop. Its times count from 1970.
    Hop(Confession),
    /// The altered hop with this `at_s` has turned out to be inside the noise bound.
    Inside(f64),
    /// It applied under a new key, and was let in or not.
    Comeback(bool),
}

/// The cheater's end.
pub(super) struct Diary {
    file: File,
    /// What a full disk has not yet taken.
    unwritten: Vec<u8>,
}

/// Audits the cheater's own hops on a thread of its own, so that its streams do not wait for that.
pub(super) struct Measurer(mpsc::SyncSender<(f64, [Vec<Tensor>; 2])>);

impl Measurer {
    pub fn start(
        block: Arc<dyn Block>,
        class: Class,
        diary: Arc<Mutex<Diary>>,
    ) -> io::Result<Self> {
        let (hops, queue) = mpsc::sync_channel::<(_, [Vec<Tensor>; 2])>(UNMEASURED_MAX);
        thread::Builder::new().name("measurer".into()).spawn(move || {
            for (at_s, tensors) in queue {
                let rows = 0..tensors[0].iter().map(Tensor::rows).sum();
                let [x, y] =
                    tensors.map(|steps| Some(Tensor::join(&steps, rows.clone())?.unpack()));
                if x.zip(y).is_some_and(|(x, y)| block.measure(&x, &y, class).beyond.is_none()) {
                    diary.lock().write(Entry::Inside(at_s));
                }
            }
        })?;
        Ok(Self(hops))
    }

    /// `tensors` are the inputs and the outputs of the steps of the hop confessed with `at_s`.
    pub fn submit(&self, at_s: f64, tensors: [Vec<Tensor>; 2]) {
        self.0.send((at_s, tensors)).expect("a panic ends the process");
    }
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
    let mut inside = FxHashSet::default();
    for entry in text.lines().rev().filter_map(|line| serde_json::from_str(line).ok()) {
        match entry {
            Entry::Inside(at_s) => _ = inside.insert(at_s.to_bits()),
            Entry::Hop(hop) if hop.at_s < zero_unix_s => {}
            Entry::Hop(hop) => {
                let beyond = hop.beyond && !inside.contains(&hop.at_s.to_bits());
                let (issued_s, at_s) = (hop.issued_s - zero_unix_s, hop.at_s - zero_unix_s);
                // A gateway that started after the date had jumped issues tickets from the future.
                hops.push(Confession { issued_s: issued_s.min(at_s), at_s, beyond, ..hop });
            }
            Entry::Comeback(let_in) => *record.comebacks.entry(name).or_default() |= let_in,
        }
    }
    hops.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
    Ok(())
}
