//! How a gateway or an auditor follows a change of its pool's model: it starts afresh once it has the new files.

use std::{fs, path::PathBuf, time::Duration};

use anyhow::{Context, Result};
use hearthmesh_host::Trusted;
use hearthmesh_model::{Language, language::Part};

use crate::settings::PoolArgs;

const LOOK_EVERY: Duration = Duration::from_millis(500);
const LOOKS_PER_WARNING: usize = 120;

/// Ends only if the program cannot be started again. `given` is its `--model`.
pub async fn follow_model(node: Trusted, files: &PoolArgs, given: Option<&PathBuf>) -> Result<()> {
    let is_ready = || {
        let pool =
            files.load().ok().filter(|it| it.present_model() != node.pool.present_model())?;
        let next = Language::open(&files.folder_of(&pool.manifest, given)?).ok()?;
        // An auditor may hold only some stages.
        let mut held = whole_files(node.model.language()?).zip(whole_files(&next));
        held.all(|(before, now)| now || !before).then_some(())
    };
    for look in 0.. {
        node.keyring.other_model().await;
        if is_ready().is_some() {
            break;
        }
        // The first look may come before the pool file is saved.
        if look % LOOKS_PER_WARNING == 2 {
            tracing::warn!("the pool has a new model; copy its folder here, beside the old one");
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
    tracing::info!("starting afresh, with the pool's new model");
    Err(hearthmesh_system::start_afresh()).context("cannot start afresh")
}

fn whole_files(language: &Language) -> impl Iterator<Item = bool> {
    let bytes = |part: &Part| Some(fs::metadata(language.folder()?.join(&part.file)).ok()?.len());
    let parts = language.manifest().stages.iter().chain([&language.manifest().ends]);
    parts.map(move |part| bytes(part) == Some(part.bytes))
}
