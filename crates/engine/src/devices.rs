//! The devices that can compute a converted model, and the choice among them.
//!
//! Invariant: no device is used before it has given the definition's bits on this machine.

use std::{
    fmt,
    ops::Range,
    str::FromStr,
    sync::Arc,
    time::{Duration, Instant},
};

use hearthmesh_batching::Twice;
use hearthmesh_exact::{
    Activation, Chunk, Device, DeviceError, PAGE_ROWS, Shape,
    conformance::{self, Mismatch},
    cpu::{Cpu, CpuOptions},
    samples::{Samples, Storage},
};
use hearthmesh_exact_cuda::Cuda;
use hearthmesh_exact_vulkan::Vulkan;

use crate::ranked::Ranked;

/// Every kind of device. This is the only list of them.
pub const DEVICES: &[DeviceKind] = &[
    DeviceKind { name: "cpu", is_gpu: false, open: open_cpu },
    DeviceKind { name: "cuda", is_gpu: true, open: |_| Ok(Arc::new(Cuda::open(0)?)) },
    DeviceKind { name: "vulkan", is_gpu: true, open: |_| Ok(Arc::new(Vulkan::open(0)?)) },
];

/// Between them they have short and long sessions, and both kinds of weights, and reach a GPU's kernels for prompts.
const SELF_TEST_SEEDS: Range<u64> = 0..6;

/// A kind of device, which this machine may lack.
#[derive(Clone, Copy)]
pub struct DeviceKind {
    /// As `--device` has it.
    pub name: &'static str,
    /// Home cards correct no errors in their memory.
    pub is_gpu: bool,
    /// Opens it, given the most threads that the processor may use.
    pub open: fn(usize) -> Result<Arc<dyn Device>, DeviceError>,
}

/// Whether each step is computed twice; see [`Twice`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Guard {
    /// On any device.
    Always,
    /// Unless the device is the processor.
    OnGpus,
    /// On no device.
    Never,
}

/// What is asked of the device.
#[derive(Clone, Copy)]
pub struct DeviceChoice {
    /// With `None`, the fastest that passes the self-test and has room.
    pub kind: Option<DeviceKind>,
    /// The most threads that the processor may use.
    pub threads: usize,
    /// Against flipped bits.
    pub guard: Guard,
}

/// A device that has passed the self-test.
#[derive(Clone)]
pub struct OpenDevice {
    /// Behind its guard, if it has one.
    pub device: Arc<dyn Device>,
    /// Whether it has.
    pub is_guarded: bool,
}

/// No device that was asked for passes the self-test.
#[derive(Debug, thiserror::Error)]
#[error("the device `{name}` cannot be used: {why}")]
pub struct NoDevice {
    /// Of the first that was tried.
    pub name: &'static str,
    /// What was wrong with it.
    pub why: Mismatch,
}

impl DeviceChoice {
    /// Opens and tests it.
    pub fn open(self) -> Result<Arc<dyn Device>, NoDevice> {
        self.choose().map(|it| it.device)
    }

    /// The same, for a caller that must know whether it is guarded.
    pub fn choose(self) -> Result<OpenDevice, NoDevice> {
        self.open_among(if self.kind.is_some() { self.kind.as_slice() } else { DEVICES })
    }

    fn open_among(self, kinds: &[DeviceKind]) -> Result<OpenDevice, NoDevice> {
        let (mut passed, mut failed) = (Vec::new(), Vec::new());
        for kind in kinds {
            match self.open_and_test(kind) {
                Ok(device) => passed.push(device),
                Err(why) => failed.push(NoDevice { name: kind.name, why }),
            }
        }
        if passed.is_empty() {
            return Err(failed.remove(0));
        }
        let is_absent = |it: &NoDevice| matches!(it.why, Mismatch::Device(DeviceError::Absent(_)));
        failed.iter().filter(|it| !is_absent(it)).for_each(|it| tracing::warn!("{it}"));
        if passed.len() > 1 {
            passed.sort_by_cached_key(|it| time(&*it.device).unwrap_or(Duration::MAX));
        }
        let OpenDevice { device: first, is_guarded } = passed.remove(0);
        let others = passed.into_iter().map(|it| it.device).collect();
        Ok(OpenDevice { device: Arc::new(Ranked { first, others }), is_guarded })
    }

    fn open_and_test(self, kind: &DeviceKind) -> Result<OpenDevice, Mismatch> {
        let device = (kind.open)(self.threads)?;
        SELF_TEST_SEEDS.into_iter().try_for_each(|seed| conformance::check(&*device, seed))?;
        let is_guarded = self.guard == Guard::Always || self.guard == Guard::OnGpus && kind.is_gpu;
        let device = if is_guarded { Arc::new(Twice(device)) } else { device };
        Ok(OpenDevice { device, is_guarded })
    }
}

fn open_cpu(threads: usize) -> Result<Arc<dyn Device>, DeviceError> {
    Ok(Arc::new(Cpu::new(CpuOptions { threads, ..CpuOptions::default() })?))
}

/// The best of some passes of a page of rows through one layer of a small model.
fn time(device: &dyn Device) -> Result<Duration, DeviceError> {
    const PASSES: usize = 3;
    let shape = Shape {
        width: 1024,
        hidden: 4096,
        heads: 16,
        kv_heads: 4,
        head_size: 64,
        epsilon: 1e-5,
        score_scale: Shape::score_scale_for(0.125, 64),
        activation: Activation::Silu,
    };
    let mut samples = Samples::new(0);
    let input = samples.plain_rows(shape.width, PAGE_ROWS);
    let mut kernel = device.load_stage(&samples.plain_stage(shape, 1, Storage::W8), 1)?;
    (0..PASSES).try_fold(Duration::MAX, |least, _| {
        let began = Instant::now();
        kernel.run(&[Chunk { pages: &[0], position: 0, rows: PAGE_ROWS }], &input)?;
        Ok(least.min(began.elapsed()))
    })
}

impl FromStr for DeviceKind {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        DEVICES.iter().copied().find(|kind| kind.name == name).ok_or_else(|| {
            let names: Vec<_> = DEVICES.iter().map(|kind| kind.name).collect();
            format!("this program has no device `{name}`; it has {}", names.join(", "))
        })
    }
}

impl fmt::Debug for DeviceKind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.name)
    }
}

#[cfg(test)]
mod tests {
    use hearthmesh_exact::{Head, HeadKernel, Rows, Stage, StageKernel};

    use super::*;

    /// The processor, with another epsilon in its norms.
    struct Inexact;

    impl Device for Inexact {
        fn name(&self) -> String {
            "inexact".into()
        }

        fn load_stage(
            &self,
            stage: &Stage,
            pages: usize,
        ) -> Result<Box<dyn StageKernel>, DeviceError> {
            let shape = Shape { epsilon: 0.01, ..stage.shape.clone() };
            open_cpu(1)?.load_stage(&Stage { shape, ..stage.clone() }, pages)
        }

        fn load_head(&self, head: &Head) -> Result<Box<dyn HeadKernel>, DeviceError> {
            open_cpu(1)?.load_head(head)
        }
    }

    /// The processor, with room for few pages. It is timed on one, and then does no work.
    struct SmallAndFast;

    impl Device for SmallAndFast {
        fn name(&self) -> String {
            "small".into()
        }

        fn load_stage(
            &self,
            stage: &Stage,
            pages: usize,
        ) -> Result<Box<dyn StageKernel>, DeviceError> {
            match (pages, stage.shape.width) {
                (1, 1024) => Ok(Box::new(Self)),
                (..100, _) => open_cpu(1)?.load_stage(stage, pages),
                _ => Err(DeviceError::OutOfMemory("it is small".into())),
            }
        }

        fn load_head(&self, head: &Head) -> Result<Box<dyn HeadKernel>, DeviceError> {
            open_cpu(1)?.load_head(head)
        }
    }

    impl StageKernel for SmallAndFast {
        fn run(&mut self, _: &[Chunk<'_>], input: &Rows) -> Result<Rows, DeviceError> {
            Ok(input.clone())
        }
    }

    #[test]
    fn a_stage_that_does_not_fit_on_the_fastest_device_goes_to_the_next() {
        let small = DeviceKind { open: |_| Ok(Arc::new(SmallAndFast)), ..DEVICES[0] };
        let choice = DeviceChoice { kind: None, threads: 1, guard: Guard::OnGpus };
        let mut samples = Samples::new(0);
        let shape = samples.shape();
        let stage = samples.varied_stage(shape, 1);
        let both = choice.open_among(&[DEVICES[0], small]).unwrap().device;
        assert_eq!(both.name(), "small");
        assert!(both.load_stage(&stage, 100).is_ok());
        assert!(choice.open_among(&[small]).unwrap().device.load_stage(&stage, 100).is_err());
    }

    #[test]
    fn a_device_that_is_absent_or_gives_other_bits_is_passed_over_and_a_gpu_is_guarded() {
        let gpu = DeviceKind { is_gpu: true, ..DEVICES[0] };
        let inexact = DeviceKind { open: |_| Ok(Arc::new(Inexact)), ..gpu };
        let absent = DeviceKind { open: |_| Err(DeviceError::Absent("none".into())), ..gpu };
        let choice = DeviceChoice { kind: None, threads: 1, guard: Guard::OnGpus };
        let name = |kinds: &[DeviceKind]| choice.open_among(kinds).map(|it| it.device.name());
        assert_eq!(name(&[inexact, absent, DEVICES[0]]).unwrap(), open_cpu(1).unwrap().name());
        assert!(name(&[gpu, gpu]).unwrap().ends_with("guarded"));
        assert!(matches!(name(&[inexact]).unwrap_err().why, Mismatch::Stage { .. }));
    }
}
