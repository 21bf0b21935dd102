//! The little that is asked of a driver, and memory that frees itself.

use std::sync::Arc;

use bytemuck::{NoUninit, Pod};
use hearthmesh_exact::DeviceError;

/// Of the card's memory. Zero is null.
pub type Address = u64;

/// In a block of most kernels.
pub const THREADS: usize = 256;

/// What the choice of kernels and of buffers depends on.
#[derive(Clone, Debug)]
pub struct Card {
    /// For people.
    pub name: String,
    /// How many blocks it takes to give all of the card some work.
    pub multiprocessors: usize,
    /// A larger batch is run in slices of so many rows, which bounds the memory between kernels.
    pub slice_rows: usize,
    /// Whether it has the kernels of `product_in_groups.cuh`.
    pub has_warp_groups: bool,
}

/// One run of a kernel.
#[derive(Clone, Copy, Debug)]
pub struct Launch<'a> {
    /// Its name in `kernels/`.
    pub kernel: &'a str,
    /// In each of three directions.
    pub blocks: [usize; 3],
    /// In each block.
    pub threads: usize,
    /// The size of `launch_memory`.
    pub shared_bytes: usize,
}

/// Runs the kernels. All that it is asked to do happens in the order of the calls.
pub trait Driver: Send + Sync {
    /// What it runs them on.
    fn card(&self) -> &Card;

    /// What [`Self::allocate`] could still give, if that is known.
    fn free_bytes(&self) -> Option<usize> {
        None
    }

    /// So many zeros, at least one, aligned to 16 bytes.
    fn allocate(&self, bytes: usize) -> Result<Address, DeviceError>;

    /// # Safety
    /// `address` came from [`Self::allocate`], and is not used again.
    unsafe fn free(&self, address: Address);

    /// # Safety
    /// So many bytes are allocated at `to`.
    unsafe fn upload(&self, to: Address, bytes: &[u8]) -> Result<(), DeviceError>;

    /// # Safety
    /// So many bytes are allocated at `from`.
    unsafe fn download(&self, from: Address, bytes: &mut [u8]) -> Result<(), DeviceError>;

    /// # Safety
    /// `arguments` are the kernel's struct, and all that they make it touch is allocated.
    unsafe fn launch(&self, launch: Launch<'_>, arguments: &[u8]) -> Result<(), DeviceError>;
}

/// A driver, shared by all that is loaded on it.
#[derive(Clone)]
pub struct Gpu {
    pub driver: Arc<dyn Driver>,
    card: Arc<Card>,
}

/// Some of the card's memory.
pub struct Buffer {
    gpu: Gpu,
    address: Address,
    bytes: usize,
}

impl Gpu {
    pub fn new(driver: Arc<dyn Driver>) -> Self {
        Self { card: Arc::new(driver.card().clone()), driver }
    }

    /// The same card, with work laid out as if it had so many `multiprocessors`.
    pub fn resized(&self, multiprocessors: usize) -> Self {
        let card = Arc::new(Card { multiprocessors, ..self.card().clone() });
        Self { driver: self.driver.clone(), card }
    }

    pub fn card(&self) -> &Card {
        &self.card
    }

    pub fn free_bytes(&self) -> Option<usize> {
        self.driver.free_bytes()
    }

    /// Room for so many of `T`.
    pub fn zeros<T>(&self, count: usize) -> Result<Buffer, DeviceError> {
        let bytes = count.saturating_mul(size_of::<T>());
        Ok(Buffer { gpu: self.clone(), address: self.driver.allocate(bytes.max(1))?, bytes })
    }

    pub fn copy_of<T: NoUninit>(&self, values: &[T]) -> Result<Buffer, DeviceError> {
        let buffer = self.zeros::<T>(values.len())?;
        buffer.write(values)?;
        Ok(buffer)
    }

    /// # Safety
    /// As for [`Driver::launch`].
    pub unsafe fn launch(
        &self,
        launch: Launch<'_>,
        arguments: impl NoUninit,
    ) -> Result<(), DeviceError> {
        // SAFETY: The caller has promised it.
        unsafe { self.driver.launch(launch, bytemuck::bytes_of(&arguments)) }
    }
}

impl<'a> Launch<'a> {
    /// With no shared memory beyond what the kernel declares.
    pub fn new(kernel: &'a str, blocks: [usize; 3], threads: usize) -> Self {
        Self { kernel, blocks, threads, shared_bytes: 0 }
    }
}

impl Buffer {
    pub fn address(&self) -> Address {
        self.address
    }

    pub fn address_or_null(buffer: &Option<Self>) -> Address {
        buffer.as_ref().map_or(0, Self::address)
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Overwrites its start.
    pub fn write<T: NoUninit>(&self, values: &[T]) -> Result<(), DeviceError> {
        self.write_at(0, values)
    }

    /// Overwrites what follows so many of `T`.
    pub fn write_at<T: NoUninit>(&self, skipped: usize, values: &[T]) -> Result<(), DeviceError> {
        let offset = skipped * size_of::<T>();
        assert!(offset + size_of_val(values) <= self.bytes, "a write past a buffer's end");
        // SAFETY: The size was just checked.
        unsafe {
            self.gpu.driver.upload(self.address + offset as Address, bytemuck::cast_slice(values))
        }
    }

    /// Waits for all that was launched, and reads its start.
    pub fn read<T: Pod>(&self, values: &mut [T]) -> Result<(), DeviceError> {
        assert!(size_of_val(values) <= self.bytes, "a read past a buffer's end");
        // SAFETY: The size was just checked.
        unsafe { self.gpu.driver.download(self.address, bytemuck::cast_slice_mut(values)) }
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        // SAFETY: This is the allocation's only owner.
        unsafe { self.gpu.driver.free(self.address) }
    }
}
