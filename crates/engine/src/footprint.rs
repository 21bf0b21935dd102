//! The memory that a stage takes in a volunteer.
//!
//! Gateways place machines by it, and volunteers share out `--memory-mib` by it. So a stage that is given fits.

use hearthmesh_exact::PAGE_ROWS;
use hearthmesh_model::{Class, Model, language::Architecture};

use crate::{PLANNED_ROWS, room::Room};

/// A coarse engine gets one part in so many of `--cache-mib`. Its sessions are checked, and so have a
/// cache in `f32` too, of up to twice the size.
pub const CACHE_PARTS: usize = 3;
/// What the program takes beside weights, caches and tensors on their way.
const BASE_BYTES: usize = 64 << 20;

/// How a volunteer computes.
#[derive(Clone, Copy, Debug)]
pub struct Setup {
    /// The class that it declares.
    pub class: Class,
    /// Whether its device holds the weights and the caches twice.
    pub is_guarded: bool,
}

impl Setup {
    /// The one that takes least.
    pub const PLAIN: Self = Self { class: Class::Exact, is_guarded: false };
}

/// The sizes of one stage.
#[derive(Clone, Copy, Debug, Default)]
pub struct Footprint {
    is_converted: bool,
    /// All but its layers and its sessions.
    other_bytes: usize,
    file_bytes: usize,
    weights: usize,
    /// The keys and values that it keeps of each row.
    cached_values: usize,
    /// In integers, each head of those has a scale.
    cached_heads: usize,
    /// Beside its cache a session in integers holds each row's output, and at the first stage its input too.
    beside_bytes: usize,
    /// No engine starts with room for fewer.
    least_rows: usize,
}

impl Footprint {
    /// That of the stage at `position`, whose longest opening takes `opening_bytes`. A language model's `shape`
    /// may be read from any of its files.
    pub fn new(
        model: &Model,
        shape: Option<&Architecture>,
        position: usize,
        opening_bytes: usize,
    ) -> Self {
        // An opening is read, joined and encoded.
        let other_bytes = BASE_BYTES + 3 * opening_bytes;
        let Some((language, shape)) = model.language().zip(shape) else {
            return Self { other_bytes, ..Self::default() };
        };
        let (manifest, is_converted) = (language.manifest(), model.is_converted());
        let (part, is_first) = (&manifest.stages[position], position == 0);
        // A first stage reads the embedding out of the ends' file.
        let ends_bytes = if is_first && is_converted { 3 * manifest.ends.bytes / 2 } else { 0 };
        let attention_rows = 2 * (shape.heads + shape.kv_heads) * shape.head_size;
        let cached_heads = part.layers.len() * 2 * shape.kv_heads;
        let tensors_held = if is_converted { 1 + usize::from(is_first) } else { 0 };
        Self {
            is_converted,
            other_bytes: other_bytes + ends_bytes as usize,
            file_bytes: part.bytes as usize,
            weights: part.layers.len() * shape.width * (attention_rows + 3 * shape.hidden),
            cached_values: cached_heads * shape.head_size,
            cached_heads,
            beside_bytes: tensors_held * model.exact_element().row_bytes(shape.width),
            least_rows: PLANNED_ROWS.min(shape.context_length),
        }
    }

    /// What it takes with no session open.
    pub fn fixed_mib(&self, setup: Setup) -> usize {
        let unpacked_bytes = match setup.class {
            Class::Exact => 0,
            Class::Q8 => self.file_bytes + self.weights / 2,
            class => self.weights * class.element().size(),
        };
        // While a converted stage loads, the device's copies are beside the weights that were read. A coarse class
        // has one more.
        let further = self.copies(setup) + usize::from(setup.class != Class::Exact);
        let files = 1 + if self.is_converted { further } else { 0 };
        (self.other_bytes + files * self.file_bytes + unpacked_bytes) >> 20
    }

    /// The `--cache-mib` with which it takes `memory_mib` in all.
    pub fn cache_mib(&self, setup: Setup, memory_mib: usize) -> usize {
        let spare_mib = memory_mib.saturating_sub(self.fixed_mib(setup));
        spare_mib.saturating_mul(self.cached_values) / self.session_row_bytes(setup).max(1)
    }

    /// The least `--cache-mib` with which its engines start.
    pub fn least_cache_mib(&self, setup: Setup) -> usize {
        let floats = |value_bytes| Room::needed(self.least_rows) * self.cached_values * value_bytes;
        let integer_row_bytes = self.cached_values + self.cached_heads * size_of::<f32>();
        let integers = self.least_rows.next_multiple_of(PAGE_ROWS) * integer_row_bytes;
        let coarse_parts = CACHE_PARTS + usize::from(self.is_converted);
        let (parts, part_bytes): (_, usize) = match setup.class {
            Class::Exact if self.is_converted => (1, integers),
            Class::Exact => (1, floats(size_of::<f32>())),
            Class::Q8 => (coarse_parts, floats(Class::Fp16.element().size())),
            class => (coarse_parts, floats(class.element().size())),
        };
        parts * part_bytes.div_ceil(1 << 20)
    }

    /// The least `--memory-mib` that leaves that.
    pub fn least_memory_mib(&self, setup: Setup) -> usize {
        let sessions_mib = (self.least_cache_mib(setup) * self.session_row_bytes(setup))
            .div_ceil(self.cached_values.max(1));
        self.fixed_mib(setup) + sessions_mib.max(1)
    }

    fn session_row_bytes(&self, setup: Setup) -> usize {
        self.copies(setup) * self.cached_values + self.beside_bytes
    }

    fn copies(&self, setup: Setup) -> usize {
        1 + usize::from(setup.is_guarded && self.is_converted)
    }
}
