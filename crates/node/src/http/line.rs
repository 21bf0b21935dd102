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
/// A refusal costs about a sixth of an answer, so answers keep two thirds of the thread.
const REFUSED_PER_ROUND: usize = 3 * SERVED_PER_ROUND;
/// Beyond either of these, the first in line are refused. There is room for a stall of some seconds.
const LENGTH_MAX: usize = 1_536;
const WAIT_MAX: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Turn {
    Serve,
    Refuse,
}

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
        let called = {
            let mut round = self.round.lock();
            if round.served < SERVED_PER_ROUND && round.waiting.is_empty() {
                round.served += 1;
                return Turn::Serve;
            }
            let (call, called) = oneshot::channel();
            round.waiting.push_back((Instant::now(), call));
            called
        };
        self.round_is_full.notify_one();
        called.await.unwrap_or(Turn::Refuse)
    }

    /// Starts each new round, for ever. It needs a task of its own, which takes its turn with the rest.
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
    /// Calls the first in line. False if there was nobody.
    fn start_next(&mut self, now: Instant) -> bool {
        let (anybody, mut refused) = (!self.waiting.is_empty(), 0);
        self.served = 0;
        while self.served < SERVED_PER_ROUND
            && let Some((since, call)) = self.waiting.pop_front()
        {
            let is_excess = self.waiting.len() >= LENGTH_MAX || now > since + WAIT_MAX;
            let (turn, count) = match is_excess && refused < REFUSED_PER_ROUND {
                true => (Turn::Refuse, &mut refused),
                false => (Turn::Serve, &mut self.served),
            };
            // A client that has hung up takes nobody's turn.
            *count += usize::from(call.send(turn).is_ok());
        }
        anybody
    }
}
