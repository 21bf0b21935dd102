//! `hearthmesh-lab demo`: a small pool with traffic and a cheater, to chat with and to break.

use std::{net::Ipv4Addr, path::PathBuf, pin::pin, sync::Arc, time::Duration};

use crate::{
    cluster::{Cluster, Site},
    demo::{self, Demo},
    progress::say,
    scenario::{ModelSource, Scenario},
};
use anyhow::{Context, Result, ensure};
use hearthmesh::find_model;
use tokio::{net::TcpListener, time::sleep};

use super::{Outcome, stop_signal};

const SCENARIO: &str = include_str!("../../../../scenarios/demo-llm.toml");
const MODEL: &str = "hf.co/HuggingFaceTB/SmolLM2-135M-Instruct";
const STAND_IN_SCENARIO: &str = include_str!("../../../../scenarios/demo.toml");

#[derive(clap::Args)]
pub struct Args {
    /// End after this long [default: on Ctrl-C]
    #[arg(long, value_name = "SECONDS")]
    duration_s: Option<f64>,
    /// Serve this model, named as for `hearthmesh init` [default: SmolLM2, which is downloaded once]
    #[arg(long, value_name = "MODEL")]
    model: Option<PathBuf>,
    /// Serve a block of random weights that stands in for a model, and download nothing
    // Saves a download of 270 MB. Off, since the stand-in cannot chat. Turn it on with no network.
    // No journal entry.
    #[arg(long, conflicts_with = "model")]
    stand_in: bool,
    /// The dashboard's port, on 127.0.0.1 [default: any that is free]
    #[arg(long)]
    port: Option<u16>,
}

#[tokio::main(worker_threads = 2)]
pub async fn run(args: Args) -> Result<Outcome> {
    ensure!(args.duration_s.is_none_or(|it| it > 0.0), "--duration-s must be above 0");
    let duration = args.duration_s.map_or(Ok(Duration::MAX), Duration::try_from_secs_f64)?;
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, args.port.unwrap_or(0))).await;
    let listener = listener.context("cannot listen on that port")?;
    let mut scenario = choose(&args)?;
    let is_smol = scenario.pool.model.is_some() && args.model.is_none();
    let cheaters = std::mem::take(&mut scenario.cheaters);

    eprintln!("Starting a small pool on this machine...");
    let mut stop = pin!(stop_signal());
    let dir = tempfile::Builder::new().prefix("hearthmesh-demo-").tempdir()?;
    let cluster = tokio::select! {
        cluster = Cluster::start(Site::prepare(Arc::new(scenario), dir.path(), false)?) => cluster?,
        stopped = &mut stop => return stopped.map(|()| Outcome::Fine),
    };
    let demo = Demo::new(cluster.clone(), cheaters)?;
    introduce(&cluster, &format!("http://{}", listener.local_addr()?), &args);

    tokio::select! {
        failed = demo.run() => failed?,
        failed = demo::serve(demo.clone(), listener, is_smol) => failed?,
        stopped = stop => stopped?,
        () = sleep(duration) => {}
    }
    let (summary, is_fine) = demo.summary();
    cluster.stop().await;
    say(summary);
    Ok(Outcome::of(is_fine))
}

/// The language model's scenario, if that model can be had.
fn choose(args: &Args) -> Result<Scenario> {
    let path = match &args.model {
        _ if args.stand_in => None,
        Some(named) => Some(find_model(named)?),
        None => find_model(MODEL.as_ref())
            .inspect_err(|why| eprintln!("{why:#}\nSo this demo serves the stand-in block."))
            .ok(),
    };
    let Some(path) = path else { return Ok(Scenario::parse(STAND_IN_SCENARIO)?) };
    ensure!(path.exists(), "there is no file {}", path.display());
    let mut scenario = Scenario::parse(SCENARIO)?;
    scenario.pool.model = Some(ModelSource::File(path));
    Ok(scenario)
}

fn introduce(cluster: &Cluster, url: &str, args: &Args) {
    let (pool, token) = (&cluster.site.scenario.pool, cluster.client.unlimited_token());
    let model = match (&pool.model, &args.model) {
        (None, _) => "a block of random weights that stands in for a model".into(),
        (_, None) => "SmolLM2, a very small language model".into(),
        (_, Some(path)) => path.display().to_string(),
    };
    say(format!("Dashboard: {url}/"));
    if pool.model.is_some() {
        say("Open it to chat, to make a volunteer cheat, and to kill one in mid-answer.");
    }
    say(format!("\n{} volunteers, all on this machine, serve {model}.", pool.volunteers()));
    say("To use them from a program (see docs/using.md):\n");
    say(match pool.model {
        Some(_) => format!("  export OPENAI_BASE_URL={url}/v1\n  export OPENAI_API_KEY={token}\n"),
        None => format!("  export GATEWAY={url}\n  export TOKEN={token}\n"),
    });
    say("Pretend users keep the pool busy, and one volunteer is about to cheat.");
    say("The pool is not told which. Ctrl-C ends the demo.\n");
}
