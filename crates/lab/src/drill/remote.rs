//! A drill on a pool that is spread over several machines. Whoever runs those starts the nodes and
//! causes the faults, and says afterwards what they did.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use hearthmesh_model::Model;
use serde::Deserialize;

use super::{READ_PAUSE_UNDER_FAULTS, session::Session};
use crate::{
    checks,
    client::{
        Client,
        load::{Load, Part},
    },
    clock::Clock,
    cluster::Site,
    progress::say,
    puppet::diary,
    record::{Injury, Node, Record},
    report::Report,
    scenario::{Fault, Harm},
};

/// All generators but the first read only to learn whose receipts to look up.
const SELDOM: Duration = Duration::from_secs(1);

/// A fault that somebody else caused. A power cut is a `kill`, and a partition a `cut-off` of the
/// side without the clients' gateways.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OutsideFault {
    #[serde(rename = "do")]
    harm: Harm,
    nodes: Vec<Node>,
    from_unix_s: f64,
    until_unix_s: Option<f64>,
}

/// Sends a `part` of the scenario's traffic, at once or from `zero_unix_s`, and reads verdicts
/// throughout.
pub async fn load(site: &Site, part: Part, zero_unix_s: Option<f64>) -> Result<(Report, Record)> {
    let (scenario, client) = (&site.scenario, Client::new(site.pool.clone(), &site.secret));
    let model = Model::open(site.dir.model_file())?;
    let load = Load::new(scenario.clone(), client.clone(), model, &site.tap_dir())?;
    say("Waiting for requests to come back audited");
    load.warm_up().await?;
    let supply = load.supply(part).await;
    let clock = zero_unix_s.map_or(Some(Clock::start()), Clock::starting_at);
    let clock = clock.context("the pool was not ready by the time given; give a later one")?;
    say(format!("The traffic starts at {:.3} s since 1970", clock.zero_unix_s()));
    clock.reach(0.0).await;

    let (mut record, mut drained_s) = (Record::default(), 0.0);
    let session = Session::new(client, clock);
    let traffic = async {
        let unchecked = load.run(supply, clock).await;
        record.audits_left = session.drain(Some(0.0)).await;
        drained_s = clock.now_s() - scenario.duration_s;
        session.let_verdicts_spread().await;
        unchecked
    };
    let pause = if part.is_first() { READ_PAUSE_UNDER_FAULTS } else { SELDOM };
    let unchecked = session.watch(pause, traffic).await?;
    session.complete(&mut record, unchecked, scenario, &site.dir).await?;
    tokio::task::block_in_place(|| load.check_streams(&mut record.exchanges))?;
    let mut report = checks::judge_blind(scenario, &record);
    session.counters.enter(&mut report);
    report.figures.insert("drained_after_s".into(), drained_s);
    Ok((report, record))
}

/// Adds the requests of another `part` to the `first` one's record. Its reads are left out: two
/// machines' clocks do not agree well enough to say which of two reads came first.
pub fn add_part(first: &mut Record, part: Record) -> Result<()> {
    ensure!(first.zero_unix_s == part.zero_unix_s, "the parts did not start together");
    first.exchanges.extend(part.exchanges);
    first.exchanges.sort_by(|a, b| a.due_s.total_cmp(&b.due_s));
    first.refused_receipts.extend(part.refused_receipts);
    first.audits_left = first.audits_left.max(part.audits_left);
    Ok(())
}

/// Holds `record` to every promise, once the cheaters' diaries have been brought to the site.
pub fn judge(site: &Site, mut record: Record, faults: Vec<OutsideFault>) -> Result<Report> {
    for name in site.scenario.cheaters.iter().map(|cheater| cheater.volunteer) {
        let path = site.diary_file(name);
        let missing = || format!("copy {} from the machine that ran {name}", path.display());
        diary::read(&path, name, &mut record).with_context(missing)?;
    }
    for OutsideFault { harm, nodes, from_unix_s, until_unix_s } in faults {
        let first = nodes.first().context("a fault hit no node")?;
        let fault = Fault {
            at_s: from_unix_s - record.zero_unix_s,
            for_s: until_unix_s.map(|until_unix_s| until_unix_s - from_unix_s),
            harm,
            target: first.to_string().parse().map_err(anyhow::Error::msg)?,
            age_s: 0.0,
            one_way: None,
        };
        let hit_leader = nodes.iter().any(|node| matches!(node, Node::Verifier(_)));
        record.injuries.push(Injury { fault, nodes, hit_leader });
    }
    let mut report = checks::judge(&site.scenario, &record);
    // Nothing here watched the other machines' processes.
    report.also_promised.insert("no_crashes".into(), None);
    Ok(report)
}
