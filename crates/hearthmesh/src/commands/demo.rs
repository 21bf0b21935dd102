//! `hearthmesh demo`: a small pool with traffic and a cheater, to watch.

use std::{pin::pin, sync::Arc};

use anyhow::{Result, ensure};
use hearthmesh_lab::{
    cluster::{Cluster, Site},
    drill,
    progress::say,
    scenario::Scenario,
};

use super::{Outcome, stop_signal};
use crate::reports::conclude;

const SCENARIO: &str = include_str!("../../../../scenarios/demo.toml");
/// The record of what clients saw is kept in memory, so even a forgotten demo has to end.
const LONGEST_S: f64 = 86_400.0;

#[derive(clap::Args)]
pub struct Args {
    /// End after this much traffic [default: on Ctrl-C, or after a day]
    #[arg(long, value_name = "SECONDS")]
    duration_s: Option<f64>,
}

#[tokio::main(worker_threads = 2)]
pub async fn run(args: Args) -> Result<Outcome> {
    let duration_s = args.duration_s.unwrap_or(LONGEST_S);
    ensure!(
        duration_s > 0.0 && duration_s <= LONGEST_S,
        "--duration-s must be above 0, and at most {LONGEST_S}"
    );
    let scenario = Arc::new(Scenario { duration_s, ..Scenario::parse(SCENARIO)? });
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

fn introduce(cluster: &Cluster) {
    let (scenario, pool) = (&cluster.site.scenario, &cluster.site.scenario.pool);
    say(format!("Dashboard: {}/", cluster.site.pool.gateways[0].url));
    say(format!("A user's token, for docs/using.md: {}", cluster.client.unlimited_token()));
    say(format!("An operator's token: {}\n", cluster.client.operator_token()));
    say(format!(
        "{} volunteers in {} stages serve {} requests a second, watched by {} gateways, {} \
         auditors and {} verifiers.",
        pool.volunteers(),
        pool.stages,
        scenario.traffic.rate,
        pool.gateways,
        pool.auditors,
        pool.verifiers,
    ));
    for cheater in &scenario.cheaters {
        say(format!(
            "{} alters {}% of its requests, by {} times the noise bound. None of the others has \
             been told.",
            cheater.volunteer,
            cheater.share * 100.0,
            cheater.strength,
        ));
    }
    say("Verdicts appear below. Ctrl-C stops the pool and checks what its users saw.\n");
}
