//! How fast a device is, which is known before any stage has been fetched.

use std::{
    thread,
    time::{Duration, Instant},
};

use hearthmesh_exact::{
    Activation, Chunk, Device, DeviceError, PAGE_ROWS, Shape,
    samples::{Samples, Storage},
};

/// How many, and the pause before each. Placement goes by the result for as long as the program runs, so the
/// processor's are spread out, and some miss whatever else has just begun on the machine.
const PROCESSOR_PASSES: (usize, Duration) = (10, Duration::from_millis(40));
const CARD_PASSES: (usize, Duration) = (3, Duration::ZERO);

/// Multiply-adds a second, in the best of some passes of a page of rows through one layer of a small model.
pub fn measure_speed(device: &dyn Device) -> Result<f64, DeviceError> {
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
    let chunks = [Chunk { pages: &[0], position: 0, rows: PAGE_ROWS }];
    // A card would lower its clock in a pause.
    let passes = if device.card_memory().is_some() { CARD_PASSES } else { PROCESSOR_PASSES };
    let least = least_time(passes, || kernel.run(&chunks, &input).map(drop))?;
    let speed = (PAGE_ROWS * weights) as f64 / least.as_secs_f64().max(1e-9);
    tracing::debug!(device = device.name(), speed, "timed");
    Ok(speed)
}

fn least_time(
    (count, pause): (usize, Duration),
    mut pass: impl FnMut() -> Result<(), DeviceError>,
) -> Result<Duration, DeviceError> {
    (0..count).try_fold(Duration::MAX, |least, _| {
        thread::sleep(pause);
        let began = Instant::now();
        pass()?;
        Ok(least.min(began.elapsed()))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_moment_does_not_decide_the_processors_speed() {
        let (mut passes, busy) = (0, Duration::from_millis(100));
        let pass = || {
            passes += 1;
            thread::sleep(if passes <= 3 { busy } else { Duration::ZERO });
            Ok(())
        };
        assert!(least_time(PROCESSOR_PASSES, pass).unwrap() < busy);
    }
}
