//! Records work, hands it to the GPU in one submission, and waits for it.

use std::{cell::RefCell, sync::Arc};

use ash::vk::{self, AccessFlags as Access, PipelineStageFlags as Stages};
use hearthmesh_exact::DeviceError;

use crate::{
    gpu::{ARGUMENT_BYTES, Gpu, failure},
    kernels::Kernel,
    memory::{Address, Buffer, HostBuffer},
};

/// Every driver takes so many workgroups in each direction.
pub const WORKGROUPS_MAX: usize = 65_535;

/// A command buffer that is recorded anew for each use.
pub struct Commands {
    gpu: Arc<Gpu>,
    pool: vk::CommandPool,
    buffer: vk::CommandBuffer,
    fence: vk::Fence,
    /// Each submission sets this last of all, since a lost device may signal the fence too.
    has_ended: RefCell<HostBuffer>,
}

/// Takes the steps of one submission. Each starts when the one before has ended.
pub struct Recorder<'a>(&'a Commands);

/// One run of a kernel. Its `Arguments` are first all addresses, and then all numbers.
pub struct Dispatch<'a> {
    pub kernel: Kernel,
    pub workgroups: [usize; 2],
    pub addresses: &'a [Address],
    pub numbers: &'a [u32],
}

impl Commands {
    pub fn new(gpu: &Arc<Gpu>) -> Result<Self, DeviceError> {
        let device = &gpu.device;
        let mut commands = Self {
            gpu: gpu.clone(),
            pool: vk::CommandPool::null(),
            buffer: vk::CommandBuffer::null(),
            fence: vk::Fence::null(),
            has_ended: HostBuffer::new(gpu, size_of::<u32>())?.into(),
        };
        let info =
            vk::CommandPoolCreateInfo::default().queue_family_index(gpu.adapter.queue_family);
        // SAFETY: the device has a queue of that family, and the pool is used by this value alone.
        unsafe {
            commands.pool = device.create_command_pool(&info, None).map_err(failure)?;
            let one = vk::CommandBufferAllocateInfo::default()
                .command_pool(commands.pool)
                .command_buffer_count(1);
            commands.buffer = device.allocate_command_buffers(&one).map_err(failure)?[0];
            commands.fence =
                device.create_fence(&vk::FenceCreateInfo::default(), None).map_err(failure)?;
        }
        Ok(commands)
    }

    /// Runs what `record` records. The buffers that it names or gives addresses in must outlive this call.
    pub fn run(
        &mut self,
        record: impl FnOnce(&Recorder<'_>) -> Result<(), DeviceError>,
    ) -> Result<(), DeviceError> {
        self.begin()?;
        record(&Recorder(self))?;
        self.submit_and_wait()
    }

    fn begin(&self) -> Result<(), DeviceError> {
        let device = &self.gpu.device;
        let once = vk::CommandBufferBeginInfo::default()
            .flags(vk::CommandBufferUsageFlags::ONE_TIME_SUBMIT);
        // SAFETY: the last submission has ended, or the device is lost.
        unsafe {
            device.reset_fences(&[self.fence]).map_err(failure)?;
            device
                .reset_command_pool(self.pool, vk::CommandPoolResetFlags::empty())
                .map_err(failure)?;
            device.begin_command_buffer(self.buffer, &once).map_err(failure)
        }
    }

    fn submit_and_wait(&self) -> Result<(), DeviceError> {
        let device = &self.gpu.device;
        let mut has_ended = self.has_ended.borrow_mut();
        has_ended.contents().fill(0);
        Recorder(self).finish_writes(Stages::TRANSFER, Access::TRANSFER_WRITE);
        // SAFETY: the buffer is being recorded, and the target takes transfers.
        unsafe {
            device.cmd_fill_buffer(self.buffer, has_ended.buffer.handle, 0, vk::WHOLE_SIZE, !0)
        };
        Recorder(self).finish_writes(Stages::HOST, Access::HOST_READ | Access::HOST_WRITE);
        let buffers = [self.buffer];
        let submission = vk::SubmitInfo::default().command_buffers(&buffers);
        // SAFETY: the buffer is being recorded, the fence is reset, and the queue is locked while it is used.
        unsafe {
            device.end_command_buffer(self.buffer).map_err(failure)?;
            device
                .queue_submit(*self.gpu.queue.lock(), &[submission], self.fence)
                .map_err(failure)?;
            device.wait_for_fences(&[self.fence], true, u64::MAX).map_err(failure)?;
        }
        if has_ended.contents()[0] == 0 {
            return Err(DeviceError::Lost("it did not finish its work".into()));
        }
        Ok(())
    }
}

impl Drop for Commands {
    fn drop(&mut self) {
        // SAFETY: the last submission has ended, or the device is lost.
        unsafe {
            self.gpu.device.destroy_fence(self.fence, None);
            self.gpu.device.destroy_command_pool(self.pool, None);
        }
    }
}

impl Recorder<'_> {
    /// Runs the steps so far, so that the host can read what they wrote. Later ones are a new submission.
    pub fn wait(&self) -> Result<(), DeviceError> {
        self.0.submit_and_wait()?;
        self.0.begin()
    }

    /// Copies the first `bytes` of `source` to `offset` in `target`.
    pub fn copy(&self, source: &Buffer, target: &Buffer, offset: usize, bytes: usize) {
        assert!(0 < bytes && bytes <= source.bytes && offset + bytes <= target.bytes);
        // SAFETY: the sizes were just checked.
        unsafe { self.copy_unchecked((source.handle, 0), (target.handle, offset), bytes) }
    }

    /// # Safety
    /// Both buffers have so many `bytes` from their offsets on.
    pub unsafe fn copy_unchecked(
        &self,
        (source, from): (vk::Buffer, usize),
        (target, to): (vk::Buffer, usize),
        bytes: usize,
    ) {
        self.finish_writes(Stages::TRANSFER, Access::TRANSFER_READ | Access::TRANSFER_WRITE);
        let region =
            vk::BufferCopy { src_offset: from as u64, dst_offset: to as u64, size: bytes as u64 };
        // SAFETY: the caller has promised it.
        unsafe { self.0.gpu.device.cmd_copy_buffer(self.0.buffer, source, target, &[region]) }
    }

    pub fn dispatch(&self, dispatch: Dispatch<'_>) -> Result<(), DeviceError> {
        let Dispatch { kernel, workgroups: [across, down], addresses, numbers } = dispatch;
        let Commands { gpu, buffer, .. } = self.0;
        if across.max(down) > WORKGROUPS_MAX {
            return Err(DeviceError::Failed(format!("the model is too large for {kernel:?}")));
        }
        #[cfg(test)]
        crate::flips::flip_if_due(gpu, self)?;
        let pipeline = gpu.pipeline(kernel)?;
        let mut arguments = [0; ARGUMENT_BYTES];
        let (first, rest) = arguments.split_at_mut(size_of_val(addresses));
        first.copy_from_slice(bytemuck::cast_slice(addresses));
        rest[..size_of_val(numbers)].copy_from_slice(bytemuck::cast_slice(numbers));

        self.finish_writes(Stages::COMPUTE_SHADER, Access::SHADER_READ | Access::SHADER_WRITE);
        // SAFETY: the buffer is being recorded, and the pipeline has the GPU's one layout.
        unsafe {
            gpu.device.cmd_bind_pipeline(*buffer, vk::PipelineBindPoint::COMPUTE, pipeline);
            gpu.device.cmd_push_constants(
                *buffer,
                gpu.layout,
                vk::ShaderStageFlags::COMPUTE,
                0,
                &arguments,
            );
            gpu.device.cmd_dispatch(*buffer, across as u32, down as u32, 1);
        }
        Ok(())
    }

    /// Has the next `stage` wait for all earlier steps, those of earlier submissions too, and see what they wrote.
    fn finish_writes(&self, stage: Stages, access: Access) {
        let barrier = vk::MemoryBarrier::default()
            .src_access_mask(Access::SHADER_WRITE | Access::TRANSFER_WRITE)
            .dst_access_mask(access);
        let (earlier, flags) =
            (Stages::COMPUTE_SHADER | Stages::TRANSFER, vk::DependencyFlags::empty());
        // SAFETY: the buffer is being recorded.
        unsafe {
            self.0.gpu.device.cmd_pipeline_barrier(
                self.0.buffer,
                earlier,
                stage,
                flags,
                &[barrier],
                &[],
                &[],
            )
        }
    }
}
