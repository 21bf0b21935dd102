//! A tensor as a GGUF file stores it.
//!
//! Invariant: a [`Stored`] has exactly the bytes that its shape calls for, unless it is [computed](Stored::computed),
//! and at least one value.

use std::{
    io::{self, Write},
    ops::Range,
    panic::RefUnwindSafe,
    sync::{Arc, OnceLock},
};

use bytes::Bytes;

use super::{
    Cursor, Quantisation,
    blocks::{Unpack, is_readable},
};
use crate::{
    Element, ModelError,
    format::{encode, from_f16},
    lanes::{self, VECTORS},
    sealed::Sealed,
};

/// Rows of quantised values. Cheap to clone.
#[derive(Clone)]
pub struct Stored {
    quantisation: Quantisation,
    /// Innermost first, as in ggml.
    dimensions: Vec<u64>,
    bytes: Sealed,
    /// With this, there are no `bytes`.
    computed: Option<Arc<Computed>>,
}

/// Writes the values of the row with that number.
type WriteRow = dyn Fn(usize, &mut [f32]) + Send + Sync + RefUnwindSafe;

/// Rows that are made whenever they are read.
struct Computed {
    row: Box<WriteRow>,
    /// All of them, if anybody has asked for bytes.
    whole: OnceLock<Bytes>,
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
        let refusal = |why| {
            ModelError::Unsupported(format!("`{name}` has quantisation number {ggml_type}, {why}"))
        };
        let is_bytes = name.ends_with(Stored::BYTES) && ggml_type == Quantisation::I8.number();
        let quantisation = Quantisation::numbered(ggml_type)
            .or(is_bytes.then_some(Quantisation::I8))
            .ok_or_else(|| refusal("in which this program's ggml reads no weights"))?;
        if !is_bytes && !is_readable(quantisation) {
            return Err(refusal("which needs a processor with AVX2"));
        }
        let block = quantisation.block_size() as u64;
        let values = dimensions.iter().fold(1u64, |all, one| all.saturating_mul(*one));
        if values == 0 || !dimensions[0].is_multiple_of(block) || !offset.is_multiple_of(8) {
            return Err(ModelError::Damaged(format!("`{name}` has an impossible shape or place")));
        }
        let from = offset.saturating_add(start as u64);
        let size = (values / block).saturating_mul(quantisation.block_bytes() as u64);
        if from.saturating_add(size) > file.len() as u64 {
            let why = format!("it ends before `{name}` does; was its download cut off?");
            return Err(ModelError::Damaged(why));
        }
        let bytes = Sealed::unchecked(file.slice(from as usize..(from + size) as usize));
        Ok((name, Stored { quantisation, dimensions, bytes, computed: None }))
    }
}

impl Stored {
    /// How the name of a tensor of plain bytes ends. Those stand for no values, so no weights may be such.
    pub(crate) const BYTES: &str = ".bytes";

    /// Rows of `width` plain bytes.
    pub(crate) fn of_bytes(bytes: Vec<u8>, width: usize) -> Self {
        let dimensions = vec![width as u64, (bytes.len() / width) as u64];
        Self {
            quantisation: Quantisation::I8,
            dimensions,
            bytes: Sealed::new(bytes.into()),
            computed: None,
        }
    }

    /// Whole rows of `width` floats, in a mapped file of another format.
    pub(crate) fn unchecked(bytes: Bytes, width: usize, quantisation: Quantisation) -> Self {
        let rows = bytes.len() / quantisation.block_bytes() / width;
        let dimensions = vec![width as u64, rows as u64];
        Self { quantisation, dimensions, bytes: Sealed::unchecked(bytes), computed: None }
    }

    /// So many `rows` of `F32`, which take no memory: `row` writes each whenever it is read.
    pub(crate) fn computed(
        rows: usize,
        width: usize,
        row: impl Fn(usize, &mut [f32]) + Send + Sync + RefUnwindSafe + 'static,
    ) -> Self {
        Self {
            quantisation: Quantisation::F32,
            dimensions: vec![width as u64, rows as u64],
            bytes: Sealed::unchecked(Bytes::new()),
            computed: Some(Arc::new(Computed { row: Box::new(row), whole: OnceLock::new() })),
        }
    }

    /// A view of so many `rows`, each of which is this one's row that `source` names.
    pub(crate) fn picked(
        &self,
        rows: usize,
        source: impl Fn(usize) -> usize + Send + Sync + RefUnwindSafe + 'static,
    ) -> Self {
        let whole = self.clone();
        Self::computed(rows, self.width(), move |row, to| {
            whole.dequantise(source(row)..source(row) + 1, to);
        })
    }

    /// A view of some of its `rows`, stored as they are.
    pub(crate) fn slice(&self, rows: Range<usize>) -> Self {
        if self.computed.is_some() {
            return self.picked(rows.len(), move |row| rows.start + row);
        }
        let each = self.bytes.len() / self.rows();
        let bytes = Sealed::unchecked(self.bytes.slice(rows.start * each..rows.end * each));
        Self { dimensions: vec![self.dimensions[0], rows.len() as u64], bytes, ..self.clone() }
    }

    /// A view in which each row is multiplied by the `factor` for its number.
    pub(crate) fn scaled(
        &self,
        factor: impl Fn(usize) -> f32 + Send + Sync + RefUnwindSafe + 'static,
    ) -> Self {
        let whole = self.clone();
        Self::computed(self.rows(), self.width(), move |row, to| {
            let factor = factor(row);
            whole.dequantise(row..row + 1, to);
            to.iter_mut().for_each(|value| *value *= factor);
        })
    }

    /// What `change` makes of a matrix's rows. A vector's values are taken as its rows, and come back in `F32`.
    pub(crate) fn by_rows(&self, change: impl FnOnce(&Self) -> Self) -> Self {
        if self.rows() > 1 {
            return change(self);
        }
        let values = change(&Self::quantise(&self.to_f32(), 1, Quantisation::F32)).to_f32();
        Self::quantise(&values, values.len(), Quantisation::F32)
    }

    /// How many rows that would see.
    pub(crate) fn results(&self) -> usize {
        if self.rows() > 1 { self.rows() } else { self.width() }
    }

    /// A copy of its plain bytes, if it is of those. Panics if they are damaged.
    pub(crate) fn to_bytes(&self) -> Option<Vec<u8>> {
        let copy = (self.quantisation == Quantisation::I8).then(|| self.bytes.to_vec());
        self.bytes.assert_intact(0..self.bytes.len());
        copy
    }

    /// Stores rows of `width` values as `F32`, or as `Q8_0` if they are whole blocks. Else panics.
    pub fn quantise(values: &[f32], width: usize, quantisation: Quantisation) -> Self {
        Self::in_steps(values, width, quantisation, |block| lanes::largest_size(block) / 127.0)
    }

    /// The same, where `step` gives each block's.
    pub(crate) fn in_steps(
        values: &[f32],
        width: usize,
        quantisation: Quantisation,
        step: fn(&[f32]) -> f32,
    ) -> Self {
        let eight_bits = |block: &[f32]| {
            let step = step(block);
            let steps = block.iter().map(|value| (value * step.recip()).round() as i8 as u8);
            encode(&[step], Element::F16).into_iter().chain(steps).collect::<Vec<_>>()
        };
        let bytes = match quantisation {
            Quantisation::F32 => encode(values, Element::F32).into(),
            Quantisation::Q8_0 if width.is_multiple_of(32) => {
                values.chunks(32).flat_map(eight_bits).collect()
            }
            _ => panic!("rows of {width} cannot be made {quantisation:?}"),
        };
        let rows = values.len() / width;
        let dimensions = [width as u64, rows as u64][..rows.min(2)].into();
        Self { quantisation, dimensions, bytes: Sealed::new(bytes), computed: None }
    }

    /// From now on its values are checked whenever they are read.
    pub(in crate::language) fn seal(&mut self) {
        self.bytes = Sealed::new(Bytes::clone(&self.bytes));
    }

    pub(super) fn write_entry(&self, to: &mut Vec<u8>, offset: usize) {
        to.extend((self.dimensions.len() as u32).to_le_bytes());
        to.extend(self.dimensions.iter().flat_map(|size| size.to_le_bytes()));
        to.extend(self.quantisation.number().to_le_bytes());
        to.extend((offset as u64).to_le_bytes());
    }

    /// How its values are stored.
    pub fn quantisation(&self) -> Quantisation {
        self.quantisation
    }

    /// The values in a row. For a weight matrix, that is the size of its input.
    pub fn width(&self) -> usize {
        self.dimensions[0] as usize
    }

    /// For a weight matrix, the size of its output; 1 for a vector.
    pub fn rows(&self) -> usize {
        self.dimensions[1..].iter().product::<u64>() as usize
    }

    /// What it takes in a file.
    pub fn byte_count(&self) -> usize {
        match self.computed {
            Some(_) => self.rows() * self.width() * size_of::<f32>(),
            None => self.bytes.len(),
        }
    }

    /// Writes [`Self::bytes`], with only one computed row in memory at a time.
    pub(super) fn write_values(&self, to: &mut impl Write) -> io::Result<()> {
        if self.computed.is_none() {
            return to.write_all(&self.bytes);
        }
        let mut values = vec![0.0; self.width()];
        (0..self.rows()).try_for_each(|row| {
            self.dequantise(row..row + 1, &mut values);
            to.write_all(&encode(&values, Element::F32))
        })
    }

    /// The blocks, unchecked. In a pool's files they are aligned to 32 bytes. A computed tensor's stay
    /// in memory from then on.
    pub fn bytes(&self) -> &Bytes {
        match &self.computed {
            Some(it) => it.whole.get_or_init(|| encode(&self.to_f32(), Element::F32).into()),
            None => &self.bytes,
        }
    }

    /// All values.
    pub fn to_f32(&self) -> Vec<f32> {
        let mut values = vec![0.0; self.rows() * self.width()];
        self.dequantise(0..self.rows(), &mut values);
        values
    }

    /// Writes the values of `rows` to `to`, which must have just that size. Panics if they are damaged.
    pub fn dequantise(&self, rows: Range<usize>, to: &mut [f32]) {
        assert_eq!(to.len(), rows.len() * self.width());
        if let Some(computed) = &self.computed {
            return rows
                .zip(to.chunks_mut(self.width()))
                .for_each(|(row, to)| (computed.row)(row, to));
        }
        let each = self.bytes.len() / self.rows();
        let blocks = rows.start * each..rows.end * each;
        VECTORS.dispatch(Unpack(self.quantisation, &self.bytes[blocks.clone()], to));
        self.bytes.assert_intact(blocks);
    }

    /// For a type whose blocks of 32 each add an offset to their values: the first block's offset in
    /// every row, then the second's, and so on.
    pub fn offsets(&self) -> Option<Vec<f32>> {
        matches!(self.quantisation, Quantisation::Q4_1 | Quantisation::Q5_1).then(|| {
            let (rows, size) = (self.rows(), self.quantisation.block_bytes());
            let mut offsets = vec![0.0; self.bytes.len() / size];
            for (row, blocks) in self.bytes.chunks(self.bytes.len() / rows).enumerate() {
                for (at, block) in blocks.chunks(size).enumerate() {
                    offsets[at * rows + row] = from_f16(u16::from_le_bytes([block[2], block[3]]));
                }
            }
            offsets
        })
    }
}
