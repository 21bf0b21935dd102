//! The inputs of declared prefixes, while they arrive. A whole one is larger than any message may be. No I/O.

use std::collections::VecDeque;

use hearthmesh_model::Tensor;
use hearthmesh_protocol::PrefixHop;
use parking_lot::Mutex;

/// One more takes the place of the one that has waited longest for its next rows.
const UNFINISHED_MAX: usize = 16;

/// A gateway, and the prefix that it gives.
type Lesson = (u16, PrefixHop);

#[derive(Default)]
pub struct Lessons {
    /// Held while a prefix is computed.
    pub turn: tokio::sync::Mutex<()>,
    unfinished: Mutex<VecDeque<(Lesson, Vec<Tensor>)>>,
}

impl Lessons {
    /// Adds the `rows` from this `position` on. False unless they are the next ones.
    pub fn add(&self, lesson: Lesson, position: u32, rows: Tensor) -> bool {
        let mut all = self.unfinished.lock();
        let earlier = all.iter().position(|(it, _)| *it == lesson).and_then(|at| all.remove(at));
        let mut parts = earlier.filter(|_| position > 0).map_or(Vec::new(), |(_, parts)| parts);
        let is_next = parts.iter().map(Tensor::rows).sum::<usize>() == position as usize;
        if is_next {
            parts.push(rows);
            all.push_front((lesson, parts));
            all.truncate(UNFINISHED_MAX);
        }
        is_next
    }

    /// The input of a `lesson`, once all of it has come.
    pub fn take_whole(&self, lesson: Lesson) -> Option<Tensor> {
        let mut all = self.unfinished.lock();
        let at = all.iter().position(|(it, _)| *it == lesson)?;
        let ((_, hop), parts) = &all[at];
        let rows = hop.rows as usize;
        (parts.iter().map(Tensor::rows).sum::<usize>() >= rows).then_some(())?;
        Tensor::join(&all.remove(at)?.1, 0..rows)
    }
}
