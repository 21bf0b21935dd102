//! The floor: the earliest times at which a language session may pick its tokens. See `crates/gateway/docs/floor.md`.
//!
//! A canary needs each token of the answer that it displaced, and would be the one session that waits if its
//! volunteers were quicker than the reference. So every session is allowed the trips to an auditor, and K times what
//! the reference would take on an idle one. [`Steering`] sets K. Times are seconds from any fixed moment.
//!
//! Invariants:
//! - A [`Schedule`] knows nothing of the coin.
//! - It counts from the session's start, and not from a step's return. So volunteers cannot move it.
//! - A session waits behind its own user's prompts, and behind nobody else's.

mod costs;
mod deadlines;
mod prompts;
mod steering;

use std::{ops::Range, time::Duration};

use rustc_hash::FxHashSet;

pub use self::{
    costs::{Costs, Time},
    deadlines::{Deadlines, Waiting},
    prompts::Prompts,
    steering::{Multiples, Steering, TICK},
};

/// For threads to wake, and for a made-up prompt to be written first.
const MARGIN_S: f64 = 0.0125;
/// A made-up prompt of at most so many rows may have to be listed on disk, which takes this long. Every
/// session of that size leaves so late, or a canary would leave later.
const LISTED_ROWS_MAX: usize = 16;
const LISTING_S: f64 = 0.01;
/// A prompt leaves at most so long before its first token is due, since volunteers drop a session that
/// idles for twice as long.
const LEAD_MAX_S: f64 = 30.0;
/// One user's displaced answers come before others' for one part in so many of an auditor's time at most.
/// So the others take a third longer, and wait for its batch that is under way.
const USERS_PART: f64 = 4.0;
/// Those who may have chosen their displaced answers share such a part, and each further one counts as so many.
const RIVALS_WEIGHT: f64 = 2.0;

/// All that floors are made of. It changes only at fixed times.
#[derive(Clone, Debug, Default)]
pub struct Terms {
    /// The latest that were known.
    pub costs: Costs,
    /// Each user's K.
    pub multiples: Multiples,
}

/// One session's floor. It follows the terms while the session runs.
#[derive(Clone, Debug)]
pub struct Schedule {
    user: u64,
    began_s: f64,
    /// Those of its prompt that the reference would have to compute. On a later turn, the new ones.
    rows: Range<usize>,
    /// What it is allowed on top of those rows.
    margin: Time,
    first: Time,
    /// The highest K that its prompt has met. The reference may have needed that time.
    multiple: f64,
    /// The furthest later token that has been asked for: how many came before it, and when it is due.
    latest: Option<(usize, f64)>,
}

impl Schedule {
    /// For a prompt of `user` with these `rows`, which begins now, behind so many seconds of work `ahead`.
    pub fn new(now_s: f64, terms: &Terms, user: u64, (rows, ahead): (Range<usize>, f64)) -> Self {
        let margin = Time::of(terms.costs.hold_up() + ahead, MARGIN_S);
        let first = margin + terms.costs.prompt(rows.clone());
        let multiple = terms.multiples.of(user);
        Self { user, began_s: now_s, rows, margin, first, multiple, latest: None }
    }

    /// Whose it is.
    pub fn user(&self) -> u64 {
        self.user
    }

    /// The rows of its prompt that count.
    pub fn rows(&self) -> Range<usize> {
        self.rows.clone()
    }

    /// When a prompt of which a canary would make up so many `new_rows` has been listed, if it may have to be.
    pub fn listed_s(&self, new_rows: usize) -> Option<f64> {
        (new_rows <= LISTED_ROWS_MAX).then_some(self.began_s + self.multiple * LISTING_S)
    }

    /// When its prompt may go to the volunteers.
    pub fn leaves_s(&mut self, terms: &Terms) -> f64 {
        self.token_s(terms, 0) - LEAD_MAX_S
    }

    /// When the reference should have spent this `time` on its prompt.
    pub fn part_of_prompt_s(&self, time: Time) -> f64 {
        self.began_s + (self.margin + time).at(self.multiple)
    }

    /// When a token may be picked, after so many `earlier` ones.
    pub fn token_s(&mut self, terms: &Terms, earlier: usize) -> f64 {
        let multiple = terms.multiples.of(self.user);
        let (count, due_s) = self.latest.unwrap_or_else(|| {
            self.multiple = self.multiple.max(multiple);
            (0, self.began_s + self.first.at(self.multiple))
        });
        if earlier <= count {
            return due_s - self.tokens(terms, earlier..count).at(multiple);
        }
        let due_s = due_s + self.tokens(terms, count..earlier).at(multiple);
        self.latest = Some((earlier, due_s));
        due_s
    }

    /// The K that would have been enough for a token that was `ready` then, after so many `earlier` ones.
    pub fn need(&self, terms: &Terms, earlier: usize, ready_s: f64) -> f64 {
        (self.first + self.tokens(terms, 0..earlier)).multiple_in(ready_s - self.began_s)
    }

    /// The same for a prompt that was `listed` then.
    pub fn need_to_list(&self, listed_s: f64) -> f64 {
        (listed_s - self.began_s) / LISTING_S
    }

    fn tokens(&self, terms: &Terms, places: Range<usize>) -> Time {
        terms.costs.tokens(self.rows.end + places.start, places.len())
    }
}

/// A displaced answer that auditors are at work on.
#[derive(Clone, Copy, Debug)]
pub struct UnderWay {
    /// Whose it is.
    pub user: u64,
    /// Users can see which answers were displaced, and this one's may keep far more open than chance gives it.
    pub may_be_chosen: bool,
    /// The seconds that its latest step takes them.
    pub work: f64,
}

/// The deadline to give an auditor for a step of `own`, which is due in so many seconds. It is among `all` of its
/// gateway's, and may be its user's oldest.
pub fn deadline_in(
    due_in_s: f64,
    (own, is_oldest): (UnderWay, bool),
    all: impl Iterator<Item = UnderWay> + Clone,
) -> Duration {
    let users_work =
        || -> f64 { all.clone().filter(|it| it.user == own.user).map(|it| it.work).sum() };
    let work = if own.may_be_chosen {
        let rivals = all.clone().filter(|it| it.may_be_chosen && it.user != own.user);
        let rivals = FxHashSet::from_iter(rivals.map(|it| it.user)).len();
        (1.0 + RIVALS_WEIGHT * rivals as f64) * users_work()
    } else if is_oldest {
        // Its floor has no time for those that began after it.
        own.work
    } else {
        users_work()
    };
    Duration::from_secs_f64(due_in_s.max(USERS_PART * work))
}
