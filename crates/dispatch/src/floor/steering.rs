//! Sets K, so that at most one canary in 200 is late.
//!
//! Each displaced answer shows a *need*: the K at which it would just have been on time. The goal is a quarter over
//! all but the highest 0.5% of recent needs. K climbs toward it at each tick in which an answer was late, and else
//! can only sink toward it. Small pools have few canaries, so gateways also send made-up answers to their auditors.
//!
//! Invariants:
//! - K changes only at ticks.
//! - No canary raises it unless volunteers could already see that one wait.
//! - One user's late canaries raise that user's own K, and the others' by one step at most.

use std::{collections::VecDeque, time::Duration};

use rustc_hash::{FxHashMap, FxHashSet};

use super::costs::ARITHMETIC_MULTIPLE_MAX;

/// K is steered so often.
pub const TICK: Duration = Duration::from_millis(500);
/// K stays within these. The feature takes the floor away, for the control of a drill: see journal/one-floor.md.
const LEAST: f64 = if cfg!(feature = "no-floor") { 0.0 } else { 2.0 };
const MOST: f64 = 64.0 * LEAST;
const LATE_SHARE: f64 = 0.005;
const HEADROOM: f64 = 1.25;
/// Needs are kept for so many ticks.
const WINDOW: usize = 300;
/// At a tick K grows or shrinks by these factors at most. So one stall costs little, and the floor is back within
/// five minutes of any overload.
const RISE: f64 = 1.5;
const FALL: f64 = 0.98;
/// An auditor is steadily as slow as the median of so many made-up answers.
const STEADY_ANSWERS: usize = 3;
/// Auditors are too few if, at the highest K, canaries were late in so many of so many last ticks.
const LASTING: (usize, usize) = (3, 10);

/// K, for every user.
#[derive(Clone, Debug)]
pub struct Multiples {
    common: f64,
    /// For those whose own canaries were late.
    own: FxHashMap<u64, f64>,
}

impl Default for Multiples {
    fn default() -> Self {
        Self { common: LEAST, own: FxHashMap::default() }
    }
}

impl Multiples {
    /// That of this `user`.
    pub fn of(&self, user: u64) -> f64 {
        self.own.get(&user).map_or(self.common, |own| own.max(self.common))
    }

    /// That of a user whose canaries have been on time.
    pub fn common(&self) -> f64 {
        self.common
    }
}

/// One gateway's.
#[derive(Default)]
pub struct Steering {
    /// As lateness has set them.
    steered: Multiples,
    /// Newest last.
    window: VecDeque<Tick>,
    open: Tick,
    /// How many times their time the last made-up answers took.
    slowness: VecDeque<f64>,
}

/// What was heard between two ticks.
#[derive(Default)]
struct Tick {
    /// The answers that ended.
    answers: usize,
    /// The highest of each user, and of made-up answers.
    needs: FxHashMap<u64, f64>,
    made_up: f64,
    late_users: FxHashSet<u64>,
}

impl Steering {
    /// A canary of `user` has had to wait for a token, for which it had this `need`.
    pub fn handle_late(&mut self, user: u64, need: f64) {
        self.open.late_users.insert(user);
        self.note(user, need);
    }

    /// A canary of `user` has ended, and this was its highest `need`.
    pub fn handle_end(&mut self, user: u64, need: f64) {
        self.open.answers += 1;
        self.note(user, need);
    }

    /// A made-up answer has ended with this `need`. Its tokens took so many times their time.
    pub fn handle_made_up(&mut self, need: f64, slowness: f64) {
        self.open.answers += 1;
        self.open.made_up = self.open.made_up.max(need);
        self.slowness.push_back(slowness);
        self.slowness.drain(..self.slowness.len().saturating_sub(STEADY_ANSWERS));
    }

    /// Call it once in each [`TICK`]. What it gives holds until the next.
    pub fn tick(&mut self) -> Multiples {
        let before = self.multiples();
        self.window.push_back(std::mem::take(&mut self.open));
        self.window.drain(..self.window.len().saturating_sub(WINDOW));
        let mut needs = FxHashMap::<u64, f64>::default();
        for (user, need) in self.window.iter().flat_map(|it| &it.needs) {
            needs.entry(*user).and_modify(|it| *it = it.max(*need)).or_insert(*need);
        }
        let (goal, last) = (self.goal(&needs), &self.window[self.window.len() - 1]);
        let Multiples { common, own } = &mut self.steered;
        let earlier = self.window.iter().rev().skip(1);
        let is_new = |user| !earlier.clone().any(|it| it.late_users.contains(user));
        let was_late =
            last.late_users.iter().any(is_new) || HEADROOM * last.made_up > before.common;
        *common = toward(*common, goal, was_late.then_some(before.common));
        last.late_users.iter().for_each(|user| _ = own.entry(*user).or_insert(LEAST));
        own.retain(|user, own| {
            let late_at = last.late_users.contains(user).then(|| before.of(*user));
            *own = toward(*own, needs.get(user).copied().unwrap_or(0.0), late_at);
            *own > *common
        });
        self.multiples()
    }

    /// Whether K can go no higher, and several users' canaries keep being late. Fewer sessions should then begin.
    pub fn is_at_cap(&self) -> bool {
        let late = || self.window.iter().rev().take(LASTING.1).map(|it| &it.late_users);
        self.multiples().common >= MOST
            && late().filter(|it| !it.is_empty()).count() >= LASTING.0
            && FxHashSet::from_iter(late().flatten()).len() > 1
    }

    fn note(&mut self, user: u64, need: f64) {
        if HEADROOM * need > LEAST {
            self.open.needs.entry(user).and_modify(|it| *it = it.max(need)).or_insert(need);
        }
    }

    /// The need that all users' K has to cover. Each user counts once, and the highest of all never does.
    fn goal(&self, by_user: &FxHashMap<u64, f64>) -> f64 {
        let made_up = self.window.iter().map(|it| it.made_up);
        let mut needs = Vec::from_iter(by_user.values().copied().chain(made_up));
        let answers: usize = self.window.iter().map(|it| it.answers).sum();
        needs.sort_unstable_by(|a, b| b.total_cmp(a));
        needs.get(((LATE_SHARE * answers as f64) as usize).max(1)).copied().unwrap_or(0.0)
    }

    /// A short answer's margin hides that an auditor is slow in all its work, which a long one's would not.
    fn multiples(&self) -> Multiples {
        let mut slowness = Vec::from_iter(self.slowness.iter().copied());
        slowness.sort_unstable_by(|a, b| b.total_cmp(a));
        let steady = HEADROOM * slowness.get(STEADY_ANSWERS / 2).unwrap_or(&0.0);
        Multiples {
            common: self.steered.common.max(steady.min(ARITHMETIC_MULTIPLE_MAX)).min(MOST),
            ..self.steered.clone()
        }
    }
}

/// A `multiple`, one tick closer to covering this `need`. It rises only if an answer was `late_at` some K.
fn toward(multiple: f64, need: f64, late_at: Option<f64>) -> f64 {
    let highest = late_at.map_or(multiple, |it| RISE * it);
    (HEADROOM * need).min(highest).max(FALL * multiple).clamp(LEAST, MOST)
}
