//! The tensors of Qwen 3.5's recurrences. In a folder, the heads of values that share a head of keys lie together.
//! In GGUF they take the heads of keys in turns.

use crate::language::{Metadata, Quantisation, Stored};

/// The tensor that GGUF has under `name`, for one whose values are its rows if it is a vector.
/// None if it does not fit the `family`'s keys.
pub(super) fn arrange(name: &str, stored: Stored, family: &str, keys: &Metadata) -> Option<Stored> {
    let size_of = |key| keys.integer(&format!("{family}.ssm.{key}")).map(|it| it as usize);
    let (heads, key_heads, size) =
        (size_of("time_step_rank")?, size_of("group_count")?, size_of("state_size")?);
    let group = heads.checked_div(key_heads).filter(|it| it * key_heads == heads)?;
    // Where its heads of values begin, and how many rows each has.
    let (first, each) = match name.split('.').nth(2).unwrap_or_default() {
        "attn_qkv" | "ssm_conv1d" => (key_heads.checked_mul(2 * size)?, size),
        "attn_gate" | "ssm_out" => (0, size),
        "ssm_alpha" | "ssm_beta" | "ssm_dt" | "ssm_a" => (0, 1),
        _ => return Some(stored),
    };
    let source = move |at: usize| {
        let Some(head) = at.checked_sub(first).map(|it| it / each) else { return at };
        first + (head % key_heads * group + head / key_heads) * each + at % each
    };
    let (rows, width, count) = (stored.rows(), stored.width(), first.checked_add(heads * each)?);
    if name.contains("ssm_out") {
        return (width == count).then(|| {
            Stored::computed(rows, width, move |row, to| {
                let mut values = vec![0.0; width];
                stored.dequantise(row..row + 1, &mut values);
                to.iter_mut().enumerate().for_each(|(at, it)| *it = values[source(at)]);
            })
        });
    }
    let picked = (rows == count).then(|| stored.picked(rows, source))?;
    if !name.ends_with("ssm_a") {
        return Some(picked);
    }
    let rates = Vec::from_iter(picked.to_f32().into_iter().map(|logarithm| -libm::expf(logarithm)));
    Some(Stored::quantise(&rates, 1, Quantisation::F32))
}
