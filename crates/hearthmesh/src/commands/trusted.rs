//! `hearthmesh gateway`, `auditor` and `verifier`: the trusted roles.

use std::{
    fs,
    path::PathBuf,
    thread::{self, available_parallelism},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use hearthmesh_engine::Guard;
use hearthmesh_host::{Trusted, disk, draft_model, operator::Role};
use hearthmesh_protocol::{Stage, StageSet};
use hearthmesh_text::Template;

use super::{Outcome, device::DeviceArgs, run_node};
use crate::{edition_watch::EditionWatch, settings::TrustedArgs};

const LOOK_FOR_LEDGER_EVERY: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
pub struct GatewayArgs {
    #[command(flatten)]
    pub node: TrustedArgs,
    /// How long users can look up their receipts
    #[arg(long, env = "HEARTHMESH_RETENTION_S", default_value_t = 3600)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..))]
    retention_s: u64,
    /// The disk for lists of answers and stored responses, in GiB. Each has half
    #[arg(long, env = "HEARTHMESH_HISTORY_GIB", default_value_t = 16.0)]
    history_gib: f64,
    /// The share of requests whose place a canary takes. With 0, sessions keep no floor
    #[arg(long, env = "HEARTHMESH_CANARY_SHARE", default_value_t = hearthmesh_gateway::CANARY_SHARE)]
    canary_share: f64,
    /// Sentences for a language model's canaries, as docs/operating.md describes [default: built in]
    // Keeps the first stage from knowing canaries by the built-in words, which are public; the gain
    // was not measured. Off, since the operator has to write it. Give one if the first stage may
    // read prompts. See journal/canary-sessions.md.
    #[arg(long, env = "HEARTHMESH_CANARY_CORPUS", value_name = "FILE")]
    canary_corpus: Option<PathBuf>,
    /// A system prompt whose cache all users share. It is no secret from them. May be repeated
    // Spares each user the wait for those tokens, and volunteers their upload. Off, since only the
    // operator knows what its users have in common. See journal/declared-prefixes.md.
    #[arg(long, env = "HEARTHMESH_SHARED_PREFIX", value_name = "FILE")]
    shared_prefix: Vec<PathBuf>,
    /// Send guesses of the next tokens along, where links take at least this of a round trip
    /// [default: 50 with a draft model, or else never]
    // Without a draft model they are looked up in the session's text. A round trip then brings 1.1 to
    // 1.2 tokens of prose in place of one, and 1.6 to 2.9 of code that is being edited. That is off,
    // since audits get 14 to 22% more rows. Turn it on for slow links, if answers copy much of their
    // prompts and auditors have room. See journal/guesses.md.
    #[arg(long, env = "HEARTHMESH_GUESS_ABOVE_MS", value_name = "MS")]
    guess_above_ms: Option<u64>,
    /// Leave the pool's draft model unused
    #[arg(long, env = "HEARTHMESH_NO_DRAFTS", value_parser = clap::builder::BoolishValueParser::new())]
    no_drafts: bool,
    /// Threads for requests [default: one for each core]
    #[arg(long)]
    threads: Option<usize>,
    #[command(flatten)]
    device: DeviceArgs,
}

pub fn gateway(args: GatewayArgs) -> Result<Outcome> {
    ensure!((0.0..=1.0).contains(&args.canary_share), "--canary-share must be from 0 to 1");
    let (node, port) = args.node.load(Role::Gateway)?;
    if !node.pool.has_left_integers(&node.model) {
        args.device.set_up_trusted(&node.model, node.pool.max_rows, Guard::OnGpus)?;
    }
    // It keeps none of them until it has a hit to confirm, and stops if it then cannot read that one.
    if let Some(language) = node.model.language() {
        let each = language.manifest().stages.iter().try_for_each(|it| language.file(it).map(drop));
        each.context("a gateway needs the file of each stage; copy the pool's again")?;
        language.load_ends().context("a gateway needs the model's head; copy the pool's again")?;
    }
    let draft = if args.no_drafts { None } else { draft_model::find(&node.model)? };
    if let Some(draft) = &draft {
        // A flipped bit only makes a draft wrong.
        args.device.set_up_trusted(draft, node.pool.max_rows, Guard::Never)?;
    }
    let read = |path: &PathBuf| {
        fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
    };
    Template::run_all_with(hearthmesh_gateway::language::run_template);
    let corpus = args.canary_corpus.as_ref().map(read).transpose()?;
    let mut shared_prefixes: Vec<_> = args.shared_prefix.iter().map(read).collect::<Result<_>>()?;
    if node.pool.has_left_integers(&node.model) && !std::mem::take(&mut shared_prefixes).is_empty()
    {
        tracing::warn!("the pool's new model is not in integers, so no prefix is shared");
    }
    let can_share = node.model.is_converted() && node.pool.verification;
    ensure!(
        can_share || shared_prefixes.is_empty(),
        "--shared-prefix needs a pool in integers that has auditors"
    );
    run_trusted(
        args.threads.unwrap_or_else(|| available_parallelism().map_or(1, usize::from)),
        EditionWatch { role: Role::Gateway, node: node.clone(), args: args.node },
        hearthmesh_gateway::run(
            (node, port),
            (Duration::from_secs(args.retention_s), (args.history_gib * f64::from(1 << 30)) as u64),
            (args.canary_share, corpus),
            (args.guess_above_ms.map(Duration::from_millis), draft),
            shared_prefixes,
        ),
    )
}

#[derive(clap::Args)]
pub struct AuditorArgs {
    #[command(flatten)]
    pub node: TrustedArgs,
    /// The stages to audit, whose files it needs. Each stage needs some auditor [default: all]
    // Lets an auditor hold only a part of the model; the gain was not measured. Off, since every
    // part then needs its own auditors, and the tensor at each cut is opened twice. Turn it on if
    // the model does not fit one machine. See journal/audits-in-parts.md.
    #[arg(long, env = "HEARTHMESH_STAGES", value_delimiter = ',', value_name = "STAGE,..")]
    stages: Vec<Stage>,
    #[command(flatten)]
    device: DeviceArgs,
}

/// One thread serves the links; the arithmetic takes as many more as it needs.
pub fn auditor(args: AuditorArgs) -> Result<Outcome> {
    let (node, port) = args.node.load(Role::Auditor)?;
    // It computes the answers that canaries displace, which nobody checks.
    if !node.pool.has_left_integers(&node.model) {
        args.device.set_up_trusted(&node.model, node.pool.max_rows, Guard::OnGpus)?;
    }
    let (model, all) = (&node.model, StageSet::first(node.model.stages()));
    let stages = if args.stages.is_empty() { all } else { args.stages.into_iter().collect() };
    ensure!(stages.without(all).is_empty(), "the model has {} stages", model.stages());
    let known = stages.iter().try_for_each(|it| node.pool.reference.check(model, it.position()));
    known.context("an auditor needs the file of each of its --stages, and its known answer")?;
    let watch = EditionWatch { role: Role::Auditor, node: node.clone(), args: args.node };
    run_trusted(1, watch, hearthmesh_auditor::run(node, port, stages))
}

/// Runs the `work` of the node that `watch` is for.
fn run_trusted(
    threads: usize,
    watch: EditionWatch,
    work: impl Future<Output = Result<()>>,
) -> Result<Outcome> {
    let (node, role) = (watch.node.clone(), watch.role);
    thread::Builder::new().name("mark".into()).spawn(move || mark_once_joined(&node, role))?;
    run_node(threads, Some(watch.node.stop.clone()), work, watch.until_outdated())
}

/// Marks the node's folder as its pool's, but not before it has the ledger's pool file. A start by mistake on
/// another pool's folder must leave that usable. Blocks.
fn mark_once_joined(node: &Trusted, role: Role) {
    // Only a ledger shows whose an unmarked folder is.
    if role != Role::Verifier && disk::is_older_than_pool_marks(&node.data_dir) {
        return;
    }
    while node.keyring.register().pool.is_none() {
        thread::sleep(LOOK_FOR_LEDGER_EVERY);
    }
    disk::mark_pool(&node.data_dir, node.pool.root);
}

/// One thread: the log is applied in order anyway, and handing tasks between threads costs CPU.
pub fn verifier(args: TrustedArgs) -> Result<Outcome> {
    let (node, port) = args.load(Role::Verifier)?;
    let watch = EditionWatch { role: Role::Verifier, node: node.clone(), args };
    run_trusted(1, watch, hearthmesh_verifier::run(node, port))
}
