//! What volunteers have offered this gateway, and what they say they have given.

use std::time::Instant;

use hearthmesh_dispatch::placement::{Demand, Placer, Size};
use hearthmesh_engine::{Footprint, Setup};
use hearthmesh_host::{
    Trusted,
    joining::{Cards, Means, Unplaced},
};
use parking_lot::Mutex;

use super::totals::Totals;

/// A card gets a further stage only if each then has room for so many of the smallest caches.
const FAIR_SESSIONS: usize = 8;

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
        let (language, max_rows) = (node.model.language(), node.pool.max_rows);
        let shape = language.map(|it| it.architecture().expect("a gateway has loaded the ends"));
        let footprint = |position| Footprint::new(&node.model, shape, position, max_rows);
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

    /// The placer knows only plain machines. This is the size of one that fits no stage for which these `means` of
    /// each of so many `stages` are too small. A machine whose cards can hold a stage gets only such a one.
    pub fn size_of(&self, means: Means, stages: usize) -> Size {
        let cards = self.cards_used(means, stages);
        let (setup, mut most_bytes) = (setup_of(means, cards, stages), u64::MAX);
        let (mut least_extra_bytes, mut cache_bytes) = (i128::MAX, 0);
        for footprint in &self.footprints {
            let [plain_bytes, own_bytes] =
                [Setup::PLAIN, setup].map(|it| too_little_bytes(footprint, it));
            least_extra_bytes =
                least_extra_bytes.min(i128::from(own_bytes) - i128::from(plain_bytes));
            let least_bytes = (footprint.least_cache_mib(setup) as u64) << 20;
            let has_device = match cards {
                Some(cards) => fits_on(cards, footprint),
                None => means.processor.is_some() || footprint.on_card().is_none(),
            };
            let has_cache = means.cache_bytes.is_none_or(|it| it >= least_bytes);
            if !(has_device && has_cache && means.memory_bytes > own_bytes) {
                most_bytes = most_bytes.min(plain_bytes);
            }
            cache_bytes = cache_bytes.max(cache_of(means, cards, footprint));
        }
        let on_card_bytes = if setup.is_on_card { cache_bytes } else { 0 };
        let memory_bytes =
            i128::from(means.memory_bytes.saturating_add(on_card_bytes)) - least_extra_bytes;
        Size { memory_bytes: memory_bytes.clamp(0, most_bytes.into()) as u64, cache_bytes }
    }

    /// What a machine with these `means` lacks to be given so many adjacent `stages`.
    pub fn lack_of(&self, means: Means, stages: usize) -> Unplaced {
        let cards = self.cards_used(means, stages);
        let (all, setup) = (self.footprints.iter(), setup_of(means, cards, stages));
        if let (None, None, Some(Cards { unit, .. })) = (cards, means.processor, means.cards) {
            let need =
                |it: &Footprint| Some(it.on_card()?.bytes(it.least_pages(), unit.is_guarded));
            if let Some(bytes) = all.clone().filter_map(need).min() {
                return Unplaced::CardTooSmall { mib: (stages * bytes).div_ceil(1 << 20) as u64 };
            }
        }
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

    /// Whether the cards among these `means` can hold so many adjacent `stages`, each with a fair cache.
    pub fn fills_cards(&self, means: Means, stages: usize) -> bool {
        let is_roomy = |cards: Cards, it: &Footprint| {
            room_on(cards, it).is_some_and(|(pages, _)| pages >= FAIR_SESSIONS * it.least_pages())
        };
        let mut runs = self.footprints.windows(stages);
        means.cards.is_some_and(|cards| runs.any(|run| run.iter().all(|it| is_roomy(cards, it))))
            && self.has_run(means, stages)
    }

    /// Whether the placer would find so many adjacent `stages` for these `means`.
    fn has_run(&self, means: Means, stages: usize) -> bool {
        let memory_bytes = self.size_of(means, stages).memory_bytes;
        let fits = |it: &Footprint| memory_bytes > too_little_bytes(it, Setup::PLAIN);
        self.footprints.windows(stages).any(|run| run.iter().all(fits))
    }

    /// Its cards, if they can hold so many adjacent `stages`.
    fn cards_used(&self, means: Means, stages: usize) -> Option<Cards> {
        let mut runs = self.footprints.windows(stages);
        means.cards.filter(|cards| runs.any(|run| run.iter().all(|it| fits_on(*cards, it))))
    }
}

fn setup_of(means: Means, cards: Option<Cards>, stages: usize) -> Setup {
    let unit = cards.map(|it| it.unit).or(means.processor);
    Setup {
        class: means.class,
        is_guarded: unit.is_some_and(|it| it.is_guarded),
        is_on_card: cards.is_some_and(|it| !it.are_shared),
        stages,
    }
}

/// The most memory that is not enough.
fn too_little_bytes(footprint: &Footprint, setup: Setup) -> u64 {
    ((footprint.least_memory_mib(setup) as u64) << 20) - 1
}

/// The pages of cache, and their bytes, that a stage has room for on these `cards`.
fn room_on(cards: Cards, footprint: &Footprint) -> Option<(usize, u64)> {
    let need = footprint.on_card()?;
    let pages = need.pages(cards.bytes as usize, cards.unit.is_guarded);
    Some((pages, (pages * need.page_bytes) as u64))
}

fn fits_on(cards: Cards, footprint: &Footprint) -> bool {
    room_on(cards, footprint).is_some_and(|(pages, _)| pages >= footprint.least_pages())
}

/// The cache that counts for a machine: what it would take, as far as its `cards` have room and it can keep that busy.
fn cache_of(means: Means, cards: Option<Cards>, footprint: &Footprint) -> u64 {
    let takes_all = means.is_capped && cards.is_none();
    let usual_bytes = if takes_all { u64::MAX } else { footprint.usual_cache_bytes() as u64 };
    let room_bytes = cards.and_then(|it| room_on(it, footprint)).map(|(_, bytes)| bytes);
    let unit = cards.map(|it| it.unit).or(means.processor);
    let useful_bytes =
        footprint.on_card().and(unit).map(|it| footprint.useful_cache_bytes(it.speed as f64));
    room_bytes
        .into_iter()
        .chain(useful_bytes)
        .fold(means.cache_bytes.unwrap_or(usual_bytes), u64::min)
}
