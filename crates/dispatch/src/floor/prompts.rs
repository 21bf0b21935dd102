//! Each user's open prompts. One who sends many at once waits for as many of them as the coin could displace.
//!
//! Feedback alone would raise that user's floor only after its canaries had been late.
//!
//! Invariant: nothing here knows which prompts were displaced.

use std::ops::Range;

use rustc_hash::FxHashMap;

use super::{Schedule, Terms, costs::ARITHMETIC_MULTIPLE_MAX};

/// The displaced work ahead is allowed for up to so many standard deviations over its mean.
const DEVIATIONS: f64 = 2.6;
/// Auditors have time while the coin is expected to give them under so many seconds of these prompts. One user's
/// count for a quarter of that at most.
const BACKLOG_MAX_S: f64 = 2.0;

/// One gateway's.
pub struct Prompts {
    /// Of sessions, which the coin picks.
    share: f64,
    /// Oldest first.
    by_user: FxHashMap<u64, Vec<Open>>,
    next: u64,
    sessions: usize,
}

struct Open {
    number: u64,
    work: f64,
    /// When the reference would be done with it.
    done_s: f64,
}

impl Prompts {
    /// For a coin that picks this `share` of sessions.
    pub fn new(share: f64) -> Self {
        Self { share, by_user: FxHashMap::default(), next: 0, sessions: 0 }
    }

    /// The floor that a session of `user` with these `rows` would have, if it began now.
    pub fn forecast(&self, now_s: f64, terms: &Terms, user: u64, rows: Range<usize>) -> Schedule {
        Schedule::new(now_s, terms, user, (rows, self.ahead(now_s, terms, user)))
    }

    /// Begins such a session, and gives the number by which it [leaves](Self::leave). Call it before the coin is tossed.
    pub fn enter(
        &mut self,
        now_s: f64,
        terms: &Terms,
        user: u64,
        rows: Range<usize>,
    ) -> (Schedule, u64) {
        let (ahead, work) = (self.ahead(now_s, terms, user), terms.costs.prompt(rows.clone()).work);
        let (number, done_s) = (self.next, now_s + multiple(terms, user) * (ahead + work));
        (self.next, self.sessions) = (self.next + 1, self.sessions + 1);
        self.by_user.entry(user).or_default().push(Open { number, work, done_s });
        (Schedule::new(now_s, terms, user, (rows, ahead)), number)
    }

    /// That session has ended.
    pub fn leave(&mut self, user: u64, number: u64) {
        self.sessions -= 1;
        self.handle_first_token(user, number);
    }

    /// That session is past its prompt.
    pub fn handle_first_token(&mut self, user: u64, number: u64) {
        let Some(own) = self.by_user.get_mut(&user) else { return };
        own.retain(|it| it.number != number);
        if own.is_empty() {
            self.by_user.remove(&user);
        }
    }

    /// How many sessions have begun, and whether all have ended.
    pub fn activity(&self) -> (u64, bool) {
        (self.next, self.sessions == 0)
    }

    /// Whether auditors have time for another. If not, no floor could keep a crowd's canaries from being late.
    pub fn has_time(&self) -> bool {
        self.backlog_s() < BACKLOG_MAX_S
    }

    /// Whether they are far past that. A burst is admitted before any of its prompts is open here.
    pub fn is_overrun(&self) -> bool {
        self.backlog_s() >= 2.5 * BACKLOG_MAX_S
    }

    fn backlog_s(&self) -> f64 {
        let own = |open: &Vec<Open>| self.share * open.iter().map(|it| it.work).sum::<f64>();
        self.by_user.values().map(|it| own(it).min(BACKLOG_MAX_S / 4.0)).sum()
    }

    /// The work that a new prompt of `user` may find of its own at the auditors.
    fn ahead(&self, now_s: f64, terms: &Terms, user: u64) -> f64 {
        let open = self.by_user.get(&user).into_iter().flatten().filter(|it| it.done_s > now_s);
        let (sum, squares, last_s) = open.fold((0.0, 0.0, now_s), |(sum, squares, last_s), it| {
            (sum + it.work, squares + it.work * it.work, it.done_s.max(last_s))
        });
        let deviation = f64::sqrt(self.share * (1.0 - self.share) * squares);
        let likely = (self.share * sum + DEVIATIONS * deviation).min(sum);
        // Some of that is done by now.
        likely.min((last_s - now_s) / multiple(terms, user) + DEVIATIONS * deviation)
    }
}

/// How many times its arithmetic a prompt of `user` is allowed.
fn multiple(terms: &Terms, user: u64) -> f64 {
    terms.multiples.of(user).min(ARITHMETIC_MULTIPLE_MAX)
}
