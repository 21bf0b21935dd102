//! `hearthmesh evidence`: fetches what a verdict rests on, and rechecks it offline.

use std::{fs, io, path::PathBuf};

use anyhow::{Context, Result, ensure};
use hearthmesh_host::{
    disk,
    http::{Channel, download_part},
    operator::{PoolDir, read_secret},
};
use hearthmesh_judge::{BadEvidence, Evidence, Grounds, Summary};
use hearthmesh_model::{STAGES_MAX, language::Manifest};
use hearthmesh_protocol::{Invitation, Name, Pass, Pool, PublicKey, Stage};
use hearthmesh_volunteer::{fetch_stage, identity};
use serde::Deserialize;
use serde_json::Value;

use super::Outcome;
use crate::settings::PoolArgs;

const EVIDENCE_FILE: &str = "evidence";

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Recompute every row in an evidence file and replay its test; exits 1 if it is refused
    Check {
        /// From `GET /v1/verdicts/{index}/evidence`
        file: PathBuf,
        /// The model: its original GGUF file, its manifest or the stand-in's file [default: beside the pool file]
        #[arg(long, value_name = "FILE")]
        model: Option<PathBuf>,
        #[command(flatten)]
        pool: PoolArgs,
    },
    /// Download a verdict's evidence, with the pool file and the weights that it takes to check it
    Fetch(Box<Fetch>),
}

#[derive(clap::Args)]
struct Fetch {
    /// The verdict's number. The files go to a folder `verdict-INDEX`
    index: u64,
    /// A gateway
    #[arg(long, env = "HEARTHMESH_JOIN", value_name = "URL")]
    from: String,
    /// An operator's token
    #[arg(long, env = "HEARTHMESH_TOKEN", hide_env_values = true)]
    #[arg(required_unless_present = "invitation")]
    token: Option<String>,
    /// Or the invitation that the accused joined with
    #[arg(long, env = "HEARTHMESH_INVITATION", hide_env_values = true, value_name = "WORD")]
    invitation: Option<Invitation>,
    /// And the accused's key file
    #[arg(long, env = "HEARTHMESH_KEY_FILE", default_value = "volunteer.key", value_name = "FILE")]
    key: PathBuf,
    // With a token, a gateway that has no certificate is known by this.
    #[command(flatten)]
    pool: PoolArgs,
}

pub fn run(args: Args) -> Result<Outcome> {
    match args.action {
        Action::Check { file, model, pool } => check(file, model, &pool),
        Action::Fetch(args) => fetch(*args),
    }
}

fn fetch(Fetch { index, from, token, invitation, key, pool }: Fetch) -> Result<Outcome> {
    let held = (invitation.is_none() && pool.pool.exists()).then(|| pool.load()).transpose()?;
    let root = invitation.map(|it| it.root).or(held.as_ref().map(|it| it.root));
    let verdict =
        Channel::to_gateway(&from, root, held.as_ref())?.at(&format!("v1/verdicts/{index}"));
    let summary: Value = serde_json::from_slice(&verdict.get()?.read_to_vec()?)?;
    let accused = Name::deserialize(&summary["volunteer"])?;
    let word = match invitation {
        Some(invitation) => {
            pass_of(invitation, read_secret(&key)?, accused.stage, &summary)?.to_string()
        }
        None => token.unwrap_or_default(),
    };
    let (verdict, mut evidence) = (verdict.showing(word), Vec::new());
    io::copy(&mut verdict.at("evidence").get()?.into_reader(), &mut evidence)?;
    let dir = folder_for(index, &evidence)?;
    let root = invitation.map(|it| it.root);
    fetch_stage(&dir, &verdict, accused.stage, root)?;
    let file = dir.0.join(EVIDENCE_FILE);
    disk::replace(&file, &[&evidence])?;
    let pool = PoolArgs { pool: dir.pool_file() }.load()?;
    let evidence = Evidence::open_in(&evidence, &pool)?;
    for (Name { stage, .. }, _) in evidence.accused() {
        if stage != accused.stage {
            fetch_stage(&dir, &verdict, stage, root)?;
        }
        fetch_former_models((&dir, &pool), &verdict, &evidence, stage)?;
    }
    println!("Fetched the verdict on {accused}. This checks it, with no network:");
    println!("hearthmesh evidence check {} --pool {}", file.display(), dir.pool_file().display());
    Ok(Outcome::Fine)
}

/// `verdict-N`, unless that holds other evidence. After a restore, or in another pool, a number is given again.
fn folder_for(index: u64, evidence: &[u8]) -> io::Result<PoolDir> {
    let mut folder = PathBuf::from(format!("verdict-{index}"));
    for count in 2.. {
        let file = folder.join(EVIDENCE_FILE);
        if !fs::exists(&file)? || evidence.starts_with(&fs::read(file)?) {
            break;
        }
        folder = format!("verdict-{index}-{count}").into();
    }
    Ok(PoolDir(folder))
}

/// The pass of the machine whose key file holds `seed`, for the verdict with this `summary`. A link does not say which
/// of its uses the machine took at that `stage`, so that is found by the verdict's key.
fn pass_of(invitation: Invitation, seed: [u8; 32], stage: Stage, summary: &Value) -> Result<Pass> {
    let mut terms = invitation.terms;
    if let Some(link) = terms.link_use().map(|it| it.link) {
        let (claim, accused) = (link.claim(seed), PublicKey::deserialize(&summary["key"])?);
        let offsets = (0..STAGES_MAX).map(|offset| claim.at_offset(offset));
        let mut uses = offsets
            .flat_map(|it| (1..=link.uses).map(move |number| it.numbered(number).terms(stage)));
        let found = uses.find(|it| identity(seed, it.serial).public_key() == accused);
        terms = found
            .context("this verdict is about another volunteer; check --invitation and --key")?;
    }
    Ok(Pass::new(invitation.with_terms(terms), &identity(seed, terms.serial)))
}

/// Adds this `stage` of each model that `evidence` is about, and that the pool serves no longer.
fn fetch_former_models(
    (dir, pool): (&PoolDir, &Pool),
    verdict: &Channel,
    evidence: &Evidence,
    stage: Stage,
) -> Result<()> {
    for id in evidence.models().into_iter().filter(|id| *id != pool.model) {
        let former = verdict.at(&format!("former/{}", hex::encode(id)));
        let hash = pool.while_serving(id).manifest;
        let manifest = Manifest::parse(&former.at("manifest").get()?.read_to_vec()?)?;
        ensure!(manifest.hash()[..] == hash, "{} is not a model of this pool", former.url());
        let folder = dir.later_model_folder(&hash);
        fs::create_dir_all(&folder)?;
        let part = manifest.stages.get(stage.position());
        let part = part.context("the accused has no stage of that model")?;
        download_part(&[former.at(&format!("model?stage={stage}")).resource()], part, &folder)?;
        fs::write(folder.join(Manifest::FILE), manifest.to_json())?;
    }
    Ok(())
}

fn check(file: PathBuf, model: Option<PathBuf>, pool_args: &PoolArgs) -> Result<Outcome> {
    let pool = pool_args.load()?;
    let bytes = fs::read(&file).with_context(|| format!("cannot read {}", file.display()))?;
    let evidence = Evidence::open_in(&bytes, &pool);
    if pool.former_evidence.iter().any(|key| Evidence::open(&bytes, *key).is_ok()) {
        println!(
            "The verifiers' key that signed this was since replaced as stolen. Take the name in it for \
             true only if the file came from the pool itself."
        );
    }
    let accused = evidence.as_ref().map(Evidence::accused).unwrap_or_default();
    let load = |id| {
        let then = pool.while_serving(id);
        let model = pool_args.model(&then, model.as_ref())?;
        let positions = accused.iter().map(|(name, _)| name.stage.position());
        for position in positions.filter(|position| *position < model.stages()) {
            then.reference.check(&model, position).context("cannot compute the accused's stage")?;
        }
        anyhow::Ok(model)
    };
    let mut ids = evidence.as_ref().map(Evidence::models).unwrap_or_default().into_iter();
    let model = load(ids.next().unwrap_or(pool.model))?
        .with_former(ids.map(load).collect::<Result<Vec<_>>>()?);
    let checked = evidence.and_then(|evidence| {
        evidence.check(&model, hearthmesh_audit::recheck).map(|()| evidence.summary())
    });
    match checked {
        Ok(summary) => {
            explain(&summary, &accused[1..]);
            Ok(Outcome::Fine)
        }
        Err(BadEvidence::NoBlame) => {
            println!(
                "The pool signed this verdict. It blames nobody, so there is nothing to recompute."
            );
            Ok(Outcome::Fine)
        }
        Err(why) => {
            println!("Refused: {why}.");
            Ok(Outcome::Failed)
        }
    }
}

fn explain(summary: &Summary, other_stages: &[(Name, PublicKey)]) {
    let Summary { volunteer, key, class, steps, .. } = summary;
    let deed = match summary.grounds {
        Some(Grounds::Exact) => "rows in `exact` that are not the reference's",
        _ => "rows that are beyond the noise bound",
    };
    println!("The verdict holds: {volunteer} ({class}) signed {} {deed}.", steps.len());
    println!("That is proved of the key {key}. The name is the verifiers' word.");
    for (name, key) in other_stages {
        println!("The key {key} signed some of them as {name}, by their word on the same machine.");
    }
    println!();
    println!("proof    input   drift/bound  e-value so far");
    for (step, number) in steps.iter().zip(1..) {
        let input = if step.is_canary { "canary" } else { "user" };
        let drift = match step.drift {
            f32::MAX => "not finite".to_owned(),
            drift if drift >= 1e4 => format!("{drift:.2e}"),
            drift => format!("{drift:.2}"),
        };
        println!("{number:>7}  {input:<6}  {drift:>11}  10^{:.1}", step.log10_e_value);
    }
    println!(
        "\nA verdict takes 10^{:.1}. The chance that any honest volunteer of this pool is ever \
         flagged is at most {:e}.",
        summary.log10_threshold, summary.false_blame_budget
    );
}
