//! How much of its machine a built-in engine takes: memory for KV caches, and threads.

use std::thread::available_parallelism;

use hearthmesh_model::language::{Architecture, Layers};
use hearthmesh_system::IdleProcessors;

use crate::{OpenError, Options};

/// A cache starts with room for this many rows, and doubles up to the planned length. Then it grows
/// by half of that at a time.
const CACHE_ROWS_MIN: usize = 64;
/// `sessions_max` sessions of this length fit at once. Longer ones use what shorter ones leave.
pub const PLANNED_ROWS: usize = 2048;
const SESSIONS_MAX: usize = 1024;
const DEFAULT_CACHE_BYTES: usize = 1 << 30;
/// Products that take a thread much longer than starting it does.
const PRODUCTS_PER_THREAD: usize = 4 << 20;
/// More seldom help: a step waits for memory, and for its slowest thread.
const CHOSEN_THREADS_MAX: usize = 8;

/// What all KV caches together may hold.
pub(crate) struct Room {
    pub rows: usize,
    pub sessions: usize,
}

impl Room {
    /// For a stage whose cache takes `row_bytes` for each row.
    pub fn new(
        model: &Architecture,
        row_bytes: usize,
        options: &Options,
    ) -> Result<Self, OpenError> {
        let default_bytes = DEFAULT_CACHE_BYTES.max(row_bytes * Self::needed(model.context_length));
        let bytes = options.cache_mib.map_or(default_bytes, |mib| mib.saturating_mul(1 << 20));
        let rows = bytes / row_bytes.max(1);
        let planned = Self::needed(PLANNED_ROWS.min(model.context_length));
        if rows < planned {
            return Err(OpenError::CacheTooSmall { mib: (planned * row_bytes).div_ceil(1 << 20) });
        }
        Ok(Self { rows, sessions: (rows / planned).min(SESSIONS_MAX) })
    }

    /// The rows that a cache has room for, when it holds `rows`.
    pub fn needed(rows: usize) -> usize {
        rows.next_power_of_two().min(rows.next_multiple_of(PLANNED_ROWS / 2)).max(CACHE_ROWS_MIN)
    }
}

/// Chooses the threads for each pass.
pub(crate) struct Workers {
    wanted: Option<usize>,
    processors: usize,
    idle: IdleProcessors,
    products_per_row: usize,
}

impl Workers {
    pub fn new(layers: &Layers, options: &Options) -> Self {
        let processors = available_parallelism().map_or(1, usize::from);
        Self {
            wanted: options.threads,
            processors,
            idle: IdleProcessors::default(),
            products_per_row: layers.weights(),
        }
    }

    /// For ggml, whose threads are started anew for each pass and meet after every operator.
    pub fn sparing(self) -> Self {
        Self { products_per_row: self.products_per_row / 8, ..self }
    }

    pub fn most(&self) -> usize {
        self.wanted.unwrap_or((self.processors / 2).clamp(1, CHOSEN_THREADS_MAX))
    }

    /// Threads spin while they wait for each other, so on a busy machine one is faster than many.
    pub fn for_rows(&self, rows: usize) -> usize {
        let useful = self.most().min(1 + rows * self.products_per_row / PRODUCTS_PER_THREAD);
        if useful == 1 || self.wanted.is_some() {
            return useful;
        }
        (self.idle.count(self.processors) / 2).clamp(1, useful)
    }
}
