//! The keys of a scenario that has a language model.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use hearthmesh_audit::Form;
use hearthmesh_model::Class;
use serde::Deserialize;

use super::{Rows, Scenario, validate::Flaw};

/// What the built-in engine runs, in the shares that a pool has unless it says otherwise.
const CLASSES: [(Class, f64); 2] = [(Class::Q8, 3.0), (Class::Fp32, 1.0)];
const PROMPT_TOKENS: Rows = Rows { median: 32.0, p99: 256.0, max: 1024 };
pub(super) const OUTPUT_TOKENS: Rows = Rows { median: 24.0, p99: 200.0, max: 512 };
pub(super) const TURNS: Rows = Rows { median: 1.0, p99: 1.0, max: 1 };

/// Where a language model comes from.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(from = "String")]
pub enum ModelSource {
    /// Built in, with random weights.
    Tiny,
    /// One that is downloaded once and then cached, by its name in `scripts/fetch-models`.
    Published(String),
    /// One on Hugging Face, likewise, as `hf.co/ORG/NAME`.
    Hub(String),
    /// A GGUF file.
    File(PathBuf),
}

impl From<String> for ModelSource {
    fn from(name: String) -> Self {
        match name.as_str() {
            "tiny" => Self::Tiny,
            "smol" | "gemma" => Self::Published(name),
            _ if name.starts_with("hf.co/") => Self::Hub(name),
            _ => Self::File(name.into()),
        }
    }
}

/// Gives the keys that `source` leaves out the values that they have with a language model.
pub(super) fn apply_defaults(scenario: &mut Scenario, source: &str) {
    let is_given = |path: &str| Flaw::new(path, "").is_given(source);
    if !is_given("pool.classes") {
        let names_integers = matches!(scenario.pool.weights, Some(Form::Integers(_)));
        scenario.pool.classes =
            if names_integers { [(Class::Exact, 1.0)].into() } else { CLASSES.into() };
    }
    let traffic = &mut scenario.traffic;
    for (key, sizes, usual) in [
        ("rows", &mut traffic.rows, PROMPT_TOKENS),
        ("output_tokens", &mut traffic.output_tokens, OUTPUT_TOKENS),
        ("turns", &mut traffic.turns, TURNS),
    ] {
        let is_given = |part| is_given(&format!("traffic.{key}.{part}"));
        sizes.max = if is_given("max") { sizes.max } else { usual.max };
        let (median, p99) = (usual.median.min(sizes.max as f64), usual.p99);
        sizes.median = if is_given("median") { sizes.median } else { median };
        sizes.p99 = if is_given("p99") { sizes.p99 } else { p99.max(sizes.median) };
    }
}

/// Finds the model's file and reads the prompts, both relative to `directory`.
pub(super) fn find_files(scenario: &mut Scenario, directory: &Path) -> Result<(), Flaw> {
    let pool = &mut scenario.pool;
    for (key, model) in
        [("pool.model", &mut pool.model), ("pool.draft_model", &mut pool.draft_model)]
    {
        let Some(ModelSource::File(path)) = model else { continue };
        *path = directory.join(&path);
        if !path.exists() {
            let others = r#"name a GGUF file, or "tiny", "smol" or "gemma""#;
            return Err(Flaw::new(key, format!("no file {}; {others}", path.display())));
        }
    }
    if let Some(path) = scenario.traffic.prompts.as_ref().map(|path| directory.join(path)) {
        let lines = std::fs::read_to_string(&path).map_err(|error| error.to_string());
        let texts = lines.and_then(|lines| read_prompts(&lines)).map_err(|reason| {
            let reason = format!("cannot use the prompts {}: {reason}", path.display());
            Flaw::new("traffic.prompts", reason)
        })?;
        scenario.traffic.texts = Some(texts);
    }
    Ok(())
}

fn read_prompts(lines: &str) -> Result<Arc<[String]>, String> {
    #[derive(Deserialize)]
    struct Line {
        text: String,
    }
    let lines = lines.lines().zip(1..).filter(|(line, _)| !line.trim().is_empty());
    let texts = lines.map(|(line, number)| {
        let text = serde_json::from_str(line).ok().map(|Line { text }| text);
        let text = text.filter(|text| !text.trim().is_empty());
        text.ok_or_else(|| format!(r#"its line {number} is not like {{"text": "some words"}}"#))
    });
    let texts: Arc<[String]> = texts.collect::<Result<_, _>>()?;
    if texts.is_empty() { Err("it is empty".into()) } else { Ok(texts) }
}
