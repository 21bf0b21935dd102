//! Matrices in FP8. Each has a scale for all of it, for each row, or for each block.

use std::{array, collections::BTreeMap};

use safetensors::Dtype;
use serde_json::Value;

use super::fused::Mapped;
use crate::language::Stored;

/// What follows a matrix's name in that of its scales. Both kinds multiply it.
const SCALES: [&str; 2] = ["_scale_inv", "_scale"];
/// These are for kernels that round their inputs or their cache to FP8, which none here does.
const UNUSED: [&str; 4] = [".activation_scale", ".input_scale", ".k_scale", ".v_scale"];

/// Whether a `quantization_config` tells of such matrices, and of nothing else.
pub(super) fn is_named(how: &Value) -> bool {
    let is_unused = |key: &str| how[key].as_object().is_none_or(|it| it.is_empty());
    match how["quant_method"].as_str() {
        Some("fp8" | "fbgemm_fp8") => true,
        Some("compressed-tensors") => {
            how["format"] == "float-quantized" && is_unused("transform_config")
        }
        _ => false,
    }
}

/// Whether the tensor with that `name` only goes with a matrix in FP8.
pub(super) fn is_scale(name: &str, all: &BTreeMap<String, Mapped>) -> bool {
    let is_matrix = |name: &str| all.get(name).is_some_and(|it| it.kind == Dtype::F8_E4M3);
    SCALES.iter().filter_map(|it| name.strip_suffix(it)).any(is_matrix)
        || UNUSED.iter().any(|it| name.ends_with(it))
}

/// The values of the matrix `name`, or of such a stack. None unless its scales fit it.
pub(super) fn read(name: &str, all: &BTreeMap<String, Mapped>, how: &Value) -> Option<Stored> {
    let Mapped { bytes, shape, .. } = all.get(name).filter(|it| !it.bytes.is_empty())?.clone();
    let mapped = SCALES.iter().find_map(|it| all.get(&format!("{name}{it}")))?;
    let (scales, &[.., rows, width]) = (mapped.floats()?.to_f32(), &shape[..]) else { return None };
    let stacked = bytes.len() / (rows * width);
    let across = if mapped.shape.len() == shape.len() { *mapped.shape.last()? } else { 1 };
    let down = Some(scales.len() / (stacked * across))
        .filter(|it| it * stacked * across == scales.len())?;
    // The last block may be cut short.
    let block = |axis: usize, length: usize, count: usize| {
        let stated = how["weight_block_size"][axis].as_u64().map(|it| it as usize);
        let even = length.is_multiple_of(count).then(|| length / count);
        stated.filter(|it| *it > 0 && length.div_ceil(*it) == count).or(even)
    };
    let (height, length) = (block(0, rows, down)?, block(1, width, across)?);
    let values: [f32; 256] = array::from_fn(|code| value(code as u8));
    Some(Stored::computed(stacked * rows, width, move |row, to| {
        let scales = &scales[(row / rows * down + row % rows / height) * across..];
        for ((to, codes), scale) in
            to.chunks_mut(length).zip(bytes[row * width..].chunks(length)).zip(scales)
        {
            to.iter_mut()
                .zip(codes)
                .for_each(|(to, code)| *to = values[usize::from(*code)] * scale);
        }
    }))
}

/// A sign, four bits of exponent and three of fraction.
fn value(code: u8) -> f32 {
    let (exponent, fraction) = (code >> 3 & 15, f32::from(code & 7));
    let size = match exponent {
        _ if code & 127 == 127 => f32::NAN,
        0 => fraction / 512.0,
        _ => (8.0 + fraction) * f32::from(1_u16 << exponent) / 1024.0,
    };
    if code < 128 { size } else { -size }
}
