//! All that a volunteer sees, written down.
//!
//! Invariants:
//! - A record is one write, so a volunteer that is killed leaves whole records.
//! - Only the clock is read on a hop's path, and no thread is woken. An unverified pool has no taps,
//!   so their work would otherwise pass for a delay that verification causes.

use std::{
    fs::{self, File},
    hash::BuildHasher,
    io::{self, Write},
    path::Path,
    sync::mpsc,
    thread,
    time::Duration,
};

use hearthmesh_dispatch::CHUNK_ROWS_MIN;
use hearthmesh_model::{Class, Tensor};
use hearthmesh_protocol::{
    Name, PerStage, RequestId, STEP_ROWS_MAX, encode,
    message::{Job, Resume},
};
use hearthmesh_volunteer::Arrival;
use parking_lot::Mutex;
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use super::{content::Content, guessed::Guessed};
use crate::{clock::unix_s, record::fingerprint};

const EXTENSION: &str = "tap";
/// Records that may wait for the tap's thread, before the volunteer has to.
const QUEUE: usize = 1_024;
/// How often that thread looks for them.
const LOOK_EVERY: Duration = Duration::from_millis(250);

/// A hash of each row of an attempt's prompt and answer, by its request. Those of a declared prefix are 0.
pub(super) type Texts = FxHashMap<u64, Vec<u32>>;

/// One hop, as its volunteer saw it. Times are by the machine's clock.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct TappedHop {
    pub at_us: u64,
    pub signed_us: u64,
    pub issued_ms: u64,
    pub request: u64,
    /// The hash of the first stage's input, which the ticket shows to every stage. A later turn has
    /// that of its first.
    pub input: u64,
    pub gateway: u16,
    pub route: PerStage<u32>,
    /// The volunteer's place in `route`.
    pub position: u8,
    /// Of the stand-in's input, or of a prompt.
    pub rows: u32,
    /// The steps that followed. Without guesses, those are all but one of an answer's tokens.
    pub tokens: u32,
    /// When the first of those came, and the last step, and when the session was closed.
    pub later_us: Option<[u64; 3]>,
    /// The longest time from one of those steps to the next.
    pub longest_gap_us: u64,
    pub guessed: Guessed,
    /// Of each value in the ticket's input, and in the tensor that came.
    pub value_bytes: [u8; 2],
    /// The ticket asks for `exact` at every stage.
    pub is_exact: bool,
    pub content: Content,
    pub follows: Option<Follows>,
    /// In a later turn or a retry of one, the request that began that turn.
    pub turn: Option<u64>,
    /// The first rows of its prompt, which are those of earlier turns or of a declared prefix.
    pub known_rows: u32,
    /// The hash of up to a step's rows after those, if they are enough to be new. Only the first stage
    /// has it, as later ones are given rows that depend on all before.
    pub added: Option<u64>,
}

/// How a later turn follows the one before it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Follows {
    /// The rows that it took over.
    pub reused: u32,
    /// The prompt and the tokens of the turn before, and the time since that ended.
    pub earlier: [u32; 2],
    pub pause_us: u64,
    /// The turns before it.
    pub turns: u32,
}

impl Follows {
    pub(super) fn new(earlier: &TappedHop, reused: u32, at_us: u64) -> Self {
        Self {
            reused,
            earlier: [earlier.rows, earlier.tokens],
            pause_us: at_us.saturating_sub(earlier.later_us.map_or(earlier.at_us, |it| it[2])),
            turns: 1 + earlier.follows.map_or(0, |it| it.turns),
        }
    }
}

impl TappedHop {
    /// Whether all its steps so far may have been chunks of a first turn's prompt.
    fn is_in_short_chunks(&self) -> bool {
        self.follows.is_none() && self.tokens == 0 && self.rows.is_multiple_of(CHUNK_ROWS_MIN)
    }

    pub(super) fn volunteer(&self) -> u32 {
        self.route[usize::from(self.position)]
    }
}

#[derive(Serialize, Deserialize)]
enum Record {
    /// An attempt's first step.
    Hop(Box<TappedHop>),
    /// The same, if it took over rows.
    LaterTurn(Resume, Box<TappedHop>),
    /// A hash of each row in a session's step at the first stage, which may first go `back` over some.
    Text { request: u64, back: u32, rows: Vec<u32> },
    /// An attempt's input so far, while its prompt is no longer than one whole chunk. A short first chunk
    /// would give many prompts one name.
    Input { request: u64, input: u64 },
    /// A later one, which may first go `back` over some rows, or with no rows the attempt's end.
    Step { request: u64, rows: u32, back: u32, at_us: u64 },
}

/// One volunteer's tap. One that cannot be written, as on a full disk, loses records in silence.
pub struct Tap {
    records: mpsc::SyncSender<Box<dyn FnOnce() -> Option<Record> + Send>>,
    /// The attempts that are resumed, and have yet to take a step.
    resumed: Mutex<FxHashMap<RequestId, Resume>>,
}

impl Tap {
    /// Adds to the tap of `name` in `dir`.
    pub fn open(dir: &Path, name: Name) -> io::Result<Self> {
        fs::create_dir_all(dir)?;
        let path = dir.join(format!("{name}.{EXTENSION}"));
        let mut file = File::options().create(true).append(true).open(path)?;
        let (tap, queue) = mpsc::sync_channel(QUEUE);
        let tap = Self { records: tap, resumed: Mutex::default() };
        thread::Builder::new().name("tap".into()).spawn(move || {
            loop {
                thread::sleep(LOOK_EVERY);
                queue
                    .try_iter()
                    .filter_map(|make| make())
                    .for_each(|it| _ = file.write_all(&encode(&it)));
            }
        })?;
        Ok(tap)
    }

    /// Call it when the volunteer is about to sign for a step.
    pub fn record_step(&self, Arrival { job, at, .. }: &Arrival, computed: &Tensor) {
        let (ticket, signed_us) = (&job.ticket.ticket, now_us());
        let at_us = signed_us - at.elapsed().as_micros() as u64;
        let resume = self.resumed.lock().remove(&ticket.request);
        let rewind = ticket.rewinds.0.last().filter(|it| it.row == ticket.position);
        let back = rewind.map_or(0, |it| it.back);
        if ticket.position > 0 && resume.is_none() {
            let renames = gives_a_name(job.input.rows() as u32, ticket.rows);
            if let Some(digest) = ticket.input.filter(|_| renames) {
                let (request, input) = (fingerprint(&ticket.request.0), fingerprint(&digest.hash));
                _ = self.records.send(Box::new(move || Some(Record::Input { request, input })));
            }
            self.record_text(job, back);
            return self.record_later(ticket.request, [job.input.rows() as u32, back], at_us);
        }
        let (first, computed) = (job.clone(), computed.clone());
        _ = self.records.send(Box::new(move || {
            let hop = first_step(&first, &computed, at_us, signed_us)?;
            // One that begins with a declared prefix is a first turn.
            Some(match resume.filter(|_| first.ticket.ticket.first.is_some()) {
                Some(resume) => Record::LaterTurn(resume, hop),
                None => Record::Hop(hop),
            })
        }));
        self.record_text(job, back);
    }

    fn record_text(&self, job: &Job, back: u32) {
        if job.ticket.ticket.is_only_step || !job.signed_hops.is_empty() {
            return;
        }
        let (request, input) = (fingerprint(&job.ticket.ticket.request.0), job.input.clone());
        _ = self.records.send(Box::new(move || {
            let hash = |at| {
                let row = Tensor::join(std::slice::from_ref(&input), at..at + 1)?;
                Some(FxBuildHasher.hash_one(row.bytes()) as u32)
            };
            let rows = (0..input.rows()).map(hash).collect::<Option<_>>()?;
            Some(Record::Text { request, back, rows })
        }));
    }

    /// Call it when an attempt takes over rows.
    pub fn record_resume(&self, resume: Resume) {
        self.resumed.lock().insert(resume.request, resume);
    }

    /// Call it when an attempt is closed.
    pub fn record_end(&self, request: RequestId) {
        self.resumed.lock().remove(&request);
        self.record_later(request, [0, 0], now_us());
    }

    fn record_later(&self, request: RequestId, [rows, back]: [u32; 2], at_us: u64) {
        let request = fingerprint(&request.0);
        _ = self.records.send(Box::new(move || Some(Record::Step { request, rows, back, at_us })));
    }
}

/// Whether an attempt is known by its input up to a step of so many `rows`, which makes so many `in_all`. The truth has
/// a prompt's start at each power of two, and the whole of a short one. Only its last chunk is uneven.
fn gives_a_name(rows: u32, in_all: u32) -> bool {
    let is_known = match rows.is_multiple_of(CHUNK_ROWS_MIN) {
        true => in_all.is_power_of_two(),
        false => rows > 1,
    };
    is_known && in_all <= STEP_ROWS_MAX
}

fn first_step(job: &Job, computed: &Tensor, at_us: u64, signed_us: u64) -> Option<Box<TappedHop>> {
    let (ticket, input) = (&job.ticket.ticket, job.ticket.ticket.input?);
    Some(Box::new(TappedHop {
        at_us,
        signed_us,
        issued_ms: ticket.issued_ms,
        request: fingerprint(&ticket.request.0),
        input: fingerprint(&input.hash),
        gateway: ticket.gateway,
        route: ticket.route.iter().map(|waypoint| fingerprint(&waypoint.key.0) as u32).collect(),
        position: job.signed_hops.len().min(ticket.route.len() - 1) as u8,
        rows: ticket.rows,
        tokens: 0,
        later_us: (!ticket.is_only_step).then_some([at_us; 3]),
        longest_gap_us: 0,
        guessed: Guessed::default(),
        value_bytes: [input.element, job.input.element()].map(|element| element.size() as u8),
        is_exact: ticket.route.iter().all(|waypoint| waypoint.class == Class::Exact),
        content: Content::of(&job.input, computed),
        follows: None,
        turn: None,
        known_rows: ticket.position,
        added: None,
    }))
}

/// The hops in every tap of `dir`, in the order in which they came, and the rows that the first stage saw.
pub(super) fn read(dir: &Path) -> io::Result<(Vec<TappedHop>, Texts)> {
    let (mut hops, mut texts) = (Vec::new(), Texts::default());
    for entry in fs::read_dir(dir)? {
        let path = entry?.path();
        if path.extension().is_some_and(|extension| extension == EXTENSION) {
            hops.extend(read_one(&fs::read(path)?, &mut texts));
        }
    }
    hops.sort_unstable_by_key(|hop| hop.at_us);
    Ok((hops, texts))
}

fn read_one(mut bytes: &[u8], texts: &mut Texts) -> impl Iterator<Item = TappedHop> + use<> {
    let (mut hops, mut ended) = (FxHashMap::<_, TappedHop>::default(), FxHashSet::default());
    while let Ok((record, rest)) = postcard::take_from_bytes(bytes) {
        bytes = rest;
        match record {
            Record::Hop(hop) => _ = hops.insert(hop.request, *hop),
            Record::LaterTurn(Resume { earlier, rows, .. }, hop) => {
                let Some(earlier) = hops.get(&fingerprint(&earlier.0)) else { continue };
                let follows = Some(Follows::new(earlier, rows, hop.at_us));
                let taken = texts.get(&earlier.request).and_then(|it| it.get(..rows as usize));
                // A later stage's tap has no rows to add, and may be read after the first's.
                let taken = taken.filter(|_| hop.position == 0);
                texts.extend(taken.map(|it| (hop.request, it.to_vec())));
                hops.insert(hop.request, TappedHop { input: earlier.input, follows, ..*hop });
            }
            Record::Text { request, back, rows } => {
                let Some(hop) = hops.get(&request) else { continue };
                let text = texts.entry(request).or_insert_with(|| vec![0; hop.known_rows as usize]);
                text.truncate(text.len().saturating_sub(back as usize));
                text.extend(rows);
            }
            Record::Input { request, input } => {
                let hop = hops.get_mut(&request).filter(|it| it.is_in_short_chunks());
                hop.into_iter().for_each(|hop| hop.input = input);
            }
            // One that was parked ends again when its cache is freed.
            Record::Step { request, rows: 0, .. } if !ended.insert(request) => {}
            Record::Step { request, rows, back, at_us } => {
                let Some(hop) = hops.get_mut(&request) else { continue };
                // No drafts go with an answer's first step.
                let is_token = rows == 1 || rows > 0 && hop.tokens > 0;
                hop.tokens += u32::from(is_token);
                hop.rows += if is_token { 0 } else { rows };
                if let Some([_, last_us, _]) = hop.later_us.filter(|_| is_token && hop.tokens > 1) {
                    let gap_us = at_us.saturating_sub(last_us);
                    hop.longest_gap_us = hop.longest_gap_us.max(gap_us);
                    hop.guessed.add(rows - 1, back, gap_us);
                }
                let first = if rows == 0 { 2 } else { usize::from(hop.tokens > 1) };
                hop.later_us.iter_mut().for_each(|later_us| later_us[first..].fill(at_us));
            }
        }
    }
    hops.into_values()
}

fn now_us() -> u64 {
    (unix_s() * 1e6) as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The rows by which an attempt is known once it has taken these `steps`.
    fn named_rows(steps: &[u32]) -> u64 {
        let mut in_all = steps[0];
        let first = TappedHop { input: in_all.into(), rows: in_all, ..Default::default() };
        let mut records = vec![Record::Hop(first.into())];
        for &rows in &steps[1..] {
            in_all += rows;
            let name = Record::Input { request: 0, input: in_all.into() };
            records.extend(gives_a_name(rows, in_all).then_some(name));
            records.push(Record::Step { request: 0, rows, back: 0, at_us: 0 });
        }
        let bytes = Vec::from_iter(records.iter().flat_map(encode));
        read_one(&bytes, &mut Texts::default()).next().unwrap().input
    }

    #[test]
    fn a_later_turn_has_all_its_rows_in_whichever_order_the_taps_are_read() {
        let ids = [1, 2].map(|it| RequestId([it; 16]));
        let requests = ids.map(|it| fingerprint(&it.0));
        let tap = |position: u8| {
            let hop = |request| Box::new(TappedHop { request, position, ..Default::default() });
            let text =
                |request, rows| (position == 0).then_some(Record::Text { request, back: 0, rows });
            let resume = Resume { earlier: ids[0], request: ids[1], rows: 2, begun: 0 };
            let records = [
                Some(Record::Hop(hop(requests[0]))),
                text(requests[0], vec![1, 2, 3]),
                Some(Record::LaterTurn(resume, hop(requests[1]))),
                text(requests[1], vec![4, 5]),
            ];
            Vec::from_iter(records.iter().flatten().flat_map(encode))
        };
        for order in [[0, 1], [1, 0]] {
            let mut texts = Texts::default();
            assert_eq!(order.map(|it| read_one(&tap(it), &mut texts).count()), [2, 2]);
            assert_eq!(texts[&requests[1]], [1, 2, 4, 5]);
        }
    }

    #[test]
    fn a_short_prompt_in_chunks_is_known_by_all_its_rows_and_by_none_of_its_answer() {
        assert_eq!(named_rows(&[8, 5, 1, 1]), 13);
        assert_eq!(named_rows(&[8, 8, 8, 3, 1, 4]), 27);
        assert_eq!(named_rows(&[8, 8, 1, 3, 8]), 16);
        assert_eq!(named_rows(&[8, 8, 8]), 16);
        assert_eq!(named_rows(&[64, 64, 5]), 128);
    }
}
