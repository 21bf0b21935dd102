//! A stage and the head on the processor: the order of the steps, and the room between them.

use std::hash::{Hash, Hasher};

use super::{
    attention::Attention, cache::Cache, isa::Isa, memory::Buffer, processor::Processor,
    product::Inputs, recurrence::Recurring, shared::Shared, states::States, team::Effort,
    weights::Weights,
};
use crate::{
    Chunk, Device, DeviceError, FeedForward, Head, HeadKernel, HeadNorms, Recurrence, Rotary,
    Round, Routes, Rows, Shape, Stage, StageKernel,
};

/// A [`Layer`](crate::Layer) on the processor.
pub struct PackedLayer {
    pub shape: Shape,
    pub query_key_value: Weights,
    pub recurrence: Option<Recurrence>,
    pub gate: Option<Weights>,
    pub value_norm: Option<Vec<f32>>,
    pub head_norms: Option<HeadNorms>,
    pub rotary: Rotary,
    pub window: Option<usize>,
    pub sinks: Option<Vec<f32>>,
    pub attention_output: Weights,
    pub attention_norm: Option<Vec<f32>>,
    /// With how many experts it chooses, and whether the last is shared.
    pub router: Option<(Weights, usize, bool)>,
    pub feed_forwards: Vec<PackedFeedForward>,
    /// With its norms.
    pub beside: Option<(PackedFeedForward, [Vec<f32>; 2])>,
    pub down_norm: Option<Vec<f32>>,
    pub output_scale: Option<f32>,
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
    pub states: States,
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
    of_experts: ExpertsRoom,
}

#[derive(Default)]
struct ExpertsRoom {
    /// The rows that visit experts.
    gathered: Buffer,
    /// Their results, if a block is beside them, and then those with its own.
    sums: Buffer,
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
        let pack_block = |block: &FeedForward| {
            let gate_up =
                Weights::pack::<I>(&self.team, &block.gate_up, Some(stage.shape.activation))?;
            let down = Weights::pack::<I>(&self.team, &block.down, None)?;
            let packed = PackedFeedForward { gate_up, down, digest: 0 };
            Ok::<_, DeviceError>(PackedFeedForward { digest: packed.digest(), ..packed })
        };
        let mut layers = Vec::new();
        for layer in &stage.layers {
            let beside = layer.beside.as_ref().map(|it| pack_block(&it.block)).transpose()?;
            let router = match &layer.router {
                Some(router) => {
                    Some((pack(&router.projection, None)?, router.chosen, router.shares_last))
                }
                None => None,
            };
            layers.push(PackedLayer {
                shape: stage.shape_of(layer).clone(),
                query_key_value: pack(&layer.query_key_value, None)?,
                recurrence: layer.recurrence.clone(),
                gate: layer.gate.as_ref().map(|gate| pack(gate, None)).transpose()?,
                value_norm: layer.value_norm.clone(),
                head_norms: layer.head_norms.clone(),
                rotary: layer.rotary.clone(),
                window: layer.window,
                sinks: layer.sinks.clone(),
                attention_output: pack(&layer.attention_output, None)?,
                attention_norm: layer.attention_norm.clone(),
                router,
                feed_forwards: layer
                    .feed_forwards
                    .iter()
                    .map(pack_block)
                    .collect::<Result<_, _>>()?,
                beside: beside.zip(layer.beside.as_ref().map(|it| it.norms.clone())),
                down_norm: layer.down_norm.clone(),
                output_scale: layer.output_scale,
            });
        }
        let mut packed = PackedStage {
            processor: self.clone(),
            shape: stage.shape.clone(),
            cache: Cache::new(stage, pages)?,
            states: States::new(stage, pages)?,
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

    fn spare_lanes(&self) -> usize {
        let is_small = |it: &Weights| Effort::of(size_of_val(&it.lines[..])) == Effort::Small;
        let needs_no_helper = |layer: &PackedLayer| {
            is_small(&layer.query_key_value)
                && layer.feed_forwards.iter().all(|it| is_small(&it.gate_up))
        };
        if self.layers.iter().all(needs_no_helper) { self.processor.team.threads() - 1 } else { 0 }
    }

    fn pages_differ(&mut self, [a, b]: [u32; 2]) -> bool {
        // States lie where chunks happened to end, so they cannot be compared. They follow from the entries.
        [a, b].into_iter().for_each(|page| self.states.forget(page, 0));
        self.cache.contents(a).ne(self.cache.contents(b))
            || self.states.contents(a) != self.states.contents(b)
    }
}

impl<I: Isa> PackedStage<I> {
    fn run_layers(&mut self, chunks: &[Chunk<'_>], input: &Rows) -> Result<Rows, DeviceError> {
        let Self { processor, shape, layers, cache, states, room, .. } = self;
        let rounds = Round::all_of(chunks);
        let chunks_of = |round: &Round| &chunks[round.chunks.clone()];
        rounds.iter().for_each(|round| cache.assert_fit(chunks_of(round)));
        let positions =
            Vec::from_iter(chunks.iter().flat_map(|it| it.position..it.position + it.rows));
        let (count, epsilon) = (positions.len(), Some(shape.epsilon));
        assert_eq!((input.width, input.count()), (shape.width, count), "rows unlike their chunks");

        let plans = Vec::from_iter(rounds.iter().map(|round| states.plan(chunks_of(round))));
        let mut turned = None;
        let rows = processor.decode(input, &mut room.residual);
        let branch = room.branch.take(count * shape.width);
        let inputs = &mut room.inputs;
        for (index, layer) in layers.iter().enumerate() {
            let (isa, shape) = (processor.isa, &layer.shape);
            let attended = room.attended.take(count * shape.query_width());
            let projected = room.inner.take(count * layer.query_key_value.layout.results);
            processor.project(&layer.query_key_value, (rows, epsilon), inputs, projected)?;
            let turns = room.turns.take(count * shape.head_size);
            if layer.recurrence.is_none() && turned.replace(&layer.rotary) != Some(&layer.rotary) {
                processor.write_turns(&layer.rotary, &positions, turns);
            }
            for (round, plans) in rounds.iter().zip(&plans) {
                let projected = &projected[round.values(layer.query_key_value.layout.results)];
                let output = Shared::new(&mut attended[round.values(shape.query_width())]);
                let (chunks, turns) = (chunks_of(round), &turns[round.values(shape.head_size)]);
                if let Some(weights) = &layer.recurrence {
                    let kept = states.layer(index, shape);
                    let recurring = Recurring { isa, shape, weights, kept, projected, output };
                    // SAFETY: the chunks were seen to fit, and the plans were made for them.
                    unsafe { recurring.run(&processor.team, chunks, plans)? };
                    continue;
                }
                let attention = Attention {
                    isa,
                    shape,
                    norms: layer.head_norms.as_ref(),
                    value_gains: layer.value_norm.as_deref(),
                    window: layer.window,
                    sinks: layer.sinks.as_deref(),
                    sheets: cache.sheets(index),
                    projected,
                    turns,
                    output,
                };
                // SAFETY: the chunks were seen to fit.
                unsafe { attention.run(&processor.team, chunks)? };
            }
            if let Some(gate) = &layer.gate {
                let gates = room.inner.take(attended.len());
                processor.project(gate, (rows, epsilon), inputs, gates)?;
                processor.damp(shape.query_width(), attended, gates, layer.recurrence.is_some());
            }
            processor.project(&layer.attention_output, (attended, None), inputs, branch)?;
            processor.add_branch(shape, rows, branch, layer.attention_norm.as_deref());
            layer.feed_forward(
                processor,
                rows,
                (inputs, &mut room.inner, &mut room.of_experts),
                branch,
            )?;
            if let Some(scale) = layer.output_scale {
                processor.scale(shape.width, rows, scale);
            }
        }
        let output = processor.encode(shape.width, rows);
        require_unchanged(self.digest(), self.digest).map(|()| output)
    }

    /// Of all that results rest on, and that is not in sealed lines.
    fn digest(&self) -> u64 {
        let (mut digest, shape) = (Digest::default(), &self.shape);
        digest.shape(shape);
        for layer in &self.layers {
            digest.shape(&layer.shape);
            layer.gate.iter().for_each(|gate| digest.weights(gate));
            if let Some(Recurrence { taps, rates, gains }) = &layer.recurrence {
                taps.iter().chain([rates, gains]).for_each(|values| digest.floats(values));
            }
            digest.floats(layer.output_scale.as_slice());
            layer.beside.iter().flat_map(|(_, norms)| norms).for_each(|gains| digest.floats(gains));
            digest.weights(&layer.query_key_value);
            digest.weights(&layer.attention_output);
            if let Some((router, chosen, shares_last)) = &layer.router {
                digest.weights(router);
                (chosen, shares_last).hash(&mut digest.hasher);
            }
            layer.sinks.iter().for_each(|sinks| digest.floats(sinks));
            let head_gains = layer
                .head_norms
                .iter()
                .flat_map(|it| [&it.query, &it.key])
                .chain(&layer.value_norm);
            for gains in head_gains.chain(&layer.attention_norm).chain(&layer.down_norm) {
                digest.floats(gains);
            }
            digest.floats(bytemuck::cast_slice(&layer.rotary.frequencies));
            layer.window.hash(&mut digest.hasher);
        }
        digest.hasher.finish()
    }
}

impl PackedLayer {
    /// Adds to `rows` what its block or its experts make of them. `branch` is room of their size.
    fn feed_forward<I: Isa>(
        &self,
        processor: &Processor<I>,
        rows: &mut [f32],
        (inputs, inner, room): (&mut Inputs, &mut Buffer, &mut ExpertsRoom),
        branch: &mut [f32],
    ) -> Result<(), DeviceError> {
        let (shape, experts, width) = (&self.shape, &self.feed_forwards, self.shape.width);
        let Some((router, chosen, shares_last)) = &self.router else {
            experts[0].run(processor, shape, rows, (inputs, inner), branch)?;
            processor.add_branch(shape, rows, branch, self.down_norm.as_deref());
            return Ok(());
        };
        let logits = inner.take(rows.len() / width * experts.len());
        processor.project(router, (rows, Some(shape.epsilon)), inputs, logits)?;
        let routes = Routes::of(logits, experts.len(), *chosen, *shares_last);
        let gathered = room.gathered.take(routes.visits.len() * width);
        processor.gather(width, rows, &routes.visits, gathered);
        let sums = room.sums.take(if self.beside.is_some() { 2 * rows.len() } else { 0 });
        sums.fill(0.0);
        let (sums, both) = sums.split_at_mut(sums.len() / 2);
        for (expert, own) in routes.experts {
            let input = &gathered[own.start * width..own.end * width];
            let results = &mut branch[..input.len()];
            experts[expert].run(processor, shape, input, (inputs, inner), results)?;
            let to = if self.beside.is_some() { &mut *sums } else { &mut *rows };
            // SAFETY: no row visits an expert twice.
            unsafe { processor.add_weighted(to, &routes.visits[own], results) };
        }
        if let Some((block, [own, theirs])) = &self.beside {
            block.run(processor, shape, rows, (inputs, inner), branch)?;
            processor.add_branch(shape, both, branch, Some(own));
            processor.add_branch(shape, both, sums, Some(theirs));
            processor.add_branch(shape, rows, both, self.down_norm.as_deref());
        }
        Ok(())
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
        let hidden = inner.take(rows.len() / shape.width * self.down.layout.columns);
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

    fn shape(&mut self, shape: &Shape) {
        self.floats(&[shape.epsilon, shape.score_scale]);
        (shape.width, shape.hidden, shape.heads, shape.kv_heads, shape.head_size)
            .hash(&mut self.hasher);
    }

    fn weights(&mut self, weights: &Weights) {
        self.floats(&weights.multipliers);
        (weights.layout, weights.precision).hash(&mut self.hasher);
    }
}

fn require_unchanged(digest: u64, first: u64) -> Result<(), DeviceError> {
    if digest == first { Ok(()) } else { Err(DeviceError::Damaged("weights".into())) }
}
