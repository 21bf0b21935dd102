//! What the class `exact` means for one stage: the integer arithmetic if the model was converted, and
//! otherwise the reference in `f32`. Whatever checks a hop in `exact` gets its bits here, and need not know which.

use std::{sync::Arc, time::Instant};

use hearthmesh_batching::{Transcript, to_rows};
use hearthmesh_exact::Rows;

use super::{Architecture, Cache, Exact, IntegerStage, Layers};
use crate::{Matrix, Rewinds, Tensor};

/// A stage that is ready to compute in `exact`. Cheap to clone.
#[derive(Clone)]
pub enum ExactStage {
    /// On the caller's thread.
    Floats(Arc<Layers>),
    /// On the process's device, in one batch with other callers' rows.
    Integers(Arc<IntegerStage>),
}

/// One session of an [`ExactStage`], with its KV cache.
pub struct ExactSession(Kept);

enum Kept {
    Floats(Arc<Layers>, Cache),
    Integers(Transcript),
}

impl ExactStage {
    /// What it computes.
    pub fn architecture(&self) -> &Architecture {
        match self {
            Self::Floats(layers) => layers.architecture(),
            Self::Integers(stage) => &stage.architecture,
        }
    }

    /// How many weights its matrices have.
    pub fn weights(&self) -> usize {
        match self {
            Self::Floats(layers) => layers.weights(),
            Self::Integers(stage) => stage.weights,
        }
    }

    /// A session with no rows yet.
    pub fn begin(&self) -> ExactSession {
        ExactSession(match self {
            Self::Floats(layers) => Kept::Floats(layers.clone(), Cache::default()),
            Self::Integers(stage) => Kept::Integers(Transcript::new(stage.engine.clone())),
        })
    }

    /// The output for a whole session. Blocks.
    pub fn reference(&self, x: &Matrix) -> Matrix {
        self.begin().forward(x)
    }
}

impl ExactSession {
    /// Another with its first `rows` rows. In integers the two share the pages that those fill.
    pub fn fork(&self, rows: usize) -> Self {
        Self(match &self.0 {
            Kept::Floats(layers, cache) => {
                let mut cache = cache.clone();
                cache.truncate(rows);
                Kept::Floats(layers.clone(), cache)
            }
            Kept::Integers(transcript) => Kept::Integers(transcript.fork(rows)),
        })
    }

    /// With a deadline, its further rows are computed ahead of those with a later one or with none.
    /// Floats have no queue, so it changes nothing for them.
    pub fn set_deadline(&mut self, deadline: Option<Instant>) {
        if let Kept::Integers(transcript) = &mut self.0 {
            transcript.set_deadline(deadline);
        }
    }

    /// As [`Transcript::drop_guard`]. Floats have none.
    pub fn drop_guard(&mut self) {
        if let Kept::Integers(transcript) = &mut self.0 {
            transcript.drop_guard();
        }
    }

    /// Forgets all but the first `rows` rows.
    pub fn truncate(&mut self, rows: usize) {
        match &mut self.0 {
            Kept::Floats(_, cache) => cache.truncate(rows),
            Kept::Integers(transcript) => transcript.truncate(rows),
        }
    }

    /// The output for the rows `x`, which follow its own and join them. Only the first may have rewinds. Blocks.
    pub fn forward(&mut self, x: &Matrix) -> Matrix {
        match &mut self.0 {
            Kept::Floats(layers, cache) => layers.forward(x, cache, &mut Exact),
            Kept::Integers(transcript) => {
                let rows = follow(transcript, &to_rows(x.width(), x.values()), &x.rewinds);
                let mut y = Matrix::new(rows.width, rows.decode()).expect("whole rows");
                y.rewinds = x.rewinds.clone();
                y
            }
        }
    }

    /// The same in the form that volunteers sign for. In integers no float is made.
    pub fn step(&mut self, x: &Tensor) -> Tensor {
        let mut y = match &mut self.0 {
            Kept::Floats(..) => self.forward(&x.unpack()).into(),
            Kept::Integers(transcript) => {
                Tensor::of_rows(follow(transcript, &x.to_rows(), &x.rewinds))
            }
        };
        y.rewinds = x.rewinds.clone();
        y
    }

    /// Puts the output of a [step](Self::step) in the place of each input. The sessions are of one stage, and in
    /// integers they share a batch.
    pub fn step_together<'a>(steps: impl Iterator<Item = (&'a mut Self, &'a mut Tensor)>) {
        let (mut batch, mut places) = (Vec::new(), Vec::new());
        for (session, x) in steps {
            match (session, x.rewinds.0.is_empty()) {
                (Self(Kept::Integers(transcript)), true) => {
                    batch.push((transcript, x.to_rows()));
                    places.push(x);
                }
                (session, _) => *x = session.step(x),
            }
        }
        for (x, y) in places.into_iter().zip(Transcript::forward_together(batch)) {
            *x = Tensor::of_rows(y.expect("the device computes the stage"));
        }
    }
}

/// The output for `input`, going back wherever `rewinds` say.
fn follow(transcript: &mut Transcript, input: &Rows, rewinds: &Rewinds) -> Rows {
    let runs = rewinds.runs(transcript.rows()..transcript.rows() + input.count());
    transcript.follow(&runs, input).expect("the device computes the stage")
}
