//! The small model that drafts for a pool's own: where it is kept, and which will do.
//!
//! Invariant: it lies inside the folder of the model that it drafts for, so each model has
//! its own. No pool file names it, since no answer depends on it.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use hearthmesh_audit::Form;
use hearthmesh_model::{Model, STAGES_MIN, language::Manifest};
use hearthmesh_text::Text;

/// What a gateway says before the reason why it cannot load a draft model.
pub const UNUSABLE: &str =
    "cannot use `draft` in the model's folder; copy it again, or give --no-drafts";

/// Where the draft model of the model in `model_folder` is kept.
pub fn folder(model_folder: &Path) -> PathBuf {
    model_folder.join("draft")
}

/// The model at `path` as a draft model: in integers, and in the fewest stages, since a gateway runs them all.
pub fn open(path: &Path) -> Result<Model> {
    let opened = Form::open(None, path, STAGES_MIN);
    Ok(opened.with_context(|| format!("cannot use {}", path.display()))?.0)
}

/// The draft model in the folder of `model`, if there is one. Only its manifest is read.
pub fn find(model: &Model) -> Result<Option<Model>> {
    let folder = model.language().and_then(|it| it.folder()).map(folder);
    let found = folder.filter(|it| it.join(Manifest::FILE).exists()).map(Model::open);
    found.transpose().context(UNUSABLE)
}

/// Sees that `draft` can draft for `model`, and gives the number of tokens that both have.
pub fn check(draft: &Model, model: &Model) -> Result<usize> {
    let ours =
        Text::load(model.language().context("only a language model can have a draft model")?)?;
    let language = draft.language().filter(|_| draft.is_converted());
    let theirs =
        Text::load(language.context("a draft model must be a language model in integers")?)?;
    let (count, wanted) = (theirs.vocabulary(), ours.vocabulary());
    let rule = "a draft model must have the same tokenizer as the pool's model";
    // The sizes of one family often pad its vocabulary differently, with tokens that spell nothing.
    let (common, longer) = if count < wanted { (count, &ours) } else { (wanted, &theirs) };
    let is_padding = (common..longer.vocabulary()).all(|it| longer.shown(it as u32).is_empty());
    ensure!(is_padding, "{rule}, but it has {count} tokens, and that has {wanted}");
    if let Some(token) = (0..common as u32).find(|it| theirs.spelling(*it) != ours.spelling(*it)) {
        let [its, that] = [&theirs, &ours].map(|it| String::from_utf8_lossy(it.spelling(token)));
        bail!("{rule}, but its token {token} is {its:?}, and that one's is {that:?}");
    }
    Ok(common)
}
