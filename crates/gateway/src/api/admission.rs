//! The admission queue for users' requests: what one user may take of a gateway and of its pool.
//!
//! A user is held to *rates*, such as tokens a minute, and to a share of each [`Resource`]. A request
//! that is over its user's share of the pool waits here, behind that user's own, and not at the
//! volunteers, where everybody's requests would wait behind it.
//!
//! Invariants:
//! - A user gets more of a resource only in proportion to what would be left of it. So there is
//!   room for a user who has none.
//! - What a request takes is known, tested as a whole, and booked, before it starts.
//! - Memory is never overbooked, and the largest request fits beside all that any one user holds.
//!   For anything else, a user's first request never waits. Nor do short ones wait for others' caches.
//! - No user has over four fifths of the pool's sessions, however short they are.
//! - While the pool computes all that it can, users share only the sessions that it keeps moving.
//! - A user who owes nothing and has no open request takes no memory for long.
//! - A language request whose turn would not come in time is refused at once; see [`Line`].

mod line;

use std::{sync::Arc, time::Duration};

use axum::http::StatusCode;
use hearthmesh_dispatch::{
    Carried, LIKELY_ANSWER_ROWS, SHORT_SESSION_ROWS, SessionError::Overloaded,
};
use hearthmesh_engine::{Booking, PLANNED_ROWS};
use hearthmesh_host::{
    http::{Problem, keep_open, kept_open_max},
    operator::{Grant, UserId},
};
use hearthmesh_protocol::STEP_ROWS_MAX;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::{
    sync::{Notify, OwnedMutexGuard},
    time::{Instant, sleep_until, timeout},
};

use self::line::Line;
use super::usage::{Tab, Usage};

/// A user may hold so much of a resource for each unit that stays free: four fifths, if alone.
const HELD_FOR_EACH_FREE: usize = 4;
/// A user may have so many sessions of up to so many rows that book no caches. Where others hold all of
/// those, the seconds that a volunteer can sit on a step would otherwise hold up all of a user's requests.
const SHORT_SESSIONS: usize = 64;
/// All users' together fit in the quarter of the caches that is kept for retries.
const SHORT_ROWS: usize = SHORT_SESSION_ROWS as usize;
/// The stand-in's largest request is so much [`Resource::Work`], and its smallest is 1.
pub const LARGEST_WORK: usize = 16;
/// Of each kind of memory, a request may have a third and a user a half.
const REQUESTS_IN_MEMORY: usize = 3;
const USERS_IN_MEMORY: usize = 2;
/// How long a request may wait: the stand-in's, and a language model's. A batch job with one key
/// would rather wait than be refused, but many clients give up after 30 s, and never learn why.
const WAIT_MAX: [Duration; 2] = [Duration::from_secs(6), Duration::from_secs(25)];
/// The same while the pool computes all that it can. Each step before and after that wait may then take seconds.
const CROWDED_WAIT_MAX: Duration = Duration::from_secs(18);
/// Open requests beyond those for which there are sessions. A longer line would only be refused later.
const WAITING_MAX: usize = 4_000;
/// How often the pool's room is looked up, and a request that waits for others' tries again.
const RECHECK: Duration = Duration::from_millis(250);

/// What a request holds for a while.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Resource {
    /// Open requests, waiting or not. Each has a connection.
    Requests,
    /// Of bodies that are arriving, or whose requests wait.
    BodyBytes,
    /// Sessions under way.
    Sessions,
    /// Their inputs, which the gateway keeps for retries and audits.
    InputBytes,
    /// Their schemas, and their answers until those have been read.
    AnswerBytes,
    /// The most that the processes of their grammars may take.
    GrammarBytes,
    /// What volunteers have been given and have yet to answer: for a language model, rows of prompts.
    Work,
    /// Sessions that have KV caches. Volunteers count a short one like any other.
    Caches,
    /// Those of them that soon end, and book no rows.
    ShortSessions,
    /// Rows of the volunteers' KV caches.
    CacheRows,
}

impl Resource {
    /// What is free again once a request's sessions have ended.
    pub const OF_SESSIONS: [Self; 7] = [
        Self::Sessions,
        Self::InputBytes,
        Self::GrammarBytes,
        Self::Work,
        Self::Caches,
        Self::ShortSessions,
        Self::CacheRows,
    ];

    /// If it is memory, what for.
    fn memory_for(self) -> Option<&'static str> {
        match self {
            Self::InputBytes => Some("its prompt"),
            Self::AnswerBytes => Some("its answer"),
            Self::GrammarBytes => Some("its schemas"),
            _ => None,
        }
    }
}

/// What each of a request's sessions takes.
#[derive(Clone, Copy)]
pub struct Needs {
    pub work: usize,
    /// None if it has no cache.
    pub rows: Option<Growth>,
    pub input_bytes: usize,
}

/// The rows of a session's cache.
#[derive(Clone, Copy)]
pub struct Growth {
    /// Those that it is sure to have.
    pub prompt: usize,
    /// The most that it may come to have.
    pub most: usize,
}

type Amounts = [usize; Resource::CacheRows as usize + 1];

/// What the pool has room for.
#[derive(Clone, Copy)]
pub struct Room {
    pub pipelines: usize,
    /// Those of all stages that can be reached, in whole pipelines.
    pub volunteers: usize,
    /// The sessions of the planned length that the tightest stage has caches for.
    pub sessions: usize,
    /// The sessions that the pool keeps moving, while it computes all that it can.
    pub sessions_carried: Option<Carried>,
    /// What that length is, and what any other counts for.
    pub booking: Booking,
    /// The bytes of the largest input that the model takes.
    pub input_bytes: usize,
    /// All the memory of the gateway's machine.
    pub machine_bytes: usize,
}

impl Room {
    /// The most of `what` for one user, and for all together.
    fn limits(self, what: Resource, has_sessions: bool) -> (usize, usize) {
        const ANY: usize = usize::MAX;
        let cache_rows = self.sessions.saturating_mul(self.booking.planned_rows());
        let memory = |all: usize| (all / USERS_IN_MEMORY, all);
        // Room for a stall of a few seconds, and for each pipeline's long links.
        let sessions_min = 2_048 + 32 * self.pipelines;
        let sessions = if has_sessions { sessions_min.max(self.sessions) } else { sessions_min };
        match what {
            Resource::Requests => {
                (2_048, kept_open_max().min(sessions.saturating_add(WAITING_MAX)))
            }
            Resource::BodyBytes => (64 << 20, 512 << 20),
            Resource::Sessions => {
                (ANY, self.sessions_carried.map_or(sessions, |it| sessions.min(it.most)))
            }
            Resource::InputBytes => memory((REQUESTS_IN_MEMORY * self.input_bytes).max(2 << 30)),
            Resource::AnswerBytes => memory(2 << 30),
            // Few grammars come near their limits.
            Resource::GrammarBytes => memory((self.machine_bytes / 2).max(4 << 30)),
            // With nobody to reach the pool is down, and the session will say so.
            Resource::Work | Resource::Caches | Resource::CacheRows
                if has_sessions && self.volunteers == 0 =>
            {
                (ANY, ANY)
            }
            // One step of a prompt keeps a volunteer busy, and a second is ready for it.
            Resource::Work if has_sessions => (2 * self.volunteers * STEP_ROWS_MAX as usize, ANY),
            // Enough for one user to keep each pipeline busy over long links.
            Resource::Work => ((64 * self.pipelines).clamp(128, 1_024), ANY),
            Resource::Caches => {
                (self.sessions - self.sessions.div_ceil(HELD_FOR_EACH_FREE + 1), ANY)
            }
            Resource::ShortSessions => (SHORT_SESSIONS, cache_rows / PLANNED_ROWS),
            Resource::CacheRows => (ANY, cache_rows),
        }
    }
}

/// What is counted at a rate.
#[derive(Clone, Copy)]
pub enum Meter {
    Requests,
    Lookups,
    Lists,
    FullChecks,
    FurtherRoutes,
    Tokens,
}

/// One unit is earned `every` so often, and a `burst` of them may be spent ahead.
#[derive(Clone, Copy)]
pub struct Rate {
    meter: Meter,
    pub every: Duration,
    pub burst: u32,
}

/// A list scans the answer book.
pub const LISTS: Rate = Rate { meter: Meter::Lists, every: Duration::from_secs(1), burst: 30 };
/// A full check costs about seven times what an answer does on average.
pub const FULL_CHECKS: Rate =
    Rate { meter: Meter::FullChecks, every: Duration::from_secs(180), burst: 20 };

impl Rate {
    /// So many in each `period_s`, all of which may be spent at once. 0 is no limit.
    pub fn of(meter: Meter, burst: u32, period_s: u64) -> Self {
        Self {
            meter,
            every: Duration::from_secs(period_s).checked_div(burst).unwrap_or_default(),
            burst,
        }
    }

    /// Two seconds' worth may come at once.
    fn of_calls(meter: Meter, per_s: u32) -> Self {
        Self::of(meter, per_s.saturating_mul(2), 2)
    }

    fn of_tokens(per_min: u32) -> Self {
        Self::of(Meter::Tokens, per_min, 60)
    }
}

/// What is left of a [`Rate`] just now.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Allowance {
    pub limit: u32,
    pub remaining: u32,
    /// When it will be at its limit again, if nothing is spent.
    pub full_in: Duration,
}

pub struct Admission {
    pub usage: Arc<Usage>,
    has_sessions: bool,
    look_up: Box<dyn Fn() -> Room + Send + Sync>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// With when it was looked up.
    room: Option<(Room, Instant)>,
    used: Amounts,
    users: FxHashMap<UserId, Account>,
}

#[derive(Default)]
struct Account {
    held: Amounts,
    /// For each meter, when what was spent will have been earned.
    paid_until: [Option<Instant>; Meter::Tokens as usize + 1],
    queue: Arc<Queue>,
}

/// One user's waiting requests. Only the first looks for room.
#[derive(Default)]
struct Queue {
    turn: Arc<tokio::sync::Mutex<()>>,
    freed: Notify,
    line: Mutex<Line>,
}

/// A request counts in its user's [`Line`] for as long as it keeps this.
struct InLine {
    queue: Arc<Queue>,
    deadline: Instant,
}

impl Drop for InLine {
    fn drop(&mut self) {
        self.queue.line.lock().leave(Instant::now(), self.deadline);
    }
}

/// One open request. What it holds is given back when this is dropped.
pub struct Slot {
    pub user: UserId,
    /// See [`Grant::is_one_person`].
    pub is_one_person: bool,
    admission: Arc<Admission>,
    tokens: Rate,
    tab: Mutex<Tab>,
    queue: Arc<Queue>,
    held: Mutex<Amounts>,
}

/// A request is the first of its user's for as long as it keeps this.
pub struct Turn {
    _first: OwnedMutexGuard<()>,
    _in_line: Option<InLine>,
    /// When it began to wait.
    pub since: Instant,
}

impl State {
    fn account(&mut self, user: UserId) -> &mut Account {
        if self.users.len() == self.users.capacity() {
            let now = Some(Instant::now());
            self.users.retain(|_, it| {
                Arc::strong_count(&it.queue) > 1 || it.paid_until.iter().any(|until| *until > now)
            });
            // Room for as many again, so that sweeps stay rare.
            self.users.reserve(self.users.len().max(1024));
        }
        self.users.entry(user).or_default()
    }
}

impl Admission {
    /// For a language model's pool if it `has_sessions`, and else for the stand-in's.
    pub fn new(has_sessions: bool, room: impl Fn() -> Room + Send + Sync + 'static) -> Arc<Self> {
        let (usage, state) = Default::default();
        Arc::new(Self { usage, has_sessions, look_up: Box::new(room), state })
    }

    /// Opens a request for an answer.
    pub fn open(self: &Arc<Self>, grant: &Grant<'_>) -> Result<Slot, Problem> {
        let user = grant.user_id();
        self.pace(Meter::Requests, user, grant.requests_per_s)?;
        let queue = self.state.lock().account(user).queue.clone();
        let (tokens, tab) =
            (Rate::of_tokens(grant.tokens_per_min), Mutex::new(self.usage.open(grant)));
        let slot = Slot {
            user,
            is_one_person: grant.is_one_person,
            admission: self.clone(),
            tokens,
            tab,
            queue,
            held: Mutex::default(),
        };
        slot.take(&[(Resource::Requests, 1)])?;
        if !self.has_sessions {
            // The stand-in has no tokens to count.
            let mut tab = slot.tab.lock();
            tab.reserve(1)?;
            tab.charge(1);
        }
        Ok(slot)
    }

    /// What is left of a user's requests and tokens, where `grant` limits those.
    pub fn allowances(&self, grant: &Grant<'_>) -> [Option<Allowance>; 2] {
        let tokens_per_min = if self.has_sessions { grant.tokens_per_min } else { 0 };
        let rates = [
            Rate::of_calls(Meter::Requests, grant.requests_per_s),
            Rate::of_tokens(tokens_per_min),
        ];
        let (user, now) = (grant.user_id(), Instant::now());
        let paid_until =
            self.state.lock().users.get(&user).map(|it| it.paid_until).unwrap_or_default();
        rates.map(|Rate { meter, every, burst }| {
            let full_in = paid_until[meter as usize].map_or(Duration::ZERO, |until| until - now);
            let owed = (!every.is_zero()).then(|| full_in.as_nanos().div_ceil(every.as_nanos()))?;
            let remaining = burst.saturating_sub(owed.try_into().unwrap_or(u32::MAX));
            Some(Allowance { limit: burst, remaining, full_in })
        })
    }

    /// Spends `count` units, or says how long the user has to wait for them. More than a burst is
    /// taken from a user who owes nothing.
    pub fn spend(&self, user: UserId, rate: Rate, count: usize) -> Result<(), Duration> {
        self.change_debt(user, rate, |owed| {
            let (cost, burst) = (rate.every * count as u32, rate.every * rate.burst);
            let wait = (owed + cost.min(burst)).saturating_sub(burst);
            if wait.is_zero() { Ok(owed + cost) } else { Err(wait) }
        })
    }

    /// Corrects what was `spent` ahead to what was `used`.
    pub fn correct(&self, user: UserId, rate: Rate, spent: usize, used: usize) {
        let [spent, used] = [spent, used].map(|count| rate.every * count as u32);
        _ = self.change_debt(user, rate, |owed| Ok((owed + used).saturating_sub(spent)));
    }

    /// Holds a user to the `per_s` calls in their token.
    pub fn pace(&self, meter: Meter, user: UserId, per_s: u32) -> Result<(), Problem> {
        self.spend(user, Rate::of_calls(meter, per_s), 1).map_err(|_| {
            Problem::too_many(format!("this token allows {per_s} requests a second; slow down"))
        })
    }

    fn change_debt(
        &self,
        user: UserId,
        rate: Rate,
        change: impl FnOnce(Duration) -> Result<Duration, Duration>,
    ) -> Result<(), Duration> {
        if !rate.every.is_zero() {
            let (mut state, now) = (self.state.lock(), Instant::now());
            let until = &mut state.account(user).paid_until[rate.meter as usize];
            *until = Some(now + change(until.map_or(Duration::ZERO, |until| until - now))?);
        }
        Ok(())
    }

    /// What the pool had room for a moment ago.
    fn room(&self) -> Room {
        let (room, now) = (&mut self.state.lock().room, Instant::now());
        // A pool that was down has no limits, and that must not outlast its return.
        room.take_if(|(it, at)| now >= *at + RECHECK || (self.has_sessions && it.volunteers == 0));
        room.get_or_insert_with(|| ((self.look_up)(), now)).0
    }

    /// How long a request may wait, as things stand.
    fn wait_max(&self) -> Duration {
        match self.room().sessions_carried {
            Some(_) => CROWDED_WAIT_MAX,
            None => WAIT_MAX[usize::from(self.has_sessions)],
        }
    }

    /// For a request that has waited `since` then. The pool may become crowded meanwhile.
    async fn until_out_of_time(&self, since: Instant) {
        sleep_until(since + self.wait_max().min(CROWDED_WAIT_MAX)).await;
        sleep_until(since + self.wait_max()).await;
    }

    /// The refusal of a user who has too much already. The stand-in's clients know that as a 503.
    fn over_share(&self) -> Problem {
        let why = "your requests fill your share of the pool; ask for less at once";
        if self.has_sessions { Problem::too_many(why) } else { Overloaded.into() }
    }
}

impl Slot {
    /// Takes all that is `wanted`, or nothing.
    pub fn take(&self, wanted: &[(Resource, usize)]) -> Result<(), Problem> {
        let Admission { has_sessions, state, .. } = &*self.admission;
        let (mut held, room) = (self.held.lock(), self.admission.room());
        let State { used, users, .. } = &mut *state.lock();
        let own = &mut users.get_mut(&self.user).expect("kept while it has a slot").held;
        let mut taken = Amounts::default();
        for &(what, more) in wanted.iter().filter(|(_, more)| *more > 0) {
            let ((each, all), at) = (room.limits(what, *has_sessions), what as usize);
            taken[at] = more;
            // A body that is arriving is measured by the others, so that one of any size gets in.
            let (mine, more) = if what == Resource::BodyBytes { (held[at], 0) } else { (0, more) };
            let (own, free) = (own[at] - mine, all.saturating_sub(used[at] - mine));
            let shared = match (what, room.sessions_carried) {
                (Resource::Sessions, Some(it)) => free.min(it.shared.saturating_sub(used[at])),
                _ => free,
            };
            let share = shared.saturating_sub(more).saturating_mul(HELD_FOR_EACH_FREE);
            let fits = own + more <= each.min(share);
            match (what, what.memory_for()) {
                (_, Some(purpose)) if held[at] + more > all / REQUESTS_IN_MEMORY => {
                    return Err(too_large(purpose, held[at] + more, all / REQUESTS_IN_MEMORY));
                }
                _ if own > 0 && !fits => return Err(self.admission.over_share()),
                // A user's first session may be longer than its share of the caches, since most answers
                // end long before `max_tokens`, and it waits for its route's rows. But it books no
                // more than that share, or others' requests would wait for rows that nobody uses.
                (Resource::CacheRows, _) if !fits => {
                    let share = free / (HELD_FOR_EACH_FREE + 1) * HELD_FOR_EACH_FREE;
                    taken[at] = more.min(share.max(PLANNED_ROWS));
                }
                (_, Some(_)) if !fits => return Err(Overloaded.into()),
                _ if free == 0 => return Err(Overloaded.into()),
                _ => {}
            }
        }
        for amounts in [used, own, &mut *held] {
            amounts.iter_mut().zip(taken).for_each(|(amount, more)| *amount += more);
        }
        Ok(())
    }

    /// Gives back all that it holds of `these`.
    pub fn release(&self, these: &[Resource]) {
        self.release_each(these.iter().map(|what| *what as usize));
    }

    fn release_each(&self, these: impl Iterator<Item = usize>) {
        let mut held = self.held.lock();
        let State { used, users, .. } = &mut *self.admission.state.lock();
        let own = &mut users.get_mut(&self.user).expect("kept while it has a slot").held;
        for at in these {
            let amount = std::mem::take(&mut held[at]);
            (used[at], own[at]) = (used[at] - amount, own[at] - amount);
        }
        self.queue.freed.notify_one();
    }

    /// Waits behind the user's earlier requests, with a body of so many `bytes`.
    pub async fn turn(&self, bytes: usize) -> Result<Turn, Problem> {
        self.take(&[(Resource::BodyBytes, bytes)])?;
        let since = Instant::now();
        let deadline = since + self.admission.wait_max();
        // The stand-in's wait is short, and no longer than a fault may hold up a healthy pool.
        let join = || self.join_line(since, deadline);
        let _in_line = self.admission.has_sessions.then(join).transpose()?;
        let first = async {
            tokio::select! {
                biased;
                first = self.queue.turn.clone().lock_owned() => Ok(first),
                () = self.admission.until_out_of_time(since) => Err(self.admission.over_share()),
            }
        };
        let _first = keep_open(first).await?;
        Ok(Turn { _first, _in_line, since })
    }

    fn join_line(&self, now: Instant, deadline: Instant) -> Result<InLine, Problem> {
        let running = self.held_by_user(Resource::Sessions);
        let mut line = self.queue.line.lock();
        if line.is_too_long(now, deadline - now, running) {
            return Err(self.admission.over_share());
        }
        line.join(now);
        Ok(InLine { queue: self.queue.clone(), deadline })
    }

    fn held_by_user(&self, what: Resource) -> usize {
        self.admission.state.lock().users[&self.user].held[what as usize]
    }

    /// Waits until it can take all that is `wanted`.
    pub async fn wait_for(&self, turn: &Turn, wanted: &[(Resource, usize)]) -> Result<(), Problem> {
        self.wait_until(turn, || self.take(wanted)).await
    }

    async fn wait_until(
        &self,
        turn: &Turn,
        take: impl Fn() -> Result<(), Problem>,
    ) -> Result<(), Problem> {
        while let Err(refusal) = take() {
            if refusal.status == StatusCode::BAD_REQUEST
                || turn.since.elapsed() >= self.admission.wait_max()
            {
                return Err(refusal);
            }
            _ = keep_open(timeout(RECHECK, self.queue.freed.notified())).await;
        }
        Ok(())
    }

    /// Waits until it can take what its request needs as a `whole`, and what one session `needs`.
    /// Then takes that for as many more of its `sessions` as fit now, and gives how many it has.
    pub async fn start(
        &self,
        turn: &Turn,
        whole: &[(Resource, usize)],
        (sessions, needs): (usize, Needs),
    ) -> Result<usize, Problem> {
        let is_short = sessions == 1 && needs.rows.is_some_and(|rows| rows.most <= SHORT_ROWS);
        let session = [
            (Resource::Sessions, 1),
            (Resource::InputBytes, needs.input_bytes),
            (Resource::Work, needs.work),
            (Resource::Caches, usize::from(needs.rows.is_some())),
            (Resource::CacheRows, needs.rows.map_or(0, |rows| self.rows_to_book(rows, sessions))),
        ];
        let with_rows = [whole, &session].concat();
        let without = [whole, &session[..4], &[(Resource::ShortSessions, 1)]].concat();
        // A short one takes whichever kind of room is free first, since its user's others wait behind it.
        let take = || match is_short && self.take(&without).is_ok() {
            true => Ok(()),
            false => self.take(&with_rows),
        };
        self.wait_until(turn, take).await?;
        self.release(&[Resource::BodyBytes]);
        Ok(1 + (1..sessions).take_while(|_| self.take(&session).is_ok()).count())
    }

    /// What each of a request's `sessions` books of the caches.
    fn rows_to_book(&self, Growth { prompt, most }: Growth, sessions: usize) -> usize {
        let booking = self.admission.room().booking;
        let held = self.held_by_user(Resource::CacheRows);
        let books_likely = booking == Booking::Paged && held == 0 && sessions == 1;
        let likely = most.min(prompt + LIKELY_ANSWER_ROWS as usize);
        booking.cache_rows(if books_likely { likely } else { most })
    }

    /// Pays for so many of the model's `tokens` ahead.
    pub fn prepay(&self, tokens: usize) -> Result<(), Problem> {
        self.tab.lock().reserve(tokens)?;
        self.admission.spend(self.user, self.tokens, tokens).map_err(|wait| {
            let (rate, wait_s) = (self.tokens.burst, wait.as_secs() + 1);
            let why = format!("this key allows {rate} tokens a minute; try again in {wait_s} s");
            Problem { wait, ..Problem::too_many(why) }
        })
    }

    /// Corrects the tokens that were `prepaid` to those that were `used`.
    pub fn settle(&self, prepaid: usize, used: usize) {
        self.admission.correct(self.user, self.tokens, prepaid, used);
        self.tab.lock().charge(used);
    }
}

fn too_large(purpose: &str, bytes: usize, limit: usize) -> Problem {
    let (mib, limit_mib) = (bytes.div_ceil(1 << 20), limit >> 20);
    Problem::bad_request(format!(
        "this request may need {mib} MiB for {purpose}, and the limit is {limit_mib} MiB; ask for \
         fewer choices, tokens or log-probabilities, or give a smaller schema"
    ))
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.release_each(0..Amounts::default().len());
    }
}

#[cfg(test)]
mod tests {
    use std::iter::from_fn;

    use futures::FutureExt;
    use tokio::time::{advance, sleep};

    use super::*;

    const ROOM: Room = Room {
        pipelines: 2,
        volunteers: 16,
        sessions: 100,
        sessions_carried: None,
        booking: Booking::Doubling,
        input_bytes: 4 << 30,
        machine_bytes: 0,
    };
    const CACHE_ROWS: usize = ROOM.sessions * PLANNED_ROWS;

    fn admission() -> Arc<Admission> {
        Admission::new(true, || ROOM)
    }

    fn open(admission: &Arc<Admission>, user: u64, tokens_per_min: u32) -> Result<Slot, Problem> {
        admission.open(&Grant { tokens_per_min, ..Grant::unlimited(&user.to_string(), 0) })
    }

    /// A request for `choices` sessions of so many `rows`, and how many of them run at once.
    async fn ask(
        admission: &Arc<Admission>,
        user: u64,
        (work, choices, rows): (usize, usize, usize),
    ) -> Result<(Slot, usize), Problem> {
        let slot = open(admission, user, 0)?;
        let turn = slot.turn(1).await?;
        let needs = Needs { work, rows: Some(Growth { prompt: work, most: rows }), input_bytes: 1 };
        let at_once = slot.start(&turn, &[], (choices, needs)).await?;
        Ok((slot, at_once))
    }

    /// As many such requests as need not wait.
    fn grab(
        admission: &Arc<Admission>,
        user: u64,
        size: (usize, usize, usize),
    ) -> Vec<(Slot, usize)> {
        let once = || tokio::task::unconstrained(ask(admission, user, size)).now_or_never()?.ok();
        from_fn(once).collect()
    }

    fn used(admission: &Admission, what: Resource) -> usize {
        admission.state.lock().used[what as usize]
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_gets_the_burst_and_then_the_rate_and_others_are_untouched() {
        let (admission, mut passed) = (admission(), 0);
        for _ in 0..=10_000 {
            passed += usize::from(admission.pace(Meter::Requests, UserId(1), 10).is_ok());
            advance(Duration::from_millis(1)).await;
        }
        assert_eq!(passed, 20 + 100);
        assert!(admission.pace(Meter::Requests, UserId(2), 10).is_ok());

        advance(Duration::from_secs(10)).await;
        for user in 0..100_000 {
            assert!(admission.pace(Meter::Requests, UserId(user), 10).is_ok());
            advance(Duration::from_millis(1)).await;
        }
        assert!(admission.state.lock().users.len() < 5_000, "users who went quiet are forgotten");
    }

    #[tokio::test(start_paused = true)]
    async fn allowances_tell_just_how_much_would_pass_and_when_all_is_back() {
        let grant = Grant { requests_per_s: 5, tokens_per_min: 600, ..Grant::unlimited("ada", 1) };
        let admission = admission();
        admission.open(&grant).unwrap().prepay(100).unwrap();
        let [requests, tokens] = admission.allowances(&grant).map(Option::unwrap);
        assert_eq!(
            tokens,
            Allowance { limit: 600, remaining: 500, full_in: Duration::from_secs(10) }
        );
        assert_eq!((requests.limit, requests.remaining), (10, 9));
        assert_eq!(from_fn(|| admission.open(&grant).ok()).count(), 9);
        advance(tokens.full_in).await;
        assert_eq!(admission.allowances(&grant).map(|it| it.unwrap().remaining), [10, 600]);
        assert_eq!(admission.allowances(&Grant::unlimited("ada", 2)), [None; 2]);
    }

    #[tokio::test]
    async fn stalled_uploads_shut_out_only_their_own_user_and_only_while_they_last() {
        let admission = admission();
        let upload = |user, bytes| {
            let slot = open(&admission, user, 0)?;
            slot.take(&[(Resource::BodyBytes, bytes)]).map(|()| slot)
        };
        let stalled = upload(1, 64 << 20).unwrap();
        stalled.take(&[(Resource::BodyBytes, 1)]).expect("one body may be of any size");
        assert_eq!(upload(1, 1).err().unwrap().status, 429);
        assert!(upload(2, 1).is_ok());
        drop(stalled);
        assert!(upload(1, 1).is_ok());
        assert_eq!(admission.state.lock().used, Amounts::default());
    }

    #[tokio::test]
    async fn greedy_users_leave_slots_for_a_newcomer() {
        let admission = admission();
        let grab = |user| Vec::from_iter(from_fn(|| open(&admission, user, 0).ok()));
        let (first, second) = (grab(1), grab(2));
        let most = ROOM.limits(Resource::Requests, true).1;
        assert!(first.len() == 2_048 && first.len() + second.len() <= most - 1_024);
        assert_eq!(open(&admission, 1, 0).err().unwrap().status, 429);
        assert!(open(&admission, 3, 0).is_ok());
        drop((first, second));
        assert_eq!(grab(2).len(), 2_048);
    }

    #[tokio::test(start_paused = true)]
    async fn a_user_who_fills_the_pool_waits_and_others_do_not() {
        let (admission, small) = (admission(), (1, 1, 300));
        let mut running = grab(&admission, 1, small);
        assert_eq!(running.len(), 80);
        let mut waiting = Box::pin(ask(&admission, 1, small));
        assert!((&mut waiting).now_or_never().is_none());
        assert!(ask(&admission, 2, small).now_or_never().unwrap().is_ok());
        running.pop();
        let _admitted = waiting.now_or_never().unwrap().unwrap();
        assert_eq!(ask(&admission, 1, small).await.err().unwrap().status, 429, "in the end");
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_pool_admits_what_it_carries_and_then_only_users_who_have_nothing() {
        let room = Room {
            sessions: 100_000,
            sessions_carried: Some(Carried { shared: 100, most: 800 }),
            ..ROOM
        };
        let admission = Admission::new(true, move || room);
        let running = Vec::from_iter((0..1_000).map(|user| grab(&admission, user, (1, 1, 12))));
        assert_eq!([0, 1, 2, 3, 500, 999].map(|user| running[user].len()), [80, 16, 3, 1, 1, 0]);
        assert_eq!(used(&admission, Resource::Sessions), 800);
    }

    #[tokio::test]
    async fn users_who_hold_all_the_caches_leave_another_several_short_requests_at_once() {
        let admission = admission();
        let _long = Vec::from_iter((1..9).map(|user| grab(&admission, user, (1, 1, 3_000))));
        assert!(used(&admission, Resource::CacheRows) >= CACHE_ROWS);
        assert_eq!(grab(&admission, 9, (1, 1, 12)).len(), SHORT_SESSIONS + 1);
        let _crowd = Vec::from_iter((9..99).map(|user| grab(&admission, user, (1, 1, 12))));
        assert!(used(&admission, Resource::ShortSessions) <= ROOM.sessions);
    }

    #[tokio::test(start_paused = true)]
    async fn beside_them_it_loses_no_request_though_volunteers_sit_on_one_in_four() {
        for (sessions, usual_ms) in [(24, 700), (48, 2_000)] {
            let admission = Admission::new(true, move || Room { sessions, ..ROOM });
            let _long = Vec::from_iter((1..9).map(|user| grab(&admission, user, (1, 1, 3_000))));
            let request = async |number: u64| {
                sleep(Duration::from_millis(100 * number)).await;
                let _slot = ask(&admission, 9, (1, 1, 12)).await.ok()?;
                let sat_ms = if number.is_multiple_of(4) { 3_000 } else { 0 };
                sleep(Duration::from_millis(usual_ms + sat_ms)).await;
                Some(())
            };
            let served = futures::future::join_all((0..3_000).map(request)).await;
            assert_eq!(served.into_iter().flatten().count(), 3_000);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_short_request_that_waits_takes_the_room_of_whichever_ends_first() {
        for ends_first in [0, SHORT_SESSIONS] {
            let admission = admission();
            let _long = Vec::from_iter((1..9).map(|user| grab(&admission, user, (1, 1, 3_000))));
            let mut running = grab(&admission, 9, (1, 1, 12));
            let mut waiting = Box::pin(ask(&admission, 9, (1, 1, 12)));
            assert!((&mut waiting).now_or_never().is_none());
            running.remove(ends_first);
            assert!(waiting.now_or_never().is_some_and(|it| it.is_ok()));
        }
    }

    #[tokio::test]
    async fn short_requests_get_one_user_no_more_of_an_empty_pool_than_longer_ones() {
        for sessions in [1, 2, 5, 24, 100, 1_000] {
            for rows in [[12, 12], [12, 300], [300, 12], [300, 300]] {
                let admission = Admission::new(true, move || Room { sessions, ..ROOM });
                let running = rows.map(|rows| grab(&admission, 1, (1, 1, rows)));
                assert_eq!(running.iter().flatten().count(), (sessions * 4 / 5).max(1), "{rows:?}");
            }
        }
    }

    /// The room is that of a pipeline of SmolLM2 1.7B, with default settings.
    #[tokio::test]
    async fn paged_caches_take_thirty_users_who_name_no_limit_and_book_a_second_request_in_full() {
        let room = Room { sessions: 240, booking: Booking::Paged, ..ROOM };
        let admission = Admission::new(true, move || room);
        let mut running = Vec::new();
        for user in 0..30 {
            running.push(ask(&admission, user, (100, 1, 8_192)).await.unwrap());
        }
        assert_eq!(used(&admission, Resource::CacheRows), 30 * 1_152);
        running.push(ask(&admission, 0, (100, 1, 8_192)).await.unwrap());
        running.push(ask(&admission, 1, (100, 1, 300)).await.unwrap());
        assert_eq!(used(&admission, Resource::CacheRows), 30 * 1_152 + 8_192 + 320);
    }

    #[tokio::test]
    async fn a_short_request_with_many_choices_books_caches_for_each() {
        let admission = admission();
        let (_slot, at_once) = ask(&admission, 1, (1, 16, 12)).await.unwrap();
        assert_eq!((at_once, used(&admission, Resource::CacheRows)), (16, 16 * PLANNED_ROWS));
        assert_eq!(used(&admission, Resource::ShortSessions), 0);
    }

    #[tokio::test]
    async fn long_sessions_count_for_all_their_rows_and_leave_some_for_others() {
        for rows in [3_073 + 1_000, 100 + 30_000] {
            let admission = admission();
            let running = grab(&admission, 1, (1, 1, rows));
            let booked = used(&admission, Resource::CacheRows);
            assert!(running.len() * rows <= booked && booked <= CACHE_ROWS * 4 / 5);
            assert!(!grab(&admission, 2, (1, 1, rows)).is_empty());
            drop(running);
            assert_eq!(admission.state.lock().used, Amounts::default());
        }
    }

    #[tokio::test]
    async fn many_choices_get_no_more_of_the_caches_than_as_many_requests_would() {
        for rows in [100, 300, 8_300, 30_000] {
            let admission = admission();
            let singly = grab(&admission, 1, (1, 1, rows)).len();
            let together = grab(&admission, 1, (16, 16, rows));
            assert_eq!(together.iter().map(|it| it.1).sum::<usize>(), singly);
            assert!(used(&admission, Resource::CacheRows) <= CACHE_ROWS * 4 / 5);
        }
    }

    #[tokio::test]
    async fn many_choices_give_volunteers_no_more_rows_at_once_than_as_many_requests_would() {
        let (admission, work) = (admission(), 8 * STEP_ROWS_MAX as usize);
        let singly = grab(&admission, 1, (work, 1, 2_000)).len();
        assert_eq!(ask(&admission, 1, (work, 16, 2_000)).await.unwrap().1, singly);
    }

    #[tokio::test]
    async fn a_session_that_overbooks_the_caches_does_not_hold_others_to_one_request() {
        let admission = admission();
        let _short = ask(&admission, 2, (1, 1, 300)).await.unwrap();
        let _long = ask(&admission, 1, (1, 16, 2 * CACHE_ROWS)).await.unwrap();
        assert!(grab(&admission, 2, (1, 1, 300)).len() >= 10);
    }

    #[tokio::test(start_paused = true)]
    async fn memory_is_never_overbooked_and_no_user_leaves_too_little_for_the_largest_request() {
        for what in [Resource::InputBytes, Resource::AnswerBytes, Resource::GrammarBytes] {
            let all = ROOM.limits(what, true).1;
            let largest = all / REQUESTS_IN_MEMORY;
            for bytes in [all / 1_000, all / 7, all / 4, largest] {
                let admission = admission();
                let take = |user, bytes| {
                    let slot = open(&admission, user, 0)?;
                    slot.take(&[(what, bytes)]).map(|()| slot)
                };
                let _held = Vec::from_iter(from_fn(|| take(1, bytes).ok()));
                assert!(take(2, largest).is_ok());
                let _more = Vec::from_iter((2..2_000).flat_map(|user| take(user, bytes)));
                assert!(used(&admission, what) <= all && take(0, all / 10_000).is_ok());
            }
            let (slot, began) = (open(&admission(), 1, 0).unwrap(), Instant::now());
            let turn = slot.turn(1).await.unwrap();
            let refusal = slot.wait_for(&turn, &[(what, largest + 1)]).await.unwrap_err();
            assert!(refusal.status == 400 && refusal.message.contains("the limit is"));
            assert!(began.elapsed().is_zero());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn in_an_overload_every_request_is_let_in_or_refused_before_its_client_gives_up() {
        let (admission, small) = (admission(), (1, 1, 300));
        let (_running, began) = (grab(&admission, 1, small), Instant::now());
        let waiting = futures::future::join_all((0..500).map(|_| ask(&admission, 1, small)));
        assert!(waiting.await.into_iter().all(|it| it.is_err_and(|why| why.status == 429)));
        assert!(began.elapsed() < Duration::from_secs(28));
    }

    /// One user, who may have 80 sessions, asks `every_ms` for 100 s. A session that starts so long after the
    /// first request lasts as long as `session` says. Gives each request's wait, and whether it was let in.
    async fn waits(every_ms: u64, session: impl Fn(Duration) -> Duration) -> Vec<(Duration, bool)> {
        let (admission, began) = (admission(), Instant::now());
        let request = async |number: u64| {
            sleep(Duration::from_millis(every_ms * number)).await;
            let asked = Instant::now();
            let slot = ask(&admission, 1, (1, 1, 300)).await;
            let waited = asked.elapsed();
            sleep(session(began.elapsed())).await;
            (waited, slot.is_ok())
        };
        futures::future::join_all((0..100_000 / every_ms).map(request)).await
    }

    #[tokio::test(start_paused = true)]
    async fn in_a_lasting_overload_a_refusal_comes_at_once_and_no_room_is_left_unused() {
        // Sessions of 8 s make room for ten requests a second.
        for every_ms in [50, 33, 10] {
            let all = waits(every_ms, |_| Duration::from_secs(8)).await;
            let refused = Vec::from_iter(all[all.len() / 2..].iter().filter(|it| !it.1));
            assert!(refused.len() > 100 && refused.iter().all(|it| it.0.is_zero()), "{every_ms}");
            assert!(all.iter().filter(|it| it.1).count() >= 1_100, "{every_ms}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_stall_of_a_pool_that_has_room_has_nobody_refused() {
        for stall in [8, 15, 22].map(Duration::from_secs) {
            let session = |began| stall.saturating_sub(began) + Duration::from_millis(500);
            assert!(waits(100, session).await.iter().all(|it| it.1), "{stall:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_burst_of_more_users_than_sessions_waits_and_is_refused_only_if_none_end() {
        for (each_s, served) in [(1, 3_000), (60, ROOM.limits(Resource::Sessions, false).1)] {
            let (admission, began) = (Admission::new(false, || ROOM), Instant::now());
            let request = async |user| {
                let slot = open(&admission, user, 0).unwrap();
                let needs = Needs { work: 1, rows: None, input_bytes: 1 };
                let started = slot.start(&slot.turn(1).await.unwrap(), &[], (1, needs)).await;
                assert!(began.elapsed() <= WAIT_MAX[0] + RECHECK);
                started.ok()?;
                sleep(Duration::from_secs(each_s)).await;
                Some(())
            };
            let ended = futures::future::join_all((0..3_000).map(request)).await;
            assert_eq!(ended.into_iter().flatten().count(), served);
        }
    }

    #[tokio::test]
    async fn a_gateway_runs_as_many_sessions_as_its_volunteers_have_caches_for() {
        let admission = Admission::new(true, || Room { sessions: 10_000, ..ROOM });
        let mut running = Vec::new();
        for user in 0..6_000 {
            running.push(ask(&admission, user, (1, 1, 300)).await.unwrap());
        }
        assert_eq!(used(&admission, Resource::Sessions), 6_000);
    }

    #[tokio::test]
    async fn long_prompts_wait_for_their_own_users_first_tokens() {
        let (admission, long) = (admission(), (8 * STEP_ROWS_MAX as usize, 1, 2_000));
        let running = grab(&admission, 1, long);
        assert_eq!(running.len(), 4, "on two pipelines");
        assert!(!grab(&admission, 2, long).is_empty());
        running[0].0.release(&[Resource::Work]);
        assert_eq!(grab(&admission, 1, long).len(), 1);
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_gets_a_minutes_tokens_and_then_the_rate_whatever_it_declares() {
        for (prompt, ahead, answer) in [(90, 10, 10), (1, 1_024, 5), (1, 1_024, 3_000)] {
            let (admission, mut used) = (admission(), 0);
            for _ in 0..36_000 {
                let slot = open(&admission, 1, 2_000).unwrap();
                if slot.prepay(prompt + ahead).is_ok() {
                    slot.settle(prompt + ahead, prompt + answer);
                    used += prompt + answer;
                }
                advance(Duration::from_millis(100)).await;
            }
            assert!((120_000..=125_000).contains(&used), "{used} tokens in an hour");
        }
    }
}
