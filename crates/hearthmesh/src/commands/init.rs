//! `hearthmesh init`: the files of a new pool.

mod needs;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use hearthmesh_audit::{Form, Formed};
use hearthmesh_host::{
    draft_model,
    http::{certified_name, is_in_the_clear},
    operator::{Addresses, Plan, PoolDir, Role},
};
use hearthmesh_model::{Model, STAGES_DEFAULT, STAGES_MAX, STAGES_MIN};
use hearthmesh_protocol::{CELLS_MAX, Peer, Pool};

pub(super) use self::needs::Needs;
use super::Outcome;

const STAND_IN_WIDTH: usize = 256;
const STAND_IN_ROWS_MAX: usize = 256;
/// A node serves HTTP this far above the port of its links.
const HTTP_PORT_OFFSET: usize = 1000;

#[derive(clap::Args)]
pub struct Args {
    /// The folder to write to
    dir: PathBuf,
    /// The gateways' hosts; links take port 7100 and HTTP 8100
    #[arg(long, value_delimiter = ',', value_name = "HOST,..")]
    #[arg(default_value = "127.0.0.1", requires = "auditors")]
    gateways: Vec<String>,
    /// The auditors' hosts; links take port 7200 and HTTP 8200
    #[arg(long, value_delimiter = ',', value_name = "HOST,..")]
    #[arg(default_value = "127.0.0.1", requires = "verifiers")]
    auditors: Vec<String>,
    /// The verifiers' hosts, best five; links take port 7300 and HTTP 8300
    #[arg(long, value_delimiter = ',', value_name = "HOST,..")]
    #[arg(default_value = "127.0.0.1", requires = "gateways")]
    verifiers: Vec<String>,
    /// Deal the gateways and auditors over so many cells, in turn. Each cell has its own volunteers
    // Links and the leader's work then grow with a cell and not with the pool. One by default, since each needs
    // whole pipelines and spares. Use more beyond 16 gateways or 4,000 volunteers. See journal/cells.md.
    #[arg(long, default_value_t = 1, value_name = "N")]
    cells: usize,
    #[command(flatten)]
    regions: RegionArgs,
    #[command(flatten)]
    scheme: SchemeArgs,
    /// hf.co/ORG/NAME, with :FILE for a GGUF file there. Or a GGUF file, a folder of safetensors, `tiny` for a
    /// built-in model with random weights, or a stand-in's file [default: a new stand-in]
    #[arg(long, value_name = "FILE")]
    model: Option<PathBuf>,
    /// What a language model's weights become: integers of 8 or 4 bits, which are fast on any device, or
    /// the file's own [default: w8]
    // `w4` nearly halves the memory, and is off since it loses some twenty times as much. `original` loses
    // nothing, and is off since its `exact` is several times slower and runs on no GPU. Use it if
    // volunteers' backends must load the published file. See journal/integers-by-default.md.
    #[arg(long, value_name = "w8|w4|original", requires = "model")]
    weights: Option<Form>,
    /// A far smaller model with the same tokenizer, named as for --model. Gateways draft with it over slow links
    // A stream over home lines then goes over twice as fast. Off, since only the operator can pick one, and
    // audits get more rows. Give one if volunteers are in their homes. See journal/drafts.md.
    #[arg(long, value_name = "FILE", requires = "model")]
    draft_model: Option<PathBuf>,
    /// Volunteers in a pipeline, from 2 to 16 [default: 8, or what a stand-in's file holds]
    #[arg(long)]
    stages: Option<usize>,
    /// The most rows (tokens) in one request [default: a language model's context length, or 256]
    #[arg(long)]
    max_rows: Option<usize>,
    /// Take only volunteers of the class `exact`, so that every answer is the reference's. A converted pool does so anyway
    // Leaves no noise bound, inside which an attack swayed 10 answers of 11. Off for the stand-in and
    // `--weights original`, where `exact` is several times slower and runs on no GPU. Turn it on there
    // if no answer may be swayed. See journal/safe-defaults.md.
    #[arg(long)]
    exact: bool,
    /// Let a converted pool take volunteers of coarse classes too, such as those with a --backend
    // Lets in kernels that are not ours. Off, since inside their noise bound an answer can be swayed
    // and an honest volunteer stopped, and `exact` in integers is fast on any device. Turn it on if
    // volunteers must bring their own backends. See journal/safe-defaults.md.
    #[arg(long, conflicts_with = "exact")]
    coarse: bool,
    /// Count a hit only once two auditors have signed it. With fewer up, answers are unverified
    // With it, a thief of a gateway's key and one auditor's can flag nobody. Off, since with one of
    // two auditors dead, 5,251 of 6,001 answers were unverified, against none. Turn it on if there
    // are auditors to spare. See journal/keys.md.
    #[arg(long)]
    two_auditors: bool,
    /// The pool's own relays, for volunteers that cannot reach each other. With two, either may be down
    // Lets volunteers behind a NAT join with no open port; how many that gains was not measured.
    // Off, since it needs a public host. Turn it on if volunteers are in their homes. See
    // journal/links.md.
    #[arg(long, value_name = "HOST:PORT,..")]
    relay: Option<String>,
    /// A web site to which you will copy the folder `model`. Volunteers fetch their stages there, and not from gateways
    // Spares the gateways' uplinks a stage for each volunteer. Off, since it needs a site. Turn it on if that
    // is more than they can send in an hour or so. See journal/handing-out-stages.md.
    #[arg(long, value_name = "URL", requires = "model", value_parser = web_address)]
    mirror: Option<String>,
    /// Gateways serve HTTPS, with certificates from the authority that has this ACME directory, whose terms you accept
    // Spares fetching and renewing them by hand. Off, since it calls a third party, and needs a public name and
    // port 443. Turn it on if gateways have both. See journal/handing-out-stages.md.
    #[arg(long, value_name = "URL", conflicts_with = "plain_http", value_parser = web_address)]
    acme: Option<String>,
}

/// How users reach new gateways.
#[derive(clap::Args)]
#[group(multiple = false)]
pub(super) struct SchemeArgs {
    /// The gateways will serve HTTPS. One that is not on loopback needs this or --plain-http
    // Keeps tokens and conversations from eavesdroppers; nothing was measured. Off, since it needs
    // a certificate. Turn it on whenever users come over a network. Its one known weakness is in
    // journal/bugs/bug-52-tls-hellos.md.
    #[arg(long)]
    pub https: bool,
    /// Let users' tokens and conversations cross the network in the clear
    // Spares the certificate. Off, since anybody on the way can read them. Turn it on only if the
    // network encrypts by itself, as a VPN does. See journal/safe-defaults.md.
    #[arg(long)]
    pub plain_http: bool,
}

impl SchemeArgs {
    /// Fails if one of the new `gateways` would take users' secrets in the clear, and nobody asked for that.
    pub(super) fn check(&self, gateways: &[Addresses]) -> Result<()> {
        match gateways.iter().find(|it| is_in_the_clear(&it.url)) {
            Some(Addresses { url, .. }) if !self.plain_http => bail!(
                "users' tokens and conversations would reach {url} in the clear; give --https, \
                 or --plain-http if that network is safe"
            ),
            _ => Ok(()),
        }
    }
}

/// Where new gateways are.
#[derive(clap::Args)]
pub struct RegionArgs {
    /// A name for each gateway's region, such as eu,us,eu. The pool finds out where volunteers are, and keeps each
    /// pipeline in one region
    // With five regions 30 ms apart a token comes twice as soon, and the loss of one moves hardly any stream of the
    // others. Off, since only the operator knows where its gateways are. Give it if they are over 10 ms apart.
    // See journal/regions.md.
    #[arg(long, value_delimiter = ',', value_name = "NAME,..")]
    regions: Vec<String>,
}

impl RegionArgs {
    /// One name for each of these `gateways`, or none at all.
    pub fn of(self, gateways: &[Addresses]) -> Result<Vec<String>> {
        let names = Vec::from_iter(self.regions.iter().map(|it| it.trim().to_owned()));
        ensure!(
            names.is_empty() || names.len() == gateways.len() && !names.contains(&String::new()),
            "--regions needs a name for each of the {} gateway(s), in their order; repeat it for two in one region",
            gateways.len()
        );
        Ok(names)
    }
}

pub fn run(args: Args) -> Result<Outcome> {
    let stages = args.stages.unwrap_or(STAGES_DEFAULT);
    ensure!(
        (STAGES_MIN..=STAGES_MAX).contains(&stages),
        "--stages must be from {STAGES_MIN} to {STAGES_MAX}"
    );
    // Splitting a large model takes minutes, so what can be refused without it is refused first.
    let dir = PoolDir(args.dir);
    dir.check_vacant()?;
    let gateways =
        place(Role::Gateway, &args.gateways, &[], args.scheme.https || args.acme.is_some())?;
    if args.acme.is_some() {
        gateways.iter().try_for_each(|it| certified_name(&it.url).map(drop))?;
    }
    args.scheme.check(&gateways)?;
    let auditors = place(Role::Auditor, &args.auditors, &[], false)?;
    let verifiers = place(Role::Verifier, &args.verifiers, &[], false)?;
    let regions = args.regions.of(&gateways)?;
    let cells_max = CELLS_MAX.min(gateways.len()).min(auditors.len());
    ensure!(
        (1..=cells_max).contains(&args.cells),
        "--cells must be from 1 to {cells_max}; each needs a gateway and an auditor"
    );
    let draft = args.draft_model.as_deref().map(open_draft).transpose()?;
    let model = match &args.model {
        Some(named) => {
            let path = crate::find_model(named)?;
            Needs::of(&path, stages, args.weights, args.max_rows).inspect(|it| println!("{it}"));
            open(&path, stages, args.weights, &dir)
                .with_context(|| format!("cannot use {}", named.display()))?
        }
        None => Model::generate_stages(rand::random(), STAND_IN_WIDTH, stages),
    };
    let held = model.stages();
    ensure!(args.stages.is_none() || stages == held, "that model has {held} stages, not {stages}");
    let max_rows = rows_limit(args.max_rows, &model)?;
    draft.as_ref().map(|it| draft_model::check(it, &model)).transpose()?;
    let (pool, _) = dir.found(&Plan {
        exact: args.exact || model.is_converted() && !args.coarse,
        model,
        max_rows,
        verification: true,
        plain_http: args.scheme.plain_http,
        two_auditors: args.two_auditors,
        relay: args.relay,
        mirror: args.mirror,
        acme: args.acme,
        cells: args.cells,
        regions,
        gateways,
        auditors,
        verifiers,
    })?;
    draft.iter().try_for_each(|it| save_draft(it, &dir.model_folder()))?;

    if pool.exact && args.coarse {
        println!("This model has no coarse class, so the pool takes only `exact`.");
    }
    println!("Public:            {}, {}", dir.pool_file().display(), dir.model_file().display());
    println!("Keep offline:      {}", dir.root_file().display());
    println!("Your own machine:  {}", dir.issuer_file().display());
    for role in Role::ALL {
        for (index, peer) in role.peers(&pool).iter().enumerate() {
            show_node(&dir, role, index, peer);
        }
    }
    if let Some(relay) = &pool.relay {
        for address in relay.addresses() {
            println!("relay:             {}  at {address}", dir.relay_key_file().display());
        }
    }
    ask_to_mirror(&pool, &dir.model_folder());
    println!("To change a port, edit the pool file, and `hearthmesh publish --offline`.");
    println!(
        "Next: `hearthmesh run {}` for this machine, or docs/operating.md for several.",
        dir.0.display()
    );
    Ok(Outcome::Fine)
}

/// It goes into the public pool file.
fn web_address(url: &str) -> Result<String> {
    let rest = url.strip_prefix("https://").or(url.strip_prefix("http://"));
    let host = rest.context("it must start with https:// or http://")?.split('/').next();
    ensure!(
        host.is_some_and(|it| !it.is_empty() && !it.contains('@'))
            && !url.contains(['?', '#', ' ']),
        "it needs a host, and may have no password, query or space"
    );
    Ok(url.into())
}

/// Says what the mirror of `pool` needs, if it has one.
pub(super) fn ask_to_mirror(pool: &Pool, folder: &Path) {
    if let Some((mirror, name)) = pool.mirror.as_ref().zip(folder.file_name()) {
        let (mirror, name) = (mirror.trim_end_matches('/'), name.display());
        println!("Copy {}, and none of the keys, to {mirror}/{name}", folder.display());
    }
}

/// Says where a node's key is, and where the node is to run.
pub(super) fn show_node(dir: &PoolDir, role: Role, index: usize, peer: &Peer) {
    let (key, Peer { address, url, cell, .. }) = (dir.key_file(role, index), peer);
    let cell = if cell.is_first() { String::new() } else { format!(", in cell {cell}") };
    println!("{role:<8} {index}:        {}  at {address}, {url}{cell}", key.display());
}

/// The model at `path`, in the `form` that is asked for or else the usual one.
pub(super) fn open(path: &Path, stages: usize, form: Option<Form>, dir: &PoolDir) -> Result<Model> {
    let (model, formed) = Form::open_with_scratch(form, path, stages, Some(&dir.0))?;
    model.check_weights()?;
    if !matches!(formed, Formed::Unchanged) {
        println!("{formed}");
    }
    Ok(model)
}

/// The draft model that is `named`.
pub(super) fn open_draft(named: &Path) -> Result<Model> {
    draft_model::open(&crate::find_model(named)?)
}

/// Saves `draft` within the `folder` of the model that it drafts for.
pub(super) fn save_draft(draft: &Model, folder: &Path) -> Result<()> {
    let folder = draft_model::folder(folder);
    draft.save(&folder)?;
    println!(
        "The draft model is in {}. A gateway that has it drafts from its next start.",
        folder.display()
    );
    Ok(())
}

/// The most rows in one request: what was `asked` for, or else all that `model` takes.
pub(super) fn rows_limit(asked: Option<usize>, model: &Model) -> Result<usize> {
    let context = model.language().map(|language| language.manifest().context_length);
    let max_rows = asked.or(context).unwrap_or(STAND_IN_ROWS_MAX);
    if let Some(context) = context {
        ensure!(max_rows <= context, "--max-rows must be at most the model's context, {context}");
    }
    Ok(max_rows)
}

/// A host that is named again, or that has one of the `earlier` nodes of this `role`, gets the next ports.
pub(super) fn place(
    role: Role,
    hosts: &[String],
    earlier: &[Peer],
    https: bool,
) -> Result<Vec<Addresses>> {
    let scheme = if https { "https" } else { "http" };
    let first_link_port = match role {
        Role::Gateway => 7100,
        Role::Auditor => 7200,
        Role::Verifier => 7300,
    };
    let nodes = hosts.iter().enumerate().map(|(index, host)| {
        let name = host.bytes().all(|b| b.is_ascii_alphanumeric() || b"-._".contains(&b));
        let ipv6 = host.starts_with('[') && host.ends_with(']');
        ensure!(
            !host.is_empty() && (name || ipv6),
            "`{host}` is not a host; give a name or an address, with no scheme and no port"
        );
        let taken = earlier.iter().filter(|it| it.address.starts_with(&format!("{host}:")));
        let port = first_link_port
            + taken.count()
            + hosts[..index].iter().filter(|other| *other == host).count();
        let url = format!("{scheme}://{host}:{}", port + HTTP_PORT_OFFSET);
        Ok(Addresses { address: format!("{host}:{port}"), url })
    });
    nodes.collect()
}
