//! Finds out whether slow tokens come of a crowd, by letting some more sessions in.
//!
//! Nothing else tells: where each user has one session, or answers are long, a limit takes none away. Links vary, so
//! only the quickest periods are compared. A crowd slows those too.
//!
//! Invariant: a pool that more sessions do slow is tried ever more seldom.

use std::{collections::VecDeque, time::Duration};

/// A trial is held against so many periods before it.
const PERIODS_BEFORE: usize = 3;
/// It makes room for so many times the sessions. One user alone gets four fifths of that.
const ROOM: f64 = 2.0;
/// A quick period counts once there are so many times the sessions.
const MANY_MORE: f64 = 1.55;
/// Up to this factor, sessions and times count as the same.
const ABOUT: f64 = 1.2;
/// So many periods have to be as quick as before, among so many. The first is not, since new sessions begin with prompts.
const QUICK_PERIODS: u32 = 2;
const PERIODS_MAX: u32 = 8;
/// The rest after a trial that has slowed the tokens, in which its sessions have to end, and how often that doubles.
const REST_MS: u64 = 300_000;
const DOUBLINGS_MAX: u32 = 3;

#[derive(Debug, Default)]
pub(super) struct Trial {
    /// The latest periods without the sessions of a trial.
    before: VecDeque<Level>,
    state: State,
    failures: u32,
}

/// So many sessions, and what a token took among them.
#[derive(Clone, Copy, Debug)]
pub(super) struct Level {
    pub(super) sessions: f64,
    pub(super) took: Duration,
}

#[derive(Debug, Default)]
enum State {
    #[default]
    Due,
    Running(Running),
    /// The last began with so many sessions, and its tokens took so long at best.
    Resting {
        until_ms: u64,
        failed: Level,
    },
}

#[derive(Debug)]
struct Running {
    began_with: f64,
    /// Those that count.
    periods: u32,
    quick_periods: u32,
    least: Duration,
}

impl Trial {
    /// How many sessions it has room for. Zero unless it is under way.
    pub(super) fn sessions(&self) -> usize {
        match &self.state {
            State::Running(it) => (ROOM * it.began_with) as usize,
            _ => 0,
        }
    }

    /// A period has had this `level`. Gives whether it is now shown that the number of sessions is not the cause.
    pub(super) fn handle_period(&mut self, now_ms: u64, level: Level) -> bool {
        let Level { sessions, took } = level;
        if !matches!(&self.state, State::Running(it) if sessions > ABOUT * it.began_with) {
            self.before.truncate(PERIODS_BEFORE - 1);
            self.before.push_front(level);
        }
        let Some(before) = self.level_before() else { return false };
        let is_quick = took <= before.took.mul_f64(ABOUT);
        match &mut self.state {
            State::Running(it) if sessions <= ABOUT * it.began_with => {
                it.began_with = before.sessions.min(it.began_with);
            }
            State::Running(it) if is_quick && sessions < MANY_MORE * it.began_with => {
                it.periods = 0
            }
            State::Running(it) => {
                it.periods += 1;
                if it.periods > 1 {
                    it.least = took.min(it.least);
                    it.quick_periods += u32::from(is_quick);
                }
                if it.quick_periods >= QUICK_PERIODS {
                    return true;
                } else if it.periods >= PERIODS_MAX {
                    let failed = Level { sessions: it.began_with, took: it.least };
                    let until_ms = now_ms + (REST_MS << self.failures.min(DOUBLINGS_MAX));
                    (self.state, self.failures) =
                        (State::Resting { until_ms, failed }, self.failures + 1);
                    self.before.clear();
                }
            }
            State::Resting { until_ms, failed }
                if now_ms < *until_ms && !before.is_as_slow_as(*failed) => {}
            // The limit is still taking sessions away.
            _ if before.sessions > ROOM.sqrt() * sessions => {}
            _ => {
                let (began_with, least) = (before.sessions, Duration::MAX);
                self.state =
                    State::Running(Running { began_with, periods: 0, quick_periods: 0, least });
            }
        }
        false
    }

    /// The most sessions of those periods, and their least time.
    fn level_before(&self) -> Option<Level> {
        let join = |one: Level, other: Level| Level {
            sessions: one.sessions.max(other.sessions),
            took: one.took.min(other.took),
        };
        self.before.iter().copied().reduce(join).filter(|_| self.before.len() == PERIODS_BEFORE)
    }
}

impl Level {
    /// Whether the further sessions of a trial that `failed` have gone, and tokens are no quicker for that.
    fn is_as_slow_as(self, failed: Self) -> bool {
        self.sessions <= ABOUT * failed.sessions && self.took.mul_f64(ABOUT.sqrt()) >= failed.took
    }
}
