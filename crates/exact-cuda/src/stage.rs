//! A stage on the card: fourteen launches for each layer, with nothing read back until its output.
//! [Mixtures of experts](crate::experts) take more.

use hearthmesh_exact::{Chunk, DeviceError, Layer, PAGE_ROWS, Rows, Shape, Stage, StageKernel};

use crate::{
    Address, Launch,
    arguments::{AttendArguments, Bundle, Heads, Place, PlaceArguments, Results},
    checks::Checks,
    driver::{Buffer, Gpu, THREADS},
    experts::{CudaFeedForward, CudaRouter, Routing},
    matrix::CudaProjection,
    plan::{self, Limits, POSITIONS_MAX, Part, Slice},
    turns::Turns,
    workspace::{Source, Workspace},
};

const WARP: usize = 32;
/// The values of a head that one block of attention sums.
const ATTENTION_OUTPUTS: usize = 128;

pub struct CudaStage {
    shape: Shape,
    limits: Limits,
    layers: Vec<CudaLayer>,
    turns: Vec<Turns>,
    workspace: Workspace,
    queries: Buffer,
    query_scales: Buffer,
    attended: Buffer,
    routing: Routing,
    /// The running slice's places, bundles and pages, in one piece so that one copy brings them.
    tables: Buffer,
}

struct CudaLayer {
    query_key_value: CudaProjection,
    query_gains: Option<Buffer>,
    key_gains: Option<Buffer>,
    /// Which of the stage's.
    turns: usize,
    window: usize,
    sinks: Option<Buffer>,
    cache: Buffer,
    attention_output: CudaProjection,
    attention_norm: Option<Buffer>,
    router: Option<CudaRouter>,
    feed_forwards: Vec<CudaFeedForward>,
    down_norm: Option<Buffer>,
}

/// Where a [`Slice`] is on the card.
struct Tables<'a> {
    places: Address,
    bundles: Address,
    pages: Address,
    rows: usize,
    rounds: &'a [Part],
}

impl CudaStage {
    pub fn load(gpu: &Gpu, stage: &Stage, pages: usize) -> Result<Self, DeviceError> {
        let shape = &stage.shape;
        let cached_rows = pages.saturating_mul(PAGE_ROWS);
        let slice_rows = gpu.card().slice_rows.min(cached_rows).max(1);
        let mut checks = Checks::new(gpu, slice_rows)?;
        let (mut layers, mut turns) = (Vec::new(), Vec::<Turns>::new());
        for layer in &stage.layers {
            let index = turns.iter().take_while(|it| it.rotary != layer.rotary).count();
            if index == turns.len() {
                turns.push(Turns::new(gpu, &layer.rotary, cached_rows.min(POSITIONS_MAX))?);
            }
            // For each head of keys, a row has a key, a value and their two scales.
            let row_bytes = shape.kv_heads * (2 * padded_head_size(shape) + 8);
            let cache = gpu.zeros::<u8>(cached_rows.saturating_mul(row_bytes))?;
            layers.push(CudaLayer::load(&mut checks, layer, index, cache)?);
        }
        let projections = Vec::from_iter(layers.iter().flat_map(|layer| {
            let blocks = layer.feed_forwards.iter().flat_map(|it| [&it.gate_up, &it.down]);
            let router = layer.router.iter().map(|it| &it.projection);
            blocks.chain(router).chain([&layer.query_key_value, &layer.attention_output])
        }));
        Ok(Self {
            shape: shape.clone(),
            limits: Limits { slice_rows, pages, run: shape.heads / shape.kv_heads },
            workspace: Workspace::new(checks, shape.width, &projections)?,
            layers,
            turns,
            queries: gpu.zeros::<i8>(slice_rows * shape.heads * padded_head_size(shape))?,
            query_scales: gpu.zeros::<f32>(slice_rows * shape.heads)?,
            attended: gpu.zeros::<f32>(slice_rows * shape.query_width())?,
            routing: Routing::new(gpu, stage, slice_rows)?,
            tables: gpu.zeros::<u32>(0)?,
        })
    }

    fn upload<'a>(&mut self, slice: &'a Slice) -> Result<Tables<'a>, DeviceError> {
        let checks = &mut self.workspace.checks;
        self.turns.iter_mut().try_for_each(|turns| turns.cover(checks, slice.positions()))?;
        let parts: [&[u32]; 3] = [
            bytemuck::cast_slice(&slice.places),
            bytemuck::cast_slice(&slice.bundles),
            &slice.pages,
        ];
        let words = parts.concat();
        if size_of_val(&words[..]) > self.tables.bytes() {
            self.tables = self.workspace.gpu.zeros::<u32>(2 * words.len())?;
        }
        self.tables.write(&words)?;
        let places = self.tables.address();
        let bundles = places + size_of_val(parts[0]) as Address;
        let pages = bundles + size_of_val(parts[1]) as Address;
        Ok(Tables { places, bundles, pages, rows: slice.places.len(), rounds: &slice.rounds })
    }

    /// Gives the next layer's input.
    fn run_layer(
        &self,
        layer: &CudaLayer,
        tables: &Tables<'_>,
        rows: Source,
    ) -> Result<Source, DeviceError> {
        let (workspace, epsilon) = (&self.workspace, Some(self.shape.epsilon));
        let projected = workspace.project(&layer.query_key_value, rows, epsilon)?;
        for round in tables.rounds {
            self.place_heads(layer, (tables, round), projected)?;
            self.attend(layer, (tables, round))?;
        }
        let attended = Source::Floats(self.attended.address());
        let branch = workspace.project(&layer.attention_output, attended, None)?;
        let rows = self.with_branch(branch, &layer.attention_norm)?;

        if let Some(router) = &layer.router {
            self.routing.run(workspace, &self.shape, (router, &layer.feed_forwards), rows)?;
            return Ok(workspace.residual());
        }
        let branch = layer.feed_forwards[0].run(workspace, &self.shape, rows, tables.rows)?;
        self.with_branch(branch, &layer.down_norm)
    }

    /// A branch without a norm needs no launch of its own: the next product's input adds it.
    fn with_branch(&self, branch: Results, gains: &Option<Buffer>) -> Result<Source, DeviceError> {
        if gains.is_none() {
            return Ok(Source::ResidualPlus(branch));
        }
        self.workspace.add_branch(branch, gains, self.shape.epsilon)?;
        Ok(self.workspace.residual())
    }

    /// With the queries from `first_row` on.
    fn heads(&self, layer: &CudaLayer, first_row: usize) -> Heads {
        let skipped = first_row * self.shape.heads;
        Heads {
            cache: layer.cache.address(),
            queries: after::<i8>(self.queries.address(), skipped * padded_head_size(&self.shape)),
            query_scales: after::<f32>(self.query_scales.address(), skipped),
            count: self.shape.heads as u32,
            kv_count: self.shape.kv_heads as u32,
            size: self.shape.head_size as u32,
            padded_size: padded_head_size(&self.shape) as u32,
        }
    }

    fn place_heads(
        &self,
        layer: &CudaLayer,
        (tables, Part { rows, .. }): (&Tables<'_>, &Part),
        projected: Results,
    ) -> Result<(), DeviceError> {
        let row_sums = (projected.lines_per_row * projected.stride) as usize;
        let arguments = PlaceArguments {
            projected: Results {
                sums: after::<i32>(projected.sums, rows.start * row_sums),
                input_scales: after::<f32>(projected.input_scales, rows.start),
                ..projected
            },
            heads: self.heads(layer, rows.start),
            places: after::<Place>(tables.places, rows.start),
            turns: self.turns[layer.turns].address(),
            query_gains: Buffer::address_or_null(&layer.query_gains),
            key_gains: Buffer::address_or_null(&layer.key_gains),
            epsilon: self.shape.epsilon,
            score_scale: self.shape.score_scale,
        };
        let heads = self.shape.heads + 2 * self.shape.kv_heads;
        let blocks = [rows.len(), heads.div_ceil(THREADS / WARP), 1];
        // SAFETY: The buffers have room for a slice, and its plan has checked pages and positions.
        unsafe { self.workspace.gpu.launch(Launch::new("place_heads", blocks, THREADS), arguments) }
    }

    fn attend(
        &self,
        layer: &CudaLayer,
        (tables, Part { bundles, .. }): (&Tables<'_>, &Part),
    ) -> Result<(), DeviceError> {
        let (gpu, size) = (&self.workspace.gpu, padded_head_size(&self.shape));
        // With a warp for each, so few bundles would leave most of the card idle.
        let is_shared = bundles.len() * self.shape.kv_heads <= 4 * gpu.card().multiprocessors;
        let (bundles_per_block, threads) = if is_shared { (1, THREADS) } else { (4, 4 * WARP) };
        let blocks = [
            bundles.len().div_ceil(bundles_per_block),
            self.shape.kv_heads,
            size.div_ceil(ATTENTION_OUTPUTS),
        ];
        let arguments = AttendArguments {
            heads: self.heads(layer, 0),
            bundles: after::<Bundle>(tables.bundles, bundles.start),
            pages: tables.pages,
            attended: self.attended.address(),
            sinks: Buffer::address_or_null(&layer.sinks),
            bundle_count: bundles.len() as u32,
            window: layer.window as u32,
            is_shared: is_shared.into(),
            unused: 0,
        };
        // SAFETY: The buffers have room for a slice, and its plan has checked pages and positions.
        unsafe { gpu.launch(Launch::new(&format!("attend_{size}"), blocks, threads), arguments) }
    }
}

impl StageKernel for CudaStage {
    fn positions_max(&self) -> usize {
        POSITIONS_MAX
    }

    fn run(&mut self, chunks: &[Chunk<'_>], input: &Rows) -> Result<Rows, DeviceError> {
        let mut output = Rows::new(self.shape.width);
        for slice in plan::slices(chunks, self.limits)? {
            let (tables, first) = (self.upload(&slice)?, output.count());
            let mut rows = self.workspace.put(input, first..first + tables.rows)?;
            for layer in &self.layers {
                rows = self.run_layer(layer, &tables, rows)?;
            }
            if let Source::ResidualPlus(branch) = rows {
                self.workspace.add_branch(branch, &None, self.shape.epsilon)?;
            }
            self.workspace.take(&mut output)?;
        }
        Ok(output)
    }
}

impl CudaLayer {
    fn load(
        checks: &mut Checks,
        layer: &Layer,
        turns: usize,
        cache: Buffer,
    ) -> Result<Self, DeviceError> {
        let blocks = layer.feed_forwards.iter().map(|it| CudaFeedForward::load(checks, it));
        let feed_forwards = blocks.collect::<Result<_, _>>()?;
        let head_norms = layer.head_norms.as_ref();
        Ok(Self {
            query_key_value: CudaProjection::load(checks, &layer.query_key_value)?,
            query_gains: checks.store_if_any(head_norms.map(|norms| &norms.query))?,
            key_gains: checks.store_if_any(head_norms.map(|norms| &norms.key))?,
            turns,
            window: layer.window.unwrap_or(POSITIONS_MAX).min(POSITIONS_MAX),
            sinks: checks.store_if_any(layer.sinks.as_ref())?,
            cache,
            attention_output: CudaProjection::load(checks, &layer.attention_output)?,
            attention_norm: checks.store_if_any(layer.attention_norm.as_ref())?,
            router: layer.router.as_ref().map(|it| CudaRouter::load(checks, it)).transpose()?,
            feed_forwards,
            down_norm: checks.store_if_any(layer.down_norm.as_ref())?,
        })
    }
}

/// What follows so many of `T` at `start`.
fn after<T>(start: Address, count: usize) -> Address {
    start + (count * size_of::<T>()) as Address
}

/// One of the three sizes that attention has kernels for.
fn padded_head_size(shape: &Shape) -> usize {
    shape.head_size.next_power_of_two().max(64)
}
