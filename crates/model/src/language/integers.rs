//! A converted model's stages and ends, on the device that this process computes on.
//!
//! Invariant: nothing that a device has failed to compute is used. Only a volunteer can decline a step, so
//! for any other caller such a failure ends the process, as damaged weights do.

use std::sync::Arc;

use hearthmesh_batching::{Engine, to_rows};
use hearthmesh_exact::{
    Device, HeadKernel, PAGE_ROWS,
    cpu::{Cpu, CpuOptions},
};
use parking_lot::Mutex;

use super::{
    convert::{read_head, read_stage},
    family::Architecture,
    gguf::{Gguf, Metadata},
    reference::cap,
};
use crate::{Matrix, ModelError};

/// No KV cache has more rows for the sake of [`Compute::cache_bytes`], which a tiny model would never fill.
const CACHE_ROWS_MAX: usize = 1 << 20;

/// Where a process computes a converted model. The bits are the same anywhere.
#[derive(Clone)]
pub struct Compute {
    /// For all stages, and for the head.
    pub device: Arc<dyn Device>,
    /// The most memory for each stage's KV cache, unless that holds fewer than `cache_rows_min`.
    pub cache_bytes: usize,
    /// The rows that each stage's cache holds in any case.
    pub cache_rows_min: usize,
}

impl Compute {
    /// The memory for KV caches, unless somebody says otherwise.
    pub const CACHE_BYTES: usize = 1 << 30;

    /// One thread of the processor, with room for a whole `context`.
    pub(super) fn plain(context: usize) -> Self {
        let cpu = Cpu::new(CpuOptions { threads: 1, ..CpuOptions::default() });
        let device = Arc::new(cpu.expect("a processor has its own instructions, and a thread"));
        Self { device, cache_bytes: Self::CACHE_BYTES, cache_rows_min: context }
    }
}

/// A converted stage, ready to run.
pub struct IntegerStage {
    /// It keeps the sessions.
    pub engine: Arc<Engine>,
    /// What it computes.
    pub architecture: Architecture,
    /// How many weights its matrices have.
    pub weights: usize,
    /// What its KV cache takes for [`PAGE_ROWS`] rows.
    pub page_bytes: usize,
}

impl IntegerStage {
    pub(super) fn load(file: Gguf, compute: &Compute) -> Result<Self, ModelError> {
        let (architecture, stage) = (Architecture::of(&file)?, read_stage(&file)?);
        drop(file);
        let page_bytes = Engine::page_bytes(&stage);
        let affordable = (compute.cache_bytes / page_bytes.max(1)).min(CACHE_ROWS_MAX / PAGE_ROWS);
        let pages = affordable.max(compute.cache_rows_min.div_ceil(PAGE_ROWS));
        let products = stage.layers.iter().flat_map(|layer| layer.projections());
        Ok(Self {
            weights: products.map(|it| it.matrix.rows() * it.matrix.columns).sum(),
            engine: Engine::new(&*compute.device, &stage, pages)?.into(),
            architecture,
            page_bytes,
        })
    }
}

/// A converted model's head, and the tokenizer's data.
pub(super) struct IntegerEnds {
    pub metadata: Metadata,
    pub architecture: Architecture,
    head: Mutex<Box<dyn HeadKernel>>,
}

impl IntegerEnds {
    pub fn load(file: Gguf, compute: &Compute) -> Result<Self, ModelError> {
        let head = compute.device.load_head(&read_head(&file)?)?.into();
        Ok(Self { architecture: Architecture::of(&file)?, head, metadata: file.metadata })
    }

    pub fn logits(&self, y: &Matrix) -> Matrix {
        assert_eq!(y.width(), self.architecture.width, "the output must be as wide as the model");
        let rows = to_rows(y.width(), y.values());
        let mut logits = self.head.lock().logits(&rows).unwrap_or_else(|error| panic!("{error}"));
        cap(&mut logits, self.architecture.logit_cap);
        Matrix::new(logits.len() / y.rows(), logits).expect("whole rows")
    }
}
