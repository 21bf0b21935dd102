//! Runs the [floor](hearthmesh_dispatch::floor) on a clock.
//!
//! Invariant: a token takes no lock that another session does, unless it is a first one or a late canary's.

use std::{collections::HashMap, future::pending, ops::Range, sync::Arc, time::Duration};

use arc_swap::ArcSwap;
use hearthmesh_dispatch::{
    floor::{Costs, Prompts, Schedule, Steering, Terms},
    limits::SILENCE_MAX_MS,
};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// In an overload, a request whose floor allows it no token is refused so long before its client would give up.
const NOTICE: Duration = Duration::from_secs(5);
/// Its floor has at least so long, however it has waited before, and so many times its prompt's time.
const PATIENCE: (Duration, f64) = (Duration::from_secs(10), 5.0);
/// A user who may have chosen which of its answers are displaced is remembered for so long.
const CHOOSING_FOR: Duration = Duration::from_secs(600);

/// What all of a gateway's floors share.
pub(crate) struct Floors {
    epoch: Instant,
    pub terms: ArcSwap<Terms>,
    pub steering: Mutex<Steering>,
    pub prompts: Mutex<Prompts>,
    /// When a crowd's prompts last left auditors no time.
    overloaded: Mutex<Option<Instant>>,
    /// When each user last [may have chosen](Floor::note_choosing).
    choosers: Mutex<HashMap<u64, Instant>>,
}

/// One session's.
pub(crate) struct Floor {
    floors: Arc<Floors>,
    schedule: Mutex<Schedule>,
    number: u64,
}

impl Floors {
    /// For a coin that picks this `share` of sessions.
    pub fn new(share: f64) -> Arc<Self> {
        let (terms, steering, overloaded, choosers) = Default::default();
        Arc::new(Self {
            epoch: Instant::now(),
            terms,
            steering,
            overloaded,
            choosers,
            prompts: Prompts::new(share).into(),
        })
    }

    pub fn now_s(&self) -> f64 {
        self.seconds(Instant::now())
    }

    /// Begins a session of `user`, of whose prompt the reference would compute these `rows`. Call it before
    /// the coin is tossed.
    pub fn enter(self: &Arc<Self>, user: u64, rows: Range<usize>) -> Floor {
        let (now_s, terms) = (self.now_s(), self.terms.load());
        let mut prompts = self.prompts.lock();
        let (schedule, number) = prompts.enter(now_s, &terms, user, rows);
        if !prompts.has_time() {
            *self.overloaded.lock() = Some(Instant::now());
        }
        Floor { floors: self.clone(), schedule: schedule.into(), number }
    }

    /// A roll call has shown these `costs`.
    pub fn set_costs(&self, costs: Costs) {
        self.terms.rcu(|it| Terms { costs, multiples: it.multiples.clone() });
    }

    /// Call it once in each [tick](hearthmesh_dispatch::floor::TICK).
    pub fn steer(&self) {
        let multiples = self.steering.lock().tick();
        self.terms.rcu(|it| Terms { costs: it.costs, multiples: multiples.clone() });
        self.choosers.lock().retain(|_, at| at.elapsed() < CHOOSING_FOR);
    }

    /// Whether `user` [may have chosen](Floor::note_choosing) of late.
    pub fn may_choose(&self, user: u64) -> bool {
        self.choosers.lock().contains_key(&user)
    }

    fn seconds(&self, instant: Instant) -> f64 {
        (instant - self.epoch).as_secs_f64()
    }

    fn instant(&self, seconds: f64) -> Instant {
        self.epoch + Duration::from_secs_f64(seconds.max(0.0))
    }
}

impl Floor {
    /// As it is now, for the reference to work by.
    pub fn schedule(&self) -> Schedule {
        self.schedule.lock().clone()
    }

    /// Those of its prompt that the reference would have to compute. It has the others from an earlier turn.
    pub fn rows(&self) -> Range<usize> {
        self.schedule.lock().rows()
    }

    /// See [`Schedule::listed_s`].
    pub fn listed(&self, new_rows: usize) -> Option<Instant> {
        Some(self.floors.instant(self.schedule.lock().listed_s(new_rows)?))
    }

    /// Waits until its prompt may go to the volunteers.
    pub async fn wait_to_leave(&self) {
        self.wait_until(Schedule::leaves_s).await;
    }

    /// Waits until a token may be picked, after so many `earlier` ones.
    pub async fn wait_for_token(&self, earlier: usize) {
        self.wait_until(|schedule, terms| schedule.token_s(terms, earlier)).await;
    }

    /// When to give up on a first token, if its user has `waited` so long by now.
    pub fn deadline(&self, waited: Duration) -> Instant {
        let left = (Duration::from_millis(SILENCE_MAX_MS) - NOTICE).saturating_sub(waited);
        let work = self.floors.terms.load().costs.prompt(self.rows()).work;
        Instant::now() + left.max(PATIENCE.0).max(Duration::from_secs_f64(PATIENCE.1 * work))
    }

    /// Returns at that `deadline` if there has lately been an overload, and else never: K may have risen since the
    /// session was admitted. A busy machine costs time alone.
    pub async fn refused(&self, deadline: Option<Instant>) {
        let Some(deadline) = deadline else { return pending().await };
        sleep_until(deadline).await;
        let since = self.floors.overloaded.lock().map(|it| it.elapsed());
        if since.is_none_or(|it| it > Duration::from_millis(SILENCE_MAX_MS)) {
            pending().await
        }
    }

    /// Its first token is being picked.
    pub fn note_first_token(&self) {
        let user = self.schedule.lock().user();
        self.floors.prompts.lock().handle_first_token(user, self.number);
    }

    /// Its user has hung up, or goes on with a displaced conversation. Either is a way to keep only displaced answers.
    /// That bears on the auditors' order alone, and on no floor.
    pub fn note_choosing(&self) {
        let user = self.schedule.lock().user();
        self.floors.choosers.lock().insert(user, Instant::now());
    }

    /// See [`Schedule::need`].
    pub fn need(&self, earlier: usize, ready: Instant) -> f64 {
        self.schedule.lock().need(&self.floors.terms.load(), earlier, self.floors.seconds(ready))
    }

    /// The same for a prompt that has only now been listed.
    pub fn need_to_list(&self) -> f64 {
        self.schedule.lock().need_to_list(self.floors.now_s())
    }

    /// See [`Steering::handle_late`].
    pub fn note_late(&self, need: f64) {
        let user = self.schedule.lock().user();
        self.floors.steering.lock().handle_late(user, need);
    }

    /// See [`Steering::handle_end`].
    pub fn note_end(&self, need: f64) {
        let user = self.schedule.lock().user();
        self.floors.steering.lock().handle_end(user, need);
    }

    /// It looks again when that time has come, since K may have risen.
    async fn wait_until(&self, time_s: impl Fn(&mut Schedule, &Terms) -> f64) {
        let due =
            || self.floors.instant(time_s(&mut self.schedule.lock(), &self.floors.terms.load()));
        while let due = due()
            && due > Instant::now()
        {
            sleep_until(due).await;
        }
    }
}

impl Drop for Floor {
    fn drop(&mut self) {
        self.floors.prompts.lock().leave(self.schedule.get_mut().user(), self.number);
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{sleep, timeout};

    use super::*;

    /// Every answer is displaced, and a prompt of 1,000 rows takes a second.
    fn floors() -> Arc<Floors> {
        let floors = Floors::new(1.0);
        floors.set_costs(Costs { row: 1e-3, ..Costs::default() });
        floors
    }

    #[tokio::test(start_paused = true)]
    async fn a_floor_refuses_after_25_s_in_an_overload_and_never_outside_one() {
        for (users, pause_s, is_refused) in [(1, 0, false), (8, 0, true), (8, 6, false)] {
            let floors = floors();
            drop(Vec::from_iter((0..8).map(|it| floors.enter(it % users, 0..1_000))));
            sleep(Duration::from_secs(pause_s)).await;
            let (floor, began) = (floors.enter(9, 0..1_000), Instant::now());
            let refused = floor.refused(Some(floor.deadline(Duration::ZERO)));
            let after = timeout(Duration::from_secs(600), refused).await.ok();
            assert_eq!(after.map(|()| began.elapsed().as_secs()), is_refused.then_some(25));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_last_of_a_users_many_prompts_is_allowed_the_time_for_all() {
        let (floors, began) = (floors(), Instant::now());
        let all = Vec::from_iter((0..16).map(|_| floors.enter(1, 0..1_000)));
        all[15].wait_for_token(0).await;
        assert_eq!(began.elapsed().as_secs(), 2 * 16);
    }

    #[tokio::test(start_paused = true)]
    async fn one_who_may_have_chosen_is_forgotten_after_ten_minutes() {
        let floors = floors();
        floors.enter(1, 0..9).note_choosing();
        for is_kept in [true, false] {
            sleep(Duration::from_secs(599)).await;
            floors.steer();
            assert_eq!([1, 2].map(|user| floors.may_choose(user)), [is_kept, false]);
        }
    }
}
