//! The loops that multiply bytes, for weights, keys and values alike.
//!
//! A *panel* is 16 rows of a matrix, and a *step* is four of its columns. One line holds one step of one
//! panel, a row in each lane. So a lane's sum is a whole result, and nothing is ever added across lanes.
//! A *tile* is the sums of a few panels for a few inputs, which stay in registers.

use std::mem::MaybeUninit;

use super::{
    isa::Isa,
    memory::{LANES, LINE_BYTES, Line, factors},
};
use crate::{GROUP, Group};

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
    /// steps, and whose high halves are the others. It has one line of `groups`, in which
    /// byte `p` of a lane is the [`Group`] of panel `p`.
    /// An input's last line has the total of its bytes in each group.
    Codes { codes: &'a [Line], groups: &'a [Line] },
}

impl<'a> Factor<'a> {
    /// Its bytes or its codes.
    #[inline(always)]
    pub fn lines(self) -> &'a [Line] {
        let (Self::Bytes { lines, .. } | Self::Codes { codes: lines, .. }) = self;
        lines
    }

    /// Whether a multiplication with so many inputs goes through it once, from start to end.
    #[inline(always)]
    pub fn is_read_in_order<I: Isa>(self, rows: usize) -> bool {
        rows <= ROWS_MAX && self.fits_wide::<I>(rows)
    }

    /// Whether the sums of a whole strip for so many inputs fit in the registers.
    #[inline(always)]
    fn fits_wide<I: Isa>(self, rows: usize) -> bool {
        let sums_each = if matches!(self, Self::Codes { .. }) { 2 } else { 1 };
        rows * PANELS * sums_each <= I::SUMS
    }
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

/// For each group and panel, its steps and offsets. The tiles of the first inputs work them out.
type Scalings = [[MaybeUninit<[Line; 2]>; PANELS]; LANES];

/// What the tiles of a multiplication do on the side.
#[derive(Clone, Copy)]
struct Pass {
    /// Where the next prefetch goes.
    ahead: *const u8,
    /// The bytes that it moves on for each line that is read.
    pace: usize,
    /// The checksum of the lines that were read.
    sum: Line,
}

impl Pass {
    /// Takes over from the `copy` that a tile of `ROWS` inputs kept in registers.
    #[inline(always)]
    fn follow<const ROWS: usize>(&mut self, copy: Self) {
        self.ahead = copy.ahead;
        if ROWS <= SUMMING_ROWS {
            self.sum = copy.sum;
        }
    }

    /// Loads `WIDE` of `lines` for a tile of `ROWS` inputs.
    ///
    /// # Safety
    /// There must be so many.
    #[inline(always)]
    unsafe fn read<I: Isa, const ROWS: usize, const WIDE: usize>(
        &mut self,
        isa: I,
        lines: *const Line,
    ) -> [I::Vector; WIDE] {
        let (mut vectors, mut sum) = ([isa.zero(); WIDE], isa.zero());
        for (at, vector) in vectors.iter_mut().enumerate() {
            // SAFETY: the caller's promise is the same.
            *vector = isa.load(unsafe { &*lines.add(at) });
            sum = isa.weigh(sum, *vector, factors(lines)[at]);
            isa.prefetch(
                self.ahead.wrapping_add(at * LINE_BYTES),
                ROWS <= SUMMING_ROWS && WIDE == PANELS,
            );
        }
        self.ahead = self.ahead.wrapping_add(WIDE * self.pace);
        if ROWS <= SUMMING_ROWS {
            self.sum = bytemuck::cast(isa.add(isa.load(&self.sum), sum));
        }
        vectors
    }
}

impl Multiplication<'_> {
    /// For a few inputs it also gives the sum of the factor's bytes or codes, as [`Isa::sum`] would. Memory
    /// sets the pace then, and would stand idle during a second pass.
    #[inline(always)]
    pub fn run<I: Isa>(mut self, isa: I) -> Option<Line> {
        self.assert_in_bounds();
        let tiles = self.rows.div_ceil(I::SUMS.min(ROWS_MAX));
        let lines = self.factor.lines();
        let pace = (size_of_val(self.ahead) as u32).div_ceil((tiles * lines.len()) as u32) as usize;
        let mut pass = Pass { ahead: self.ahead.as_ptr().cast(), pace, sum: Line::ZERO };
        let side = &mut (&mut pass, &mut [[MaybeUninit::uninit(); PANELS]; LANES]);
        // Tiles are of nearly one size, since a thin one would wait for its loads.
        let (least, larger) = (self.rows / tiles, self.rows % tiles);
        let mut row = 0;
        for tile in 0..tiles {
            let rows = least + usize::from(tile < larger);
            match rows {
                1 => self.all_panels::<I, 1>(isa, row, side),
                2 => self.all_panels::<I, 2>(isa, row, side),
                3 => self.all_panels::<I, 3>(isa, row, side),
                4 => self.all_panels::<I, 4>(isa, row, side),
                5 if I::SUMS >= 5 => self.all_panels::<I, 5>(isa, row, side),
                6 if I::SUMS >= 6 => self.all_panels::<I, 6>(isa, row, side),
                _ => unreachable!("a tile of {rows} rows"),
            }
            row += rows;
        }
        (self.rows <= SUMMING_ROWS).then_some(pass.sum)
    }

    /// What lets the loops go without checks of their own.
    #[inline(always)]
    fn assert_in_bounds(&self) {
        let (panels, input_lines) = match self.factor {
            Factor::Bytes { lines, panels } => (panels, (lines.len() / panels).div_ceil(LANES)),
            Factor::Codes { codes, groups } => {
                assert!(codes.len() == groups.len() * GROUP_LINES && groups.len() <= LANES);
                assert!(groups.len() * GROUP / STEP <= self.input_stride * LANES);
                (PANELS, self.input_stride)
            }
        };
        assert!(self.rows > 0);
        assert!((self.rows - 1) * self.input_stride + input_lines <= self.inputs.len());
        assert!((self.rows - 1) * self.sum_stride + panels <= self.sums.len());
    }

    #[inline(always)]
    fn all_panels<I: Isa, const ROWS: usize>(
        &mut self,
        isa: I,
        row: usize,
        side: &mut (&mut Pass, &mut Scalings),
    ) {
        let panels = if let Factor::Bytes { panels, .. } = self.factor { panels } else { PANELS };
        let mut panel = 0;
        while panel < panels {
            if self.factor.fits_wide::<I>(ROWS) && panel + PANELS <= panels {
                self.tile::<I, ROWS, PANELS>(isa, (row, panel), side);
                panel += PANELS;
            } else {
                self.tile::<I, ROWS, 1>(isa, (row, panel), side);
                panel += 1;
            }
        }
    }

    /// The tile of `ROWS` inputs from `row` on, and `WIDE` panels from `panel` on. Each loop is a function of
    /// its own, or the compiler would keep some sums in memory.
    #[inline(always)]
    fn tile<I: Isa, const ROWS: usize, const WIDE: usize>(
        &mut self,
        isa: I,
        (row, panel): (usize, usize),
        (pass, scalings): &mut (&mut Pass, &mut Scalings),
    ) {
        let tile = Tile::<I, ROWS, WIDE> {
            isa,
            panel,
            inputs: self.inputs[row * self.input_stride..].as_ptr().cast(),
            input_stride: self.input_stride * LANES,
            sums: self.sums[row * self.sum_stride + panel..].as_mut_ptr(),
            sum_stride: self.sum_stride,
            adds: self.adds,
        };
        // SAFETY: `assert_in_bounds` has passed, and `run` asks only for rows and panels that there are.
        // It starts at row 0.
        unsafe {
            match self.factor {
                Factor::Bytes { lines, panels } => apart(
                    isa,
                    #[inline(always)]
                    || tile.add_bytes(lines, panels, pass),
                ),
                Factor::Codes { codes, groups } => apart(
                    isa,
                    #[inline(always)]
                    || tile.add_codes(codes, groups, (scalings, row == 0), pass),
                ),
            }
        }
    }
}

#[inline(never)]
fn apart(isa: impl Isa, work: impl FnOnce()) {
    isa.enter(work);
}

/// Where a tile's inputs and sums are. Its functions are safe if all of those exist, and its panels too.
#[derive(Clone, Copy)]
struct Tile<I, const ROWS: usize, const WIDE: usize> {
    isa: I,
    panel: usize,
    inputs: *const i32,
    input_stride: usize,
    sums: *mut Line,
    sum_stride: usize,
    adds: bool,
}

#[expect(clippy::needless_range_loop, reason = "plain counted loops are sure to be unrolled")]
#[expect(unsafe_op_in_unsafe_fn, reason = "all rests on the one condition above")]
impl<I: Isa, const ROWS: usize, const WIDE: usize> Tile<I, ROWS, WIDE> {
    #[inline(always)]
    unsafe fn add_bytes(self, lines: &[Line], panels: usize, outer_pass: &mut Pass) {
        let (isa, mut sums, mut pass) = (self.isa, self.load(), *outer_pass);
        for (step, lines) in lines.chunks_exact(panels).enumerate() {
            let weights = pass.read::<I, ROWS, WIDE>(isa, lines.as_ptr().add(self.panel));
            for r in 0..ROWS {
                let input = self.input(r, step);
                for p in 0..WIDE {
                    sums[r][p] = isa.dot(sums[r][p], weights[p], input);
                }
            }
        }
        self.store(sums);
        outer_pass.follow::<ROWS>(pass);
    }

    /// Unless it `is_first`, a tile of the same panels must have written the `scalings`.
    #[inline(always)]
    unsafe fn add_codes(
        self,
        codes: &[Line],
        groups: &[Line],
        (scalings, is_first): (&mut Scalings, bool),
        outer_pass: &mut Pass,
    ) {
        let (isa, mut sums, mut pass) = (self.isa, self.load(), *outer_pass);
        let each = codes.as_chunks::<GROUP_LINES>().0.iter().zip(groups).zip(scalings);
        for (group, ((codes, groups), scalings)) in each.enumerate() {
            let mut partial = [[isa.zero(); WIDE]; ROWS];
            for step in 0..4 {
                let lines =
                    pass.read::<I, ROWS, WIDE>(isa, codes.as_ptr().add(step * PANELS + self.panel));
                for p in 0..WIDE {
                    let halves = isa.nibbles(lines[p]);
                    for half in 0..2 {
                        for r in 0..ROWS {
                            let input = self.input(r, 8 * group + 4 * half + step);
                            partial[r][p] = isa.dot_codes(partial[r][p], halves[half], input);
                        }
                    }
                }
            }
            for p in 0..WIDE {
                let kept = scalings.get_unchecked_mut(self.panel + p);
                // With no branch here, a thin tile's whole group stays in registers.
                if is_first || ROWS <= SUMMING_ROWS {
                    let [steps, offsets] = scaling(groups, self.panel + p);
                    kept.write([Line(steps.0.map(|step| step * I::STEP_FACTOR)), offsets]);
                }
                let [steps, offsets] = kept.assume_init_ref();
                let both = [isa.load(steps), isa.load(offsets)];
                for r in 0..ROWS {
                    let total = self.input(r, self.input_stride - LANES + group);
                    sums[r][p] = isa.add_group(sums[r][p], partial[r][p], both, total);
                }
            }
        }
        self.store(sums);
        outer_pass.follow::<ROWS>(pass);
    }

    #[inline(always)]
    unsafe fn input(self, row: usize, word: usize) -> i32 {
        *self.inputs.add(row * self.input_stride + word)
    }

    #[inline(always)]
    unsafe fn load(self) -> [[I::Vector; WIDE]; ROWS] {
        let mut sums = [[self.isa.zero(); WIDE]; ROWS];
        if self.adds {
            for r in 0..ROWS {
                for p in 0..WIDE {
                    sums[r][p] = self.isa.load(&*self.sums.add(r * self.sum_stride + p));
                }
            }
        }
        sums
    }

    #[inline(always)]
    unsafe fn store(self, sums: [[I::Vector; WIDE]; ROWS]) {
        for r in 0..ROWS {
            for p in 0..WIDE {
                *self.sums.add(r * self.sum_stride + p) = bytemuck::cast(sums[r][p]);
            }
        }
    }
}

/// The steps and the offsets of one `panel`, from a line of `groups`.
#[inline(always)]
pub fn scaling(groups: &Line, panel: usize) -> [Line; 2] {
    let [mut steps, mut offsets] = [Line::default(); 2];
    for lane in 0..LANES {
        let group = Group((groups.0[lane] >> (8 * panel)) as u8);
        (steps.0[lane], offsets.0[lane]) = (group.step(), group.offset());
    }
    [steps, offsets]
}
