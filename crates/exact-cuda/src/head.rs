//! The head on the card.

use hearthmesh_exact::{DeviceError, Head, HeadKernel, Rows};

use crate::{
    checks::Checks,
    driver::{Buffer, Gpu},
    matrix::CudaProjection,
    workspace::Workspace,
};

/// A row of logits can take a megabyte, so the head takes smaller slices than a stage.
const SLICE_ROWS: usize = 128;

pub struct CudaHead {
    epsilon: f32,
    projection: CudaProjection,
    workspace: Workspace,
    logits: Buffer,
}

impl CudaHead {
    pub fn load(gpu: &Gpu, head: &Head) -> Result<Self, DeviceError> {
        let mut checks = Checks::new(gpu, SLICE_ROWS)?;
        let projection = CudaProjection::load(&mut checks, &head.projection)?;
        Ok(Self {
            epsilon: head.epsilon,
            workspace: Workspace::new(checks, projection.columns, &[&projection])?,
            logits: gpu.zeros::<f32>(SLICE_ROWS * projection.results)?,
            projection,
        })
    }
}

impl HeadKernel for CudaHead {
    fn logits(&mut self, rows: &Rows) -> Result<Vec<f32>, DeviceError> {
        let tokens = self.projection.results;
        let mut logits = vec![0.0; rows.count() * tokens];
        for (index, slice) in logits.chunks_mut(SLICE_ROWS * tokens.max(1)).enumerate() {
            let (first, count) = (index * SLICE_ROWS, slice.len() / tokens);
            let source = self.workspace.put(rows, first..first + count)?;
            self.workspace.read_logits(
                &self.projection,
                source,
                self.epsilon,
                &self.logits,
                slice,
            )?;
            self.workspace.checks.settle(count)?;
        }
        Ok(logits)
    }
}
