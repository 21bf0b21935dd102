//! Feed-forward blocks on the card. In a mixture of experts the host reads the router's logits, and
//! launches each chosen expert on its own rows.

use hearthmesh_exact::{DeviceError, FeedForward, Router, Routes, Shape, Stage, Visit};

use crate::{
    Address, Launch,
    arguments::{Results, VisitArguments},
    checks::Checks,
    driver::{Buffer, Gpu, THREADS},
    matrix::CudaProjection,
    workspace::{Source, Workspace},
};

pub struct CudaFeedForward {
    pub gate_up: CudaProjection,
    pub down: CudaProjection,
}

pub struct CudaRouter {
    pub projection: CudaProjection,
    chosen: usize,
}

/// Room for routing a slice, in any of a stage's layers.
pub struct Routing {
    logits: Buffer,
    visits: Buffer,
    gathered: Buffer,
}

impl CudaFeedForward {
    pub fn load(checks: &mut Checks, block: &FeedForward) -> Result<Self, DeviceError> {
        let gate_up = CudaProjection::load(checks, &block.gate_up)?;
        Ok(Self { gate_up, down: CudaProjection::load(checks, &block.down)? })
    }

    /// Its results for so many `rows` of `source`.
    pub fn run(
        &self,
        workspace: &Workspace,
        shape: &Shape,
        source: Source,
        rows: usize,
    ) -> Result<Results, DeviceError> {
        let gates = workspace.project_rows(&self.gate_up, source, Some(shape.epsilon), rows)?;
        workspace.project_rows(&self.down, Source::Gated(gates, shape.activation), None, rows)
    }
}

impl CudaRouter {
    pub fn load(checks: &mut Checks, router: &Router) -> Result<Self, DeviceError> {
        Ok(Self {
            projection: CudaProjection::load(checks, &router.projection)?,
            chosen: router.chosen,
        })
    }
}

impl Routing {
    pub fn new(gpu: &Gpu, stage: &Stage, slice_rows: usize) -> Result<Self, DeviceError> {
        let (experts, chosen) = stage.most_experts_and_chosen();
        Ok(Self {
            logits: gpu.zeros::<f32>(slice_rows * experts)?,
            visits: gpu.zeros::<Visit>(slice_rows * chosen)?,
            gathered: gpu.zeros::<f32>(slice_rows * chosen * stage.shape.width)?,
        })
    }

    /// Adds the results of the chosen `experts` to the residual stream, which `source` is or completes.
    pub fn run(
        &self,
        workspace: &Workspace,
        shape: &Shape,
        (router, experts): (&CudaRouter, &[CudaFeedForward]),
        source: Source,
    ) -> Result<(), DeviceError> {
        let mut logits = vec![0.0; workspace.rows() * experts.len()];
        workspace.read_logits(
            &router.projection,
            source,
            shape.epsilon,
            &self.logits,
            &mut logits,
        )?;
        let routes = Routes::of(&logits, experts.len(), router.chosen, false);
        self.visits.write(&routes.visits)?;

        let gathered = |first: usize| {
            self.gathered.address() + (first * shape.width * size_of::<f32>()) as Address
        };
        let launch = |kernel, first: usize, count, results| {
            let arguments = VisitArguments {
                results,
                visits: self.visits.address() + (first * size_of::<Visit>()) as Address,
                rows: workspace.residual_address(),
                gathered: gathered(first),
                width: shape.width as u64,
            };
            // SAFETY: There is room for a slice's visits, and each names one of its rows.
            unsafe { workspace.gpu.launch(Launch::new(kernel, [count, 1, 1], THREADS), arguments) }
        };
        launch("gather_rows", 0, routes.visits.len(), Results::default())?;
        for (expert, own) in routes.experts {
            let source = Source::Floats(gathered(own.start));
            let results = experts[expert].run(workspace, shape, source, own.len())?;
            launch("add_weighted", own.start, own.len(), results)?;
        }
        Ok(())
    }
}
