//! An instruction set with its threads, and the steps that treat each row of a batch by itself.

use std::sync::Arc;

use super::{
    isa::Isa,
    memory::Buffer,
    shared::Shared,
    team::{Effort, Scratch, Team},
};
use crate::{
    BLOCK, Rotary, Rows, Shape, Visit,
    definition::{
        scalar::{damped, tame},
        vector::normalise,
    },
    rows::{decode_blocks, encode_blocks},
};

/// Work on fewer values than this takes less time than handing it to another thread.
const TASK_VALUES: usize = 8192;

/// The device for one instruction set.
#[derive(Clone)]
pub struct Processor<I> {
    pub isa: I,
    pub team: Arc<Team>,
}

impl<I: Isa> Processor<I> {
    /// Calls `work`, which should be inlined, for each of `count` rows that cost about `width` values each.
    pub fn for_each_row(
        &self,
        count: usize,
        width: usize,
        work: impl Fn(usize, &mut Scratch) + Sync,
    ) {
        let each = TASK_VALUES.div_ceil(width);
        self.team.for_each(count.div_ceil(each), Effort::Large, &|task, scratch| {
            self.isa.enter(
                #[inline(always)]
                || {
                    for row in task * each..count.min((task + 1) * each) {
                        work(row, scratch);
                    }
                },
            );
        });
    }

    /// As [`Rows::decode`].
    pub fn decode<'a>(&self, rows: &Rows, room: &'a mut Buffer) -> &'a mut [f32] {
        let (width, values) = (rows.width, room.take(rows.values.len()));
        let shared = Shared::new(values);
        self.for_each_row(
            rows.count(),
            width,
            #[inline(always)]
            |row, _| {
                // SAFETY: each row is one task's.
                let values = unsafe { shared.row(row, width) };
                decode_blocks(
                    &rows.values[row * width..],
                    &rows.scales[row * width / BLOCK..],
                    values,
                );
            },
        );
        values
    }

    /// As [`Rows::encode`].
    pub fn encode(&self, width: usize, values: &[f32]) -> Rows {
        let mut rows = Rows::zeros(width, values.len() / width);
        let (bytes, scales) = (Shared::new(&mut rows.values), Shared::new(&mut rows.scales));
        self.for_each_row(
            values.len() / width,
            width,
            #[inline(always)]
            |row, _| {
                // SAFETY: each row is one task's.
                let (bytes, scales) =
                    unsafe { (bytes.row(row, width), scales.row(row, width / BLOCK)) };
                encode_blocks(&values[row * width..], bytes, scales);
            },
        );
        rows
    }

    /// Adds `branch` to `rows`, after a norm if there are `gains`.
    pub fn add_branch(
        &self,
        shape: &Shape,
        rows: &mut [f32],
        branch: &mut [f32],
        gains: Option<&[f32]>,
    ) {
        let (width, count) = (shape.width, rows.len() / shape.width);
        let (rows, branch) = (Shared::new(rows), Shared::new(branch));
        self.for_each_row(
            count,
            width,
            #[inline(always)]
            |row, _| {
                // SAFETY: each row is one task's.
                let (row, branch) = unsafe { (rows.row(row, width), branch.row(row, width)) };
                if let Some(gains) = gains {
                    normalise(branch, gains, shape.epsilon);
                }
                for (value, added) in row.iter_mut().zip(branch) {
                    *value = tame(*value + *added);
                }
            },
        );
    }

    /// [Damps](damped) the heads' `results`, which are rows of `width`, by their `gates`.
    pub fn damp(&self, width: usize, results: &mut [f32], gates: &[f32], is_recurrent: bool) {
        let results = Shared::new(results);
        self.for_each_row(
            gates.len() / width,
            width,
            #[inline(always)]
            |row, _| {
                // SAFETY: each row is one task's.
                let results = unsafe { results.row(row, width) };
                for (result, gate) in results.iter_mut().zip(&gates[row * width..]) {
                    *result = damped(*result, *gate, is_recurrent);
                }
            },
        );
    }

    /// Multiplies `rows` of `width` by `scale`.
    pub fn scale(&self, width: usize, rows: &mut [f32], scale: f32) {
        let (count, rows) = (rows.len() / width, Shared::new(rows));
        self.for_each_row(
            count,
            width,
            #[inline(always)]
            |row, _| {
                // SAFETY: each row is one task's.
                for value in unsafe { rows.row(row, width) } {
                    *value = tame(*value * scale);
                }
            },
        );
    }

    /// Copies the row of each of `visits` to `gathered`.
    pub fn gather(&self, width: usize, rows: &[f32], visits: &[Visit], gathered: &mut [f32]) {
        let gathered = Shared::new(gathered);
        self.for_each_row(visits.len(), width, |at, _| {
            let row = &rows[visits[at].row as usize * width..][..width];
            // SAFETY: each visit is one task's.
            unsafe { gathered.row(at, width) }.copy_from_slice(row);
        });
    }

    /// Adds the `results` of `visits` to their `rows`.
    ///
    /// # Safety
    /// No two of `visits` may be of one row.
    pub unsafe fn add_weighted(&self, rows: &mut [f32], visits: &[Visit], results: &[f32]) {
        let (width, rows) = (results.len() / visits.len(), Shared::new(rows));
        self.for_each_row(
            visits.len(),
            width,
            #[inline(always)]
            |at, _| {
                let Visit { row, weight } = visits[at];
                // SAFETY: each row is one visit's, and so one task's.
                let row = unsafe { rows.row(row as usize, width) };
                for (value, result) in row.iter_mut().zip(&results[at * width..]) {
                    *value = tame(*value + result * weight);
                }
            },
        );
    }

    /// Writes all cosines and then all sines, for each of `positions`.
    pub fn write_turns(&self, rotary: &Rotary, positions: &[usize], turns: &mut [f32]) {
        /// A sine and a cosine take as long as the other steps take for so many values.
        const COST: usize = 32;
        let (pairs, turns) = (rotary.frequencies.len(), Shared::new(turns));
        self.for_each_row(positions.len(), COST * pairs, |row, _| {
            // SAFETY: each row is one task's.
            let turns = unsafe { turns.row(row, 2 * pairs) };
            for (pair, turn) in rotary.turns(positions[row]).enumerate() {
                (turns[pair], turns[pairs + pair]) = turn;
            }
        });
    }
}
