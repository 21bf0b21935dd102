//! `hearthmesh change-model`: a pool keeps its ledger, volunteers and tokens, and serves another model.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use hearthmesh_audit::Form;
use hearthmesh_host::draft_model;
use hearthmesh_model::{Language, Model, language::convert::Weights};

use super::{Outcome, init, keys};

#[derive(clap::Args)]
pub struct Args {
    /// hf.co/ORG/NAME[:FILE], a folder of safetensors, or a GGUF file
    model: PathBuf,
    /// As for `init` [default: w4 if the pool's are, or else w8]
    #[arg(long, value_name = "w8|w4|original")]
    weights: Option<Form>,
    /// As for `init` [default: the pool's, if it has the new model's tokenizer]
    #[arg(long, value_name = "FILE")]
    draft_model: Option<PathBuf>,
    /// The most tokens in one request [default: the pool's limit, if it has one below its model's context; or else the new model's context]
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
    let source = crate::find_model(&named)?;
    let before = dir.folder_of(&pool.manifest).map(Model::open).transpose()?;
    let manifest = before.as_ref().and_then(Model::language).map(Language::manifest);
    let is_w4 = manifest.is_some_and(|it| it.weights == Some(Weights::W4));
    let weights = weights
        .or(is_w4.then_some(Form::Integers(Weights::W4)).filter(|_| Form::is_source(&source)));
    let kept_rows =
        Some(pool.max_rows).filter(|rows| manifest.is_none_or(|it| *rows < it.context_length));
    let draft = draft_model.as_deref().map(init::open_draft).transpose()?;
    init::Needs::of(&source, pool.stages, weights, max_rows.or(kept_rows))
        .inspect(|it| println!("{it}"));
    let model = init::open(&source, pool.stages, weights, &dir)
        .with_context(|| format!("cannot use {}", named.display()))?;
    ensure!(model.stages() == pool.stages, "the pool's {} stages cannot change", pool.stages);
    let most_rows = init::rows_limit(max_rows, &model)?;
    let max_rows = max_rows.unwrap_or(kept_rows.map_or(most_rows, |it| it.min(most_rows)));
    println!("A request may have {max_rows} tokens.");
    let draft =
        draft.or_else(|| kept_draft(before.as_ref().filter(|it| it.id() != model.id())?, &model));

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
    init::ask_to_mirror(&next, &folder);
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

/// The draft model of the one `before`, if it can draft for `model`.
fn kept_draft(before: &Model, model: &Model) -> Option<Model> {
    let fits = |draft: Model| draft_model::check(&draft, model).map(|_| draft);
    let kept = draft_model::find(before).transpose()?.and_then(fits);
    kept.inspect_err(|why| println!("The draft model is left behind: {why:#}")).ok()
}
