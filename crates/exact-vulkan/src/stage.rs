//! A stage on the GPU. Rows are decoded and encoded by the definition's own code, on the processor.

use std::sync::Arc;

use bytemuck::cast_slice;
use hearthmesh_exact::{Chunk, DeviceError, Layer, Round, Rows, Shape, Stage, StageKernel};

use crate::{
    attention::{Attention, AttentionBatch},
    checks::Checks,
    commands::{Dispatch, Recorder},
    exchange::Exchange,
    gpu::Gpu,
    kernels::Kernel,
    loader::Loader,
    memory::{ABSENT, Address, Buffer},
    projection::{GpuProjection, InputRoom, Source, Target},
    routing::{GpuRouter, Routing},
};

/// The most rows in one submission. That bounds the room for their floats, and the time for which the GPU
/// is held: a system resets one that is busy for seconds. A longer batch is cut, which changes no bit.
const ROWS_MAX: usize = 512;
/// The most positions that those attend to, together.
const ATTENDED_MAX: usize = 1 << 22;

pub struct VulkanStage {
    layers: Layers,
    routing: Routing,
    exchange: Exchange,
    checks: Checks,
    _buffers: Vec<Buffer>,
}

/// All that stays on the GPU.
struct Layers {
    shape: Shape,
    weights: Vec<LayerWeights>,
    attention: Attention,
    room: InputRoom,
    /// Holds each step's result, until the next has rounded it.
    projected: Address,
}

struct LayerWeights {
    query_key_value: GpuProjection,
    attention_output: Branch,
    router: Option<GpuRouter>,
    feed_forwards: Vec<FeedForward>,
}

struct FeedForward {
    gate_up: GpuProjection,
    down: Branch,
}

/// A projection whose result is added to the rows, after a norm if there are gains.
struct Branch {
    projection: GpuProjection,
    gains: Address,
}

impl VulkanStage {
    pub fn load(gpu: &Arc<Gpu>, stage: &Stage, pages: usize) -> Result<Self, DeviceError> {
        let (mut loader, shape) = (Loader::new(gpu)?, &stage.shape);
        let columns = shape.width.max(shape.hidden).max(shape.query_width());
        let results =
            shape.width.max(2 * shape.hidden).max(shape.query_width() + 2 * shape.kv_width());
        let weights = stage.layers.iter().map(|layer| LayerWeights::load(&mut loader, layer));
        let weights = weights.collect::<Result<_, _>>()?;
        let attention = Attention::load(&mut loader, stage, pages, ROWS_MAX)?;
        let checks = Checks::new(&mut loader, ROWS_MAX)?;
        let layers = Layers {
            shape: shape.clone(),
            weights,
            attention,
            room: InputRoom::new(&mut loader, &checks, ROWS_MAX, columns)?,
            projected: loader.reserve::<f32>(ROWS_MAX * results)?,
        };
        // A usual batch has at most two rotations, a place for each row, and each page once.
        let row_bytes = (shape.width + 2 * shape.head_size + 2) * size_of::<f32>();
        let exchange = Exchange::new(gpu, ROWS_MAX * row_bytes + pages * size_of::<Address>())?;
        let routing = Routing::new(&mut loader, stage, ROWS_MAX)?;
        Ok(Self { layers, routing, exchange, checks, _buffers: loader.into_buffers() })
    }
}

impl StageKernel for VulkanStage {
    fn run(&mut self, chunks: &[Chunk<'_>], input: &Rows) -> Result<Rows, DeviceError> {
        let (layers, width) = (&self.layers, self.layers.shape.width);
        let all = layers.attention.places(chunks);
        assert_eq!((input.width, input.count()), (width, all.rows.len()), "rows of other chunks");
        let mut output = Rows::new(width);
        let (decoded, all_rounds) = (input.decode(), Round::all_of(chunks));
        while let rest @ [_, ..] = &all.rows[output.count()..] {
            let own = &rest[..rows_at_once(rest)];
            let values = &decoded[output.count() * width..][..own.len() * width];
            let attended: usize = own.iter().map(attended).sum();
            let layers_at_once = (ROWS_MAX / own.len()).min(ATTENDED_MAX / attended).max(1);
            let own_row = |row: usize| row.saturating_sub(output.count()).min(own.len());
            let rounds = all_rounds.iter().map(|it| own_row(it.rows.start)..own_row(it.rows.end));
            let rounds = &Vec::from_iter(rounds.filter(|it| !it.is_empty()));
            let turns = layers.attention.turns(own);
            let inputs =
                [cast_slice(values), cast_slice(own), cast_slice(&all.pages), cast_slice(&turns)];
            let results = self.exchange.run(inputs, values.len(), |recorder, addresses| {
                let ([stream, places, pages, turns], projected) = (addresses, layers.projected);
                let batch =
                    AttentionBatch { rows: own.len(), rounds, places, pages, turns, projected };
                self.checks.record(recorder, || {
                    layers.record(recorder, &mut self.routing, (stream, layers_at_once), batch)
                })
            })?;
            self.checks.settle()?;
            output.append(&Rows::encode(width, results));
        }
        Ok(output)
    }
}

fn attended([position, _]: &[u32; 2]) -> usize {
    *position as usize + 1
}

/// How many of the first of `rows` one submission takes through one layer.
fn rows_at_once(rows: &[[u32; 2]]) -> usize {
    let mut so_far = 0;
    let fits = |row: &&[u32; 2]| {
        so_far += attended(row);
        so_far <= ATTENDED_MAX
    };
    rows.iter().take(ROWS_MAX).take_while(fits).count().max(1)
}

impl Layers {
    /// Runs all of them on the residual `stream`, in place, so many `at_once`.
    fn record(
        &self,
        recorder: &Recorder<'_>,
        routing: &mut Routing,
        (stream, at_once): (Address, usize),
        batch: AttentionBatch<'_>,
    ) -> Result<(), DeviceError> {
        let Shape { width, epsilon, activation, .. } = self.shape;
        let (rows, projected) = (batch.rows, self.projected);
        let project = |projection: &GpuProjection, source, target| {
            projection.record(recorder, &self.room, rows, source, target)
        };
        let add_branch = |Branch { projection, gains }: &Branch, source| {
            if *gains == ABSENT {
                return project(projection, source, Target::AddTo(stream));
            }
            project(projection, source, Target::Replace(projected))?;
            recorder.dispatch(Dispatch {
                kernel: Kernel::AddNormalised,
                workgroups: [rows, 1],
                addresses: &[projected, *gains, stream],
                numbers: &[width as u32 / 4, epsilon.to_bits()],
            })
        };
        let normalised = Source::Normalised { rows: stream, epsilon };
        for (index, layer) in self.weights.iter().enumerate() {
            if index > 0 && index % at_once == 0 {
                recorder.wait()?;
            }
            project(&layer.query_key_value, normalised, Target::Replace(projected))?;
            self.attention.record(recorder, index, batch)?;
            add_branch(&layer.attention_output, Source::Plain(projected))?;
            let gated = Source::Gated(projected, activation);
            let Some(router) = &layer.router else {
                let FeedForward { gate_up, down } = &layer.feed_forwards[0];
                project(gate_up, normalised, Target::Replace(projected))?;
                add_branch(down, gated)?;
                continue;
            };
            let room = &self.room;
            routing.record(recorder, (router, room), (stream, rows), |expert, own, count| {
                let FeedForward { gate_up, down } = &layer.feed_forwards[expert];
                let source = Source::Normalised { rows: own, epsilon };
                gate_up.record(recorder, room, count, source, Target::Replace(projected))?;
                down.projection.record(recorder, room, count, gated, Target::Replace(own))
            })?;
        }
        Ok(())
    }
}

impl LayerWeights {
    fn load(loader: &mut Loader, layer: &Layer) -> Result<Self, DeviceError> {
        let gains = loader.store_optional(layer.down_norm.as_deref())?;
        let mut feed_forwards = Vec::new();
        for block in &layer.feed_forwards {
            feed_forwards.push(FeedForward {
                gate_up: GpuProjection::load(loader, &block.gate_up)?,
                down: Branch { projection: GpuProjection::load(loader, &block.down)?, gains },
            });
        }
        Ok(Self {
            query_key_value: GpuProjection::load(loader, &layer.query_key_value)?,
            attention_output: Branch {
                projection: GpuProjection::load(loader, &layer.attention_output)?,
                gains: loader.store_optional(layer.attention_norm.as_deref())?,
            },
            router: layer.router.as_ref().map(|it| GpuRouter::load(loader, it)).transpose()?,
            feed_forwards,
        })
    }
}
