//! A rotation's cosines and sines on the card. The processor computes them, as the definition asks.

use hearthmesh_exact::{DeviceError, Rotary};
use rayon::prelude::*;

use crate::{
    Address,
    checks::Checks,
    driver::{Buffer, Gpu},
};

/// The table grows by so many positions, which take the processor a millisecond or two.
const GROWTH: usize = 512;

pub struct Turns {
    pub rotary: Rotary,
    /// For each position, all cosines and then all sines.
    table: Buffer,
    positions: usize,
}

impl Turns {
    /// With room for `positions_max`, so that no session finds the card full.
    pub fn new(gpu: &Gpu, rotary: &Rotary, positions_max: usize) -> Result<Self, DeviceError> {
        let floats = positions_max.next_multiple_of(GROWTH) * 2 * rotary.frequencies.len();
        Ok(Self { rotary: rotary.clone(), table: gpu.zeros::<f32>(floats)?, positions: 0 })
    }

    pub fn address(&self) -> Address {
        self.table.address()
    }

    /// Fills the table for at least so many `positions`.
    pub fn cover(&mut self, checks: &mut Checks, positions: usize) -> Result<(), DeviceError> {
        if positions <= self.positions {
            return Ok(());
        }
        let (end, pairs) = (positions.next_multiple_of(GROWTH), self.rotary.frequencies.len());
        let mut added = vec![0.0_f32; (end - self.positions) * 2 * pairs];
        added.par_chunks_mut(2 * pairs).zip(self.positions..end).for_each(|(row, position)| {
            for (pair, (cosine, sine)) in self.rotary.turns(position).enumerate() {
                (row[pair], row[pairs + pair]) = (cosine, sine);
            }
        });
        checks.store_at(&self.table, self.positions * 2 * pairs, &added)?;
        self.positions = end;
        Ok(())
    }
}
