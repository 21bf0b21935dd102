//! Which session has which pages of the KV cache, and which rows are computed next.
//!
//! Invariants:
//! - A page that several sessions have is full, and none of them writes to it.
//! - A session has no more pages than its rows fill, or than its running step reaches.
//! - A step has all its pages before its first row is computed, so a step that has begun ends.
//! - A step waits for pages only while another is being computed, so none waits for ever.
//! - A batch writes over no row that was there before it and that it reads, so it can be run again.
//! - Every batch takes the tokens that wait, and some rows of a prompt if one does.
//! - Steps with a deadline get pages and rows first, the earliest first. The others still get a few rows.

use std::{collections::VecDeque, ops::Range, time::Instant};

use hearthmesh_exact::{Chunk, DeviceError, PAGE_ROWS, Rows};
use rustc_hash::FxHashMap;

use crate::pages::Pages;

/// A step with no more rows left is a token with its guesses, for which somebody waits in mid-stream.
const TOKEN_ROWS: usize = 8;
/// The most rows of tokens in a batch.
const BATCH_TOKEN_ROWS: usize = 512;
/// The most rows of prompts in a batch: alone, and beside tokens, which they would hold up.
const BATCH_PROMPT_ROWS: usize = 256;
const MIXED_PROMPT_ROWS: usize = 64;
/// The most rows without a deadline beside rows with one. So few cost little once the weights are being read.
const YIELDING_ROWS: usize = 4;
/// A step that lacks at most one part in so many of the pages may overtake those that wait for more.
const OVERTAKING_PART: usize = 32;

/// The next rows of one session, which has one step at a time.
#[derive(Clone, Debug)]
pub struct Step {
    /// Names the session. A step at position 0 starts it.
    pub session: u64,
    /// That of the first row. Rows that the session has from there on are forgotten.
    pub position: usize,
    /// At least one row, of the stage's width.
    pub input: Rows,
    /// How the session holds its pages.
    pub keeping: Keeping,
    /// When its output is needed. That only sets the order, so a late step is computed all the same.
    pub deadline: Option<Instant>,
    /// Where it goes back over its own rows, in order: a row of the input but the first, and that row's position.
    pub rewinds: Vec<(usize, usize)>,
    /// Whether the device's guard, if it has one, covers it. Then it must have covered the earlier rows too.
    pub is_guarded: bool,
}

impl Step {
    /// A guarded one, with no deadline and no rewinds.
    pub fn new(session: u64, position: usize, input: Rows, keeping: Keeping) -> Self {
        Self {
            session,
            position,
            input,
            keeping,
            deadline: None,
            rewinds: Vec::new(),
            is_guarded: true,
        }
    }

    /// Those of some `rows` of the input, in runs of neighbouring positions: the first position, and the rows.
    fn runs(&self, rows: Range<usize>) -> impl Iterator<Item = (usize, Range<usize>)> {
        let starts = [(0, self.position)].into_iter().chain(self.rewinds.iter().copied());
        let ends = self.rewinds.iter().map(|it| it.0).chain([self.input.count()]);
        let runs = starts.zip(ends).map(move |((row, position), end)| {
            let own = row.max(rows.start)..end.min(rows.end);
            (position + own.start - row, own)
        });
        runs.filter(|(_, own)| !own.is_empty())
    }

    /// The rows that its session has after each of its runs.
    fn ends(&self) -> impl Iterator<Item = usize> {
        self.runs(0..self.input.count()).map(|(position, rows)| position + rows.len())
    }

    /// The most of those.
    fn reach(&self) -> usize {
        self.ends().max().expect("it has a row")
    }

    /// Whether it has rows of this `width`, and goes back only over its own.
    fn is_well_formed(&self, width: usize) -> bool {
        let rows = self.rewinds.iter().map(|it| it.0);
        let goes_back = |((_, position), end): (&(usize, usize), usize)| {
            (self.position..end).contains(position)
        };
        self.input.width == width
            && [0].into_iter().chain(rows).chain([self.input.count()]).is_sorted_by(|a, b| a < b)
            && self.rewinds.iter().zip(self.ends()).all(goes_back)
    }

    /// Sorts steps into the order in which they are served.
    fn rank(&self) -> (bool, Option<Instant>) {
        (self.deadline.is_none(), self.deadline)
    }

    /// The pages that its session fills at most.
    fn pages(&self) -> usize {
        self.reach().div_ceil(PAGE_ROWS)
    }
}

/// What happens when the KV cache is short of pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Keeping {
    /// The session keeps its pages until it is closed, and a step that finds too few is refused. For a
    /// volunteer, whose gateway has other routes.
    Firm,
    /// Its steps wait for pages, and between them it may lose its own, last of all if its latest step had a
    /// deadline. For whoever can send its rows again.
    Spare,
}

/// Why a step has no output.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StepError {
    /// It does not follow on from what the cache holds, or starts inside a page that its session shares.
    #[error("earlier rows of the session are missing")]
    MissingRows,
    /// There are too few pages for it. Its session is as it was.
    #[error("the KV cache is full")]
    Full,
    /// Its batch failed, or would. Its session is closed.
    #[error("{0}")]
    Device(String),
}

/// Names a step until its result is taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct StepId(u64);

/// One pass of the kernel.
pub struct Batch {
    parts: Vec<Part>,
    /// The rows of each of [`Self::chunks`], in turn.
    pub input: Rows,
}

struct Part {
    step: StepId,
    pages: Vec<u32>,
    position: usize,
    rows: usize,
    is_guarded: bool,
}

/// The sessions of one stage. One batch at most may be under way.
pub struct Scheduler {
    width: usize,
    positions_max: usize,
    pages: Pages,
    sessions: FxHashMap<u64, Session>,
    /// Steps that lack pages, the oldest first.
    waiting: VecDeque<(StepId, Step)>,
    /// Steps that have theirs, in the order in which they get rows computed.
    running: VecDeque<Running>,
    results: FxHashMap<StepId, Result<Rows, StepError>>,
    latest: StepId,
}

struct Session {
    pages: Vec<u32>,
    /// With those of a step that is running.
    rows: usize,
    keeping: Keeping,
    latest: StepId,
    had_deadline: bool,
    is_running: bool,
}

struct Running {
    id: StepId,
    step: Step,
    /// For the rows that are done.
    output: Rows,
}

impl Running {
    fn rows_left(&self) -> usize {
        self.step.input.count() - self.output.count()
    }
}

impl Batch {
    /// What the kernel is to be told of [`Self::input`].
    pub fn chunks(&self) -> Vec<Chunk<'_>> {
        let parts = self.parts.iter();
        parts.map(|it| Chunk { pages: &it.pages, position: it.position, rows: it.rows }).collect()
    }

    /// For each of those, whether it [is guarded](Step::is_guarded).
    pub fn are_guarded(&self) -> Vec<bool> {
        self.parts.iter().map(|it| it.is_guarded).collect()
    }
}

impl Scheduler {
    /// For rows of this `width`, and a cache of so many `pages`.
    pub fn new(width: usize, pages: usize) -> Self {
        Self {
            width,
            positions_max: usize::MAX,
            pages: Pages::new(pages),
            sessions: FxHashMap::default(),
            waiting: VecDeque::new(),
            running: VecDeque::new(),
            results: FxHashMap::default(),
            latest: StepId(0),
        }
    }

    /// The same, for a kernel that fails a whole batch if one session has more positions than this.
    pub fn with_positions_max(self, positions_max: usize) -> Self {
        Self { positions_max, ..self }
    }

    /// The pages that no session has.
    pub fn free_pages(&self) -> usize {
        self.pages.free()
    }

    /// The pages that the rows of `session` fill, unless it is unknown or has a step running.
    pub fn full_pages(&self, session: u64) -> Option<&[u32]> {
        let session = self.sessions.get(&session).filter(|it| !it.is_running)?;
        Some(&session.pages[..session.rows / PAGE_ROWS])
    }

    /// The highest position, up to `wanted`, at which the next step of `session` can start.
    pub fn resumes_at(&self, session: u64, wanted: usize) -> usize {
        let Some(session) = self.sessions.get(&session) else { return 0 };
        let position = wanted.min(session.rows);
        let page = session.pages.get(position / PAGE_ROWS);
        let is_shared = page.is_some_and(|page| self.pages.holders(*page) > 1);
        if is_shared { position - position % PAGE_ROWS } else { position }
    }

    /// Starts the session `new` with the first `rows` rows of `source`, as far as those are computed and fill
    /// whole pages, which the two then share. Gives the rows that it got.
    pub fn handle_fork(&mut self, source: u64, new: u64, rows: usize, keeping: Keeping) -> usize {
        assert_ne!(source, new, "a fork of a session onto itself");
        self.handle_close(new);
        let latest = self.next_id();
        let Some(session) = self.sessions.get_mut(&source) else { return 0 };
        // To be forked is to be used, so a popular prefix is kept.
        session.latest = latest;
        let running = self.running.iter().find(|it| it.step.session == source);
        let computed = running.map_or(session.rows, |Running { step, output, .. }| {
            step.position + if step.rewinds.is_empty() { output.count() } else { 0 }
        });
        let pages = session.pages[..rows.min(computed) / PAGE_ROWS].to_vec();
        self.pages.share(&pages);
        let (rows, had_deadline) = (pages.len() * PAGE_ROWS, session.had_deadline);
        let fork = Session { pages, rows, keeping, latest, had_deadline, is_running: false };
        self.sessions.insert(new, fork);
        rows
    }

    /// Whether a step that has no result yet has a deadline.
    pub fn has_deadline(&self) -> bool {
        let running = self.running.iter().map(|it| &it.step);
        self.waiting.iter().map(|it| &it.1).chain(running).any(|it| it.deadline.is_some())
    }

    /// Queues a step.
    pub fn handle_step(&mut self, step: Step) -> StepId {
        assert!(step.is_well_formed(self.width), "a misshapen step");
        let id = self.next_id();
        self.waiting.push_back((id, step));
        id
    }

    /// Frees a session's pages, and fails its step if it has one.
    pub fn handle_close(&mut self, session: u64) {
        self.end(session, StepError::MissingRows);
        if let Some(at) = self.waiting.iter().position(|(_, step)| step.session == session) {
            self.results
                .extend(self.waiting.remove(at).map(|(id, _)| (id, Err(StepError::MissingRows))));
        }
    }

    /// What to compute next. If there is nothing, every step has its result.
    pub fn poll_batch(&mut self) -> Option<Batch> {
        self.start_waiting();
        self.running.make_contiguous().sort_by_key(|it| it.step.rank());
        let has_deadline = self.running.front()?.step.deadline.is_some();
        let mut foremost =
            self.running.iter().filter(|it| it.step.deadline.is_some() == has_deadline);
        let has_tokens = foremost.any(|it| it.rows_left() <= TOKEN_ROWS);
        let mut yielding_room = YIELDING_ROWS;
        let mut token_room = BATCH_TOKEN_ROWS;
        let mut prompt_room = if has_tokens { MIXED_PROMPT_ROWS } else { BATCH_PROMPT_ROWS };
        let mut taken = Vec::new();
        for running @ Running { step, output, .. } in &self.running {
            let (done, left) = (output.count(), running.rows_left());
            let room = if has_deadline && step.deadline.is_none() {
                &mut yielding_room
            } else if left <= TOKEN_ROWS {
                &mut token_room
            } else {
                &mut prompt_room
            };
            let mut first = None;
            for (round, (position, rows)) in step.runs(done..done + left.min(*room)).enumerate() {
                if position < *first.get_or_insert(position) {
                    break;
                }
                *room -= rows.len();
                taken.push((round, running, position, rows));
            }
        }
        // So each round has a run of every session that has so many.
        taken.sort_by_key(|it| it.0);
        let mut batch = Batch { parts: Vec::new(), input: Rows::new(self.width) };
        for (_, Running { id, step, .. }, position, rows) in taken {
            let (pages, is_guarded) = (self.sessions[&step.session].pages.clone(), step.is_guarded);
            batch.parts.push(Part { step: *id, pages, position, rows: rows.len(), is_guarded });
            batch.input.append_some(&step.input, rows);
        }
        (!batch.parts.is_empty()).then_some(batch)
    }

    /// Takes what the kernel made of `batch`.
    pub fn handle_output(&mut self, batch: Batch, output: Result<Rows, DeviceError>) {
        let mut end = 0;
        for Part { step, rows, .. } in batch.parts {
            end += rows;
            // Its session may have been closed meanwhile.
            let Some(at) = self.running.iter().position(|it| it.id == step) else { continue };
            match &output {
                Ok(output) => {
                    self.running[at].output.append_some(output, end - rows..end);
                    self.advance(at);
                }
                Err(error) => {
                    self.end(self.running[at].step.session, StepError::Device(error.to_string()));
                }
            }
        }
    }

    /// The step's output, once it is whole.
    pub fn poll_result(&mut self, step: StepId) -> Option<Result<Rows, StepError>> {
        self.results.remove(&step)
    }

    fn next_id(&mut self) -> StepId {
        self.latest.0 += 1;
        self.latest
    }

    /// The running step `at` that place has got more output. If it has more to do, others come first.
    fn advance(&mut self, at: usize) {
        let running = self.running.remove(at).expect("it was just found");
        if running.rows_left() > 0 {
            return self.running.push_back(running);
        }
        let session = self.sessions.get_mut(&running.step.session).expect("its step has not ended");
        self.pages.release(session.pages.drain(session.rows.div_ceil(PAGE_ROWS)..));
        session.is_running = false;
        self.results.insert(running.id, Ok(running.output));
    }

    fn end(&mut self, session: u64, why: StepError) {
        self.pages.release(self.sessions.remove(&session).into_iter().flat_map(|it| it.pages));
        if let Some(at) = self.running.iter().position(|it| it.step.session == session) {
            self.results.extend(self.running.remove(at).map(|it| (it.id, Err(why))));
        }
    }

    fn start_waiting(&mut self) {
        self.waiting.make_contiguous().sort_by_key(|(_, step)| step.rank());
        for (id, step) in std::mem::take(&mut self.waiting) {
            if self.resumes_at(step.session, step.position) < step.position
                || self.sessions.get(&step.session).is_some_and(|it| it.is_running)
            {
                self.results.insert(id, Err(StepError::MissingRows));
                continue;
            }
            if step.reach() > self.positions_max {
                let why = format!("a session here has at most {} positions", self.positions_max);
                self.handle_close(step.session);
                self.results.insert(id, Err(StepError::Device(why)));
                continue;
            }
            let lacking = self.lacking(&step);
            let may_wait = step.keeping == Keeping::Spare && !self.running.is_empty();
            if (!may_wait || self.is_turn_of(&step, lacking)) && self.free_up(lacking, step.session)
            {
                self.start(id, step);
            } else if may_wait {
                self.waiting.push_back((id, step));
            } else {
                self.results.insert(id, Err(StepError::Full));
            }
        }
    }

    /// The free pages that `step` takes. Those that it rewinds over serve again, unless they are shared.
    fn lacking(&self, step: &Step) -> usize {
        let pages = self.sessions.get(&step.session).map_or(&[][..], |it| &it.pages);
        let (kept, rewound) = pages.split_at(step.position.div_ceil(PAGE_ROWS));
        let own = rewound.iter().filter(|page| self.pages.holders(**page) == 1).count();
        step.pages().saturating_sub(kept.len() + own)
    }

    /// Whether a spare `step` may take the pages that it is `lacking` while others run or wait.
    fn is_turn_of(&self, step: &Step, lacking: usize) -> bool {
        if lacking * OVERTAKING_PART <= self.pages.count() && step.input.count() <= TOKEN_ROWS {
            return true;
        }
        // Running steps cannot lose their pages, so half of the cache is left for those with a deadline.
        let unhurried = self.running.iter().filter(|it| it.step.deadline.is_none());
        let taken: usize = unhurried.map(|it| it.step.pages()).sum();
        let leaves_room =
            step.deadline.is_some() || taken == 0 || 2 * (taken + lacking) <= self.pages.count();
        leaves_room && (self.waiting.is_empty() || lacking * OVERTAKING_PART <= self.pages.count())
    }

    /// Whether so many `pages` are free, if need be once spare sessions other than `own` have lost theirs.
    /// Those that have rested longest go first, and none goes unless that makes enough room.
    fn free_up(&mut self, pages: usize, own: u64) -> bool {
        let mut free = self.pages.free();
        if free >= pages {
            return true;
        }
        let resting = self.sessions.iter().filter(|(number, it)| {
            it.keeping == Keeping::Spare && !it.is_running && **number != own
        });
        let mut resting = Vec::from_iter(resting);
        resting.sort_unstable_by_key(|(number, it)| (it.had_deadline, it.latest, **number));
        let (mut releases, mut losers) = (FxHashMap::<u32, u32>::default(), Vec::new());
        for (number, session) in resting {
            losers.push(*number);
            for page in &session.pages {
                let releases = releases.entry(*page).or_default();
                *releases += 1;
                free += usize::from(*releases == self.pages.holders(*page));
            }
            if free >= pages {
                losers.into_iter().for_each(|session| self.end(session, StepError::MissingRows));
                return true;
            }
        }
        false
    }

    /// Gives the session of `step` just the pages that it needs, which must be free.
    fn start(&mut self, id: StepId, step: Step) {
        let mut pages = self.sessions.remove(&step.session).map_or(Vec::new(), |it| it.pages);
        self.pages.release(pages.drain(step.position.div_ceil(PAGE_ROWS)..));
        pages.resize_with(step.pages(), || self.pages.take());
        let session = Session {
            pages,
            rows: step.ends().last().expect("it has a row"),
            keeping: step.keeping,
            latest: id,
            had_deadline: step.deadline.is_some(),
            is_running: true,
        };
        self.sessions.insert(step.session, session);
        self.running.push_back(Running { id, step, output: Rows::new(self.width) });
    }
}
