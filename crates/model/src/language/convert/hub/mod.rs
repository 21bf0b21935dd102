//! Reads a model as Hugging Face publishes it: a folder of safetensors, with its configuration and tokenizer.
//!
//! Invariant: what is not understood is refused. Conversion is measured against what is read here, so
//! nothing later would notice a misreading.

mod config;
mod fp8;
mod fused;
mod generation;
mod keys;
mod kinds;
mod own;
mod qwen35;
mod rope;
mod settings;
mod tensors;
mod tokenizer;

use std::{fs, io, path::Path};

use serde::de::DeserializeOwned;

use self::{config::Config, generation::Generation, settings::Settings, tokenizer::Tokenizer};
use crate::{
    ModelError,
    language::{Architecture, Gguf},
};

const CONFIG: &str = "config.json";

/// Whether `path` is such a folder.
pub fn is_hub_folder(path: &Path) -> bool {
    path.join(CONFIG).is_file()
}

/// The model in `folder`, as its GGUF file would hold it. No file there may change while it is in use.
pub fn open_hub_folder(folder: &Path) -> Result<Gguf, ModelError> {
    let (config, mut file) = read_settings(folder)?;
    tensors::add(folder, &config, &mut file)?;
    file.in_usual_layout()
}

/// Refuses whatever [`open_hub_folder`] or conversion would for the settings in `folder`, which need not
/// have its weights yet.
pub fn judge_hub_folder(folder: &Path) -> Result<(), ModelError> {
    let model = Architecture::of(&read_settings(folder)?.1.in_usual_layout()?);
    model
        .and_then(|it| super::check_shape(&it))
        .map_err(|it| unsupported(format!("by its {CONFIG}, {it}")))
}

/// All but the weights.
fn read_settings(folder: &Path) -> Result<(Config, Gguf), ModelError> {
    let mut read = Folder::read(folder, Config::of(required(folder, CONFIG)?))?;
    let added = read.settings.read_added_tokens(folder)?;
    read.tokenizer.add(added, &read.settings, read.config.vocab_size)?;
    let mut file = read.describe()?;
    read.config.refuse_unread()?;
    read.generation.refuse_unread()?;
    read.settings.refuse_unread()?;
    read.generation.describe_choices(&read.config, &mut file.metadata)?;
    if let Some(template) = read.settings.tool_template(folder)? {
        file.metadata.set_text("tokenizer.chat_template.tool_use", &template);
    }
    Ok((read.config, file))
}

/// As much of that as a pool of format 2 has in its files, which also hold the folder's name.
/// This is only to make such a pool's model again.
pub fn open_hub_folder_as_in_format_2(folder: &Path) -> Result<Gguf, ModelError> {
    let config = Config::as_in_format_2(required(folder, CONFIG)?);
    let read = Folder::read(folder, config)?;
    let mut file = read.describe()?;
    tensors::add(folder, &read.config, &mut file)?;
    file.metadata.set_text("general.name", &name_of_folder(folder)?);
    Ok(file)
}

/// What the model in `folder` is called, since none of its files says.
pub fn name_of_folder(folder: &Path) -> io::Result<String> {
    Ok(folder.canonicalize()?.file_name().unwrap_or_default().to_string_lossy().into())
}

/// A folder's files of settings.
struct Folder<'a> {
    path: &'a Path,
    config: Config,
    generation: Generation,
    settings: Settings,
    tokenizer: Tokenizer,
}

impl<'a> Folder<'a> {
    fn read(path: &'a Path, config: serde_json::Result<Config>) -> Result<Self, ModelError> {
        let config = config.map_err(|it| unreadable(CONFIG, it))?;
        config.check()?;
        let tokenizer = required(path, "tokenizer.json")?;
        let (generation, settings) = (Generation::read(path)?, Settings::read(path)?);
        Ok(Self { path, config, generation, settings, tokenizer })
    }

    /// The shape, the vocabulary, the usual template and the advice on sampling.
    fn describe(&self) -> Result<Gguf, ModelError> {
        let mut file = Gguf::default();
        self.config.describe(&mut file)?;
        self.tokenizer.describe(&self.settings, self.config.vocab_size, &mut file.metadata)?;
        if let Some(template) = self.settings.template(self.path)? {
            file.metadata.set_text("tokenizer.chat_template", &template);
        }
        self.generation.describe_sampling(&mut file.metadata);
        Ok(file)
    }
}

fn text_of(folder: &Path, name: &str) -> Result<Option<String>, ModelError> {
    match fs::read_to_string(folder.join(name)) {
        // Some editors on Windows begin a file with a byte order mark.
        Ok(text) => Ok(Some(text.trim_start_matches('\u{feff}').into())),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(error) => Err(unreadable(name, error)),
    }
}

fn optional<T: DeserializeOwned>(folder: &Path, name: &str) -> Result<Option<T>, ModelError> {
    let parse = |text: String| serde_json::from_str(&text).map_err(|it| unreadable(name, it));
    text_of(folder, name)?.map(parse).transpose()
}

fn required<T: DeserializeOwned>(folder: &Path, name: &str) -> Result<T, ModelError> {
    optional(folder, name)?.ok_or_else(|| ModelError::Damaged(format!("it has no {name}")))
}

fn unreadable(name: &str, error: impl std::fmt::Display) -> ModelError {
    ModelError::Damaged(format!("its {name} cannot be read: {error}"))
}

fn unsupported(what: impl std::fmt::Display) -> ModelError {
    ModelError::Unsupported(what.to_string())
}
