//! Takes a batch's inputs to the GPU, runs its kernels, and brings its floats back, in one submission.

use std::sync::Arc;

use hearthmesh_exact::DeviceError;

use crate::{
    commands::{Commands, Recorder},
    gpu::Gpu,
    memory::{ALIGNMENT, Address, Buffer, HostBuffer},
};

/// Two buffers of one size, with the inputs and then the results.
pub struct Exchange {
    gpu: Arc<Gpu>,
    commands: Commands,
    on_host: HostBuffer,
    on_gpu: Buffer,
}

impl Exchange {
    /// With room for `bytes` at first. It grows if a batch has more.
    pub fn new(gpu: &Arc<Gpu>, bytes: usize) -> Result<Self, DeviceError> {
        let on_gpu = Buffer::on_gpu(gpu, bytes)?;
        // That much is rows, and the rest may be addresses.
        #[cfg(test)]
        crate::flips::expose(gpu, &on_gpu, 0, 4096);
        Ok(Self {
            gpu: gpu.clone(),
            commands: Commands::new(gpu)?,
            on_host: HostBuffer::new(gpu, bytes)?,
            on_gpu,
        })
    }

    /// Gives `record` the address of each of `inputs`. Its kernels leave so many `results` in the place of
    /// the first, and may write over the others if they have done with them.
    pub fn run<const INPUTS: usize>(
        &mut self,
        inputs: [&[u8]; INPUTS],
        results: usize,
        record: impl FnOnce(&Recorder<'_>, [Address; INPUTS]) -> Result<(), DeviceError>,
    ) -> Result<&[f32], DeviceError> {
        let (mut input_bytes, result_bytes) = (0, results * size_of::<f32>());
        let offsets = inputs.map(|input| {
            let offset = input_bytes;
            input_bytes += input.len().next_multiple_of(ALIGNMENT);
            offset
        });
        let needed = input_bytes.max(result_bytes);
        if needed > self.on_gpu.bytes {
            *self = Self::new(&self.gpu, needed + needed / 4)?;
        }
        for (input, offset) in inputs.iter().zip(offsets) {
            self.on_host.contents()[offset..][..input.len()].copy_from_slice(input);
        }
        let start = self.on_gpu.address();
        self.commands.run(|recorder| {
            recorder.copy(&self.on_host.buffer, &self.on_gpu, 0, input_bytes);
            record(recorder, offsets.map(|offset| start + offset as u64))?;
            recorder.copy(&self.on_gpu, &self.on_host.buffer, 0, result_bytes);
            Ok(())
        })?;
        Ok(bytemuck::cast_slice(&self.on_host.contents()[..result_bytes]))
    }
}
