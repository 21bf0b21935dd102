//! One stand-in stage's three matrices.

use std::{ops::Range, sync::Arc};

use memmap2::Mmap;

use crate::{Matrix, ShapeError};

/// Generated weights are whole multiples of one over this.
pub(crate) const WEIGHT_STEPS: f32 = 512.0;

/// `gate` and `up` (width by hidden) and `down` (hidden by width), row-major. Every class is taken
/// to hold them exactly.
#[derive(Clone)]
pub struct Weights {
    width: usize,
    storage: Storage,
}

#[derive(Clone)]
enum Storage {
    Mapped(Arc<Mmap>, [Range<usize>; 3]),
    Owned(Arc<[Vec<f32>; 3]>),
}

impl Weights {
    /// Checks that the three shapes fit each other.
    pub fn new(gate: &Matrix, up: &Matrix, down: &Matrix) -> Result<Self, ShapeError> {
        let shape = (down.width(), down.rows());
        if gate.shape() != shape || up.shape() != shape {
            return Err(ShapeError);
        }
        let matrices = [gate, up, down].map(|matrix| matrix.values().to_vec());
        Ok(Self { width: down.width(), storage: Storage::Owned(matrices.into()) })
    }

    /// The byte ranges must be aligned, and of the right lengths.
    pub(crate) fn mapped(width: usize, map: Arc<Mmap>, ranges: [Range<usize>; 3]) -> Self {
        Self { width, storage: Storage::Mapped(map, ranges) }
    }

    /// The number of values in a row of activations.
    pub fn width(&self) -> usize {
        self.width
    }

    /// The number of hidden units.
    pub fn hidden(&self) -> usize {
        self.matrices()[0].len() / self.width
    }

    /// `gate`, `up` and `down`.
    pub fn matrices(&self) -> [&[f32]; 3] {
        match &self.storage {
            Storage::Mapped(map, ranges) => ranges.clone().map(|at| bytemuck::cast_slice(&map[at])),
            Storage::Owned(matrices) => matrices.each_ref().map(Vec::as_slice),
        }
    }

    /// Each matrix rounded to a signed integer of `bits` bits, times one scale.
    pub(super) fn quantised(&self, bits: u32) -> Self {
        let largest_code = ((1u32 << (bits.clamp(2, 24) - 1)) - 1) as f32;
        let matrices = self.matrices().map(|values| {
            let step = values.iter().fold(f32::MIN_POSITIVE, |m, w| m.max(w.abs())) / largest_code;
            values.iter().map(|w| (w / step).round() * step).collect()
        });
        Self { width: self.width, storage: Storage::Owned(matrices.into()) }
    }
}
