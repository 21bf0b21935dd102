//! `hearthmesh volunteer`: tests this machine, joins a pool, and serves until it is stopped.

use std::{
    fs,
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use hearthmesh_engine::{Backend, Coverage, Defended};
use hearthmesh_model::Class;
use hearthmesh_node::{
    operator::{read_secret, write_secret},
    volunteer::{Config, Home, Volunteer},
};
use hearthmesh_protocol::{Address, Identity, Invitation, Pool, Stage};
use hearthmesh_transport::{Listen, local_ip_towards};
use tokio::runtime::Builder;

use super::{Outcome, engine, self_test::ComputeArgs, stop_signal};
use crate::settings::{HomeArgs, PoolArgs};

#[derive(clap::Args)]
pub struct Args {
    /// The word that the operator sent
    #[arg(long, env = "HEARTHMESH_INVITATION", hide_env_values = true, value_name = "WORD")]
    invitation: Invitation,
    /// Fetch the pool file and the model from this gateway, instead of reading them from disk
    #[arg(long, env = "HEARTHMESH_JOIN", value_name = "URL")]
    join: Option<String>,
    #[command(flatten)]
    pool: PoolArgs,
    /// The model's folder or file [default: model or model.safetensors, beside the pool file]
    #[arg(long, env = "HEARTHMESH_MODEL", value_name = "FILE")]
    model: Option<PathBuf>,
    /// This node's key file; made if missing. The invitation is bound to it, so keep it
    #[arg(long, env = "HEARTHMESH_KEY_FILE", default_value = "volunteer.key", value_name = "FILE")]
    key: PathBuf,
    #[command(flatten)]
    home: HomeArgs,
    /// Join with --class, whatever a self-test would say
    #[arg(long, requires = "class")]
    skip_self_test: bool,
    /// Audit each hop of the stand-in before signing it, and replace any that is beyond the bound
    #[arg(long)]
    check_hops: bool,
    /// Take hops on this open TCP port [default: none, if the pool has a relay]
    #[arg(long, env = "HEARTHMESH_LISTEN", value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// How others reach that port, if a router forwards it
    #[arg(long, env = "HEARTHMESH_ADVERTISE", requires = "listen", value_name = "HOST:PORT")]
    advertise: Option<String>,
    #[command(flatten)]
    compute: ComputeArgs,
}

pub fn run(mut args: Args) -> Result<Outcome> {
    let (home, invitation) = (args.home.home(), args.invitation);
    if let Some(url) = &args.join {
        args.pool.pool = home.fetch(url, &invitation)?;
    }
    let pool = Arc::new(args.pool.load()?);
    let stage = invitation.check(pool.authority)?.stage;
    let Some((class, backend)) = ready(&args, &pool, stage)? else { return Ok(Outcome::Failed) };

    let config = Config::new(load_key(&args.key)?, pool.clone(), invitation, class, backend);
    Builder::new_current_thread().enable_all().build()?.block_on(async {
        let config = Config {
            listen: listen(&args, &pool).await?,
            advertise: args.advertise.map(Address::Tcp),
            hops_dir: Some(home.hops_dir()),
            ..config
        };
        let volunteer = Volunteer::start(config).await.context("cannot listen")?;
        let outcome = serve(&volunteer, &home, &pool).await;
        volunteer.close().await;
        outcome
    })
}

/// The model is dropped at the end, and with it the weights that the self-test's reference unpacked.
fn ready(args: &Args, pool: &Pool, stage: Stage) -> Result<Option<(Class, Arc<dyn Backend>)>> {
    let model = args.pool.model(pool, args.model.as_ref())?;
    if model.language().is_some() {
        return engine::ready(&args.compute, &model, stage, args.skip_self_test);
    }
    let backend = args.compute.backend(&model, stage)?;
    let passed = match args.skip_self_test {
        true => args.compute.class.map(|class| (class, Coverage::ASSUMED)),
        false => args.compute.test(&*backend, &model, stage)?,
    };
    let Some((class, mut coverage)) = passed else { return Ok(None) };
    coverage.checked |= args.check_hops;
    let block = model.block(stage.position());
    Ok(Some((class, Arc::new(Defended::new(backend, block, class, coverage)))))
}

fn load_key(path: &Path) -> Result<Identity> {
    if !path.exists() {
        path.parent().map(fs::create_dir_all).transpose()?;
        write_secret(path, &Identity::generate().seed())?;
        println!("Made the key {}. Keep it: the invitation is bound to it.", path.display());
    }
    read_secret(path).map(Identity::from_seed)
}

/// By default, only on the interface through which the pool is reached.
async fn listen(args: &Args, pool: &Pool) -> Result<Listen> {
    if let Some(listen) = args.listen {
        let reachable = !listen.ip().is_unspecified() || args.advertise.is_some();
        ensure!(reachable, "others cannot dial {listen}; add --advertise HOST:PORT");
        return Ok(Listen::Tcp(listen));
    }
    let towards = pool.relay.as_ref().map_or(&pool.gateways[0].address, |relay| &relay.address);
    let ip = local_ip_towards(towards).await.with_context(|| format!("no route to {towards}"))?;
    Ok(if pool.relay.is_some() {
        Listen::Quic((ip, 0).into())
    } else {
        Listen::Tcp((ip, 0).into())
    })
}

async fn serve(volunteer: &Volunteer, home: &Home, pool: &Pool) -> Result<Outcome> {
    let until_refused = async {
        if let Ok(welcome) = volunteer.joined().await {
            println!("Joined as {}. Ctrl-C leaves the pool.", welcome.name);
            if let Err(error) = home.note_joined(welcome.name, pool) {
                tracing::warn!("cannot note this volunteer's name: {error}");
            }
        }
        volunteer.refused().await
    };
    tokio::select! {
        stopped = stop_signal() => stopped?,
        refusal = until_refused => {
            eprintln!("The pool turned this volunteer away: {refusal}");
            return Ok(Outcome::Failed);
        }
    }
    println!("Leaving, once the work in hand is done and audited. Ctrl-C again stops at once.");
    let drained = tokio::select! {
        drained = volunteer.leave() => drained,
        _ = stop_signal() => false,
    };
    let how = if drained { "Left" } else { "Stopped with work unfinished, which is no blame," };
    println!("{how} after {} hops.", volunteer.hops_served());
    Ok(Outcome::Fine)
}
