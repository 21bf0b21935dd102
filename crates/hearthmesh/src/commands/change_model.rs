//! `hearthmesh change-model`: a pool keeps its ledger, volunteers and tokens, and serves another model.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use hearthmesh_audit::Form;
use hearthmesh_host::draft_model;

use super::{Outcome, init, keys};

#[derive(clap::Args)]
pub struct Args {
    /// hf.co/ORG/NAME[:FILE], a folder of safetensors, or a GGUF file
    model: PathBuf,
    /// As for `init` [default: w8]
    #[arg(long, value_name = "w8|w4|original")]
    weights: Option<Form>,
    /// As for `init`. That of the model before is left behind
    #[arg(long, value_name = "FILE")]
    draft_model: Option<PathBuf>,
    /// The most tokens in one request [default: the model's context length]
    #[arg(long)]
    max_rows: Option<usize>,
    #[command(flatten)]
    signing: keys::Args,
}

pub fn run(
    Args { model: named, weights, draft_model, max_rows, signing }: Args,
) -> Result<Outcome> {
    // Converting takes minutes, so what can be refused without it is refused first.
    let (pool, dir) = (signing.pool.load()?, signing.pool.dir());
    let root = signing.root(&pool)?;
    ensure!(!pool.manifest.is_empty(), "the stand-in is judged by other rules; make a new pool");
    let draft = draft_model.as_deref().map(init::open_draft).transpose()?;
    let model = init::open(&crate::find_model(&named)?, pool.stages, weights, &dir)
        .with_context(|| format!("cannot use {}", named.display()))?;
    ensure!(model.stages() == pool.stages, "the pool's {} stages cannot change", pool.stages);
    let max_rows = init::rows_limit(max_rows, &model)?;

    let _lock = signing.lock_folder();
    let pool = signing.pool.load()?;
    let manifest = model.language().context("it is no language model")?.manifest().hash();
    let folder = dir.folder_of(&manifest).unwrap_or_else(|| dir.later_model_folder(&manifest));
    if let Some(draft) = &draft {
        draft_model::check(draft, &model)?;
        // Before the pool file, on which gateways start afresh.
        init::save_draft(draft, &folder)?;
    }
    if (pool.model, pool.max_rows) == (model.id(), max_rows) {
        println!("The pool file has that model already.");
        return signing.send(pool.text.try_into()?);
    }
    let next = dir.add_model(&pool, &model, max_rows)?.sign(&root)?;
    println!("The model is in {}. Trusted nodes elsewhere need a copy.", folder.display());
    signing.check(&next)?;
    hearthmesh_host::disk::replace(&signing.pool.pool, &[next.text.as_bytes()])?;
    if !signing.offline && super::register::is_stopped(&next) {
        println!(
            "No verifier answers. The pool takes the model once it starts from this pool file."
        );
        return Ok(Outcome::Fine);
    }
    signing.send(next)
}
