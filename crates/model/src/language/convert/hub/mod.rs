//! Reads a model as Hugging Face publishes it: a folder of safetensors, with its configuration and tokenizer.
//!
//! Invariant: what is not understood is refused. Conversion is measured against what is read here, so
//! nothing later would notice a misreading.

mod config;
mod fused;
mod rope;
mod tensors;
mod tokenizer;

use std::{fs, io, path::Path};

use serde::de::DeserializeOwned;

use crate::{ModelError, language::Gguf};

const CONFIG: &str = "config.json";

/// Whether `path` is such a folder.
pub fn is_hub_folder(path: &Path) -> bool {
    path.join(CONFIG).is_file()
}

/// The model in `folder`, as its GGUF file would hold it. No file there may change while it is in use.
pub fn open_hub_folder(folder: &Path) -> Result<Gguf, ModelError> {
    let mut file = Gguf::default();
    let config =
        config::Config::of(required(folder, CONFIG)?).map_err(|it| unreadable(CONFIG, it))?;
    config.describe(&mut file)?;
    if let Some(name) = folder.canonicalize()?.file_name() {
        file.metadata.set_text("general.name", &name.to_string_lossy());
    }
    tokenizer::describe(folder, config.vocab_size, &mut file.metadata)?;
    tensors::add(folder, &config, &mut file)?;
    Ok(file)
}

fn text_of(folder: &Path, name: &str) -> Result<Option<String>, ModelError> {
    match fs::read_to_string(folder.join(name)) {
        Ok(text) => Ok(Some(text)),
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
    ModelError::Unsupported(format!("{what}; give the model as a GGUF file instead"))
}
