//! Hops on disk: numbered files that are only appended to, and deleted oldest first.
//!
//! A record is its request (16 bytes), the length of the rest (4, little-endian), then the hop.
//!
//! Invariants:
//! - The files hold at most [`HOPS_MAX`], and no more than the byte limit or one hop.
//! - Nothing is synced, so any file may be torn or gone. A hop is given out only if it matches its
//!   digests, and a file that was found at start is never appended to.

use std::{
    collections::VecDeque,
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::{DirBuilderExt, FileExt},
    path::{Path, PathBuf},
};

use hearthmesh_protocol::{Digest, RequestId, decode, encode};

use super::store::KeptHop;

const SEGMENT_HOPS: usize = 32;
/// The 512 that a look-back counts on, and one segment more, since a segment is deleted whole.
pub const HOPS_MAX: usize = 512 + SEGMENT_HOPS;
const HEAD_BYTES: usize = 20;
const EXTENSION: &str = "hops";

pub struct Segments {
    dir: PathBuf,
    limit_bytes: u64,
    /// Oldest first.
    segments: VecDeque<Segment>,
    next_number: u64,
}

struct Segment {
    path: PathBuf,
    records: Vec<Record>,
    bytes: u64,
    /// Nothing more is appended to it.
    closed: bool,
}

struct Record {
    request: RequestId,
    offset: u64,
    length: u32,
}

impl Segments {
    /// Takes up whatever an earlier run left in `dir`.
    pub fn open(dir: PathBuf, limit_bytes: u64) -> Self {
        let numbered = |path: PathBuf| {
            let number = path.file_stem()?.to_str()?.parse::<u32>().ok()?;
            (path.extension()? == EXTENSION).then_some((u64::from(number), path))
        };
        let entries = fs::read_dir(&dir).into_iter().flatten().flatten();
        let mut files: Vec<_> = entries.filter_map(|entry| numbered(entry.path())).collect();
        files.sort_unstable();
        let next_number = files.last().map_or(0, |(number, _)| number + 1);
        let segments = files.iter().filter_map(|(_, path)| Segment::scan(path).ok()).collect();
        Self { dir, limit_bytes, segments, next_number }
    }

    pub fn append(&mut self, hop: &KeptHop) -> io::Result<()> {
        let body = encode(hop);
        self.make_room((HEAD_BYTES + body.len()) as u64);
        // A second try, in a new file, outlives the loss of the folder.
        self.append_to_last(hop.request, &body).or_else(|error| {
            if error.kind() == io::ErrorKind::StorageFull {
                self.delete_oldest();
            }
            self.append_to_last(hop.request, &body)
        })
    }

    pub fn find(&self, request: RequestId) -> Option<KeptHop> {
        let (segment, record) = self.segments.iter().find_map(|segment| {
            Some((segment, segment.records.iter().find(|record| record.request == request)?))
        })?;
        let mut body = vec![0; record.length as usize];
        File::open(&segment.path).ok()?.read_exact_at(&mut body, record.offset).ok()?;
        let hop: KeptHop = decode(&body).ok()?;
        let intact = hop.digests == [&hop.input, &hop.output].map(Digest::of);
        (intact && hop.request == request).then_some(hop)
    }

    fn make_room(&mut self, for_bytes: u64) {
        while !self.segments.is_empty() {
            let hops: usize = self.segments.iter().map(|segment| segment.records.len()).sum();
            let bytes: u64 = self.segments.iter().map(|segment| segment.bytes).sum();
            if hops < HOPS_MAX && bytes + for_bytes <= self.limit_bytes {
                return;
            }
            self.delete_oldest();
        }
    }

    fn delete_oldest(&mut self) {
        if let Some(oldest) = self.segments.pop_front() {
            let _ = fs::remove_file(oldest.path);
        }
    }

    fn append_to_last(&mut self, request: RequestId, body: &[u8]) -> io::Result<()> {
        let mut segment = match self.segments.pop_back_if(|last| !last.closed) {
            Some(last) => last,
            None => self.create()?,
        };
        let written = segment.append(request, body);
        // Small files, so that making room never costs more than a sliver of the record.
        let share = segment.bytes * (HOPS_MAX / SEGMENT_HOPS) as u64;
        segment.closed =
            written.is_err() || segment.records.len() >= SEGMENT_HOPS || share >= self.limit_bytes;
        if segment.records.is_empty() {
            let _ = fs::remove_file(&segment.path);
        } else {
            self.segments.push_back(segment);
        }
        written
    }

    fn create(&mut self) -> io::Result<Segment> {
        // These are users' activations.
        fs::DirBuilder::new().recursive(true).mode(0o700).create(&self.dir)?;
        let path = self.dir.join(format!("{:08}.{EXTENSION}", self.next_number));
        File::create(&path)?;
        self.next_number += 1;
        Ok(Segment { path, records: Vec::new(), bytes: 0, closed: false })
    }
}

impl Segment {
    /// Indexes a file, up to the first record that it does not hold whole.
    fn scan(path: &Path) -> io::Result<Self> {
        let file = File::open(path)?;
        let bytes = file.metadata()?.len();
        let (mut records, mut start) = (Vec::new(), 0);
        let mut head = [0; HEAD_BYTES];
        while records.len() < SEGMENT_HOPS && file.read_exact_at(&mut head, start).is_ok() {
            let [request @ .., a, b, c, d] = head;
            let (offset, length) = (start + HEAD_BYTES as u64, u32::from_le_bytes([a, b, c, d]));
            start = offset + u64::from(length);
            if start <= bytes {
                records.push(Record { request: RequestId(request), offset, length });
            }
        }
        Ok(Self { path: path.into(), records, bytes, closed: true })
    }

    /// Opens the file anew each time: a handle would go on writing to one that was deleted.
    fn append(&mut self, request: RequestId, body: &[u8]) -> io::Result<()> {
        let length = u32::try_from(body.len()).map_err(io::Error::other)?;
        let mut file = File::options().append(true).open(&self.path)?;
        file.write_all(&[&request.0[..], &length.to_le_bytes(), body].concat())?;
        let offset = self.bytes + HEAD_BYTES as u64;
        self.records.push(Record { request, offset, length });
        self.bytes = offset + u64::from(length);
        Ok(())
    }
}
