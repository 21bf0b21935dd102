//! The way in for users' requests: their [rates](rates), and the shell around the [`Scheduler`], which decides
//! who begins, waits or is refused.
//!
//! Invariant: whatever a request holds or waits for is given up when its [`Slot`] is dropped.

mod gauges;
mod rates;
mod survey;
#[cfg(test)]
pub(super) mod tests;

use std::{sync::Arc, time::Duration};

pub use hearthmesh_dispatch::schedule::{Growth, LARGEST_WORK, Needs, Resource};
use hearthmesh_dispatch::{
    SessionError::Overloaded,
    schedule::{Decision, Gauges, Number, Refusal, Scheduler, TICK_MS, Wants},
};
use hearthmesh_host::{
    http::{Problem, keep_open},
    operator::{Grant, UserId},
};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::{
    sync::oneshot,
    time::{Instant, sleep},
};

use self::{rates::Debts, survey::Pool};
pub use self::{
    rates::{Allowance, FULL_CHECKS, LISTS, Meter, Rate},
    survey::Survey,
};
use super::usage::{Tab, Usage};

/// How often the pool's room is looked up.
const LOOK_UP_EVERY_MS: u64 = 250;

pub struct Admission {
    pub usage: Arc<Usage>,
    has_sessions: bool,
    pool: Box<dyn Pool>,
    started: Instant,
    debts: Mutex<Debts>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    scheduler: Scheduler,
    /// Those who wait for a decision.
    listeners: FxHashMap<Number, oneshot::Sender<Decision>>,
    looked_up_ms: Option<u64>,
    pulsed_ms: u64,
    is_ticking: bool,
}

/// One open request.
pub struct Slot {
    pub user: UserId,
    /// See [`Grant::is_one_person`].
    pub is_one_person: bool,
    /// See [`Grant::may_be_private`].
    pub may_be_private: bool,
    admission: Arc<Admission>,
    number: Number,
    tokens: Rate,
    tab: Mutex<Tab>,
}

/// A request is in its user's line for as long as it keeps this.
pub struct Turn {
    admission: Arc<Admission>,
    number: Number,
    since: Mutex<Instant>,
}

impl Turn {
    /// When the wait began that counts toward the time for its first step.
    pub fn since(&self) -> Instant {
        *self.since.lock()
    }
}

impl Admission {
    /// For a language model's `pool` if it `has_sessions`, and else for the stand-in's.
    pub fn new(has_sessions: bool, pool: impl Pool + 'static) -> Arc<Self> {
        let ((usage, debts, state), started) = (Default::default(), Instant::now());
        Arc::new(Self { usage, has_sessions, pool: Box::new(pool), started, debts, state })
    }

    /// Opens a request for an answer.
    pub fn open(self: &Arc<Self>, grant: &Grant<'_>) -> Result<Slot, Problem> {
        let user = grant.user_id();
        self.pace(Meter::Requests, user, grant.requests_per_s)?;
        let number = self.decide(|it, now_ms| it.scheduler.open(now_ms, user.0));
        let slot = Slot {
            number: number.map_err(|why| self.explain(why))?,
            user,
            is_one_person: grant.is_one_person,
            may_be_private: grant.may_be_private,
            admission: self.clone(),
            tokens: Rate::of_tokens(grant.tokens_per_min),
            tab: Mutex::new(self.usage.open(grant)),
        };
        if !self.has_sessions {
            // The stand-in has no tokens to count.
            let mut tab = slot.tab.lock();
            tab.reserve(1)?;
            tab.charge(1);
        }
        Ok(slot)
    }

    fn gauges(self: &Arc<Self>) -> Gauges {
        self.decide(|it, _| it.scheduler.gauges())
    }

    /// Makes a change at the present time, and passes on the decisions that follow.
    fn decide<T>(self: &Arc<Self>, change: impl FnOnce(&mut State, u64) -> T) -> T {
        let state = &mut *self.state.lock();
        let now_ms = self.started.elapsed().as_millis() as u64;
        self.look_at_pool(state, now_ms);
        let result = change(state, now_ms);
        let auditors = |user| self.pool.takes_canary(user);
        while let Some((number, decision)) = state.scheduler.poll(now_ms, &auditors) {
            state.listeners.remove(&number).map(|it| it.send(decision));
        }
        if state.scheduler.is_busy() && !state.is_ticking {
            state.is_ticking = true;
            tokio::spawn(self.clone().tick());
        }
        result
    }

    fn look_at_pool(&self, state: &mut State, now_ms: u64) {
        let State { scheduler, looked_up_ms, pulsed_ms, .. } = state;
        // A pool that was down has no limits, and that must not outlast its return.
        if looked_up_ms.is_none_or(|at_ms| now_ms >= at_ms + LOOK_UP_EVERY_MS)
            || scheduler.room().is_down()
        {
            scheduler.handle_room(self.pool.room());
            *looked_up_ms = Some(now_ms);
        }
        if self.has_sessions && now_ms >= *pulsed_ms + TICK_MS {
            *pulsed_ms = now_ms;
            if let Some(pulse) = self.pool.pulse(scheduler.is_full(now_ms)) {
                scheduler.handle_pulse(now_ms, pulse);
                tracing::debug!(?pulse, gauges = ?scheduler.gauges(), "a period");
            }
        }
    }

    /// Until the scheduler has nothing to do.
    async fn tick(self: Arc<Self>) {
        let go_on = |state: &mut State, _| {
            state.is_ticking = state.scheduler.is_busy();
            state.is_ticking
        };
        while self.decide(go_on) {
            sleep(Duration::from_millis(TICK_MS)).await;
        }
    }

    fn explain(&self, refusal: Refusal) -> Problem {
        match refusal {
            // The stand-in's clients know this as a 503.
            Refusal::OverShare(_) if self.has_sessions => {
                Problem::too_many("your requests fill your share of the pool; ask for less at once")
            }
            Refusal::OverShare(_) | Refusal::Full(_) => Overloaded.into(),
            Refusal::TooLarge { purpose, bytes, limit } => too_large(purpose, bytes, limit),
        }
    }
}

impl Slot {
    /// Takes all that is `wanted`, or nothing.
    pub fn take(&self, wanted: &[(Resource, usize)]) -> Result<(), Problem> {
        let taken = self.admission.decide(|it, _| it.scheduler.take(self.number, wanted));
        taken.map_err(|why| self.admission.explain(why))
    }

    /// Gives back all that it holds of `these`.
    pub fn release(&self, these: &[Resource]) {
        self.admission.decide(|it, now_ms| it.scheduler.release(now_ms, self.number, these));
    }

    /// Waits behind the user's earlier requests, with a body of so many `bytes`.
    pub async fn turn(&self, bytes: usize) -> Result<Turn, Problem> {
        self.take(&[(Resource::BodyBytes, bytes)])?;
        let (admission, number) = (self.admission.clone(), self.number);
        let turn = Turn { admission, number, since: Instant::now().into() };
        self.await_decision(|scheduler, now_ms| scheduler.join(now_ms, number)).await?;
        Ok(turn)
    }

    /// Waits until it can take all that is `wanted`.
    pub async fn wait_for(&self, turn: &Turn, wanted: &[(Resource, usize)]) -> Result<(), Problem> {
        self.ask(turn, Wants { whole: wanted.into(), sessions: None }).await.map(drop)
    }

    /// Waits until it can take what its request needs as a `whole`, and what one of its `sessions` does.
    /// Then takes that for as many more as fit now, and gives how many it has.
    pub async fn start(
        &self,
        turn: &Turn,
        whole: &[(Resource, usize)],
        sessions: (usize, Needs),
    ) -> Result<usize, Problem> {
        self.ask(turn, Wants { whole: whole.into(), sessions: Some(sessions) }).await
    }

    async fn ask(&self, turn: &Turn, wants: Wants) -> Result<usize, Problem> {
        let decision =
            self.await_decision(|scheduler, _| scheduler.ask(self.number, wants)).await?;
        let Decision::Start { at_once, is_of_batch } = decision else {
            unreachable!("it has had its turn")
        };
        if is_of_batch {
            *turn.since.lock() = Instant::now();
        }
        Ok(at_once)
    }

    async fn await_decision(
        &self,
        event: impl FnOnce(&mut Scheduler, u64),
    ) -> Result<Decision, Problem> {
        let (listener, decision) = oneshot::channel();
        self.admission.decide(|it, now_ms| {
            it.listeners.insert(self.number, listener);
            event(&mut it.scheduler, now_ms);
        });
        match keep_open(decision).await.expect("its listener is kept until it leaves the line") {
            Decision::Refuse(why) => Err(self.admission.explain(why)),
            decision => Ok(decision),
        }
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

impl Drop for Turn {
    fn drop(&mut self) {
        self.admission.decide(|it, _| {
            it.listeners.remove(&self.number);
            it.scheduler.leave(self.number);
        });
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.admission.decide(|it, now_ms| it.scheduler.close(now_ms, self.number));
    }
}
