//! The [checksums](hearthmesh_exact::checksums) of one stage or head on the card.
//!
//! Invariant: every vector of floats that kernels only read is noted here, and every product is balanced.

use hearthmesh_exact::{
    DeviceError,
    checksums::{Run, require_balanced},
};

use crate::{
    Address, Launch,
    arguments::RunsArguments,
    driver::{Buffer, Gpu, THREADS},
};

pub struct Checks {
    pub gpu: Gpu,
    /// The most in a pass.
    pub rows: usize,
    runs: Vec<Run>,
    /// Those on the card. None if there are new ones.
    table: Option<Buffer>,
    /// That of the runs, and then one for each line. They are all zero between passes.
    balances: Buffer,
}

impl Checks {
    /// For passes of up to so many `rows`.
    pub fn new(gpu: &Gpu, rows: usize) -> Result<Self, DeviceError> {
        let balances = gpu.zeros::<u32>(balances_of(rows))?;
        Ok(Self { gpu: gpu.clone(), rows, runs: Vec::new(), table: None, balances })
    }

    /// Puts `values` on the card, in room for a multiple of `unit`. The buffer must outlive all passes.
    pub fn store(&mut self, values: &[f32], unit: usize) -> Result<Buffer, DeviceError> {
        let buffer = self.gpu.zeros::<f32>(values.len().next_multiple_of(unit))?;
        self.store_at(&buffer, 0, values).map(|()| buffer)
    }

    pub fn store_if_any(
        &mut self,
        values: Option<&Vec<f32>>,
    ) -> Result<Option<Buffer>, DeviceError> {
        values.map(|values| self.store(values, 1)).transpose()
    }

    /// Puts `values` in `buffer`, after so many floats.
    pub fn store_at(
        &mut self,
        buffer: &Buffer,
        skipped: usize,
        values: &[f32],
    ) -> Result<(), DeviceError> {
        buffer.write_at(skipped, values)?;
        let address = buffer.address() + (skipped * size_of::<f32>()) as Address;
        self.runs.extend(Run::all_of(address, values));
        self.table = None;
        Ok(())
    }

    /// Where the lines' balances are.
    pub fn balances(&self) -> Address {
        self.balances.address() + size_of::<u32>() as Address
    }

    /// Ends a pass of so many `rows`. Nothing that it gave may be used if this fails.
    pub fn settle(&mut self, rows: usize) -> Result<(), DeviceError> {
        let table = match &self.table {
            Some(table) => table,
            None => self.table.insert(self.gpu.copy_of(&self.runs)?),
        };
        if !self.runs.is_empty() {
            let arguments =
                RunsArguments { runs: table.address(), damaged: self.balances.address() };
            let launch = Launch::new("check_runs", [self.runs.len(), 1, 1], THREADS);
            // SAFETY: Each run lies in a buffer that outlives all passes.
            unsafe { self.gpu.launch(launch, arguments) }?;
        }
        let mut balances = vec![0_u32; balances_of(rows)];
        self.balances.read(&mut balances)?;
        require_balanced(&balances).or_else(|damaged| {
            balances.fill(0);
            self.balances.write(&balances).and(Err(damaged))
        })
    }
}

/// A row has up to two lines.
fn balances_of(rows: usize) -> usize {
    1 + 2 * rows
}
