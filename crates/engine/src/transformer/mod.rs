//! The built-in engine for a stage of a language model. ggml does the arithmetic.
//!
//! Invariants: the sessions' caches together never exceed the memory allowed. A session's cache
//! holds exactly its rows before `Session::rows`; one whose step failed in the device is dropped.

mod cache;
mod pass;
mod weights;

use std::{collections::HashMap, ops::Range};

use hearthmesh_ggml::{Device, Type};
use hearthmesh_model::{
    Class, Element, Matrix, Tensor,
    language::{Architecture, Language, Layers},
};
use parking_lot::Mutex;

use self::{
    cache::Cache,
    pass::{Part, Piece},
    weights::Layer,
};
use crate::{
    Backend, BackendError, OpenError, Options, Step,
    guarded::finite,
    room::{Room, Workers},
};

/// Attention's scratch memory grows with a piece's rows, and all other with a pass's.
const PIECE_ROWS_MAX: usize = 128;
const PASS_ROWS_MAX: usize = 256;

/// One stage, and its sessions.
pub struct Transformer {
    model: Architecture,
    output: Element,
    cache_type: Type,
    room: Room,
    workers: Workers,
    state: Mutex<State>,
}

struct State {
    parts: Vec<Part>,
    sessions: HashMap<u64, Session>,
}

#[derive(Default)]
struct Session {
    rows: usize,
    room: usize,
    /// One for each part.
    caches: Vec<Cache>,
}

impl Transformer {
    pub fn open(
        language: &Language,
        position: usize,
        class: Class,
        options: &Options,
    ) -> Result<Self, OpenError> {
        let file = language.file(&language.manifest().stages[position])?;
        // This checks every tensor's shape, of which ggml must be sure.
        let checked = Layers::new(&file)?;
        let model = checked.architecture().clone();
        let cache_type =
            if class == Class::Q8 { Type::F16 } else { weights::stored(class.element()) };
        let row = [2 * model.kv_heads * model.head_size, 1, model.layers.len()];
        let row_bytes = cache_type.bytes(row).ok_or(hearthmesh_ggml::Error::Malformed)?;
        let room = Room::new(&model, row_bytes, options)?;

        let gpu = if options.gpu_layers == Some(0) { None } else { Device::gpu()? };
        let layers = model.layers.len();
        let on_gpu =
            options.gpu_layers.unwrap_or(if gpu.is_some() { layers } else { 0 }).min(layers);
        gpu.iter()
            .for_each(|gpu| tracing::info!("{on_gpu} of {layers} layers run on {}", gpu.name()));
        let part = |device: Option<Device>, layers: Range<usize>| {
            let device = device.ok_or(OpenError::NoGpu)?;
            let layers = layers.map(|index| Layer::load(&device, &file, &model, index, class));
            let layers = layers.collect::<Result<_, _>>()?;
            Ok::<_, OpenError>(Part { device, layers, rough_gelu: class != Class::Fp32 })
        };
        let parts = [(gpu, 0..on_gpu), (Some(Device::cpu()?), on_gpu..layers)].into_iter();
        let parts = parts.filter(|(_, layers)| !layers.is_empty());
        let parts = parts.map(|(device, layers)| part(device, layers)).collect::<Result<_, _>>()?;
        Ok(Self {
            output: class.element(),
            cache_type,
            room,
            workers: Workers::new(&checked, options),
            state: Mutex::new(State { parts, sessions: HashMap::new() }),
            model,
        })
    }

    /// Makes the session ready for the step's rows.
    fn admit(&self, state: &mut State, step: &Step) -> Result<(), BackendError> {
        let State { parts, sessions } = state;
        let known = sessions.get(&step.session);
        if step.position > known.map_or(0, |session| session.rows) {
            return Err(BackendError::MissingRows);
        }
        let end = step.position + step.input.rows();
        if end > self.model.context_length || step.input.width() != self.model.width {
            return Err(BackendError::Declined("it does not fit the model"));
        }
        let (had, room) = (known.map_or(0, |session| session.room), Room::needed(end));
        if room > had {
            let taken: usize = sessions.values().map(|session| session.room).sum();
            let crowded = known.is_none() && sessions.len() >= self.room.sessions;
            if crowded || taken - had + room > self.room.rows {
                return Err(BackendError::Full);
            }
            let grown = parts.iter_mut().enumerate().map(|(index, part)| {
                let shape = [self.model.kv_heads * self.model.head_size, room, part.layers.len()];
                let old = known.map(|session| &session.caches[index]);
                Cache::new(&mut part.device, self.cache_type, shape, old)
            });
            let caches = grown.collect::<Result<_, _>>().map_err(|_| BackendError::Full)?;
            sessions.insert(step.session, Session { rows: 0, room, caches });
        }
        sessions.entry(step.session).and_modify(|session| session.rows = end);
        Ok(())
    }

    /// The output rows of admitted `steps`, one after another.
    fn compute(&self, state: &mut State, steps: &[&Step]) -> Result<Vec<f32>, BackendError> {
        let mut values = Vec::new();
        let mut passes = vec![(0, Vec::new())];
        for step in steps {
            // As in any engine of the class. Finer bits would let a neighbour line up the next rounding.
            values.extend_from_slice(
                Tensor::round(&step.input.unpack(), self.output).unpack().values(),
            );
            let end = step.position + step.input.rows();
            for start in (step.position..end).step_by(PIECE_ROWS_MAX) {
                let positions = start..end.min(start + PIECE_ROWS_MAX);
                if passes.last().is_some_and(|(rows, _)| rows + positions.len() > PASS_ROWS_MAX) {
                    passes.push((0, Vec::new()));
                }
                let (rows, pieces) = passes.last_mut().expect("there is one from the start");
                *rows += positions.len();
                pieces.push((&state.sessions[&step.session], positions));
            }
        }
        let mut rest = values.as_mut_slice();
        for (rows, pieces) in passes {
            let Some(x) = rest.split_off_mut(..rows * self.model.width).filter(|_| rows > 0) else {
                break;
            };
            let threads = self.workers.for_rows(rows);
            for (index, part) in state.parts.iter_mut().enumerate() {
                let pieces = pieces.iter().cloned();
                let pieces: Vec<_> = pieces
                    .map(|(session, positions)| Piece { cache: &session.caches[index], positions })
                    .collect();
                let y = part.run(&self.model, &pieces, x, threads);
                x.copy_from_slice(&y.map_err(|error| BackendError::Failed(error.to_string()))?);
            }
        }
        Ok(values)
    }

    fn steps(&self, state: &mut State, steps: &[Step]) -> Vec<Result<Tensor, BackendError>> {
        let admitted: Vec<_> =
            steps.iter().map(|step| self.admit(state, step).map(|()| step)).collect();
        let running: Vec<_> = admitted.iter().flatten().copied().collect();
        let computed = self.compute(state, &running);
        let mut rest = computed.as_deref();
        let mut finish = |step: &Step| {
            let output = rest.as_mut().map_err(|error| (*error).clone()).and_then(|rest| {
                let own = rest.split_off(..step.input.rows() * self.model.width);
                let own = Matrix::new(self.model.width, own.unwrap_or_default().to_vec());
                finite(Tensor::round(&own.expect("each step has its rows"), self.output))
            });
            output.inspect_err(|_| _ = state.sessions.remove(&step.session))
        };
        admitted.into_iter().map(|step| step.and_then(&mut finish)).collect()
    }
}

impl Backend for Transformer {
    fn run(&self, input: &Tensor) -> Result<Tensor, BackendError> {
        // No caller's session is 0.
        let state = &mut *self.state.lock();
        let step = Step { session: 0, position: 0, input: input.clone() };
        let output = self.steps(state, &[step]).remove(0);
        state.sessions.remove(&0);
        output
    }

    fn run_steps(&self, steps: &[Step]) -> Vec<Result<Tensor, BackendError>> {
        self.steps(&mut self.state.lock(), steps)
    }

    fn close(&self, session: u64) {
        self.state.lock().sessions.remove(&session);
    }

    fn sessions_max(&self) -> u32 {
        self.room.sessions as u32
    }
}
