//! Tensors that outlast a graph: weights and caches.

use std::ptr;

use bytes::Bytes;

use crate::{Device, Error, Shape, Type, sys};

/// A tensor in a device's memory. Use it only in that device's graphs.
pub struct Array {
    pub(crate) tensor: sys::T,
    context: sys::Handle,
    buffer: sys::Handle,
    /// The memory that it reads in place, and must never write.
    pub(crate) borrowed: Option<Bytes>,
    /// What multiplies by it, if its bytes are in an order that ggml does not know.
    pub(crate) kernel: Option<sys::Kernel>,
    pub(crate) is_on_cpu: bool,
}

// SAFETY: it owns what its pointers lead to, and is not `Sync`.
unsafe impl Send for Array {}

impl Array {
    /// All zeros.
    pub fn zeros(device: &Device, kind: Type, shape: Shape) -> Result<Self, Error> {
        let mut array = Self::described(device, kind, shape)?;
        // SAFETY: the context holds one tensor, which has no memory yet.
        unsafe {
            array.buffer = sys::ggml_backend_alloc_ctx_tensors(array.context, device.backend);
            if array.buffer.is_null() {
                return Err(Error::OutOfMemory);
            }
            sys::ggml_backend_buffer_clear(array.buffer, 0);
        }
        Ok(array)
    }

    /// The processor reads aligned `bytes` where they are, so a mapped file stays shared.
    pub fn new(device: &Device, kind: Type, shape: Shape, bytes: Bytes) -> Result<Self, Error> {
        if kind.bytes(shape) != Some(bytes.len()) {
            return Err(Error::Malformed);
        }
        if !device.is_cpu || !bytes.as_ptr().addr().is_multiple_of(sys::ALIGNMENT) {
            let array = Self::zeros(device, kind, shape)?;
            // SAFETY: the tensor has exactly that many bytes.
            unsafe { sys::ggml_backend_tensor_set(array.tensor, bytes.as_ptr(), 0, bytes.len()) };
            return Ok(array);
        }
        let mut array = Self::described(device, kind, shape)?;
        // SAFETY: as above, and the array keeps `bytes` alive.
        unsafe {
            array.buffer = sys::ggml_backend_cpu_buffer_from_ptr(bytes.as_ptr(), bytes.len());
            sys::ggml_backend_tensor_alloc(array.buffer, array.tensor, bytes.as_ptr());
        }
        array.borrowed = Some(bytes);
        Ok(array)
    }

    /// As [`new`](Self::new), for a matrix that is only ever the left side of [`dot`](crate::Node::dot).
    /// One in `Q4_1` is copied, in an order that multiplies faster.
    pub fn weights(device: &Device, kind: Type, shape: Shape, bytes: Bytes) -> Result<Self, Error> {
        #[cfg(target_arch = "x86_64")]
        if device.is_cpu
            && kind == Type::Q4_1
            && kind.bytes([shape[0], shape[1], 1]) == Some(bytes.len())
            && let Some(bytes) = crate::interleaved::interleave(shape[1], &bytes)
        {
            let mut array = Self::new(device, kind, shape, bytes.into())?;
            array.kernel = Some(crate::interleaved::multiply);
            return Ok(array);
        }
        Self::new(device, kind, shape, bytes)
    }

    fn described(device: &Device, kind: Type, shape: Shape) -> Result<Self, Error> {
        kind.bytes(shape).filter(|bytes| *bytes > 0).ok_or(Error::Malformed)?;
        let context = context(sys::ggml_tensor_overhead());
        let [n0, n1, n2] = shape.map(|length| length as i64);
        // SAFETY: the context has room for one tensor's description.
        let tensor = unsafe { sys::ggml_new_tensor_3d(context, kind.0, n0, n1, n2) };
        let (buffer, is_on_cpu) = (ptr::null_mut(), device.is_cpu);
        Ok(Self { tensor, context, buffer, borrowed: None, kernel: None, is_on_cpu })
    }
}

impl Drop for Array {
    fn drop(&mut self) {
        // SAFETY: both are ours, a null buffer is allowed, and no node outlives its array.
        unsafe {
            sys::ggml_backend_buffer_free(self.buffer);
            sys::ggml_free(self.context);
        }
    }
}

/// Room for descriptions of tensors, but not for their values.
pub(crate) fn context(mem_size: usize) -> sys::Handle {
    // SAFETY: ggml allocates the memory itself.
    unsafe {
        sys::ggml_init(sys::InitParams { mem_size, mem_buffer: ptr::null_mut(), no_alloc: true })
    }
}
