//! All of a machine's devices as one. They give the same bits, so it does not matter which holds a stage.
//!
//! Invariants:
//! - A card is asked what it has free before it is given anything, and keeps some of that for its owner.
//! - The processor gets a stage only if no card has room for it.

use std::sync::{Arc, OnceLock};

use hearthmesh_batching::Engine;
use hearthmesh_exact::{
    CardMemory, Chunk, Device, DeviceError, Head, HeadKernel, Rows, Stage, StageKernel, Values,
};
use parking_lot::Mutex;

use crate::{CardNeed, speed::measure_speed};

/// A card's owner keeps one part in so many of what is free, up to so many bytes.
const SPARED_PART: usize = 8;
const SPARED_BYTES_MAX: usize = 512 << 20;

/// A device that has passed the self-test.
pub struct Tested {
    device: Arc<dyn Device>,
    /// Whether it computes each row twice.
    pub is_guarded: bool,
    /// The device behind the guard.
    bare: Arc<dyn Device>,
    speed: OnceLock<f64>,
}

impl Tested {
    pub(crate) fn new(bare: Arc<dyn Device>, is_guarded: bool) -> Self {
        let guarded = || Arc::new(hearthmesh_batching::Twice(bare.clone())) as _;
        let device = if is_guarded { guarded() } else { bare.clone() };
        Self { device, is_guarded, bare, speed: OnceLock::new() }
    }

    #[cfg(test)]
    pub(crate) fn timed(self, speed: f64) -> Self {
        Self { speed: speed.into(), ..self }
    }

    /// For people.
    pub fn name(&self) -> String {
        self.device.name()
    }

    /// Its multiply-adds a second, behind its guard. The first call measures them.
    pub fn speed(&self) -> f64 {
        *self.speed.get_or_init(|| measure_speed(&*self.device).unwrap_or(0.0))
    }

    /// What may be taken of it now. None for the processor.
    pub fn card_memory(&self) -> Option<CardMemory> {
        let memory = self.bare.card_memory()?;
        let spared_bytes = SPARED_BYTES_MAX.min(memory.free_bytes / SPARED_PART);
        Some(CardMemory { free_bytes: memory.free_bytes - spared_bytes, ..memory })
    }
}

/// Spreads stages over the cards by their speeds.
pub struct Ranked {
    /// The fastest first, and so the processor last, if it is among them.
    all: Vec<Tested>,
    plan: Mutex<Plan>,
}

struct Plan {
    /// How many stages each device holds.
    held: Vec<usize>,
    /// How many more are known to come.
    coming: usize,
    /// With `None`, a stage needs all the pages that it asks for.
    least_pages: Option<usize>,
}

/// Where the next stage goes.
struct Seat {
    index: usize,
    /// Its share of what a card has free.
    bytes: Option<usize>,
}

impl Ranked {
    /// Cards of one make all get the best speed of any, or a moment's load while one was timed would leave it unused.
    pub(crate) fn new(mut all: Vec<Tested>) -> Self {
        for at in 0..all.len() {
            let name = all[at].name();
            let others = all.iter().enumerate().filter(|it| it.0 != at && it.1.name() == name);
            if let Some(best) = others.map(|(_, it)| it.speed()).reduce(f64::max) {
                all[at].speed = best.max(all[at].speed()).into();
            }
        }
        all.sort_by(|a, b| b.speed().total_cmp(&a.speed()));
        let processor = all.iter().position(|it| it.card_memory().is_none());
        for slow in all.split_off(processor.map_or(all.len(), |it| it + 1)) {
            let (name, times) = (slow.name(), all[all.len() - 1].speed() / slow.speed());
            tracing::info!("{name} is not used, since the processor is {times:.1} times as fast.");
        }
        let plan = Plan { held: vec![0; all.len()], coming: 1, least_pages: None };
        Self { all, plan: plan.into() }
    }

    /// The fastest first.
    pub fn all(&self) -> &[Tested] {
        &self.all
    }

    /// So many more `stages` are to be loaded. They share the cards, and each makes do with `least_pages`.
    pub fn expect(&self, stages: usize, least_pages: usize) {
        let plan = &mut *self.plan.lock();
        (plan.coming, plan.least_pages) = (stages.max(1), Some(least_pages));
    }

    /// The device that would get the next stage, if that has this `need`. None if none has room.
    pub fn next_for(&self, need: CardNeed) -> Option<&Tested> {
        let plan = self.plan.lock();
        let seats = self.seats(&plan, need, plan.least_pages.unwrap_or(0));
        seats.first().map(|seat| &self.all[seat.index])
    }

    /// The devices with room for the next stage, the best first. Each coming stage is dealt to the card that would
    /// be through with all its stages soonest.
    fn seats(&self, plan: &Plan, need: CardNeed, least_pages: usize) -> Vec<Seat> {
        let free = Vec::from_iter(self.all.iter().map(|it| Some(it.card_memory()?.free_bytes)));
        let mut dealt = vec![0; self.all.len()];
        let with_room = |dealt: &[usize]| {
            let has_room = |at: &usize| {
                let bytes = need.bytes(least_pages, self.all[*at].is_guarded);
                free[*at].is_some_and(|free| free / (dealt[*at] + 1) >= bytes)
            };
            let time =
                |at: &usize| (plan.held[*at] + dealt[*at] + 1) as f64 / self.all[*at].speed();
            let mut cards = Vec::from_iter((0..self.all.len()).filter(has_room));
            cards.sort_by(|a, b| time(a).total_cmp(&time(b)));
            cards
        };
        let cards = with_room(&dealt);
        for _ in 0..plan.coming {
            let Some(&best) = with_room(&dealt).first() else { break };
            dealt[best] += 1;
        }
        let processors = (0..self.all.len()).filter(|at| free[*at].is_none());
        let seat =
            |index: usize| Seat { index, bytes: free[index].map(|it| it / dealt[index].max(1)) };
        cards.into_iter().chain(processors).map(seat).collect()
    }

    fn lack(&self, need: CardNeed, pages: usize) -> DeviceError {
        let (fastest, mib) = (&self.all[0], |bytes: usize| bytes.div_ceil(1 << 20));
        let free_bytes = fastest.card_memory().map_or(0, |it| it.free_bytes);
        DeviceError::OutOfMemory(format!(
            "a stage needs {} MiB, and {} has {} to give",
            mib(need.bytes(pages, fastest.is_guarded)),
            fastest.name(),
            mib(free_bytes),
        ))
    }

    /// What the first of these `seats` that can `load` it makes. It is told `why` earlier ones did not.
    fn load_on_first<T>(
        &self,
        seats: Vec<Seat>,
        mut why: Option<DeviceError>,
        load: impl Fn(&Tested, Option<usize>) -> Result<T, DeviceError>,
    ) -> Result<(usize, T), DeviceError> {
        for Seat { index, bytes } in seats {
            let next = &self.all[index];
            if let Some(why) = &why {
                tracing::warn!("{why}; computing this part of the model on {}", next.name());
            }
            match load(next, bytes) {
                Err(lack @ (DeviceError::OutOfMemory(_) | DeviceError::Unfit(_))) => {
                    why = Some(lack);
                }
                loaded => return loaded.map(|it| (index, it)),
            }
        }
        Err(why.expect("with no seat there is a lack"))
    }
}

impl Device for Ranked {
    fn name(&self) -> String {
        let cards = self.all.iter().filter(|it| it.card_memory().is_some());
        let names = Vec::from_iter(cards.map(Tested::name));
        if names.is_empty() { self.all[0].name() } else { names.join(" and ") }
    }

    fn has_lazy_caches(&self) -> bool {
        self.all[0].device.has_lazy_caches()
    }

    fn load_stage(&self, stage: &Stage, pages: usize) -> Result<Box<dyn StageKernel>, DeviceError> {
        let (need, plan) = (need_of(stage), &mut *self.plan.lock());
        let least = plan.least_pages.map_or(pages, |least| least.min(pages));
        let seats = self.seats(plan, need, least);
        let is_on_card = seats.first().is_some_and(|it| it.bytes.is_some());
        let why =
            (!is_on_card && self.all[0].card_memory().is_some()).then(|| self.lack(need, least));
        let (index, kernel) = self.load_on_first(seats, why, |it, bytes| {
            let mut fitting =
                bytes.map_or(pages, |bytes| pages.min(need.pages(bytes, it.is_guarded)));
            // Not every driver knows what other programs hold, and they may take more at any time.
            loop {
                match it.device.load_stage(stage, fitting) {
                    Err(DeviceError::OutOfMemory(_)) if fitting > least => {
                        fitting = least.max(fitting / 2);
                    }
                    loaded if fitting == pages => return loaded,
                    loaded => return Ok(Box::new(Shrunk(loaded?, fitting)) as _),
                }
            }
        })?;
        plan.held[index] += 1;
        plan.coming = 1.max(plan.coming - 1);
        Ok(kernel)
    }

    fn load_head(&self, head: &Head) -> Result<Box<dyn HeadKernel>, DeviceError> {
        let seats = (0..self.all.len()).map(|index| Seat { index, bytes: None }).collect();
        Ok(self.load_on_first(seats, None, |it, _| it.device.load_head(head))?.1)
    }
}

fn need_of(stage: &Stage) -> CardNeed {
    let products = stage.layers.iter().flat_map(|layer| layer.projections());
    let bytes = products.map(|it| match &it.matrix.values {
        Values::W8(values) => values.len(),
        Values::W4 { codes, groups } => codes.len() + groups.len(),
    });
    CardNeed::new(bytes.sum(), stage.shape.width, stage.shape.hidden, Engine::page_bytes(stage))
}

/// A stage with so many pages, which are fewer than it asked for.
struct Shrunk(Box<dyn StageKernel>, usize);

impl StageKernel for Shrunk {
    fn run(&mut self, chunks: &[Chunk<'_>], input: &Rows) -> Result<Rows, DeviceError> {
        self.0.run(chunks, input)
    }

    fn run_guarding(
        &mut self,
        chunks: &[Chunk<'_>],
        are_guarded: &[bool],
        input: &Rows,
    ) -> Result<Rows, DeviceError> {
        self.0.run_guarding(chunks, are_guarded, input)
    }

    fn fewer_pages(&self) -> Option<usize> {
        Some(self.1)
    }

    fn positions_max(&self) -> usize {
        self.0.positions_max()
    }

    fn spare_lanes(&self) -> usize {
        self.0.spare_lanes()
    }

    fn pages_differ(&mut self, pages: [u32; 2]) -> bool {
        self.0.pages_differ(pages)
    }
}
