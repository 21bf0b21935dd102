//! How a model's makers want it sampled: the `general.sampling.*` keys, which a converter copies from
//! `generation_config.json`.

use std::ops::RangeInclusive;

use super::Sampling;
use hearthmesh_model::language::Metadata;

const PREFIX: &str = "general.sampling.";

/// What a request that names no setting gets. A key that cannot be followed is logged and passed over:
/// it is advice, and each request may say otherwise.
pub(super) fn sampling(file: &Metadata) -> Sampling {
    let mut sampling = Sampling::default();
    for key in file.keys() {
        let Some(name) = key.strip_prefix(PREFIX) else { continue };
        let within = |range: RangeInclusive<f64>| file.number(key).filter(|it| range.contains(it));
        let count = within(-1.0..=f64::from(i32::MAX));
        let followed = match name {
            "temp" => within(0.0..=2.0).map(|it| sampling.temperature = it as f32),
            "top_p" => within(0.0..=1.0).map(|it| sampling.top_p = it as f32),
            "min_p" => within(0.0..=1.0).map(|it| sampling.min_p = it as f32),
            "top_k" => count.map(|it| sampling.top_k = it.max(0.0) as usize),
            "penalty_repeat" => {
                within(0.01..=2.0).map(|it| sampling.repetition_penalty = it as f32)
            }
            "penalty_last_n" => {
                count.map(|it| sampling.repetition_window = (it >= 0.0).then_some(it as usize))
            }
            _ => None,
        };
        if followed.is_none() {
            tracing::warn!("the model's `{key}` is not followed");
        }
    }
    sampling
}
