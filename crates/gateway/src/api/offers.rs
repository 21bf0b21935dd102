//! What volunteers have offered this gateway, and what they say they have given.

use std::time::Instant;

use hearthmesh_dispatch::placement::{Demand, Placer, Size};
use hearthmesh_engine::{Footprint, Setup};
use hearthmesh_host::{
    Trusted,
    joining::{Means, Unplaced},
};
use hearthmesh_model::language::Compute;
use parking_lot::Mutex;

use super::totals::Totals;

/// What a gateway has heard from volunteers.
pub struct Offers {
    /// One for each stage.
    footprints: Vec<Footprint>,
    pub placer: Mutex<Placer>,
    pub started: Instant,
    pub totals: Totals,
}

impl Offers {
    pub fn new(node: &Trusted) -> Self {
        let (language, opening_bytes) = (node.model.language(), node.pool.max_message_bytes(2));
        let shape = language.map(|it| it.architecture().expect("a gateway has loaded the ends"));
        let footprint = |position| Footprint::new(&node.model, shape, position, opening_bytes);
        let footprints = Vec::from_iter((0..node.pool.stages).map(footprint));
        let demands = footprints.iter().enumerate().map(|(position, footprint)| Demand {
            fixed_bytes: too_little_bytes(footprint, Setup::PLAIN),
            layers: language.map_or(1, |it| it.manifest().stages[position].layers.len()),
        });
        Self {
            placer: Mutex::new(Placer::new(demands.collect())),
            footprints,
            started: Instant::now(),
            totals: Totals::open(node.data_dir.join("given")),
        }
    }

    /// The placer knows only plain machines. This is the size of one that fits no stage for which these `means`
    /// are too small.
    pub fn size_of(&self, means: Means) -> Size {
        let (setup, mut memory_bytes) = (setup_of(means), means.memory_bytes);
        let mut least_extra_bytes = u64::MAX;
        for footprint in &self.footprints {
            let [plain_bytes, own_bytes] =
                [Setup::PLAIN, setup].map(|it| too_little_bytes(footprint, it));
            least_extra_bytes = least_extra_bytes.min(own_bytes.saturating_sub(plain_bytes));
            if means.memory_bytes <= own_bytes || lacks_cache(footprint, means) {
                memory_bytes = memory_bytes.min(plain_bytes);
            }
        }
        Size {
            memory_bytes: memory_bytes.min(means.memory_bytes.saturating_sub(least_extra_bytes)),
            cache_bytes: means.cache_bytes.unwrap_or(Compute::CACHE_BYTES as u64),
        }
    }

    /// What a machine with these `means` lacks to be given so many adjacent `stages`.
    pub fn lack_of(&self, means: Means, stages: usize) -> Unplaced {
        let (all, setup) = (self.footprints.iter(), setup_of(means));
        let memories_mib = all.clone().map(|it| it.least_memory_mib(setup) as u64);
        let with_memory = |mib: u64| Means { memory_bytes: mib << 20, ..means };
        if let Some(mib) = memories_mib.filter(|it| self.has_run(with_memory(*it), stages)).min() {
            return Unplaced::TooSmall { mib: stages as u64 * mib - 1 };
        }
        let caches_mib = all.map(|it| it.least_cache_mib(setup) as u64);
        let with_cache =
            |mib: u64| Means { memory_bytes: u64::MAX, cache_bytes: Some(mib << 20), ..means };
        match caches_mib.filter(|it| self.has_run(with_cache(*it), stages)).min() {
            Some(mib) => Unplaced::CacheTooSmall { mib },
            None => Unplaced::TooManyStages(self.footprints.len()),
        }
    }

    /// Whether the placer would find so many adjacent `stages` for these `means`.
    fn has_run(&self, means: Means, stages: usize) -> bool {
        let memory_bytes = self.size_of(means).memory_bytes;
        let fits = |it: &Footprint| memory_bytes > too_little_bytes(it, Setup::PLAIN);
        self.footprints.windows(stages).any(|run| run.iter().all(fits))
    }
}

fn setup_of(Means { class, is_guarded, .. }: Means) -> Setup {
    Setup { class, is_guarded }
}

/// The most memory that is not enough.
fn too_little_bytes(footprint: &Footprint, setup: Setup) -> u64 {
    ((footprint.least_memory_mib(setup) as u64) << 20) - 1
}

fn lacks_cache(footprint: &Footprint, means: Means) -> bool {
    means.cache_bytes.is_some_and(|it| it >> 20 < footprint.least_cache_mib(setup_of(means)) as u64)
}
