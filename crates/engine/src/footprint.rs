//! The memory that a stage takes in a volunteer: the machine's own, and its card's.
//!
//! Gateways place machines by it, and volunteers share out `--memory-mib` by it. So a stage that is given fits.
//!
//! Invariant: nothing here grows with the model's context, but only with the sessions that the caches hold.

use hearthmesh_exact::PAGE_ROWS;
use hearthmesh_model::{
    Class, Model,
    language::{Architecture, Compute},
};

use crate::{PLANNED_ROWS, room::Room};

/// A coarse engine gets one part in so many of `--cache-mib`. Its sessions are checked, and so have a
/// cache in `f32` too, of up to twice the size.
pub const CACHE_PARTS: usize = 3;
/// What the program takes beside weights, caches and tensors on their way.
const BASE_BYTES: usize = 36 << 20;
/// While it loads, the libraries of GPUs' drivers and what the self-tests left are in memory too.
const LOADING_BYTES_MAX: usize = 68 << 20;
/// A session's input and output are read, joined and encoded, when it is opened or its next turn takes it over.
pub const COPIES_OF_A_ROW: usize = 2 * 3;
/// The rows for which the processor keeps room between its kernels, and a card.
const BATCH_ROWS: usize = 320;
const CARD_BATCH_ROWS: usize = 512;
/// A usual session holds so many rows of cache for each token that it makes in a second.
const ROWS_PER_TOKEN_A_SECOND: f64 = 100.0;

/// How a volunteer computes.
#[derive(Clone, Copy, Debug)]
pub struct Setup {
    /// The class that it declares.
    pub class: Class,
    /// Whether its device holds the caches twice.
    pub is_guarded: bool,
    /// Whether those and the weights are in a card's memory, and not in the machine's.
    pub is_on_card: bool,
    /// How many stages share the process. They load one after another.
    pub stages: usize,
}

impl Setup {
    /// One stage, unguarded on the processor.
    pub const PLAIN: Self =
        Self { class: Class::Exact, is_guarded: false, is_on_card: false, stages: 1 };
}

/// What a converted stage takes of a card.
#[derive(Clone, Copy, Debug, Default)]
pub struct CardNeed {
    /// Its weights, and the room between its kernels.
    pub fixed_bytes: usize,
    /// For each page of its cache.
    pub page_bytes: usize,
}

impl CardNeed {
    /// For weights of so many bytes, whose rows are `width` wide, and `hidden` inside a layer.
    pub(crate) fn new(
        weights_bytes: usize,
        width: usize,
        hidden: usize,
        page_bytes: usize,
    ) -> Self {
        // A card keeps its sums apart too.
        let scratch_bytes = 2 * CARD_BATCH_ROWS * scratch_row_bytes(width, hidden);
        Self { fixed_bytes: weights_bytes + scratch_bytes, page_bytes }
    }

    /// With a cache of so many `pages`.
    pub fn bytes(self, pages: usize, is_guarded: bool) -> usize {
        let cache_bytes = pages.saturating_mul(caches(is_guarded) * self.page_bytes);
        self.fixed_bytes.saturating_add(cache_bytes)
    }

    /// The most pages with which it fits into so many `bytes`.
    pub fn pages(self, bytes: usize, is_guarded: bool) -> usize {
        bytes.saturating_sub(self.fixed_bytes) / (caches(is_guarded) * self.page_bytes).max(1)
    }
}

/// How often a device holds each cached row.
fn caches(is_guarded: bool) -> usize {
    1 + usize::from(is_guarded)
}

/// A row's intermediate values.
fn scratch_row_bytes(width: usize, hidden: usize) -> usize {
    12 * hidden.max(width) + 6 * width
}

/// The sizes of one stage.
#[derive(Clone, Copy, Debug, Default)]
pub struct Footprint {
    is_converted: bool,
    file_bytes: usize,
    /// A first stage reads the embedding out of the ends' file, and keeps that half of it.
    ends_bytes: usize,
    scratch_bytes: usize,
    card: CardNeed,
    weights: usize,
    /// What its cache takes for a row in integers, or else the values that it keeps of one.
    cached_row_bytes: usize,
    cached_values: usize,
    /// A row between stages, in `exact` and in any class.
    row_bytes: [usize; 2],
    /// No engine starts with room for fewer.
    least_rows: usize,
    max_rows: usize,
}

impl Footprint {
    /// That of the stage at `position`, in a pool whose sessions have up to `max_rows`. A language model's `shape`
    /// may be read from any of its files.
    pub fn new(
        model: &Model,
        shape: Option<&Architecture>,
        position: usize,
        max_rows: usize,
    ) -> Self {
        let width = model.width();
        let row_bytes = [model.exact_element().row_bytes(width), width * size_of::<f32>()];
        let Some((language, shape)) = model.language().zip(shape) else {
            return Self { row_bytes, least_rows: max_rows, max_rows, ..Self::default() };
        };
        let (manifest, is_converted) = (language.manifest(), model.is_converted());
        let part = &manifest.stages[position];
        let attention_rows = 2 * (shape.heads + shape.kv_heads) * shape.head_size;
        let cached_values = part.layers.len() * 2 * shape.kv_heads * shape.head_size;
        let file_bytes = part.bytes as usize;
        let cached_row_bytes =
            if is_converted { shape.cached_row_bytes(part.layers.clone()) } else { cached_values };
        Self {
            is_converted,
            file_bytes,
            ends_bytes: usize::from(position == 0 && is_converted) * manifest.ends.bytes as usize,
            scratch_bytes: usize::from(is_converted)
                * BATCH_ROWS
                * scratch_row_bytes(width, shape.hidden),
            card: CardNeed::new(file_bytes, width, shape.hidden, PAGE_ROWS * cached_row_bytes),
            weights: part.layers.len() * width * (attention_rows + 3 * shape.hidden),
            cached_row_bytes,
            cached_values,
            row_bytes,
            least_rows: PLANNED_ROWS.min(shape.context_length),
            max_rows,
        }
    }

    /// What it takes of a card. None unless the model was converted.
    pub fn on_card(&self) -> Option<CardNeed> {
        self.is_converted.then_some(self.card)
    }

    /// The pages with which a converted stage starts.
    pub fn least_pages(&self) -> usize {
        self.least_rows.div_ceil(PAGE_ROWS)
    }

    /// The cache of a converted stage whose owner has named none.
    pub fn usual_cache_bytes(&self) -> usize {
        Compute::CACHE_BYTES.max(self.max_rows * self.cached_row_bytes)
    }

    /// The cache that a device can keep busy, if it does so many multiply-adds a second.
    pub fn useful_cache_bytes(&self, speed: f64) -> u64 {
        let tokens_per_s = speed / self.weights.max(1) as f64;
        (tokens_per_s * ROWS_PER_TOKEN_A_SECOND * self.cached_row_bytes.max(1) as f64) as u64
    }

    /// The most that it takes with no session open, which is while it loads.
    pub fn fixed_mib(&self, setup: Setup) -> usize {
        // A converted file is unpacked before the device takes its copy, and then both go.
        let unpacking_bytes = match self.is_converted {
            true => {
                let files = if self.own_copies(setup) == 0 { 2 } else { 1 };
                files * self.file_bytes + LOADING_BYTES_MAX.min(self.file_bytes / 4)
            }
            false => 0,
        };
        // The embedding is a little over half of its file, and its scales are copied twice.
        let embedding_bytes =
            self.ends_bytes * 25 / 16 + LOADING_BYTES_MAX.min(self.ends_bytes / 4);
        let passing_bytes = unpacking_bytes.max(embedding_bytes);
        let kept_bytes = self.kept_bytes(setup) - self.ends_bytes / 2;
        (kept_bytes + passing_bytes / setup.stages).max(self.kept_bytes(setup)) >> 20
    }

    /// The `--cache-mib` with which it takes `memory_mib` in all.
    pub fn cache_mib(&self, setup: Setup, memory_mib: usize) -> usize {
        let spare = memory_mib.saturating_mul(1 << 20).saturating_sub(self.serving_bytes(setup));
        let (cached, copied) = (self.own_row_bytes(setup), self.copied_row_bytes(setup));
        let rows = match spare.checked_sub(self.max_rows.saturating_mul(cached + copied)) {
            Some(rest) => self.max_rows.saturating_add(rest.checked_div(cached).unwrap_or(rest)),
            None => spare / (cached + copied),
        };
        rows.saturating_mul(self.booked_row_bytes(setup)) >> 20
    }

    /// The least `--cache-mib` with which its engines start.
    pub fn least_cache_mib(&self, setup: Setup) -> usize {
        let floats = |value_bytes| Room::needed(self.least_rows) * self.cached_values * value_bytes;
        let coarse_parts = CACHE_PARTS + usize::from(self.is_converted);
        let (parts, part_bytes): (_, usize) = match setup.class {
            Class::Exact if self.is_converted => (1, self.least_pages() * self.card.page_bytes),
            Class::Exact => (1, floats(size_of::<f32>())),
            Class::Q8 => (coarse_parts, floats(Class::Fp16.element().size())),
            class => (coarse_parts, floats(class.element().size())),
        };
        parts * part_bytes.div_ceil(1 << 20)
    }

    /// The least `--memory-mib` that leaves that, and lets it load.
    pub fn least_memory_mib(&self, setup: Setup) -> usize {
        let booked = (self.least_cache_mib(setup) << 20).div_ceil(self.booked_row_bytes(setup));
        let rows = booked.max(self.least_rows);
        let sessions_bytes = rows * self.own_row_bytes(setup)
            + rows.min(self.max_rows) * self.copied_row_bytes(setup);
        let serving_mib = (self.serving_bytes(setup) + sessions_bytes).div_ceil(1 << 20);
        serving_mib.max(self.fixed_mib(setup) + 1)
    }

    /// What stays once it has loaded.
    fn kept_bytes(&self, setup: Setup) -> usize {
        let unpacked_bytes = match setup.class {
            Class::Exact => 0,
            Class::Q8 => self.file_bytes + self.weights / 2,
            class => self.weights * class.element().size(),
        };
        // A coarse class has the weights as floats too.
        let floats = usize::from(setup.class != Class::Exact || !self.is_converted);
        let files = self.own_copies(setup) + floats;
        BASE_BYTES / setup.stages + files * self.file_bytes + unpacked_bytes + self.ends_bytes / 2
    }

    fn serving_bytes(&self, setup: Setup) -> usize {
        self.kept_bytes(setup) + self.own_copies(setup) * self.scratch_bytes
    }

    /// What a row of the longest session that it can hold takes of `--cache-mib`.
    fn booked_row_bytes(&self, setup: Setup) -> usize {
        let bytes = match setup.class {
            Class::Exact if self.is_converted => self.cached_row_bytes,
            _ => self.cached_values * size_of::<f32>(),
        };
        bytes.max(1)
    }

    /// What that takes of the machine's memory.
    fn own_row_bytes(&self, setup: Setup) -> usize {
        let has_floats = setup.class != Class::Exact || !self.is_converted;
        let own_caches = self.own_copies(setup) * caches(setup.is_guarded);
        self.booked_row_bytes(setup) * own_caches.max(usize::from(has_floats))
    }

    fn copied_row_bytes(&self, setup: Setup) -> usize {
        COPIES_OF_A_ROW * self.row_bytes[usize::from(setup.class != Class::Exact)]
    }

    /// How often the machine's memory holds the weights in integers.
    fn own_copies(&self, setup: Setup) -> usize {
        usize::from(self.is_converted && !setup.is_on_card)
    }
}
