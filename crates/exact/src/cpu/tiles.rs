//! The loops that multiply bytes, for weights, keys and values alike.
//!
//! A *panel* is 16 rows of a matrix, and a *step* is four of its columns. One line holds one step of one
//! panel, a row in each lane. So a lane's sum is a whole result, and nothing is ever added across lanes.
//! A *tile* is the sums of a few panels for a few inputs, which stay in registers.

use std::ops::Range;

use super::{
    isa::Isa,
    memory::{LANES, LINE_BYTES, Line},
};
use crate::GROUP;

/// The columns in a step.
pub const STEP: usize = 4;
/// The panels in a strip, which is the widest tile.
pub const PANELS: usize = 4;
/// The lines of codes that one group of columns takes in a strip.
pub const GROUP_LINES: usize = GROUP / STEP / 2 * PANELS;
/// The most inputs in a tile.
const ROWS_MAX: usize = 6;
/// Up to so many inputs, there is one tile, and it has room to add up what it reads.
const SUMMING_ROWS: usize = 2;

/// Part of a matrix.
#[derive(Clone, Copy)]
pub enum Factor<'a> {
    /// For each step, a line for each of so many `panels`.
    Bytes { lines: &'a [Line], panels: usize },
    /// A strip in W4. A group has four lines of `codes` for each panel, whose low halves are its first four
    /// steps, and whose high halves are the others. Its `scalings` are each panel's steps and offsets.
    /// An input's last line has the total of its bytes in each group.
    Codes { codes: &'a [Line], scalings: &'a [[[Line; 2]; PANELS]] },
}

/// A multiplication of some inputs with part of a matrix.
pub struct Multiplication<'a> {
    pub factor: Factor<'a>,
    /// How many inputs there are.
    pub rows: usize,
    /// Signed bytes, one for each column.
    pub inputs: &'a [Line],
    /// The lines from one input to the next.
    pub input_stride: usize,
    /// For each input, a line for each panel.
    pub sums: &'a mut [Line],
    /// The lines from one input's sums to the next's.
    pub sum_stride: usize,
    /// Whether to add to the sums, or to replace them.
    pub adds: bool,
    /// What will be needed next. It is fetched at an even pace, so that memory and arithmetic overlap.
    pub ahead: &'a [Line],
}

/// What the tiles of a multiplication do on the side.
struct Pass<I: Isa> {
    /// Where the next prefetch goes.
    ahead: *const u8,
    /// The bytes that it moves on for each line that is read.
    pace: usize,
    /// Of the lines that were read.
    sum: I::Vector,
}

impl<I: Isa> Pass<I> {
    /// Loads `WIDE` of `lines` for a tile of `ROWS` inputs.
    ///
    /// # Safety
    /// There must be so many.
    #[inline(always)]
    unsafe fn read<const ROWS: usize, const WIDE: usize>(
        &mut self,
        isa: I,
        lines: *const Line,
    ) -> [I::Vector; WIDE] {
        let (mut vectors, mut sum) = ([isa.zero(); WIDE], isa.zero());
        for (at, vector) in vectors.iter_mut().enumerate() {
            // SAFETY: the caller's promise is the same.
            *vector = isa.load(unsafe { &*lines.add(at) });
            sum = isa.add(sum, *vector);
            isa.prefetch(self.ahead.wrapping_add(at * LINE_BYTES));
        }
        self.ahead = self.ahead.wrapping_add(WIDE * self.pace);
        if ROWS <= SUMMING_ROWS {
            self.sum = isa.add(self.sum, sum);
        }
        vectors
    }
}

impl Multiplication<'_> {
    /// For a few inputs it also gives the sum of the factor's bytes or codes, as [`Isa::sum`] would. Memory
    /// sets the pace then, and would stand idle during a second pass.
    #[inline(never)]
    pub fn run<I: Isa>(mut self, isa: I) -> Option<Line> {
        self.assert_in_bounds();
        isa.enter(
            #[inline(always)]
            || {
                let tiles = self.rows.div_ceil(I::SUMS.min(ROWS_MAX));
                let (Factor::Bytes { lines, .. } | Factor::Codes { codes: lines, .. }) =
                    self.factor;
                let pace = size_of_val(self.ahead).div_ceil(tiles * lines.len());
                let pass = &mut Pass { ahead: self.ahead.as_ptr().cast(), pace, sum: isa.zero() };
                // Tiles are of nearly one size, since a thin one would wait for its loads.
                let (least, larger) = (self.rows / tiles, self.rows % tiles);
                let mut row = 0;
                for tile in 0..tiles {
                    let rows = least + usize::from(tile < larger);
                    match rows {
                        1 => self.all_panels::<I, 1>(isa, row, pass),
                        2 => self.all_panels::<I, 2>(isa, row, pass),
                        3 => self.all_panels::<I, 3>(isa, row, pass),
                        4 => self.all_panels::<I, 4>(isa, row, pass),
                        5 if I::SUMS >= 5 => self.all_panels::<I, 5>(isa, row, pass),
                        6 if I::SUMS >= 6 => self.all_panels::<I, 6>(isa, row, pass),
                        _ => unreachable!("a tile of {rows} rows"),
                    }
                    row += rows;
                }
                (self.rows <= SUMMING_ROWS).then(|| bytemuck::cast(pass.sum))
            },
        )
    }

    /// What lets the loops go without checks of their own.
    #[inline(always)]
    fn assert_in_bounds(&self) {
        let (panels, input_lines) = match self.factor {
            Factor::Bytes { lines, panels } => (panels, (lines.len() / panels).div_ceil(LANES)),
            Factor::Codes { codes, scalings } => {
                assert!(codes.len() == scalings.len() * GROUP_LINES && scalings.len() <= LANES);
                assert!(scalings.len() * GROUP / STEP <= self.input_stride * LANES);
                (PANELS, self.input_stride)
            }
        };
        assert!(self.rows > 0);
        assert!((self.rows - 1) * self.input_stride + input_lines <= self.inputs.len());
        assert!((self.rows - 1) * self.sum_stride + panels <= self.sums.len());
    }

    #[inline(always)]
    fn all_panels<I: Isa, const ROWS: usize>(&mut self, isa: I, row: usize, pass: &mut Pass<I>) {
        let (panels, sums_each) = match self.factor {
            Factor::Bytes { panels, .. } => (panels, 1),
            Factor::Codes { .. } => (PANELS, 2),
        };
        let mut left: Range<usize> = 0..panels;
        while ROWS * PANELS * sums_each <= I::SUMS && left.len() >= PANELS {
            self.tile::<I, ROWS, PANELS>(isa, row, left.start, pass);
            left.start += PANELS;
        }
        for panel in left {
            self.tile::<I, ROWS, 1>(isa, row, panel, pass);
        }
    }

    /// The tile of `ROWS` inputs from `row` on, and `WIDE` panels from `panel` on.
    #[inline(always)]
    #[expect(clippy::needless_range_loop, reason = "plain counted loops are sure to be unrolled")]
    fn tile<I: Isa, const ROWS: usize, const WIDE: usize>(
        &mut self,
        isa: I,
        row: usize,
        panel: usize,
        pass: &mut Pass<I>,
    ) {
        let (stride, sum_stride) = (self.input_stride * LANES, self.sum_stride);
        // SAFETY: `assert_in_bounds` has passed, and `run` asks only for rows and panels that there are.
        unsafe {
            let inputs = self.inputs.as_ptr().cast::<i32>().add(row * stride);
            let stored = self.sums.as_mut_ptr().add(row * sum_stride + panel);
            let mut sums = [[isa.zero(); WIDE]; ROWS];
            if self.adds {
                for r in 0..ROWS {
                    for p in 0..WIDE {
                        sums[r][p] = isa.load(&*stored.add(r * sum_stride + p));
                    }
                }
            }
            match self.factor {
                Factor::Bytes { lines, panels } => {
                    for (step, lines) in lines.chunks_exact(panels).enumerate() {
                        let weights = pass.read::<ROWS, WIDE>(isa, lines.as_ptr().add(panel));
                        for r in 0..ROWS {
                            let input = *inputs.add(r * stride + step);
                            for p in 0..WIDE {
                                sums[r][p] = isa.dot(sums[r][p], weights[p], input);
                            }
                        }
                    }
                }
                Factor::Codes { codes, scalings } => {
                    let groups = codes.as_chunks::<GROUP_LINES>().0.iter().zip(scalings);
                    for (group, (codes, scalings)) in groups.enumerate() {
                        let mut partial = [[isa.zero(); WIDE]; ROWS];
                        for step in 0..4 {
                            let lines = pass
                                .read::<ROWS, WIDE>(isa, codes.as_ptr().add(step * PANELS + panel));
                            for p in 0..WIDE {
                                let halves = isa.nibbles(lines[p]);
                                for half in 0..2 {
                                    for r in 0..ROWS {
                                        let input =
                                            *inputs.add(r * stride + 8 * group + 4 * half + step);
                                        partial[r][p] =
                                            isa.dot_codes(partial[r][p], halves[half], input);
                                    }
                                }
                            }
                        }
                        for p in 0..WIDE {
                            let [steps, offsets] = scalings.get_unchecked(panel + p);
                            let scaling = [isa.load(steps), isa.load(offsets)];
                            for r in 0..ROWS {
                                let total = *inputs.add((r + 1) * stride - LANES + group);
                                sums[r][p] =
                                    isa.add_group(sums[r][p], partial[r][p], scaling, total);
                            }
                        }
                    }
                }
            }
            for r in 0..ROWS {
                for p in 0..WIDE {
                    *stored.add(r * sum_stride + p) = bytemuck::cast(sums[r][p]);
                }
            }
        }
    }
}
