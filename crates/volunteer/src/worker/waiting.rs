//! Which of the sessions' steps that wait a volunteer hands to its backends next. No I/O.
//!
//! The engine for integers schedules for itself, so it gets every session's next step. Any other backend
//! finishes all that it is given, so it gets tokens and one chunk of a prompt in turn.
//!
//! Invariants:
//! - A session's steps are handed over in order, and each only once the one before has ended.
//! - A stream waits for one whole chunk at most, and no number of streams keeps a prompt waiting.

use std::collections::{HashSet, VecDeque};

/// How a step bears on the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// One token's row and its guesses, for which a user is waiting in mid-stream.
    Token,
    /// A chunk of a prompt, which its backend computes a slice at a time beside the tokens.
    SlicedChunk,
    /// A chunk that holds up all else while it is computed.
    WholeChunk,
}

struct Entry<T> {
    session: u64,
    kind: Kind,
    step: T,
}

/// Steps that no backend has yet, oldest first.
pub struct Waiting<T> {
    entries: VecDeque<Entry<T>>,
    gave_whole_chunk_last: bool,
}

impl<T> Default for Waiting<T> {
    fn default() -> Self {
        Self { entries: VecDeque::new(), gave_whole_chunk_last: true }
    }
}

impl<T> Waiting<T> {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn push(&mut self, session: u64, kind: Kind, step: T) {
        self.entries.push_back(Entry { session, kind, step });
    }

    pub fn retain(&mut self, is_wanted: impl Fn(&T) -> bool) {
        self.entries.retain(|it| is_wanted(&it.step));
    }

    /// Takes out what to hand over now: no more than `tokens_max` tokens, and nothing of the `busy` sessions.
    pub fn pop_next(&mut self, tokens_max: usize, busy: HashSet<u64>) -> Vec<T> {
        let mut seen = busy.clone();
        let is_ready = |it: &Entry<T>| seen.insert(it.session) && it.kind == Kind::WholeChunk;
        let whole_chunk = self.entries.iter().position(is_ready);
        let mut steps = Vec::new();
        if std::mem::take(&mut self.gave_whole_chunk_last) || whole_chunk.is_none() {
            steps = self.pop_light(tokens_max, busy);
        }
        if steps.is_empty()
            && let Some(chunk) = whole_chunk.and_then(|at| self.entries.remove(at))
        {
            // Prompts take turns too, or a short one would wait for every chunk of a long one.
            self.entries.make_contiguous().sort_by_key(|it| it.session == chunk.session);
            self.gave_whole_chunk_last = true;
            steps.push(chunk.step);
        }
        steps
    }

    /// Takes out tokens and sliced chunks that are the next steps of sessions which were not `seen`.
    fn pop_light(&mut self, tokens_max: usize, mut seen: HashSet<u64>) -> Vec<T> {
        // In even parts, or the last would be a few that pay for a whole pass.
        let tokens = self.entries.iter().filter(|it| it.kind == Kind::Token).count();
        let mut places = 0..tokens.div_ceil(tokens.div_ceil(tokens_max).max(1));
        let mut has_room = |kind| match kind {
            Kind::Token => places.next().is_some(),
            Kind::SlicedChunk => true,
            Kind::WholeChunk => false,
        };
        let (taken, rest): (VecDeque<_>, _) =
            self.entries.drain(..).partition(|it| seen.insert(it.session) && has_room(it.kind));
        self.entries = rest;
        taken.into_iter().map(|it| it.step).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::{Kind::*, *};

    /// Steps are named by their places in `steps`.
    fn waiting(steps: &[(u64, Kind)]) -> Waiting<usize> {
        let mut waiting = Waiting::default();
        steps
            .iter()
            .enumerate()
            .for_each(|(at, (session, kind))| waiting.push(*session, *kind, at));
        waiting
    }

    #[test]
    fn tokens_and_sliced_chunks_go_together_and_none_overtakes_its_own_session() {
        let mut waiting =
            waiting(&[(1, SlicedChunk), (1, Token), (2, Token), (3, SlicedChunk), (4, Token)]);
        assert_eq!(waiting.pop_next(1, [].into()), [0, 2, 3]);
        assert_eq!(waiting.pop_next(8, [1].into()), [4]);
        assert_eq!(waiting.pop_next(8, [].into()), [1]);
    }

    #[test]
    fn too_many_tokens_for_one_batch_are_shared_out_evenly() {
        let mut waiting = waiting(&Vec::from_iter((0..50).map(|it| (it, Token))));
        assert_eq!([(); 2].map(|()| waiting.pop_next(48, [].into()).len()), [25, 25]);
    }

    #[test]
    fn tokens_and_whole_chunks_take_turns_and_so_do_prompts() {
        let mut waiting =
            waiting(&[(1, WholeChunk), (1, WholeChunk), (2, WholeChunk), (3, Token), (4, Token)]);
        assert_eq!([(); 5].map(|()| waiting.pop_next(1, [].into())), [[3], [0], [4], [2], [1]]);
    }
}
