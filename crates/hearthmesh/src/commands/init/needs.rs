//! What a model will need of each role, estimated from its tensors' sizes before anything is converted.
//!
//! The factors are from a conversion of real-sized layers of a 70B model. See journal/handing-out-stages.md.

use std::{fmt, path::Path};

use hearthmesh_audit::Form;
use hearthmesh_engine::COPIES_OF_A_ROW;
use hearthmesh_model::{
    Element,
    language::{
        Architecture, Gguf,
        convert::{Weights, is_hub_folder, open_hub_folder},
    },
};

/// The layers that `w4` leaves at 8 bits.
const SPARED_LAYERS: usize = 2;
const W4_BYTES_PER_WEIGHT: f64 = 4.25 / 8.0;
const CONVERSION_S_PER_WEIGHT: f64 = 230e-9;
/// The program itself, and its buffers.
const PROGRAM_BYTES: f64 = 0.2e9;
const HOME_LINE_BYTES_PER_S: f64 = 100e6 / 8.0;

/// Sizes are in bytes.
pub struct Needs {
    stages: usize,
    rows: usize,
    weights: f64,
    is_converted: bool,
    all_stages: f64,
    largest_stage: f64,
    ends: f64,
    /// For one request of `rows`, in all layers and in the largest stage.
    caches: [f64; 2],
    /// What a volunteer sets aside for that request's inputs and outputs.
    copies: f64,
}

impl Needs {
    /// None unless `path` is a language model that can be read. Opening it says what is wrong with it.
    pub fn of(
        path: &Path,
        stages: usize,
        form: Option<Form>,
        max_rows: Option<usize>,
    ) -> Option<Self> {
        let file =
            if is_hub_folder(path) { open_hub_folder(path) } else { Gguf::open(path) }.ok()?;
        let shape = Architecture::of(&file).ok()?;
        let count = shape.layers.len();
        let (mut layers, mut ends, mut weights) = (vec![0.0; count], 0.0, 0.0);
        for (name, tensor) in &file.tensors {
            let layer = name.strip_prefix("blk.").and_then(|it| it.split('.').next()?.parse().ok());
            let values = (tensor.rows() * tensor.width()) as f64;
            let bytes = match (form, layer) {
                (Some(Form::Original), _) => tensor.byte_count() as f64,
                (Some(Form::Integers(Weights::W4)), Some(layer))
                    if layer < count.saturating_sub(SPARED_LAYERS) =>
                {
                    values * W4_BYTES_PER_WEIGHT
                }
                _ => values,
            };
            *layer.and_then(|it: usize| layers.get_mut(it)).unwrap_or(&mut ends) += bytes;
            weights += values;
        }
        // A model with one matrix for its embedding and its head gets two.
        let is_converted = !matches!(form, Some(Form::Original));
        if is_converted && !file.tensors.contains_key("output.weight") {
            ends *= 2.0;
        }
        let rows = max_rows.unwrap_or(shape.context_length).min(shape.context_length);
        let value_bytes = if is_converted { 1 } else { size_of::<f32>() };
        let cache = (rows * value_bytes * shape.cached_row_bytes(shape.layers.clone())) as f64;
        let element = if is_converted { Element::Int8 } else { Element::F32 };
        let most = count.div_ceil(stages);
        (stages <= count).then(|| Self {
            stages,
            rows,
            weights,
            is_converted,
            all_stages: layers.iter().sum(),
            largest_stage: layers.windows(most).map(|it| it.iter().sum()).fold(0.0, f64::max),
            ends,
            caches: [cache, cache * most as f64 / count as f64],
            copies: (rows * COPIES_OF_A_ROW * element.row_bytes(shape.width)) as f64,
        })
    }
}

impl fmt::Display for Needs {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { stages, rows, all_stages, largest_stage: stage, ends, .. } = *self;
        let ([all_caches, cache], folder) = (self.caches, all_stages + ends);
        let fetching = |bytes: f64| time(bytes / HOME_LINE_BYTES_PER_S);
        let (own_disk, own_time) = match self.is_converted {
            true => (
                2.0 * folder,
                format!("{} of processor time", time(self.weights * CONVERSION_S_PER_WEIGHT)),
            ),
            false => (folder, "as long as a copy takes".into()),
        };
        let pipeline = fetching(folder);
        let (loading, serving) = (2.0 * stage, stage + cache + self.copies);
        let roles = [
            ("this command", 3.0 * (stage + ends), own_disk, own_time),
            (
                "a volunteer",
                loading.max(serving),
                stage,
                format!("{} to fetch at 100 Mbit/s", fetching(stage)),
            ),
            (
                "  in stage 1",
                (loading.max(serving) + ends / 2.0).max(stage + 1.5 * ends),
                stage + ends,
                fetching(stage + ends),
            ),
            (
                "a gateway",
                2.0 * (stage + ends),
                folder,
                format!("{pipeline} to send one pipeline at that rate"),
            ),
            (
                "an auditor",
                folder + stage + all_caches,
                folder,
                "it recomputes all stages, or its --stages".into(),
            ),
            ("a verifier", 0.0, 0.0, "only the manifest".into()),
        ];
        writeln!(
            f,
            "In {stages} stages, and for one request of {rows} tokens, the model will need about:"
        )?;
        writeln!(f, "  {:<14}{:>10}{:>10}  time", "", "memory", "disk")?;
        for (role, memory, disk, time) in roles {
            writeln!(
                f,
                "  {role:<14}{:>10}{:>10}  {time}",
                size(memory + PROGRAM_BYTES),
                size(disk)
            )?;
        }
        if serving > loading + PROGRAM_BYTES {
            let least = size(loading + PROGRAM_BYTES);
            writeln!(f, "A volunteer can join with {least}, and is then given shorter requests.")?;
        }
        let [volunteer, auditor] = [stage + 2.0 * cache, all_stages + 2.0 * all_caches].map(size);
        write!(
            f,
            "On cards, with the guard, a volunteer needs {volunteer} and an auditor {auditor}."
        )
    }
}

fn size(bytes: f64) -> String {
    if bytes < 1e9 {
        format!("{:.0} MB", (bytes / 1e6).ceil())
    } else {
        format!("{:.1} GB", bytes / 1e9)
    }
}

fn time(seconds: f64) -> String {
    match seconds {
        ..120.0 => format!("{:.0} s", seconds.ceil()),
        ..7200.0 => format!("{:.0} min", seconds / 60.0),
        _ => format!("{:.1} h", seconds / 3600.0),
    }
}
