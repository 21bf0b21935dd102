//! Runs many schedules, each in a process of its own, and adds up what came of them.
//!
//! Tokio wakes tasks in an order that it draws from the standard library's hash keys and a counter of the whole
//! process. So a seed repeats its schedule only in a fresh process whose [`getrandom`] gives fixed bytes. That also
//! lets a schedule leak its nodes, which spares every task a reference count.

use std::{
    collections::{BTreeMap, BTreeSet},
    env, fmt,
    ops::Range,
    process::{Command, Stdio, exit},
};

use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use strum::IntoEnumIterator;

use crate::{
    bugs::Bug,
    coverage::{self, State},
    invariants::{self, Violation},
    schedule,
};

/// Comes before the outcome, among what the test harness prints.
const MARK: &str = "outcome: ";
/// A campaign ends with the first block of so many seeds that has a failure.
const BLOCK_SEEDS: usize = 300;
/// A rare state has to be reached only in a campaign of so many schedules.
const LONG_CAMPAIGN: usize = 20_000;

/// Takes the place of the C library's, from which the standard library has its hash keys.
#[unsafe(no_mangle)]
unsafe extern "C" fn getrandom(buffer: *mut u8, bytes: usize, _flags: u32) -> isize {
    // SAFETY: the caller gives a buffer of that many bytes.
    unsafe { buffer.write_bytes(0x5a, bytes) };
    bytes as isize
}

/// One schedule to run.
#[derive(Clone, Copy)]
pub struct Trial {
    pub seed: u64,
    pub bug: Option<Bug>,
}

/// What came of one schedule.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Outcome {
    pub violation: Option<Violation>,
    reached: BTreeSet<State>,
    history_hash: [u8; 32],
}

impl Trial {
    pub fn run(self) -> Outcome {
        outcome_of(&mut self.command())
    }

    /// Also prints the history.
    pub fn narrate(self) -> Outcome {
        outcome_of(self.command().env("NARRATE", "1").stderr(Stdio::inherit()))
    }

    /// What the process that was started for it does.
    pub fn run_here(self) {
        // Tokio would carry on without a task that has panicked.
        let report = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            report(panic);
            exit(1);
        }));
        let history = schedule::run(self.seed, self.bug, env::var_os("NARRATE").is_some());
        let outcome = Outcome {
            violation: invariants::check(&history).err(),
            reached: coverage::reached(&history),
            history_hash: history.hash(),
        };
        println!("{MARK}{}", serde_json::to_string(&outcome).expect("plain data"));
        exit(0);
    }

    fn variables(self) -> impl Iterator<Item = (&'static str, String)> {
        let seeds = ("SEEDS", format!("{}..{}", self.seed, self.seed + 1));
        self.bug.map(|bug| ("PLANT", format!("{bug:?}"))).into_iter().chain([seeds])
    }

    fn command(self) -> Command {
        let mut command = Command::new(env::current_exe().expect("this program's path"));
        command.args(["one_schedule", "--exact", "--ignored", "--nocapture", "--test-threads=1"]);
        command.envs(self.variables()).env("RUST_BACKTRACE", "0");
        command
    }
}

/// The command that replays it.
impl fmt::Display for Trial {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.variables().try_for_each(|(name, value)| write!(f, "{name}={value} "))?;
        write!(
            f,
            "cargo test --release --workspace --test simulation random_schedules -- --nocapture"
        )
    }
}

fn outcome_of(command: &mut Command) -> Outcome {
    let output = command.output().expect("this program can be started again");
    match String::from_utf8_lossy(&output.stdout).split_once(MARK) {
        Some((_, outcome)) => serde_json::from_str(outcome).expect("an outcome"),
        None => {
            let what = String::from_utf8_lossy(&output.stderr).trim().to_owned();
            let violation = Violation { invariant: "no_panic".into(), what };
            Outcome { violation: Some(violation), ..Outcome::default() }
        }
    }
}

/// What came of many schedules.
#[derive(Default)]
pub struct Tally {
    schedules: usize,
    /// How many of them reached each state.
    reached: BTreeMap<State, usize>,
    failures: Vec<(Trial, Violation)>,
}

impl Tally {
    pub fn of(seeds: Range<u64>, bug: Option<Bug>) -> Self {
        let mut tally = Self::default();
        for block in Vec::from_iter(seeds.map(|seed| Trial { seed, bug })).chunks(BLOCK_SEEDS) {
            let outcomes: Vec<_> = block.par_iter().with_max_len(1).map(|it| it.run()).collect();
            for (trial, outcome) in block.iter().zip(outcomes) {
                tally.schedules += 1;
                for state in outcome.reached {
                    *tally.reached.entry(state).or_default() += 1;
                }
                tally.failures.extend(outcome.violation.map(|violation| (*trial, violation)));
            }
            if !tally.holds() {
                break;
            }
        }
        tally
    }

    pub fn holds(&self) -> bool {
        self.failures.is_empty()
    }

    /// The states that so many schedules should have reached, and have not.
    pub fn never_reached(&self) -> Vec<State> {
        let expected = State::iter().filter(|it| !it.is_rare() || self.schedules >= LONG_CAMPAIGN);
        expected.filter(|state| !self.reached.contains_key(state)).collect()
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "Of {} schedules, so many reached each state:", self.schedules)?;
        for state in State::iter() {
            writeln!(f, "{:>8} {state:?}", self.reached.get(&state).unwrap_or(&0))?;
        }
        for (trial, Violation { invariant, what }) in &self.failures {
            writeln!(f, "Seed {} breaks {invariant}: {what}", trial.seed)?;
        }
        match self.failures.first() {
            Some((trial, _)) => write!(f, "To replay the first: {trial}"),
            None => write!(f, "Every invariant held."),
        }
    }
}
