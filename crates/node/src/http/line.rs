//! The line in which requests wait for the thread.
//!
//! The runtime serves its tasks in the order in which they woke. If every request began at once,
//! an overload would put thousands of them ahead of each message from the ledger or a volunteer:
//! the lease would run out, and work that was half done would be lost.
//!
//! Invariants:
//! - While the runtime goes once round its other tasks, at most [`SERVED_PER_ROUND`] requests begin.
//! - Refusals are rationed too, so that they cannot take all the time, however many there are.
//! - The line is no longer than there are connections.

use std::{collections::VecDeque, time::Duration};

use parking_lot::Mutex;
use tokio::{
    sync::{Notify, oneshot},
    task::yield_now,
    time::Instant,
};

const SERVED_PER_ROUND: usize = 16;
/// If a refusal costs a sixth of an answer, which is an estimate, answers keep two thirds of the thread.
const REFUSED_PER_ROUND: usize = 3 * SERVED_PER_ROUND;
/// Beyond either of these, the first in line are refused. There is room for a stall of some seconds.
const LENGTH_MAX: usize = 1_536;
const WAIT_MAX: Duration = Duration::from_secs(4);

/// Marks a request for which there is no time. A handler that would bring much work refuses it;
/// others answer as ever, so that an overloaded node can still be watched.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Excess;

type Turn = Result<(), Excess>;

#[derive(Default)]
pub(super) struct Line {
    round: Mutex<Round>,
    round_is_full: Notify,
}

#[derive(Default)]
struct Round {
    served: usize,
    waiting: VecDeque<(Instant, oneshot::Sender<Turn>)>,
}

impl Line {
    /// Waits for a request's turn, which on a thread with time to spare is at once.
    pub(super) async fn turn(&self) -> Turn {
        let Some(called) = self.round.lock().join() else { return Ok(()) };
        self.round_is_full.notify_one();
        called.await.unwrap_or(Err(Excess))
    }

    /// Starts each new round, for ever. It needs a task of its own, to take turns with the rest.
    pub(super) async fn keep_moving(&self) {
        loop {
            self.round_is_full.notified().await;
            while self.round.lock().start_next(Instant::now()) {
                yield_now().await;
            }
        }
    }
}

impl Round {
    /// None if there is no need to wait.
    fn join(&mut self) -> Option<oneshot::Receiver<Turn>> {
        if self.served < SERVED_PER_ROUND && self.waiting.is_empty() {
            self.served += 1;
            return None;
        }
        let (call, called) = oneshot::channel();
        self.waiting.push_back((Instant::now(), call));
        Some(called)
    }

    /// Calls some of those in line. False if there was nobody.
    fn start_next(&mut self, now: Instant) -> bool {
        let (anybody, mut refused) = (!self.waiting.is_empty(), 0);
        self.served = 0;
        while self.served < SERVED_PER_ROUND {
            let (next, turn, count) = match (self.has_excess(now), refused < REFUSED_PER_ROUND) {
                (false, _) => (self.waiting.pop_front(), Ok(()), &mut self.served),
                (true, true) => (self.waiting.pop_front(), Err(Excess), &mut refused),
                // The newest is the likeliest to be still wanted when its answer comes.
                (true, false) => (self.waiting.pop_back(), Ok(()), &mut self.served),
            };
            let Some((_, call)) = next else { break };
            // A client that has hung up takes nobody's turn.
            *count += usize::from(call.send(turn).is_ok());
        }
        anybody
    }

    fn has_excess(&self, now: Instant) -> bool {
        self.waiting.len() > LENGTH_MAX
            || self.waiting.front().is_some_and(|(since, _)| now > *since + WAIT_MAX)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    };

    use super::*;

    #[tokio::test]
    async fn a_crowd_of_requests_does_not_get_ahead_of_other_tasks() {
        let (line, begun) = (Arc::new(Line::default()), Arc::new(AtomicUsize::new(0)));
        let usher = line.clone();
        tokio::spawn(async move { usher.keep_moving().await });
        for _ in 0..LENGTH_MAX {
            let (line, begun) = (line.clone(), begun.clone());
            tokio::spawn(async move { line.turn().await.map(|()| begun.fetch_add(1, Relaxed)) });
        }
        let link = async move {
            let mut before = 0;
            for _ in 0..LENGTH_MAX {
                yield_now().await;
                let now = begun.load(Relaxed);
                assert!(now - std::mem::replace(&mut before, now) <= 2 * SERVED_PER_ROUND);
            }
            before
        };
        assert_eq!(tokio::spawn(link).await.unwrap(), LENGTH_MAX, "all had their turn");
    }

    #[test]
    fn far_past_capacity_the_oldest_are_refused_and_the_newest_are_still_served() {
        let mut round = Round::default();
        let mut calls: Vec<_> = (0..4 * LENGTH_MAX).filter_map(|_| round.join()).collect();
        round.start_next(Instant::now());
        let turns: Vec<_> = calls.iter_mut().map(|call| call.try_recv().ok()).collect();
        let (oldest, rest) = turns.split_at(REFUSED_PER_ROUND);
        let (waiting, newest) = rest.split_at(rest.len() - SERVED_PER_ROUND);
        assert!(oldest.iter().all(|turn| *turn == Some(Err(Excess))));
        assert!(waiting.iter().all(Option::is_none));
        assert!(newest.iter().all(|turn| *turn == Some(Ok(()))));
    }

    #[test]
    fn a_short_line_is_refused_only_for_its_age() {
        for (waited, turn) in [(WAIT_MAX / 2, Ok(())), (2 * WAIT_MAX, Err(Excess))] {
            let mut round = Round { served: SERVED_PER_ROUND, ..Round::default() };
            let mut call = round.join().unwrap();
            round.start_next(Instant::now() + waited);
            assert_eq!(call.try_recv(), Ok(turn));
        }
    }
}
