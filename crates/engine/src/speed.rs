//! How fast a device is, which is known before any stage has been fetched.

use std::time::{Duration, Instant};

use hearthmesh_exact::{
    Activation, Chunk, Device, DeviceError, PAGE_ROWS, Shape,
    samples::{Samples, Storage},
};

/// Multiply-adds a second, in the best of some passes of a page of rows through one layer of a small model.
pub fn measure_speed(device: &dyn Device) -> Result<f64, DeviceError> {
    const PASSES: usize = 3;
    let shape = Shape {
        width: 1024,
        hidden: 4096,
        heads: 16,
        kv_heads: 4,
        head_size: 64,
        epsilon: 1e-5,
        score_scale: Shape::score_scale_for(0.125, 64),
        activation: Activation::Silu,
    };
    let mut samples = Samples::new(0);
    let input = samples.plain_rows(shape.width, PAGE_ROWS);
    let stage = samples.plain_stage(shape, 1, Storage::W8);
    let products = stage.layers[0].projections();
    let weights: usize = products.map(|it| it.matrix.rows() * it.matrix.columns).sum();
    let mut kernel = device.load_stage(&stage, 1)?;
    let least = (0..PASSES).try_fold(Duration::MAX, |least, _| {
        let began = Instant::now();
        kernel.run(&[Chunk { pages: &[0], position: 0, rows: PAGE_ROWS }], &input)?;
        Ok::<_, DeviceError>(least.min(began.elapsed()))
    })?;
    Ok((PAGE_ROWS * weights) as f64 / least.as_secs_f64().max(1e-9))
}
