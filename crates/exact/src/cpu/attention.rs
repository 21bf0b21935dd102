//! A layer's attention for a batch, as [the definition](crate::definition::attention) has it.
//!
//! A chunk's *queries* for one head of keys are numbered row by row. Neighbours see nearly the same
//! positions, so they are multiplied with the keys and the values together.

use std::{
    ops::Range,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use bytemuck::{cast_slice, cast_slice_mut};

use super::{
    cache::{Entry, Sheet, Sheets},
    floats::{Byte, Rounding, join, mix, unbiased},
    isa::Isa,
    memory::{Buffer, LANES, LINE_BYTES, Line},
    shared::Shared,
    team::{Effort, Scratch, Team},
    tiles::{Multiplication, PANELS},
};
use crate::{
    Chunk, DeviceError, HeadNorms, PAGE_ROWS, Precision, Shape,
    definition::{
        attention::{TOTAL_UNITS, WEIGHT_TOP, sink_units},
        scalar::{exp2, exponent, power_of_two, reciprocal, round, tame},
        vector::normalise,
    },
    stage::HEAD_SIZE_MAX,
};

/// The most queries that are multiplied together.
const BUNDLE: usize = 12;
/// The most queries in a task.
const TASK_QUERIES: usize = 8 * BUNDLE;
/// By how many multiplications prefetches lead.
const STEPS_AHEAD: usize = 2;
/// Over more pages, a sum of weighted values could overflow an `i32`. Tests use few, to get there.
const PAGES_PER_SUM: usize = if cfg!(test) { 2 } else { 2048 };

/// One layer's attention for one batch.
pub struct Attention<'a, I> {
    pub isa: I,
    pub shape: &'a Shape,
    pub norms: Option<&'a HeadNorms>,
    pub value_gains: Option<&'a [f32]>,
    pub window: Option<usize>,
    pub sinks: Option<&'a [f32]>,
    pub sheets: Sheets<'a>,
    /// For each row, its queries, keys and values.
    pub projected: &'a [f32],
    /// For each row, all cosines and then all sines.
    pub turns: &'a [f32],
    /// For each row, all heads' results.
    pub output: Shared<'a, f32>,
}

/// Some of one chunk's work for one head of keys.
struct Task<'a> {
    chunk: Chunk<'a>,
    /// Where the chunk starts in the batch.
    first_row: usize,
    kv_head: usize,
    /// The chunk's rows whose keys and values it stores first.
    stored: Range<usize>,
    queries: Range<usize>,
}

/// Queries of one task that are multiplied together.
struct Bundle<'a> {
    task: &'a Task<'a>,

    queries: Range<usize>,
    /// Those that any of them sees.
    pages: Range<usize>,
    /// In a task's last bundle, the checksum of what it has read of each page's sheet. Else empty.
    checksums: &'a mut [Line],
}

impl Bundle<'_> {
    /// The lines from one query's scores to the next's. If it were even, they would crowd a few of the cache's sets.
    #[inline(always)]
    fn score_stride(&self) -> usize {
        (self.pages.len() * PANELS) | 1
    }

    /// Likewise, for each byte of the values' weights.
    #[inline(always)]
    fn weight_stride(&self) -> usize {
        self.pages.len() | 1
    }

    /// With the keys or the values of its page number `at`.
    #[inline(always)]
    fn multiply<I: Isa>(&mut self, isa: I, at: usize, multiplication: Multiplication<'_>) {
        let lines = multiplication.factor.lines();
        match (multiplication.run(isa), self.checksums.get_mut(at)) {
            (Some(sum), Some(checksum)) => {
                *checksum = bytemuck::cast(isa.add(isa.load(checksum), isa.load(&sum)));
            }
            (None, Some(checksum)) => *checksum = isa.sum(*checksum, lines),
            (_, None) => {}
        }
    }
}

/// The scales of the positions that a bundle sees, from the start of a page on.
struct Scales<'a> {
    first_position: usize,
    keys: &'a [f32],
    values: &'a [f32],
}

impl<I: Isa> Attention<'_, I> {
    /// Stores the batch's keys and values, and writes all results.
    ///
    /// # Safety
    /// The `chunks` must [fit](super::cache::Cache::assert_fit) the cache.
    pub unsafe fn run(&self, team: &Team, chunks: &[Chunk<'_>]) -> Result<(), DeviceError> {
        let is_damaged = AtomicBool::new(false);
        let seen: usize = chunks.iter().map(|it| it.rows * (it.position + PAGE_ROWS)).sum();
        let effort = Effort::of(2 * seen * self.shape.query_width());
        for tasks in self.plan(chunks, team.threads()) {
            team.for_each(tasks.len(), effort, &|index, scratch| {
                self.isa.enter(
                    #[inline(always)]
                    || {
                        let task = &tasks[index];
                        self.store(task);
                        if !task.queries.is_empty() && !self.attend(task, scratch) {
                            is_damaged.store(true, Relaxed);
                        }
                    },
                );
            });
        }
        if is_damaged.into_inner() {
            Err(DeviceError::Damaged("cached rows".into()))
        } else {
            Ok(())
        }
    }

    /// Two rounds of tasks. Within a round, a sheet that one task writes is used by no other.
    fn plan<'a>(&self, chunks: &[Chunk<'a>], threads: usize) -> [Vec<Task<'a>>; 2] {
        let (kv_heads, group) = (self.shape.kv_heads, self.group());
        let all_queries = self.projected.len() / self.projected_width() * self.shape.heads;
        let most = all_queries.div_ceil(threads).min(TASK_QUERIES);
        let (mut first, mut second, mut first_row) = (Vec::new(), Vec::new(), 0);
        for &chunk in chunks {
            let count = chunk.rows * group;
            for kv_head in 0..kv_heads {
                let task = |stored, queries| Task { chunk, first_row, kv_head, stored, queries };
                if count <= most {
                    second.push(task(0..chunk.rows, 0..count));
                    continue;
                }
                let mut row = 0;
                while row < chunk.rows {
                    let end = chunk.rows.min(row + PAGE_ROWS - (chunk.position + row) % PAGE_ROWS);
                    first.push(task(row..end, 0..0));
                    row = end;
                }
                second.extend(
                    (0..count).step_by(most).map(|at| task(0..0, at..count.min(at + most))),
                );
            }
            first_row += chunk.rows;
        }
        [first, second]
    }

    /// The heads of queries for each head of keys.
    #[inline(always)]
    fn group(&self) -> usize {
        self.shape.heads / self.shape.kv_heads
    }

    #[inline(always)]
    fn projected_width(&self) -> usize {
        self.shape.query_width() + 2 * self.shape.kv_width()
    }

    /// One of a row's heads, counted through its queries, keys and values.
    #[inline(always)]
    fn head(&self, row: usize, head: usize) -> &[f32] {
        let size = self.shape.head_size;
        &self.projected[row * self.projected_width() + head * size..][..size]
    }

    /// The positions that one of a task's queries sees.
    #[inline(always)]
    fn seen(&self, task: &Task<'_>, query: usize) -> Range<usize> {
        let end = task.chunk.position + query / self.group() + 1;
        self.window.map_or(0, |window| end.saturating_sub(window))..end
    }

    /// The pages that any of `queries` sees, as indices into the chunk's.
    #[inline(always)]
    fn seen_pages(&self, task: &Task<'_>, queries: &Range<usize>) -> Range<usize> {
        let (first, last) = (self.seen(task, queries.start), self.seen(task, queries.end - 1));
        first.start / PAGE_ROWS..last.end.div_ceil(PAGE_ROWS)
    }

    #[inline(always)]
    fn sheet(&self, task: &Task<'_>, page: usize) -> Sheet<'_> {
        // SAFETY: by the plan, no other task of this round writes it, and this one has finished doing so.
        unsafe { self.sheets.read(task.chunk.pages[page], task.kv_head) }
    }

    /// As [`query_or_key`](crate::definition::attention::query_or_key). Gives the scale and the bytes' total.
    #[inline(always)]
    fn query_or_key(
        &self,
        row: usize,
        head: usize,
        gains: Option<&[f32]>,
        bytes: &mut [i8],
    ) -> (f32, i32) {
        let (isa, size) = (self.isa, self.shape.head_size);
        let mut values = [0.0; HEAD_SIZE_MAX];
        let values = &mut values[..size];
        values.copy_from_slice(self.head(row, head));
        if let Some(gains) = gains {
            normalise(values, gains, self.shape.epsilon);
        }
        let (low, high) = values.split_at_mut(size / 2);
        let (cosines, sines) = self.turns[row * size..][..size].split_at(size / 2);
        for ((a, b), (cosine, sine)) in low.iter_mut().zip(high).zip(cosines.iter().zip(sines)) {
            (*a, *b) = (
                tame(*a * cosine - *b * sine),
                tame(isa.multiply_then_add(*a, *sine, *b * cosine)),
            );
        }
        mix(isa, values);
        let rounding = Rounding::of(values, Precision::OneByte);
        (rounding.scale, rounding.write(values, Byte::Low, bytes))
    }

    #[inline(always)]
    fn store(&self, task: &Task<'_>) {
        let Shape { heads, kv_heads, head_size, .. } = *self.shape;
        let (mut key, mut value) = ([0; HEAD_SIZE_MAX], [0; HEAD_SIZE_MAX]);
        let (key, value) = (&mut key[..head_size], &mut value[..head_size]);
        for at in task.stored.clone() {
            let (row, position) = (task.first_row + at, task.chunk.position + at);
            let gains = self.norms.map(|it| &it.key[..]);
            let (key_scale, _) = self.query_or_key(row, heads + task.kv_head, gains, key);
            let (mut floats, mut normalised) =
                (self.head(row, heads + kv_heads + task.kv_head), None);
            if let Some(gains) = self.value_gains {
                let values = &mut normalised.insert([0.0; HEAD_SIZE_MAX])[..head_size];
                values.copy_from_slice(floats);
                normalise(values, gains, self.shape.epsilon);
                floats = values;
            }
            let rounding = Rounding::of(floats, Precision::OneByte);
            rounding.write(floats, Byte::Low, value);
            let entries = [
                Entry { integers: key, scale: key_scale },
                Entry { integers: value, scale: rounding.scale },
            ];
            let sheet = (task.chunk.pages[position / PAGE_ROWS], task.kv_head);
            // SAFETY: by the plan, no other task of this round uses that sheet.
            unsafe { self.sheets.write(sheet, position % PAGE_ROWS, I::BIAS, entries) };
        }
    }

    /// Writes the results of a task's queries. Says whether the sheets were as they were stored.
    #[inline(always)]
    fn attend(&self, task: &Task<'_>, scratch: &mut Scratch) -> bool {
        let [scales, queries, scores, weights, sums, means, checksums] = scratch;
        let mut is_sealed = true;
        for first in task.queries.clone().step_by(BUNDLE) {
            let range = first..task.queries.end.min(first + BUNDLE);
            let (pages, is_last) = (self.seen_pages(task, &range), range.end == task.queries.end);
            let checksums = checksums.take(if is_last { pages.len() } else { 0 });
            checksums.fill(Line::ZERO);
            let mut bundle = Bundle { task, queries: range, pages, checksums };
            let count = bundle.queries.len();
            let scores = scores.take::<Line>(count * bundle.score_stride());
            let (rounded, scales) = self.score(&mut bundle, (queries, scales), scores);

            let weights = weights.take::<Line>(2 * count * bundle.weight_stride());
            let mut to_means = [0.0; BUNDLE];
            let each = scores
                .chunks_exact_mut(bundle.score_stride())
                .zip(weights.chunks_exact_mut(2 * bundle.weight_stride()));
            for (at, (scores, weights)) in each.enumerate() {
                let (scale, total) = rounded[at];
                let (query, seen) =
                    ((scale * self.shape.score_scale, total), self.seen(task, first + at));
                to_means[at] = softmax::<I>(
                    query,
                    seen,
                    self.sinks.map(|sinks| sinks[self.row_and_head(task, first + at).1]),
                    &scales,
                    cast_slice_mut(scores),
                    cast_slice_mut(weights),
                );
            }

            let size = self.shape.head_size;
            let means = means.take::<f64>(count * size);
            self.add_up_values(&mut bundle, weights, sums, means);
            for (at, sums) in means.chunks_exact(size).enumerate() {
                let (row, head) = self.row_and_head(task, first + at);
                // SAFETY: each query is one task's.
                let output = unsafe { self.output.row(row * self.shape.heads + head, size) };
                for (result, sum) in output.iter_mut().zip(sums) {
                    *result = tame(*sum as f32 * to_means[at]);
                }
            }

            if is_last {
                for (page, sum) in bundle.pages.clone().zip(bundle.checksums) {
                    is_sealed &= self.isa.completes(*sum, self.sheet(task, page).tail());
                }
                // With a window, the earlier bundles may have seen pages that this one has not.
                for page in self.seen_pages(task, &task.queries).start..bundle.pages.start {
                    is_sealed &= self.isa.is_sealed(self.sheet(task, page).lines);
                }
            }
        }
        is_sealed
    }

    /// Sets `scores` to the products of a bundle's queries with the keys. Gives each query's scale and total.
    #[inline(always)]
    fn score<'a>(
        &self,
        bundle: &mut Bundle<'_>,
        (queries, scales): (&mut Buffer, &'a mut Buffer),
        scores: &mut [Line],
    ) -> ([(f32, i32); BUNDLE], Scales<'a>) {
        let (task, count, pages) = (bundle.task, bundle.queries.len(), bundle.pages.clone());
        let query_lines = self.shape.head_size.div_ceil(LINE_BYTES);
        let queries = queries.take::<Line>(count * query_lines);
        let mut rounded = [(0.0, 0); BUNDLE];
        for (at, lines) in queries.chunks_exact_mut(query_lines).enumerate() {
            let (row, head) = self.row_and_head(task, bundle.queries.start + at);
            let gains = self.norms.map(|it| &it.query[..]);
            rounded[at] = self.query_or_key(row, head, gains, cast_slice_mut(lines));
        }

        for (at, page) in pages.clone().enumerate() {
            let multiplication = Multiplication {
                factor: self.sheet(task, page).keys(),
                rows: count,
                inputs: queries,
                input_stride: query_lines,
                sums: &mut scores[at * PANELS..],
                sum_stride: bundle.score_stride(),
                adds: false,
                ahead: self.read_later(bundle, at),
            };
            bundle.multiply(self.isa, at, multiplication);
            for line in self.sheet(task, page).tail() {
                self.isa.prefetch(std::ptr::from_ref(line).cast());
            }
        }

        let (keys, values) =
            scales.take::<[f32; PAGE_ROWS]>(2 * pages.len()).split_at_mut(pages.len());
        for (at, page) in pages.clone().enumerate() {
            let sheet = self.sheet(task, page);
            (keys[at], values[at]) = (sheet.scales()[0], sheet.scales()[1]);
        }
        (
            rounded,
            Scales {
                first_position: pages.start * PAGE_ROWS,
                keys: keys.as_flattened(),
                values: values.as_flattened(),
            },
        )
    }

    /// Sets `results` to the sums of the values, with each query's `weights`.
    #[inline(always)]
    fn add_up_values(
        &self,
        bundle: &mut Bundle<'_>,
        weights: &[Line],
        room: &mut Buffer,
        results: &mut [f64],
    ) {
        let (count, pages, stride) =
            (bundle.queries.len(), bundle.pages.clone(), bundle.weight_stride());
        let (size, panels) = (self.shape.head_size, self.shape.head_size / LANES);
        let sums = room.take::<Line>(2 * count * panels);
        results.fill(0.0);
        for start in (0..pages.len()).step_by(PAGES_PER_SUM) {
            let span = start..pages.len().min(start + PAGES_PER_SUM);
            for at in span.clone() {
                let multiplication = Multiplication {
                    factor: self.sheet(bundle.task, pages.start + at).values(),
                    rows: 2 * count,
                    inputs: &weights[at..],
                    input_stride: stride,
                    sums,
                    sum_stride: panels,
                    adds: at > start,
                    ahead: self.read_later(bundle, pages.len() + at),
                };
                bundle.multiply(self.isa, at, multiplication);
            }
            for (at, results) in results.chunks_exact_mut(size).enumerate() {
                let (low, high) = weights[2 * at * stride..].split_at(stride);
                let totals = [total(&low[span.clone()]), total(&high[span.clone()])];
                let (low, high) = cast_slice::<_, i32>(&sums[2 * at * panels..]).split_at(size);
                for ((result, low), high) in results.iter_mut().zip(low).zip(high) {
                    *result +=
                        join(unbiased::<I>(*low, totals[0]), unbiased::<I>(*high, totals[1]));
                }
            }
        }
    }

    /// What to prefetch at a bundle's multiplication number `step`. It goes through the keys of all its
    /// pages, and then through their values.
    #[inline(always)]
    fn read_later(&self, bundle: &Bundle<'_>, step: usize) -> &[Line] {
        let (later, Range { start, end }) = (step + STEPS_AHEAD, bundle.pages.clone());
        if start + later < end {
            self.sheet(bundle.task, start + later).keys().lines()
        } else {
            self.sheet(bundle.task, (start + later - bundle.pages.len()).min(end - 1))
                .values()
                .lines()
        }
    }

    /// Where one of a task's queries is in the batch.
    #[inline(always)]
    fn row_and_head(&self, task: &Task<'_>, query: usize) -> (usize, usize) {
        (task.first_row + query / self.group(), task.kv_head * self.group() + query % self.group())
    }
}

/// Turns one query's `products` with the keys into the values' `weights`: all low bytes, and then all high
/// ones, with zeros for positions that are not `seen`. Gives what makes a mean of the weighted sums.
#[inline(always)]
fn softmax<I: Isa>(
    (query_scale, query_total): (f32, i32),
    seen: Range<usize>,
    sink: Option<f32>,
    scales: &Scales<'_>,
    products: &mut [i32],
    weights: &mut [i8],
) -> f32 {
    let seen = seen.start - scales.first_position..seen.end - scales.first_position;
    let (key_scales, value_scales) = (&scales.keys[seen.clone()], &scales.values[seen.clone()]);
    let products = &mut products[seen.clone()];
    let (mut best, mut bound) = (i32::MIN, i32::MIN);
    for ((product, key_scale), value_scale) in products.iter_mut().zip(key_scales).zip(value_scales)
    {
        let score = unbiased::<I>(*product, query_total) as f32 * key_scale * query_scale;
        *product = score.to_bits() as i32;
        best = best.max(ordered(*product));
        bound = bound.max(ordered((score + (exponent(*value_scale) + 1) as f32).to_bits() as i32));
    }
    let [best, bound] = [best, bound].map(|it| f32::from_bits(ordered(it) as u32));
    let best = sink.map_or(best, |sink| best.max(sink));
    let to_weight = WEIGHT_TOP * power_of_two(-((bound - best).clamp(-50.0, 50.0).ceil() as i32));

    weights.fill(0);
    let (low, high) = weights.split_at_mut(weights.len() / 2);
    let scores = cast_slice::<_, f32>(products);
    let (low, high) = (&mut low[seen.clone()], &mut high[seen]);
    let mut total = sink_units(sink, best);
    // So many terms add up within 32 bits, which lets a vector hold twice as many of them.
    const RUN: usize = 256;
    let runs = scores.chunks(RUN).zip(value_scales.chunks(RUN));
    for ((scores, scales), (low, high)) in runs.zip(low.chunks_mut(RUN).zip(high.chunks_mut(RUN))) {
        let mut part = 0;
        for ((score, scale), (low, high)) in scores.iter().zip(scales).zip(low.iter_mut().zip(high))
        {
            let term = exp2(score - best);
            part += round(term * TOTAL_UNITS);
            let weight = round((term * scale * to_weight).min(WEIGHT_TOP));
            (*low, *high) = (Byte::Low.of(weight), Byte::High.of(weight));
        }
        total += i64::from(part);
    }
    reciprocal(to_weight * total as f32) * TOTAL_UNITS
}

/// Turns the bits of floats into integers in the same order, whose maximum a compiler vectorises, and back.
#[inline(always)]
fn ordered(bits: i32) -> i32 {
    bits ^ ((bits >> 31) & i32::MAX)
}

/// The sum of all signed bytes.
#[inline(always)]
fn total(lines: &[Line]) -> i32 {
    let mut total = 0;
    for byte in cast_slice::<_, i8>(lines) {
        total += i32::from(*byte);
    }
    total
}
