//! Decides which requests begin, which wait, and which are refused. No I/O, and no sight of the canaries' coin.
//!
//! Each user's requests form a line. The first has its *turn*: it is read, and asks for what it [`Wants`]. It begins
//! once that fits in the [books](books), and the lightest user's goes first. **A new limit is a new [`Resource`], and
//! never a new wait.**
//!
//! Invariants:
//! - A request that has not begun after a second gets its [verdict](verdicts): a refusal, or a promise.
//! - A request that waits holds nothing but its connection and its body.
//! - Whatever has begun is never asked about again. So a replay does not wait here.
//! - A user who has no open request takes no memory for long.

mod books;
mod patience;
mod pulse;
mod resources;
#[cfg(test)]
mod tests;
mod verdicts;
mod windows;

use std::collections::VecDeque;

use rustc_hash::FxHashMap;

pub(crate) use self::pulse::Meter;
use self::{
    books::{Amounts, Books},
    patience::Patience,
    verdicts::{Status, Verdicts},
    windows::Windows,
};
pub use self::{
    pulse::{Audits, Pulse, Tokens},
    resources::{Growth, LARGEST_WORK, Lack, Needs, Refusal, Resource, Room, Wants},
};
use crate::limits::{DUE_MS, OWN_WAIT_MAX_MS};

/// While it [is busy](Scheduler::is_busy), the scheduler is to be polled so often.
pub const TICK_MS: u64 = 50;
/// A user is heavy with a third of all sessions and waiting requests, and so many more.
const HEAVY_BY: usize = 7;
/// So it is with two thirds of them, if those are at least so many.
const SEVERAL_REQUESTS: usize = 4;
/// Between two ticks, the search for requests that fit ends at so many that do not.
const MISSES_MAX: usize = 32;

/// Whose a request is.
pub type User = u64;

/// Names an open request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Number(u64);

/// What has become of a request that waited.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Decision {
    /// It is the first of its user's.
    Turn,
    /// It has what it asked for.
    Start {
        /// How many of its sessions may run at a time.
        at_once: usize,
        /// It has waited behind a batch of its user's, which takes nothing from the time for its first step.
        is_of_batch: bool,
    },
    /// It has left the line.
    Refuse(Refusal),
}

/// How the scheduler stands, for operators.
#[derive(Clone, Copy, Debug, Default)]
pub struct Gauges {
    /// For each [`Lack`].
    pub waiting: [usize; Lack::ALL.len()],
    /// Likewise, since the start.
    pub refused: [u64; Lack::ALL.len()],
    /// What is in use, and the window.
    pub sessions: (usize, usize),
    /// Likewise.
    pub prompt_rows: (usize, usize),
}

/// One gateway's.
#[derive(Debug, Default)]
pub struct Scheduler {
    room: Room,
    windows: Windows,
    verdicts: Verdicts,
    numbers_given: u64,
    requests: FxHashMap<Number, Request>,
    accounts: FxHashMap<User, Account>,
    used: Amounts,
    /// Those who have sessions.
    users: usize,
    /// The requests in all lines.
    waiting: usize,
    /// Those of them that have asked, in the order in which they are tried.
    asking: Vec<Number>,
    /// Those that are tried at the next poll, whatever their place.
    to_try: Vec<Number>,
    is_freed: bool,
    /// As of the last tick.
    heavy: Vec<User>,
    ticked_ms: u64,
    /// When a window last kept a request waiting.
    held_back_ms: Option<u64>,
    decisions: VecDeque<(Number, Decision)>,
    refused: [u64; Lack::ALL.len()],
}

#[derive(Debug)]
struct Request {
    user: User,
    held: Amounts,
    /// When its sessions began.
    began_ms: u64,
    /// None unless it is in its user's line.
    status: Option<Status>,
    /// When it joined that.
    came_ms: u64,
    /// What it has asked for, and has yet to get.
    wants: Option<Wants>,
}

#[derive(Debug, Default)]
struct Account {
    held: Amounts,
    line: VecDeque<Number>,
    /// What the first in that last lacked, unless one has begun since.
    refusal: Option<Refusal>,
    /// When the line was last empty, and the longest that it was soon after.
    since_ms: u64,
    burst: usize,
    /// When one last began.
    moved_ms: u64,
    /// When the last that got sessions had come.
    served_ms: u64,
    /// Those in it that have been promised a turn behind its own.
    promised: usize,
    patience: Patience,
}

impl Account {
    fn weight(&self) -> usize {
        self.held[Resource::Sessions] + self.line.len()
    }
}

impl Scheduler {
    /// What there is room for has been looked up anew.
    pub fn handle_room(&mut self, room: Room) {
        self.room = room;
    }

    /// What it was last told.
    pub fn room(&self) -> &Room {
        &self.room
    }

    /// The dispatcher has measured another period.
    pub fn handle_pulse(&mut self, now_ms: u64, pulse: Pulse) {
        self.windows.is_overloaded = !self.verdicts.is_calm(now_ms);
        self.windows.handle_pulse(now_ms, pulse, self.used[Resource::Sessions], &self.room);
    }

    /// Whether tokens are late, or a window has lately kept a request waiting. The dispatcher has to know that for the next.
    pub fn is_full(&self, now_ms: u64) -> bool {
        self.windows.is_late() || self.held_back_ms.is_some_and(|at_ms| now_ms < at_ms + DUE_MS)
    }

    /// A request of `user` has come. It has to be [closed](Self::close).
    pub fn open(&mut self, now_ms: u64, user: User) -> Result<Number, Refusal> {
        if self.accounts.len() == self.accounts.capacity() {
            self.accounts.retain(|_, it| {
                it.held[Resource::Requests] > 0 || !it.patience.is_whole(now_ms, OWN_WAIT_MAX_MS)
            });
            // Room for as many again, so that sweeps stay rare.
            self.accounts.reserve(self.accounts.len().max(1_024));
        }
        self.accounts.entry(user).or_default();
        self.numbers_given += 1;
        let (number, held) = (Number(self.numbers_given), Amounts::default());
        self.requests.insert(
            number,
            Request { user, held, began_ms: 0, status: None, came_ms: 0, wants: None },
        );
        let taken = self.take(number, &[(Resource::Requests, 1)]);
        taken.map(|()| number).inspect_err(|_| _ = self.requests.remove(&number))
    }

    /// Books all that is `wanted` at once, or nothing.
    pub fn take(&mut self, number: Number, wanted: &[(Resource, usize)]) -> Result<(), Refusal> {
        let taken = self.book(number, false, |books| books.take(wanted));
        taken.inspect_err(|why| self.refused[why.lack() as usize] += 1)
    }

    /// A request joins its user's line. [`Decision::Turn`] follows, unless it is refused.
    pub fn join(&mut self, now_ms: u64, number: Number) {
        let (request, account) = self.find(number);
        (request.status, request.came_ms) = (Some(Status::Unjudged), now_ms);
        account.line.push_back(number);
        let user = request.user;
        if account.line.len() == 1 {
            (account.since_ms, account.burst, account.refusal) = (now_ms, 0, None);
            self.decisions.push_back((number, Decision::Turn));
        }
        self.waiting += 1;
        self.verdicts.handle_arrival(now_ms, number, self.heavy.contains(&user));
    }

    /// The request whose turn it is `wants` this. [`Decision::Start`] follows, unless it is refused.
    pub fn ask(&mut self, number: Number, wants: Wants) {
        wants.sessions.inspect(|(_, needs)| self.verdicts.handle_needs(needs));
        self.find(number).0.wants = Some(wants);
        self.asking.push(number);
        self.to_try.push(number);
    }

    /// It leaves the line, if it is in that, and keeps what it holds.
    pub fn leave(&mut self, number: Number) {
        if self.requests.contains_key(&number) {
            self.set_status(number, None);
        }
    }

    /// It gives back all that it holds of `these`.
    pub fn release(&mut self, now_ms: u64, number: Number, these: &[Resource]) {
        let freed = self.requests[&number].held.only(these);
        self.give_back(now_ms, number, freed);
    }

    /// It is over.
    pub fn close(&mut self, now_ms: u64, number: Number) {
        self.leave(number);
        self.give_back(now_ms, number, self.requests[&number].held);
        self.requests.remove(&number);
    }

    /// The next decision. Whether `auditors` could take the answer of a user's canary is asked of every session.
    pub fn poll(
        &mut self,
        now_ms: u64,
        auditors: &dyn Fn(User) -> Result<(), Refusal>,
    ) -> Option<(Number, Decision)> {
        if self.decisions.is_empty() && self.waiting > 0 {
            let is_tick = now_ms >= self.ticked_ms + TICK_MS;
            if is_tick {
                self.rank(now_ms);
            }
            self.start_those_that_fit(now_ms, is_tick, auditors);
            if is_tick {
                self.ticked_ms = now_ms;
                self.give_verdicts(now_ms);
            }
        }
        self.decisions.pop_front()
    }

    /// Whether it has to be polled, and told of the pool, every [`TICK_MS`].
    pub fn is_busy(&self) -> bool {
        self.waiting > 0 || self.room.has_sessions && self.used[Resource::Sessions] > 0
    }

    /// See [`Gauges`].
    pub fn gauges(&self) -> Gauges {
        let mut waiting = Gauges::default().waiting;
        for account in self.accounts.values() {
            waiting[account.refusal.map_or(Lack::Turn, Refusal::lack) as usize] +=
                account.line.len();
        }
        Gauges {
            waiting,
            refused: self.refused,
            sessions: (self.used[Resource::Sessions], self.windows.sessions(&self.room).0),
            prompt_rows: (self.used[Resource::Work], self.windows.prompt_rows(&self.room)),
        }
    }

    fn find(&mut self, number: Number) -> (&mut Request, &mut Account) {
        let request = self.requests.get_mut(&number).expect("it is open");
        let account = self.accounts.get_mut(&request.user).expect("kept while a request is open");
        (request, account)
    }

    /// The one place where a request's status changes. With none it leaves its line, and the next has its turn.
    fn set_status(&mut self, number: Number, status: Option<Status>) {
        let (request, account) = self.find(number);
        let Some(before) = std::mem::replace(&mut request.status, status) else { return };
        let count = |it: Option<Status>, kind| usize::from(it == Some(kind));
        account.promised += count(status, Status::BehindOwn);
        account.promised -= count(Some(before), Status::BehindOwn);
        if status.is_none() {
            let place = account.line.iter().position(|it| *it == number).expect("it is in line");
            account.line.remove(place);
            request.wants = None;
            let next = account.line.front().copied().filter(|_| place == 0);
            self.decisions.extend(next.map(|it| (it, Decision::Turn)));
            self.waiting -= 1;
        }
        self.verdicts.promised += count(status, Status::Promised);
        self.verdicts.promised -= count(Some(before), Status::Promised);
    }

    fn refuse(&mut self, number: Number, why: Refusal) {
        self.refused[why.lack() as usize] += 1;
        self.decisions.push_back((number, Decision::Refuse(why)));
        self.leave(number);
    }

    fn give_back(&mut self, now_ms: u64, number: Number, freed: Amounts) {
        let (request, account) = self.find(number);
        request.held.subtract(&freed);
        account.held.subtract(&freed);
        let was_last = freed[Resource::Sessions] > 0 && account.held[Resource::Sessions] == 0;
        let (first, lasted_ms) = (account.line.front().copied(), now_ms - request.began_ms);
        if freed[Resource::Sessions] > 0 {
            self.windows.handle_end(lasted_ms);
        }
        self.used.subtract(&freed);
        self.users -= usize::from(was_last);
        self.verdicts.handle_release(now_ms, &freed);
        self.to_try.extend(first);
        // A flood of refusals frees only connections and bodies, for which nobody waits.
        let mut rest = freed;
        rest.subtract(&freed.only(&[Resource::Requests, Resource::BodyBytes]));
        self.is_freed |= rest != Amounts::default();
    }

    /// Makes a `change` to the books, in the name of one request.
    fn book<T>(
        &mut self,
        number: Number,
        is_due: bool,
        change: impl FnOnce(&mut Books<'_>) -> Result<T, Refusal>,
    ) -> Result<T, Refusal> {
        let Request { user, held, came_ms, .. } = self.requests[&number];
        let Account { held: own, served_ms, .. } = self.accounts[&user];
        let (mut excused, mut after_ms) = (Amounts::default(), 0);
        if !self.heavy.contains(&user) {
            after_ms = came_ms.saturating_sub(served_ms);
            self.heavy
                .iter()
                .filter_map(|it| self.accounts.get(it))
                .for_each(|it| excused.add(&it.held));
        }
        let Self { ref room, ref windows, used, users, .. } = *self;
        let mut books = Books { room, windows, used, users, own, held, excused, is_due, after_ms };
        let result = change(&mut books)?;
        self.users +=
            usize::from(own[Resource::Sessions] == 0 && books.own[Resource::Sessions] > 0);
        let Books { used, own, held, .. } = books;
        self.used = used;
        let (request, account) = self.find(number);
        (request.held, account.held) = (held, own);
        Ok(result)
    }

    fn is_heavy(&self, account: &Account) -> bool {
        let all = self.used[Resource::Sessions] + self.waiting;
        account.weight() >= (all / 3 + HEAVY_BY).min(SEVERAL_REQUESTS.max(2 * all / 3))
    }

    /// Finds the heavy users, and puts those who have asked in order: the due, and then the lightest users'.
    fn rank(&mut self, now_ms: u64) {
        let heavy = self.accounts.iter().filter(|(_, it)| self.is_heavy(it));
        self.heavy = heavy.map(|(user, _)| *user).collect();
        let mut asking = std::mem::take(&mut self.asking);
        asking.retain(|it| self.requests.get(it).is_some_and(|it| it.wants.is_some()));
        asking.sort_by_cached_key(|number| {
            let request = &self.requests[number];
            let weight = (!request.is_due(now_ms)).then(|| self.accounts[&request.user].weight());
            // In an overload most are refused anyway, so those that are not may as well wait little.
            let is_hasty =
                request.status == Some(Status::Unjudged) && !self.verdicts.is_calm(now_ms);
            (weight, if is_hasty { u64::MAX - number.0 } else { number.0 })
        });
        asking.dedup();
        self.asking = asking;
    }

    fn start_those_that_fit(
        &mut self,
        now_ms: u64,
        is_tick: bool,
        auditors: &dyn Fn(User) -> Result<(), Refusal>,
    ) {
        if std::mem::take(&mut self.is_freed) || is_tick {
            let mut misses = 0;
            for at in 0..self.asking.len() {
                misses +=
                    usize::from(self.try_start(now_ms, self.asking[at], auditors) == Some(false));
                if misses >= MISSES_MAX && !is_tick {
                    break;
                }
            }
        }
        while let Some(number) = self.to_try.pop() {
            self.try_start(now_ms, number, auditors);
        }
    }

    /// Whether it has begun. None if it was not asking.
    fn try_start(
        &mut self,
        now_ms: u64,
        number: Number,
        auditors: &dyn Fn(User) -> Result<(), Refusal>,
    ) -> Option<bool> {
        let request = self.requests.get_mut(&number)?;
        let (wants, user, is_due) = (request.wants.take()?, request.user, request.is_due(now_ms));
        let started = self.book(number, is_due, |books| match books.start(&wants)? {
            0 => Ok(0),
            at_once => auditors(user).map(|()| at_once),
        });
        // A line that moves only as its requests fail is no batch.
        let is_answering = self.windows.is_answering(now_ms);
        let (request, account) = self.find(number);
        account.refusal = started.err();
        match started {
            Ok(at_once) => {
                request.began_ms = now_ms;
                if at_once > 0 {
                    account.served_ms = request.came_ms;
                }
                if is_answering {
                    account.moved_ms = now_ms;
                }
                let is_of_batch = request.status == Some(Status::BehindOwn) && is_answering;
                self.set_status(number, Some(Status::Begun));
                self.decisions.push_back((number, Decision::Start { at_once, is_of_batch }));
                self.release(now_ms, number, &[Resource::BodyBytes]);
            }
            Err(never @ Refusal::TooLarge { .. }) => self.refuse(number, never),
            Err(why) => {
                request.wants = Some(wants);
                if matches!(why, Refusal::Full(Lack::Sessions | Lack::Prompts)) {
                    self.held_back_ms = Some(now_ms);
                }
            }
        }
        Some(started.is_ok())
    }
}
