//! `hearthmesh volunteer`: tests this machine, joins a pool, and serves until it is stopped.

use std::{
    fs,
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::Arc,
    time::Instant,
};

use anyhow::{Context, Result, ensure};
use hearthmesh_engine::{Backend, Checked, open_exact};
use hearthmesh_model::{Class, Model, Tensor};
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
    /// Compute the reference of each coarse step too, and sign that if an audit might doubt the step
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
    let model = args.pool.model(&pool, args.model.as_ref())?;
    ensure!(stage.position() < model.stages(), "the model has {} stages", model.stages());
    pool.reference.check(&model, stage.position()).context("this machine cannot serve the pool")?;
    if pool.exact {
        args.compute.class.get_or_insert(Class::Exact);
    }
    let Some((class, backends)) = ready(&args, &model, stage)? else { return Ok(Outcome::Failed) };
    let is_timed = class != Class::Exact && !args.skip_self_test;
    let exact_speed = is_timed.then(|| exact_speed(&backends, &model)).flatten().unwrap_or(1.0);

    let config = Config::new(load_key(&args.key)?, pool.clone(), invitation, class, backends);
    Builder::new_current_thread().enable_all().build()?.block_on(async {
        let config = Config {
            listen: listen(&args, &pool).await?,
            advertise: args.advertise.map(Address::Tcp),
            hops_dir: Some(home.hops_dir()),
            exact_speed,
            ..config
        };
        let volunteer = Volunteer::start(config).await.context("cannot listen")?;
        let outcome = serve(&volunteer, &home, &pool).await;
        volunteer.close().await;
        outcome
    })
}

type Backends = [Arc<dyn Backend>; 2];

/// The class to declare, with its backend and that of `exact`, unless the self-test finds none.
fn ready(args: &Args, model: &Model, stage: Stage) -> Result<Option<(Class, Backends)>> {
    let exact = |sessions| {
        open_exact(model, stage.position(), &args.compute.engine.options(), sessions)
            .context("cannot start the built-in engine")
    };
    if args.compute.is_exact(model) {
        return exact(0).map(|exact| Some((Class::Exact, [exact.clone(), exact])));
    }
    let coarse = engine::ready(&args.compute, model, stage, args.skip_self_test, args.check_hops)?;
    let Some((class, mut coarse)) = coarse else { return Ok(None) };
    let exact = exact(coarse.sessions_max())?;
    if let Some(language) = model.language().filter(|_| args.check_hops) {
        let stage = language.stage(stage.position())?.clone();
        coarse = Arc::new(Checked { coarse, exact: exact.clone(), stage, class });
    }
    Ok(Some((class, [coarse, exact])))
}

/// The least of several times, since other work only ever adds to one.
fn exact_speed(backends: &Backends, model: &Model) -> Option<f32> {
    let x = Tensor::pack(&model.known_input());
    let [coarse, exact] = backends.each_ref().map(|backend| {
        let time = |_| Some((Instant::now(), backend.run(&x).ok()?).0.elapsed());
        (0..3).filter_map(time).min()
    });
    Some(coarse?.div_duration_f32(exact?).min(1.0))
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
