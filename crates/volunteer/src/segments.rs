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
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
};

use hearthmesh_model::Tensor;
use hearthmesh_protocol::{Digest, HOPS_KEPT, RequestId, decode, encode_into};
use hearthmesh_system::files::{create_private_folder, is_deleted, read_exact_at};
use rustc_hash::FxHashMap;

use super::ram_folder::RamFolder;

/// The time of a hop whose ticket is not known. It is needed, however long its next step takes.
const NO_TICKET_MS: u64 = u64::MAX;
/// A file is closed at this size, so that little which is not needed stays with what is.
const SEGMENT_BYTES: u64 = 8 << 20;
/// The hops that may begin in one file.
const SEGMENT_HOPS: usize = 32;
/// One file's more, since a file is deleted whole. And as many again that a neighbour has held back.
pub const HOPS_MAX: usize = 2 * (HOPS_KEPT + SEGMENT_HOPS);
/// While no attempt begins, files are looked over whenever the time from which hops are needed has moved so far.
const SWEEP_EVERY_MS: u64 = 1_000;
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

/// A hop's input and output.
pub type Tensors = [Tensor; 2];
/// The same, as far as they were kept.
pub type Found = (Tensor, Option<Tensor>);

impl KeptStep {
    pub fn size_bytes(&self) -> u64 {
        (self.input.bytes().len() + self.output.as_ref().map_or(0, |it| it.bytes().len())) as u64
    }

    /// The output comes last and has no tag, so format 1's records, which all have one, read the same.
    fn write_record(&self, body: &mut Vec<u8>) {
        body.clear();
        encode_into(&(self.request, self.position, self.digests, &self.input), body);
        self.output.iter().for_each(|output| encode_into(output, body));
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
    /// Each that has a record in some file.
    hops: FxHashMap<RequestId, KeptHop>,
    next_number: u32,
    /// The clock by which hops age, and the highest [`Times::begun`] that it has counted.
    clock: u64,
    begun: u64,
    /// The [`Times::needed_ms`] by which files were last deleted.
    swept_ms: u64,
}

struct Segment {
    number: u32,
    path: PathBuf,
    /// None once nothing more is to be appended.
    file: Option<File>,
    /// Those that have a record in it.
    requests: Vec<RequestId>,
    bytes: u64,
    hops_begun: usize,
}

#[derive(Default)]
struct KeptHop {
    /// In order.
    records: Vec<Place>,
    /// When it last took a step or was renewed.
    used_at: u64,
    /// When it last took a step, by the tickets' clock.
    issued_ms: u64,
}

/// Where the step of a record is. That of a renewal has no length.
struct Place {
    segment: u32,
    offset: u64,
    length: u32,
}

/// What a record begins with.
struct Head {
    request: RequestId,
    position: u32,
    length: u32,
    /// The attempts begun since the record before.
    aged: u32,
}

/// Records that are written with one system call.
#[derive(Default)]
struct Records {
    bytes: Vec<u8>,
    /// Each with the time of its ticket.
    heads: Vec<(Head, u64)>,
    needed_ms: u64,
}

impl Segments {
    /// Takes up whatever an earlier run left in `dir`.
    pub fn open(dir: PathBuf, gateway: usize, limit_bytes: u64) -> Self {
        let suffix = if gateway == 0 { ".hops".into() } else { format!(".{gateway}.hops") };
        let numbered = |path: PathBuf| {
            let number = path.file_name()?.to_str()?.strip_suffix(&suffix)?.parse::<u32>().ok()?;
            Some((number, path))
        };
        let folders = [fs::read_dir(&dir), fs::read_dir(dir.join(RamFolder::LINK))];
        let entries = folders.into_iter().flatten().flatten().flatten();
        let mut files: Vec<_> = entries.filter_map(|entry| numbered(entry.path())).collect();
        files.sort_unstable();
        let next_number = files.last().map_or(0, |(number, _)| number.wrapping_add(1));
        let (segments, hops, clock, begun, swept_ms) = Default::default();
        let mut all =
            Self { dir, suffix, limit_bytes, segments, hops, next_number, clock, begun, swept_ms };
        for (number, path) in files {
            let Ok((heads, bytes)) = scan(&path) else { continue };
            let mut segment = Segment::empty(number, path, None);
            for head in heads {
                all.clock += u64::from(head.aged);
                all.index(&mut segment, &head, NO_TICKET_MS);
            }
            all.segments.push(Segment { bytes, ..segment });
        }
        all
    }

    /// Keeps `steps`, all in one file.
    pub fn append<'a>(
        &mut self,
        steps: impl IntoIterator<Item = (&'a KeptStep, Times)>,
    ) -> io::Result<()> {
        let (mut records, mut body) = (Records::default(), Vec::new());
        for (step, times) in steps {
            step.write_record(&mut body);
            self.add(&mut records, (step.request, step.position), &body, times)?;
        }
        self.write(&records)
    }

    /// Has a hop age from now on, if any of it is here.
    pub fn renew(&mut self, request: RequestId, begun: u64) -> io::Result<()> {
        let Some(&KeptHop { issued_ms, .. }) = self.hops.get(&request) else { return Ok(()) };
        let mut records = Records::default();
        self.add(&mut records, (request, RENEWAL), &[0], Times { begun, issued_ms, needed_ms: 0 })?;
        self.write(&records)
    }

    /// The first `rows` of a hop.
    pub fn find(&self, request: RequestId, rows: u32) -> Option<Found> {
        let mut steps = Vec::<KeptStep>::new();
        for places in self.hops.get(&request)?.records.chunk_by(|a, b| a.segment == b.segment) {
            let segment = self.segments.iter().find(|it| it.number == places[0].segment)?;
            let file = File::open(&segment.path).ok()?;
            steps.extend(places.iter().filter(|place| place.length > 0).map_while(|place| {
                let mut body = vec![0; place.length as usize];
                read_exact_at(&file, &mut body, place.offset).ok()?;
                KeptStep::from_record(&body).filter(|step| step.request == request)
            }));
        }
        let ((input, output), digests) = KeptStep::join(steps.iter(), rows)?;
        let is_whole = Digest::of(&input) == digests[0]
            && output.as_ref().is_none_or(|it| Digest::of(it) == digests[1]);
        is_whole.then_some((input, output))
    }

    /// Adds one to `records`. Its hop is in use from now on, even if the disk then refuses it.
    fn add(
        &mut self,
        records: &mut Records,
        (request, position): (RequestId, u32),
        body: &[u8],
        Times { begun, issued_ms, needed_ms }: Times,
    ) -> io::Result<()> {
        let length = u32::try_from(body.len()).map_err(io::Error::other)?;
        let aged = begun.saturating_sub(self.begun).min(HOPS_MAX as u64) as u32;
        (self.clock, self.begun) = (self.clock + u64::from(aged), self.begun.max(begun));
        if let Some(hop) = self.hops.get_mut(&request) {
            (hop.used_at, hop.issued_ms) = (self.clock, issued_ms);
        }
        let head = Head { request, position, length, aged };
        head.write(&mut records.bytes);
        records.bytes.extend_from_slice(body);
        records.heads.push((head, issued_ms));
        records.needed_ms = needed_ms;
        Ok(())
    }

    fn write(&mut self, records: &Records) -> io::Result<()> {
        // Looking at every file for each token would cost more than writing it.
        if records.heads.iter().any(|(head, _)| head.aged > 0 || head.position == 0)
            || records.needed_ms.abs_diff(self.swept_ms) >= SWEEP_EVERY_MS
        {
            self.delete_unneeded(records.needed_ms);
        }
        self.make_room(records.bytes.len() as u64);
        // A second try, in a new file, outlives the loss of the folder.
        self.append_to_last(records).or_else(|error| {
            if error.kind() == io::ErrorKind::StorageFull && !self.is_in_ram() {
                self.delete_stalest();
            }
            self.append_to_last(records)
        })
    }

    /// Whether the latest file is. If memory is full the disk has room, and nothing need go.
    fn is_in_ram(&self) -> bool {
        self.segments.last().is_some_and(|last| last.path.parent() != Some(&self.dir))
    }

    fn hops_in<'a>(&'a self, segment: &'a Segment) -> impl Iterator<Item = &'a KeptHop> {
        // The latest to begin is the likeliest to be in use.
        segment.requests.iter().rev().filter_map(|request| self.hops.get(request))
    }

    fn delete_unneeded(&mut self, needed_ms: u64) {
        self.swept_ms = needed_ms;
        for at in (0..self.segments.len()).rev() {
            let hops = || self.hops_in(&self.segments[at]);
            if hops().all(|hop| self.clock - hop.used_at > HOPS_KEPT as u64)
                || hops().all(|hop| hop.issued_ms < needed_ms)
            {
                self.delete(at);
            }
        }
    }

    fn make_room(&mut self, for_bytes: u64) {
        let bytes = |all: &[Segment]| all.iter().map(|it| it.bytes).sum::<u64>();
        while !self.segments.is_empty() && bytes(&self.segments) + for_bytes > self.limit_bytes {
            self.delete_stalest();
        }
    }

    fn delete_stalest(&mut self) {
        let used_at = |at: &usize| self.hops_in(&self.segments[*at]).map(|hop| hop.used_at).max();
        if let Some(at) = (0..self.segments.len()).min_by_key(used_at) {
            self.delete(at);
        }
    }

    fn delete(&mut self, at: usize) {
        let segment = self.segments.remove(at);
        _ = fs::remove_file(segment.path);
        for request in segment.requests {
            let Some(hop) = self.hops.get_mut(&request) else { continue };
            hop.records.retain(|place| place.segment != segment.number);
            if hop.records.is_empty() {
                self.hops.remove(&request);
            }
        }
    }

    fn append_to_last(&mut self, records: &Records) -> io::Result<()> {
        let mut segment = match self.segments.pop_if(|last| last.file.is_some()) {
            Some(last) => last,
            None => self.create()?,
        };
        let written =
            segment.file.iter().try_for_each(|file| append(file, &segment.path, &records.bytes));
        if written.is_ok() {
            for (head, issued_ms) in &records.heads {
                self.index(&mut segment, head, *issued_ms);
            }
        }
        // Small files, so that making room never costs more than a sliver of the record.
        let most_bytes =
            SEGMENT_BYTES.min(self.limit_bytes / (1 + HOPS_KEPT / SEGMENT_HOPS) as u64);
        if written.is_err() || segment.hops_begun >= SEGMENT_HOPS || segment.bytes >= most_bytes {
            segment.file = None;
        }
        if segment.requests.is_empty() {
            _ = fs::remove_file(&segment.path);
        } else {
            self.segments.push(segment);
        }
        written
    }

    /// Takes note of the record that follows all those noted in `segment`.
    fn index(&mut self, segment: &mut Segment, head: &Head, issued_ms: u64) {
        let hop = self.hops.entry(head.request).or_default();
        (hop.used_at, hop.issued_ms) = (self.clock, issued_ms);
        if hop.records.last().is_none_or(|place| place.segment != segment.number) {
            segment.requests.push(head.request);
        }
        let offset = segment.bytes + HEAD_BYTES as u64;
        let length = if head.position == RENEWAL { 0 } else { head.length };
        hop.records.push(Place { segment: segment.number, offset, length });
        segment.hops_begun += usize::from(head.position == 0);
        segment.bytes = offset + u64::from(head.length);
    }

    fn create(&mut self) -> io::Result<Segment> {
        // These are users' activations.
        create_private_folder(&self.dir)?;
        let folder = RamFolder::with_room(&self.dir).unwrap_or_else(|| self.dir.clone());
        let number = self.next_number;
        let path = folder.join(format!("{number:08}{}", self.suffix));
        let file = File::create(&path)?;
        self.next_number = number.wrapping_add(1);
        Ok(Segment::empty(number, path, Some(file)))
    }
}

impl Segment {
    fn empty(number: u32, path: PathBuf, file: Option<File>) -> Self {
        Self { number, path, file, requests: Vec::new(), bytes: 0, hops_begun: 0 }
    }
}

impl Head {
    fn write(&self, out: &mut Vec<u8>) {
        out.extend(self.request.0);
        out.extend([self.position, self.length, self.aged].map(u32::to_le_bytes).as_flattened());
    }

    fn read(bytes: [u8; HEAD_BYTES]) -> Self {
        let [request @ .., a, b, c, d, e, f, g, h, i, j, k, l] = bytes;
        let [position, length, aged] =
            [[a, b, c, d], [e, f, g, h], [i, j, k, l]].map(u32::from_le_bytes);
        Self { request: RequestId(request), position, length, aged }
    }
}

/// The heads in a file, up to the first record that it does not hold whole, and its size.
fn scan(path: &Path) -> io::Result<(Vec<Head>, u64)> {
    let (file, mut heads, mut offset) = (File::open(path)?, Vec::new(), 0);
    let (size, mut bytes) = (file.metadata()?.len(), [0; HEAD_BYTES]);
    while read_exact_at(&file, &mut bytes, offset).is_ok() {
        let head = Head::read(bytes);
        offset += HEAD_BYTES as u64 + u64::from(head.length);
        if head.length == 0 || offset > size {
            break;
        }
        heads.push(head);
    }
    Ok((heads, size))
}

/// Fails if `file` has been deleted, though its handle would still take the bytes.
fn append(mut file: &File, path: &Path, bytes: &[u8]) -> io::Result<()> {
    if is_deleted(file, path)? {
        return Err(io::ErrorKind::NotFound.into());
    }
    file.write_all(bytes)
}

#[cfg(test)]
mod tests {
    use hearthmesh_model::Matrix;
    use hearthmesh_protocol::RunningDigest;

    use super::*;

    /// A hop of so many steps, each of one row.
    fn hop(number: u64, steps: u32) -> Vec<KeptStep> {
        let request = RequestId(u128::from(number).to_le_bytes());
        let mut running = RunningDigest::default();
        let step = |position| {
            let input = Matrix::new(2, vec![number as f32, position as f32]).unwrap().into();
            let digests = [running.add(&input).unwrap(); 2];
            KeptStep { request, position, digests, input, output: None }
        };
        (0..steps).map(step).collect()
    }

    #[test]
    fn a_long_session_keeps_all_its_files_until_it_has_aged_and_then_nothing_of_it_is_left() {
        let dir = tempfile::tempdir().unwrap();
        let open = || Segments::open(dir.path().into(), 0, 1 << 30);
        let (mut segments, long) = (open(), hop(0, 1_000));
        for (step, begun) in long.iter().zip(1..) {
            let times = Times::without_ticket(begun);
            segments.append([(&hop(begun, 1)[0], times), (step, times)]).unwrap();
        }
        let rows = |segments: &Segments| Some(segments.find(long[0].request, 1_000)?.0.rows());
        assert_eq!([rows(&segments), rows(&open())], [Some(1_000); 2]);

        for age in 1..=HOPS_MAX as u64 {
            let times = Times::without_ticket(1_000 + age);
            segments.append([(&hop(1_000 + age, 1)[0], times)]).unwrap();
            assert!(age != HOPS_KEPT as u64 || rows(&segments).is_some());
        }
        assert!(rows(&segments).is_none() && segments.hops.len() <= HOPS_KEPT + SEGMENT_HOPS);
        assert_eq!(fs::read_dir(&dir).unwrap().count(), segments.segments.len());
    }
}
