//! No flipped bit gets past the guard. With `HEARTHMESH_DEVICE=vulkan` this runs on the first GPU.

use std::{env, sync::Arc};

use ash::vk::{self, Handle};
use hearthmesh_batching::Twice;
use hearthmesh_exact::{DeviceError, flips::Spot};

use crate::{
    Kind, Vulkan, VulkanOptions,
    commands::Recorder,
    gpu::Gpu,
    memory::{Buffer, HostBuffer},
};

/// Lets bits flip in so many `bytes` of `buffer`, from `offset` on.
pub fn expose(gpu: &Gpu, buffer: &Buffer, offset: usize, bytes: usize) {
    gpu.planter.note_region(Spot { buffer: buffer.handle.as_raw(), offset }, bytes);
}

/// Comes before each dispatch.
pub fn flip_if_due(gpu: &Arc<Gpu>, recorder: &Recorder<'_>) -> Result<(), DeviceError> {
    let Some((spot, bit)) = gpu.planter.note_launch() else { return Ok(()) };
    let mut host = HostBuffer::new(gpu, 1)?;
    let (there, here) = ((vk::Buffer::from_raw(spot.buffer), spot.offset), (host.buffer.handle, 0));
    // SAFETY: the byte belongs to what is loaded.
    unsafe { recorder.copy_unchecked(there, here, 1) };
    recorder.wait()?;
    host.contents()[0] ^= bit;
    // SAFETY: as above.
    unsafe { recorder.copy_unchecked(here, there, 1) };
    recorder.wait()
}

#[test]
fn no_flip_in_weights_caches_or_a_steps_values_gets_out() {
    let is_real = env::var("HEARTHMESH_DEVICE").is_ok_and(|it| it == "vulkan");
    let (kind, flips) = if is_real { (Kind::Gpu, 5) } else { (Kind::Software, 1) };
    let flips = env::var("FLIPS").map_or(flips, |it| it.parse().unwrap());
    // A small staging buffer makes each of the many loads quick.
    let options = VulkanOptions { kind, buffer_bytes: 50_000, ..VulkanOptions::default() };
    let gpu = Arc::new(Gpu::open(options).unwrap());
    let tally = gpu.planter.tally(&Twice(Arc::new(Vulkan(gpu.clone()))), 34, flips).unwrap();
    println!("{tally:?}");
    assert!(tally.shows_a_guard());
}
