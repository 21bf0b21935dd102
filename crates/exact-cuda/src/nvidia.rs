//! NVIDIA's driver, loaded at run time.
//!
//! Invariant: `cudarc` panics if the library or a function is missing. So the library is looked for
//! first, and no function is called that is newer than the version that it then reports.

use std::{
    collections::HashMap,
    ffi::{CString, c_void},
    ptr,
};

use cudarc::driver::{
    DriverError, result,
    sys::{self, CUdevice_attribute as Attribute, CUresult},
};
use hearthmesh_exact::DeviceError;

use crate::{Address, Card, Driver, Launch};

/// That of the compiler in scripts/make-ptx, as the driver counts versions.
const CUDA_VERSION_MIN: i32 = 12_010;
/// A card with so much memory can spare a gigabyte for slices that fill it better.
const LARGE_MEMORY: usize = 40 << 30;

/// The cards that one set of kernels is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Generation {
    /// GTX 16, RTX 20 and T4.
    Turing,
    /// RTX 30 and A100, and all later cards but the next.
    Ampere,
    /// H100 and H200, whose warps multiply in groups of four.
    Hopper,
}

impl Generation {
    /// The oldest first.
    pub const ALL: [Self; 3] = [Self::Turing, Self::Ampere, Self::Hopper];

    /// The kernels, which the driver compiles for the card at hand and keeps in its cache.
    pub fn ptx(self) -> &'static str {
        match self {
            Self::Turing => include_str!("../ptx/turing.ptx"),
            Self::Ampere => include_str!("../ptx/ampere.ptx"),
            Self::Hopper => include_str!("../ptx/hopper.ptx"),
        }
    }

    /// The names of those kernels.
    pub fn kernels(self) -> impl Iterator<Item = &'static str> {
        let entries = self.ptx().lines().filter_map(|line| line.strip_prefix(".visible .entry "));
        entries.map(|entry| entry.trim_end_matches('('))
    }

    fn of_capability(major: i32, minor: i32) -> Option<Self> {
        match (major, minor) {
            (9, 0) => Some(Self::Hopper),
            (8.., _) => Some(Self::Ampere),
            (7, 5) => Some(Self::Turing),
            _ => None,
        }
    }
}

/// One card with its kernels. All work goes to its default stream, and so is done in order.
pub struct Nvidia {
    card: Card,
    device: sys::CUdevice,
    context: sys::CUcontext,
    module: sys::CUmodule,
    kernels: HashMap<&'static str, sys::CUfunction>,
}

// SAFETY: The driver's handles may be used by any thread that has bound their context.
unsafe impl Send for Nvidia {}
// SAFETY: The driver does its own locking, and nothing here changes after `open`.
unsafe impl Sync for Nvidia {}

impl Nvidia {
    pub fn open(number: usize, newest: Generation) -> Result<Self, DeviceError> {
        let device = find_card(number)?;
        // SAFETY: The device is one that the driver gave.
        let attribute = |it| unsafe { result::device::get_attribute(device, it) }.map_err(failure);
        let name = result::device::get_name(device).map_err(failure)?;
        let major = attribute(Attribute::CU_DEVICE_ATTRIBUTE_COMPUTE_CAPABILITY_MAJOR)?;
        let minor = attribute(Attribute::CU_DEVICE_ATTRIBUTE_COMPUTE_CAPABILITY_MINOR)?;
        let too_old = || DeviceError::Unfit(format!("the {name} is older than GTX 16 and RTX 20"));
        let generation = Generation::of_capability(major, minor).ok_or_else(too_old)?.min(newest);
        // SAFETY: As above.
        let memory = unsafe { result::device::total_mem(device) }.map_err(failure)?;
        let card = Card {
            name: format!("{name}, {generation:?} kernels"),
            multiprocessors: attribute(Attribute::CU_DEVICE_ATTRIBUTE_MULTIPROCESSOR_COUNT)?
                as usize,
            slice_rows: if memory >= LARGE_MEMORY { 2048 } else { 512 },
            has_warp_groups: generation == Generation::Hopper,
        };
        // By default a thread that waits for the card spins, and so takes a core from its owner.
        let flags = sys::CUctx_flags::CU_CTX_SCHED_BLOCKING_SYNC as u32;
        // SAFETY: As above.
        unsafe { sys::cuDevicePrimaryCtxSetFlags_v2(device, flags) }.result().map_err(failure)?;
        // SAFETY: As above. `drop` releases it.
        let context = unsafe { result::primary_ctx::retain(device) }.map_err(failure)?;
        let mut nvidia =
            Self { card, device, context, module: ptr::null_mut(), kernels: HashMap::new() };
        nvidia.load_kernels(generation).map_err(failure)?;
        Ok(nvidia)
    }

    fn load_kernels(&mut self, generation: Generation) -> Result<(), DriverError> {
        let terminated = |text: &str| CString::new(text).expect("PTX is text");
        let ptx = terminated(generation.ptx());
        self.bind()?;
        // SAFETY: The text is terminated, and the context is bound.
        self.module = unsafe { result::module::load_data(ptx.as_ptr().cast()) }?;
        for name in generation.kernels() {
            // SAFETY: The module is loaded.
            let kernel = unsafe { result::module::get_function(self.module, terminated(name)) }?;
            self.kernels.insert(name, kernel);
        }
        Ok(())
    }

    fn bind(&self) -> Result<(), DriverError> {
        // SAFETY: The context is retained.
        unsafe { result::ctx::set_current(self.context) }
    }

    fn call<T>(&self, call: impl FnOnce() -> Result<T, DriverError>) -> Result<T, DeviceError> {
        self.bind().and_then(|()| call()).map_err(failure)
    }
}

impl Driver for Nvidia {
    fn card(&self) -> &Card {
        &self.card
    }

    fn free_bytes(&self) -> Option<usize> {
        self.call(result::mem_get_info).ok().map(|(free, _)| free)
    }

    fn allocate(&self, bytes: usize) -> Result<Address, DeviceError> {
        // SAFETY: Exactly what was allocated is set.
        self.call(|| unsafe {
            let address = result::malloc_sync(bytes)?;
            result::memset_d8_sync(address, 0, bytes).map(|()| address)
        })
    }

    unsafe fn free(&self, address: Address) {
        // SAFETY: The caller has promised it. It fails only on a broken card, as the next call will report.
        _ = self.call(|| unsafe { result::ctx::synchronize().and(result::free_sync(address)) });
    }

    unsafe fn upload(&self, to: Address, bytes: &[u8]) -> Result<(), DeviceError> {
        // SAFETY: The caller has promised it.
        self.call(|| unsafe { result::memcpy_htod_sync(to, bytes) })
    }

    unsafe fn download(&self, from: Address, bytes: &mut [u8]) -> Result<(), DeviceError> {
        // SAFETY: The caller has promised it.
        self.call(|| unsafe { result::memcpy_dtoh_sync(bytes, from) })
    }

    unsafe fn launch(&self, launch: Launch<'_>, arguments: &[u8]) -> Result<(), DeviceError> {
        let kernel = self.kernels[launch.kernel];
        let blocks = launch.blocks.map(|count| count as u32).into();
        let (threads, shared_bytes) = ((launch.threads as u32, 1, 1), launch.shared_bytes as u32);
        let mut parameters = [arguments.as_ptr() as *mut c_void];
        // SAFETY: The caller has promised it, and the driver copies the arguments before it returns.
        self.call(|| unsafe {
            if shared_bytes > 0 {
                let limit =
                    sys::CUfunction_attribute::CU_FUNC_ATTRIBUTE_MAX_DYNAMIC_SHARED_SIZE_BYTES;
                result::function::set_function_attribute(kernel, limit, shared_bytes as i32)?;
            }
            let stream = result::stream::null();
            result::launch_kernel(kernel, blocks, threads, shared_bytes, stream, &mut parameters)
        })
    }
}

impl Drop for Nvidia {
    fn drop(&mut self) {
        // SAFETY: Every buffer and every stage holds this driver, so nothing uses either any more.
        unsafe {
            if !self.module.is_null() {
                _ = self.call(|| result::module::unload(self.module));
            }
            _ = result::primary_ctx::release(self.device);
        }
    }
}

/// How many cards the driver shows to this process. There is at least one.
pub fn count_cards() -> Result<usize, DeviceError> {
    let unfit = |why: String| Err(DeviceError::Unfit(why));
    // SAFETY: This loads NVIDIA's own library, by its usual names.
    if !unsafe { sys::is_culib_present() } {
        return Err(DeviceError::Absent("NVIDIA's driver is not installed".into()));
    }
    let mut version = 0;
    // SAFETY: Every driver has this function, and it needs no initialisation.
    _ = unsafe { sys::cuDriverGetVersion(&mut version) };
    if version < CUDA_VERSION_MIN {
        return unfit("NVIDIA's driver is older than version 530".into());
    }
    match result::init().and_then(|()| result::device::get_count()) {
        Ok(0) | Err(DriverError(CUresult::CUDA_ERROR_NO_DEVICE)) => unfit(
            "NVIDIA's driver shows no card; see CUDA_VISIBLE_DEVICES, and who may open /dev/nvidia0"
                .into(),
        ),
        Ok(count) => Ok(count as usize),
        Err(DriverError(code)) => unfit(format!("NVIDIA's driver does not start ({code:?})")),
    }
}

fn find_card(number: usize) -> Result<sys::CUdevice, DeviceError> {
    let count = count_cards()?;
    if number >= count {
        let why = format!("NVIDIA's driver has {count} cards, and none with number {number}");
        return Err(DeviceError::Absent(why));
    }
    result::device::get(number as i32).map_err(failure)
}

fn failure(DriverError(code): DriverError) -> DeviceError {
    match code {
        CUresult::CUDA_ERROR_OUT_OF_MEMORY => DeviceError::OutOfMemory("the card is full".into()),
        // After any of these, CUDA fails every call until the process ends.
        CUresult::CUDA_ERROR_ECC_UNCORRECTABLE
        | CUresult::CUDA_ERROR_CONTAINED
        | CUresult::CUDA_ERROR_ILLEGAL_ADDRESS
        | CUresult::CUDA_ERROR_LAUNCH_TIMEOUT
        | CUresult::CUDA_ERROR_CONTEXT_IS_DESTROYED
        | CUresult::CUDA_ERROR_HARDWARE_STACK_ERROR
        | CUresult::CUDA_ERROR_ILLEGAL_INSTRUCTION
        | CUresult::CUDA_ERROR_MISALIGNED_ADDRESS
        | CUresult::CUDA_ERROR_INVALID_ADDRESS_SPACE
        | CUresult::CUDA_ERROR_INVALID_PC
        | CUresult::CUDA_ERROR_LAUNCH_FAILED
        | CUresult::CUDA_ERROR_UNKNOWN => {
            DeviceError::Lost(format!("NVIDIA's driver reports {code:?}"))
        }
        _ => DeviceError::Failed(format!("NVIDIA's driver reports {code:?}")),
    }
}
