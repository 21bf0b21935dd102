//! The integer arithmetic on any GPU with a Vulkan 1.2 driver, such as AMD's and Intel's.
//!
//! The only real card that has run it is an H200, before it had checksums. Tests run it on lavapipe, Mesa's driver for processors.
//! `scripts/check-gpu` checks a real card, and journal/exact-on-vulkan.md has the design.
//!
//! The kernels in `shaders/` are compiled ahead of time to the SPIR-V in `spirv/`, and the driver is
//! loaded at run time. So neither building nor running needs a toolkit.

mod adapter;
mod attention;
mod checks;
mod commands;
mod exchange;
#[cfg(test)]
mod flips;
mod gpu;
mod head;
mod kernels;
mod loader;
mod memory;
mod projection;
mod routing;
mod self_test;
mod stage;
#[cfg(test)]
mod tests;

use std::sync::{Arc, atomic::Ordering::Relaxed};

use hearthmesh_exact::{
    CardMemory, Device, DeviceError, Head, HeadKernel, Stage, StageKernel, conformance::Mismatch,
};

use self::{adapter::Adapter, gpu::Gpu, head::VulkanHead, stage::VulkanStage};

/// What is behind a driver.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// A card, or a GPU that is built into the processor.
    Gpu,
    /// The processor, as with lavapipe. That is far slower than its own kernels, and only of use to tests.
    Software,
}

/// Which device to open, and how to use it. None of it changes a bit of any result.
#[derive(Clone, Copy, Debug)]
pub struct VulkanOptions {
    /// By default, a GPU.
    pub kind: Kind,
    /// Among the devices of that kind that can compute exactly, from 0. Cards come before built-in GPUs.
    pub number: usize,
    /// Whether to use the instruction for four bytes' dot product, if the driver has it. By default, yes.
    pub packed_dots: bool,
    /// A matrix or a cache that is larger is cut into several buffers. By default 1 GiB, which Vulkan
    /// requires of every driver.
    pub buffer_bytes: usize,
}

impl Default for VulkanOptions {
    fn default() -> Self {
        Self { kind: Kind::Gpu, number: 0, packed_dots: true, buffer_bytes: 1 << 30 }
    }
}

/// One device. Its clones and its kernels share one queue, and may be used at the same time.
#[derive(Clone)]
pub struct Vulkan(Arc<Gpu>);

impl Vulkan {
    /// The GPU with this [number](VulkanOptions::number), and never a software device. Gives
    /// [`DeviceError::Absent`] if there is no driver or no such GPU, or if it lacks what exactness needs.
    /// Gives [`DeviceError::Failed`] if any kernel, as its driver compiles it, gives other bits.
    pub fn open(number: usize) -> Result<Self, DeviceError> {
        Self::open_with(VulkanOptions { number, ..VulkanOptions::default() })
    }

    /// The same, for any `options`.
    pub fn open_with(options: VulkanOptions) -> Result<Self, DeviceError> {
        Self(Arc::new(Gpu::open(options)?)).tested()
    }

    /// Each device that the drivers list, or why it cannot be used. With `skips_nvidia`, that maker's are left out.
    pub fn open_all(skips_nvidia: bool) -> Vec<Result<Self, DeviceError>> {
        let open = |adapter| Self(Arc::new(Gpu::on(adapter, VulkanOptions::default())?)).tested();
        match Adapter::list(Kind::Gpu, skips_nvidia) {
            Ok(all) => all.into_iter().map(|it| it.and_then(open)).collect(),
            Err(why) => vec![Err(why)],
        }
    }

    /// For each card, its name and the share of its memory that other programs hold now. That opens none, and
    /// so takes nothing of theirs.
    pub fn shares_of_others() -> Vec<(String, f64)> {
        let usable = Adapter::list(Kind::Gpu, false).into_iter().flatten().flatten();
        let share = |it: &Adapter| 1.0 - it.budget_bytes() as f64 / it.bytes() as f64;
        usable.filter(|it| it.is_card).map(|it| (it.name.clone(), share(&it))).collect()
    }

    fn tested(self) -> Result<Self, DeviceError> {
        match self_test::check(&self) {
            Ok(()) => Ok(self),
            Err(Mismatch::Device(error)) => Err(error),
            Err(other) => Err(DeviceError::Failed(format!(
                "{} does not compute exactly: {other}",
                self.name()
            ))),
        }
    }
}

impl Device for Vulkan {
    fn name(&self) -> String {
        let remark = if self.0.has_packed_dots { "" } else { ", without packed dot products" };
        format!("vulkan ({}{remark})", self.0.adapter.name)
    }

    fn checks_products(&self) -> bool {
        true
    }

    fn card_memory(&self) -> Option<CardMemory> {
        let Gpu { adapter, taken_bytes, .. } = &*self.0;
        let free_bytes = adapter.budget_bytes().saturating_sub(taken_bytes.load(Relaxed));
        Some(CardMemory { free_bytes, is_shared: !adapter.is_card })
    }

    fn load_stage(&self, stage: &Stage, pages: usize) -> Result<Box<dyn StageKernel>, DeviceError> {
        stage.refuse_processors_operations(&self.name())?;
        Ok(Box::new(VulkanStage::load(&self.0, stage, pages)?))
    }

    fn load_head(&self, head: &Head) -> Result<Box<dyn HeadKernel>, DeviceError> {
        Ok(Box::new(VulkanHead::load(&self.0, head)?))
    }
}
