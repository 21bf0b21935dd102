//! An opened device: its queue, and the kernels that its driver has compiled.
//!
//! Invariant: all that is made from the device holds an `Arc<Gpu>`, and so is destroyed before it.

use std::{collections::HashMap, sync::atomic::AtomicUsize};

use ash::{khr, vk};
use hearthmesh_exact::DeviceError;
use parking_lot::Mutex;

use crate::{VulkanOptions, adapter::Adapter, kernels::Kernel};

/// Every driver takes so many bytes of arguments.
pub const ARGUMENT_BYTES: usize = 128;

pub struct Gpu {
    pub adapter: Adapter,
    pub device: ash::Device,
    pub queue: Mutex<vk::Queue>,
    /// Kernels take only push constants, among them the addresses of their buffers. So they share one
    /// layout, and no limit on the size of a bound buffer applies.
    pub layout: vk::PipelineLayout,
    pub has_packed_dots: bool,
    pub buffer_bytes: usize,
    /// What its buffers take of its own memory.
    pub taken_bytes: AtomicUsize,
    pipelines: Mutex<HashMap<Kernel, vk::Pipeline>>,
    #[cfg(test)]
    pub planter: hearthmesh_exact::flips::Planter,
}

impl Gpu {
    pub fn open(options: VulkanOptions) -> Result<Self, DeviceError> {
        Self::on(Adapter::find(options.kind, options.number)?, options)
    }

    pub fn on(adapter: Adapter, options: VulkanOptions) -> Result<Self, DeviceError> {
        let has_packed_dots = options.packed_dots && adapter.offers_packed_dots;
        let device = create_device(&adapter, has_packed_dots)?;
        // SAFETY: the device was made with this queue.
        let queue = unsafe { device.get_device_queue(adapter.queue_family, 0) };
        let mut gpu = Self {
            adapter,
            device,
            queue: Mutex::new(queue),
            layout: vk::PipelineLayout::null(),
            has_packed_dots,
            buffer_bytes: options.buffer_bytes,
            taken_bytes: AtomicUsize::new(0),
            pipelines: Mutex::default(),
            #[cfg(test)]
            planter: Default::default(),
        };
        let ranges = [vk::PushConstantRange::default()
            .stage_flags(vk::ShaderStageFlags::COMPUTE)
            .size(ARGUMENT_BYTES as u32)];
        let info = vk::PipelineLayoutCreateInfo::default().push_constant_ranges(&ranges);
        // SAFETY: the range is within every device's limit.
        gpu.layout = unsafe { gpu.device.create_pipeline_layout(&info, None) }.map_err(failure)?;
        Ok(gpu)
    }

    /// Has the driver compile `kernel` when it is first asked for.
    pub fn pipeline(&self, kernel: Kernel) -> Result<vk::Pipeline, DeviceError> {
        let mut pipelines = self.pipelines.lock();
        if let Some(pipeline) = pipelines.get(&kernel) {
            return Ok(*pipeline);
        }
        let pipeline = self.compile(&kernel.spirv(self.has_packed_dots), &kernel.constants())?;
        pipelines.insert(kernel, pipeline);
        Ok(pipeline)
    }

    /// Has `spirv` stand in for a kernel that has not run yet.
    #[cfg(test)]
    pub fn plant(&self, kernel: Kernel, spirv: &[u32]) {
        let pipeline = self.compile(spirv, &kernel.constants()).unwrap();
        assert!(self.pipelines.lock().insert(kernel, pipeline).is_none());
    }

    fn compile(&self, spirv: &[u32], constants: &[u32]) -> Result<vk::Pipeline, DeviceError> {
        let entry = |id| vk::SpecializationMapEntry { constant_id: id, offset: 4 * id, size: 4 };
        let entries = Vec::from_iter((0..constants.len() as u32).map(entry));
        let specialization = vk::SpecializationInfo::default()
            .map_entries(&entries)
            .data(bytemuck::cast_slice(constants));
        let source = vk::ShaderModuleCreateInfo::default().code(spirv);
        // SAFETY: the SPIR-V was validated when it was made, and needs only features that are enabled.
        let module = unsafe { self.device.create_shader_module(&source, None) }.map_err(failure)?;
        let stage = vk::PipelineShaderStageCreateInfo::default()
            .stage(vk::ShaderStageFlags::COMPUTE)
            .module(module)
            .name(c"main")
            .specialization_info(&specialization);
        let info = vk::ComputePipelineCreateInfo::default().stage(stage).layout(self.layout);
        // SAFETY: the module and the layout are this device's, and a pipeline outlives its module.
        let compiled = unsafe {
            let compiled =
                self.device.create_compute_pipelines(vk::PipelineCache::null(), &[info], None);
            self.device.destroy_shader_module(module, None);
            compiled
        };
        compiled.map(|pipelines| pipelines[0]).map_err(|(_, error)| failure(error))
    }
}

impl Drop for Gpu {
    fn drop(&mut self) {
        // SAFETY: by the invariant, nothing else of the device is left.
        unsafe {
            for pipeline in self.pipelines.get_mut().values() {
                self.device.destroy_pipeline(*pipeline, None);
            }
            self.device.destroy_pipeline_layout(self.layout, None);
            self.device.destroy_device(None);
        }
    }
}

fn create_device(adapter: &Adapter, has_packed_dots: bool) -> Result<ash::Device, DeviceError> {
    let queues = [vk::DeviceQueueCreateInfo::default()
        .queue_family_index(adapter.queue_family)
        .queue_priorities(&[1.0])];
    // Only a planted fault has doubles.
    let features =
        vk::PhysicalDeviceFeatures::default().shader_int64(true).shader_float64(cfg!(test));
    let mut addresses =
        vk::PhysicalDeviceBufferDeviceAddressFeatures::default().buffer_device_address(true);
    let mut dots = vk::PhysicalDeviceShaderIntegerDotProductFeatures::default()
        .shader_integer_dot_product(true);
    let extensions = [khr::shader_integer_dot_product::NAME.as_ptr()];
    let mut info = vk::DeviceCreateInfo::default()
        .queue_create_infos(&queues)
        .enabled_features(&features)
        .push_next(&mut addresses);
    if has_packed_dots {
        info = info.enabled_extension_names(&extensions).push_next(&mut dots);
    }
    // SAFETY: the adapter has all that is asked for.
    unsafe { adapter.instance.create_device(adapter.handle, &info, None) }.map_err(failure)
}

/// What a driver's error means to our caller.
pub fn failure(error: vk::Result) -> DeviceError {
    let said = format!("Vulkan's driver said {error:?}");
    match error {
        vk::Result::ERROR_OUT_OF_DEVICE_MEMORY | vk::Result::ERROR_OUT_OF_HOST_MEMORY => {
            DeviceError::OutOfMemory(said)
        }
        vk::Result::ERROR_DEVICE_LOST => DeviceError::Lost(said),
        _ => DeviceError::Failed(said),
    }
}
