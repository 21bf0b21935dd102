use hearthmesh_host::checksum::pack;
use hearthmesh_protocol::{Epoch, Identity, Name, PublicKey, Stage};
use hearthmesh_trust::BegunIn;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use super::*;

const DAY_MS: u64 = 86_400_000;
const FIRST_MS: u64 = 20_000 * DAY_MS;
const RUN: RunId = RunId(1);

/// Makes up answers, of which the lower users get the most.
struct Traffic {
    rng: StdRng,
    stages: Vec<Vec<(Holder, PublicKey)>>,
    users: u64,
    number: u64,
}

impl Traffic {
    fn new(seed: u64, (stages, each): (usize, u32), users: u64) -> Self {
        let volunteer = |stage, index| {
            let key = Identity::generate().public_key();
            (Holder::new(Name { stage, index }, key), key)
        };
        let stages = Stage::all(stages).map(|it| (0..each).map(|at| volunteer(it, at)).collect());
        Self { rng: StdRng::seed_from_u64(seed), stages: stages.collect(), users, number: 0 }
    }

    fn answer(&mut self, time_ms: u64) -> Line {
        let Self { rng, stages, users, number } = self;
        let route = Vec::from_iter(stages.iter().map(|it| it.choose(rng).unwrap().0));
        *number += 1;
        let receipt = Receipt {
            gateway: 0,
            secret: 0,
            id: AnswerId {
                run: RUN,
                number: *number,
                expires_ms: time_ms + rng.random_range(0..3),
            },
            user: (*users as f64).powf(rng.random()) as u64 - 1,
            time_ms,
            begun_in: BegunIn::Epoch(Epoch(u32::MAX)),
            roster_version: *number / 9_999,
            first_route: route.iter().map(|it| (it.name.index, it.mark)).collect(),
        };
        let later = rng.random_bool(0.02).then(|| stages[0].choose(rng).unwrap().0);
        Line { receipt, later: Vec::from_iter(later) }
    }

    fn taints(&self, flagged: usize, numbers: impl IntoIterator<Item = u64>) -> Taints {
        let flag = |(holder, key): &_| Flag::new(&Identity::generate(), *holder, *key);
        let flags = self.stages[0][..flagged].iter().map(flag).collect();
        Taints { answers: [(RUN, numbers.into_iter().collect())].into(), flags }
    }
}

fn archiving(before_ms: u64) -> Ages {
    Ages { archived_before_ms: before_ms, dropped_before_ms: (0, 0), bytes_max: u64::MAX }
}

async fn all_of(index: &Index, user: u64) -> Vec<Line> {
    let taints = Taints { answers: [(RUN, (0..99_999).collect())].into(), flags: Vec::new() };
    index.scan(Reader::List, (user, 0), usize::MAX, taints).await.unwrap()
}

#[tokio::test]
async fn a_list_has_the_same_answers_whether_they_are_unsaved_saved_or_archived() {
    for seed in 0..8 {
        let (dir, mut traffic) = (tempfile::tempdir().unwrap(), Traffic::new(seed, (3, 5), 4));
        let (index, mut rng) = (Index::new(dir.path()), StdRng::seed_from_u64(seed));
        let span_ms = [2_000, 3_000_000, 30 * DAY_MS][seed as usize % 3];
        let mut lines = Vec::new();
        for at in 1..=1_500 {
            let line = traffic.answer(FIRST_MS + rng.random_range(0..span_ms));
            index.put(&Line { later: Vec::new(), ..line.clone() });
            if at % 400 == 0 {
                assert!(index.lines.save());
                index.tidy(archiving(FIRST_MS + rng.random_range(0..span_ms))).unwrap();
            }
            index.put(&line);
            lines.push(line);
        }
        lines.sort_by_key(|it| (it.receipt.time_ms, it.receipt.id));
        for _ in 0..20 {
            let (user, limit) = (rng.random_range(0..3), rng.random_range(1..300));
            let (from_ms, flagged) =
                (FIRST_MS + rng.random_range(0..span_ms / 2), rng.random_range(0..2));
            let taints = traffic.taints(flagged, (0..30).map(|_| rng.random_range(0..1_500)));
            let is_due = |it: &&Line| {
                it.receipt.user == user && it.receipt.time_ms >= from_ms && taints.covers(it)
            };
            let due = Vec::from_iter(lines.iter().filter(is_due).take(limit).map(|it| it.receipt));
            let listed = index.scan(Reader::List, (user, from_ms), limit, taints).await.unwrap();
            assert_eq!(Vec::from_iter(listed.iter().map(|it| it.receipt)), due, "seed {seed}");
        }
        lines.retain(|it| it.receipt.user == 0);
        assert_eq!(all_of(&index, 0).await, lines, "seed {seed}");
    }
}

#[tokio::test]
async fn it_says_from_when_it_has_all_whether_age_or_room_has_dropped_the_earlier() {
    let (dir, mut traffic) = (tempfile::tempdir().unwrap(), Traffic::new(1, (2, 2), 1));
    let lines = Vec::from_iter((0..40).map(|day| traffic.answer(FIRST_MS + day * DAY_MS + 9)));
    let (index, day_10, ages) =
        (Index::new(dir.path()), FIRST_MS + 10 * DAY_MS, archiving(u64::MAX));
    index.import(&lines).unwrap();
    let kept_after = async |ages| {
        index.tidy(ages).unwrap();
        let (listed, from_ms) = (all_of(&index, 0).await, index.kept_from_ms());
        assert!(listed.iter().eq(lines.iter().filter(|it| it.receipt.time_ms >= from_ms)));
        listed.len()
    };
    for one_clock in [(day_10, 0), (0, day_10)] {
        assert_eq!(kept_after(Ages { dropped_before_ms: one_clock, ..ages }).await, 40);
    }
    assert_eq!(index.kept_from_ms(), 0);
    assert_eq!(kept_after(Ages { dropped_before_ms: (day_10, day_10), ..ages }).await, 30);
    let bytes_max = index.archive.bytes(0).0 / 2;
    assert!((13..=16).contains(&kept_after(Ages { bytes_max, ..ages }).await));
}

#[test]
fn two_gateways_pack_the_same_lines_into_the_same_rows() {
    let mut traffic = Traffic::new(1, (4, 9), 30);
    let mut lines = Vec::from_iter((0..999).map(|at| traffic.answer(FIRST_MS + 999 * at)));
    let [one, other] = [(); 2].map(|()| {
        let dir = tempfile::tempdir().unwrap();
        let index = Index::new(dir.path());
        lines.reverse();
        index.import(&lines).unwrap();
        index.tidy(archiving(u64::MAX)).unwrap();
        index.archive.look(|it| it.rows(..)?.collect::<Result<Vec<_>>>()).unwrap()
    });
    assert!(one == other && !one.is_empty());
}

#[tokio::test]
async fn the_lines_of_format_3_are_all_there_after_each_start() {
    let (dir, mut traffic) = (tempfile::tempdir().unwrap(), Traffic::new(1, (2, 2), 1));
    let lines = Vec::from_iter((0..40_000).map(|at| traffic.answer(FIRST_MS + at)));
    std::fs::create_dir(dir.path().join("answers")).unwrap();
    let old = redb::Database::create(dir.path().join("answers/index.redb")).unwrap();
    let transaction = old.begin_write().unwrap();
    let mut table = transaction.open_table(format3::LINES).unwrap();
    for line @ Line { receipt: Receipt { time_ms, user, id, .. }, .. } in &lines {
        table.insert((time_ms / 1_000, *user, id.run.0, id.number), &*pack(line)).unwrap();
    }
    drop(table);
    transaction.commit().unwrap();
    drop(old);
    for _ in 0..2 {
        let index = Index::new(dir.path());
        assert!(index.lines.save() && all_of(&index, 0).await == lines);
    }
}

#[tokio::test]
async fn a_list_waits_for_no_crowd_of_followers() {
    let dir = tempfile::tempdir().unwrap();
    let (index, order) = (Index::new(dir.path()), Mutex::new(Vec::new()));
    let scan = async |reader| {
        let scanned = index.scan(reader, (1, 0), 9, Taints::default()).await;
        order.lock().push(reader);
        scanned
    };
    let followers = futures::future::join_all((0..30).map(|_| scan(Reader::Follower)));
    // One more follower has its turn for as long as the list takes.
    let turn = index.followers_turn.lock().await;
    let list = async move { (scan(Reader::List).await, turn).0 };
    let (followed, listed) = tokio::join!(biased; followers, list);
    assert!(listed.is_some() && followed.iter().all(Option::is_some));
    assert!(matches!(order.lock()[0], Reader::List));

    // A follower keeps its turn while it waits for the disk, so no crowd can wait there.
    let (open, gate) = std::sync::mpsc::channel();
    let stuck = index.lines.read(SCAN_WAIT_MAX, move |_| Ok(gate.recv().is_ok()));
    let look = async { (index.followers_turn.try_lock().is_err(), open.send(())).0 };
    assert!(tokio::join!(biased; stuck, scan(Reader::Follower), look).2);
}

/// The figures of journal/copied-tables.md.
#[tokio::test]
#[ignore = "a benchmark, which takes minutes"]
async fn bytes_and_times_of_large_lists() {
    for (rate, seconds, route, users) in
        [(1_200, 3_600, (8, 64), 10_000), (2, 30 * 86_400, (4, 8), 100)]
    {
        let (dir, mut traffic) = (tempfile::tempdir().unwrap(), Traffic::new(1, route, users));
        let (index, count, mut packing) = (Index::new(dir.path()), rate * seconds, Duration::ZERO);
        let megabytes =
            |name| dir.path().join("answers").join(name).metadata().unwrap().len() >> 20;
        for first in (0..count).step_by(720_000) {
            let times = (first..count.min(first + 720_000)).map(|at| FIRST_MS + 1_000 * at / rate);
            index.import(&Vec::from_iter(times.map(|it| traffic.answer(it)))).unwrap();
            if first == 0 {
                println!(
                    "720,000 lines: rows {} MiB, file {} MiB",
                    index.lines.bytes(0).0 >> 20,
                    megabytes("index.redb")
                );
            }
            let began = Instant::now();
            index.tidy(archiving(u64::MAX)).unwrap();
            packing += began.elapsed();
        }
        let bytes = index.archive.bytes(0).0 as f64 / count as f64;
        println!(
            "{count} answers: {bytes:.1} B each, file {} MiB, packed in {packing:?}",
            megabytes("archive.redb")
        );
        drop(index);
        let (index, began) = (Index::new(dir.path()), Instant::now());
        assert!(index.lines.save() && index.archive.save());
        println!("opened in {:?}", began.elapsed());
        for user in [0, users / 2] {
            for (flagged, hits) in [(0, 0), (1, 0), (0, 100), (0, 5_000)] {
                let taints = traffic.taints(flagged, (0..hits).map(|it| it * count / hits));
                let began = Instant::now();
                let listed =
                    index.scan(Reader::List, (user, 0), 501, taints).await.map(|it| it.len());
                println!(
                    "user {user}, {flagged} flags, {hits} hits: {listed:?} in {:?}",
                    began.elapsed()
                );
            }
        }
    }
}
