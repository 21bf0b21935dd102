//! What the runbook tells an operator to do, and what it says needs no operator.

use std::{
    fs,
    io::{BufRead, BufReader},
    pin::pin,
    process::Stdio,
    time::Duration,
};

use futures::FutureExt;
use hearthmesh_judge::Evidence;
use hearthmesh_lab::{client::Client, cluster::Condition, scenario::Node};
use hearthmesh_protocol::{Identity, Marks, Progress, Report, Settled, message::ToVerifier};
use serde_json::Value;
use tokio::runtime::{Builder, Runtime};

use crate::{
    feeder::{Feeder, clean_audit},
    verifiers::{Verifiers, wait_for},
};

/// Verifiers with a stand-in gateway, driven from the test's own thread.
struct Ledger {
    pool: Verifiers,
    feeder: Feeder,
    runtime: Runtime,
    flagged: u32,
}

impl Ledger {
    /// Starts the verifiers, and saves a first verdict.
    fn start(verifiers: usize) -> Self {
        let (pool, runtime) = (Verifiers::start(verifiers, 1), Runtime::new().unwrap());
        let feeder = runtime.block_on(Feeder::new(&pool.site, 0));
        runtime.block_on(feeder.enrol(64));
        let mut ledger = Self { pool, feeder, runtime, flagged: 0 };
        ledger.add_verdict();
        (0..verifiers).for_each(|seat| assert_eq!(ledger.pool.verdicts(seat).len(), 1));
        ledger
    }

    fn add_verdict(&mut self) {
        self.runtime.block_on(self.feeder.convict(self.flagged));
        self.flagged += 1;
    }

    /// Saves enough that the log is compacted, and whoever lacks its start needs a snapshot.
    fn outgrow_the_log(&self) {
        for _ in 0..400 {
            let audits = (0..64).map(|_| Report::Audit(clean_audit(7))).collect();
            self.runtime.block_on(self.feeder.save(audits));
        }
    }

    /// Every verifier shows the same `count` verdicts, which begin with `earlier`, and their evidence.
    fn expect(&self, count: usize, earlier: &[Value]) -> Vec<Value> {
        let verdicts = self.pool.verdicts(0);
        assert_eq!((verdicts.len(), &verdicts[..earlier.len()]), (count, earlier));
        for seat in 0..self.pool.processes.len() {
            assert_eq!(self.pool.verdicts(seat), verdicts);
            for verdict in &verdicts {
                let evidence = wait_for(|| self.pool.evidence(seat, &verdict["index"]));
                assert_eq!(verdict["evidence_hash"], blake3::hash(&evidence).to_string());
            }
        }
        verdicts
    }
}

#[test]
fn a_gateway_that_reaches_only_a_follower_gets_its_lease_and_saves_verdicts() {
    let mut ledger = Ledger::start(3);
    let progress = Progress {
        incarnation: 0,
        number: 0,
        has_auditor: true,
        gateway: 0,
        roster_version: 0,
        marks: Marks::default(),
        pace_ms: 250,
        wants_lease: true,
        waiting: Default::default(),
        ..Progress::default()
    };
    // On a busy machine an election may get in between.
    wait_for(|| {
        let leader = ledger.pool.leader().0;
        let follower = (leader + 1) % 3;
        ledger.feeder.turn_to(follower);
        ledger.add_verdict();
        let call = ToVerifier::Progress(progress.clone());
        let (_, named): (Settled, u16) = ledger.runtime.block_on(ledger.feeder.call(&call));
        (ledger.feeder.contact() == follower && usize::from(named) == leader).then_some(())
    });
    ledger.expect(ledger.flagged as usize, &[]);
}

#[test]
fn verifiers_rejoin_from_empty_old_and_corrupt_disks() {
    let mut ledger = Ledger::start(5);
    let (first, old_disk) = (ledger.expect(1, &[]), fs::read(ledger.pool.database(1)).unwrap());
    ledger.add_verdict();
    ledger.outgrow_the_log();

    ledger.pool.wipe(0);
    ledger.pool.run(0);
    let both = ledger.expect(2, &first);

    (0..5).for_each(|seat| ledger.pool.kill(seat));
    fs::write(ledger.pool.database(1), old_disk).unwrap();
    (0..5).for_each(|seat| ledger.pool.run(seat));
    ledger.expect(2, &both);

    ledger.pool.kill(2);
    let mut rotten = fs::read(ledger.pool.database(2)).unwrap();
    rotten.iter_mut().skip(4096).step_by(97).for_each(|byte| *byte ^= 1);
    fs::write(ledger.pool.database(2), rotten).unwrap();
    ledger.pool.run(2);
    ledger.add_verdict();
    ledger.expect(3, &both);
    assert!(ledger.pool.database(2).with_extension("corrupt").exists());
}

#[test]
fn verifiers_that_all_go_back_together_refuse_to_show_fewer_verdicts() {
    let mut ledger = Ledger::start(3);
    (0..3).for_each(|seat| ledger.pool.kill(seat));
    let old_disks = [0, 1, 2].map(|seat| fs::read(ledger.pool.database(seat)).unwrap());
    (0..3).for_each(|seat| ledger.pool.run(seat));
    ledger.add_verdict();
    let pool = &mut ledger.pool;
    for seat in 0..3 {
        let pin = pool.folder.path().join(format!("keys/verifier-{seat}.pin"));
        wait_for(|| fs::read_to_string(&pin).ok().filter(|pin| pin.starts_with("2 ")));
    }
    for disks in [old_disks, Default::default()] {
        (0..3).for_each(|seat| pool.kill(seat));
        (0..3).for_each(|seat| fs::write(pool.database(seat), &disks[seat]).unwrap());
        (0..3).for_each(|seat| fs::write(&pool.processes[seat].recipe.log, "").unwrap());
        (0..3).for_each(|seat| pool.run(seat));
        // Each has then heard all that there is to hear, and runs no Raft, so it holds no election.
        for process in &pool.processes {
            let log = || fs::read_to_string(&process.recipe.log).ok();
            wait_for(|| log().filter(|it| it.contains("too much is lost to go on")));
        }
        for seat in 0..3 {
            let replica = wait_for(|| pool.json(seat, "/v1/replica"));
            assert!(replica["phase"] == "surveying" && replica["leader"].is_null(), "{replica}");
        }
        let refusal = pool.expect(2, "verdicts");
        assert!((0..3).all(|seat| pool.json(seat, "/v1/verdicts").is_none()), "{refusal}");
    }
}

#[test]
fn a_full_disk_is_named_and_the_leader_that_has_it_is_replaced() {
    let mut ledger = Ledger::start(3);
    let (leader, _) = ledger.pool.leader();
    let full = Condition { disk_full: true, ..Condition::default() };
    ledger.pool.processes[leader].put_in(full).unwrap();
    ledger.add_verdict();
    let fault =
        wait_for(|| Some(ledger.pool.json(leader, "/v1/replica")?["fault"].as_str()?.to_owned()));
    assert!(fault.contains("the disk is full"), "{fault}");
    ledger.pool.run(leader);
    ledger.expect(2, &[]);
}

#[test]
fn a_verifier_is_replaced_by_one_with_a_new_key() {
    let mut ledger = Ledger::start(5);
    ledger.pool.wipe(4);
    ledger.pool.expect(0, "rotate verifier-4 --offline");
    for seat in 0..4 {
        ledger.pool.kill(seat);
        ledger.pool.run(seat);
        ledger.pool.verdicts(seat);
        ledger.add_verdict();
    }
    ledger.pool.run(4);
    ledger.expect(5, &[]);
}

#[test]
fn a_backup_revives_a_wiped_majority_and_the_survivor_keeps_what_came_later() {
    let mut ledger = Ledger::start(3);
    assert!(ledger.pool.bytes(0, "/v1/backup").is_none(), "a backup takes an operator's token");
    ledger.pool.expect(0, "backup saved");
    ledger.add_verdict();
    let verdicts = ledger.expect(2, &[]);

    let saved = fs::read(ledger.pool.folder.path().join("saved")).unwrap();
    fs::write(ledger.pool.folder.path().join("short"), &saved[..saved.len() - 1]).unwrap();
    ledger.pool.kill(2);
    ledger.pool.expect(2, "restore saved --data-dir data/verifier-2");
    for seat in 0..2 {
        ledger.pool.wipe(seat);
        ledger.pool.expect(2, &format!("restore short --data-dir data/verifier-{seat}"));
        ledger.pool.expect(0, &format!("restore saved --data-dir data/verifier-{seat}"));
        ledger.pool.run(seat);
    }
    std::thread::sleep(Duration::from_secs(3));
    assert!(ledger.pool.json(0, "/v1/verdicts").is_none(), "restored disks wait for the survivor");
    ledger.pool.run(2);
    ledger.add_verdict();
    ledger.expect(3, &verdicts);
}

#[test]
fn a_reader_follows_resumes_and_raises_the_alarm_on_a_shrunken_or_forked_chain() {
    let mut ledger = Ledger::start(1);
    ledger.pool.expect(0, "backup saved");
    let mut follow = ledger.pool.command("verdicts --follow --json --pin pin");
    let mut follower = follow.stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(follower.stdout.take().unwrap()).lines();
    ledger.add_verdict();
    let followed: Vec<_> = lines.by_ref().take(2).map(Result::unwrap).collect();
    let pin = ledger.pool.folder.path().join("pin");
    wait_for(|| fs::read_to_string(&pin).ok().filter(|pin| pin.contains(r#""count":2"#)));
    follower.kill().and_then(|()| follower.wait()).unwrap();
    let followed: Vec<Value> = followed.iter().map(|line| line.parse().unwrap()).collect();
    ledger.expect(2, &followed);

    ledger.add_verdict();
    let resumed = ledger.pool.expect(0, "verdicts --pin pin");
    assert!(resumed.contains("s3-0") && !resumed.contains("s2-0"), "{resumed}");

    // With no survivor, going back to a backup really loses verdicts.
    ledger.pool.wipe(0);
    fs::remove_file(ledger.pool.folder.path().join("keys/verifier-0.pin")).unwrap();
    ledger.pool.expect(0, "restore saved --data-dir data/verifier-0");
    ledger.pool.run(0);
    ledger.expect(1, &followed[..1]);
    assert!(ledger.pool.expect(1, "verdicts --pin pin").contains("shrunk from 3 verdicts to 1"));
    for _ in 0..3 {
        ledger.add_verdict();
        ledger.pool.expect(1, "verdicts --pin pin");
    }
    assert!(ledger.pool.expect(1, "verdicts --pin pin").contains("forked"));

    let (pool, stranger) = (&ledger.pool.site.pool, Identity::generate().public_key());
    let other = pool.text.replace(&pool.verifiers[0].key.to_string(), &stranger.to_string());
    fs::write(ledger.pool.folder.path().join("other.toml"), other).unwrap();
    assert!(ledger.pool.expect(1, "verdicts --pool other.toml").contains("signed"));
}

#[test]
fn a_backup_replaces_no_file_but_one_whose_verdicts_it_holds_too() {
    let mut ledger = Ledger::start(1);
    let folder = ledger.pool.folder.path().to_owned();
    let is_kept = |ledger: &Ledger, code, file: &str| {
        let before = fs::read(folder.join(file)).unwrap();
        ledger.pool.expect(code, &format!("backup {file}"));
        fs::read(folder.join(file)).unwrap() == before
    };
    assert!(is_kept(&ledger, 2, "issuer.key"));
    ledger.pool.expect(0, "backup old");
    ledger.pool.expect(0, "backup daily");
    ledger.add_verdict();
    assert!(!is_kept(&ledger, 0, "daily"));

    ledger.pool.wipe(0);
    fs::remove_file(folder.join("keys/verifier-0.pin")).unwrap();
    ledger.pool.expect(0, "restore old --data-dir data/verifier-0");
    ledger.pool.run(0);
    ledger.pool.verdicts(0);
    // Shorter, as long, and longer.
    for _ in 0..3 {
        assert!(is_kept(&ledger, 1, "daily"));
        ledger.add_verdict();
    }
}

/// Many downloads at once take turns at the leader, and each then lasts for seconds.
#[test]
fn a_drill_waits_for_evidence_that_is_slow_to_come() {
    let mut ledger = Ledger::start(1);
    let (whole, site) = (wait_for(|| ledger.pool.evidence(0, 1)), &ledger.pool.site);
    let client = Client::new(site.pool.clone(), &site.issuer.key);
    let clock = Builder::new_current_thread().enable_all().start_paused(true).build().unwrap();
    let fetched = clock.block_on(async {
        ledger.pool.processes[0].put_in(Condition { paused: true, ..Condition::default() })?;
        let mut download = pin!(client.evidence(Node::Verifier(0), 1));
        let mut early = download.as_mut().now_or_never();
        tokio::time::advance(Duration::from_secs(60)).await;
        early = early.or_else(|| download.as_mut().now_or_never());
        ledger.pool.run(0);
        if let Some(ended) = early { ended } else { download.await }
    });
    assert!(fetched.unwrap() == whole);
}

/// After a restore, a gateway's waiting hits may name an id that has since gone to a newcomer.
#[test]
fn hops_that_another_key_signed_convict_nobody() {
    let mut ledger = Ledger::start(3);
    ledger.runtime.block_on(ledger.feeder.accuse(9, 17));
    let first = ledger.expect(1, &[]);
    ledger.add_verdict();
    ledger.expect(2, &first);
}

/// The evidence is larger than any message that a verifier takes. Each replica in turn is left
/// without it, so in the end only what was handed on remains.
#[test]
fn large_tensors_reach_replicas_that_were_down_or_wiped_and_go_into_backups() {
    const ROWS: usize = 12_000;
    let mut ledger = Ledger::start(3);
    let hit = |ledger: &Ledger| ledger.runtime.block_on(ledger.feeder.save_long_hit(9, ROWS));
    let file = |ledger: &Ledger, seat: usize| wait_for(|| ledger.pool.evidence(seat, 2));
    // One hit is caught up on through a snapshot, while it is still short of a verdict.
    let away = (ledger.pool.leader().0 + 1) % 3;
    ledger.pool.kill(away);
    hit(&ledger);
    ledger.outgrow_the_log();
    ledger.pool.run(away);
    ledger.pool.verdicts(away);
    // The rest through the log.
    ledger.pool.kill(away);
    (1..hearthmesh_judge::HITS_MIN).for_each(|_| drop(hit(&ledger)));
    ledger.pool.run(away);
    let whole = file(&ledger, away);
    let evidence = Evidence::open(&whole, ledger.pool.site.pool.evidence).unwrap();
    assert!(whole.len() > evidence.summary().steps.len() * ROWS * 1024);
    assert!(Evidence::open(&whole[..whole.len() - 1], ledger.pool.site.pool.evidence).is_err());

    for seat in 0..3 {
        ledger.pool.wipe(seat);
        ledger.pool.run(seat);
        assert!(file(&ledger, seat) == whole);
    }
    ledger.pool.expect(0, "backup saved");
    (0..3).for_each(|seat| ledger.pool.wipe(seat));
    for seat in 0..3 {
        ledger.pool.expect(0, &format!("restore saved --data-dir data/verifier-{seat}"));
    }
    (0..3).for_each(|seat| ledger.pool.run(seat));
    (0..3).for_each(|seat| assert!(file(&ledger, seat) == whole));
}

#[test]
fn tensors_that_no_verdict_can_need_are_deleted_and_the_others_are_not() {
    const ROWS: usize = 600;
    let ledger = Ledger::start(3);
    let hit = |volunteer| ledger.runtime.block_on(ledger.feeder.save_long_hit(volunteer, ROWS));
    let lacking = |hashes: &[[u8; 32]]| -> Vec<[u8; 32]> {
        ledger.runtime.block_on(ledger.feeder.lacking(hashes))
    };
    let in_verdict: Vec<_> = (0..hearthmesh_judge::HITS_MIN).flat_map(|_| hit(9)).collect();
    let (after_verdict, in_open_case) = (hit(9), hit(10));
    assert!(lacking(&after_verdict).is_empty());

    (0..4).for_each(|_| ledger.outgrow_the_log());
    assert!(lacking(&[in_verdict, in_open_case].concat()).is_empty());
    assert!(!after_verdict.is_empty() && lacking(&after_verdict) == after_verdict);
}
