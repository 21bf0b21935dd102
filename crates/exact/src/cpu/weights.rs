//! A projection's weights, laid out in the order in which a product reads them.
//!
//! A *strip* is 64 rows. It is stored as blocks of 512 columns, which fit in the nearest cache, and then
//! its scales and biases. Each of those parts is [sealed](super::memory) by a last line of its own.
//! A block of W4 has its [groups](super::tiles::Factor::Codes) and then its codes.

use std::ops::Range;

use bytemuck::cast_slice_mut;

use super::{
    isa::{Isa, Portable},
    memory::{LANES, Line, Lines, RUN_LINES_MAX},
    shared::Shared,
    team::{Effort, Team},
    tiles::{GROUP_LINES, PANELS, STEP},
};
use crate::{Activation, DeviceError, GROUP, Precision, Projection, Values};

/// The rows in a strip.
pub const STRIP: usize = PANELS * LANES;
/// The columns in a block.
pub const BLOCK_COLUMNS: usize = 512;
/// A strip's scales, its biases and their seal.
const TAIL_LINES: usize = 2 * PANELS + 1;

/// A [`Projection`] on the processor.
pub struct Weights {
    pub layout: Layout,
    pub multipliers: Vec<f32>,
    pub precision: Precision,
    pub lines: Lines,
}

/// Where everything is in [`Weights::lines`].
#[derive(Clone, Copy, Hash)]
pub struct Layout {
    pub columns: usize,
    /// How many values a product gives for each input.
    pub results: usize,
    pub is_w4: bool,
    pub has_biases: bool,
    /// With one, a strip is 32 gates and then what they multiply, and gives 32 results.
    pub gate: Option<Activation>,
}

impl Layout {
    pub fn results_per_strip(&self) -> usize {
        if self.gate.is_some() { STRIP / 2 } else { STRIP }
    }

    pub fn strips(&self) -> usize {
        self.results.div_ceil(self.results_per_strip())
    }

    pub fn blocks(&self) -> usize {
        self.columns.div_ceil(BLOCK_COLUMNS)
    }

    pub fn block_columns(&self, block: usize) -> usize {
        BLOCK_COLUMNS.min(self.columns - block * BLOCK_COLUMNS)
    }

    pub fn strip_lines(&self) -> usize {
        self.tail().end
    }

    /// Where one block is in its strip.
    pub fn block(&self, block: usize) -> Range<usize> {
        let start = block * (self.lines_for(BLOCK_COLUMNS) + 1);
        start..start + self.lines_for(self.block_columns(block)) + 1
    }

    /// Where the scales and biases are in their strip.
    pub fn tail(&self) -> Range<usize> {
        let start = self.lines_for(self.columns) + self.blocks();
        start..start + TAIL_LINES
    }

    fn lines_for(&self, columns: usize) -> usize {
        if self.is_w4 { columns / GROUP * (GROUP_LINES + 1) } else { columns / STEP * PANELS }
    }

    /// The matrix's row that is at `place` in `strip`. The last strip may have empty places.
    fn source_row(&self, strip: usize, place: usize) -> Option<usize> {
        let each = self.results_per_strip();
        let result = strip * each + place % each;
        (result < self.results).then_some(result + place / each * self.results)
    }
}

impl Weights {
    /// With a `gate`, the projection gives all gates and then all that they multiply.
    pub fn pack<I: Isa>(
        team: &Team,
        projection: &Projection,
        gate: Option<Activation>,
    ) -> Result<Self, DeviceError> {
        let matrix = &projection.matrix;
        let layout = Layout {
            columns: matrix.columns,
            results: matrix.rows() / if gate.is_some() { 2 } else { 1 },
            is_w4: matches!(matrix.values, Values::W4 { .. }),
            has_biases: projection.biases.is_some(),
            gate,
        };
        let mut lines = Lines::dense(layout.strips() * layout.strip_lines())?;
        let shared = Shared::new(&mut lines);
        team.for_each(layout.strips(), Effort::Large, &|strip, _| {
            // SAFETY: each strip is one task's.
            let lines = unsafe { shared.row(strip, layout.strip_lines()) };
            let rows =
                Vec::from_iter((0..STRIP).map_while(|place| layout.source_row(strip, place)));
            for block in 0..layout.blocks() {
                let lines = &mut lines[layout.block(block)];
                for (place, row) in rows.iter().enumerate() {
                    let first = row * layout.columns + block * BLOCK_COLUMNS;
                    let range = first..first + layout.block_columns(block);
                    pack_row(&matrix.values, range, I::BIAS, place, lines);
                }
                seal(lines);
            }
            let tail = &mut lines[layout.tail()];
            let floats: &mut [f32] = cast_slice_mut(tail);
            for (place, row) in rows.iter().enumerate() {
                floats[place] = matrix.scales[*row];
                floats[STRIP + place] = projection.biases.as_ref().map_or(0.0, |it| it[*row]);
            }
            seal(tail);
        });
        let multipliers = projection.multipliers.clone();
        Ok(Self { layout, multipliers, precision: projection.precision, lines })
    }
}

/// Makes `lines` sealed, by setting the last of them.
pub fn seal(lines: &mut [Line]) {
    assert!(lines.len() <= RUN_LINES_MAX);
    let (last, others) = lines.split_last_mut().expect("there is a line for the checksum");
    *last = Portable.sum(Line::ZERO, others);
}

/// Puts the `range` of `values`, which is part of one row, at its `place` in a `block`.
fn pack_row(values: &Values, range: Range<usize>, bias: u8, place: usize, block: &mut [Line]) {
    let words: &mut [[u8; STEP]] = cast_slice_mut(block);
    match values {
        Values::W8(values) => {
            for (step, four) in values[range].as_chunks::<STEP>().0.iter().enumerate() {
                words[step * STRIP + place] = four.map(|it| it as u8 ^ bias);
            }
        }
        Values::W4 { codes, groups } => {
            let groups = &groups[range.start / GROUP..range.end / GROUP];
            for (at, group) in groups.iter().enumerate() {
                let word = &mut words[at * LANES + place % LANES];
                let bits = u32::from(group.0) << (8 * (place / LANES));
                *word = (u32::from_ne_bytes(*word) | bits).to_ne_bytes();
            }
            let codes = codes[range.start / 2..range.end / 2].as_chunks::<STEP>().0;
            for (step, four) in codes.iter().enumerate() {
                words[groups.len() * LANES + step * STRIP + place] = *four;
            }
        }
    }
}
