//! Which displaced steps an auditor computes next, one stage at a time.
//!
//! All stages share one device. If each filled its own batches, a token would take as long as the prompts beside it,
//! and one user's displaced answers would raise everybody's floor.
//!
//! Invariant: each batch has the step that is due soonest, and little else.

/// Its company may always take so many seconds, or a small model's batches would cost more to begin than to compute.
const COMPANY_S: f64 = 0.002;

/// The steps that one auditor has.
pub struct Deadlines<T> {
    /// The most urgent first.
    waiting: Vec<Waiting<T>>,
}

/// A step between two of its stages.
pub struct Waiting<T> {
    /// When its output is needed.
    pub due_s: f64,
    /// The seconds that it adds to a batch, at all stages together.
    pub work: f64,
    /// The next that it has to pass.
    pub stage: usize,
    /// Whatever its owner needs.
    pub step: T,
}

impl<T> Default for Deadlines<T> {
    fn default() -> Self {
        Self { waiting: Vec::new() }
    }
}

impl<T> Deadlines<T> {
    /// A step has come, or has passed a stage.
    pub fn push(&mut self, step: Waiting<T>) {
        self.waiting.insert(self.waiting.partition_point(|it| it.due_s <= step.due_s), step);
    }

    /// Takes the next batch, whose steps are all at one stage. So much work is `free` in it, since it reads the
    /// weights in any case.
    pub fn poll_batch(&mut self, free: f64) -> Vec<Waiting<T>> {
        let Some(first) = self.waiting.first() else { return Vec::new() };
        let (stage, mut room) = (first.stage, first.work + free.max(COMPANY_S));
        let joins = |it: &mut Waiting<T>| {
            let fits = it.stage == stage && it.work <= room;
            room -= if fits { it.work } else { 0.0 };
            fits
        };
        self.waiting.extract_if(.., joins).collect()
    }
}
