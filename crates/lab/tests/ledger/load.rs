//! The verifiers' load for a large pool, replayed on real replicas. A benchmark:
//!
//! `cargo test --release -p hearthmesh-lab --test ledger -- --ignored --nocapture`
//!
//! `LOAD="volunteers,requests_per_s,gateways,seconds"` runs one row of your own.

use std::{
    fs,
    sync::Arc,
    time::{Duration, Instant},
};

use hearthmesh_protocol::{
    Marks, Progress, Report, Roster, RosterUpdate, Settled, Stamp, VolunteerId, encode,
    message::ToVerifier,
};
use tokio::{runtime::Runtime, task::JoinSet, time::interval};

use crate::{
    feeder::{Feeder, clean_audit},
    verifiers::Verifiers,
};

const ROWS: [[u32; 4]; 6] = [
    [4_000, 0, 2, 20],
    [4_000, 1_200, 2, 30],
    [40_000, 12_000, 8, 120],
    [40_000, 48_000, 8, 30],
    [40_000, 192_000, 8, 30],
    [400_000, 120_000, 8, 60],
];

/// These four are as the gateways have them.
const INJECTED_SHARE: f64 = 0.02;
const FULL_BATCH_REPORTS: u32 = 1024;
const LAGGARDS: usize = 256;
const PROGRESS_PACE: Duration = Duration::from_millis(250);

/// When 1% of the pool cheats at 5% of its traffic, all are flagged within about this many requests
/// through each.
const REQUESTS_TO_A_VERDICT: u32 = 400;

#[test]
#[ignore = "a benchmark"]
fn replay() {
    let own = std::env::var("LOAD").ok().map(|row| {
        let numbers: Vec<u32> = row.split(',').map(|number| number.parse().unwrap()).collect();
        vec![numbers.try_into().expect("four numbers")]
    });
    for row in own.unwrap_or(ROWS.into()) {
        measure(row);
    }
}

fn measure([volunteers, rate, gateways, seconds]: [u32; 4]) {
    let (mut pool, runtime) = (Verifiers::start(5, gateways as usize), Runtime::new().unwrap());
    let feeder = |gateway| Arc::new(runtime.block_on(Feeder::new(&pool.site, gateway)));
    let feeders: Vec<_> = (0..gateways as usize).map(feeder).collect();
    runtime.block_on(feeders[0].enrol(volunteers));
    (0..5).for_each(|seat| drop(pool.verdicts(seat)));

    let (leader, first_term) = pool.leader();
    feeders.iter().for_each(|feeder| feeder.turn_to(leader));
    let cpu_s = |pool: &Verifiers| pool.processes.iter().map(|p| p.usage().cpu_s).collect();
    let (before, began): (Vec<_>, _) = (cpu_s(&pool), Instant::now());
    let audits_per_s =
        f64::from(rate) * (hearthmesh_judge::coverage(&Default::default(), 0) + INJECTED_SHARE);
    let (mut commits, followers) = runtime.block_on(async {
        let (mut batches, mut reports) = (JoinSet::new(), JoinSet::new());
        for (gateway, feeder) in (0..).zip(&feeders) {
            let share = audits_per_s as u32 / gateways;
            batches.spawn(send_audits(feeder.clone(), volunteers, share, seconds));
            reports.spawn(report_progress(feeder.clone(), gateway, volunteers, seconds));
        }
        let verdicts = (seconds * rate * 8 / 100 / REQUESTS_TO_A_VERDICT).min(volunteers / 100);
        let mut pace = interval(Duration::from_secs(seconds.into()) / verdicts.max(1));
        for cheater in 0..verdicts {
            pace.tick().await;
            feeders[cheater as usize % feeders.len()].convict(cheater * 99).await;
        }
        (batches.join_all().await.concat(), reports.join_all().await)
    });
    let elapsed_s = began.elapsed().as_secs_f64();
    let cores: Vec<_> =
        cpu_s(&pool).iter().zip(before).map(|(a, b): (&f64, f64)| (a - b) / elapsed_s).collect();
    let (all_cores, elections) = (cores.iter().sum::<f64>(), pool.leader().1 - first_term);

    println!("{volunteers} volunteers, {rate} requests/s, {gateways} gateways, {elapsed_s:.0} s");
    let each_us = 1e6 * all_cores / f64::from(rate);
    println!(
        "  cores: {all_cores:.4} in all ({each_us:.1} us a request), leader {:.4}",
        cores[leader]
    );
    println!("  batch saved after {}", spread(&mut commits));
    let mut leases: Vec<_> = followers.iter().flat_map(|it| it.waits.iter().copied()).collect();
    println!("  lease renewed after {}; {elections} elections", spread(&mut leases));
    let Follower { whole: (whole_bytes, whole_took), change_bytes, mark_bytes, .. } = followers[0];
    let [changes, marks] = [change_bytes, mark_bytes].map(|bytes| bytes as f64 / elapsed_s / 1e3);
    println!(
        "  to each gateway: the roster, {} kB in {whole_took:.0?}; then {changes:.1} kB/s of its changes \
         and {marks:.1} kB/s of marks",
        whole_bytes / 1000
    );
    let log = fs::read_to_string(&pool.processes[leader].recipe.log).unwrap();
    let snapshots: Vec<_> = log.lines().filter_map(|it| it.split_once("took a snapshot")).collect();
    println!(
        "  {} snapshots; the last:{}",
        snapshots.len(),
        snapshots.last().map_or("", |it| it.1)
    );
    let memory_mib = pool.processes.iter().map(|p| p.usage().peak_rss_mib).fold(0.0, f64::max);
    let disk_mib = fs::metadata(pool.database(leader)).unwrap().len() >> 20;
    let verdicts = pool.verdicts(leader).len();
    println!("  {memory_mib:.0} MiB of memory, {disk_mib} MiB of disk, {verdicts} verdicts");

    let (leader, began) = (pool.leader().0, Instant::now());
    pool.wipe(leader);
    runtime.block_on(feeders[0].save(Vec::new()));
    let (failover, began) = (began.elapsed(), Instant::now());
    pool.run(leader);
    assert_eq!(pool.verdicts(leader).len(), verdicts);
    println!("  leader wiped: next batch after {failover:.2?}, back after {:.2?}", began.elapsed());
}

/// Returns how long after it was due each batch was saved.
async fn send_audits(
    feeder: Arc<Feeder>,
    volunteers: u32,
    per_s: u32,
    seconds: u32,
) -> Vec<Duration> {
    let batches_per_s = per_s.div_ceil(FULL_BATCH_REPORTS);
    let period = Duration::from_secs(1) / batches_per_s.max(1);
    tokio::time::sleep(period.mul_f64(rand::random())).await;
    let (mut pace, mut waits) = (interval(period), Vec::new());
    for _ in 0..seconds * batches_per_s {
        let audit = |_| Report::Audit(clean_audit(rand::random_range(0..volunteers / 8)));
        let reports = (0..per_s / batches_per_s).map(audit).collect();
        let due = pace.tick().await;
        feeder.save(reports).await;
        waits.push(due.elapsed());
    }
    waits
}

/// What it took for one gateway to keep its lease and follow the roster.
#[derive(Default)]
struct Follower {
    /// The first answer's size and time. It holds the whole roster.
    whole: (usize, Duration),
    waits: Vec<Duration>,
    change_bytes: usize,
    mark_bytes: usize,
}

async fn report_progress(
    feeder: Arc<Feeder>,
    gateway: u16,
    volunteers: u32,
    seconds: u32,
) -> Follower {
    let (mut roster, mut follower, mut latest) = <(Roster, Follower, Stamp)>::default();
    let end = Instant::now() + Duration::from_secs(seconds.into());
    while Instant::now() < end {
        let laggard = |_| (VolunteerId(rand::random_range(0..volunteers)), Stamp::default());
        let marks = Marks { rest: latest, laggards: (0..LAGGARDS).map(laggard).collect() };
        let (roster_version, began) = (roster.version, Instant::now());
        let progress = Progress {
            incarnation: 0,
            number: 0,
            has_auditor: true,
            gateway,
            roster_version,
            marks,
            pace_ms: 250,
            wants_lease: true,
            waiting: Default::default(),
            ..Progress::default()
        };
        let (settled, _): (Settled, u16) = feeder.call(&ToVerifier::Progress(progress)).await;
        let (took, bytes) = (began.elapsed(), encode(&settled.roster).len());
        if roster_version == 0 {
            follower.whole = (bytes, took);
        } else {
            follower.waits.push(took);
            follower.change_bytes += bytes;
        }
        follower.mark_bytes += encode(&settled.marks).len();
        latest = settled.stamp;
        match settled.roster {
            RosterUpdate::Changes(changes) => changes.into_iter().for_each(|c| roster.apply(c)),
            RosterUpdate::Whole(whole) => roster = *whole,
        }
        tokio::time::sleep(PROGRESS_PACE).await;
    }
    follower
}

fn spread(waits: &mut [Duration]) -> String {
    waits.sort();
    let [median, p99, worst] = [0.5, 0.99, 1.0].map(|share| {
        let place = (waits.len().saturating_sub(1) as f64 * share) as usize;
        waits.get(place).copied().unwrap_or_default()
    });
    format!("{median:.1?} (median), {p99:.1?} (p99), {worst:.1?} (worst)")
}
