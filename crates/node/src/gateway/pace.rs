//! The pace of every language session in a pool that has canaries: one that the gateway's reference
//! can keep whichever way the coins fall. Without it, a canary would be the session that waits for its
//! displaced answer.
//!
//! Each session takes a [`Place`] before its coin is tossed, and is allowed the time that the reference
//! would need for it. That time is counted on one clock, which runs slower the more sessions there are.
//!
//! Invariants:
//! - The displaced answers together never ask for more than the reference's threads can do.
//! - The clock's speed tells nothing of the coins, but for a chance of [`RISK`] at any moment, and for
//!   a step when the machine is found to have become slower.

use std::{collections::HashMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

/// The chance that more answers are displaced at once than the number of sessions allows for.
const RISK: f64 = 0.001;
/// The reference is allowed so many times what it takes, and never over so many times its best.
const SLACK: f64 = 2.0;
const SLACK_MAX: f64 = 16.0;
/// The allowance is raised once it is under so many times what the reference has lately taken.
const SLACK_MIN: f64 = 1.5;
/// That is measured over so many seconds of its work. Half of a rise that is no longer needed is gone
/// after so many, and a gateway that has had no new session for as long forgets what was needed.
const WINDOW_S: f64 = 0.25;
const HALF_LIFE_S: f64 = 600.0;
/// For threads to wake, and for a made-up prompt to be written. It grows with the allowance.
const MARGIN_S: f64 = 0.02;
/// How soon a session that waits notices that the clock has become faster.
const LOOK_EVERY_S: f64 = 0.25;

/// One gateway's. Work is counted in the seconds that it takes the reference on an idle core.
pub(super) struct Pace {
    share: f64,
    threads: f64,
    clock: Mutex<Clock>,
}

struct Clock {
    /// What it read at that instant.
    read: (f64, Instant),
    /// The answers that each thread is taken to be shared by, at least 1.
    crowd: f64,
    slack: f64,
    /// The slack that the last window needed. If the slack fell below it, each canary would raise it again.
    needed: f64,
    /// When the last session came.
    entered: Instant,
    /// The work done since the allowance was last looked at, and the seconds that it took.
    window: (f64, f64),
    /// How many sessions each user has.
    users: HashMap<u64, usize>,
    /// The weights of all sessions, and of those that the reference is working on.
    weights: f64,
    displaced: f64,
}

/// One session's.
pub(super) struct Place {
    pace: Arc<Pace>,
    pub(super) user: u64,
    /// Its speed on the clock. A user's further sessions have less, so that they slow down few others.
    weight: f64,
    /// The clock's reading when it was taken.
    pub(super) began: f64,
}

impl Pace {
    /// For a reference with so many `threads`, and a coin that picks this `share`.
    pub(super) fn new(share: f64, threads: usize) -> Arc<Self> {
        let (entered, (window, users, weights, displaced)) = (Instant::now(), Default::default());
        let (read, crowd, slack, needed) = ((0.0, entered), 1.0, SLACK, SLACK);
        let clock =
            Clock { read, crowd, slack, needed, entered, window, users, weights, displaced };
        Arc::new(Self { share, threads: threads as f64, clock: clock.into() })
    }

    /// Call it before the coin is tossed.
    pub(super) fn enter(self: &Arc<Self>, user: u64) -> Arc<Place> {
        self.change(|clock| {
            let own = clock.users.entry(user).or_default();
            *own += 1;
            let weight = (self.threads / self.most_displaced(*own as f64)).min(1.0);
            clock.weights += weight;
            clock.entered = clock.read.1;
            Arc::new(Place { pace: self.clone(), user, weight, began: clock.read.0 })
        })
    }

    fn change<T>(&self, change: impl FnOnce(&mut Clock) -> T) -> T {
        let mut clock = self.clock.lock();
        clock.advance();
        let result = change(&mut clock);
        // Users who hang up until their answers are displaced make more of them than chance would.
        let displaced = self.most_displaced(clock.weights).max(clock.displaced);
        clock.crowd = (displaced / self.threads).max(1.0);
        result
    }

    /// If one of so many `sessions` is displaced: how many of them are at most, but for the [`RISK`].
    fn most_displaced(&self, sessions: f64) -> f64 {
        let others = (sessions - 1.0 - 1e-6).ceil().max(0.0);
        let (mut count, mut ln_chance, mut below) = (0.0, others * (1.0 - self.share).ln(), 0.0);
        while self.share < 1.0 && count < others {
            below += ln_chance.exp();
            if below >= 1.0 - RISK {
                return count + 1.0;
            }
            ln_chance += ((others - count) / (count + 1.0) * self.share / (1.0 - self.share)).ln();
            count += 1.0;
        }
        sessions.max(1.0)
    }
}

impl Clock {
    fn advance(&mut self) -> f64 {
        let now = Instant::now();
        let passed_s = (now - self.read.1).as_secs_f64();
        self.read = (self.read.0 + passed_s / self.slowness(), now);
        if (now - self.entered).as_secs_f64() > HALF_LIFE_S {
            self.needed = SLACK;
        }
        self.slack = (self.slack * (-passed_s / HALF_LIFE_S).exp2()).max(self.needed);
        self.read.0
    }

    fn slowness(&self) -> f64 {
        self.slack * self.crowd
    }
}

impl Place {
    /// The clock's reading.
    pub(super) fn now(&self) -> f64 {
        self.pace.clock.lock().advance()
    }

    /// The reading at which so much `work` is due, if it begins `from` that one.
    pub(super) fn due(&self, from: f64, work: f64) -> f64 {
        from + work / self.weight
    }

    /// Waits until the clock reads so much.
    pub(super) async fn wait_until(&self, reading: f64) {
        let left_s = |clock: &mut Clock| (reading - clock.advance()) * clock.slowness();
        while let left_s = { left_s(&mut self.pace.clock.lock()) }
            && left_s > 0.0
        {
            sleep(Duration::from_secs_f64(left_s.clamp(1e-6, LOOK_EVERY_S))).await;
        }
    }

    /// Waits until its first `work` is due, and for a margin. In a crowd, that work may have found every
    /// thread at another's `step`.
    pub(super) async fn wait_to_leave(&self, work: f64, step: f64) {
        self.wait_until(self.due(self.began, work)).await;
        let margin_s = |it: &Clock| it.slack * (MARGIN_S + if it.crowd > 1.0 { step } else { 0.0 });
        let mut waited_s = 0.0;
        while let margin_s = { margin_s(&self.pace.clock.lock()) }
            && margin_s > waited_s
        {
            sleep(Duration::from_secs_f64(margin_s - waited_s)).await;
            waited_s = margin_s;
        }
    }

    /// The reference has begun to work on its answer, or has stopped.
    pub(super) fn note_displaced(&self, is_displaced: bool) {
        self.pace
            .change(|it| it.displaced += if is_displaced { self.weight } else { -self.weight });
    }

    /// So much `work` of the reference, which was `due` at that reading, `took` this long.
    pub(super) fn note_work(&self, work: f64, due: f64, took: Duration) {
        let (clock, took_s) = (&mut *self.pace.clock.lock(), took.as_secs_f64());
        clock.window = (clock.window.0 + work, clock.window.1 + took_s);
        // Before it has used up the margin, and is late.
        let is_behind = (clock.advance() - due) * clock.crowd > MARGIN_S / 2.0;
        let window = (clock.window.0 >= WINDOW_S).then(|| std::mem::take(&mut clock.window));
        for (work, took_s) in window.into_iter().chain(is_behind.then_some((work, took_s))) {
            if SLACK_MIN * took_s > clock.slack * work {
                // One pause of the whole process says little.
                clock.slack = (SLACK * took_s / work).min(2.0 * clock.slack).min(SLACK_MAX);
            }
        }
        if let Some((work, took_s)) = window {
            clock.needed = (SLACK * took_s / work).min(clock.slack).max(SLACK);
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.pace.change(|clock| {
            clock.weights -= self.weight;
            if *clock.users.entry(self.user).and_modify(|it| *it -= 1).or_default() == 0 {
                clock.users.remove(&self.user);
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    fn slowness(pace: &Pace) -> f64 {
        pace.clock.lock().slowness()
    }

    #[tokio::test(start_paused = true)]
    async fn the_coins_seldom_displace_more_than_the_number_of_sessions_allows_for() {
        let mut rng = StdRng::seed_from_u64(1);
        for (share, sessions, users) in
            [(0.02, 9, 9), (0.02, 500, 500), (0.02, 500, 3), (0.3, 60, 5), (1.0, 16, 1)]
        {
            let pace = Pace::new(share, 2);
            let places = Vec::from_iter((0..sessions).map(|it| pace.enter(it % users)));
            let before = slowness(&pace);
            let tosses = (0..5_000).filter(|_| {
                let chosen = places[1..].iter().filter(|_| rng.random_bool(share));
                let weights = places[0].weight + chosen.map(|it| it.weight).sum::<f64>();
                SLACK * weights / before > 2.0 + 1e-9
            });
            assert!(tosses.count() <= 12, "{sessions} sessions at {share}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn one_users_sessions_slow_down_others_little_and_only_while_they_last() {
        let pace = Pace::new(0.02, 2);
        let flood = Vec::from_iter((0..2_048).map(|_| pace.enter(1)));
        assert!(pace.enter(2).weight == 1.0 && slowness(&pace) <= 6.0 * SLACK);
        drop(flood);
        assert!(slowness(&pace) == SLACK && pace.clock.lock().users.is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn it_slows_down_for_users_who_keep_only_displaced_answers_and_for_nothing_less() {
        let pace = Pace::new(0.02, 2);
        let places = Vec::from_iter((0..40).map(|user| pace.enter(user)));
        let before = slowness(&pace);
        places[..4].iter().for_each(|it| it.note_displaced(true));
        assert_eq!(slowness(&pace), before);
        places[4..].iter().for_each(|it| it.note_displaced(true));
        assert_eq!(slowness(&pace), SLACK * 20.0);
    }

    /// A step in the pace marks the session that caused it.
    #[tokio::test(start_paused = true)]
    async fn on_a_machine_that_stays_busy_only_the_first_of_rare_canaries_changes_it() {
        let (pace, mut marked) = (Pace::new(0.02, 2), Vec::new());
        let mut serve = async |session, took_s: f64| {
            let (place, before) = (pace.enter(1), slowness(&pace));
            if session % 50 == 0 {
                place.note_work(1.0, place.due(place.began, 1.0), Duration::from_secs_f64(took_s));
            }
            marked.extend((slowness(&pace) != before).then_some(session));
            sleep(Duration::from_secs(10)).await;
        };
        for session in 0..1_000 {
            serve(session, if session < 800 { 2.0 } else { 1.0 }).await;
        }
        assert_eq!((marked, slowness(&pace)), (vec![0], SLACK));
    }

    #[tokio::test(start_paused = true)]
    async fn it_follows_a_machine_that_becomes_slower_and_then_faster() {
        let pace = Pace::new(0.02, 2);
        let place = pace.enter(1);
        for (took_ms, wanted) in [(1_200, SLACK), (3_000, 4.0), (3_000, 6.0), (3_500, 6.0)] {
            place.note_work(1.0, 1.0, Duration::from_millis(took_ms));
            assert_eq!(slowness(&pace), wanted);
        }
        sleep(Duration::from_secs(3_600)).await;
        place.note_work(0.001, place.now(), Duration::from_millis(20));
        assert_eq!(slowness(&pace), SLACK);
        place.note_work(0.001, place.now() - MARGIN_S, Duration::from_millis(20));
        assert_eq!(slowness(&pace), 2.0 * SLACK, "one step is enough, if it is behind");
    }
}
