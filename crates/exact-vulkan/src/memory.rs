//! Buffers in the GPU's memory, and in the processor's for the way there and back.

use std::{
    ptr::NonNull,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use ash::vk::{self, BufferUsageFlags as Usage, MemoryPropertyFlags as Flags};
use hearthmesh_exact::DeviceError;

use crate::gpu::{Gpu, failure};

/// Where a kernel finds something in the GPU's memory.
pub type Address = vk::DeviceAddress;
/// Stands for an optional argument that is left out.
pub const ABSENT: Address = 0;
/// Parts of a buffer start at multiples of this, so that neighbouring threads read whole cache lines.
pub const ALIGNMENT: usize = 256;

/// A buffer with an allocation of its own.
pub struct Buffer {
    gpu: Arc<Gpu>,
    pub handle: vk::Buffer,
    memory: vk::DeviceMemory,
    pub bytes: usize,
    /// Its part in [`Gpu::taken_bytes`].
    taken_bytes: usize,
}

impl Buffer {
    /// In the GPU's own memory, where kernels can reach it. It may hold anything at first.
    pub fn on_gpu(gpu: &Arc<Gpu>, bytes: usize) -> Result<Self, DeviceError> {
        let usage = Usage::SHADER_DEVICE_ADDRESS | Usage::STORAGE_BUFFER;
        let mut buffer = Self::new(gpu, bytes, usage, &[Flags::DEVICE_LOCAL])?;
        buffer.taken_bytes = buffer.bytes;
        gpu.taken_bytes.fetch_add(buffer.bytes, Relaxed);
        Ok(buffer)
    }

    /// For a buffer [on the GPU](Self::on_gpu).
    pub fn address(&self) -> Address {
        let info = vk::BufferDeviceAddressInfo::default().buffer(self.handle);
        // SAFETY: the buffer is bound, and was made to have an address.
        unsafe { self.gpu.device.get_buffer_device_address(&info) }
    }

    /// In memory with the first of `choices` that the device has.
    fn new(
        gpu: &Arc<Gpu>,
        bytes: usize,
        usage: Usage,
        choices: &[Flags],
    ) -> Result<Self, DeviceError> {
        let (device, bytes) = (&gpu.device, bytes.max(1).next_multiple_of(ALIGNMENT));
        let info = vk::BufferCreateInfo::default()
            .size(bytes as u64)
            .usage(usage | Usage::TRANSFER_SRC | Usage::TRANSFER_DST);
        // SAFETY: the size is not 0.
        let handle = unsafe { device.create_buffer(&info, None) }.map_err(failure)?;
        let mut buffer = Self {
            gpu: gpu.clone(),
            handle,
            memory: vk::DeviceMemory::null(),
            bytes,
            taken_bytes: 0,
        };

        // SAFETY: the buffer is this device's.
        let needs = unsafe { device.get_buffer_memory_requirements(handle) };
        let types = gpu.adapter.memory.memory_types_as_slice();
        let find = |flags: &Flags| {
            (0..types.len()).find(|index| {
                needs.memory_type_bits >> index & 1 == 1
                    && types[*index].property_flags.contains(*flags)
            })
        };
        let index = choices.iter().find_map(find).ok_or_else(|| {
            DeviceError::Failed(format!("Vulkan's driver has no memory that is {choices:?}"))
        })?;
        let mut addressed =
            vk::MemoryAllocateFlagsInfo::default().flags(vk::MemoryAllocateFlags::DEVICE_ADDRESS);
        let info = vk::MemoryAllocateInfo::default()
            .allocation_size(needs.size)
            .memory_type_index(index as u32)
            .push_next(&mut addressed);
        // SAFETY: the memory is of a type and size that the buffer asked for.
        unsafe {
            buffer.memory = device.allocate_memory(&info, None).map_err(failure)?;
            device.bind_buffer_memory(handle, buffer.memory, 0).map_err(failure)?;
        }
        Ok(buffer)
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        self.gpu.taken_bytes.fetch_sub(self.taken_bytes, Relaxed);
        // SAFETY: `Commands::run` returns only when the GPU has done with it.
        unsafe {
            self.gpu.device.destroy_buffer(self.handle, None);
            self.gpu.device.free_memory(self.memory, None);
        }
    }
}

/// A buffer that the processor reads and writes, and that the GPU copies from and to.
pub struct HostBuffer {
    pub buffer: Buffer,
    start: NonNull<u8>,
}

// SAFETY: the mapping is this value's alone, and belongs to no thread.
unsafe impl Send for HostBuffer {}

impl HostBuffer {
    pub fn new(gpu: &Arc<Gpu>, bytes: usize) -> Result<Self, DeviceError> {
        // Reading memory that is not cached is very slow, but some built-in GPUs have no other.
        let coherent = Flags::HOST_VISIBLE | Flags::HOST_COHERENT;
        let buffer =
            Buffer::new(gpu, bytes, Usage::empty(), &[coherent | Flags::HOST_CACHED, coherent])?;
        // SAFETY: the memory is visible to the processor, and not mapped yet.
        let start = unsafe {
            gpu.device.map_memory(buffer.memory, 0, vk::WHOLE_SIZE, vk::MemoryMapFlags::empty())
        };
        let start = NonNull::new(start.map_err(failure)?.cast());
        Ok(Self {
            buffer,
            start: start.ok_or_else(|| failure(vk::Result::ERROR_MEMORY_MAP_FAILED))?,
        })
    }

    pub fn contents(&mut self) -> &mut [u8] {
        // SAFETY: so much is mapped. The GPU uses it only in `Commands::run`, which borrows the buffer.
        unsafe { std::slice::from_raw_parts_mut(self.start.as_ptr(), self.buffer.bytes) }
    }
}
