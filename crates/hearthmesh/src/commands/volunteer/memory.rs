//! How much of its machine's memory, and of its cards', a volunteer offers and then takes.
//!
//! Invariant: `--memory-mib` never makes it take more of a card, or leave one.

use std::sync::Arc;

use anyhow::{Result, ensure};
use hearthmesh_engine::{Footprint, PAGE_ROWS, PLANNED_ROWS, Ranked, Setup, default_class};
use hearthmesh_host::joining::{Cards, Means, Unit};
use hearthmesh_model::{
    Class, Model,
    language::{Architecture, Compute},
};
use hearthmesh_protocol::{Pool, Stage};
use hearthmesh_system::spare_memory_bytes;

use super::Args;

/// What it has for each of so many `stages` now.
pub fn means(args: &Args, devices: Option<&Ranked>, stages: usize) -> Means {
    let Args { memory_mib, compute, .. } = args;
    let bytes = |mib: usize| (mib as u64).saturating_mul(1 << 20);
    let all_bytes = memory_mib.map(bytes).or_else(|| Some(spare_memory_bytes()? as u64));
    let (cards, processors): (Vec<_>, Vec<_>) = devices
        .into_iter()
        .flat_map(Ranked::all)
        .map(|it| (it, it.card_memory()))
        .partition(|(_, memory)| memory.is_some());
    let unit = |is_guarded, speed: f64| Unit { is_guarded, speed: (speed / stages as f64) as u64 };
    let memories = Vec::from_iter(cards.iter().filter_map(|(_, memory)| *memory));
    let free = Vec::from_iter(memories.iter().map(|it| it.free_bytes as u64));
    Means {
        memory_bytes: all_bytes.map_or(u64::MAX, |it| it / stages as u64),
        cache_bytes: compute.engine.cache_mib.map(bytes),
        is_capped: memory_mib.is_some(),
        // A backend has its weights and caches elsewhere.
        class: compute.class.filter(|_| compute.backend.is_none()).unwrap_or(Class::Exact),
        processor: processors.first().map(|(it, _)| unit(it.is_guarded, it.speed())),
        cards: cards.first().map(|(first, _)| Cards {
            unit: unit(first.is_guarded, cards.iter().take(stages).map(|it| it.0.speed()).sum()),
            bytes: equal_share(&free, stages),
            are_shared: memories.iter().all(|it| it.is_shared),
        }),
    }
}

/// The most that each of so many `stages` can have of cards with these `free` bytes. No stage is on two.
fn equal_share(free: &[u64], stages: usize) -> u64 {
    let parts = free.iter().flat_map(|bytes| (1..=stages as u64).map(move |count| bytes / count));
    let mut parts = Vec::from_iter(parts);
    parts.sort_unstable();
    parts[parts.len() - stages]
}

/// Sets the caches of a `stage` that is about to load, after so many `earlier` ones. A converted model has `devices`.
pub fn share_out(
    args: &mut Args,
    (pool, model, stage): (&Pool, &Model, Stage),
    devices: Option<Arc<Ranked>>,
    earlier: usize,
) -> Result<()> {
    let Some(language) = model.language() else { return Ok(()) };
    let (stages, options) = (args.stages(), args.compute.engine.options());
    let least_rows = PLANNED_ROWS.min(language.manifest().context_length);
    devices.iter().for_each(|it| it.expect(stages - earlier, least_rows.div_ceil(PAGE_ROWS)));
    let mut compute = (Compute::CACHE_BYTES, pool.max_rows);
    // The pool has taken its word for what is free.
    let free_mib = || Some((spare_memory_bytes()? >> 20) / (stages - earlier));
    let is_placed = args.join.is_some() && options.cache_mib.is_none() && devices.is_some();
    let cap_mib = args.memory_mib.map(|mib| mib / stages);
    if let Some(memory_mib) = cap_mib.or_else(|| free_mib().filter(|_| is_placed)) {
        let position = stage.position();
        let shape = Architecture::of(&language.file(&language.manifest().stages[position])?)?;
        let footprint = Footprint::new(model, Some(&shape), position, pool.max_rows);
        let need = devices.as_deref().zip(footprint.on_card());
        // Where no card has room and the processor is not allowed, loading says so.
        let device = need.map(|(all, need)| all.next_for(need).unwrap_or(&all.all()[0]));
        let card = device.and_then(|it| it.card_memory());
        let setup = Setup {
            class: args.compute.class.unwrap_or(default_class(model, &options)),
            is_guarded: device.is_some_and(|it| it.is_guarded),
            is_on_card: card.is_some_and(|it| !it.is_shared),
            stages,
        };
        let [fixed_mib, least_mib] =
            [footprint.fixed_mib(setup), footprint.least_memory_mib(setup)].map(|it| it * stages);
        ensure!(
            args.memory_mib.is_none_or(|mib| mib >= least_mib),
            "without caches it takes {fixed_mib} MiB, and with the smallest {least_mib}; raise --memory-mib"
        );
        let room_mib = footprint.cache_mib(setup, memory_mib).max(footprint.least_cache_mib(setup));
        let usual_bytes = footprint.usual_cache_bytes();
        // The processor takes its caches only as they fill, so under a cap it may as well have all that is left.
        let takes_all = cap_mib.is_some() && card.is_none();
        args.compute.engine.cache_mib = match options.cache_mib {
            Some(asked_mib) => Some(asked_mib.min(room_mib)),
            None if takes_all || room_mib < usual_bytes >> 20 => Some(room_mib),
            None => None,
        };
    }
    if let Some(mib) = args.compute.integer_cache_mib() {
        compute = (mib.saturating_mul(1 << 20), model.known_input().rows());
    }
    if let (Some(device), (cache_bytes, cache_rows_min)) = (devices, compute) {
        model.compute_on(Compute { device, cache_bytes, cache_rows_min });
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stages_share_cards_without_lying_on_two() {
        let shares = [1, 2, 3, 4].map(|stages| equal_share(&[24, 8], stages));
        assert_eq!(shares, [24, 12, 8, 8]);
    }
}
