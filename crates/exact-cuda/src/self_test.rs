//! Holds every kernel, in each way that it is launched, to the definition.
//!
//! Conformance's seeds cannot do that on a real card: their batches are too small to fill it, and their rows
//! too short to go round a kernel's buffers.

use hearthmesh_exact::{
    Activation, Device, Precision, Shape,
    conformance::{Mismatch, check_head, check_stage},
    samples::{Samples, Storage},
};

/// `large` has many multiprocessors, so that blocks share rows and warps share queries. `small` is the
/// same card, treated as one that any batch fills.
pub fn check(large: &dyn Device, small: &dyn Device) -> Result<(), Mismatch> {
    let samples = &mut Samples::new(0);
    check_products(large, samples)?;
    check_long_rows(large, samples)?;
    for head_size in [48, 128, 256] {
        // Each warp gets more than one sheet of the cache, once the session is past 256 positions.
        check_attention(large, samples, shape(32, 2, head_size), 290)?;
        check_attention(small, samples, shape(32, 6, head_size), 70)?;
    }
    [large, small].into_iter().try_for_each(|device| check_mixture(device, samples))
}

/// Its rows are longer than a block takes at once.
fn check_mixture(device: &dyn Device, samples: &mut Samples) -> Result<(), Mismatch> {
    const WIDTH: usize = 1024 + 32;
    let shape = Shape { activation: Activation::Clamped, ..shape(WIDTH, 2, 64) };
    let stage = samples.mixture_stage(shape, 1);
    check_stage(device, &stage, &[samples.hostile_rows(WIDTH, 12)], 0)
}

fn shape(width: usize, heads: usize, head_size: usize) -> Shape {
    Shape {
        width,
        hidden: 32,
        heads,
        kv_heads: 1,
        head_size,
        epsilon: 1e-5,
        score_scale: Shape::score_scale_for(0.125, head_size),
        activation: Activation::Silu,
    }
}

fn check_products(device: &dyn Device, samples: &mut Samples) -> Result<(), Mismatch> {
    const WIDTH: usize = 17 * 128 - 32;
    for (storage, precision, rows) in [
        (Storage::W8, Precision::OneByte, [1, 13, 40, 130]),
        (Storage::W4, Precision::TwoBytes, [3, 8, 9, 70]),
    ] {
        let mut head = samples.head(WIDTH, 250, storage);
        head.projection.precision = precision;
        for count in rows {
            check_head(device, &head, &samples.hostile_rows(WIDTH, count))?;
        }
    }
    Ok(())
}

fn check_long_rows(device: &dyn Device, samples: &mut Samples) -> Result<(), Mismatch> {
    const WIDTH: usize = 8192 + 32;
    let stage = samples.plain_stage(shape(WIDTH, 1, 64), 1, Storage::W8);
    check_stage(device, &stage, &[samples.hostile_rows(WIDTH, 2)], 0)
}

fn check_attention(
    device: &dyn Device,
    samples: &mut Samples,
    shape: Shape,
    rows: usize,
) -> Result<(), Mismatch> {
    let input = samples.plain_rows(shape.width, rows);
    check_stage(device, &samples.plain_stage(shape, 1, Storage::W8), &[input], 0)
}
