//! The integer arithmetic's [`Rows`] as a tensor's bytes: each row's values, and then its blocks' scales.
//!
//! Invariant: rows mean only the floats that they stand for. Whether a node goes by way of those floats or
//! not, it gives a stage the same rows, and hashes the same bytes. Otherwise a neighbour could send blocks
//! that no stage makes, on which an honest volunteer and its auditor would differ.

use std::ops::RangeInclusive;

use hearthmesh_batching::to_rows;
use hearthmesh_exact::{
    BLOCK, Rows,
    definition::scalar::{LARGEST, SMALLEST},
};

const SCALE_BYTES: usize = size_of::<u16>();
/// With these, no value of a block is tamed.
const PLAIN_SCALES: RangeInclusive<f32> = SMALLEST..=LARGEST / (128.0 * 128.0);

/// What a row of `width` values takes.
pub(crate) fn row_bytes(width: usize) -> usize {
    width + width / BLOCK * SCALE_BYTES
}

/// The bytes of `rows`.
pub(crate) fn write(rows: &Rows) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(rows.count() * row_bytes(rows.width));
    let scales = rows.scales.chunks(rows.width / BLOCK);
    for (values, scales) in rows.values.chunks(rows.width).zip(scales) {
        bytes.extend_from_slice(bytemuck::cast_slice(values));
        bytes.extend(scales.iter().flat_map(|scale| scale.to_le_bytes()));
    }
    bytes
}

/// Reads what [`write`] wrote. All bytes are valid.
pub(crate) fn read(width: usize, bytes: &[u8]) -> Rows {
    let mut rows = Rows::new(width);
    rows.values.reserve(bytes.len());
    for row in bytes.chunks(row_bytes(width)) {
        let (values, scales) = row.split_at(width);
        rows.values.extend_from_slice(bytemuck::cast_slice(values));
        rows.scales.extend(scales.as_chunks().0.iter().copied().map(u16::from_le_bytes));
    }
    rows
}

/// What `rows` would be after a journey as floats. Nearly every block that a stage makes is seen at a
/// glance to stay as it is.
pub(crate) fn canonical(mut rows: Rows) -> Rows {
    for (block, scale) in rows.values.as_chunks_mut::<BLOCK>().0.iter_mut().zip(&mut rows.scales) {
        let largest = block.iter().fold(0, |most, value| value.unsigned_abs().max(most));
        if !(matches!(largest, 126 | 127) && PLAIN_SCALES.contains(&Rows::scale(*scale))) {
            let odd = Rows { width: BLOCK, values: block.to_vec(), scales: vec![*scale] };
            let plain = to_rows(BLOCK, &odd.decode());
            block.copy_from_slice(&plain.values);
            *scale = plain.scales[0];
        }
    }
    rows
}

#[cfg(test)]
mod tests {
    use hearthmesh_exact::definition::scalar::{power_of_two, tame};
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::{Element, Tensor};

    const WIDTH: usize = 2 * BLOCK;

    #[test]
    fn any_bytes_give_a_stage_the_same_rows_with_floats_between_or_without() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        for largest in [0, 1, 100, 125, 126, -126, 127, -127, -128] {
            let mut rows = Rows { scales: (0..=u16::MAX).collect(), ..Rows::new(WIDTH) };
            let size = i8::saturating_abs(largest);
            for _ in &rows.scales {
                rows.values.extend((1..BLOCK).map(|_| rng.random_range(-size..=size)));
                rows.values.push(largest);
            }
            let sent = Tensor::new(Element::Int8, WIDTH, write(&rows).into()).unwrap();
            assert!(sent.unpack().values() == rows.decode(), "{largest}");
            assert!(sent.to_rows() == Tensor::from(sent.unpack()).to_rows(), "{largest}");
        }
    }

    #[test]
    fn a_stages_output_keeps_its_values_and_has_one_hash_at_every_size() {
        let mut rng = ChaCha8Rng::seed_from_u64(2);
        for exponent in -70..=45 {
            let value = |_| tame(rng.random_range(-1.0f32..1.0).powi(5) * power_of_two(exponent));
            let output = Rows::encode(WIDTH, &Vec::from_iter((0..200 * WIDTH).map(value)));
            let signed = Tensor::of_rows(output.clone());
            assert!(signed.unpack().values() == output.decode(), "{exponent}");
            assert!(signed == Tensor::round(&signed.unpack(), Element::Int8), "{exponent}");
        }
    }

    #[test]
    fn rows_are_whole_blocks() {
        let tensor = |width, bytes| Tensor::new(Element::Int8, width, vec![0; bytes].into());
        assert_eq!(tensor(8192, 2 * 8704).unwrap().rows(), 2);
        for (width, bytes) in [(8192, 8192), (16, 16), (48, 50), (0, 34), (32, 0)] {
            assert!(tensor(width, bytes).is_err(), "{width} {bytes}");
        }
    }
}
