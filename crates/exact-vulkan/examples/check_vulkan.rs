//! Checks the first GPU. `scripts/check-gpu` runs it. With `--software` first, it checks lavapipe.
//!
//!     check_vulkan bits SEEDS
//!     check_vulkan speed MODEL[:LAYERS] w8|w4 [LOADS]
//!     check_vulkan guarded-speed ..     the same as a volunteer runs, with each row done twice

use std::{error::Error, sync::Arc};

use hearthmesh_batching::Twice;
use hearthmesh_exact::{
    Device, Precision, benchmark,
    benchmark::Model,
    conformance,
    samples::{Samples, Storage},
};
use hearthmesh_exact_vulkan::{Kind, Vulkan, VulkanOptions};

type Outcome = Result<(), Box<dyn Error>>;

fn main() -> Outcome {
    let mut words = Vec::from_iter(std::env::args().skip(1));
    let mut options = VulkanOptions::default();
    if words.first().is_some_and(|first| first == "--software") {
        options.kind = Kind::Software;
        words.remove(0);
    }
    match words.split_first().map(|(first, rest)| (&first[..], rest)) {
        Some(("bits", [seeds])) => {
            let plain = Vulkan::open_with(VulkanOptions { packed_dots: false, ..options })?;
            check_seeds(&plain, seeds.parse()?)?;
            let vulkan = Vulkan::open_with(options)?;
            check_seeds(&vulkan, seeds.parse()?)?;
            ["135m", "70b"].into_iter().try_for_each(|name| check_model(&vulkan, name))
        }
        Some(("speed", rest)) => benchmark::program(&Vulkan::open_with(options)?, rest),
        Some(("guarded-speed", rest)) => {
            benchmark::program(&Twice(Arc::new(Vulkan::open_with(options)?)), rest)
        }
        _ => Err("give `bits SEEDS` or `speed MODEL[:LAYERS] w8|w4 [LOADS]`".into()),
    }
}

fn check_seeds(vulkan: &Vulkan, seeds: u64) -> Outcome {
    for seed in 0..seeds {
        conformance::check(vulkan, seed)
            .map_err(|why| format!("{}: seed {seed}: {why}", vulkan.name()))?;
    }
    println!("{}: {seeds} seeds: ok", vulkan.name());
    Ok(())
}

/// One layer and the head.
fn check_model(vulkan: &Vulkan, name: &str) -> Outcome {
    let Model { shape, tokens, .. } = Model::named(name).ok_or("no such model")?;
    let mut samples = Samples::new(1);
    let inputs = [20, 2].map(|count| samples.hostile_rows(shape.width, count));
    for storage in [Storage::W8, Storage::W4] {
        let mut stage = samples.plain_stage(shape.clone(), 1, storage);
        stage.layers[0].feed_forwards[0].down.precision = Precision::TwoBytes;
        conformance::check_stage(vulkan, &stage, &inputs, 1)?;
        conformance::check_head(vulkan, &samples.head(shape.width, tokens, storage), &inputs[1])?;
        println!("{}: a layer and the head of the {name} in {storage:?}: ok", vulkan.name());
    }
    Ok(())
}
