//! Holds the driver's compiler to the definition, in every kernel. That also compiles them all, so
//! that no request waits for one.
//!
//! Conformance's seeds are not enough for this. A driver that ignores `precise` is wrong only in a float's
//! last bit, which rounding to bytes hides in most small stages. See journal/exact-on-vulkan.md.

use hearthmesh_exact::{
    Activation, Device, HeadNorms, PAGE_ROWS, Precision, Shape,
    conformance::{Mismatch, check_head, check_stage},
    samples::{Samples, Storage},
};

pub fn check(device: &dyn Device) -> Result<(), Mismatch> {
    check_last_bits(device, Activation::Silu)?;
    check_last_bits(device, Activation::Gelu)?;
    check_last_bits(device, Activation::Clamped)?;
    check_products(device, Storage::W8)?;
    check_products(device, Storage::W4)
}

/// Rounding to two bytes lets a wrong last bit through 256 times as often, and each later layer spreads it.
fn check_last_bits(device: &dyn Device, activation: Activation) -> Result<(), Mismatch> {
    let (width, head_size, mut samples) = (128, 64, Samples::new(0));
    let shape = Shape {
        width,
        hidden: 256,
        heads: 2,
        kv_heads: 1,
        head_size,
        epsilon: 1e-5,
        score_scale: Shape::score_scale_for(0.125, head_size),
        activation,
    };
    let mut stage = samples.plain_stage(shape, 8, Storage::W8);
    for layer in &mut stage.layers {
        layer.query_key_value.precision = Precision::TwoBytes;
        layer.attention_output.precision = Precision::TwoBytes;
        let gains = vec![1.25; head_size];
        layer.head_norms = Some(HeadNorms { query: gains.clone(), key: gains });
        layer.attention_norm = Some(vec![0.75; width]);
        layer.down_norm = Some(vec![0.75; width]);
        if activation == Activation::Clamped {
            samples.make_mixture(&stage.shape, layer, (3, 2), Storage::W8);
            layer.sinks = Some(vec![1.5; 2]);
        }
        for block in &mut layer.feed_forwards {
            block.gate_up.precision = Precision::TwoBytes;
            block.down.precision = Precision::TwoBytes;
        }
    }
    check_stage(device, &stage, &[samples.plain_rows(width, PAGE_ROWS)], 0)
}

/// Each count of rows has a kernel of its own. Logits are floats, so they show every bit.
fn check_products(device: &dyn Device, storage: Storage) -> Result<(), Mismatch> {
    let (width, mut samples) = (35 * 32, Samples::new(0));
    let mut head = samples.head(width, 70, storage);
    head.projection.biases = Some(vec![0.1; 70]);
    [1, 2, 3, 7, 13, 29, 70]
        .into_iter()
        .try_for_each(|count| check_head(device, &head, &samples.hostile_rows(width, count)))
}
