//! The head on the card.

use hearthmesh_exact::{DeviceError, Head, HeadKernel, Rows};

use crate::{
    Launch,
    arguments::LogitsArguments,
    driver::{Buffer, Gpu},
    matrix::CudaProjection,
    workspace::{THREADS, Workspace},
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
        let projection = CudaProjection::load(gpu, &head.projection)?;
        Ok(Self {
            epsilon: head.epsilon,
            workspace: Workspace::new(gpu, SLICE_ROWS, projection.columns, &[&projection])?,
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
            let arguments = LogitsArguments {
                results: self.workspace.project(&self.projection, source, Some(self.epsilon))?,
                logits: self.logits.address(),
                tokens: tokens as u64,
            };
            let blocks = [tokens.div_ceil(4 * THREADS), count, 1];
            // SAFETY: There is room for a slice's logits.
            unsafe {
                self.workspace.gpu.launch(Launch::new("write_logits", blocks, THREADS), arguments)
            }?;
            self.logits.read(slice)?;
        }
        Ok(logits)
    }
}
