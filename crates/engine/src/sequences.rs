//! Sessions on a server of the Open Inference Protocol, which calls them sequences.
//!
//! Invariant: every request says at which position its rows go, and the server forgets later ones.
//! So a request may be sent twice, and nothing is remembered here: a server that has lost rows
//! must say so, and the self-test sees that it does.

use std::{
    hash::{BuildHasher, RandomState},
    thread,
};

use hearthmesh_model::Tensor;
use serde_json::json;

use crate::{Backend, BackendError, Remote, Step, remote::AT_ONCE};

/// Whole numbers up to this survive any JSON reader.
const ID_MAX: u64 = 1 << 53;

/// A server that keeps a KV cache for each session.
pub struct Sequences {
    remote: Remote,
    width: usize,
    sessions_max: u32,
    /// The server may outlive this process, or serve others too, so ids are made anew.
    ids: RandomState,
}

impl Sequences {
    /// For rows of `width` values, on a server with room for `sessions_max` sessions.
    pub fn new(remote: Remote, width: usize, sessions_max: u32) -> Self {
        Self { remote, width, sessions_max, ids: RandomState::new() }
    }

    fn send(
        &self,
        session: u64,
        position: usize,
        x: &[f32],
        end: bool,
    ) -> Result<Tensor, BackendError> {
        let parameters = json!({
            "sequence_id": 1 + self.ids.hash_one(session) % ID_MAX,
            "sequence_start": position == 0 && !x.is_empty(),
            "sequence_end": end,
            "position": position,
        });
        let y = self.remote.infer(x, self.width, &parameters)?;
        let fits = y.rows() * self.width == x.len();
        fits.then_some(y).ok_or(BackendError::BadAnswer("`y` has another shape than `x`"))
    }

    fn one_by_one(&self, steps: &[Step]) -> Vec<Result<Tensor, BackendError>> {
        let send =
            |it: &Step| self.send(it.session, it.position, it.input.unpack().values(), false);
        steps.iter().map(send).collect()
    }
}

impl Backend for Sequences {
    fn run(&self, input: &Tensor) -> Result<Tensor, BackendError> {
        self.send(rand::random(), 0, input.unpack().values(), true)
    }

    fn run_steps(&self, steps: &[Step]) -> Vec<Result<Tensor, BackendError>> {
        let mut shares = steps.chunks(steps.len().div_ceil(AT_ONCE).max(1));
        let own = shares.next().unwrap_or_default();
        thread::scope(|scope| {
            let others: Vec<_> = shares.map(|it| scope.spawn(|| self.one_by_one(it))).collect();
            let mut outputs = self.one_by_one(own);
            outputs.extend(others.into_iter().flat_map(|it| it.join().expect("it does not panic")));
            outputs
        })
    }

    fn close(&self, session: u64) {
        // Position 0 asks for no rows to be there. A server that misses this expires the sequence.
        _ = self.send(session, 0, &[], true);
    }

    fn sessions_max(&self) -> u32 {
        self.sessions_max
    }
}
