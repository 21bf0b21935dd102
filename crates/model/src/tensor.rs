//! Activations, in the form for arithmetic ([`Matrix`]) and the form that travels ([`Tensor`]).
//!
//! Invariant: both hold exactly `rows * width` values, and neither dimension is zero.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use hearthmesh_batching::to_rows;
use hearthmesh_exact::{BLOCK, Rows};
use serde::{Deserialize, Serialize};

use crate::{
    Rewinds,
    format::{Element, decode, encode, narrowest},
    int8,
};

/// Sixteen times the least normal value of `f16`.
const TINY: f32 = 1.0 / 1024.0;

/// The values do not fill whole rows.
#[derive(Debug, thiserror::Error, PartialEq, Eq)]
#[error("the values do not fill one or more whole rows")]
pub struct ShapeError;

/// Row-major `f32` values.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "Tensor", into = "Tensor")]
pub struct Matrix {
    width: usize,
    values: Vec<f32>,
    /// Those of the session whose transcript it is, from the first row on. Layers follow them.
    pub rewinds: Rewinds,
}

impl Matrix {
    /// Cuts `values` into rows of `width`.
    pub fn new(width: usize, values: Vec<f32>) -> Result<Self, ShapeError> {
        if values.is_empty() || !values.len().is_multiple_of(width) {
            return Err(ShapeError);
        }
        Ok(Self { width, values, rewinds: Rewinds::default() })
    }

    /// A matrix of zeros. Panics if a dimension is zero.
    pub fn zeros(rows: usize, width: usize) -> Self {
        assert!(rows > 0 && width > 0, "a matrix has at least one value");
        Self { width, values: vec![0.0; rows * width], rewinds: Rewinds::default() }
    }

    /// Whether some row is so small that underflow in `f16` would cost it more than rounding does. Zeros lose nothing.
    pub fn has_tiny_row(&self) -> bool {
        let largest = |row: &[f32]| row.iter().fold(0f32, |most, it| most.max(it.abs()));
        self.values.chunks(self.width).map(largest).any(|it| it > 0.0 && it < TINY)
    }

    /// The number of rows (tokens).
    pub fn rows(&self) -> usize {
        self.values.len() / self.width
    }

    /// The number of values in a row.
    pub fn width(&self) -> usize {
        self.width
    }

    /// The rows and the width.
    pub fn shape(&self) -> (usize, usize) {
        (self.rows(), self.width)
    }

    /// All values, row after row.
    pub fn values(&self) -> &[f32] {
        &self.values
    }

    /// All values, to change.
    pub fn values_mut(&mut self) -> &mut [f32] {
        &mut self.values
    }

    /// One row.
    pub fn row(&self, row: usize) -> &[f32] {
        &self.values[row * self.width..][..self.width]
    }

    /// One row, to change.
    pub fn row_mut(&mut self, row: usize) -> &mut [f32] {
        &mut self.values[row * self.width..][..self.width]
    }

    /// Those of each channel.
    pub fn means_and_deviations(&self) -> [Vec<f32>; 2] {
        let each = (0..self.width).map(|channel| {
            let values = self.values[channel..].iter().step_by(self.width);
            let mean = values.clone().sum::<f32>() / self.rows() as f32;
            let variance = values.map(|it| (it - mean).powi(2)).sum::<f32>() / self.rows() as f32;
            (mean, variance.sqrt())
        });
        each.collect::<(_, _)>().into()
    }

    /// A copy of some rows. Panics if the range is empty or too long.
    pub fn slice(&self, rows: Range<usize>) -> Self {
        let values = self.values[rows.start * self.width..rows.end * self.width].to_vec();
        let rewinds = if rows.start == 0 { self.rewinds.clone() } else { Rewinds::default() };
        Self { rewinds, ..Self::new(self.width, values).expect("the range holds a row") }
    }
}

/// Row-major little-endian values, as they are sent, hashed and kept. Cheap to clone.
#[derive(Clone, Debug, Eq, Serialize, Deserialize)]
#[serde(try_from = "UncheckedTensor")]
pub struct Tensor {
    element: Element,
    width: u32,
    bytes: Bytes,
    /// For its [`Matrix`]. They travel in tickets, and are put here by whoever recomputes a hop.
    #[serde(skip)]
    pub rewinds: Rewinds,
    /// See [`Self::tokens`].
    #[serde(skip)]
    tokens: Option<Arc<[u32]>>,
}

/// The same rows are equal whether or not their tokens are known.
impl PartialEq for Tensor {
    fn eq(&self, other: &Self) -> bool {
        (self.element, self.width, &self.bytes, &self.rewinds)
            == (other.element, other.width, &other.bytes, &other.rewinds)
    }
}

#[derive(Deserialize)]
struct UncheckedTensor {
    element: Element,
    width: u32,
    bytes: Bytes,
}

impl TryFrom<UncheckedTensor> for Tensor {
    type Error = ShapeError;

    fn try_from(raw: UncheckedTensor) -> Result<Self, ShapeError> {
        Self::new(raw.element, raw.width as usize, raw.bytes)
    }
}

impl From<Matrix> for Tensor {
    fn from(matrix: Matrix) -> Self {
        Self::round(&matrix, Element::F32)
    }
}

impl From<Tensor> for Matrix {
    fn from(tensor: Tensor) -> Self {
        tensor.unpack()
    }
}

impl Tensor {
    /// Cuts `bytes` into rows of `width` values.
    pub fn new(element: Element, width: usize, bytes: Bytes) -> Result<Self, ShapeError> {
        let splits_block = element == Element::Int8 && !width.is_multiple_of(BLOCK);
        if bytes.is_empty() || splits_block || !bytes.len().is_multiple_of(element.row_bytes(width))
        {
            return Err(ShapeError);
        }
        let width = u32::try_from(width).map_err(|_| ShapeError)?;
        Ok(Self { element, width, bytes, rewinds: Rewinds::default(), tokens: None })
    }

    /// Stores what a stage in integers gave. Panics if there is no row.
    pub fn of_rows(rows: Rows) -> Self {
        Self::of_canonical(&int8::canonical(rows))
    }

    fn of_canonical(rows: &Rows) -> Self {
        Self::new(Element::Int8, rows.width, int8::write(rows).into()).expect("whole rows")
    }

    /// What a stage in integers takes it for. Its width must be whole blocks.
    pub fn to_rows(&self) -> Rows {
        match self.element {
            Element::Int8 => int8::canonical(int8::read(self.width(), &self.bytes)),
            _ => to_rows(self.width(), self.unpack().values()),
        }
    }

    /// The token of each row, if it was embedded on this node. A session's first row may be no token's
    /// all the same: see [`Tokens`](crate::Tokens).
    pub fn tokens(&self) -> Option<&[u32]> {
        self.tokens.as_deref()
    }

    pub(crate) fn with_tokens(self, tokens: &[u32]) -> Self {
        Self { tokens: Some(tokens.into()), ..self }
    }

    /// A copy with another `first` row. None unless that is one row like its own.
    pub fn with_first_row(&self, first: &Self) -> Option<Self> {
        ((first.element, first.width, first.rows()) == (self.element, self.width, 1)).then(|| {
            let bytes = [&first.bytes, &self.bytes[first.bytes.len()..]].concat().into();
            Self { bytes, ..self.clone() }
        })
    }

    /// Stores `matrix` in the narrowest element that loses nothing.
    pub fn pack(matrix: &Matrix) -> Self {
        Self::round(matrix, narrowest(matrix.values()))
    }

    /// Stores `matrix` as `element`, rounding to nearest. Rows that are not whole blocks cannot be
    /// [`Element::Int8`], whatever a volunteer has signed for, and stay as they are.
    pub fn round(matrix: &Matrix, element: Element) -> Self {
        if element == Element::Int8 {
            return match matrix.width().is_multiple_of(BLOCK) {
                true => Self::of_canonical(&to_rows(matrix.width(), matrix.values())),
                false => Self::round(matrix, Element::F32),
            };
        }
        let bytes = encode(matrix.values(), element).into();
        Self::new(element, matrix.width(), bytes).expect("whole rows")
    }

    /// Some `rows` of `parts`, which follow one another. None unless the parts that hold them are alike.
    pub fn join(parts: &[Self], rows: Range<usize>) -> Option<Self> {
        let (mut pieces, mut start) = (Vec::new(), 0);
        let Self { element, width, .. } = *parts.first()?;
        let (row_bytes, mut tokens) = (element.row_bytes(width as usize), Vec::new());
        for part in parts {
            let own = rows.start.max(start)..rows.end.min(start + part.rows());
            if !own.is_empty() {
                ((part.element, part.width) == (element, width)).then_some(())?;
                let own = own.start - start..own.end - start;
                pieces.push(part.bytes.slice(own.start * row_bytes..own.end * row_bytes));
                tokens.extend_from_slice(part.tokens().map_or(&[], |all| &all[own]));
            }
            start += part.rows();
        }
        // First rows may be kept for long, and a slice would keep all of its part, where nobody counts it.
        let is_start = rows.start == 0 && rows.end < parts[0].rows();
        let bytes =
            if pieces.len() == 1 && !is_start { pieces.pop()? } else { pieces.concat().into() };
        let joined = Self::new(element, width as usize, bytes).ok()?;
        let tokens = (tokens.len() == rows.len()).then(|| tokens.into());
        (joined.rows() == rows.len()).then_some(Self { tokens, ..joined })
    }

    /// The values, exactly.
    pub fn unpack(&self) -> Matrix {
        let values = match self.element {
            Element::Int8 => int8::read(self.width(), &self.bytes).decode(),
            element => decode(&self.bytes, element),
        };
        Matrix { width: self.width(), values, rewinds: self.rewinds.clone() }
    }

    /// Whether no value is NaN or infinite.
    pub fn is_finite(&self) -> bool {
        // A value is not finite if all the bits of its exponent are set. No early exit, so that
        // these loops vectorise.
        let halves = |exponent: u16| {
            let pairs = self.bytes.as_chunks::<2>().0.iter();
            pairs.fold(true, |ok, b| ok & (u16::from_le_bytes(*b) & exponent != exponent))
        };
        match self.element {
            Element::F32 => {
                let quads = self.bytes.as_chunks::<4>().0.iter();
                quads.fold(true, |ok, b| ok & f32::from_le_bytes(*b).is_finite())
            }
            Element::F16 => halves(0x7c00),
            Element::Bf16 => halves(0x7f80),
            Element::Int8 => true,
        }
    }

    /// How each value is stored.
    pub fn element(&self) -> Element {
        self.element
    }

    /// The number of rows (tokens).
    pub fn rows(&self) -> usize {
        self.bytes.len() / self.element.row_bytes(self.width())
    }

    /// The number of values in a row.
    pub fn width(&self) -> usize {
        self.width as usize
    }

    /// The stored values.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }
}
