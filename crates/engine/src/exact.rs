//! The class `exact`: the reference itself, with KV caches and batches.
//!
//! Invariant: every pass also computes a few rows whose answer is known, with the same weights. If
//! those come out wrong, nothing of the pass is used. So a bit that flips in the weights, which
//! would spoil every later hop, costs some declined steps and no hit.

use std::collections::HashMap;

use hearthmesh_model::{
    Block, Element, Matrix, Model, Tensor,
    language::{Cache, Language, Layers, Threads},
};
use parking_lot::Mutex;
use rayon::{ThreadPool, ThreadPoolBuilder};

use crate::{
    Backend, BackendError, OpenError, Options, Step,
    guarded::finite,
    room::{PLANNED_ROWS, Room, Workers},
};

/// With fewer, queries and keys would not matter.
const KNOWN_ROWS: usize = 2;

/// One stage, and its sessions.
pub struct Exact {
    model: Model,
    position: usize,
    /// An input, and its output.
    known: [Matrix; 2],
    room: Room,
    workers: Workers,
    /// Made when a step first wants several threads.
    pool: std::sync::OnceLock<Option<ThreadPool>>,
    state: Mutex<State>,
}

struct State {
    layers: Layers,
    caches: HashMap<u64, Cache>,
}

impl Exact {
    /// It has room for `sessions` sessions at least, whatever the options allow.
    pub fn open(
        (model, language): (&Model, &Language),
        position: usize,
        options: &Options,
        sessions: u32,
    ) -> Result<Self, OpenError> {
        let stage = language.stage(position)?;
        let (layers, x) = (stage.layers().clone(), model.known_input().slice(0..KNOWN_ROWS));
        let shape = layers.architecture();
        let row = 2 * shape.kv_heads * shape.head_size * shape.layers.len();
        let mut room = match Room::new(shape, row * size_of::<f32>(), options) {
            Err(_) if sessions > 0 => Room { rows: 0, sessions: 0 },
            room => room?,
        };
        room.rows = room.rows.max(sessions as usize * PLANNED_ROWS);
        Ok(Self {
            model: model.clone(),
            position,
            known: [x.clone(), stage.reference(&x)],
            room,
            workers: Workers::new(&layers, options),
            pool: Default::default(),
            state: Mutex::new(State { layers, caches: HashMap::new() }),
        })
    }

    /// Takes out the cache that `step` follows on from. `held` counts the rows of all sessions.
    fn admit(
        &self,
        state: &mut State,
        step: &Step,
        held: &mut usize,
    ) -> Result<Cache, BackendError> {
        let (had, model) = (state.caches.get(&step.session), state.layers.architecture());
        let (had, end) = (had.map_or(0, Cache::rows), step.position + step.input.rows());
        if step.position > had {
            return Err(BackendError::MissingRows);
        }
        if end > model.context_length || step.input.width() != model.width {
            return Err(BackendError::Declined("it does not fit the model"));
        }
        if *held - had + end > self.room.rows {
            return Err(BackendError::Full);
        }
        *held = *held - had + end;
        let mut cache = state.caches.remove(&step.session).unwrap_or_default();
        cache.truncate(step.position);
        Ok(cache)
    }

    /// The output of each step, unless the known rows came out wrong.
    fn compute(&self, layers: &Layers, steps: Vec<(&Step, &mut Cache)>) -> Option<Vec<Tensor>> {
        let ([x, y], mut fresh) = (&self.known, Cache::default());
        let (mut values, mut sessions) = (x.values().to_vec(), vec![(KNOWN_ROWS, &mut fresh)]);
        for (step, cache) in steps {
            values.extend_from_slice(step.input.unpack().values());
            sessions.push((step.input.rows(), cache));
        }
        let lengths: Vec<_> = sessions.iter().map(|(rows, _)| rows * x.width()).collect();
        let threads = self.workers.for_rows(values.len() / x.width());
        let start = || ThreadPoolBuilder::new().num_threads(self.workers.most()).build().ok();
        let pass = |threads| layers.forward_together(&mut values, sessions, &mut Threads(threads));
        match (threads > 1).then(|| self.pool.get_or_init(start).as_ref()).flatten() {
            Some(pool) => pool.install(|| pass(threads)),
            None => pass(1),
        }
        let mut rest = values.as_slice();
        let mut outputs = lengths.into_iter().map(|length| {
            let own = rest.split_off(..length).expect("each has its rows");
            Matrix::new(x.width(), own.to_vec()).expect("whole rows")
        });
        let is_right = outputs.next().as_ref() == Some(y);
        is_right.then(|| outputs.map(|y| Tensor::round(&y, Element::F32)).collect())
    }

    /// Reads the stage's file again, with its hash.
    fn reread(&self, state: &mut State) {
        let language = self.model.language().expect("it was opened so");
        let file = language.file(&language.manifest().stages[self.position]);
        match file.and_then(|file| Layers::new(&file)) {
            Ok(layers) => state.layers = layers,
            Err(error) => tracing::error!("cannot reread the weights: {error}"),
        }
    }

    fn steps(&self, state: &mut State, steps: &[Step]) -> Vec<Result<Tensor, BackendError>> {
        let mut held = state.caches.values().map(Cache::rows).sum();
        let mut caches: Vec<_> = steps.iter().map(|it| self.admit(state, it, &mut held)).collect();
        let admitted = steps.iter().zip(&mut caches);
        let admitted = admitted.filter_map(|(step, cache)| Some((step, cache.as_mut().ok()?)));
        let Some(mut outputs) = self.compute(&state.layers, admitted.collect()).map(Vec::into_iter)
        else {
            self.reread(state);
            let why = "a known answer came out wrong; this machine's memory may be faulty";
            return vec![Err(BackendError::Declined(why)); steps.len()];
        };
        let finish = |(step, cache): (&Step, Result<Cache, BackendError>)| {
            let (cache, output) = (cache?, finite(outputs.next().expect("one for each step"))?);
            state.caches.insert(step.session, cache);
            Ok(output)
        };
        steps.iter().zip(caches).map(finish).collect()
    }
}

impl Backend for Exact {
    fn run_steps(&self, steps: &[Step]) -> Vec<Result<Tensor, BackendError>> {
        self.steps(&mut self.state.lock(), steps)
    }

    fn run(&self, input: &Tensor) -> Result<Tensor, BackendError> {
        // No caller's session is 0.
        let state = &mut *self.state.lock();
        let output = self.steps(state, &[Step { session: 0, position: 0, input: input.clone() }]);
        state.caches.remove(&0);
        output.into_iter().next().expect("one for each step")
    }

    fn close(&self, session: u64) {
        self.state.lock().caches.remove(&session);
    }

    fn sessions_max(&self) -> u32 {
        self.room.sessions as u32
    }
}
