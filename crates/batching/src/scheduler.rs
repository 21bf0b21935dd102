//! Which session has which pages of the KV cache, and which rows are computed next.
//!
//! Invariants:
//! - A page belongs to one session at most, and a session has no more pages than its rows fill.
//! - A step has all its pages before its first row is computed, so a step that has begun ends.
//! - A step waits for pages only while another is being computed, so none waits for ever.
//! - Every batch takes the tokens that wait, and some rows of a prompt if one does.

use std::collections::{BTreeSet, HashMap, VecDeque};

use hearthmesh_exact::{Chunk, DeviceError, PAGE_ROWS, Rows};

/// A step with no more rows left is a token with its guesses, for which somebody waits in mid-stream.
const TOKEN_ROWS: usize = 8;
/// The most rows of tokens in a batch.
const BATCH_TOKEN_ROWS: usize = 512;
/// The most rows of prompts in a batch: alone, and beside tokens, which they would hold up.
const BATCH_PROMPT_ROWS: usize = 256;
const MIXED_PROMPT_ROWS: usize = 64;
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
}

/// What happens when the KV cache is short of pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Keeping {
    /// The session keeps its pages until it is closed, and a step that finds too few is refused. For a
    /// volunteer, whose gateway has other routes.
    Firm,
    /// Its steps wait for pages, and between them it may lose its own. For whoever can send its rows again.
    Spare,
}

/// Why a step has no output.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StepError {
    /// It does not follow on from what the cache holds.
    #[error("earlier rows of the session are missing")]
    MissingRows,
    /// There are too few pages for it. Its session is as it was.
    #[error("the KV cache is full")]
    Full,
    /// Its batch failed. Its session is closed.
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
}

/// The sessions of one stage. One batch at most may be under way.
pub struct Scheduler {
    width: usize,
    pages: usize,
    /// The lowest go first, so that a device need never touch the memory of the rest.
    free: BTreeSet<u32>,
    sessions: HashMap<u64, Session>,
    /// Steps that lack pages, the oldest first.
    waiting: VecDeque<(StepId, Step)>,
    /// Steps that have theirs, in the order in which they get rows computed.
    running: VecDeque<Running>,
    results: HashMap<StepId, Result<Rows, StepError>>,
    next: StepId,
}

struct Session {
    pages: Vec<u32>,
    /// With those of a step that is running.
    rows: usize,
    keeping: Keeping,
    latest: StepId,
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
}

impl Scheduler {
    /// For rows of this `width`, and a cache of so many `pages`.
    pub fn new(width: usize, pages: usize) -> Self {
        Self {
            width,
            pages,
            free: (0..pages as u32).collect(),
            sessions: HashMap::new(),
            waiting: VecDeque::new(),
            running: VecDeque::new(),
            results: HashMap::new(),
            next: StepId(0),
        }
    }

    /// The pages that no session has.
    pub fn free_pages(&self) -> usize {
        self.free.len()
    }

    /// Queues a step.
    pub fn handle_step(&mut self, step: Step) -> StepId {
        assert!(step.input.width == self.width && step.input.count() > 0, "a misshapen step");
        let id = self.next;
        self.next.0 += 1;
        self.waiting.push_back((id, step));
        id
    }

    /// Frees a session's pages, and fails its step if one is running.
    pub fn handle_close(&mut self, session: u64) {
        self.end(session, StepError::MissingRows);
    }

    /// What to compute next. If there is nothing, every step has its result.
    pub fn poll_batch(&mut self) -> Option<Batch> {
        self.start_waiting();
        let has_tokens = self.running.iter().any(|it| it.rows_left() <= TOKEN_ROWS);
        let mut token_room = BATCH_TOKEN_ROWS;
        let mut prompt_room = if has_tokens { MIXED_PROMPT_ROWS } else { BATCH_PROMPT_ROWS };
        let mut batch = Batch { parts: Vec::new(), input: Rows::new(self.width) };
        for running @ Running { id, step, output } in &self.running {
            let (done, left) = (output.count(), running.rows_left());
            let room = if left <= TOKEN_ROWS { &mut token_room } else { &mut prompt_room };
            let rows = left.min(*room);
            if rows > 0 {
                *room -= rows;
                batch.input.append(&step.input.slice(done..done + rows));
                let pages = self.sessions[&step.session].pages.clone();
                batch.parts.push(Part { step: *id, pages, position: step.position + done, rows });
            }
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
                Ok(output) => self.advance(at, &output.slice(end - rows..end)),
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

    /// Adds to the output of the running step `at` that place. If it has more to do, others come first.
    fn advance(&mut self, at: usize, output: &Rows) {
        let mut running = self.running.remove(at).expect("it was just found");
        running.output.append(output);
        if running.rows_left() > 0 {
            return self.running.push_back(running);
        }
        self.sessions.entry(running.step.session).and_modify(|it| it.is_running = false);
        self.results.insert(running.id, Ok(running.output));
    }

    fn end(&mut self, session: u64, why: StepError) {
        self.free.extend(self.sessions.remove(&session).into_iter().flat_map(|it| it.pages));
        if let Some(at) = self.running.iter().position(|it| it.step.session == session) {
            self.results.extend(self.running.remove(at).map(|it| (it.id, Err(why))));
        }
    }

    fn start_waiting(&mut self) {
        for (id, step) in std::mem::take(&mut self.waiting) {
            let session = self.sessions.get(&step.session);
            if step.position > session.map_or(0, |it| it.rows)
                || session.is_some_and(|it| it.is_running)
            {
                self.results.insert(id, Err(StepError::MissingRows));
                continue;
            }
            let lacking = pages_of(&step).saturating_sub(session.map_or(0, |it| it.pages.len()));
            let may_wait = step.keeping == Keeping::Spare && !self.running.is_empty();
            let is_its_turn = self.waiting.is_empty() || lacking * OVERTAKING_PART <= self.pages;
            if (is_its_turn || !may_wait) && self.free_up(lacking, step.session) {
                self.start(id, step);
            } else if may_wait {
                self.waiting.push_back((id, step));
            } else {
                self.results.insert(id, Err(StepError::Full));
            }
        }
    }

    /// Whether so many `pages` are free, if need be once spare sessions other than `own` have lost theirs.
    /// Those that have rested longest go first, and none goes in vain.
    fn free_up(&mut self, pages: usize, own: u64) -> bool {
        if self.free.len() >= pages {
            return true;
        }
        let resting = self.sessions.iter().filter(|(number, it)| {
            it.keeping == Keeping::Spare && !it.is_running && **number != own
        });
        let mut resting: Vec<_> =
            resting.map(|(number, it)| (it.latest, *number, it.pages.len())).collect();
        if self.free.len() + resting.iter().map(|(.., pages)| pages).sum::<usize>() < pages {
            return false;
        }
        resting.sort_unstable();
        for (_, session, _) in resting {
            if self.free.len() < pages {
                self.handle_close(session);
            }
        }
        true
    }

    /// Gives the session of `step` just the pages that it needs, which must be free.
    fn start(&mut self, id: StepId, step: Step) {
        let mut pages = self.sessions.remove(&step.session).map_or(Vec::new(), |it| it.pages);
        let needed = pages_of(&step);
        self.free.extend(pages.drain(needed.min(pages.len())..));
        pages.resize_with(needed, || self.free.pop_first().expect("they were freed"));
        let rows = step.position + step.input.count();
        let session = Session { pages, rows, keeping: step.keeping, latest: id, is_running: true };
        self.sessions.insert(step.session, session);
        self.running.push_back(Running { id, step, output: Rows::new(self.width) });
    }
}

/// The pages that its session fills once it is done.
fn pages_of(step: &Step) -> usize {
    (step.position + step.input.count()).div_ceil(PAGE_ROWS)
}
