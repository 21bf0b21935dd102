//! The integer arithmetic on NVIDIA's cards, from Turing (GTX 16 and RTX 20) on.
//!
//! The kernels in `kernels/` are compiled ahead of time to the PTX in `ptx/`, and the card's driver is
//! loaded at run time. So neither building nor running needs a toolkit. Tests run the same kernels on
//! the processor, behind another [`Driver`].
//!
//! The only real card that has run them is an H200, before they had checksums. [`Cuda::open`] gives none that fails its self-test.
//! `scripts/check-gpu` checks one fully. See journal/exact-on-cuda.md.

mod arguments;
mod checks;
mod driver;
mod experts;
mod head;
mod matrix;
mod nvidia;
mod plan;
mod self_test;
mod stage;
mod turns;
mod workspace;

use std::sync::Arc;

use hearthmesh_exact::{
    CardMemory, Device, DeviceError, Head, HeadKernel, Stage, StageKernel, conformance::Mismatch,
};

use self::{driver::Gpu, head::CudaHead, nvidia::Nvidia, stage::CudaStage};
pub use self::{
    driver::{Address, Card, Driver, Launch},
    nvidia::Generation,
    plan::POSITIONS_MAX,
};

/// One card.
pub struct Cuda(Gpu);

impl Cuda {
    /// The card with this number, counted from 0, once it has passed [`Self::self_test`].
    /// Gives [`DeviceError::Absent`] if there is no driver or no such card, and [`DeviceError::Unfit`] if either is too old.
    pub fn open(number: usize) -> Result<Self, DeviceError> {
        let cuda = Self::open_untested(number, Generation::Hopper)?;
        match cuda.self_test() {
            Ok(()) => Ok(cuda),
            Err(Mismatch::Device(error)) => Err(error),
            Err(wrong) => Err(DeviceError::Failed(format!("it fails its self-test: {wrong}"))),
        }
    }

    /// The same for each card. If there is none, the one entry says why.
    pub fn open_all() -> Vec<Result<Self, DeviceError>> {
        match nvidia::count_cards() {
            Ok(count) => (0..count).map(Self::open).collect(),
            Err(why) => vec![Err(why)],
        }
    }

    /// With kernels for no generation after `newest`, so that one card can check all that it can run.
    pub fn open_untested(number: usize, newest: Generation) -> Result<Self, DeviceError> {
        Ok(Self::with_driver(Arc::new(Nvidia::open(number, newest)?)))
    }

    /// Whatever `driver` runs the kernels on.
    pub fn with_driver(driver: Arc<dyn Driver>) -> Self {
        Self(Gpu::new(driver))
    }

    /// What it runs the kernels on.
    pub fn driver(&self) -> Arc<dyn Driver> {
        self.0.driver.clone()
    }

    /// Runs every kernel, in each way that it is launched, and compares with the definition.
    pub fn self_test(&self) -> Result<(), Mismatch> {
        self_test::check(&Self(self.0.resized(1024)), &Self(self.0.resized(1)))
    }
}

impl Device for Cuda {
    fn name(&self) -> String {
        format!("cuda ({})", self.0.card().name)
    }

    fn checks_products(&self) -> bool {
        true
    }

    fn card_memory(&self) -> Option<CardMemory> {
        // A card that cannot say has failed, and takes nothing.
        Some(CardMemory { free_bytes: self.0.free_bytes().unwrap_or(0), is_shared: false })
    }

    fn load_stage(&self, stage: &Stage, pages: usize) -> Result<Box<dyn StageKernel>, DeviceError> {
        stage.refuse_processors_operations(&self.name())?;
        Ok(Box::new(CudaStage::load(&self.0, stage, pages)?))
    }

    fn load_head(&self, head: &Head) -> Result<Box<dyn HeadKernel>, DeviceError> {
        Ok(Box::new(CudaHead::load(&self.0, head)?))
    }
}
