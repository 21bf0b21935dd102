//! Fills the GPU's memory while a stage or a head is loaded.

use std::sync::Arc;

use bytemuck::NoUninit;
use hearthmesh_exact::{DeviceError, checksums::Run};

use crate::{
    commands::Commands,
    gpu::Gpu,
    memory::{ABSENT, ALIGNMENT, Address, Buffer, HostBuffer},
};

/// Weights pass through a buffer of this size.
const STAGING_BYTES: usize = 16 << 20;
/// Small things share buffers of this size, since a driver may allow only 4,096 allocations.
const SHARED_BYTES: usize = 2 << 20;

/// Puts a stage's or a head's weights on the GPU, and sets room aside for its work.
pub struct Loader {
    pub gpu: Arc<Gpu>,
    commands: Commands,
    staging: HostBuffer,
    buffers: Vec<Buffer>,
    /// Which of them small things go to, and how much of it is taken.
    shared: Option<(usize, usize)>,
    runs: Vec<Run>,
}

impl Loader {
    pub fn new(gpu: &Arc<Gpu>) -> Result<Self, DeviceError> {
        Ok(Self {
            gpu: gpu.clone(),
            commands: Commands::new(gpu)?,
            staging: HostBuffer::new(gpu, STAGING_BYTES.min(gpu.buffer_bytes))?,
            buffers: Vec::new(),
            shared: None,
            runs: Vec::new(),
        })
    }

    /// Room for so many values, which may hold anything at first.
    pub fn reserve<T>(&mut self, count: usize) -> Result<Address, DeviceError> {
        let (index, offset) = self.place(count * size_of::<T>())?;
        #[cfg(test)]
        crate::flips::expose(&self.gpu, &self.buffers[index], offset, count * size_of::<T>());
        Ok(self.buffers[index].address() + offset as u64)
    }

    pub fn store<T: NoUninit>(&mut self, values: &[T]) -> Result<Address, DeviceError> {
        let bytes: &[u8] = bytemuck::cast_slice(values);
        let (index, offset) = self.place(bytes.len())?;
        let (target, step) = (&self.buffers[index], self.staging.buffer.bytes);
        #[cfg(test)]
        if size_of::<T>() < size_of::<Address>() {
            crate::flips::expose(&self.gpu, target, offset, bytes.len());
        }
        for (part, at) in bytes.chunks(step).zip((offset..).step_by(step)) {
            self.staging.contents()[..part.len()].copy_from_slice(part);
            self.commands.run(|recorder| {
                recorder.copy(&self.staging.buffer, target, at, part.len());
                Ok(())
            })?;
        }
        Ok(target.address() + offset as u64)
    }

    /// For any floats that kernels only read. They are checked after each pass.
    pub fn store_floats(&mut self, values: &[f32]) -> Result<Address, DeviceError> {
        let address = self.store(values)?;
        self.runs.extend(Run::all_of(address, values));
        Ok(address)
    }

    /// Those of all floats so far.
    pub fn take_runs(&mut self) -> Vec<Run> {
        std::mem::take(&mut self.runs)
    }

    /// Gives [`ABSENT`] for `None`.
    pub fn store_optional(&mut self, values: Option<&[f32]>) -> Result<Address, DeviceError> {
        values.map_or(Ok(ABSENT), |values| self.store_floats(values))
    }

    /// The addresses that it gave are good for as long as these live.
    pub fn into_buffers(self) -> Vec<Buffer> {
        self.buffers
    }

    /// A buffer's index, and an offset in it.
    fn place(&mut self, bytes: usize) -> Result<(usize, usize), DeviceError> {
        let (bytes, next) = (bytes.next_multiple_of(ALIGNMENT), self.buffers.len());
        if bytes > SHARED_BYTES / 4 {
            self.buffers.push(Buffer::on_gpu(&self.gpu, bytes)?);
            return Ok((next, 0));
        }
        let (index, taken) = match self.shared {
            Some((index, taken)) if taken + bytes <= SHARED_BYTES => (index, taken),
            _ => {
                self.buffers.push(Buffer::on_gpu(&self.gpu, SHARED_BYTES)?);
                (next, 0)
            }
        };
        self.shared = Some((index, taken + bytes));
        Ok((index, taken))
    }
}
