//! A pool's best work: what it does for the best number of users who each ask again at once.
//!
//! That number is searched for, and then held for longer. The search alone would give the luckiest of
//! its steps, and would count work whose audits only pile up.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{task::JoinSet, time::sleep};

use super::{
    Form,
    figures::median,
    users::{End, Users},
};
use crate::{arrivals::Arrival, progress::say};

/// Each step has so many times the users of the last.
const GROWTH: f64 = 1.5;
/// The search ends with two steps in a row that do under so many times the best work before them.
const GAIN_MIN: f64 = 1.1;
/// How long a user who got no answer waits.
const RETRY: Duration = Duration::from_millis(500);

struct Crowd {
    users: Users,
    /// What they ask, in turn.
    requests: Vec<Arrival>,
    sent: AtomicUsize,
    /// The tokens of all answers that have ended, and of those that were whole and audited.
    ended: [AtomicUsize; 2],
    /// Those of the answers that have ended in this step.
    gaps_s: Mutex<Vec<f64>>,
}

/// In tokens a second. The search begins with so many `streams`.
pub async fn measure(users: &Users, requests: Vec<Arrival>, streams: f64, form: &Form) -> f64 {
    let (sent, ended, gaps_s) = Default::default();
    let crowd = Arc::new(Crowd { users: users.clone(), requests, sent, ended, gaps_s });
    let (mut tasks, mut present) = (JoinSet::new(), Vec::new());
    let (mut size, mut best) = (streams.max(2.0) as usize, (0.0, 0));
    let mut misses = 0;
    while misses < 2 {
        let before = present.len();
        for user in before..size {
            let after_s = (user - before) as f64 / (size - before) as f64 * form.step_s / 4.0;
            present.push(tasks.spawn(crowd.clone().keep_asking(user, after_s)));
        }
        let work = crowd.work(size, form.step_s).await;
        misses = if work > GAIN_MIN * best.0 { 0 } else { misses + 1 };
        if work > best.0 {
            best = (work, size);
        }
        size = (size as f64 * GROWTH) as usize;
    }
    present.drain(best.1..).for_each(|user| user.abort());
    crowd.work(best.1, form.hold_s).await
}

impl Crowd {
    async fn keep_asking(self: Arc<Self>, user: usize, after_s: f64) {
        sleep(Duration::from_secs_f64(after_s)).await;
        // As if found in mid-answer, or all who start together would end together.
        let mut part = Some(rand::random::<f64>());
        loop {
            let mut request = self.requests[self.sent.fetch_add(1, Relaxed) % self.requests.len()];
            (request.at_s, request.user) = (self.users.clock.now_s(), user as u32);
            if let Some(part) = part {
                let left = (request.input.output as f64 * part).ceil() as usize;
                (request.input.rows, request.input.output) = (1, left.max(1));
            }
            let asked = self.users.ask(request).await;
            let is_good = asked.answer().is_some_and(|it| it.audited);
            self.ended[0].fetch_add(asked.times_s.len(), Relaxed);
            self.ended[1].fetch_add(asked.times_s.len() * usize::from(is_good), Relaxed);
            self.gaps_s.lock().extend(asked.times_s.windows(2).map(|it| it[1] - it[0]));
            match asked.end {
                End::Answered(_) => part = None,
                _ => sleep(RETRY).await,
            }
        }
    }

    /// Waits `for_s`. Gives the work of the last two thirds of that, less the share that came to nothing.
    async fn work(&self, size: usize, for_s: f64) -> f64 {
        let third = Duration::from_secs_f64(for_s / 3.0);
        let counts = || {
            let [ended, good] = self.ended.each_ref().map(|it| it.load(Relaxed));
            [self.users.work.load(Relaxed), ended, good].map(|it| it as f64)
        };
        sleep(third).await;
        let before = counts();
        sleep(2 * third).await;
        let after = counts();
        let [tokens, ended, good] = [0, 1, 2].map(|at| after[at] - before[at]);
        let good_share = if ended > 0.0 { good / ended } else { 1.0 };
        let work = tokens * good_share / (2 * third).as_secs_f64();
        let (gap_s, percent) = (median(self.gaps_s.lock().drain(..)), 100.0 * good_share);
        say(format!(
            "  {size:5} users: {work:6.0} tokens a second, gaps of {gap_s:.3} s, {percent:.0}% of use"
        ));
        work
    }
}
