//! Who may download now. A stage that has nobody is served first.
//!
//! The first to ask for such a stage *leads* it. While anybody leads, others are let in only as far as that makes the
//! gateway send more in all. So they take little from the leaders, and a slow leader leaves no line idle.

use std::{collections::HashMap, sync::Arc, time::Duration};

use hearthmesh_protocol::Stage;
use parking_lot::Mutex;
use tokio::time::Instant;

/// A download is a series of requests. Between two of them a leader stays one.
const LEAD_OUTLASTS: Duration = Duration::from_secs(2);
const MEASURE_FOR: Duration = Duration::from_secs(5);
/// Twice the downloads have to bring so many times the bytes.
const GAIN_MIN: f64 = 1.25;
const TRY_MORE_EVERY: Duration = Duration::from_secs(60);

/// A stage, and whether it is the next model's.
pub(super) type Wanted = (Stage, bool);

#[derive(Clone, Default)]
pub(super) struct Turns(Arc<Mutex<Line>>);

#[derive(Default)]
struct Line {
    leaders: HashMap<Wanted, Leader>,
    open: usize,
    /// None while nobody leads.
    trial: Option<Trial>,
}

struct Leader {
    serial: u64,
    open: usize,
    last_closed: Instant,
}

/// Finds how many downloads it takes to fill the line.
struct Trial {
    since: Instant,
    sent_bytes: u64,
    allowed: usize,
    /// The most bytes a second so far, with how many downloads, and when.
    best: (f64, usize, Instant),
}

/// The right to send one reply.
pub(super) struct Turn {
    turns: Turns,
    leads: Option<Wanted>,
    /// What the reply has yet to send.
    pub bytes_left: u64,
}

impl Turns {
    /// For the volunteer with this `serial`, unless it has to wait.
    pub fn take(&self, serial: u64, wanted: Wanted, has_nobody: bool) -> Option<Turn> {
        let (line, now) = (&mut *self.0.lock(), Instant::now());
        line.leaders.retain(|_, it| it.open > 0 || now < it.last_closed + LEAD_OUTLASTS);
        if line.leaders.is_empty() {
            line.trial = None;
        }
        let mut leads = None;
        if has_nobody {
            let first = Leader { serial, open: 0, last_closed: now };
            let leader = line.leaders.entry(wanted).or_insert(first);
            if leader.serial == serial {
                leader.open += 1;
                leads = Some(wanted);
            }
            let best = (0.0, 0, now);
            line.trial.get_or_insert(Trial { since: now, sent_bytes: 0, allowed: 0, best });
        }
        let open = line.open;
        if leads.is_none() && line.trial.as_mut().is_some_and(|it| open >= it.review(open, now)) {
            return None;
        }
        line.open += 1;
        Some(Turn { turns: self.clone(), leads, bytes_left: 0 })
    }
}

impl Trial {
    /// How many downloads may be open.
    fn review(&mut self, open: usize, now: Instant) -> usize {
        if now >= self.since + MEASURE_FOR {
            let rate = self.sent_bytes as f64 / (now - self.since).as_secs_f64();
            let (best_rate, best_open, found) = self.best;
            if rate >= GAIN_MIN * best_rate || now >= found + TRY_MORE_EVERY {
                (self.best, self.allowed) = ((rate, open, now), 2 * open);
            } else {
                self.allowed = best_open;
            }
            (self.since, self.sent_bytes) = (now, 0);
        }
        self.allowed
    }
}

impl Turn {
    /// Whether it may send so many more `bytes`. Otherwise the reply ends, and its volunteer asks for the rest.
    pub fn may_send(&mut self, bytes: usize) -> bool {
        let Line { leaders, open, trial } = &mut *self.turns.0.lock();
        if let Some(trial) = trial {
            let follows = self.leads.is_none() && leaders.values().any(|it| it.open > 0);
            if follows && *open > trial.review(*open, Instant::now()) {
                return false;
            }
            trial.sent_bytes += bytes as u64;
        }
        self.bytes_left = self.bytes_left.saturating_sub(bytes as u64);
        true
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let line = &mut *self.turns.0.lock();
        line.open -= 1;
        let Some(wanted) = self.leads else { return };
        let leader = line.leaders.get_mut(&wanted).expect("it leads while a reply is open");
        (leader.open, leader.last_closed) = (leader.open - 1, Instant::now());
        if leader.open == 0 && self.bytes_left == 0 {
            line.leaders.remove(&wanted);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIRST: Wanted = (Stage::FIRST, false);

    /// How many of 100 download after half a minute, if each could take `own` of the gateway's `line`.
    async fn at_once(own: usize, line: usize) -> usize {
        let (turns, mut open) = (Turns::default(), Vec::new());
        for _ in 0..30 {
            // Each asks again for the rest, the leader first.
            open.truncate(1);
            let more = (open.len() as u64..100).map_while(|serial| turns.take(serial, FIRST, true));
            open.extend(more);
            let sent = line.min(own * open.len());
            assert!(open[0].may_send(sent));
            tokio::time::advance(Duration::from_secs(1)).await;
            // The review comes while they are all open.
            drop(turns.take(100, FIRST, true));
        }
        open.len()
    }

    #[tokio::test(start_paused = true)]
    async fn a_leader_gets_the_whole_line_and_a_slow_one_leaves_none_of_it_idle() {
        assert_eq!(at_once(1000, 1000).await, 1);
        assert_eq!(at_once(125, 1000).await, 8);
        assert!(at_once(0, 1000).await > 8);
    }

    #[tokio::test(start_paused = true)]
    async fn each_stage_that_has_nobody_goes_before_those_that_have() {
        let (turns, next) = (Turns::default(), (Stage::FIRST, true));
        let mut staffed = [1, 2].map(|serial| turns.take(serial, FIRST, false).unwrap());
        assert!(staffed[0].may_send(1));
        let mut leader = turns.take(3, next, true).unwrap();
        assert!(leader.may_send(1) && !staffed[0].may_send(1));
        assert!(turns.take(4, next, true).is_none() && turns.take(1, FIRST, false).is_none());
        assert!(turns.take(5, FIRST, true).is_some());
        leader.bytes_left = 1;
        drop((leader, staffed));
        assert!(turns.take(4, next, true).is_none());
        tokio::time::advance(LEAD_OUTLASTS).await;
        assert!(turns.take(1, FIRST, false).is_some());
    }
}
