//! `hearthmesh demo`: a small pool with traffic and a cheater, to watch.

use std::{pin::pin, sync::Arc};

use anyhow::{Result, ensure};
use hearthmesh_lab::{
    cluster::{Cluster, Site},
    drill,
    progress::say,
    scenario::{self, Attack, ModelSource, Scenario},
};

use super::{Outcome, stop_signal};
use crate::reports::conclude;

const SCENARIO: &str = include_str!("../../../../scenarios/demo-llm.toml");
const STAND_IN_SCENARIO: &str = include_str!("../../../../scenarios/demo.toml");
/// The record of what clients saw is kept in memory, so even a forgotten demo has to end.
const LONGEST_S: f64 = 86_400.0;

#[derive(clap::Args)]
pub struct Args {
    /// End after this much traffic [default: on Ctrl-C, or after a day]
    #[arg(long, value_name = "SECONDS")]
    duration_s: Option<f64>,
    /// Serve the stand-in block, and download no model
    #[arg(long)]
    stand_in: bool,
}

#[tokio::main(worker_threads = 2)]
pub async fn run(args: Args) -> Result<Outcome> {
    let duration_s = args.duration_s.unwrap_or(LONGEST_S);
    ensure!(
        duration_s > 0.0 && duration_s <= LONGEST_S,
        "--duration-s must be above 0, and at most {LONGEST_S}"
    );
    let scenario = Arc::new(Scenario { duration_s, ..choose(args.stand_in)? });
    let mut stop = pin!(stop_signal());
    let dir = tempfile::Builder::new().prefix("hearthmesh-demo-").tempdir()?;
    let cluster = tokio::select! {
        cluster = Cluster::start(Site::prepare(scenario, dir.path(), false)?) => cluster?,
        stopped = &mut stop => return stopped.map(|()| Outcome::Fine),
    };
    introduce(&cluster);

    let interrupted = async {
        stop.await?;
        cluster.load.stop();
        stop_signal().await
    };
    tokio::select! {
        ended = drill::run(&cluster) => conclude(&ended?.0, None),
        again = interrupted => again.map(|()| Outcome::Fine),
    }
}

/// The language model's scenario, if that model can be had.
fn choose(stand_in: bool) -> Result<Scenario> {
    let mut scenario = Scenario::parse(SCENARIO)?;
    if let (Some(ModelSource::Published(name)), false) = (&scenario.pool.model, stand_in) {
        match scenario::fetch(name) {
            Ok(path) => {
                scenario.pool.model = Some(ModelSource::File(path));
                return Ok(scenario);
            }
            Err(why) => eprintln!(
                "SmolLM2 cannot be fetched ({why:#}), so this demo serves the stand-in block."
            ),
        }
    }
    Ok(Scenario::parse(STAND_IN_SCENARIO)?)
}

fn introduce(cluster: &Cluster) {
    let (scenario, pool) = (&cluster.site.scenario, &cluster.site.scenario.pool);
    say(format!("Dashboard: {}/", cluster.site.pool.gateways[0].url));
    let (url, token) = (&cluster.site.pool.gateways[0].url, cluster.client.unlimited_token());
    say(format!("A user's token, for docs/using.md: {token}"));
    say(format!("An operator's token: {}\n", cluster.client.operator_token()));
    if pool.model.is_some() {
        let body = r#"{"model": "hearthmesh", "max_tokens": 60, "messages": [{"role": "user", "content": "Why is the sky blue?"}]}"#;
        say(format!(
            "Ask it something, with any OpenAI client at {url}/v1, or so:\n\n  \
             curl {url}/v1/chat/completions -H 'Content-Type: application/json' \\\n    \
             -H 'Authorization: Bearer {token}' \\\n    -d '{body}'\n"
        ));
    }
    say(format!(
        "{} volunteers serve {} in {} stages, watched by {} gateways, {} auditors and {} verifiers.",
        pool.volunteers(),
        if pool.model.is_some() { "SmolLM2" } else { "the stand-in block" },
        pool.stages,
        pool.gateways,
        pool.auditors,
        pool.verifiers,
    ));
    for cheater in &scenario.cheaters {
        let how = match cheater.attack {
            Attack::Cheaper => format!("cutting its weights to {} bits", cheater.bits),
            _ => format!("{} times the noise bound", cheater.strength),
        };
        let (name, percent) = (cheater.volunteer, cheater.share * 100.0);
        say(format!(
            "{name} alters {percent}% of its requests, by {how}. None of the others has been told."
        ));
    }
    say("Verdicts appear below. Ctrl-C stops the pool and checks what its users saw.\n");
}
