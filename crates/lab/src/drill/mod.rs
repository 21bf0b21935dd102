//! A drill: a scenario's traffic and faults on real processes, recorded and then judged.

mod cost;
mod counters;
mod room;
mod session;
mod summary;

use std::time::Duration;

use anyhow::{Context, Result};

pub use self::{session::Session, summary::summarise};
use crate::{
    checks,
    cluster::{Cluster, Site, injector::Injector},
    progress::{Progress, say},
    record::Record,
    redteam,
    report::{ByRole, Report},
    scenario::Scenario,
    scripted::hop_log,
};

/// Between two reads from one node. Reads cost trusted CPU, so they are denser only under faults.
const READ_PAUSE: Duration = Duration::from_millis(250);
/// The pause under faults.
pub const READ_PAUSE_UNDER_FAULTS: Duration = Duration::from_millis(100);

/// Runs the scenario on its started pool, or as much as comes before `stop`, and then stops the pool.
pub async fn run(cluster: &Cluster, stop: impl Future) -> Result<(Report, Record)> {
    let (site, scenario) = (&cluster.site, &cluster.site.scenario);
    let start_s = cluster.began.elapsed().as_secs_f64();
    let supply = cluster.load.supply((0, 1)).await;
    let (cpu_before_s, _) = cluster.usage();
    let clock = cluster.open()?;
    let session = Session::new(cluster.client.clone(), clock);
    let injector = Injector::new(cluster, &session.readers, clock);

    let (mut duration_s, mut usage) = (scenario.duration_s, Default::default());
    let faults = async {
        tokio::select! {
            ended = injector.run() => return ended,
            _ = stop => cluster.load.stop(),
        }
        duration_s = duration_s.min(clock.now_s());
        Ok(())
    };
    // Apart from the faults, which hold this thread while they restart hundreds of nodes.
    let load = cluster.load.clone();
    let load = async { tokio::spawn(async move { load.run(supply, clock).await }).await? };
    let traffic = async {
        let mut record = Record::default();
        let (checker, ()) = tokio::select! {
            ended = async { tokio::try_join!(load, faults) } => ended?,
            () = cost::watch(cluster, clock, &mut record.cpu_s) => unreachable!("it never ends"),
            () = room::watch(cluster, clock, &mut record.room) => unreachable!("it never ends"),
        };
        injector.enter(&mut record);
        Ok((checker, record))
    };
    let faulty = !scenario.faults.is_empty() || scenario.chaos.is_some();
    let pause = if faulty { READ_PAUSE_UNDER_FAULTS } else { READ_PAUSE };
    let mut record = session.watch(site, pause, traffic, || usage = cluster.usage()).await?;
    session.complete(site, &mut record).await?;
    (record.crashes, record.replacers) = (cluster.crashes(), cluster.replacers());
    let own_mib = cluster.volunteers_own_mib();
    cluster.stop().await;
    tokio::task::block_in_place(|| cluster.load.check_streams(&mut record))?;

    read_cheaters_logs(site, &mut record)?;
    let mut report = checks::judge(&Scenario { duration_s, ..Scenario::clone(scenario) }, &record);
    session.counters.enter(&mut report);
    report.wire_bytes_per_row = cluster.wire_bytes_per_row();
    enter_usage(&mut report, &cpu_before_s, usage);
    let figures = [
        ("start_s", Some(&start_s)),
        ("volunteer_own_mib_median", own_mib.get(own_mib.len() / 2)),
        ("volunteer_own_mib_most", own_mib.last()),
    ];
    report.figures.extend(figures.into_iter().filter_map(|(name, it)| Some((name.into(), *it?))));
    if site.tapped {
        let _progress = Progress::new("Training the red team", 1);
        // A language pool then sends no canaries, and promise 5 leaves those requests out.
        let left_out =
            scenario.pool.model.as_ref().map(|_| checks::without_auditor(scenario, &record));
        let secrecy = redteam::assess(&site.tap_dir(), scenario, &left_out.unwrap_or_default())?;
        secrecy.enter(&mut report)?;
        secrecy.best_deciding().inspect(|_| say(secrecy.to_string()));
    }
    Ok((report, record))
}

/// Adds to `record` what each cheater says that it did.
pub fn read_cheaters_logs(site: &Site, record: &mut Record) -> Result<()> {
    site.scenario.cheaters.iter().try_for_each(|plan| {
        let path = site.hop_log_file(plan.volunteer);
        hop_log::read(&path, plan.volunteer, record)
            .with_context(|| format!("cannot read {}", path.display()))
    })
}

fn enter_usage(
    report: &mut Report,
    before_s: &ByRole,
    (mut cpu_s, peak_rss_mib): (ByRole, ByRole),
) {
    cpu_s.iter_mut().for_each(|(role, used_s)| *used_s -= before_s[role]);
    let trusted_s = cpu_s["gateway"] + cpu_s["auditor"] + cpu_s["verifier"];
    let audited = report.requests.answered - report.requests.unverified;
    let counts = [("audited_request", audited), ("answer", report.requests.answered)];
    for (unit, count) in counts.into_iter().filter(|(_, count)| *count > 0) {
        let each_ms = trusted_s * 1e3 / count as f64;
        report.figures.insert(format!("trusted_cpu_ms_per_{unit}"), each_ms);
    }
    (report.cpu_s, report.peak_rss_mib) = (Some(cpu_s), Some(peak_rss_mib));
}
