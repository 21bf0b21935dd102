//! A matrix of small integers, with one scale for each row.

/// The values of a W4 row that share one [`Group`].
pub const GROUP: usize = 32;

/// Row `r` stands for its integers times `scales[r]`.
#[derive(Clone, Debug, PartialEq)]
pub struct Matrix {
    /// The length of a row, which is a multiple of [`GROUP`].
    pub columns: usize,
    /// One for each row.
    pub scales: Vec<f32>,
    /// The integers, row by row. Each lies between -127 and 127.
    pub values: Values,
}

/// How a matrix's integers are stored.
#[derive(Clone, Debug, PartialEq)]
pub enum Values {
    /// A byte for each.
    W8(Vec<i8>),
    /// 4.25 bits for each, which expand to such bytes.
    W4 {
        /// Sixteen bytes for each group. Byte `i` has code `i` in its low half, and `i + 16` in its high.
        codes: Vec<u8>,
        /// What each group's codes stand for.
        groups: Vec<Group>,
    },
}

/// Sixteen evenly spaced integers. The byte's low half sets their spacing, and its high half where zero lies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(transparent)]
pub struct Group(pub u8);

impl Group {
    /// The distance between neighbouring codes, from 1 to 16.
    #[inline]
    pub fn step(self) -> i32 {
        i32::from(self.0 & 15) + 1
    }

    /// Minus the integer of code 0. Zero lies between 4.6 and 10.3 steps above that code.
    #[inline]
    pub fn offset(self) -> i32 {
        (self.step() * (37 + 3 * i32::from(self.0 >> 4))) >> 3
    }

    /// The integer that `code` stands for. A matrix may use only codes that give -127 to 127.
    pub fn expand(self, code: u8) -> i32 {
        i32::from(code) * self.step() - self.offset()
    }
}

impl Matrix {
    /// How many results a product with it has.
    pub fn rows(&self) -> usize {
        self.scales.len()
    }

    /// The integers of one row.
    pub fn row(&self, row: usize) -> Vec<i32> {
        let (start, end) = (row * self.columns, (row + 1) * self.columns);
        match &self.values {
            Values::W8(values) => values[start..end].iter().map(|it| i32::from(*it)).collect(),
            Values::W4 { codes, groups } => {
                let codes = codes[start / 2..end / 2].chunks(GROUP / 2);
                let mut integers = Vec::with_capacity(self.columns);
                for (bytes, group) in codes.zip(&groups[start / GROUP..]) {
                    integers.extend(bytes.iter().map(|byte| group.expand(byte & 15)));
                    integers.extend(bytes.iter().map(|byte| group.expand(byte >> 4)));
                }
                integers
            }
        }
    }

    /// Whether it holds as many integers as its shape says.
    pub(crate) fn is_whole(&self) -> bool {
        let count = self.rows() * self.columns;
        match &self.values {
            Values::W8(values) => values.len() == count,
            Values::W4 { codes, groups } => {
                codes.len() * 2 == count && groups.len() * GROUP == count
            }
        }
    }
}
