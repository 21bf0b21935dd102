//! Rows travel between stages as the floats that they stand for.
//!
//! Invariants:
//! - Any floats at all stand for some rows, which are the same on every machine.
//! - What [`Rows::encode`] made comes back with the same values, so the journey rounds nothing.

use hearthmesh_exact::{BLOCK, Rows, definition::scalar::tame};

/// A block's scale is rounded up to 8 bits, so its largest value is one of these multiples of it.
const LARGEST_MULTIPLES: [f32; 2] = [127.0 * 127.0, 126.0 * 126.0];

/// The rows that `values` stand for, which are whole rows of `width`. A block that no stage could have
/// given is tamed and rounded, and a NaN counts as 0.
pub fn to_rows(width: usize, values: &[f32]) -> Rows {
    let mut rows = Rows::new(width);
    for block in values.as_chunks::<BLOCK>().0 {
        let block = block.map(|value| if value.is_nan() { 0.0 } else { tame(value) });
        if let Some((scale, integers)) =
            LARGEST_MULTIPLES.iter().find_map(|it| recover(&block, *it))
        {
            rows.scales.push(scale);
            rows.values.extend(integers);
        } else {
            let rounded = Rows::encode(BLOCK, &block);
            rows.scales.extend(rounded.scales);
            rows.values.extend(rounded.values);
        }
    }
    rows
}

/// The scale and integers that give exactly `block`, if its largest value is this `multiple` of a scale.
/// Encoding it again would not do: that may choose another scale, and round a second time.
fn recover(block: &[f32; BLOCK], multiple: f32) -> Option<(u16, [i8; BLOCK])> {
    let largest = block.iter().fold(0.0, |most: f32, value| most.max(value.abs()));
    let bits = ((largest / multiple).to_bits() >> 16) as u16;
    let scale = Rows::scale(bits);
    let integers = block.map(|value| (value.abs() / scale).sqrt().copysign(value) as i8);
    let decoded = integers.map(f32::from).map(|integer| integer * integer.abs() * scale);
    (decoded == *block).then_some((bits, integers))
}
