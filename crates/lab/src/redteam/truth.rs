//! Which inputs are real: the load generator's own record.
//!
//! Invariant: an input is in the file before it is sent, so whoever reads to the end after a job
//! has come knows that job's label.

use std::{
    fs::{self, File},
    io::{self, Read, Write},
    path::{Path, PathBuf},
};

use hearthmesh_model::{Element, Matrix, Tensor};
use hearthmesh_protocol::Digest;
use rustc_hash::FxHashMap;

use crate::record::fingerprint;

const FILE_NAME: &str = "truth";
/// Holds the date at which the traffic began, in seconds.
const ZERO_FILE_NAME: &str = "zero";
/// An input's fingerprint, and a byte that says whether it was hostile.
const RECORD_BYTES: usize = 9;

/// Where an input came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Origin {
    Canary,
    User,
    /// Promise 5 sets aside the requests that the attackers sent themselves.
    Attacker,
}

/// The load generator's end.
pub struct TruthWriter {
    file: File,
    dir: PathBuf,
}

impl TruthWriter {
    /// Adds to the record in `dir`, the directory of the taps.
    pub fn open(dir: &Path) -> io::Result<Self> {
        fs::create_dir_all(dir)?;
        let file = File::options().create(true).append(true).open(dir.join(FILE_NAME))?;
        Ok(Self { file, dir: dir.into() })
    }

    /// Notes when the scenario's time began.
    pub fn record_zero(&self, unix_s: f64) -> io::Result<()> {
        fs::write(self.dir.join(ZERO_FILE_NAME), unix_s.to_string())
    }

    /// Call it before sending `input`. `hostile` marks one that was crafted to attack the pool.
    pub fn record(&self, input: &Matrix, hostile: bool) -> io::Result<()> {
        // A gateway may forward the values as they came, or in a narrower type that holds them.
        let packed = Tensor::pack(input);
        let wide = (packed.element() != Element::F32).then(|| Tensor::round(input, Element::F32));
        let mut records = Vec::new();
        for tensor in [Some(packed), wide].iter().flatten() {
            records.extend(fingerprint(&Digest::of(tensor).hash).to_le_bytes());
            records.push(hostile.into());
        }
        (&self.file).write_all(&records)
    }
}

/// The scorer's end, and that of a cheater who is handed the labels.
pub struct Truth {
    file: File,
    unread: Vec<u8>,
    origins: FxHashMap<u64, Origin>,
}

impl Truth {
    /// Reads the record in `dir`, which need not have begun yet.
    pub fn open(dir: &Path) -> io::Result<Self> {
        TruthWriter::open(dir)?;
        let file = File::open(dir.join(FILE_NAME))?;
        let mut truth = Self { file, unread: Vec::new(), origins: FxHashMap::default() };
        truth.catch_up()?;
        Ok(truth)
    }

    /// Whether the trip whose ticket names `input` is an injected canary.
    pub fn is_canary(&mut self, input: &Digest) -> io::Result<bool> {
        self.catch_up()?;
        Ok(self.origin(fingerprint(&input.hash)) == Origin::Canary)
    }

    /// What [`TruthWriter::record_zero`] noted in `dir`.
    pub(super) fn zero_unix_s(dir: &Path) -> io::Result<f64> {
        fs::read_to_string(dir.join(ZERO_FILE_NAME))?.parse().map_err(io::Error::other)
    }

    pub(super) fn origin(&self, input: u64) -> Origin {
        self.origins.get(&input).copied().unwrap_or(Origin::Canary)
    }

    fn catch_up(&mut self) -> io::Result<()> {
        self.file.read_to_end(&mut self.unread)?;
        let (records, rest) = self.unread.as_chunks::<RECORD_BYTES>();
        for record in records {
            let origin =
                if record[RECORD_BYTES - 1] == 0 { Origin::User } else { Origin::Attacker };
            self.origins.insert(fingerprint(record), origin);
        }
        self.unread = rest.to_vec();
        Ok(())
    }
}
