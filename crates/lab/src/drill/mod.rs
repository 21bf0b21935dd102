//! A drill: a scenario's traffic and faults on real processes, recorded and then judged.

mod counters;
pub mod remote;
mod room;
mod session;
mod summary;

use std::time::Duration;

use anyhow::Result;
pub use summary::summarise;

use self::session::Session;
use crate::{
    checks,
    client::load::Part,
    cluster::{Cluster, injuries::Injurer},
    progress::{Progress, say},
    puppet::diary,
    record::Record,
    redteam,
    report::{ByRole, Report},
    scenario::Scenario,
};

/// Between two reads from one node. Reads cost trusted CPU, so they are denser only under faults.
const READ_PAUSE: Duration = Duration::from_millis(250);
const READ_PAUSE_UNDER_FAULTS: Duration = Duration::from_millis(100);

/// Runs the scenario on its started pool, and then stops that.
pub async fn run(cluster: &Cluster) -> Result<(Report, Record)> {
    let (site, scenario) = (&cluster.site, &cluster.site.scenario);
    let start_s = cluster.began.elapsed().as_secs_f64();
    let supply = cluster.load.supply(Part::WHOLE).await;
    let (cpu_before_s, _) = cluster.usage();
    let clock = cluster.open()?;
    let session = Session::new(cluster.client.clone(), clock);
    let injurer = Injurer::new(cluster, &session.readers, clock);

    let faulty = !scenario.faults.is_empty() || scenario.chaos.is_some();
    let pause = if faulty { READ_PAUSE_UNDER_FAULTS } else { READ_PAUSE };
    let mut record = Record::default();
    let (unchecked, (cpu_after_s, peak_rss_mib)) = session
        .watch(pause, async {
            let traffic =
                async { tokio::try_join!(cluster.load.run(supply, clock), injurer.run()) };
            let (unchecked, ()) = tokio::select! {
                ended = traffic => ended?,
                () = room::watch(cluster, clock, &mut record.room) => unreachable!("it never ends"),
            };
            injurer.confess(&mut record);
            record.reads = session.readers.reads();
            record.audits_left = session.drain(checks::recovered_s(scenario, &record)).await;
            let usage = cluster.usage();
            session.let_verdicts_spread().await;
            anyhow::Ok((unchecked, usage))
        })
        .await?;
    session.complete(&mut record, unchecked, scenario, &site.dir).await?;
    record.crashes = cluster.crashes();
    let own_mib = cluster.volunteers_own_mib();
    cluster.stop().await;
    tokio::task::block_in_place(|| cluster.load.check_streams(&mut record.exchanges))?;

    for name in scenario.cheaters.iter().map(|cheater| cheater.volunteer) {
        diary::read(&site.diary_file(name), name, &mut record)?;
    }
    // A demo may have been stopped early.
    let duration_s = scenario.duration_s.min(record.end_s);
    let mut report = checks::judge(&Scenario { duration_s, ..Scenario::clone(scenario) }, &record);
    session.counters.enter(&mut report);
    enter_usage(&mut report, cpu_after_s.less(cpu_before_s), peak_rss_mib);
    let figures = [
        ("start_s", Some(&start_s)),
        ("volunteer_own_mib_median", own_mib.get(own_mib.len() / 2)),
        ("volunteer_own_mib_most", own_mib.last()),
    ];
    report.figures.extend(figures.into_iter().filter_map(|(name, it)| Some((name.into(), *it?))));
    if site.tapped {
        let _progress = Progress::new("Training the red team", 1);
        let secrecy = redteam::assess(&site.tap_dir(), scenario)?;
        report.promises.canary_secrecy = secrecy.holds;
        if secrecy.holds == Some(false) {
            let auc = secrecy.best_deciding().filter(|_| !secrecy.is_replayed);
            let why =
                auc.map_or("canaries were replayed".into(), |it| format!("the AUC reaches {it}"));
            report.violations.push(format!("canary_secrecy: {why}"));
        }
        if secrecy.best_deciding().is_some() {
            say(secrecy.to_string());
        }
        let figures = [
            ("canary_auc_judged", secrecy.best_deciding().map(|it| it.auc)),
            ("canary_auc_with_popular_repeats", secrecy.best_of_all().map(|it| it.auc)),
            ("popular_repeats_share", Some(secrecy.popular_share)),
        ];
        let known = figures.into_iter().filter_map(|(name, it)| Some((name.into(), it?)));
        report.figures.extend(known);
        report.red_team = Some(serde_json::to_value(secrecy)?);
    }
    Ok((report, record))
}

fn enter_usage(report: &mut Report, cpu_s: ByRole, peak_rss_mib: ByRole) {
    let audited = report.requests.answered - report.requests.unverified;
    let counts = [("audited_request", audited), ("answer", report.requests.answered)];
    for (unit, count) in counts.into_iter().filter(|(_, count)| *count > 0) {
        let each_ms = cpu_s.trusted() * 1e3 / count as f64;
        report.figures.insert(format!("trusted_cpu_ms_per_{unit}"), each_ms);
    }
    (report.cpu_s, report.peak_rss_mib) = (Some(cpu_s), Some(peak_rss_mib));
}
