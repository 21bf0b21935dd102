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

use hearthmesh_audit::Block;
use hearthmesh_model::{Class, Tensor};
use hearthmesh_protocol::Name;
use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use crate::record::{LoggedHop, Record};

/// Altered hops that may wait to be measured, before the cheater has to.
const UNMEASURED_MAX: usize = 256;

/// One line.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum Entry {
    /// A hop. Its times count from 1970.
    Hop(LoggedHop),
    /// The altered hop with this `at_s` has turned out to be inside the noise bound.
    Inside(f64),
    /// It applied under a new key, and was let in or not.
    Comeback(bool),
}

/// The cheater's end. It audits its own hops on a thread of its own, so that its streams do not wait.
pub(super) struct HopLog {
    writer: Arc<Mutex<Writer>>,
    unmeasured: mpsc::SyncSender<(f64, [Vec<Tensor>; 2])>,
}

struct Writer {
    file: File,
    /// What a full disk has not yet taken.
    unwritten: Vec<u8>,
}

impl HopLog {
    pub fn open(path: &Path, block: Arc<dyn Block>, class: Class) -> io::Result<Self> {
        path.parent().map(fs::create_dir_all).transpose()?;
        let file = File::options().create(true).append(true).open(path)?;
        let writer = Arc::new(Mutex::new(Writer { file, unwritten: Vec::new() }));
        let (unmeasured, queue) = mpsc::sync_channel(UNMEASURED_MAX);
        let log = Self { writer: writer.clone(), unmeasured };
        thread::Builder::new().name("measurer".into()).spawn(move || {
            for (at_s, tensors) in queue {
                let rows = 0..tensors[0].iter().map(Tensor::rows).sum();
                let [x, y] =
                    tensors.map(|steps| Some(Tensor::join(&steps, rows.clone())?.unpack()));
                if x.zip(y).is_some_and(|(x, y)| block.measure(&x, &y, class).beyond.is_none()) {
                    writer.lock().write(Entry::Inside(at_s));
                }
            }
        })?;
        Ok(log)
    }

    /// `tensors` are the inputs and the outputs of its steps, if it was altered.
    pub fn write_hop(&self, hop: LoggedHop, tensors: [Vec<Tensor>; 2]) {
        self.writer.lock().write(Entry::Hop(hop));
        if hop.altered && !hop.exact {
            self.unmeasured.send((hop.at_s, tensors)).expect("a panic ends the process");
        }
    }

    pub fn write_comeback(&self, let_in: bool) {
        self.writer.lock().write(Entry::Comeback(let_in));
    }
}

impl Writer {
    fn write(&mut self, entry: Entry) {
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
    let hops = record.cheater_hops.entry(name).or_default();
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
                let (issued_s, began_s) = (issued_s.min(at_s), hop.began_s - zero_unix_s);
                hops.push(LoggedHop { issued_s, began_s, at_s, beyond, ..hop });
            }
            Entry::Comeback(let_in) => *record.comebacks.entry(name).or_default() |= let_in,
        }
    }
    hops.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
    Ok(())
}
