//! One seeded simulation of a pool's trusted nodes under faults, in virtual time.
//!
//! The code that decides is the product's own: the crates `trust`, `dispatch` and `judge`, the verifiers' state
//! machine, and the ledger with its Raft and its database. This crate stands in for the shells around those
//! ([`gateway`], [`verifier`], [`courier`]), and for arithmetic ([`volunteers`], [`auditor`]). A [`schedule`] draws
//! a pool and its [`faults`], writes a [`history`], and holds that against the [`invariants`].
//!
//! ```text
//! SEEDS=0..100000 cargo test --release --workspace --test simulation random_schedules -- --nocapture
//! ```
//!
//! A range of one seed is narrated. `PLANT=NoEpochs` plants one of the [`bugs`] in a shell, and `scripts/plant-bugs`
//! plants others in the product's code.

mod auditor;
mod bugs;
mod campaign;
mod courier;
mod coverage;
mod faults;
mod gateway;
mod history;
mod invariants;
mod keys;
mod node;
mod observer;
mod operator;
mod plan;
mod pool;
mod replicas;
mod schedule;
mod users;
mod verifier;
mod volunteers;
mod world;

use std::{env, ops::Range};

use rayon::prelude::*;
use strum::IntoEnumIterator;

use crate::{
    bugs::Bug,
    campaign::{Tally, Trial},
};

/// The share that every run of the tests takes.
const USUAL_SEEDS: Range<u64> = 0..300;

fn seeds() -> Range<u64> {
    let Ok(range) = env::var("SEEDS") else { return USUAL_SEEDS };
    let (first, end) = range.split_once("..").expect("SEEDS is like 0..1000");
    first.parse().expect("a seed")..end.parse().expect("a seed")
}

fn planted() -> Option<Bug> {
    env::var("PLANT").ok().map(|name| name.parse().expect("PLANT names a variant of `Bug`"))
}

#[test]
fn random_schedules_keep_every_invariant() {
    let (seeds, bug) = (seeds(), planted());
    if seeds.end == seeds.start + 1 {
        let outcome = Trial { seed: seeds.start, bug }.narrate();
        return assert_eq!(outcome.violation, None);
    }
    let tally = Tally::of(seeds.clone(), bug);
    println!("{tally}");
    assert!(tally.holds(), "some schedules failed: see above");
    if seeds.count() >= USUAL_SEEDS.count() {
        assert_eq!(tally.never_reached(), [], "the schedules have become too tame");
    }
}

#[test]
fn bugs_that_are_planted_in_the_shells_are_caught() {
    for bug in Bug::iter().filter(|bug| !bug.is_seldom_seen()) {
        let is_caught = |seed: &u64| {
            let violation = Trial { seed: *seed, bug: Some(bug) }.run().violation;
            violation.is_some_and(|it| it.invariant == bug.breaks())
        };
        let seed = (0..5_000).par_bridge().find_any(is_caught);
        println!("{bug:?} breaks {} with seed {seed:?}", bug.breaks());
        assert!(seed.is_some());
    }
}

#[test]
fn a_seed_repeats_its_history() {
    (0..12).into_par_iter().for_each(|seed| {
        let trial = Trial { seed, bug: None };
        assert_eq!(trial.run(), trial.run(), "seed {seed}");
    });
}

#[test]
#[ignore = "the other tests run this, in a process of its own for each seed"]
fn one_schedule() {
    Trial { seed: seeds().start, bug: planted() }.run_here();
}
