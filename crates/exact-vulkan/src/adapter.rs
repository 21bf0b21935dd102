//! Finds the drivers' devices, and tells which of them can compute exactly.

use std::sync::OnceLock;

use ash::{Entry, Instance, khr, vk};
use hearthmesh_exact::DeviceError;

use crate::Kind;

/// A device that is not opened yet, and has all that the kernels need.
pub struct Adapter {
    pub instance: &'static Instance,
    pub handle: vk::PhysicalDevice,
    pub name: String,
    pub queue_family: u32,
    pub offers_packed_dots: bool,
    pub memory: vk::PhysicalDeviceMemoryProperties,
}

impl Adapter {
    /// See [`crate::VulkanOptions`]. The error says why each other device was passed over.
    pub fn find(kind: Kind, number: usize) -> Result<Self, DeviceError> {
        let instance = instance().map_err(DeviceError::Absent)?;
        // SAFETY: the instance lives for ever.
        let handles = unsafe { instance.enumerate_physical_devices() }.map_err(|error| {
            DeviceError::Absent(format!("Vulkan's drivers list no devices ({error:?})"))
        })?;
        // SAFETY: the handle is the instance's.
        let describe =
            |handle| (handle, unsafe { instance.get_physical_device_properties(handle) });
        let mut devices = Vec::from_iter(handles.into_iter().map(describe));
        devices.sort_by_key(|(_, it)| it.device_type != vk::PhysicalDeviceType::DISCRETE_GPU);

        let (mut usable, mut reasons) = (Vec::new(), String::new());
        for (handle, properties) in devices {
            match Self::examine(instance, handle, &properties, kind) {
                Ok(adapter) => usable.push(adapter),
                Err(reason) => reasons += &format!("; {} {reason}", name_of(&properties)),
            }
        }
        let count = usable.len();
        usable.into_iter().nth(number).ok_or_else(|| {
            DeviceError::Absent(format!("Vulkan has {count} that can be used{reasons}"))
        })
    }

    fn examine(
        instance: &'static Instance,
        handle: vk::PhysicalDevice,
        properties: &vk::PhysicalDeviceProperties,
        kind: Kind,
    ) -> Result<Self, &'static str> {
        let is_software = properties.device_type == vk::PhysicalDeviceType::CPU;
        match kind {
            Kind::Gpu => require(!is_software, "is software, not a GPU")?,
            Kind::Software => require(is_software, "is not software")?,
        }
        require(properties.api_version >= vk::API_VERSION_1_2, "has a driver before Vulkan 1.2")?;

        // SAFETY: the handle is the instance's.
        let (families, memory, extensions) = unsafe {
            (
                instance.get_physical_device_queue_family_properties(handle),
                instance.get_physical_device_memory_properties(handle),
                instance.enumerate_device_extension_properties(handle),
            )
        };
        let knows_dots = extensions
            .map_err(|_| "does not list its extensions")?
            .iter()
            .any(|it| it.extension_name_as_c_str() == Ok(khr::shader_integer_dot_product::NAME));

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
        })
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
