//! The memory between kernels, and the launches that stages and the head share.
//!
//! Invariant: a workspace is given only the projections that it was made for, and at most the rows
//! that its checks are for. So every launch here stays inside its buffers.

use std::ops::Range;

use hearthmesh_exact::{Activation, BLOCK, DeviceError, Rows};

use crate::{
    Address, Launch,
    arguments::{
        BalanceArguments, BranchArguments, CodingArguments, LogitsArguments, PrepareArguments,
        ProductArguments, Results,
    },
    checks::Checks,
    driver::{Buffer, Gpu, THREADS},
    matrix::{BLOCK_RESULTS, CudaProjection, STEP, STRIP},
};

/// The lines that one block of the kernel for many lines takes.
const MANY_LINES: usize = 128;

/// What a product's input is made of.
#[derive(Clone, Copy)]
pub enum Source {
    /// Floats, row by row.
    Floats(Address),
    /// The residual stream, after these are added to it.
    ResidualPlus(Results),
    /// Gates, and what they multiply.
    Gated(Results, Activation),
}

pub struct Workspace {
    pub gpu: Gpu,
    pub checks: Checks,
    width: usize,
    /// Those that it holds now.
    rows: usize,
    bytes: Buffer,
    scales: Buffer,
    residual: Buffer,
    mixed: Buffer,
    meetings: Buffer,
    panels: Buffer,
    input_scales: Buffer,
    sums: Buffer,
}

impl Workspace {
    pub fn new(
        checks: Checks,
        width: usize,
        projections: &[&CudaProjection],
    ) -> Result<Self, DeviceError> {
        let (gpu, capacity) = (checks.gpu.clone(), checks.rows);
        let most = |size: &dyn Fn(&CudaProjection) -> usize| {
            projections.iter().map(|projection| size(projection)).max().unwrap_or(0)
        };
        let lines = |it: &CudaProjection| capacity * it.lines_per_row;
        let panel_bytes = most(&|it| lines(it).next_multiple_of(MANY_LINES) * it.steps() * STEP);
        Ok(Self {
            gpu: gpu.clone(),
            checks,
            width,
            rows: 0,
            bytes: gpu.zeros::<i8>(capacity * width)?,
            scales: gpu.zeros::<u16>(capacity * width / BLOCK)?,
            residual: gpu.zeros::<f32>(capacity * width)?,
            mixed: gpu.zeros::<f32>(capacity * most(&|it| it.columns))?,
            meetings: gpu.zeros::<[u32; 4]>(capacity)?,
            panels: gpu.zeros::<i8>(panel_bytes)?,
            input_scales: gpu.zeros::<f32>(capacity)?,
            sums: gpu.zeros::<i32>(most(&|it| lines(it) * it.stride()))?,
        })
    }

    /// Makes some rows of `input` the residual stream.
    pub fn put(&mut self, input: &Rows, rows: Range<usize>) -> Result<Source, DeviceError> {
        assert_eq!(input.width, self.width, "rows of another width");
        let (start, end) = (rows.start * self.width, rows.end * self.width);
        self.bytes.write(&input.values[start..end])?;
        self.scales.write(&input.scales[start / BLOCK..end / BLOCK])?;
        self.rows = rows.len();
        self.code("decode")?;
        Ok(self.residual())
    }

    /// Ends a pass, and appends the residual stream to `output`.
    pub fn take(&mut self, output: &mut Rows) -> Result<(), DeviceError> {
        self.code("encode")?;
        self.checks.settle(self.rows)?;
        let start = output.values.len();
        output.values.resize(start + self.rows * self.width, 0);
        output.scales.resize(output.values.len() / BLOCK, 0);
        self.bytes.read(&mut output.values[start..])?;
        self.scales.read(&mut output.scales[start / BLOCK..])
    }

    pub fn rows(&self) -> usize {
        self.rows
    }

    pub fn residual_address(&self) -> Address {
        self.residual.address()
    }

    pub fn residual(&self) -> Source {
        Source::Floats(self.residual.address())
    }

    /// With an `epsilon`, each row is normalised first. The results last until the next product's input is made.
    pub fn project(
        &self,
        projection: &CudaProjection,
        source: Source,
        epsilon: Option<f32>,
    ) -> Result<Results, DeviceError> {
        self.project_rows(projection, source, epsilon, self.rows)
    }

    /// Projects `source` after a norm, and brings the results to the host by way of `room`.
    pub fn read_logits(
        &self,
        projection: &CudaProjection,
        source: Source,
        epsilon: f32,
        room: &Buffer,
        logits: &mut [f32],
    ) -> Result<(), DeviceError> {
        assert!(self.rows * projection.results * size_of::<f32>() <= room.bytes());
        let arguments = LogitsArguments {
            results: self.project(projection, source, Some(epsilon))?,
            logits: room.address(),
            tokens: projection.results as u64,
        };
        let blocks = [projection.results.div_ceil(4 * THREADS), self.rows, 1];
        // SAFETY: The room was just checked.
        unsafe { self.gpu.launch(Launch::new("write_logits", blocks, THREADS), arguments) }?;
        room.read(logits)
    }

    /// As [`Self::project`], for a `source` with only `count` rows.
    pub fn project_rows(
        &self,
        projection: &CudaProjection,
        source: Source,
        epsilon: Option<f32>,
        count: usize,
    ) -> Result<Results, DeviceError> {
        assert!(count <= self.rows, "more rows than the workspace holds");
        self.prepare(projection, source, epsilon, count)?;
        self.multiply(projection, count)?;
        self.balance(projection, count)?;
        Ok(Results {
            sums: self.sums.address(),
            scales: projection.scales.address(),
            biases: Buffer::address_or_null(&projection.biases),
            input_scales: self.input_scales.address(),
            stride: projection.stride() as u32,
            lines_per_row: projection.lines_per_row as u32,
        })
    }

    /// Adds `branch` to the residual stream now, after a norm if there are `gains`.
    pub fn add_branch(
        &self,
        branch: Results,
        gains: &Option<Buffer>,
        epsilon: f32,
    ) -> Result<(), DeviceError> {
        let (rows, gains) = (self.residual.address(), Buffer::address_or_null(gains));
        let arguments = BranchArguments { branch, rows, gains, width: self.width as u32, epsilon };
        let launch =
            Launch::new("add_branch", [self.rows, 1, 1], self.threads_for(self.width, self.rows));
        // SAFETY: By the invariant.
        unsafe { self.gpu.launch(launch, arguments) }
    }

    fn code(&self, kernel: &str) -> Result<(), DeviceError> {
        let count = self.rows * self.width;
        let arguments = CodingArguments {
            floats: self.residual.address(),
            bytes: self.bytes.address(),
            scales: self.scales.address(),
            count: count as u64,
        };
        let launch = Launch::new(kernel, [count.div_ceil(4 * THREADS), 1, 1], THREADS);
        // SAFETY: By the invariant.
        unsafe { self.gpu.launch(launch, arguments) }
    }

    /// In a block that works on one of `count` rows. Few rows take large blocks, since nothing else would use the card.
    fn threads_for(&self, columns: usize, count: usize) -> usize {
        let most = if count > self.gpu.card().multiprocessors { 512 } else { 1024 };
        (columns.next_multiple_of(STEP) / 4).min(most)
    }

    fn prepare(
        &self,
        projection: &CudaProjection,
        source: Source,
        epsilon: Option<f32>,
        count: usize,
    ) -> Result<(), DeviceError> {
        // The numbers are those of `Source` in kernels/rows.cuh.
        let (source, rows, results) = match source {
            Source::Floats(rows) => (0, rows, Results::default()),
            Source::ResidualPlus(results) => (1, self.residual.address(), results),
            Source::Gated(results, Activation::Silu) => (2, 0, results),
            Source::Gated(results, Activation::Gelu) => (3, 0, results),
            Source::Gated(results, Activation::Clamped) => (4, 0, results),
        };
        let arguments = PrepareArguments {
            results,
            rows,
            multipliers: projection.multipliers.address(),
            mixed: self.mixed.address(),
            meetings: self.meetings.address(),
            panels: self.panels.address(),
            input_scales: self.input_scales.address(),
            source,
            columns: projection.columns as u32,
            lines_per_row: projection.lines_per_row as u32,
            epsilon: epsilon.unwrap_or(0.0),
        };
        let threads = self.threads_for(projection.columns, count);
        let blocks_to_spare = self.gpu.card().multiprocessors / count;
        let blocks_per_row = (projection.columns / (4 * threads)).min(blocks_to_spare).max(1);
        let launch = Launch::new("prepare", [count, blocks_per_row, 1], threads);
        // SAFETY: By the invariant.
        unsafe { self.gpu.launch(launch, arguments) }
    }

    fn multiply(&self, projection: &CudaProjection, count: usize) -> Result<(), DeviceError> {
        let lines = count * projection.lines_per_row;
        let (kernel, block_lines, block_results, shared_bytes) = match lines {
            ..=8 => ("8", 8, STRIP, 0),
            9..=16 => ("16", 16, STRIP, 0),
            17..=64 => ("32", 32, STRIP, 0),
            _ if self.gpu.card().has_warp_groups => (
                "in_groups",
                MANY_LINES,
                BLOCK_RESULTS,
                (7 * MANY_LINES + 3 * BLOCK_RESULTS) * STEP,
            ),
            _ => ("128", MANY_LINES, BLOCK_RESULTS, 3 * MANY_LINES * STEP),
        };
        let storage = if projection.groups.is_some() { "w4" } else { "w8" };
        let launch = Launch {
            kernel: &format!("multiply_{kernel}_{storage}"),
            blocks: [lines.div_ceil(block_lines), projection.results.div_ceil(block_results), 1],
            threads: THREADS,
            shared_bytes,
        };
        let arguments = ProductArguments {
            weights: projection.weights.address(),
            groups: Buffer::address_or_null(&projection.groups),
            panels: self.panels.address(),
            sums: self.sums.address(),
            steps: projection.steps() as u32,
            lines: lines as u32,
            stride: projection.stride() as u32,
            unused: 0,
        };
        // SAFETY: By the invariant.
        unsafe { self.gpu.launch(launch, arguments) }
    }

    /// Adds the product that was just made to its lines' balances.
    fn balance(&self, projection: &CudaProjection, count: usize) -> Result<(), DeviceError> {
        let arguments = BalanceArguments {
            checks: projection.checks.address(),
            panels: self.panels.address(),
            sums: self.sums.address(),
            balances: self.checks.balances(),
            columns: projection.columns as u32,
            results: projection.results as u32,
            stride: projection.stride() as u32,
            unused: 0,
        };
        let lines = count * projection.lines_per_row;
        let parts_max = projection.columns.max(projection.results).div_ceil(4 * THREADS);
        let parts = (8 * self.gpu.card().multiprocessors / lines).clamp(1, parts_max);
        let launch = Launch::new("balance_product", [lines, parts, 1], THREADS);
        // SAFETY: By the invariant.
        unsafe { self.gpu.launch(launch, arguments) }
    }
}
