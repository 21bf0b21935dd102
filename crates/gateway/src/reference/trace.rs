//! What a displaced answer came of, so that a check can compute it again.

use hearthmesh_model::Tensor;

/// Some last rows of an output, in few bytes.
#[derive(Clone, Debug, Default)]
pub struct LastRows {
    count: usize,
    hash: Box<blake3::Hasher>,
}

impl LastRows {
    /// Adds all rows of `output`.
    pub fn add(&mut self, output: &Tensor) {
        self.count += output.rows();
        self.hash.update(output.bytes());
    }

    /// Whether `output` ends with these very rows.
    pub fn are_in(&self, output: &Tensor) -> bool {
        let (mut other, all) = (Self::default(), output.rows());
        let last = Tensor::join(std::slice::from_ref(output), all.saturating_sub(self.count)..all);
        last.iter().for_each(|it| other.add(it));
        other.hash.finalize() == self.hash.finalize()
    }

    pub fn count(&self) -> usize {
        self.count
    }
}

/// One session of a language model.
#[derive(Debug, Default)]
pub struct Trace {
    /// All that the reference was given, with those of earlier turns.
    pub tokens: Vec<u32>,
    /// The rows from which tokens were picked, or a prompt scored.
    pub output: LastRows,
    /// The same for every turn on the same caches.
    pub conversation: u64,
}
