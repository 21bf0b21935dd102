//! Where a volunteer gets a language model's files: from a copy on its own disk, or else the pool's mirror, or else
//! any gateway.
//!
//! Invariants: each file is checked by its hash, wherever it came from. A copy is only read. A mirror is shown nothing.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use hearthmesh_host::{
    http::{Channel, Length, Resource, download_part, is_part},
    operator::PoolDir,
};
use hearthmesh_model::{
    Model,
    language::{Manifest, Part},
};
use hearthmesh_protocol::Pool;
use rand::seq::SliceRandom;

/// The places that may have the files of the model that `pool` names.
pub struct Sources<'a> {
    pub pool: &'a Pool,
    /// Each is a model's folder, a file in it, or the folder above.
    pub copies: &'a [PathBuf],
    /// The `/v1/join` of the gateway that has given the manifest.
    pub first: &'a Channel,
    /// That of the others.
    pub others: Vec<Channel>,
    /// Whether gateways still serve the model before it. Then there is time to wait for a mirror.
    pub is_next: bool,
}

/// A pool's mirror lacks the model, or cannot be reached.
#[derive(Debug, thiserror::Error)]
#[error("the mirror {0} does not have the pool's model")]
pub struct NotMirrored(String);

impl Sources<'_> {
    /// Makes sure that `folder` has the file of `part`, which gateways have under `name`. `before_writing` is called
    /// unless it has.
    pub fn get(
        &self,
        (part, name): (&Part, &str),
        folder: &Path,
        before_writing: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        if is_part(part, &folder.join(&part.file)) {
            return Ok(());
        }
        before_writing()?;
        if self.take_copy(part, folder) {
            return Ok(());
        }
        if let Some(mirror) = &self.pool.mirror {
            match self.ask_mirror(mirror, part, folder) {
                Err(error) if !self.is_next => tracing::warn!("{error:#}; asking the gateways"),
                done => return done,
            }
        }
        let by_hash = format!("{name}?blake3={}", blake3::Hash::from(part.blake3));
        let mut gateways = Vec::from_iter(self.others.iter().map(|it| it.at(&by_hash)));
        gateways.push(self.first.at(if self.is_next { &by_hash } else { name }));
        gateways.shuffle(&mut rand::rng());
        download_part(&Vec::from_iter(gateways.iter().map(Channel::resource)), part, folder)
    }

    fn take_copy(&self, part: &Part, folder: &Path) -> bool {
        let named = self.copies.iter().map(|it| match it.is_dir() {
            true => it.clone(),
            false => it.with_file_name(""),
        });
        let folders = named.flat_map(|it| {
            let [within, beside] = [it.clone(), it.join("..")].map(PoolDir);
            let later = [&within, &beside].map(|it| it.later_model_folder(&self.pool.manifest));
            [it, within.model_folder()].into_iter().chain(later)
        });
        let path = folder.join(&part.file);
        let mut found = folders.map(|it| it.join(&part.file)).filter(|it| is_part(part, it));
        found.any(|copy| {
            tracing::info!(target: "hearthmesh", "Taking {}", copy.display());
            // A download appends to its own partial file, which must never be the copy under another name.
            let taken = path.with_extension("taken");
            _ = fs::remove_file(&taken);
            let made = fs::hard_link(&copy, &taken).or_else(|_| fs::copy(&copy, &taken).map(drop));
            let is_done =
                made.is_ok() && is_part(part, &taken) && fs::rename(&taken, &path).is_ok();
            _ = fs::remove_file(&taken);
            is_done
        })
    }

    /// The mirror has the model's folder under the name that it has in the pool's, or is that folder.
    fn ask_mirror(&self, mirror: &str, part: &Part, folder: &Path) -> Result<()> {
        let (base, names) = (mirror.trim_end_matches('/'), PoolDir(PathBuf::new()));
        let names = [names.later_model_folder(&self.pool.manifest), names.model_folder()];
        let mut folders =
            names.iter().map(|it| format!("{base}/{}", it.display())).chain([base.into()]);
        let has_model = |url: &String| {
            let body = Resource::at_hub(&format!("{url}/{}", Manifest::FILE), None).get();
            let manifest = body.ok().and_then(|mut it| it.read_to_vec().ok());
            let manifest = manifest.and_then(|it| Manifest::parse(&it).ok());
            manifest.is_some_and(|it| it.hash()[..] == self.pool.manifest)
        };
        let url = folders.find(has_model).ok_or_else(|| NotMirrored(mirror.into()))?;
        download_part(&[Resource::at_hub(&format!("{url}/{}", part.file), None)], part, folder)
            .with_context(|| NotMirrored(mirror.into()))
    }
}

/// Makes sure that `path` holds the stand-in's weights with this `id`.
pub fn stand_in(from: &Channel, id: [u8; 32], bytes_max: u64, path: &Path) -> Result<()> {
    let is_whole = |path: &Path| Model::open(path).is_ok_and(|model| model.id() == id);
    from.resource().download(path, Length::AtMost(bytes_max), is_whole)
}
