//! A model in several files, as llama.cpp splits one: `NAME-00001-of-00003.gguf` and so on.
//!
//! The first part has the metadata. The others say only their number, and how many parts and
//! tensors there are, so a part of another model that was split in just the same way passes.

use std::{io, path::Path};

use super::Gguf;
use crate::ModelError;

const NUMBER_KEY: &str = "split.no";
const COUNT_KEY: &str = "split.count";
const TENSORS_KEY: &str = "split.tensors.count";

/// The model of which `given`, at `path`, is all or a part. Nothing shows how it was split.
pub(super) fn join(given: Gguf, path: &Path) -> Result<Gguf, ModelError> {
    let mut whole = match place(&given) {
        [number, count, tensors] if count > 1 => gather(path, number, count, tensors)?,
        _ => given,
    };
    whole.metadata.retain(|key| ![NUMBER_KEY, COUNT_KEY, TENSORS_KEY].contains(&key));
    Ok(whole)
}

fn place(part: &Gguf) -> [u64; 3] {
    [NUMBER_KEY, COUNT_KEY, TENSORS_KEY].map(|key| part.metadata.integer(key).unwrap_or(0))
}

fn gather(path: &Path, given: u64, count: u64, tensors: u64) -> Result<Gguf, ModelError> {
    let ending = |number: u64| format!("-{:05}-of-{count:05}.gguf", number.saturating_add(1));
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    let Some(stem) = name.strip_suffix(&ending(given)) else {
        let why = format!("it is one part of a model, so its name must end in {}", ending(given));
        return Err(ModelError::Damaged(why));
    };
    let mut whole = Gguf::default();
    for number in 0..count {
        let name = format!("{stem}{}", ending(number));
        let flaw = |why: &str| ModelError::Damaged(format!("its part {name} {why}"));
        let part = Gguf::map(&path.with_file_name(&name)).map_err(|error| match error {
            ModelError::Io(it) if it.kind() == io::ErrorKind::NotFound => {
                flaw(&format!("is missing; put all {count} parts in one folder"))
            }
            error => flaw(&format!("cannot be read: {error}")),
        })?;
        let repeats = part.tensors.keys().any(|name| whole.tensors.contains_key(name));
        if repeats || place(&part) != [number, count, tensors] {
            return Err(flaw("does not belong with the others"));
        }
        if number == 0 {
            whole.metadata = part.metadata;
        }
        whole.tensors.extend(part.tensors);
    }
    if whole.tensors.len() as u64 != tensors {
        let found = format!("they have {} tensors of {tensors}", whole.tensors.len());
        return Err(ModelError::Damaged(format!("its parts do not belong together: {found}")));
    }
    Ok(whole)
}
