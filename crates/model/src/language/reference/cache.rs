//! A session's keys and values, and attention to them.
//!
//! Invariants:
//! - A row's result does not depend on which queries attend with it. Its position alone decides the
//!   lane of each value, and those that it does not see add zeros.
//! - A cache takes memory for no more rows than [`Cache::room_for`] says.

use super::{
    machine::{Machine, Op},
    operators::softmax,
    product::{LANES, Lanes, Rows, multiply},
    recurrence::Recurrent,
};
use crate::language::family::{Architecture, Attention};

/// A cache grows by at most so many rows. To copy it costs far less than their attention does.
const GROWTH_ROWS: usize = 64;

/// The rows that a cache makes room for, in order to hold `rows`.
fn rounded(rows: usize) -> usize {
    rows.next_power_of_two().min(rows.next_multiple_of(GROWTH_ROWS)).max(LANES)
}

/// The keys and values of a session's rows so far. The default is that of a new session.
#[derive(Clone, Default)]
pub struct Cache {
    rows: usize,
    layers: Vec<Cached>,
}

/// One layer's. Beyond the session's rows it may hold forgotten ones.
#[derive(Clone, Default)]
pub(super) struct Cached {
    /// For each head, a row at each position.
    keys: Vec<Rows>,
    /// For each channel, a finite value at each position.
    values: Vec<Vec<Lanes>>,
    /// What a layer with a recurrence has in place of those.
    pub recurrent: Recurrent,
}

impl Cache {
    /// The rows that it holds, which is the position of the next.
    pub fn rows(&self) -> usize {
        self.rows
    }

    /// The rows that it would take memory for, if it held `rows`. Forgotten ones keep theirs.
    pub fn room_for(&self, rows: usize) -> usize {
        let channels = self.layers.iter().filter_map(|layer| layer.values.first());
        channels.map(|kept| kept.capacity() * LANES).fold(rounded(rows), usize::max)
    }

    /// Forgets all but the first `rows` rows.
    pub fn truncate(&mut self, rows: usize) {
        self.rows = self.rows.min(rows);
    }

    /// The layers, to which the caller must append rows until there are so many.
    pub(super) fn admit(&mut self, rows: usize, layers: usize) -> &mut [Cached] {
        self.layers.resize_with(layers, Cached::default);
        self.rows = rows;
        &mut self.layers
    }
}

impl Cached {
    /// Keeps the rows from position `start` on.
    pub fn append(&mut self, model: &Architecture, start: usize, keys: &[f32], values: &[f32]) {
        let channels = model.kv_heads * model.head_size;
        let end = start + values.len() / channels;
        let room = rounded(end);
        self.keys.resize_with(model.kv_heads, Rows::default);
        for (head, kept) in self.keys.iter_mut().enumerate() {
            kept.truncate(start);
            kept.make_room(room, model.head_size);
            kept.extend(keys.chunks(model.head_size).skip(head).step_by(model.kv_heads));
        }
        self.values.resize_with(channels, Vec::new);
        for (channel, kept) in self.values.iter_mut().enumerate() {
            kept.reserve_exact((room / LANES).saturating_sub(kept.len()));
            kept.resize(end.div_ceil(LANES), Lanes::default());
            let kept: &mut [f32] = bytemuck::cast_slice_mut(kept);
            for (kept, row) in kept[start..].iter_mut().zip(values.chunks(channels)) {
                // Times zero it would spoil earlier rows. Later ones are spoiled by its row's key.
                *kept = if row[channel].is_finite() { row[channel] } else { 0.0 };
            }
        }
    }

    /// Turns the `queries` of the rows from position `start` on into what they attend to.
    pub fn attend(
        &self,
        model: &Architecture,
        how: &Attention,
        sinks: Option<&[f32]>,
        start: usize,
        queries: &mut [f32],
        machine: &mut dyn Machine,
    ) {
        let Architecture { heads, kv_heads, head_size: size, attention_scale, .. } = *model;
        let earliest = |at: usize| (at + 1).saturating_sub(how.window.unwrap_or(usize::MAX));
        let (group, mut scores) = (heads / kv_heads, Rows::default());
        let end = start + queries.len() / (heads * size);
        let lanes = earliest(start) / LANES..end.div_ceil(LANES);
        let (from, seen) = (lanes.start * LANES, lanes.len() * LANES);
        for (head, (keys, values)) in self.keys.iter().zip(self.values.chunks(size)).enumerate() {
            let own = queries.chunks_mut(group * size).skip(head).step_by(kv_heads);
            let mut own: Vec<_> = own.flat_map(|group| group.chunks_mut(size)).collect();
            let mut asking = Rows::default();
            asking.extend(own.iter().map(|query| &**query));
            let keys: Vec<_> = keys.iter().take(end).skip(from).collect();
            let mut rows: Vec<_> = scores.reshape(own.len(), seen).chunks_mut(seen).collect();
            multiply(&mut rows, &asking.iter().collect::<Vec<_>>(), &keys);
            for (index, row) in rows.into_iter().enumerate() {
                let position = start + index / group;
                let first = earliest(position);
                row[..first - from].fill(0.0);
                row[position + 1 - from..].fill(0.0);
                let row = &mut row[first - from..position + 1 - from];
                row.iter_mut().for_each(|score| *score *= attention_scale);
                machine.alter(Op::Scores { position, first }, row);
                match sinks {
                    Some(sinks) => softmax_beside(sinks[head * group + index % group], row),
                    None => softmax(row),
                }
                machine.alter(Op::Attention, row);
            }
            let values: Vec<_> = values.iter().map(|channel| &channel[lanes.clone()]).collect();
            multiply(&mut own, &scores.iter().collect::<Vec<_>>(), &values);
        }
    }
}

/// A softmax in which a `sink` takes its share of the weight.
fn softmax_beside(sink: f32, scores: &mut [f32]) {
    let mut all = [&*scores, &[sink]].concat();
    softmax(&mut all);
    scores.copy_from_slice(&all[..scores.len()]);
}
