//! The head on the GPU.

use std::sync::Arc;

use hearthmesh_exact::{DeviceError, Head, HeadKernel, Rows};

use crate::{
    checks::Checks,
    exchange::Exchange,
    gpu::Gpu,
    loader::Loader,
    memory::Buffer,
    projection::{GpuProjection, InputRoom, Source, Target},
};

/// The most rows in one submission. Their logits take 64 MiB with 262,144 tokens.
const ROWS_MAX: usize = 64;

pub struct VulkanHead {
    width: usize,
    epsilon: f32,
    projection: GpuProjection,
    room: InputRoom,
    exchange: Exchange,
    checks: Checks,
    _buffers: Vec<Buffer>,
}

impl VulkanHead {
    pub fn load(gpu: &Arc<Gpu>, head: &Head) -> Result<Self, DeviceError> {
        let (mut loader, matrix) = (Loader::new(gpu)?, &head.projection.matrix);
        let width = matrix.columns;
        let projection = GpuProjection::load(&mut loader, &head.projection)?;
        let checks = Checks::new(&mut loader, ROWS_MAX)?;
        Ok(Self {
            width,
            epsilon: head.epsilon,
            projection,
            room: InputRoom::new(&mut loader, &checks, ROWS_MAX, width)?,
            exchange: Exchange::new(gpu, ROWS_MAX * width.max(matrix.rows()) * size_of::<f32>())?,
            checks,
            _buffers: loader.into_buffers(),
        })
    }
}

impl HeadKernel for VulkanHead {
    fn logits(&mut self, rows: &Rows) -> Result<Vec<f32>, DeviceError> {
        assert_eq!(rows.width, self.width, "rows of another model");
        let Self { width, epsilon, ref projection, ref room, .. } = *self;
        let mut logits = Vec::with_capacity(rows.count() * projection.results);
        for values in rows.decode().chunks(ROWS_MAX * width) {
            let (inputs, count) = ([bytemuck::cast_slice(values)], values.len() / width);
            logits.extend(self.exchange.run(
                inputs,
                count * projection.results,
                |recorder, [rows]| {
                    let source = Source::Normalised { rows, epsilon };
                    self.checks.record(recorder, || {
                        projection.record(recorder, room, count, source, Target::Replace(rows))
                    })
                },
            )?);
            self.checks.settle()?;
        }
        Ok(logits)
    }
}
