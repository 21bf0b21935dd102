//! A projection on the GPU: its input is mixed and rounded, and then multiplied with each slab of its matrix.

use std::ops::Range;

use hearthmesh_exact::{
    Activation, DeviceError, GROUP, Precision, Projection, Values, definition::mixing_block,
};

use crate::{
    checks::Checks,
    commands::{Dispatch, Recorder, WORKGROUPS_MAX},
    kernels::Kernel,
    loader::Loader,
    memory::{ABSENT, Address},
};

/// The values that a workgroup mixes or rounds.
const PART_VALUES: usize = 512;
/// The most lines of bytes for `product_of_few`, and the results of each of its workgroups.
const FEW_LINES: usize = 8;
const FEW_RESULTS: usize = 8;
/// A tile of `product_of_many` has so many results, and so many threads across its lines.
const TILE_RESULTS: usize = 64;
const TILE_THREADS_DOWN: usize = 8;
/// Each of those threads has the registers for so many lines.
const THREAD_LINES_MAX: usize = 8;

pub struct GpuProjection {
    columns: usize,
    pub results: usize,
    precision: Precision,
    is_w4: bool,
    multipliers: Address,
    checks: Address,
    slabs: Vec<Slab>,
}

/// As many of a matrix's rows as one buffer and one dispatch can take.
struct Slab {
    results: Range<usize>,
    weights: Address,
    spacings: Address,
    scales: Address,
    biases: Address,
}

/// Room for the input of any one projection, on its way to being bytes.
pub struct InputRoom {
    mixed: Address,
    sizes: Address,
    lines: Address,
    scales: Address,
    balances: Address,
}

/// Rows of floats, and what is done to them before they are multiplied.
#[derive(Clone, Copy)]
pub enum Source {
    Plain(Address),
    Normalised {
        rows: Address,
        epsilon: f32,
    },
    /// Each row has all gates, and then all that they multiply.
    Gated(Address, Activation),
}

/// Where results go.
#[derive(Clone, Copy)]
pub enum Target {
    Replace(Address),
    AddTo(Address),
}

impl InputRoom {
    pub fn new(
        loader: &mut Loader,
        checks: &Checks,
        rows: usize,
        columns: usize,
    ) -> Result<Self, DeviceError> {
        Ok(Self {
            mixed: loader.reserve::<f32>(rows * columns)?,
            sizes: loader.reserve::<u32>(rows * columns.div_ceil(PART_VALUES))?,
            lines: loader.reserve::<i8>(2 * rows * columns)?,
            scales: loader.reserve::<f32>(rows)?,
            balances: checks.balances(),
        })
    }
}

impl GpuProjection {
    pub fn load(loader: &mut Loader, projection: &Projection) -> Result<Self, DeviceError> {
        let Projection { multipliers, precision, matrix, .. } = projection;
        let (columns, results) = (matrix.columns, matrix.rows());
        let step = (loader.gpu.buffer_bytes / columns).clamp(1, WORKGROUPS_MAX * FEW_RESULTS);
        let slabs = (0..results)
            .step_by(step)
            .map(|first| Slab::load(loader, projection, first..results.min(first + step)))
            .collect::<Result<_, _>>()?;
        Ok(Self {
            columns,
            results,
            precision: *precision,
            is_w4: matches!(matrix.values, Values::W4 { .. }),
            multipliers: loader.store_floats(multipliers)?,
            checks: loader.store(&matrix.checks())?,
            slabs,
        })
    }

    /// Projects so many `rows`, for which `room` is large enough. The target may be where the source is.
    pub fn record(
        &self,
        recorder: &Recorder<'_>,
        room: &InputRoom,
        rows: usize,
        source: Source,
        target: Target,
    ) -> Result<(), DeviceError> {
        self.round_input(recorder, room, rows, source)?;
        let (results, adds) = match target {
            Target::Replace(results) => (results, false),
            Target::AddTo(results) => (results, true),
        };
        let lines = rows * self.lines_per_row();
        for slab in &self.slabs {
            let (kernel, workgroups) = self.product_for(lines, slab.results.len());
            let Slab { weights, spacings, scales, biases, .. } = *slab;
            let own_results = results + (slab.results.start * size_of::<f32>()) as u64;
            recorder.dispatch(Dispatch {
                kernel,
                workgroups,
                addresses: &[
                    weights,
                    spacings,
                    scales,
                    biases,
                    room.lines,
                    room.scales,
                    own_results,
                    room.balances,
                ],
                numbers: &[
                    (self.columns / GROUP) as u32,
                    slab.results.len() as u32,
                    self.results as u32,
                    lines as u32,
                    self.lines_per_row() as u32,
                    u32::from(adds),
                    slab.results.start as u32,
                ],
            })?;
        }
        Ok(())
    }

    fn round_input(
        &self,
        recorder: &Recorder<'_>,
        room: &InputRoom,
        rows: usize,
        source: Source,
    ) -> Result<(), DeviceError> {
        let (workgroups, quads) =
            ([self.columns.div_ceil(PART_VALUES), rows], self.columns as u32 / 4);
        let (floats, gating) = match source {
            Source::Plain(rows) | Source::Normalised { rows, .. } => (rows, 0),
            Source::Gated(rows, Activation::Silu) => (rows, 1),
            Source::Gated(rows, Activation::Gelu) => (rows, 2),
            Source::Gated(rows, Activation::Clamped) => (rows, 3),
        };
        recorder.dispatch(Dispatch {
            kernel: Kernel::MixInput,
            workgroups,
            addresses: &[floats, self.multipliers, room.mixed, room.sizes],
            numbers: &[quads, mixing_block(self.columns) as u32, gating],
        })?;
        let (to_normalise, epsilon) = match source {
            Source::Normalised { rows, epsilon } => (rows, epsilon),
            Source::Plain(_) | Source::Gated(..) => (ABSENT, 0.0),
        };
        recorder.dispatch(Dispatch {
            kernel: Kernel::RoundInput,
            workgroups,
            addresses: &[
                to_normalise,
                room.mixed,
                room.sizes,
                room.lines,
                room.scales,
                self.checks,
                room.balances,
            ],
            numbers: &[
                quads,
                self.lines_per_row() as u32,
                self.precision.top().to_bits(),
                self.precision.unit().to_bits(),
                epsilon.to_bits(),
            ],
        })
    }

    /// The smallest kernel that takes so many `lines` of bytes, and its workgroups.
    fn product_for(&self, lines: usize, results: usize) -> (Kernel, [usize; 2]) {
        let is_w4 = self.is_w4;
        if lines <= FEW_LINES {
            let kernel = Kernel::ProductOfFew { lines: lines.next_power_of_two() as u32, is_w4 };
            return (kernel, [results.div_ceil(FEW_RESULTS), 1]);
        }
        let each = lines.div_ceil(TILE_THREADS_DOWN).next_power_of_two().min(THREAD_LINES_MAX);
        let tiles = [lines.div_ceil(each * TILE_THREADS_DOWN), results.div_ceil(TILE_RESULTS)];
        (Kernel::ProductOfMany { lines: each as u32, is_w4 }, tiles)
    }

    fn lines_per_row(&self) -> usize {
        match self.precision {
            Precision::OneByte => 1,
            Precision::TwoBytes => 2,
        }
    }
}

impl Slab {
    fn load(
        loader: &mut Loader,
        projection: &Projection,
        results: Range<usize>,
    ) -> Result<Self, DeviceError> {
        let matrix = &projection.matrix;
        let (start, end) = (results.start * matrix.columns, results.end * matrix.columns);
        let (weights, spacings) = match &matrix.values {
            Values::W8(values) => (loader.store(&values[start..end])?, ABSENT),
            Values::W4 { codes, groups } => {
                let spacings =
                    Vec::from_iter(groups[start / GROUP..end / GROUP].iter().map(|it| it.0));
                (loader.store(&codes[start / 2..end / 2])?, loader.store(&spacings)?)
            }
        };
        let scales = loader.store_floats(&matrix.scales[results.clone()])?;
        let biases =
            loader.store_optional(projection.biases.as_ref().map(|it| &it[results.clone()]))?;
        Ok(Self { results, weights, spacings, scales, biases })
    }
}
