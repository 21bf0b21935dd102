//! A [`Tensor`] as it crosses a volunteer's uplink, for `#[serde(with)]`. See journal/late-gaps.md.
//!
//! The high bytes of int8 rows' scales lie close together, so each goes as four bits above the lowest.
//!
//! Invariant: any tensor arrives with the very bytes that were sent. Only those are hashed or stored.

use bytes::Bytes;
use hearthmesh_exact::BLOCK;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

use crate::{Element, ShapeError, Tensor, int8};

#[derive(Serialize, Deserialize)]
struct Packed {
    element: Element,
    width: u32,
    /// The lowest high byte. With it, each row is its values, its scales' low bytes, and then their four bits.
    lowest: Option<u8>,
    bytes: Bytes,
}

/// Writes `tensor`, packed if it can be.
pub fn serialize<S: Serializer>(tensor: &Tensor, serializer: S) -> Result<S::Ok, S::Error> {
    Packed::of(tensor).serialize(serializer)
}

/// Reads what [`serialize`] wrote.
pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Tensor, D::Error> {
    Packed::deserialize(deserializer)?.unpack().map_err(D::Error::custom)
}

/// What the rows of `tensor` take of a message.
pub fn size_bytes(tensor: &Tensor) -> usize {
    Packed::of(tensor).bytes.len()
}

fn row_bytes(width: usize) -> usize {
    width + width / BLOCK + (width / BLOCK).div_ceil(2)
}

/// The values and the scales of each row of an int8 `tensor`.
fn rows(tensor: &Tensor) -> impl Iterator<Item = (&[u8], &[[u8; 2]])> + Clone {
    let width = tensor.width();
    let rows = tensor.bytes().chunks(int8::row_bytes(width));
    rows.map(move |row| (&row[..width], row[width..].as_chunks().0))
}

/// None if `tensor` cannot be packed.
fn lowest_high_byte(tensor: &Tensor) -> Option<u8> {
    (tensor.element() == Element::Int8).then_some(())?;
    let high_bytes = rows(tensor).flat_map(|(_, scales)| scales).map(|[_, high]| *high);
    let lowest = high_bytes.clone().min()?;
    (high_bytes.max()? - lowest < 16).then_some(lowest)
}

impl Packed {
    fn of(tensor: &Tensor) -> Self {
        let pack = |lowest: u8| {
            let mut bytes = Vec::with_capacity(tensor.rows() * row_bytes(tensor.width()));
            for (values, scales) in rows(tensor) {
                bytes.extend_from_slice(values);
                bytes.extend(scales.iter().map(|[low, _]| low));
                bytes.extend(scales.chunks(2).map(|pair| {
                    pair.iter().rfold(0, |byte, [_, high]| byte << 4 | (high - lowest))
                }));
            }
            bytes.into()
        };
        let lowest = lowest_high_byte(tensor);
        let bytes = lowest.map_or_else(|| tensor.bytes().clone(), pack);
        Self { element: tensor.element(), width: tensor.width() as u32, lowest, bytes }
    }

    fn unpack(self) -> Result<Tensor, ShapeError> {
        let width = self.width as usize;
        let Some(lowest) = self.lowest else { return Tensor::new(self.element, width, self.bytes) };
        let is_whole = width > 0 && self.bytes.len().is_multiple_of(row_bytes(width));
        if self.element != Element::Int8 || !is_whole {
            return Err(ShapeError);
        }
        let rows = self.bytes.chunks(row_bytes(width));
        let mut bytes = Vec::with_capacity(rows.len() * int8::row_bytes(width));
        for row in rows {
            let (low_bytes, pairs) = row[width..].split_at(width / BLOCK);
            let above = pairs.iter().flat_map(|pair| [pair & 15, pair >> 4]);
            let scales = low_bytes.iter().zip(above);
            bytes.extend_from_slice(&row[..width]);
            bytes.extend(scales.flat_map(|(low, above)| [*low, lowest.wrapping_add(above)]));
        }
        Tensor::new(Element::Int8, width, bytes.into())
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::Matrix;

    #[test]
    fn every_tensor_arrives_as_it_was_and_is_packed_if_its_scales_fit() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        for _ in 0..2_000 {
            let (blocks, count) = (rng.random_range(1..8), rng.random_range(2..5));
            let span = rng.random_range(0..20);
            let lowest = rng.random_range(0..=u8::MAX - span);
            let mut bytes = Vec::new();
            for row in 0..count {
                bytes.extend((0..blocks * BLOCK).map(|_| rng.random::<u8>()));
                for block in 0..blocks {
                    let above =
                        if block == 0 { row % 2 * span } else { rng.random_range(0..=span) };
                    bytes.extend([rng.random(), lowest + above]);
                }
            }
            let sent = Tensor::new(Element::Int8, blocks * BLOCK, bytes.into()).unwrap();
            assert_eq!(Packed::of(&sent).lowest, (span < 16).then_some(lowest));
            let halves = Tensor::new(Element::F16, 1, sent.bytes().clone()).unwrap();
            for sent in [sent, halves] {
                assert_eq!(Packed::of(&sent).unpack(), Ok(sent));
            }
        }
    }

    #[test]
    fn a_row_with_a_huge_channel_still_loses_half_a_byte_for_each_block() {
        let mut row = Matrix::new(8192, vec![0.01; 8192]).unwrap();
        row.values_mut()[7] = 30_000.0;
        assert_eq!(size_bytes(&Tensor::round(&row, Element::Int8)), 8704 - 128);
    }

    #[test]
    fn whatever_a_neighbour_sends_is_refused_or_hardly_grows() {
        let mut taken = 0;
        for width in (0..100).chain([u32::MAX]) {
            for (length, element) in
                (0..220).flat_map(|it| [(it, Element::Int8), (it, Element::F16)])
            {
                let bytes = vec![u8::MAX; length].into();
                if let Ok(tensor) = (Packed { element, width, lowest: Some(250), bytes }).unpack() {
                    assert!(tensor.bytes().len() <= length + length / 64);
                    taken += 1;
                }
            }
        }
        // Rows of one, two and three blocks take 34, 67 and 101 bytes.
        assert_eq!(taken, 6 + 3 + 2);
    }
}
