//! The sessions that an auditor has lately cleared, so that a conversation's next audit computes only new rows.
//!
//! For each whole page of a session's input it keeps a key, and for each stage the KV cache and the state of
//! the output's hash at the page's end.
//!
//! Invariants:
//! - It only ever clears hops. One that it does not clear is computed again from its first row.
//! - All that it holds is the reference's own, whatever volunteers did on the turns that it came of.
//! - Its results are only compared, so it has no guard against flipped bits: none can make two results match.
//! - Beyond a declared prefix a key stands for its user too, so no audit's time tells what another has sent.

use std::{collections::VecDeque, ops::Range, slice, sync::Arc};

use hearthmesh_exact::PAGE_ROWS;
use hearthmesh_model::{ExactStage, Model, Tensor, language::ExactSession};
use hearthmesh_protocol::{Digest, RunningDigest, digest_of, displaced::Again, message::AuditJob};
use parking_lot::Mutex;

/// It takes one part in so many of the auditor's spare memory at most, and of the engine's pages.
const MEMORY_PART: usize = 8;
const PAGES_PART: usize = 2;

/// Stands for a session's input up to the end of a page.
type PageKey = [u8; 32];

pub(super) struct Prefixes {
    /// The one that was used longest ago comes first.
    entries: Mutex<VecDeque<Arc<Entry>>>,
    rows_max: usize,
}

struct Entry {
    keys: Vec<PageKey>,
    /// All that its sessions hold.
    rows: usize,
    stages: Vec<StageState>,
    /// That of the last of those, if another auditor goes on from it.
    output: Option<Tensor>,
}

struct StageState {
    session: ExactSession,
    /// Of its output, at the end of each page.
    digests: Vec<RunningDigest>,
}

/// Every stage of a part has signed for the reference's output.
pub(super) struct Cleared {
    /// That of its last stage, unless no part follows.
    pub output: Option<Tensor>,
    pub cached_rows: usize,
}

/// Some stages of a session, and whose rows it may share.
struct Pass<'a> {
    stages: Range<usize>,
    is_last: bool,
    owner: Option<u64>,
    shared_rows: u32,
    input: &'a Tensor,
    /// The rows from this one on are computed, whatever the cache has.
    first_row: usize,
}

impl Prefixes {
    /// For an auditor of these `stages`. None unless they are in integers: other caches cannot share pages.
    pub(super) fn new(stages: &[ExactStage], spare_bytes: usize) -> Option<Self> {
        let (mut row_bytes, mut rows_max) = (0, usize::MAX);
        for stage in stages {
            let ExactStage::Integers(stage) = stage else { return None };
            row_bytes += stage.page_bytes / PAGE_ROWS + stage.architecture.width;
            rows_max = rows_max.min(stage.engine.cache_rows() / PAGES_PART);
        }
        let rows_max = rows_max.min((spare_bytes / MEMORY_PART).checked_div(row_bytes)?);
        Some(Self { entries: Mutex::default(), rows_max })
    }

    /// Computes the part of `job` from its `input`. None if some signed hash is not the reference's. Blocks.
    pub(super) fn clear(&self, model: &Model, job: &AuditJob, input: &Tensor) -> Option<Cleared> {
        let AuditJob { scope, part, trail, .. } = job;
        let pass = Pass {
            stages: part.stages.clone(),
            is_last: part.is_last,
            owner: scope.owner,
            shared_rows: scope.shared_rows,
            input,
            // The hashes come of the last row.
            first_row: input.rows() - 1,
        };
        let is_signed =
            |at: usize, it| trail.signed_hops.get(at).is_some_and(|hop| hop.output == it);
        Some(self.compute(model, &pass, is_signed)?.0)
    }

    /// For when it did not clear a hop that was right. The flipped bit may be in any entry that shares a page.
    pub(super) fn forget_all(&self) {
        self.entries.lock().clear();
    }

    /// The output that is asked for `again`. Blocks.
    pub(super) fn compute_again(&self, model: &Model, again: &Again) -> Option<Tensor> {
        let pass = Pass {
            stages: again.stages.clone(),
            is_last: again.stages.end == model.stages(),
            owner: Some(again.conversation),
            shared_rows: again.shared_rows,
            input: &again.input,
            first_row: again.first_row.min(again.input.rows().checked_sub(1)?),
        };
        let (cleared, new_rows) = self.compute(model, &pass, |_, _| true)?;
        cleared.output.or(Some(new_rows))
    }

    /// Gives the last stage's output for the rows that were not cached, too. None if the hash of some stage's output is
    /// not as it `should_be`.
    fn compute(
        &self,
        model: &Model,
        pass: &Pass,
        should_be: impl Fn(usize, Digest) -> bool,
    ) -> Option<(Cleared, Tensor)> {
        let (keys, input) = (page_keys(pass), pass.input);
        let usable = &keys[..keys.len().min(pass.first_row / PAGE_ROWS)];
        let found = self.find(usable, pass.stages.len());
        let cached_rows = found.as_ref().map_or(0, |(_, pages)| pages * PAGE_ROWS);

        let mut rest = Tensor::join(slice::from_ref(input), cached_rows..input.rows())?;
        let mut stages = Vec::new();
        for position in pass.stages.clone() {
            let mut state = match &found {
                Some((entry, pages)) => entry.stages[stages.len()].fork(*pages),
                None => {
                    StageState { session: model.exact(position).ok()?.begin(), digests: Vec::new() }
                }
            };
            state.session.drop_guard();
            rest.rewinds = input.rewinds.clone();
            rest = state.session.step(&rest);
            let (mut running, mut digest) =
                (state.digests.last().cloned().unwrap_or_default(), None);
            for start in (0..rest.rows()).step_by(PAGE_ROWS) {
                let page = start..rest.rows().min(start + PAGE_ROWS);
                digest = running.add(&Tensor::join(slice::from_ref(&rest), page)?);
                state.digests.push(running.clone());
            }
            should_be(position, digest?).then_some(())?;
            stages.push(state);
        }

        let earlier = found.map(|(entry, _)| entry);
        let output = (!pass.is_last).then(|| {
            let kept = earlier.as_ref().map_or(&[][..], |it| it.output.as_slice());
            let parts = Vec::from_iter(
                Tensor::join(kept, 0..cached_rows).into_iter().chain([rest.clone()]),
            );
            Tensor::join(&parts, 0..input.rows()).expect("such a part's entries keep their output")
        });
        self.insert(Entry { keys, rows: input.rows(), stages, output: output.clone() });
        Some((Cleared { output, cached_rows }, rest))
    }

    /// The entry of so many `stages` or more that has the most of these `keys`, and how many.
    fn find(&self, keys: &[PageKey], stages: usize) -> Option<(Arc<Entry>, usize)> {
        let entries = self.entries.lock();
        let deep_enough = entries.iter().filter(|it| it.stages.len() >= stages);
        let (entry, pages) =
            deep_enough.map(|it| (it, it.pages_in_common(keys))).max_by_key(|it| it.1)?;
        (pages > 0).then(|| (entry.clone(), pages))
    }

    fn insert(&self, new: Entry) {
        if new.keys.is_empty() || new.rows > self.rows_max {
            return;
        }
        let mut entries = self.entries.lock();
        entries.retain(|it| it.stages.len() > new.stages.len() || !new.keys.starts_with(&it.keys));
        entries.push_back(new.into());
        let mut rows: usize = entries.iter().map(|it| it.rows).sum();
        while let Some(oldest) = entries.pop_front_if(|_| rows > self.rows_max) {
            rows -= oldest.rows;
        }
    }
}

impl Entry {
    fn pages_in_common(&self, keys: &[PageKey]) -> usize {
        self.keys.iter().zip(keys).take_while(|(own, other)| own == other).count()
    }
}

impl StageState {
    fn fork(&self, pages: usize) -> Self {
        Self {
            session: self.session.fork(pages * PAGE_ROWS),
            digests: self.digests[..pages].to_vec(),
        }
    }
}

/// Those of the whole pages of `input` that no rewind has gone back over.
fn page_keys(Pass { stages, is_last, owner, shared_rows, input, .. }: &Pass) -> Vec<PageKey> {
    let pages = input.rewinds.unbroken(input.rows()) / PAGE_ROWS;
    let page_bytes = input.bytes().len() / input.rows() * PAGE_ROWS;
    // A part that hands its output on can use only entries that end with the same stage.
    let end = (!is_last).then_some(stages.end);
    let mut key = digest_of("hearthmesh prefix", &(stages.start, end));
    let next = |(page, bytes): (usize, &[u8])| {
        let is_shared = (page + 1) * PAGE_ROWS <= *shared_rows as usize;
        let owner = (!is_shared).then_some(owner);
        key = digest_of("hearthmesh prefix", &(key, owner, blake3::hash(bytes).as_bytes()));
        key
    };
    input.bytes().chunks(page_bytes).take(pages).enumerate().map(next).collect()
}
