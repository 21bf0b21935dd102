//! The kernels of the class `exact`: the reference itself.
//!
//! Invariant: every pass also computes a few rows whose answer is known. If those come out wrong, as on a
//! faulty processor, nothing of the pass is used. The weights have checksums of their own.

use std::{cell::OnceCell, sync::Arc};

use hearthmesh_model::{
    Matrix, Model,
    language::{Cache, Layers, Threads},
};
use rayon::{ThreadPool, ThreadPoolBuilder};

use crate::{
    BackendError,
    room::Workers,
    sessions::{Batch, Kernels},
};

/// With fewer, queries and keys would not matter.
const KNOWN_ROWS: usize = 2;

pub(crate) struct Exact {
    layers: Arc<Layers>,
    /// An input, and its output.
    known: [Matrix; 2],
    workers: Workers,
    /// Made when a step first wants several threads.
    pool: OnceCell<Option<ThreadPool>>,
}

impl Exact {
    /// For the `layers` of a language model's stage.
    pub fn new(model: &Model, layers: Arc<Layers>, workers: Workers) -> Self {
        let x = model.known_input().slice(0..KNOWN_ROWS);
        let known = [x.clone(), layers.reference(&x)];
        Self { layers, known, workers, pool: OnceCell::new() }
    }
}

impl Kernels for Exact {
    type Cache = Cache;

    fn room_for(cache: &Cache, rows: usize) -> usize {
        cache.room_for(rows)
    }

    fn compute(&mut self, x: &mut Vec<f32>, sessions: Batch<Cache>) -> Result<(), BackendError> {
        let ([input, output], layers, mut fresh) = (&self.known, &self.layers, Cache::default());
        let (length, mut batch) = (x.len(), Vec::new());
        for (positions, cache) in sessions.into_iter().chain([(0..KNOWN_ROWS, &mut fresh)]) {
            cache.truncate(positions.start);
            batch.push((positions.len(), cache));
        }
        x.extend(input.values());
        let threads = self.workers.for_rows(x.len() / input.width());
        let start = || ThreadPoolBuilder::new().num_threads(self.workers.most()).build().ok();
        let pass = |threads| layers.forward_together(x, batch, &mut Threads(threads));
        match (threads > 1).then(|| self.pool.get_or_init(start).as_ref()).flatten() {
            Some(pool) => pool.install(|| pass(threads)),
            None => pass(1),
        }
        if x.split_off(length) == output.values() {
            return Ok(());
        }
        Err(BackendError::Declined(
            "a known answer came out wrong; this machine's memory may be faulty",
        ))
    }
}

#[cfg(test)]
mod tests {
    use hearthmesh_audit::Calibrated;

    use super::*;

    #[test]
    fn a_pass_whose_known_rows_come_out_wrong_is_declined() {
        let model = Model::tiny(2);
        let layers = model.layers(0).unwrap().clone();
        let workers = Workers::new(&layers, &Default::default());
        let mut exact = Exact::new(&model, layers, workers);
        assert!(exact.compute(&mut Vec::new(), Vec::new()).is_ok());
        exact.known[1].values_mut()[0] += 1.0;
        let computed = exact.compute(&mut Vec::new(), Vec::new());
        assert!(matches!(computed, Err(BackendError::Declined(_))));
    }
}
