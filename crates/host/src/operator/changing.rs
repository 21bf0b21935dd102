//! Gives a pool another model.
//!
//! Invariant: each model has a folder of its own, which never moves. So a running node keeps its files,
//! and a change that is cut short has changed nothing: only the pool file says which model is served.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use hearthmesh_model::{KnownAnswers, Language, Model, language::Manifest};
use hearthmesh_protocol::{Pool, PoolModel};
use hearthmesh_text::Text;

use super::PoolDir;
use crate::disk;

/// Whether `folder` holds the model whose manifest has this `hash`.
pub fn has_manifest(folder: &Path, hash: &[u8]) -> bool {
    Language::open(folder).is_ok_and(|it| it.manifest().hash() == hash)
}

impl PoolDir {
    /// Where a model goes that the pool was not founded with. Its manifest has this hash.
    pub fn later_model_folder(&self, manifest: &[u8]) -> PathBuf {
        self.0.join(format!("model-{:.16}", hex::encode(manifest)))
    }

    /// The folder that has the manifest with this hash, if one here does.
    pub fn folder_of(&self, manifest: &[u8]) -> Option<PathBuf> {
        [self.model_folder(), self.later_model_folder(manifest)]
            .into_iter()
            .find(|it| has_manifest(it, manifest))
    }

    /// Saves `model`, and gives the pool that serves it. That has yet to be signed.
    pub fn add_model(&self, pool: &Pool, model: &Model, max_rows: usize) -> Result<Pool> {
        let language = model.language().context("it is no language model")?;
        Text::load(language)?;
        let next = PoolModel {
            manifest: language.manifest().hash().into(),
            model: model.id(),
            width: model.width(),
            max_rows,
            reference: KnownAnswers::of(model)?,
        };
        if self.folder_of(&next.manifest).is_none() {
            let folder = self.later_model_folder(&next.manifest);
            model.save(&folder)?;
            disk::sync_name(&folder.join(Manifest::FILE))?;
            disk::sync_name(&folder)?;
        }
        Ok(Pool { exact: pool.exact || model.classes().is_empty(), ..pool.serving(next) })
    }
}
