//! Finds the drivers' devices, and tells which of them can compute exactly.

use std::sync::OnceLock;

use ash::{Entry, Instance, ext, khr, vk};
use hearthmesh_exact::DeviceError;

use crate::Kind;

const NVIDIA_VENDOR: u32 = 0x10de;

/// A device that is not opened yet, and has all that the kernels need.
pub struct Adapter {
    pub instance: &'static Instance,
    pub handle: vk::PhysicalDevice,
    pub name: String,
    pub queue_family: u32,
    pub offers_packed_dots: bool,
    pub memory: vk::PhysicalDeviceMemoryProperties,
    pub is_card: bool,
    tells_budget: bool,
}

impl Adapter {
    /// See [`crate::VulkanOptions`]. The error says why each other device was passed over.
    pub fn find(kind: Kind, number: usize) -> Result<Self, DeviceError> {
        let (mut usable, mut reasons) = (Vec::new(), String::new());
        for found in Self::list(kind, false)? {
            match found {
                Ok(adapter) => usable.push(adapter),
                Err(DeviceError::Absent(why) | DeviceError::Unfit(why)) => {
                    reasons += &format!("; {why}");
                }
                Err(other) => return Err(other),
            }
        }
        let count = usable.len();
        usable.into_iter().nth(number).ok_or_else(|| {
            DeviceError::Absent(format!("Vulkan has {count} that can be used{reasons}"))
        })
    }

    /// Every device, cards first. One of another `kind` counts as absent.
    pub fn list(
        kind: Kind,
        skips_nvidia: bool,
    ) -> Result<Vec<Result<Self, DeviceError>>, DeviceError> {
        let instance = instance().map_err(DeviceError::Absent)?;
        // SAFETY: the instance lives for ever.
        let handles = unsafe { instance.enumerate_physical_devices() }.map_err(|error| {
            DeviceError::Absent(format!("Vulkan's drivers list no devices ({error:?})"))
        })?;
        // SAFETY: the handle is the instance's.
        let describe =
            |handle| (handle, unsafe { instance.get_physical_device_properties(handle) });
        let mut devices = Vec::from_iter(handles.into_iter().map(describe));
        devices.retain(|(_, it)| !skips_nvidia || it.vendor_id != NVIDIA_VENDOR);
        devices.sort_by_key(|(_, it)| it.device_type != vk::PhysicalDeviceType::DISCRETE_GPU);
        let examined = devices.into_iter().map(|(handle, properties)| {
            let named = |reason| format!("{} {reason}", name_of(&properties));
            match (kind, properties.device_type == vk::PhysicalDeviceType::CPU) {
                (Kind::Gpu, true) => Err(DeviceError::Absent(named("is software, not a GPU"))),
                (Kind::Software, false) => Err(DeviceError::Absent(named("is not software"))),
                _ => Self::examine(instance, handle, &properties)
                    .map_err(|reason| DeviceError::Unfit(named(reason))),
            }
        });
        Ok(examined.collect())
    }

    fn examine(
        instance: &'static Instance,
        handle: vk::PhysicalDevice,
        properties: &vk::PhysicalDeviceProperties,
    ) -> Result<Self, &'static str> {
        require(properties.api_version >= vk::API_VERSION_1_2, "has a driver before Vulkan 1.2")?;

        // SAFETY: the handle is the instance's.
        let (families, memory, extensions) = unsafe {
            (
                instance.get_physical_device_queue_family_properties(handle),
                instance.get_physical_device_memory_properties(handle),
                instance.enumerate_device_extension_properties(handle),
            )
        };
        let extensions = extensions.map_err(|_| "does not list its extensions")?;
        let knows = |name| extensions.iter().any(|it| it.extension_name_as_c_str() == Ok(name));
        let knows_dots = knows(khr::shader_integer_dot_product::NAME);

        let mut floats = vk::PhysicalDeviceFloatControlsProperties::default();
        let mut addresses = vk::PhysicalDeviceBufferDeviceAddressFeatures::default();
        let mut dots = vk::PhysicalDeviceShaderIntegerDotProductFeatures::default();
        let mut more_properties = vk::PhysicalDeviceProperties2::default().push_next(&mut floats);
        let mut features = vk::PhysicalDeviceFeatures2::default().push_next(&mut addresses);
        if knows_dots {
            features = features.push_next(&mut dots);
        }
        // SAFETY: the device's version and extensions cover all that is asked for.
        unsafe {
            instance.get_physical_device_properties2(handle, &mut more_properties);
            instance.get_physical_device_features2(handle, &mut features);
        }
        require(features.features.shader_int64 == vk::TRUE, "has no 64-bit integers")?;
        require(addresses.buffer_device_address == vk::TRUE, "gives no addresses of buffers")?;
        require(
            floats.shader_rounding_mode_rte_float32 == vk::TRUE,
            "does not promise to round floats to nearest even",
        )?;

        // Work in a queue that only computes does not hold up the volunteer's screen.
        let has = |family: &usize, flags| families[*family].queue_flags.contains(flags);
        let queue_family = (0..families.len())
            .filter(|family| has(family, vk::QueueFlags::COMPUTE))
            .min_by_key(|family| has(family, vk::QueueFlags::GRAPHICS))
            .ok_or("has no queue for computing")?;
        Ok(Self {
            instance,
            handle,
            name: name_of(properties),
            queue_family: queue_family as u32,
            offers_packed_dots: dots.shader_integer_dot_product == vk::TRUE,
            memory,
            is_card: properties.device_type == vk::PhysicalDeviceType::DISCRETE_GPU,
            tells_budget: knows(ext::memory_budget::NAME),
        })
    }

    /// The heap that holds weights and caches, and its size.
    fn own_heap(&self) -> (usize, usize) {
        let is_own = |it: &&vk::MemoryType| {
            it.property_flags.contains(vk::MemoryPropertyFlags::DEVICE_LOCAL)
        };
        let first = self.memory.memory_types_as_slice().iter().find(is_own);
        let heap = first.map_or(0, |it| it.heap_index as usize);
        (heap, self.memory.memory_heaps[heap].size as usize)
    }

    /// The size of its memory.
    pub fn bytes(&self) -> usize {
        self.own_heap().1
    }

    /// How much of that other programs leave to this one now. All, if its driver does not say.
    pub fn budget_bytes(&self) -> usize {
        let (heap, bytes) = self.own_heap();
        if !self.tells_budget {
            return bytes;
        }
        let mut budget = vk::PhysicalDeviceMemoryBudgetPropertiesEXT::default();
        let mut memory = vk::PhysicalDeviceMemoryProperties2::default().push_next(&mut budget);
        // SAFETY: the device has the extension, which need not be enabled to be asked.
        unsafe { self.instance.get_physical_device_memory_properties2(self.handle, &mut memory) };
        bytes.min(budget.heap_budget[heap] as usize)
    }
}

/// It is never destroyed, since drivers have threads that would outlive their library.
fn instance() -> Result<&'static Instance, String> {
    static LOADED: OnceLock<Result<(Entry, Instance), String>> = OnceLock::new();
    let loaded = LOADED.get_or_init(|| {
        // SAFETY: the system's Vulkan loader is trusted as its other libraries are.
        let entry = unsafe { Entry::load() }
            .map_err(|error| format!("Vulkan is not installed ({error})"))?;
        let application = vk::ApplicationInfo::default()
            .application_name(c"hearthmesh")
            .api_version(vk::API_VERSION_1_2);
        let info = vk::InstanceCreateInfo::default().application_info(&application);
        // SAFETY: the entry is kept for as long as the instance.
        let instance = unsafe { entry.create_instance(&info, None) }
            .map_err(|error| format!("Vulkan has no working driver ({error:?})"))?;
        Ok((entry, instance))
    });
    loaded.as_ref().map(|(_, instance)| instance).map_err(String::clone)
}

fn name_of(properties: &vk::PhysicalDeviceProperties) -> String {
    properties.device_name_as_c_str().unwrap_or(c"a device").to_string_lossy().into_owned()
}

fn require(holds: bool, otherwise: &'static str) -> Result<(), &'static str> {
    holds.then_some(()).ok_or(otherwise)
}
