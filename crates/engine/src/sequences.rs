//! Sessions on a server of the Open Inference Protocol, which calls them sequences.
//!
//! Invariant: every request says at which position its rows go, and the server forgets later ones.
//! So a request may be sent twice, and a server that has lost rows must say so.

use std::{collections::HashMap, thread};

use hearthmesh_model::Tensor;
use parking_lot::Mutex;
use serde_json::json;

use crate::{Backend, BackendError, Remote, Step, remote::AT_ONCE};

/// Whole numbers below this survive any JSON reader.
const ID_END: u64 = 1 << 53;

/// A server that keeps a KV cache for each session.
pub struct Sequences {
    remote: Remote,
    width: usize,
    sessions_max: u32,
    open: Mutex<HashMap<u64, Sequence>>,
}

#[derive(Clone, Copy)]
struct Sequence {
    /// Random, since the server may outlive this process, or serve others too.
    id: u64,
    /// How many the server has surely been given.
    rows: usize,
}

impl Sequence {
    fn new() -> Self {
        Self { id: rand::random_range(1..ID_END), rows: 0 }
    }
}

impl Sequences {
    /// For rows of `width` values, on a server with room for `sessions_max` sessions.
    pub fn new(remote: Remote, width: usize, sessions_max: u32) -> Self {
        Self { remote, width, sessions_max, open: Mutex::default() }
    }

    fn send(&self, id: u64, position: usize, x: &[f32], end: bool) -> Result<Tensor, BackendError> {
        let start = position == 0 && !x.is_empty();
        let parameters = json!({
            "sequence_id": id, "sequence_start": start, "sequence_end": end, "position": position,
        });
        let y = self.remote.infer(x, self.width, &parameters)?;
        let fits = y.rows() * self.width == x.len();
        fits.then_some(y).ok_or(BackendError::BadAnswer("`y` has another shape than `x`"))
    }

    fn step(&self, step: &Step) -> Result<Tensor, BackendError> {
        let id = self.begin(step)?;
        let y = self.send(id, step.position, step.input.unpack().values(), false)?;
        let rows = step.position + y.rows();
        self.open.lock().entry(step.session).and_modify(|sequence| sequence.rows = rows);
        Ok(y)
    }

    fn begin(&self, step: &Step) -> Result<u64, BackendError> {
        let mut open = self.open.lock();
        let rows = open.get(&step.session).map(|sequence| sequence.rows);
        if step.position > rows.unwrap_or(0) {
            return Err(BackendError::MissingRows);
        }
        if rows.is_none() && open.len() >= self.sessions_max as usize {
            return Err(BackendError::Full);
        }
        let sequence = open.entry(step.session).or_insert_with(Sequence::new);
        sequence.rows = step.position;
        Ok(sequence.id)
    }
}

impl Backend for Sequences {
    fn run(&self, input: &Tensor) -> Result<Tensor, BackendError> {
        self.send(Sequence::new().id, 0, input.unpack().values(), true)
    }

    fn run_steps(&self, steps: &[Step]) -> Vec<Result<Tensor, BackendError>> {
        if let [step] = steps {
            return vec![self.step(step)];
        }
        thread::scope(|scope| {
            let shares = steps.chunks(steps.len().div_ceil(AT_ONCE).max(1));
            let run = |share: &[Step]| share.iter().map(|step| self.step(step)).collect::<Vec<_>>();
            let running: Vec<_> = shares.map(|share| scope.spawn(move || run(share))).collect();
            running.into_iter().flat_map(|it| it.join().expect("steps do not panic")).collect()
        })
    }

    fn close(&self, session: u64) {
        let Some(Sequence { id, rows }) = self.open.lock().remove(&session) else { return };
        // Servers need not answer this with a `y`, and expire sequences whose end they miss.
        _ = self.send(id, rows, &[], true);
    }

    fn sessions_max(&self) -> u32 {
        self.sessions_max
    }
}
