//! A mixture of experts on the GPU. The host reads the router's logits, and records each chosen expert
//! on its own rows.

use std::ops::Range;

use bytemuck::cast_slice;
use hearthmesh_exact::{DeviceError, Router, Routes, Shape, Stage, Visit};

use crate::{
    commands::{Dispatch, Recorder},
    kernels::Kernel,
    loader::Loader,
    memory::{ALIGNMENT, Address, Buffer, HostBuffer},
    projection::{GpuProjection, InputRoom, Source, Target},
};

pub struct GpuRouter {
    projection: GpuProjection,
    chosen: usize,
}

/// Room for routing a batch, in any of a stage's layers.
pub struct Routing {
    shape: Shape,
    /// Both hold the logits, and then the visits.
    on_gpu: Buffer,
    on_host: HostBuffer,
    gathered: Address,
}

impl GpuRouter {
    pub fn load(loader: &mut Loader, router: &Router) -> Result<Self, DeviceError> {
        let projection = GpuProjection::load(loader, &router.projection)?;
        Ok(Self { projection, chosen: router.chosen })
    }
}

impl Routing {
    pub fn new(loader: &mut Loader, stage: &Stage, rows: usize) -> Result<Self, DeviceError> {
        let (experts, chosen) = stage.most_experts_and_chosen();
        let row_bytes = (experts * size_of::<f32>()).max(chosen * size_of::<Visit>());
        let bytes = (rows * row_bytes).max(ALIGNMENT);
        Ok(Self {
            shape: stage.shape.clone(),
            on_gpu: Buffer::on_gpu(&loader.gpu, bytes)?,
            on_host: HostBuffer::new(&loader.gpu, bytes)?,
            gathered: loader.reserve::<f32>(rows * chosen * stage.shape.width)?,
        })
    }

    /// Adds the chosen experts' results to so many `rows` of the residual `stream`. `record_expert` is
    /// given an expert's number, and the address and count of rows that it is to replace by its results.
    pub fn record(
        &mut self,
        recorder: &Recorder<'_>,
        (router, room): (&GpuRouter, &InputRoom),
        (stream, rows): (Address, usize),
        record_expert: impl Fn(usize, Address, usize) -> Result<(), DeviceError>,
    ) -> Result<(), DeviceError> {
        let (Shape { width, epsilon, .. }, experts) =
            (self.shape.clone(), router.projection.results);
        let source = Source::Normalised { rows: stream, epsilon };
        let target = Target::Replace(self.on_gpu.address());
        router.projection.record(recorder, room, rows, source, target)?;
        let logit_bytes = rows * experts * size_of::<f32>();
        recorder.copy(&self.on_gpu, &self.on_host.buffer, 0, logit_bytes);
        recorder.wait()?;

        let logits = cast_slice(&self.on_host.contents()[..logit_bytes]);
        let routes = Routes::of(logits, experts, router.chosen, false);
        let visits: &[u8] = cast_slice(&routes.visits);
        self.on_host.contents()[..visits.len()].copy_from_slice(visits);
        recorder.copy(&self.on_host.buffer, &self.on_gpu, 0, visits.len());

        let gathered = |first: usize| self.gathered + (first * width * size_of::<f32>()) as Address;
        let visit = |own: Range<usize>, adds: bool| {
            let visits = self.on_gpu.address() + (own.start * size_of::<Visit>()) as Address;
            recorder.dispatch(Dispatch {
                kernel: Kernel::Visit,
                workgroups: [own.len(), 1],
                addresses: &[visits, stream, gathered(own.start)],
                numbers: &[width as u32 / 4, adds.into()],
            })
        };
        visit(0..routes.visits.len(), false)?;
        for (expert, own) in routes.experts {
            record_expert(expert, gathered(own.start), own.len())?;
            visit(own, true)?;
        }
        Ok(())
    }
}
