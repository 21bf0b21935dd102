//! A layer's recurrence for a batch, as [the definition](crate::definition::recurrence) has it.
//!
//! A task is one chunk's work for one head of keys. Its *parts* are that head's queries and keys, and then the
//! heads of values that use them. A state is laid out in *strips* of columns, which fit the nearest cache.

use std::{
    ops::Range,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use bytemuck::{cast_slice, cast_slice_mut};

use super::{
    isa::Isa,
    memory::Buffer,
    shared::Shared,
    states::{Kept, Plan, entry_parts},
    team::{Effort, Scratch, Team},
};
use crate::{
    Activation, BLOCK, Chunk, DeviceError, Recurrence, Shape,
    definition::{
        recurrence::{decay_and_strength, to_unit},
        scalar::{gated, tame},
        vector::normalise,
    },
    rows::{decode_blocks, encode_blocks},
};

/// So many rows go through one strip before the next strip is read.
const RUN_ROWS: usize = 32;

/// One layer's recurrence for one batch.
pub struct Recurring<'a, I> {
    pub isa: I,
    pub shape: &'a Shape,
    pub weights: &'a Recurrence,
    pub kept: Kept<'a>,
    /// For each row, its queries, keys, values, strengths and steps.
    pub projected: &'a [f32],
    /// For each row, all heads' results.
    pub output: Shared<'a, f32>,
}

struct Task<'a> {
    chunk: Chunk<'a>,
    plan: Plan,
    /// Where the chunk starts in the batch.
    first_row: usize,
    key_head: usize,
}

impl<I: Isa> Recurring<'_, I> {
    /// Stores the batch's entries, and writes all results.
    ///
    /// # Safety
    /// The `chunks` must [fit](super::cache::Cache::assert_fit) the cache, and `plans` be theirs.
    pub unsafe fn run(
        &self,
        team: &Team,
        chunks: &[Chunk<'_>],
        plans: &[Plan],
    ) -> Result<(), DeviceError> {
        let (mut tasks, mut first_row) = (Vec::new(), 0);
        for (&chunk, &plan) in chunks.iter().zip(plans) {
            tasks.extend((0..self.shape.kv_heads).map(|key_head| Task {
                chunk,
                plan,
                first_row,
                key_head,
            }));
            first_row += chunk.rows;
        }
        let is_damaged = AtomicBool::new(false);
        let effort = Effort::of(
            first_row * self.shape.query_width() * self.shape.head_size * size_of::<f32>(),
        );
        team.for_each(tasks.len(), effort, &|index, scratch| {
            let done = self.isa.enter(
                #[inline(always)]
                || {
                    self.store(&tasks[index]);
                    self.recur(&tasks[index], scratch)
                },
            );
            if done.is_none() {
                is_damaged.store(true, Relaxed);
            }
        });
        match is_damaged.into_inner() {
            true => Err(DeviceError::Damaged("cached rows".into())),
            false => Ok(()),
        }
    }

    /// The heads of values for each head of keys.
    #[inline(always)]
    fn group(&self) -> usize {
        self.shape.heads / self.shape.kv_heads
    }

    /// The number among all heads of values that a task's `own` has.
    #[inline(always)]
    fn head(&self, task: &Task<'_>, own: usize) -> usize {
        own * self.shape.kv_heads + task.key_head
    }

    /// Where one of a task's parts is among all channels.
    #[inline(always)]
    fn channels(&self, task: &Task<'_>, part: usize) -> Range<usize> {
        let start = self.head(task, part) * self.shape.head_size;
        start..start + self.shape.head_size
    }

    #[inline(always)]
    fn store(&self, task: &Task<'_>) {
        let (shape, Chunk { pages, position, rows }) = (self.shape, task.chunk);
        let (size, [byte_words, scale_words, _]) = (shape.head_size, entry_parts(shape));
        let projected = self.projected.chunks_exact(shape.channels() + 2 * shape.heads);
        for (row, position) in projected.skip(task.first_row).zip(position..position + rows) {
            let (strengths, steps) = row[shape.channels()..].split_at(shape.heads);
            // SAFETY: the page is this chunk's, and the head this task's.
            unsafe {
                self.kept.write_entry(
                    pages,
                    position,
                    task.key_head,
                    #[inline(always)]
                    |entry| {
                        let (bytes, rest) = entry.split_at_mut(byte_words);
                        let (scales, gates) = rest.split_at_mut(scale_words);
                        let scales = cast_slice_mut(scales).chunks_mut(size / BLOCK);
                        for (part, (bytes, scales)) in
                            cast_slice_mut(bytes).chunks_mut(size).zip(scales).enumerate()
                        {
                            encode_blocks(&row[self.channels(task, part)], bytes, scales);
                        }
                        for (own, gates) in
                            cast_slice_mut::<_, [f32; 2]>(gates).iter_mut().enumerate()
                        {
                            let head = self.head(task, own);
                            *gates = decay_and_strength(
                                self.weights.rates[head],
                                steps[head],
                                strengths[head],
                            );
                        }
                    },
                );
            }
        }
    }

    /// Takes the states from the plan's source to the chunk's end. None if something was not as it was stored.
    #[inline(always)]
    fn recur(&self, task: &Task<'_>, scratch: &mut Scratch) -> Option<()> {
        let [states, cached, parts, gates, results, ..] = scratch;
        let (size, group, Plan { source, target }) =
            (self.shape.head_size, self.group(), task.plan);
        let states = states.take::<f32>(group * size * size);
        for (own, state) in states.chunks_exact_mut(size * size).enumerate() {
            match source {
                // SAFETY: by the plan, no other chunk writes that slot, and the head is this task's.
                Some(slot) => unsafe { self.kept.load(slot, self.head(task, own), state)? },
                None => state.fill(0.0),
            }
        }
        let (mut next, end) = (source.map_or(0, |it| it.1), task.chunk.position + task.chunk.rows);
        while next < end {
            let stop = target.map(|it| it.1).filter(|it| *it > next).unwrap_or(end);
            let run = next..stop.min(next + RUN_ROWS);
            let (parts, gates) =
                (parts.take(run.len() * (2 + group) * size), gates.take(run.len() * group));
            self.prepare(task, run.clone(), cached, parts, gates)?;
            let results = results.take::<f32>(run.len() * size);
            for (own, state) in states.chunks_exact_mut(size * size).enumerate() {
                match size % 64 {
                    0 => self.advance::<64>(own, state, (parts, gates), results),
                    _ => self.advance::<32>(own, state, (parts, gates), results),
                }
                let head = self.head(task, own);
                for (position, result) in run.clone().zip(results.chunks_exact(size)) {
                    let Some(row) = position.checked_sub(task.chunk.position) else { continue };
                    // SAFETY: that row's head is this task's.
                    let output = unsafe {
                        self.output.row((task.first_row + row) * self.shape.heads + head, size)
                    };
                    output.copy_from_slice(result);
                    normalise(output, &self.weights.gains, self.shape.epsilon);
                }
                if let Some(slot) = target.filter(|it| it.1 == run.end) {
                    // SAFETY: by the plan, no other chunk uses that slot, and the head is this task's.
                    unsafe { self.kept.save(slot, head, state) };
                }
            }
            next = run.end;
        }
        Some(())
    }

    /// Sets the `parts` and the `gates` of each row in `run`, from the entries.
    #[inline(always)]
    fn prepare(
        &self,
        task: &Task<'_>,
        run: Range<usize>,
        cached: &mut Buffer,
        parts: &mut [f32],
        gates: &mut [[f32; 2]],
    ) -> Option<()> {
        let (size, group, taps) = (self.shape.head_size, self.group(), &self.weights.taps);
        let (width, earlier) = ((2 + group) * size, taps.len() - 1);
        let [byte_words, scale_words, _] = entry_parts(self.shape);
        let cached = cached.take::<f32>((earlier + run.len()) * width);
        for (at, row) in cached.chunks_exact_mut(width).enumerate() {
            let Some(position) = (run.start + at).checked_sub(earlier) else {
                row.fill(0.0);
                continue;
            };
            // SAFETY: only this task may write it, and has finished doing so.
            let entry = unsafe { self.kept.entry(task.chunk.pages, position, task.key_head)? };
            let (bytes, rest) = entry.split_at(byte_words);
            decode_blocks(cast_slice(bytes), cast_slice(&rest[..scale_words]), row);
            if let Some(row) = at.checked_sub(earlier) {
                gates[row * group..][..group].copy_from_slice(cast_slice(&rest[scale_words..]));
            }
        }
        for (row, parts) in parts.chunks_exact_mut(width).enumerate() {
            for (part, sums) in parts.chunks_exact_mut(size).enumerate() {
                sums.fill(0.0);
                for (at, tap) in taps.iter().enumerate() {
                    let values = &cached[(row + at) * width + part * size..][..size];
                    for ((sum, weight), value) in
                        sums.iter_mut().zip(&tap[self.channels(task, part)]).zip(values)
                    {
                        *sum = tame(*sum + weight * value);
                    }
                }
                for sum in sums.iter_mut() {
                    *sum = gated(Activation::Silu, *sum, 1.0);
                }
                if part < 2 {
                    to_unit(sums, part == 0);
                }
            }
        }
        Some(())
    }

    /// Takes some rows into the `state` of the task's head of values number `own`, and sets their `results`.
    #[inline(always)]
    fn advance<const STRIP: usize>(
        &self,
        own: usize,
        state: &mut [f32],
        (parts, gates): (&[f32], &[[f32; 2]]),
        results: &mut [f32],
    ) {
        let (size, group) = (self.shape.head_size, self.group());
        for (number, strip) in state.as_chunks_mut::<STRIP>().0.chunks_exact_mut(size).enumerate() {
            for (row, parts) in parts.chunks_exact((2 + group) * size).enumerate() {
                let (query, key) = (&parts[..size], &parts[size..2 * size]);
                let value = &parts[(2 + own) * size + number * STRIP..][..STRIP];
                let [decay, strength] = gates[row * group + own];
                let (mut corrections, mut sums) = ([0.0; STRIP], [0.0; STRIP]);
                for (held, weight) in strip.iter().zip(key) {
                    for column in 0..STRIP {
                        corrections[column] += held[column] * weight;
                    }
                }
                for (found, value) in corrections.iter_mut().zip(value) {
                    *found = tame((value - tame(*found) * decay) * strength);
                }
                for ((held, weight), asked) in strip.iter_mut().zip(key).zip(query) {
                    for column in 0..STRIP {
                        held[column] = tame(held[column] * decay + weight * corrections[column]);
                        sums[column] += held[column] * asked;
                    }
                }
                for (result, sum) in
                    results[row * size + number * STRIP..][..STRIP].iter_mut().zip(sums)
                {
                    *result = tame(sum);
                }
            }
        }
    }
}
