//! A stage and the head on the processor: the order of the steps, and the room between them.

use std::hash::{Hash, Hasher};

use super::{
    attention::Attention, cache::Cache, isa::Isa, memory::Buffer, processor::Processor,
    product::Inputs, shared::Shared, weights::Weights,
};
use crate::{
    Chunk, Device, DeviceError, Head, HeadKernel, HeadNorms, Rotary, Routes, Rows, Shape, Stage,
    StageKernel,
};

/// A [`Layer`](crate::Layer) on the processor.
pub struct PackedLayer {
    pub query_key_value: Weights,
    pub head_norms: Option<HeadNorms>,
    pub rotary: Rotary,
    pub window: Option<usize>,
    pub sinks: Option<Vec<f32>>,
    pub attention_output: Weights,
    pub attention_norm: Option<Vec<f32>>,
    /// With how many experts it chooses.
    pub router: Option<(Weights, usize)>,
    pub feed_forwards: Vec<PackedFeedForward>,
    pub down_norm: Option<Vec<f32>>,
}

/// A [`FeedForward`](crate::FeedForward) on the processor. It checks itself, so that an expert that
/// no row has chosen is not read at all.
pub struct PackedFeedForward {
    pub gate_up: Weights,
    pub down: Weights,
    /// What [`Self::digest`] gave at first.
    digest: u64,
}

/// A [`Stage`] on the processor.
pub struct PackedStage<I> {
    processor: Processor<I>,
    pub shape: Shape,
    pub layers: Vec<PackedLayer>,
    pub cache: Cache,
    /// What [`Self::digest`] gave at first.
    digest: u64,
    room: Room,
}

/// A [`Head`] on the processor.
pub struct PackedHead<I> {
    processor: Processor<I>,
    pub epsilon: f32,
    pub weights: Weights,
    /// What [`Self::digest`] gave at first.
    digest: u64,
    room: Room,
}

/// What lies between the steps of a batch.
#[derive(Default)]
struct Room {
    residual: Buffer,
    inputs: Inputs,
    /// The results of a block's first projection.
    inner: Buffer,
    attended: Buffer,
    branch: Buffer,
    turns: Buffer,
    /// The rows that visit experts.
    gathered: Buffer,
}

impl<I: Isa> Device for Processor<I> {
    fn name(&self) -> String {
        format!("cpu ({})", I::INSTRUCTIONS)
    }

    fn load_stage(&self, stage: &Stage, pages: usize) -> Result<Box<dyn StageKernel>, DeviceError> {
        Ok(Box::new(self.team.lead(|| self.pack_stage(stage, pages))?))
    }

    fn load_head(&self, head: &Head) -> Result<Box<dyn HeadKernel>, DeviceError> {
        Ok(Box::new(self.team.lead(|| self.pack_head(head))?))
    }
}

impl<I: Isa> Processor<I> {
    pub fn pack_stage(&self, stage: &Stage, pages: usize) -> Result<PackedStage<I>, DeviceError> {
        let pack = |projection, gate| Weights::pack::<I>(&self.team, projection, gate);
        let mut layers = Vec::new();
        for layer in &stage.layers {
            let mut feed_forwards = Vec::new();
            for block in &layer.feed_forwards {
                let gate_up = pack(&block.gate_up, Some(stage.shape.activation))?;
                let packed =
                    PackedFeedForward { gate_up, down: pack(&block.down, None)?, digest: 0 };
                feed_forwards.push(PackedFeedForward { digest: packed.digest(), ..packed });
            }
            let router = match &layer.router {
                Some(router) => Some((pack(&router.projection, None)?, router.chosen)),
                None => None,
            };
            layers.push(PackedLayer {
                query_key_value: pack(&layer.query_key_value, None)?,
                head_norms: layer.head_norms.clone(),
                rotary: layer.rotary.clone(),
                window: layer.window,
                sinks: layer.sinks.clone(),
                attention_output: pack(&layer.attention_output, None)?,
                attention_norm: layer.attention_norm.clone(),
                router,
                feed_forwards,
                down_norm: layer.down_norm.clone(),
            });
        }
        let mut packed = PackedStage {
            processor: self.clone(),
            shape: stage.shape.clone(),
            cache: Cache::new(&stage.shape, layers.len(), pages)?,
            layers,
            digest: 0,
            room: Room::default(),
        };
        packed.digest = packed.digest();
        Ok(packed)
    }

    pub fn pack_head(&self, head: &Head) -> Result<PackedHead<I>, DeviceError> {
        let mut packed = PackedHead {
            processor: self.clone(),
            epsilon: head.epsilon,
            weights: Weights::pack::<I>(&self.team, &head.projection, None)?,
            digest: 0,
            room: Room::default(),
        };
        packed.digest = packed.digest();
        Ok(packed)
    }
}

impl<I: Isa> StageKernel for PackedStage<I> {
    fn run(&mut self, chunks: &[Chunk<'_>], input: &Rows) -> Result<Rows, DeviceError> {
        self.processor.team.clone().lead(|| self.run_layers(chunks, input))
    }

    fn pages_differ(&self, [a, b]: [u32; 2]) -> bool {
        self.cache.contents(a).ne(self.cache.contents(b))
    }
}

impl<I: Isa> PackedStage<I> {
    fn run_layers(&mut self, chunks: &[Chunk<'_>], input: &Rows) -> Result<Rows, DeviceError> {
        let Self { processor, shape, layers, cache, room, .. } = self;
        cache.assert_fit(chunks);
        let positions =
            Vec::from_iter(chunks.iter().flat_map(|it| it.position..it.position + it.rows));
        let (count, epsilon) = (positions.len(), Some(shape.epsilon));
        assert_eq!((input.width, input.count()), (shape.width, count), "rows unlike their chunks");

        let rows = processor.decode(input, &mut room.residual);
        let turns = room.turns.take(count * shape.head_size);
        let attended = room.attended.take(count * shape.query_width());
        let branch = room.branch.take(count * shape.width);
        let inputs = &mut room.inputs;
        for (index, layer) in layers.iter().enumerate() {
            if index == 0 || layer.rotary != layers[index - 1].rotary {
                processor.write_turns(&layer.rotary, &positions, turns);
            }
            let projected = room.inner.take(count * layer.query_key_value.layout.results);
            processor.project(&layer.query_key_value, (rows, epsilon), inputs, projected)?;
            let attention = Attention {
                isa: processor.isa,
                shape,
                norms: layer.head_norms.as_ref(),
                window: layer.window,
                sinks: layer.sinks.as_deref(),
                sheets: cache.sheets(index),
                projected,
                turns,
                output: Shared::new(attended),
            };
            // SAFETY: the chunks were seen to fit.
            unsafe { attention.run(&processor.team, chunks)? };
            processor.project(&layer.attention_output, (attended, None), inputs, branch)?;
            processor.add_branch(shape, rows, branch, layer.attention_norm.as_deref());

            let Some((router, chosen)) = &layer.router else {
                let block = &layer.feed_forwards[0];
                block.run(processor, shape, rows, (inputs, &mut room.inner), branch)?;
                processor.add_branch(shape, rows, branch, layer.down_norm.as_deref());
                continue;
            };
            let (experts, width) = (&layer.feed_forwards, shape.width);
            let logits = room.inner.take(count * experts.len());
            processor.project(router, (rows, epsilon), inputs, logits)?;
            let routes = Routes::of(logits, experts.len(), *chosen);
            let gathered = room.gathered.take(routes.visits.len() * width);
            processor.gather(width, rows, &routes.visits, gathered);
            for (expert, own) in routes.experts {
                let input = &gathered[own.start * width..own.end * width];
                let results = &mut branch[..input.len()];
                experts[expert].run(processor, shape, input, (inputs, &mut room.inner), results)?;
                // SAFETY: no row visits an expert twice.
                unsafe { processor.add_weighted(rows, &routes.visits[own], results) };
            }
        }
        let output = processor.encode(shape.width, rows);
        require_unchanged(self.digest(), self.digest).map(|()| output)
    }

    /// Of all that results rest on, and that is not in sealed lines.
    fn digest(&self) -> u64 {
        let (mut digest, shape) = (Digest::default(), &self.shape);
        digest.floats(&[shape.epsilon, shape.score_scale]);
        (shape.width, shape.hidden, shape.heads, shape.kv_heads, shape.head_size)
            .hash(&mut digest.hasher);
        for layer in &self.layers {
            digest.weights(&layer.query_key_value);
            digest.weights(&layer.attention_output);
            if let Some((router, chosen)) = &layer.router {
                digest.weights(router);
                chosen.hash(&mut digest.hasher);
            }
            layer.sinks.iter().for_each(|sinks| digest.floats(sinks));
            let head_gains = layer.head_norms.iter().flat_map(|it| [&it.query, &it.key]);
            for gains in head_gains.chain(&layer.attention_norm).chain(&layer.down_norm) {
                digest.floats(gains);
            }
            digest.floats(bytemuck::cast_slice(&layer.rotary.frequencies));
            layer.window.hash(&mut digest.hasher);
        }
        digest.hasher.finish()
    }
}

impl PackedFeedForward {
    /// Sets `results` to what it makes of `rows`.
    fn run<I: Isa>(
        &self,
        processor: &Processor<I>,
        shape: &Shape,
        rows: &[f32],
        (inputs, inner): (&mut Inputs, &mut Buffer),
        results: &mut [f32],
    ) -> Result<(), DeviceError> {
        let hidden = inner.take(rows.len() / shape.width * shape.hidden);
        processor.project(&self.gate_up, (rows, Some(shape.epsilon)), inputs, hidden)?;
        processor.project(&self.down, (hidden, None), inputs, results)?;
        require_unchanged(self.digest(), self.digest)
    }

    /// Of all that results rest on, and that is not in sealed lines.
    fn digest(&self) -> u64 {
        let mut digest = Digest::default();
        digest.weights(&self.gate_up);
        digest.weights(&self.down);
        digest.hasher.finish()
    }
}

impl<I: Isa> HeadKernel for PackedHead<I> {
    fn logits(&mut self, rows: &Rows) -> Result<Vec<f32>, DeviceError> {
        let Self { processor, epsilon, weights, room, .. } = self;
        assert_eq!(rows.width, weights.layout.columns, "rows of another width");
        let mut logits = vec![0.0; rows.count() * weights.layout.results];
        processor.team.lead(|| {
            let rows = processor.decode(rows, &mut room.residual);
            processor.project(weights, (rows, Some(*epsilon)), &mut room.inputs, &mut logits)
        })?;
        require_unchanged(self.digest(), self.digest).map(|()| logits)
    }
}

impl<I: Isa> PackedHead<I> {
    /// Of all that results rest on, and that is not in sealed lines.
    fn digest(&self) -> u64 {
        let mut digest = Digest::default();
        digest.floats(&[self.epsilon]);
        digest.weights(&self.weights);
        digest.hasher.finish()
    }
}

/// Finds flipped bits in a kernel's vectors and constants.
#[derive(Default)]
struct Digest {
    hasher: crc32fast::Hasher,
}

impl Digest {
    fn floats(&mut self, values: &[f32]) {
        self.hasher.update(bytemuck::cast_slice(values));
    }

    fn weights(&mut self, weights: &Weights) {
        self.floats(&weights.multipliers);
        (weights.layout, weights.precision).hash(&mut self.hasher);
    }
}

fn require_unchanged(digest: u64, first: u64) -> Result<(), DeviceError> {
    if digest == first { Ok(()) } else { Err(DeviceError::Damaged("weights".into())) }
}
