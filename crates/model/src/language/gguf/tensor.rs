//! A tensor as a GGUF file stores it. candle turns its blocks into `f32`.
//!
//! Invariant: a [`Stored`] has exactly the bytes that its shape calls for, and at least one value.

use std::ops::Range;

use bytes::Bytes;
pub use candle_core::quantized::GgmlDType as Quantisation;
use candle_core::quantized::{GgmlType, k_quants as blocks};
use multiversion::multiversion;

use super::Cursor;
use crate::{ModelError, format::from_f16};

/// The types that can be served, by ggml's numbers for them.
const TYPES: [(u32, Quantisation); 13] = {
    use Quantisation::*;
    [
        (0, F32),
        (1, F16),
        (2, Q4_0),
        (3, Q4_1),
        (6, Q5_0),
        (7, Q5_1),
        (8, Q8_0),
        (10, Q2K),
        (11, Q3K),
        (12, Q4K),
        (13, Q5K),
        (14, Q6K),
        (30, BF16),
    ]
};

/// Evaluates `$body` with `$T` as candle's type for a block of that quantisation.
#[rustfmt::skip]
macro_rules! with_block_type {
    ($quantisation:expr, $T:ident => $body:expr) => {
        match $quantisation {
            Quantisation::F32 => { type $T = f32; $body }
            Quantisation::F16 => { type $T = half::f16; $body }
            Quantisation::BF16 => { type $T = half::bf16; $body }
            Quantisation::Q4_0 => { type $T = blocks::BlockQ4_0; $body }
            Quantisation::Q4_1 => { type $T = blocks::BlockQ4_1; $body }
            Quantisation::Q5_0 => { type $T = blocks::BlockQ5_0; $body }
            Quantisation::Q5_1 => { type $T = blocks::BlockQ5_1; $body }
            Quantisation::Q8_0 => { type $T = blocks::BlockQ8_0; $body }
            Quantisation::Q2K => { type $T = blocks::BlockQ2K; $body }
            Quantisation::Q3K => { type $T = blocks::BlockQ3K; $body }
            Quantisation::Q4K => { type $T = blocks::BlockQ4K; $body }
            Quantisation::Q5K => { type $T = blocks::BlockQ5K; $body }
            Quantisation::Q6K => { type $T = blocks::BlockQ6K; $body }
            other => unreachable!("{other:?} is refused when a file is read"),
        }
    };
}

/// Rows of quantised values. Cheap to clone.
#[derive(Clone)]
pub struct Stored {
    quantisation: Quantisation,
    /// Innermost first, as in ggml.
    dimensions: Vec<u64>,
    bytes: Bytes,
}

/// A tensor's line in the header.
pub(super) struct Entry {
    name: String,
    dimensions: Vec<u64>,
    ggml_type: u32,
    offset: u64,
}

impl Entry {
    pub(super) fn read(cursor: &mut Cursor) -> Result<Self, ModelError> {
        let (name, rank) = (cursor.name()?, cursor.u32()?);
        if !(1..=4).contains(&rank) {
            return Err(ModelError::Damaged(format!("`{name}` has {rank} dimensions")));
        }
        let dimensions = (0..rank).map(|_| cursor.u64()).collect::<Result<_, _>>()?;
        Ok(Self { name, dimensions, ggml_type: cursor.u32()?, offset: cursor.u64()? })
    }

    /// Finds the values in `file`, whose tensors begin at `start`.
    pub(super) fn locate(self, file: &Bytes, start: usize) -> Result<(String, Stored), ModelError> {
        let Self { name, dimensions, ggml_type, offset } = self;
        let Some(&(_, quantisation)) = TYPES.iter().find(|(number, _)| *number == ggml_type) else {
            return Err(ModelError::Unsupported(format!(
                "`{name}` has ggml's quantisation number {ggml_type}; use one of {:?}",
                TYPES.map(|(_, quantisation)| quantisation)
            )));
        };
        let block = quantisation.block_size() as u64;
        let values = dimensions.iter().fold(1u64, |all, one| all.saturating_mul(*one));
        if values == 0 || !dimensions[0].is_multiple_of(block) || !offset.is_multiple_of(8) {
            return Err(ModelError::Damaged(format!("`{name}` has an impossible shape or place")));
        }
        let from = offset.saturating_add(start as u64);
        let size = (values / block).saturating_mul(quantisation.type_size() as u64);
        if from.saturating_add(size) > file.len() as u64 {
            let why = format!("it ends before `{name}` does; was its download cut off?");
            return Err(ModelError::Damaged(why));
        }
        let bytes = file.slice(from as usize..(from + size) as usize);
        Ok((name, Stored { quantisation, dimensions, bytes }))
    }
}

impl Stored {
    /// Quantises rows of `width` values. Panics unless a row is a whole number of blocks.
    pub fn quantise(values: &[f32], width: usize, quantisation: Quantisation) -> Self {
        let rows = values.len() / width;
        let cpu = &candle_core::Device::Cpu;
        let quantised = candle_core::Tensor::from_slice(values, (rows, width), cpu)
            .and_then(|all| candle_core::quantized::QTensor::quantize(&all, quantisation))
            .and_then(|quantised| Ok(quantised.data()?.into_owned()));
        let bytes = quantised.expect("rows of whole blocks").into();
        let dimensions = [width as u64, rows as u64][..rows.min(2)].into();
        Self { quantisation, dimensions, bytes }
    }

    pub(super) fn write_entry(&self, to: &mut Vec<u8>, offset: usize) {
        to.extend((self.dimensions.len() as u32).to_le_bytes());
        to.extend(self.dimensions.iter().flat_map(|size| size.to_le_bytes()));
        to.extend(self.ggml_type().to_le_bytes());
        to.extend((offset as u64).to_le_bytes());
    }

    /// How its values are stored.
    pub fn quantisation(&self) -> Quantisation {
        self.quantisation
    }

    /// ggml's number for that.
    pub fn ggml_type(&self) -> u32 {
        TYPES.iter().find(|(_, it)| *it == self.quantisation).expect("a type that is served").0
    }

    /// The values in a row. For a weight matrix, that is the size of its input.
    pub fn width(&self) -> usize {
        self.dimensions[0] as usize
    }

    /// For a weight matrix, the size of its output; 1 for a vector.
    pub fn rows(&self) -> usize {
        self.dimensions[1..].iter().product::<u64>() as usize
    }

    /// The blocks, where the file is mapped. In a pool's files they are aligned to 32 bytes.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// All values.
    pub fn to_f32(&self) -> Vec<f32> {
        let mut values = vec![0.0; self.rows() * self.width()];
        self.dequantise(0..self.rows(), &mut values);
        values
    }

    /// Writes the values of `rows` to `to`, which must have just that size.
    pub fn dequantise(&self, rows: Range<usize>, to: &mut [f32]) {
        assert_eq!(to.len(), rows.len() * self.width());
        if self.quantisation == Quantisation::Q8_0 {
            let each = self.bytes.len() / self.rows();
            return dequantise_q8(&self.bytes[rows.start * each..rows.end * each], to);
        }
        with_block_type!(self.quantisation, T => T::to_float(self.blocks::<T>(rows), to));
    }

    /// The product of `x` with each row, after rounding `x` as llama.cpp does: by up to half a percent.
    pub(crate) fn rough_product(&self, x: &[f32], to: &mut [f32]) {
        with_block_type!(self.quantisation, T => self.rough_product_as::<T>(x, to));
    }

    fn rough_product_as<T: GgmlType>(&self, x: &[f32], to: &mut [f32]) {
        let mut rough = vec![T::VecDotType::zeros(); x.len() / T::BLCK_SIZE];
        T::VecDotType::from_float(x, &mut rough);
        for (to, row) in to.iter_mut().zip(self.blocks::<T>(0..self.rows()).chunks(rough.len())) {
            *to = T::vec_dot(x.len(), row, &rough);
        }
    }

    /// The blocks of `rows`. Panics unless they are `T`s.
    fn blocks<T: GgmlType>(&self, rows: Range<usize>) -> &[T] {
        // SAFETY: a block is integers and floats without padding, so any bytes are one.
        let (before, blocks, _) = unsafe { self.bytes.align_to::<T>() };
        assert!(T::DTYPE == self.quantisation && before.is_empty());
        let each = self.width() / T::BLCK_SIZE;
        &blocks[rows.start * each..rows.end * each]
    }
}

/// What candle does, in wide vectors: a gateway does this to the whole head for every token.
#[multiversion(targets("x86_64+avx512f+avx512bw", "x86_64+avx2"))]
fn dequantise_q8(blocks: &[u8], to: &mut [f32]) {
    for ([low, high, steps @ ..], to) in
        blocks.as_chunks::<34>().0.iter().zip(to.as_chunks_mut::<32>().0)
    {
        read_ahead(low);
        // Hidden from the compiler, which would otherwise vectorise across blocks, with gathers.
        let step = std::hint::black_box(from_f16(u16::from_le_bytes([*low, *high])));
        *to = std::array::from_fn(|at| step * f32::from(steps[at] as i8));
    }
}

/// The processor's own reading ahead stops at the end of each page.
#[inline(always)]
fn read_ahead(_from: *const u8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch cannot fault.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
        _mm_prefetch(_from.wrapping_add(4096).cast(), _MM_HINT_T1);
    }
}
