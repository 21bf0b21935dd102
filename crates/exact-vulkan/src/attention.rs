//! The KV cache, and the kernels that write and read it. shaders/cache.glsl has the layout.
//!
//! Invariant: kernels get only addresses of pages that exist. Nothing on the GPU would stop another.

use std::ops::Range;

use hearthmesh_exact::{
    Chunk, DeviceError, Layer, PAGE_ROWS, Rotary, Shape, Stage, definition::mixing_block,
};

use crate::{
    commands::{Dispatch, Recorder},
    kernels::Kernel,
    loader::Loader,
    memory::Address,
};

/// A stage's attention.
pub struct Attention {
    shape: Shape,
    layers: Vec<LayerAttention>,
    /// Those of the layers, each once.
    rotaries: Vec<Rotary>,
    /// A page has all layers' sheets. Pages lie in as many buffers as they need.
    pages: Vec<Address>,
    queries: Address,
    query_scales: Address,
}

struct LayerAttention {
    query_gains: Address,
    key_gains: Address,
    /// Its index in [`Attention::rotaries`].
    rotary: usize,
    window: u32,
    sinks: Address,
}

/// Where a batch's rows stand in their sessions.
#[derive(Default)]
pub struct Places {
    /// For each row its position, and the index in `pages` of its session's first page.
    pub rows: Vec<[u32; 2]>,
    pub pages: Vec<Address>,
}

/// What the kernels take and give for the rows of one submission.
#[derive(Clone, Copy)]
pub struct AttentionBatch<'a> {
    pub rows: usize,
    /// Those of each [round](hearthmesh_exact::Round), in turn.
    pub rounds: &'a [Range<usize>],
    /// Of [`Places::rows`], [`Places::pages`] and [`Attention::turns`].
    pub places: Address,
    pub pages: Address,
    pub turns: Address,
    /// Holds queries, keys and values, and afterwards all heads' results.
    pub projected: Address,
}

impl Attention {
    /// With so many `pages`, and room for so many `rows` at once.
    pub fn load(
        loader: &mut Loader,
        stage: &Stage,
        pages: usize,
        rows: usize,
    ) -> Result<Self, DeviceError> {
        let shape = &stage.shape;
        let mut attention = Self {
            shape: shape.clone(),
            layers: Vec::new(),
            rotaries: Vec::new(),
            pages: reserve_pages(loader, stage, pages)?,
            queries: loader.reserve::<i8>(rows * shape.query_width())?,
            query_scales: loader.reserve::<f32>(rows * shape.heads)?,
        };
        stage.layers.iter().try_for_each(|layer| attention.add_layer(loader, layer))?;
        Ok(attention)
    }

    fn add_layer(&mut self, loader: &mut Loader, layer: &Layer) -> Result<(), DeviceError> {
        let known = self.rotaries.iter().position(|it| *it == layer.rotary);
        let rotary = known.unwrap_or_else(|| {
            self.rotaries.push(layer.rotary.clone());
            self.rotaries.len() - 1
        });
        let norms = layer.head_norms.as_ref();
        self.layers.push(LayerAttention {
            query_gains: loader.store_optional(norms.map(|it| &it.query[..]))?,
            key_gains: loader.store_optional(norms.map(|it| &it.key[..]))?,
            rotary,
            window: layer.window.and_then(|it| it.try_into().ok()).unwrap_or(u32::MAX),
            sinks: loader.store_optional(layer.sinks.as_deref())?,
        });
        Ok(())
    }

    /// Panics unless each chunk has its pages.
    pub fn places(&self, chunks: &[Chunk<'_>]) -> Places {
        let mut places = Places::default();
        for chunk in chunks {
            let (end, first_page) = (chunk.position + chunk.rows, places.pages.len() as u32);
            let used = &chunk.pages[..end.div_ceil(PAGE_ROWS)];
            places.pages.extend(used.iter().map(|page| self.pages[*page as usize]));
            places.rows.extend((chunk.position..end).map(|position| [position as u32, first_page]));
        }
        places
    }

    /// For each rotation, and in it for each of `rows`, all cosines and then all sines.
    pub fn turns(&self, rows: &[[u32; 2]]) -> Vec<f32> {
        let head_size = self.shape.head_size;
        let mut turns = vec![0.0; self.rotaries.len() * rows.len() * head_size];
        let wanted = self.rotaries.iter().flat_map(|it| rows.iter().map(move |row| (it, row)));
        for (own, (rotary, [position, _])) in turns.chunks_mut(head_size).zip(wanted) {
            for (pair, turn) in rotary.turns(*position as usize).enumerate() {
                (own[pair], own[head_size / 2 + pair]) = turn;
            }
        }
        turns
    }

    /// Stores the keys and values of layer number `index`, and attends to them.
    pub fn record(
        &self,
        recorder: &Recorder<'_>,
        index: usize,
        batch: AttentionBatch<'_>,
    ) -> Result<(), DeviceError> {
        let Shape { heads, kv_heads, head_size, epsilon, score_scale, .. } = self.shape;
        let LayerAttention { query_gains, key_gains, rotary, window, sinks } = self.layers[index];
        let sizes = [index * kv_heads, heads, kv_heads, head_size].map(|it| it as u32);
        let after = |start: Address, heads: usize| {
            start + (heads * head_size * size_of::<f32>()) as Address
        };
        batch.rounds.iter().try_for_each(|rows| {
            let places = batch.places + (rows.start * size_of::<[u32; 2]>()) as Address;
            let addresses = [places, batch.pages, self.queries, self.query_scales];
            let turns = after(batch.turns, rotary * batch.rows + rows.start);
            // Results are narrower than what they replace, so they never reach a later round's rows.
            let [projected, attended] =
                [heads + 2 * kv_heads, heads].map(|each| after(batch.projected, rows.start * each));
            recorder.dispatch(Dispatch {
                kernel: Kernel::StoreHeads,
                workgroups: [heads + 2 * kv_heads, rows.len()],
                addresses: &[&addresses[..], &[projected, turns, query_gains, key_gains]].concat(),
                numbers: &[&sizes[..], &[mixing_block(head_size) as u32, epsilon.to_bits()]]
                    .concat(),
            })?;
            recorder.dispatch(Dispatch {
                kernel: Kernel::Attend,
                workgroups: [heads, rows.len()],
                addresses: &[&addresses[..], &[attended, sinks]].concat(),
                numbers: &[&sizes[..], &[window, score_scale.to_bits()]].concat(),
            })
        })
    }
}

fn reserve_pages(
    loader: &mut Loader,
    stage: &Stage,
    count: usize,
) -> Result<Vec<Address>, DeviceError> {
    let sheet_bytes = 2 * PAGE_ROWS * (stage.shape.head_size + size_of::<f32>());
    let page_bytes = stage.layers.len() * stage.shape.kv_heads * sheet_bytes;
    let (in_buffer, mut pages) = ((loader.gpu.buffer_bytes / page_bytes.max(1)).max(1), Vec::new());
    while pages.len() < count {
        let here = in_buffer.min(count - pages.len());
        let start = loader.reserve::<u8>(here * page_bytes)?;
        pages.extend((0..here).map(|page| start + (page * page_bytes) as u64));
    }
    Ok(pages)
}
