//! A projection of a batch: its rows are rounded, and then multiplied strip by strip.

use std::{
    ops::Range,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use bytemuck::{Pod, Zeroable, cast_slice, cast_slice_mut};

use super::{
    floats::{Byte, Rounding, join, mix, unbiased},
    isa::Isa,
    memory::{Buffer, LANES, LINE_BYTES, Line, factors},
    processor::Processor,
    shared::Shared,
    team::{Effort, Scratch},
    tiles::{Factor, GROUP_LINES, Multiplication, PANELS, scaling},
    weights::{BLOCK_COLUMNS, STRIP, Weights},
};
use crate::{
    Activation, DeviceError, GROUP, Precision,
    definition::{
        scalar::{gated, tame},
        vector::norm_factor,
    },
};

/// One block of one input: its bytes, and a line with the total of each group.
const INPUT_LINES: usize = BLOCK_COLUMNS / LINE_BYTES + 1;
/// With more bytes of inputs in a task, they would leave the processor's cache between strips.
const TASK_BYTES: usize = 2 << 20;
/// A task may have so many rows in any case, or it would read the weights too often.
const TASK_ROWS: usize = 128;

/// Multiplying so many rows with a line takes about as long as reading it from memory.
const ROWS_PER_READ: usize = 4;

/// The lines by which prefetches lead weights that are read once and in order. Else they lead by a block.
const STREAM_AHEAD: usize = 128;

/// Room for a batch's rounded rows.
#[derive(Default)]
pub struct Inputs {
    /// For each block of columns, for each row, for each [`Byte`], [`INPUT_LINES`].
    lines: Buffer,
    summaries: Buffer,
}

/// What a product needs to know of a rounded row.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Summary {
    scale: f32,
    /// The sum of each of its [`Byte`]s.
    totals: [i32; 2],
}

/// What a block of weights is multiplied as.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Form {
    Bytes,
    Codes,
    /// The bytes that its codes stand for.
    Expanded,
}

impl Form {
    #[inline(always)]
    fn of<I: Isa>(weights: &Weights, rows: usize) -> Self {
        match weights.layout.is_w4 {
            false => Self::Bytes,
            true if rows < I::EXPANDS_FROM => Self::Codes,
            true => Self::Expanded,
        }
    }
}

/// A projection under way.
struct Product<'a> {
    weights: &'a Weights,
    inputs: &'a [Line],
    summaries: &'a [Summary],
    output: Shared<'a, f32>,
}

impl<I: Isa> Processor<I> {
    /// Sets `output` to the projection of `rows`. With an `epsilon`, each is normalised first.
    pub fn project(
        &self,
        weights: &Weights,
        (rows, epsilon): (&[f32], Option<f32>),
        room: &mut Inputs,
        output: &mut [f32],
    ) -> Result<(), DeviceError> {
        let (isa, layout) = (self.isa, &weights.layout);
        let (inputs, summaries) = self.round(weights, rows, epsilon, room);
        let count = summaries.len();
        let product = Product { weights, inputs, summaries, output: Shared::new(output) };

        // A narrow matrix has too few strips to keep all threads busy, so its rows are cut up further.
        let wanted = (4 * self.team.threads()).div_ceil(layout.strips().max(1)).min(count / 48);
        let parts = count.div_ceil(TASK_ROWS.max(TASK_BYTES / layout.columns)).max(wanted);
        let is_damaged = AtomicBool::new(false);
        let bytes = size_of_val(&weights.lines[..]) * count.div_ceil(ROWS_PER_READ);
        self.team.for_each(parts * layout.strips(), Effort::of(bytes), &|task, scratch| {
            let (part, strip) = (task / layout.strips(), task % layout.strips());
            let rows = part * count / parts..(part + 1) * count / parts;
            let is_sealed = isa.enter(
                #[inline(always)]
                || product.strip(isa, strip, rows, scratch),
            );
            if !is_sealed {
                is_damaged.store(true, Relaxed);
            }
        });
        if is_damaged.into_inner() { Err(DeviceError::Damaged("weights".into())) } else { Ok(()) }
    }

    /// As [`product_input`](crate::definition::vector::product_input), for each of `rows`.
    fn round<'a>(
        &self,
        weights: &Weights,
        rows: &[f32],
        epsilon: Option<f32>,
        room: &'a mut Inputs,
    ) -> (&'a [Line], &'a [Summary]) {
        let (isa, columns, bytes) =
            (self.isa, weights.layout.columns, Byte::all(weights.precision));
        let count = rows.len() / columns;
        let lines =
            room.lines.take::<Line>(weights.layout.blocks() * count * bytes.len() * INPUT_LINES);
        let summaries = room.summaries.take(count);
        let (shared_lines, shared_summaries) = (Shared::new(lines), Shared::new(summaries));
        self.for_each_row(
            count,
            columns,
            #[inline(always)]
            |index, [mixed, ..]| {
                let (row, mixed) =
                    (&rows[index * columns..][..columns], mixed.take::<f32>(columns));
                for ((mixed, value), multiplier) in
                    mixed.iter_mut().zip(row).zip(&weights.multipliers)
                {
                    *mixed = tame(value * multiplier);
                }
                mix(isa, mixed);
                let rounding = Rounding::of(mixed, weights.precision);
                let mut summary = Summary { scale: rounding.scale, totals: [0; 2] };
                if let Some(epsilon) = epsilon {
                    summary.scale *= norm_factor(row, epsilon);
                }
                for (block, values) in mixed.chunks(BLOCK_COLUMNS).enumerate() {
                    for (at, byte) in bytes.iter().enumerate() {
                        let input = (block * count + index) * bytes.len() + at;
                        // SAFETY: each row is one task's.
                        let lines = unsafe { shared_lines.row(input, INPUT_LINES) };
                        let (totals, lines) = lines.split_last_mut().expect("it has lines");
                        let integers: &mut [i8] = cast_slice_mut(lines);
                        summary.totals[at] += rounding.write(values, *byte, integers);
                        if Form::of::<I>(weights, count) == Form::Codes {
                            for (total, group) in
                                totals.0.iter_mut().zip(integers.as_chunks::<GROUP>().0)
                            {
                                *total = group.iter().map(|it| i16::from(*it)).sum::<i16>().into();
                            }
                        }
                    }
                }
                // SAFETY: each row is one task's.
                unsafe { shared_summaries.row(index, 1)[0] = summary };
            },
        );
        (lines, summaries)
    }
}

impl Product<'_> {
    /// Writes one strip's results for some `rows`. Says whether its weights were as they were stored.
    #[inline(always)]
    fn strip<I: Isa>(
        &self,
        isa: I,
        strip: usize,
        rows: Range<usize>,
        scratch: &mut Scratch,
    ) -> bool {
        let [sums, unpacked, ..] = scratch;
        let (layout, count) = (&self.weights.layout, self.summaries.len());
        let bytes = Byte::all(self.weights.precision).len();
        let lines = &self.weights.lines[strip * layout.strip_lines()..];
        let sums = sums.take::<Line>(rows.len() * bytes * PANELS);
        let form = Form::of::<I>(self.weights, count);
        let mut is_sealed = true;
        for block in 0..layout.blocks() {
            let place = layout.block(block);
            let sealed = &lines[place.clone()];
            let group_lines = if layout.is_w4 { layout.block_columns(block) / GROUP } else { 0 };
            let (stored, seal) = sealed.split_at(sealed.len() - 1);
            let (groups, values) = stored.split_at(group_lines);
            let direct = match form {
                Form::Bytes => Factor::Bytes { lines: values, panels: PANELS },
                Form::Codes | Form::Expanded => Factor::Codes { codes: values, groups },
            };
            let is_streamed =
                form != Form::Expanded && direct.is_read_in_order::<I>(rows.len() * bytes);
            let later = &lines[place.start
                + sealed.len().min(if is_streamed { STREAM_AHEAD } else { usize::MAX })..];
            let ahead = &later[..later.len().min(stored.len())];
            let (factor, expanded_sum) = if form == Form::Expanded {
                let lines = unpacked.take(2 * values.len());
                let sum = expand(isa, groups, values, lines);
                (Factor::Bytes { lines, panels: PANELS }, Some(sum))
            } else {
                (direct, None)
            };
            let multiplication = Multiplication {
                factor,
                rows: rows.len() * bytes,
                inputs: &self.inputs[(block * count + rows.start) * bytes * INPUT_LINES..],
                input_stride: INPUT_LINES,
                sums,
                sum_stride: PANELS,
                adds: block > 0,
                ahead,
            };
            let sum = expanded_sum.or(multiplication.run(isa));
            let sum = if let Some(sum) = sum { sum } else { isa.sum(Line::ZERO, values) };
            is_sealed &= isa.completes(isa.sum(sum, groups), seal);
        }

        let tail = &lines[layout.tail()];
        for (row, sums) in rows.zip(sums.chunks_exact(bytes * PANELS)) {
            let Summary { scale, totals } = self.summaries[row];
            // Codes are multiplied as they are, with no bias.
            let totals = if form == Form::Codes { [0; 2] } else { totals };
            self.finish::<I>(
                strip,
                row,
                cast_slice(sums),
                Summary { scale, totals },
                cast_slice(tail),
            );
        }
        is_sealed && isa.is_sealed(tail)
    }

    /// Turns the `sums` of one strip and one row into results. `tail` has the scales and then the biases.
    #[inline(always)]
    fn finish<I: Isa>(&self, strip: usize, row: usize, sums: &[i32], input: Summary, tail: &[f32]) {
        let mut values = [0.0; STRIP];
        let (low, high) = sums.split_at(STRIP);
        match self.weights.precision {
            Precision::OneByte => {
                for (value, sum) in values.iter_mut().zip(low) {
                    *value = unbiased::<I>(*sum, input.totals[0]) as f32;
                }
            }
            Precision::TwoBytes => {
                for ((value, low), high) in values.iter_mut().zip(low).zip(&high[..STRIP]) {
                    *value = join(
                        unbiased::<I>(*low, input.totals[0]),
                        unbiased::<I>(*high, input.totals[1]),
                    ) as f32;
                }
            }
        }
        for (value, scale) in values.iter_mut().zip(&tail[..STRIP]) {
            *value = tame(*value * scale * input.scale);
        }
        if self.weights.layout.has_biases {
            for (value, bias) in values.iter_mut().zip(&tail[STRIP..2 * STRIP]) {
                *value = tame(*value + bias);
            }
        }

        let layout = &self.weights.layout;
        let first = strip * layout.results_per_strip();
        let length = layout.results_per_strip().min(layout.results - first);
        let start = row * layout.results + first;
        // SAFETY: these results of this row are one task's.
        let output = unsafe { self.output.part(start..start + length) };
        if let Some(activation) = layout.gate {
            // With the choice inside the loop, the compiler would not vectorise it.
            match activation {
                Activation::Silu => write_gated(Activation::Silu, &values, output),
                Activation::Gelu => write_gated(Activation::Gelu, &values, output),
                Activation::Clamped => write_gated(Activation::Clamped, &values, output),
            }
        } else if let Ok(whole) = <&mut [f32; STRIP]>::try_from(&mut *output) {
            *whole = values;
        } else {
            output.copy_from_slice(&values[..length]);
        }
    }
}

/// `values` has the gates, and then what they multiply.
#[inline(always)]
fn write_gated(activation: Activation, values: &[f32; STRIP], output: &mut [f32]) {
    let mut results = [0.0; STRIP / 2];
    for (at, result) in results.iter_mut().enumerate() {
        *result = gated(activation, values[at], values[STRIP / 2 + at]);
    }
    output[..STRIP / 2].copy_from_slice(&results);
}

/// Writes the bytes that a block of W4 stands for to `lines`. Gives the codes' checksum.
#[inline(always)]
fn expand<I: Isa>(isa: I, groups: &[Line], codes: &[Line], lines: &mut [Line]) -> Line {
    const EACH_BYTE: i32 = 0x0101_0101;
    let mut sum = isa.zero();
    let pairs = groups.iter().zip(codes.as_chunks::<GROUP_LINES>().0);
    for ((groups, codes), lines) in pairs.zip(lines.as_chunks_mut::<{ 2 * GROUP_LINES }>().0) {
        for panel in 0..PANELS {
            let [steps, offsets] = scaling(groups, panel);
            for at in (panel..GROUP_LINES).step_by(PANELS) {
                sum = isa.weigh(sum, isa.load(&codes[at]), factors(&codes[at - panel])[panel]);

                for half in 0..2 {
                    // Each weight plus 128 fits in its byte, so the four of a word are computed as one number.
                    let mut line = Line::default();
                    for lane in 0..LANES {
                        let four = (codes[at].0[lane] >> (4 * half)) & (15 * EACH_BYTE);
                        let base = (128 - offsets.0[lane]).wrapping_mul(EACH_BYTE);
                        let unsigned = four.wrapping_mul(steps.0[lane]).wrapping_add(base);
                        line.0[lane] = unsigned ^ i32::from(128 ^ I::BIAS).wrapping_mul(EACH_BYTE);
                    }
                    lines[half * GROUP_LINES + at] = line;
                }
            }
        }
    }
    bytemuck::cast(sum)
}
