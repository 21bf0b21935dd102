//! The devices that can compute a converted model, and the choice among them.
//!
//! Invariant: no device is used before it has given the definition's bits on this machine.

use std::{fmt, ops::Range, path::Path, str::FromStr, sync::Arc};

use hearthmesh_exact::{
    Device, DeviceError,
    conformance::{self, Mismatch},
    cpu::{Cpu, CpuOptions},
};
use hearthmesh_exact_cuda::Cuda;
use hearthmesh_exact_vulkan::Vulkan;

use crate::{
    ranked::{Ranked, Tested},
    unseen,
};

/// Every kind of device. This is the only list of them.
pub const DEVICES: &[DeviceKind] = &[
    DeviceKind { name: "cpu", is_gpu: false, open: |threads, _| vec![open_cpu(threads)] },
    DeviceKind { name: "cuda", is_gpu: true, open: |_, _| shared(Cuda::open_all()) },
    // NVIDIA's cards are left to their own driver, so that none counts twice, or is used though it was hidden from that.
    DeviceKind {
        name: "vulkan",
        is_gpu: true,
        open: |_, has_gpu| shared(Vulkan::open_all(has_gpu)),
    },
];

/// Each device of one kind, or why it cannot be used.
type Opened = Vec<Result<Arc<dyn Device>, DeviceError>>;

/// Between them they have short and long sessions, and both kinds of weights, and reach a GPU's kernels for prompts.
const SELF_TEST_SEEDS: Range<u64> = 0..6;

/// A kind of device, which this machine may lack.
#[derive(Clone, Copy)]
pub struct DeviceKind {
    /// As `--device` has it.
    pub name: &'static str,
    /// Home cards correct no errors in their memory.
    pub is_gpu: bool,
    /// Opens all, given the most threads that the processor may use, and whether an earlier kind has a GPU.
    open: fn(usize, bool) -> Opened,
}

/// Whether each row is computed twice; see [`hearthmesh_batching::Twice`].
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
    /// With `None`, the processor and each card that is faster.
    pub kind: Option<DeviceKind>,
    /// The most threads that the processor may use.
    pub threads: usize,
    /// Against flipped bits.
    pub guard: Guard,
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
    /// Opens and tests them, and says why it leaves any card unused.
    pub fn open(self) -> Result<Arc<Ranked>, NoDevice> {
        self.open_among(if self.kind.is_some() { self.kind.as_slice() } else { DEVICES })
    }

    fn open_among(self, kinds: &[DeviceKind]) -> Result<Arc<Ranked>, NoDevice> {
        let (mut passed, mut failed, mut offered) = (Vec::new(), Vec::new(), Vec::new());
        let is_absent = |why: &Mismatch| matches!(why, Mismatch::Device(DeviceError::Absent(_)));
        for kind in kinds {
            let has_gpu = passed.iter().any(|it: &Tested| it.card_memory().is_some());
            let mut all = (kind.open)(self.threads, has_gpu);
            if all.is_empty() {
                all.push(Err(DeviceError::Absent("its drivers list none".into())));
            }
            for tested in all.into_iter().map(|opened| self.test(kind, opened?)) {
                offered.extend((!tested.as_ref().is_err_and(is_absent)).then_some(kind.name));
                match tested {
                    Ok(device) => passed.push(device),
                    Err(why) => failed.push(NoDevice { name: kind.name, why }),
                }
            }
        }
        if passed.is_empty() {
            return Err(failed.remove(0));
        }
        failed.iter().filter(|it| !is_absent(&it.why)).for_each(|it| tracing::warn!("{it}"));
        let absence = |name: &str| {
            let failure = failed.iter().find(|it| it.name == name && !offered.contains(&name));
            failure.map(|it| it.why.to_string())
        };
        unseen::explain(Path::new("/"), absence).iter().for_each(|it| tracing::warn!("{it}"));
        Ok(Arc::new(Ranked::new(passed)))
    }

    fn test(self, kind: &DeviceKind, device: Arc<dyn Device>) -> Result<Tested, Mismatch> {
        SELF_TEST_SEEDS.into_iter().try_for_each(|seed| conformance::check(&*device, seed))?;
        let is_guarded = self.guard == Guard::Always || self.guard == Guard::OnGpus && kind.is_gpu;
        Ok(Tested::new(device, is_guarded))
    }
}

/// For each card, its name and the share of its memory that other programs hold now.
pub fn cards_held_by_others() -> Vec<(String, f64)> {
    Vulkan::shares_of_others()
}

fn shared<D: Device + 'static>(all: Vec<Result<D, DeviceError>>) -> Opened {
    all.into_iter().map(|it| Ok(Arc::new(it?) as _)).collect()
}

fn open_cpu(threads: usize) -> Result<Arc<dyn Device>, DeviceError> {
    Ok(Arc::new(Cpu::new(CpuOptions { threads, ..CpuOptions::default() })?))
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
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use hearthmesh_batching::Engine;
    use hearthmesh_exact::{
        CardMemory, Chunk, Head, HeadKernel, PAGE_ROWS, Rows, Shape, Stage, StageKernel,
        samples::{Samples, Storage},
    };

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

    /// The processor as a card, which is timed on a kernel that only waits for a moment.
    struct FastCard {
        /// What it says it has, and the pages that it really has room for.
        bytes: usize,
        pages: usize,
        taken_bytes: AtomicUsize,
    }

    impl FastCard {
        fn opened(bytes: usize, pages: usize) -> Arc<Self> {
            Arc::new(Self { bytes, pages, taken_bytes: 0.into() })
        }
    }

    impl Device for FastCard {
        fn name(&self) -> String {
            "small".into()
        }

        fn card_memory(&self) -> Option<CardMemory> {
            let free_bytes = self.bytes - self.taken_bytes.load(Relaxed);
            Some(CardMemory { free_bytes, is_shared: false })
        }

        fn load_stage(
            &self,
            stage: &Stage,
            pages: usize,
        ) -> Result<Box<dyn StageKernel>, DeviceError> {
            if stage.shape.width == 1024 {
                return Ok(Box::new(Idle));
            } else if pages > self.pages {
                return Err(DeviceError::OutOfMemory("it is small".into()));
            } else if stage.shape == shape() {
                self.taken_bytes.fetch_add(pages * Engine::page_bytes(stage), Relaxed);
            }
            open_cpu(1)?.load_stage(stage, pages)
        }

        fn load_head(&self, head: &Head) -> Result<Box<dyn HeadKernel>, DeviceError> {
            open_cpu(1)?.load_head(head)
        }
    }

    struct Idle;

    impl StageKernel for Idle {
        fn run(&mut self, _: &[Chunk<'_>], input: &Rows) -> Result<Rows, DeviceError> {
            Ok(input.clone())
        }
    }

    /// No self-test has it. A page takes 68 KiB.
    fn shape() -> Shape {
        let usual = Samples::new(0).shape();
        Shape { width: 352, hidden: 32, heads: 8, kv_heads: 8, head_size: 64, ..usual }
    }

    fn stage() -> Stage {
        Samples::new(0).plain_stage(shape(), 1, Storage::W8)
    }

    /// Cards of one speed, and then the processor.
    fn machine(cards: &[Arc<FastCard>], is_guarded: bool) -> Ranked {
        let cards = cards.iter().map(|it| Tested::new(it.clone(), is_guarded).timed(1e12));
        Ranked::new(cards.chain([Tested::new(open_cpu(1).unwrap(), false).timed(1e9)]).collect())
    }

    #[test]
    fn a_stage_that_does_not_fit_on_the_fastest_device_goes_to_the_next() {
        let small =
            DeviceKind { open: |_, _| vec![Ok(FastCard::opened(1 << 30, 99))], ..DEVICES[0] };
        let choice = DeviceChoice { kind: None, threads: 1, guard: Guard::OnGpus };
        let both = choice.open_among(&[DEVICES[0], small]).unwrap();
        assert_eq!(both.name(), "small");
        assert!(both.load_stage(&stage(), 100).is_ok());
        assert!(choice.open_among(&[small]).unwrap().load_stage(&stage(), 100).is_err());
    }

    #[test]
    fn a_volunteers_caches_shrink_to_what_its_card_has_free_whatever_its_driver_says() {
        let cases = [(64 << 20, usize::MAX, true, 350..=390), (1 << 40, 300, false, 150..=300)];
        for (bytes, pages, is_guarded, fitting) in cases {
            let card = FastCard::opened(bytes, pages);
            let machine = machine(std::slice::from_ref(&card), is_guarded);
            machine.expect(1, 32);
            let held = Engine::new(&machine, &stage(), 10_000).unwrap().cache_rows() / PAGE_ROWS;
            let copies = 1 + usize::from(is_guarded);
            assert!(fitting.contains(&held), "{held}");
            assert_eq!(
                card.taken_bytes.load(Relaxed),
                copies * held * Engine::page_bytes(&stage())
            );
        }
    }

    #[test]
    fn stages_are_spread_over_all_cards_and_leave_room_for_those_to_come() {
        let page_bytes = Engine::page_bytes(&stage());
        let taken = |cards: &[Arc<FastCard>]| {
            Vec::from_iter(cards.iter().map(|it| it.taken_bytes.load(Relaxed) / page_bytes))
        };
        // An auditor's get all their pages, and the last fits on no card.
        let cards = [36 << 20, 36 << 20, 1 << 20].map(|bytes| FastCard::opened(bytes, usize::MAX));
        let auditor = machine(&cards, false);
        for held in [[150, 0, 0], [150, 150, 0], [300, 150, 0], [300, 300, 0], [300, 300, 0]] {
            assert_eq!(auditor.load_stage(&stage(), 150).unwrap().fewer_pages(), None);
            assert_eq!(taken(&cards), held);
        }
        let card = [FastCard::opened(256 << 20, usize::MAX)];
        let volunteer = machine(&card, false);
        volunteer.expect(3, 32);
        let pages =
            [(); 3].map(|()| volunteer.load_stage(&stage(), 1 << 20).unwrap().fewer_pages());
        assert!(pages.iter().all(|it| (900..1400).contains(&it.unwrap())), "{pages:?}");
    }

    #[test]
    fn a_card_that_was_timed_in_a_busy_moment_gets_as_much_as_its_twin() {
        let cards = [(); 2].map(|()| FastCard::opened(64 << 20, usize::MAX));
        let timed = cards.iter().zip([1e12, 1e11]);
        let both = Ranked::new(
            timed.map(|(it, speed)| Tested::new(it.clone(), false).timed(speed)).collect(),
        );
        assert!((0..2).all(|_| both.load_stage(&stage(), 100).is_ok()));
        assert!(cards.iter().all(|it| it.taken_bytes.load(Relaxed) > 0));
    }

    #[test]
    fn a_device_that_is_absent_or_gives_other_bits_is_passed_over_and_a_gpu_is_guarded() {
        let gpu = DeviceKind { is_gpu: true, ..DEVICES[0] };
        let inexact = DeviceKind { open: |_, _| vec![Ok(Arc::new(Inexact))], ..gpu };
        let absent =
            DeviceKind { open: |_, _| vec![Err(DeviceError::Absent("none".into()))], ..gpu };
        let choice = DeviceChoice { kind: None, threads: 1, guard: Guard::OnGpus };
        let name = |kinds: &[DeviceKind]| choice.open_among(kinds).map(|it| it.name());
        assert_eq!(name(&[inexact, absent, DEVICES[0]]).unwrap(), open_cpu(1).unwrap().name());
        assert!(name(&[gpu, gpu]).unwrap().ends_with("guarded"));
        assert!(matches!(name(&[inexact]).unwrap_err().why, Mismatch::Stage { .. }));
    }
}
