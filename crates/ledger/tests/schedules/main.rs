//! Promises 3 and 4 on real replicas, with openraft and redb, on simulated disks and links: random
//! schedules of faults, the proof that their check can fail, and the hard `cases` by name.
//!
//! `SCHEDULES=0..100000 cargo test --release -p hearthmesh-ledger --test schedules random -- --nocapture`
//! runs a longer campaign, and a range of one seed is narrated. A seed fixes the faults. It also fixes
//! the order in which tokio wakes tasks, and so repeats a run exactly, if this is built with
//! `RUSTFLAGS="--cfg tokio_unstable"`.

#![allow(unexpected_cfgs)]

mod bugs;
mod cases;
mod client;
mod history;
mod late_appends;
mod machine;
mod pins;
mod pool;
mod schedule;
mod slowness;

use std::{ops::Range, time::Duration};

use history::Violation;
use rayon::prelude::*;

/// A known bug, put back from outside the ledger to prove that the check can fail.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Bug {
    /// Syncs return before the data is safe.
    AnswerBeforeSync,
    /// A starting replica learns nothing from its peers, as in plain Raft.
    VoteWithEmptyDisk,
    /// Reads show a replica's own state without asking the leader.
    StaleRead,
    /// A command that is sent again counts again.
    DoubleCount,
    /// Leaders are not told of restarts, and count promises that have been forgotten.
    ForgottenPromise,
}

/// What the replicas run.
#[derive(Clone, Copy, Debug)]
struct Variant {
    bug: Option<Bug>,
    /// Commands are as large as a gateway's, and some make several verdicts.
    is_bulky: bool,
    /// Pins outlive a process, and disks may hang.
    has_pins: bool,
}

const SMALL: Variant = Variant { bug: None, is_bulky: false, has_pins: false };
const BULKY: Variant = Variant { is_bulky: true, ..SMALL };
const PINNED: Variant = Variant { has_pins: true, ..SMALL };

fn seeds() -> Range<u64> {
    let Ok(range) = std::env::var("SCHEDULES") else { return 0..300 };
    let (first, end) = range.split_once("..").expect("SCHEDULES is like 0..1000");
    first.parse().expect("a seed")..end.parse().expect("a seed")
}

#[test]
fn random_schedules_keep_the_promises() {
    for variant in [SMALL, BULKY, PINNED] {
        let run = |seed| match schedule::run(seed, variant, seeds().count() == 1) {
            Ok(outcome) => outcome.recovery,
            Err(violation) => panic!("{violation}; replay with SCHEDULES={seed}..{}", seed + 1),
        };
        let mut recoveries: Vec<Duration> = seeds().into_par_iter().map(run).collect();
        recoveries.sort();
        let (median, slowest) =
            (recoveries[recoveries.len() / 2], recoveries[recoveries.len() - 1]);
        println!("{variant:?}: normal after {median:.2?} at the median, {slowest:.2?} at worst");
    }
}

#[test]
#[cfg(tokio_unstable)]
fn a_seed_repeats_its_schedule() {
    for seed in 0..20 {
        assert!(schedule::run(seed, BULKY, false) == schedule::run(seed, BULKY, false), "{seed}");
    }
}

#[test]
fn the_check_catches_each_known_bug() {
    use Violation::*;
    let is_caught = |bug, expected: fn(&Violation) -> bool| {
        let variant = Variant { bug: Some(bug), ..SMALL };
        (0..500).any(|seed| schedule::run(seed, variant, false).is_err_and(|v| expected(&v)))
    };
    let lost = |v: &Violation| matches!(v, Lost { .. } | Shrank { .. } | Forked { .. });
    assert!(is_caught(Bug::AnswerBeforeSync, lost));
    assert!(is_caught(Bug::VoteWithEmptyDisk, lost));
    assert!(is_caught(Bug::StaleRead, lost));
    assert!(is_caught(Bug::DoubleCount, |v| matches!(v, Miscounted(_))));
}
