//! Where arithmetic happens.

use std::{
    ffi::{CStr, c_char, c_int},
    ptr,
    sync::Once,
};

use crate::{Error, sys};

/// The processor or a GPU, with the scratch memory of its graphs. It has no threads while idle.
pub struct Device {
    pub(crate) backend: sys::Handle,
    pub(crate) allocator: sys::Handle,
    pub(crate) is_cpu: bool,
    name: String,
}

// SAFETY: ggml ties neither handle to a thread, and `Device` is not `Sync`.
unsafe impl Send for Device {}

impl Device {
    /// The processor.
    pub fn cpu() -> Result<Self, Error> {
        Self::open(&[sys::DEVICE_CPU])?.ok_or(Error::Unsupported)
    }

    /// The first GPU, if the machine has one that this program was built for.
    pub fn gpu() -> Result<Option<Self>, Error> {
        Self::open(&[sys::DEVICE_GPU, sys::DEVICE_INTEGRATED_GPU])
    }

    /// What its maker calls it.
    pub fn name(&self) -> &str {
        &self.name
    }

    fn open(kinds: &[c_int]) -> Result<Option<Self>, Error> {
        if !crate::runs_here() {
            return Err(Error::OldProcessor);
        }
        static QUIET: Once = Once::new();
        // SAFETY: every handle is checked for null before it is used, and the description is a
        // string that lives as long as the program.
        unsafe {
            QUIET.call_once(|| sys::ggml_log_set(log, ptr::null_mut()));
            let mut devices = kinds.iter().map(|kind| sys::ggml_backend_dev_by_type(*kind));
            let Some(device) = devices.find(|device| !device.is_null()) else { return Ok(None) };
            let backend = sys::ggml_backend_dev_init(device, ptr::null());
            if backend.is_null() {
                return Err(Error::Unsupported);
            }
            let name = CStr::from_ptr(sys::ggml_backend_dev_description(device));
            Ok(Some(Self {
                backend,
                allocator: sys::ggml_gallocr_new(sys::ggml_backend_get_default_buffer_type(
                    backend,
                )),
                is_cpu: kinds == [sys::DEVICE_CPU],
                name: name.to_string_lossy().into_owned(),
            }))
        }
    }
}

impl Drop for Device {
    fn drop(&mut self) {
        // SAFETY: both are ours, and no graph outlives its borrow of the device.
        unsafe {
            sys::ggml_gallocr_free(self.allocator);
            sys::ggml_backend_free(self.backend);
        }
    }
}

unsafe extern "C" fn log(level: c_int, text: *const c_char, _: sys::Handle) {
    // SAFETY: ggml passes a string that lasts for the call.
    let text = unsafe { CStr::from_ptr(text) }.to_string_lossy();
    match level {
        sys::LOG_WARN | sys::LOG_ERROR => tracing::warn!("{}", text.trim_end()),
        _ => tracing::debug!("{}", text.trim_end()),
    }
}
