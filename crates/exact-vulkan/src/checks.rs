//! The [checksums](hearthmesh_exact::checksums) of one stage or head on the GPU.
//!
//! A product's input takes its share from its line's balance as it is rounded, and the results add theirs.

use hearthmesh_exact::{DeviceError, checksums::require_balanced};

use crate::{
    commands::{Dispatch, Recorder, WORKGROUPS_MAX},
    kernels::Kernel,
    loader::Loader,
    memory::{Address, Buffer, HostBuffer},
};

pub struct Checks {
    runs: Address,
    run_count: usize,
    /// Both hold the balance of the runs, and then one for each line.
    on_gpu: Buffer,
    on_host: HostBuffer,
}

impl Checks {
    /// For all that `loader` has stored, and passes of up to so many `rows`, which have up to two lines.
    pub fn new(loader: &mut Loader, rows: usize) -> Result<Self, DeviceError> {
        let (runs, bytes) = (loader.take_runs(), (1 + 2 * rows) * size_of::<u32>());
        Ok(Self {
            runs: loader.store(&runs)?,
            run_count: runs.len(),
            on_gpu: Buffer::on_gpu(&loader.gpu, bytes)?,
            on_host: HostBuffer::new(&loader.gpu, bytes)?,
        })
    }

    /// Where the lines' balances are.
    pub fn balances(&self) -> Address {
        self.on_gpu.address() + size_of::<u32>() as Address
    }

    /// Records a `pass`, and what [`Self::settle`] needs of it.
    pub fn record(
        &mut self,
        recorder: &Recorder<'_>,
        pass: impl FnOnce() -> Result<(), DeviceError>,
    ) -> Result<(), DeviceError> {
        self.on_host.contents().fill(0);
        recorder.copy(&self.on_host.buffer, &self.on_gpu, 0, self.on_gpu.bytes);
        pass()?;
        let count = self.run_count;
        recorder.dispatch(Dispatch {
            kernel: Kernel::CheckRuns,
            workgroups: [count.min(WORKGROUPS_MAX), count.div_ceil(WORKGROUPS_MAX)],
            addresses: &[self.runs, self.on_gpu.address()],
            numbers: &[count as u32],
        })?;
        recorder.copy(&self.on_gpu, &self.on_host.buffer, 0, self.on_gpu.bytes);
        Ok(())
    }

    /// Follows the pass's end. Nothing that it gave may be used if this fails.
    pub fn settle(&mut self) -> Result<(), DeviceError> {
        require_balanced(bytemuck::cast_slice(self.on_host.contents()))
    }
}
