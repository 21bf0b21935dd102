//! The processor as a [`Device`].
//!
//! Its logic is written once, over the few primitives in `isa`. Weights, keys and values are all laid out
//! for one loop, which is in `tiles`. Floats are plain Rust, which the compiler vectorises for each
//! instruction set, and never fuses. journal/exact-on-processors.md has the measurements.

mod attention;
mod cache;
mod floats;
mod instructions;
mod isa;
mod kernels;
mod memory;
mod processor;
mod product;
mod recurrence;
mod shared;
mod states;
mod team;
#[cfg(test)]
mod tests;
mod tiles;
mod weights;

use std::{sync::Arc, thread};

pub use self::instructions::Instructions;
use self::{isa::Isa, processor::Processor, team::Team};
use crate::{Device, DeviceError, Head, HeadKernel, Stage, StageKernel};

impl Instructions {
    /// Those that this processor has, the fastest first.
    pub fn available() -> Vec<Self> {
        let all = [Self::Avx512Vnni, Self::Avx2, Self::NeonDot, Self::Neon, Self::Portable];
        all.into_iter().filter(|it| it.detect().is_some()).collect()
    }

    /// The fastest that this processor has.
    pub fn best() -> Self {
        Self::available()[0]
    }

    /// What makes a device of a team, if this processor has these instructions.
    fn detect(self) -> Option<Box<dyn FnOnce(Team) -> Cpu>> {
        fn maker<I: Isa>(isa: I) -> Box<dyn FnOnce(Team) -> Cpu> {
            Box::new(move |team| Cpu(Arc::new(Processor { isa, team: Arc::new(team) })))
        }
        match self {
            #[cfg(target_arch = "x86_64")]
            Self::Avx512Vnni => isa::Avx512Vnni::detect().map(maker),
            #[cfg(target_arch = "x86_64")]
            Self::Avx2 => isa::Avx2::detect().map(maker),
            #[cfg(target_arch = "aarch64")]
            Self::NeonDot => isa::Neon::<true>::detect().map(maker),
            #[cfg(target_arch = "aarch64")]
            Self::Neon => isa::Neon::<false>::detect().map(maker),
            Self::Portable => Some(maker(isa::Portable)),
            _ => None,
        }
    }
}

/// How to use the processor. None of it changes a bit of any result.
#[derive(Clone, Copy, Debug)]
pub struct CpuOptions {
    /// The most that compute at once, those that call its kernels included. By default, one for each core
    /// that this process may use.
    pub threads: usize,
    /// By default, the [best](Instructions::best).
    pub instructions: Instructions,
}

impl Default for CpuOptions {
    fn default() -> Self {
        let threads = thread::available_parallelism().map_or(1, usize::from);
        Self { threads, instructions: Instructions::best() }
    }
}

/// The processor. Its clones and its kernels share its threads, and may be used at the same time.
#[derive(Clone)]
pub struct Cpu(Arc<dyn Device>);

impl Cpu {
    /// Starts the threads, which sleep while there is no work.
    pub fn new(options: CpuOptions) -> Result<Self, DeviceError> {
        let CpuOptions { threads, instructions } = options;
        let absent = || DeviceError::Absent(format!("this processor has no {instructions}"));
        Ok(instructions.detect().ok_or_else(absent)?(Team::new(threads.max(1))?))
    }
}

impl Device for Cpu {
    fn name(&self) -> String {
        self.0.name()
    }

    fn has_lazy_caches(&self) -> bool {
        true
    }

    fn load_stage(&self, stage: &Stage, pages: usize) -> Result<Box<dyn StageKernel>, DeviceError> {
        self.0.load_stage(stage, pages)
    }

    fn load_head(&self, head: &Head) -> Result<Box<dyn HeadKernel>, DeviceError> {
        self.0.load_head(head)
    }
}
