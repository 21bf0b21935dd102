//! How values are stored. Most types are blocks of small whole numbers, each with a step.

use crate::{Shape, sys};

/// One of ggml's types, with its number in a GGUF file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Type(pub(crate) u32);

#[expect(missing_docs, reason = "ggml documents them")]
impl Type {
    pub const F32: Self = Self(0);
    pub const F16: Self = Self(1);
    pub const Q4_0: Self = Self(2);
    pub const Q4_1: Self = Self(3);
    pub const Q5_0: Self = Self(6);
    pub const Q5_1: Self = Self(7);
    pub const Q8_0: Self = Self(8);
    pub(crate) const Q8_1: Self = Self(9);
    pub const Q2_K: Self = Self(10);
    pub const Q3_K: Self = Self(11);
    pub const Q4_K: Self = Self(12);
    pub const Q5_K: Self = Self(13);
    pub const Q6_K: Self = Self(14);
    pub const I8: Self = Self(24);
    pub(crate) const I32: Self = Self(26);
    pub const BF16: Self = Self(30);
}

impl Type {
    /// The type with this number, if weights can have it.
    pub fn numbered(number: u32) -> Option<Self> {
        let kind = Some(Self(number)).filter(|_| number < sys::TYPE_COUNT)?;
        (kind == Self::F32 || kind.traits().to_float.is_some()).then_some(kind)
    }

    /// The reverse.
    pub fn number(self) -> u32 {
        self.0
    }

    /// The values in a block.
    pub fn block_size(self) -> usize {
        self.traits().block_values as usize
    }

    /// The bytes in a block.
    pub fn block_bytes(self) -> usize {
        self.traits().block_bytes
    }

    /// The size of a tensor, if its rows are whole blocks of this type.
    pub fn bytes(self, [width, rows, layers]: Shape) -> Option<usize> {
        let blocks =
            width.is_multiple_of(self.block_size()).then_some(width / self.block_size())?;
        [blocks, rows, layers].into_iter().try_fold(self.block_bytes(), usize::checked_mul)
    }

    /// Writes the values of `blocks` to `to`. Panics on `F32`, or if the processor is too old.
    pub fn unpack(self, blocks: &[u8], to: &mut [f32]) {
        let unpack = self.traits().to_float.expect("a packed type");
        assert!(crate::runs_here() && self.bytes([to.len(), 1, 1]) == Some(blocks.len()));
        assert!(blocks.as_ptr().addr().is_multiple_of(2) || !self.block_bytes().is_multiple_of(2));
        // SAFETY: both sizes are right, and no block has a field of more than two bytes.
        unsafe { unpack(blocks.as_ptr(), to.as_mut_ptr(), to.len() as i64) }
    }

    fn traits(self) -> &'static sys::TypeTraits {
        // SAFETY: the number is within ggml's static table.
        unsafe { &*sys::ggml_get_type_traits(self.0) }
    }
}
