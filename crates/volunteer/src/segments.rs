//! One gateway's hops on disk: numbered files of steps that are only appended to, and deleted whole.
//!
//! A record is its request (16 bytes), its position, the length of the rest and the attempts begun since the
//! record before (4 each, little-endian), then the step. A long session's steps lie in many files.
//!
//! Invariants:
//! - A file stays until the gateway has begun [`HOPS_KEPT`] attempts since any session in it last took a
//!   step or was renewed, as far as the byte limit allows, or until the gateway needs none of its hops.
//! - A new file goes into the [`RamFolder`](super::RamFolder) while that has room, and else to disk.
//! - Nothing is synced, so any file may be torn or gone. A hop is given out only if it matches its
//!   digests, and a file that was found at start is never appended to.

use std::{
    collections::HashMap,
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::{DirBuilderExt, FileExt},
    path::{Path, PathBuf},
};

use bytes::Bytes;
use hearthmesh_model::Tensor;
use hearthmesh_protocol::{Digest, HOPS_KEPT, RequestId, decode, encode};

use super::ram_folder::RamFolder;

/// The time of a hop whose ticket is not known. It is needed, however long its next step takes.
const NO_TICKET_MS: u64 = u64::MAX;
/// A file is closed at this size, so that little which is not needed stays with what is.
const SEGMENT_BYTES: u64 = 8 << 20;
/// The hops that may begin in one file.
const SEGMENT_HOPS: usize = 32;
/// One file's more, since a file is deleted whole. And as many again that a neighbour has held back.
pub const HOPS_MAX: usize = 2 * (HOPS_KEPT + SEGMENT_HOPS);
const HEAD_BYTES: usize = 28;
/// The position of a record that has no step, so that a renewal outlasts a restart.
const RENEWAL: u32 = u32::MAX;

/// When a step is kept, by its gateway's word.
#[derive(Clone, Copy, Default)]
pub struct Times {
    /// The attempts that the gateway has begun since the volunteer started.
    pub begun: u64,
    /// When its ticket was issued, and from when hops are needed.
    pub issued_ms: u64,
    pub needed_ms: u64,
}

impl Times {
    pub fn without_ticket(begun: u64) -> Self {
        Self { begun, issued_ms: NO_TICKET_MS, needed_ms: 0 }
    }
}

/// The tensors of one step.
#[derive(Clone, Debug, PartialEq)]
pub struct KeptStep {
    pub request: RequestId,
    pub position: u32,
    /// Of the hop's input and output so far, to notice a disk that returns other bytes.
    pub digests: [Digest; 2],
    pub input: Tensor,
    /// None if an audit can do without it.
    pub output: Option<Tensor>,
}

/// A record's request and position.
type Place = (RequestId, u32);

/// A hop's input and output.
pub type Tensors = [Tensor; 2];
/// The same, as far as they were kept.
pub type Found = (Tensor, Option<Tensor>);

impl KeptStep {
    pub fn size_bytes(&self) -> u64 {
        (self.input.bytes().len() + self.output.as_ref().map_or(0, |it| it.bytes().len())) as u64
    }

    /// The output comes last and has no tag, so format 1's records, which all have one, read the same.
    fn to_record(&self) -> Bytes {
        let rest = (self.request, self.position, self.digests, &self.input);
        self.output.as_ref().map_or_else(|| encode(&rest), |output| encode(&(rest, output)))
    }

    fn from_record(body: &[u8]) -> Option<Self> {
        let ((request, position, digests, input), output) = match decode(body) {
            Ok((rest, output)) => (rest, Some(output)),
            Err(_) => (decode(body).ok()?, None),
        };
        Some(Self { request, position, digests, input, output })
    }

    /// The first `rows` of a hop, if a step ends there and `steps` has all up to it, in order. With
    /// them come the digests that they should have.
    pub fn join<'a>(
        steps: impl Iterator<Item = &'a Self>,
        rows: u32,
    ) -> Option<(Found, [Digest; 2])> {
        let (mut parts, mut end) = ([Vec::new(), Vec::new()], 0);
        for step in steps {
            (step.position == end).then_some(())?;
            end += step.input.rows() as u32;
            parts[0].push(step.input.clone());
            parts[1].extend(step.output.clone());
            if end == rows {
                let [input, output] = parts.map(|parts| Tensor::join(&parts, 0..rows as usize));
                return Some(((input?, output), step.digests));
            }
        }
        None
    }
}

pub struct Segments {
    dir: PathBuf,
    /// What follows the number in its files' names.
    suffix: String,
    limit_bytes: u64,
    /// Oldest first.
    segments: Vec<Segment>,
    next_number: u64,
    /// The clock by which files age, and the highest [`Times::begun`] that it has counted.
    clock: u64,
    begun: u64,
}

struct Segment {
    path: PathBuf,
    /// The offset and length of each step of a hop, in order.
    steps: HashMap<RequestId, Vec<(u64, u32)>>,
    bytes: u64,
    hops_begun: usize,
    /// When a session in it last took a step.
    used_at: u64,
    /// When each did, by the tickets' clock.
    issued_ms: HashMap<RequestId, u64>,
    /// Nothing more is appended to it.
    closed: bool,
}

impl Segments {
    /// Takes up whatever an earlier run left in `dir`.
    pub fn open(dir: PathBuf, gateway: usize, limit_bytes: u64) -> Self {
        let suffix = if gateway == 0 { ".hops".into() } else { format!(".{gateway}.hops") };
        let numbered = |path: PathBuf| {
            let number = path.file_name()?.to_str()?.strip_suffix(&suffix)?.parse::<u32>().ok()?;
            Some((u64::from(number), path))
        };
        let folders = [fs::read_dir(&dir), fs::read_dir(dir.join(RamFolder::LINK))];
        let entries = folders.into_iter().flatten().flatten().flatten();
        let mut files: Vec<_> = entries.filter_map(|entry| numbered(entry.path())).collect();
        files.sort_unstable();
        let next_number = files.last().map_or(0, |(number, _)| number + 1);
        let (segments, clock, begun) = Default::default();
        let mut all = Self { dir, suffix, limit_bytes, segments, next_number, clock, begun };
        for (segment, aged) in files.iter().filter_map(|(_, path)| Segment::scan(path).ok()) {
            all.clock += aged;
            let requests: Vec<_> = segment.steps.keys().copied().collect();
            all.segments.push(Segment { used_at: all.clock, ..segment });
            requests.into_iter().for_each(|request| all.note_use(request, NO_TICKET_MS));
        }
        all
    }

    pub fn append(&mut self, step: &KeptStep, times: Times) -> io::Result<()> {
        self.write((step.request, step.position), &step.to_record(), times)
    }

    /// Has a hop age from now on, if any of it is here.
    pub fn renew(&mut self, request: RequestId, begun: u64) -> io::Result<()> {
        let Some(&issued_ms) = self.segments.iter().find_map(|it| it.issued_ms.get(&request))
        else {
            return Ok(());
        };
        self.write((request, RENEWAL), &[0], Times { begun, issued_ms, needed_ms: 0 })
    }

    fn write(&mut self, place: Place, body: &[u8], times: Times) -> io::Result<()> {
        let (Times { begun, issued_ms, needed_ms }, (request, _)) = (times, place);
        let aged = begun.saturating_sub(self.begun).min(HOPS_MAX as u64) as u32;
        (self.clock, self.begun) = (self.clock + u64::from(aged), self.begun.max(begun));
        self.note_use(request, issued_ms);
        let is_needless = |it: &mut Segment| it.issued_ms.values().all(|ms| *ms < needed_ms);
        self.segments.extract_if(.., is_needless).for_each(|it| _ = fs::remove_file(it.path));
        self.make_room((HEAD_BYTES + body.len()) as u64);
        // A second try, in a new file, outlives the loss of the folder.
        let written = self.append_to_last(place, aged, body).or_else(|error| {
            if error.kind() == io::ErrorKind::StorageFull && !self.is_in_ram() {
                self.delete_stalest();
            }
            self.append_to_last(place, aged, body)
        });
        self.note_use(request, issued_ms);
        written
    }

    /// The first `rows` of a hop.
    pub fn find(&self, request: RequestId, rows: u32) -> Option<Found> {
        let mut steps = Vec::<KeptStep>::new();
        for segment in &self.segments {
            let Some(places) = segment.steps.get(&request) else { continue };
            let file = File::open(&segment.path).ok()?;
            steps.extend(places.iter().map_while(|(offset, length)| {
                let mut body = vec![0; *length as usize];
                file.read_exact_at(&mut body, *offset).ok()?;
                KeptStep::from_record(&body).filter(|step| step.request == request)
            }));
        }
        let ((input, output), digests) = KeptStep::join(steps.iter(), rows)?;
        let is_whole = Digest::of(&input) == digests[0]
            && output.as_ref().is_none_or(|it| Digest::of(it) == digests[1]);
        is_whole.then_some((input, output))
    }

    /// Whether the latest file is. If memory is full the disk has room, and nothing need go.
    fn is_in_ram(&self) -> bool {
        self.segments.last().is_some_and(|last| last.path.parent() != Some(&self.dir))
    }

    fn note_use(&mut self, request: RequestId, issued_ms: u64) {
        for it in self.segments.iter_mut().filter(|it| it.steps.contains_key(&request)) {
            it.used_at = self.clock;
            it.issued_ms.insert(request, issued_ms);
        }
    }

    fn make_room(&mut self, for_bytes: u64) {
        while let Some(used_at) = self.segments.iter().map(|segment| segment.used_at).min() {
            let bytes: u64 = self.segments.iter().map(|segment| segment.bytes).sum();
            if self.clock - used_at <= HOPS_KEPT as u64 && bytes + for_bytes <= self.limit_bytes {
                return;
            }
            self.delete_stalest();
        }
    }

    fn delete_stalest(&mut self) {
        if let Some(at) = (0..self.segments.len()).min_by_key(|at| self.segments[*at].used_at) {
            let _ = fs::remove_file(self.segments.remove(at).path);
        }
    }

    fn append_to_last(&mut self, place: Place, aged: u32, body: &[u8]) -> io::Result<()> {
        let mut segment = match self.segments.pop_if(|last| !last.closed) {
            Some(last) => last,
            None => self.create()?,
        };
        let written = segment.append(place, aged, body);
        // Small files, so that making room never costs more than a sliver of the record.
        let most_bytes =
            SEGMENT_BYTES.min(self.limit_bytes / (1 + HOPS_KEPT / SEGMENT_HOPS) as u64);
        segment.closed =
            written.is_err() || segment.hops_begun >= SEGMENT_HOPS || segment.bytes >= most_bytes;
        if segment.steps.is_empty() {
            let _ = fs::remove_file(&segment.path);
        } else {
            self.segments.push(segment);
        }
        written
    }

    fn create(&mut self) -> io::Result<Segment> {
        // These are users' activations.
        fs::DirBuilder::new().recursive(true).mode(0o700).create(&self.dir)?;
        let folder = RamFolder::with_room(&self.dir).unwrap_or_else(|| self.dir.clone());
        let path = folder.join(format!("{:08}{}", self.next_number, self.suffix));
        File::create(&path)?;
        self.next_number += 1;
        Ok(Segment::empty(path))
    }
}

impl Segment {
    fn empty(path: PathBuf) -> Self {
        let (steps, bytes, hops_begun, used_at, issued_ms, closed) = Default::default();
        Self { path, steps, bytes, hops_begun, used_at, issued_ms, closed }
    }

    /// Indexes a file, up to the first record that it does not hold whole. Gives the attempts begun meanwhile too.
    fn scan(path: &Path) -> io::Result<(Self, u64)> {
        let (file, mut segment) = (File::open(path)?, Self::empty(path.into()));
        let (bytes, mut head, mut all_aged) = (file.metadata()?.len(), [0; HEAD_BYTES], 0);
        while file.read_exact_at(&mut head, segment.bytes).is_ok() {
            let [request @ .., a, b, c, d, e, f, g, h, i, j, k, l] = head;
            let [position, length, aged] =
                [[a, b, c, d], [e, f, g, h], [i, j, k, l]].map(u32::from_le_bytes);
            if length == 0 || segment.bytes + HEAD_BYTES as u64 + u64::from(length) > bytes {
                break;
            }
            segment.index(RequestId(request), position, length);
            all_aged += u64::from(aged);
        }
        Ok((Self { bytes, closed: true, ..segment }, all_aged))
    }

    /// Opens the file anew each time: a handle would go on writing to one that was deleted.
    fn append(&mut self, (request, position): Place, aged: u32, body: &[u8]) -> io::Result<()> {
        let length = u32::try_from(body.len()).map_err(io::Error::other)?;
        let numbers = [position, length, aged].map(u32::to_le_bytes);
        let mut file = File::options().append(true).open(&self.path)?;
        file.write_all(&[&request.0[..], numbers.as_flattened(), body].concat())?;
        self.index(request, position, length);
        Ok(())
    }

    /// Takes note of the record that follows all those noted.
    fn index(&mut self, request: RequestId, position: u32, length: u32) {
        let offset = self.bytes + HEAD_BYTES as u64;
        self.steps
            .entry(request)
            .or_default()
            .extend((position != RENEWAL).then_some((offset, length)));
        self.hops_begun += usize::from(position == 0);
        self.bytes = offset + u64::from(length);
    }
}
