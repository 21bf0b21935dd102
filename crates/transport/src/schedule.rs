//! What leaves next on a line of a known speed, and when. No I/O.
//!
//! A queue in the kernel or in a home's router cannot be overtaken. So work is let out no faster than the line
//! carries it, in short pieces, and waits here, where a token can go first.
//!
//! Invariants:
//! - Work is never further ahead of the line's speed than [`URGENT_AHEAD`] and one message.
//! - The messages of one flow leave in order, and only one message is in pieces at a time.
//! - If the line is too slow for both, urgent messages and the others get half of it each.
//! - Among the others, a flow that has sent little has a larger share than one that has sent much. So a short
//!   prompt hardly waits for a long one, and a long one never stops.
//! - What was sent past the schedule is paid back by the work after it, which slows but never stops.

use std::{collections::VecDeque, ops::Range, time::Duration};

use crate::frame::{HEAD_BYTES, piece_bytes, with_headers};

/// So that an urgent message waits for no piece's time to run out, nor for the others of its batch.
const URGENT_AHEAD: Duration = Duration::from_millis(50);
/// Timers fire late. So much of that is made up for. Time spent idle earns nothing.
const CATCH_UP: Duration = Duration::from_millis(5);
/// While there is a debt, work pays back up to so many times its own cost.
const REPAYMENT: u32 = 3;
/// A flow's share is divided by one more for each such time that it has had the line, up to so many.
const AGEING: (Duration, u32) = (Duration::from_millis(150), 8);
/// A pressing flow has so many times the share of a new one, and does not age.
const PRESSING_SHARES: u32 = 8;
/// The flows whose past is remembered.
const FLOWS_MAX: usize = 64;

/// Names messages that must stay in order.
pub type Flow = [u8; 16];

/// Whether somebody waits for this very message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// It is short, and goes first: a token's step.
    Urgent,
    /// It is one of many, and gets nearly all that urgent ones leave: a chunk of a replay.
    Pressing,
    /// It is one of many: a chunk of a prompt.
    Bulk,
}

/// What to do now.
#[derive(Debug, PartialEq)]
pub(crate) enum Next<M> {
    /// Send this part of a message, counted in the bytes that all of it takes on the line.
    Send(M, Range<usize>),
    /// Ask again then, or when there is a new message.
    WaitUntil(Duration),
    Idle,
}

struct Waiting<M> {
    message: M,
    flow: Flow,
    /// Further flows that it is part of.
    others: Vec<Flow>,
    unsent: Range<usize>,
    /// Bulk messages leave in the order of these, as in weighted fair queueing.
    turn: Duration,
}

/// What one flow has queued in bulk so far.
#[derive(Default)]
struct History {
    flow: Flow,
    line_time: Duration,
    latest_turn: Duration,
}

/// Times are on any clock that does not jump.
pub(crate) struct Schedule<M> {
    /// Infinite if there is no limit.
    pub bytes_per_s: f64,
    urgent: VecDeque<Waiting<M>>,
    bulk: VecDeque<Waiting<M>>,
    /// The latest last.
    histories: VecDeque<History>,
    /// That of the bulk message that began last.
    turn: Duration,
    /// When the line will have carried all the work that was let out.
    paid_at: Duration,
    debt: Duration,
    /// How much longer urgent messages have had the line than the others, while those waited.
    urgent_lead: Duration,
}

impl<M: Clone> Schedule<M> {
    pub fn new() -> Self {
        let (urgent, bulk, histories, turn, paid_at, debt, urgent_lead) = Default::default();
        Self {
            bytes_per_s: f64::INFINITY,
            urgent,
            bulk,
            histories,
            turn,
            paid_at,
            debt,
            urgent_lead,
        }
    }

    /// What has yet to leave.
    pub fn waiting_bytes(&self) -> usize {
        self.urgent.iter().chain(&self.bulk).map(|it| it.unsent.len()).sum()
    }

    /// Queues a `message` that takes so many `bytes` on the line.
    pub fn push(&mut self, message: M, bytes: usize, flow: Flow, priority: Priority) {
        let is_urgent = self.urgent.iter().any(|it| it.flow == flow || it.others.contains(&flow))
            || priority == Priority::Urgent && !self.holds_back(flow);
        let others = Vec::new();
        let waiting = Waiting { message, flow, others, unsent: 0..bytes, turn: Duration::ZERO };
        if is_urgent {
            return self.urgent.push_back(waiting);
        }
        let turn = self.next_turn(flow, self.time_for(bytes), priority);
        let place = self.bulk.partition_point(|it| it.turn <= turn);
        self.bulk.insert(place, Waiting { turn, ..waiting });
    }

    /// Whether an urgent message of `flow` would have to wait behind another of its own.
    pub fn holds_back(&self, flow: Flow) -> bool {
        self.bulk.iter().any(|it| it.flow == flow)
    }

    /// Queues an urgent `message` of `flow` and of `others` too. None of them may be [held back](Self::holds_back).
    pub fn push_shared(&mut self, message: M, bytes: usize, flow: Flow, others: Vec<Flow>) {
        let (unsent, turn) = (0..bytes, Duration::ZERO);
        self.urgent.push_back(Waiting { message, flow, others, unsent, turn });
    }

    /// For a message of `flow` that takes so long. It is before neither that flow's last, nor one that has begun.
    fn next_turn(&mut self, flow: Flow, cost: Duration, priority: Priority) -> Duration {
        let known = self.histories.iter().position(|it| it.flow == flow);
        let History { line_time, latest_turn, .. } =
            known.and_then(|at| self.histories.remove(at)).unwrap_or_default();
        let age = 1 + line_time.div_duration_f32(AGEING.0).min((AGEING.1 - 1) as f32) as u32;
        let weighed =
            if priority == Priority::Pressing { cost / PRESSING_SHARES } else { age * cost };
        let latest_turn = latest_turn.max(self.turn) + weighed;
        while self.histories.len() >= FLOWS_MAX && self.histories[0].latest_turn <= self.turn {
            self.histories.pop_front();
        }
        self.histories.push_back(History { flow, line_time: line_time + cost, latest_turn });
        latest_turn
    }

    /// Drops the messages of `flow` that have not begun to leave, and are its alone.
    pub fn forget(&mut self, flow: Flow) {
        for queue in [&mut self.urgent, &mut self.bulk] {
            queue.retain(|it| it.flow != flow || it.unsent.start > 0 || !it.others.is_empty());
        }
    }

    /// So many `bytes` were sent past the schedule. The time for which no work has used the line pays first.
    pub fn handle_unpaced(&mut self, now: Duration, bytes: usize) {
        let is_idle = self.urgent.is_empty() && self.bulk.is_empty();
        let unused =
            now.saturating_sub(if is_idle { self.paid_at } else { self.paid_at + CATCH_UP });
        self.debt = (self.debt + self.time_for(bytes)).saturating_sub(unused);
        self.paid_at += unused;
    }

    pub fn poll(&mut self, now: Duration) -> Next<M> {
        self.handle_unpaced(now, 0);
        if self.bulk.is_empty() {
            self.urgent_lead = Duration::ZERO;
        }
        let is_urgent = !self.urgent.is_empty() && self.urgent_lead < URGENT_AHEAD;
        let piece_bytes = piece_bytes(self.bytes_per_s);
        let (queue, due, bytes_max) = match is_urgent {
            true => (&mut self.urgent, self.paid_at.saturating_sub(URGENT_AHEAD), usize::MAX),
            false => (&mut self.bulk, self.paid_at, with_headers(HEAD_BYTES + piece_bytes)),
        };
        let Some(Waiting { message, unsent, turn, .. }) = queue.front_mut() else {
            return Next::Idle;
        };
        if due > now {
            return Next::WaitUntil(due);
        }
        let part = unsent.start..unsent.start + unsent.len().min(bytes_max);
        let message = message.clone();
        (unsent.start, self.turn) = (part.end, self.turn.max(*turn));
        queue.pop_front_if(|it| it.unsent.is_empty());
        self.pay(self.time_for(part.len()), is_urgent);
        Next::Send(message, part)
    }

    fn pay(&mut self, cost: Duration, is_urgent: bool) {
        let repaid = self.debt.min(REPAYMENT * cost);
        self.debt -= repaid;
        self.paid_at += cost + repaid;
        self.urgent_lead = match is_urgent {
            true => self.urgent_lead + cost,
            false => self.urgent_lead.saturating_sub(cost),
        };
    }

    fn time_for(&self, bytes: usize) -> Duration {
        Duration::from_secs_f64(bytes as f64 / self.bytes_per_s)
    }
}

#[cfg(test)]
mod tests {
    use super::{Priority::*, *};

    const MS: Duration = Duration::from_millis(1);

    /// A line of 1 MB/s, and a clock that runs only while that is waited for.
    struct Line(Schedule<u8>, Duration);

    impl Line {
        fn new() -> Self {
            Self(Schedule { bytes_per_s: 1e6, ..Schedule::new() }, Duration::ZERO)
        }

        fn push(&mut self, flow: u8, bytes: usize, priority: Priority) {
            self.0.handle_unpaced(self.1, 0);
            self.0.push(flow, bytes, [flow; _], priority);
        }
    }

    impl Iterator for Line {
        type Item = (u8, Range<usize>);

        fn next(&mut self) -> Option<Self::Item> {
            loop {
                match self.0.poll(self.1) {
                    Next::Send(flow, part) => return Some((flow, part)),
                    Next::WaitUntil(due) => self.1 = due + MS,
                    Next::Idle => return None,
                }
            }
        }
    }

    #[test]
    fn it_keeps_its_speed_with_late_timers_and_saves_nothing_up() {
        for priority in [Urgent, Bulk] {
            let mut line = Line::new();
            line.1 = 60_000 * MS;
            (0..100).for_each(|flow| line.push(flow, 20_000, priority));
            assert_eq!(line.by_ref().map(|(_, part)| part.len()).sum::<usize>(), 2_000_000);
            assert!((61_900 * MS..62_010 * MS).contains(&line.1), "{:?}", line.1);
        }
    }

    #[test]
    fn a_token_leaves_at_once_in_the_middle_of_anothers_chunk_but_behind_its_own() {
        let mut line = Line::new();
        line.push(1, 1_000_000, Bulk);
        line.nth(10);
        let then = line.1;
        line.push(1, 9_000, Urgent);
        line.push(2, 9_000, Urgent);
        assert_eq!((line.next(), line.1), (Some((2, 0..9_000)), then));
        assert_eq!(line.last().map(|(flow, part)| (flow, part.end)), Some((1, 9_000)));
    }

    #[test]
    fn a_message_of_several_flows_is_overtaken_by_none_of_them_and_outlasts_each() {
        let mut line = Line::new();
        (0..20).for_each(|_| line.push(9, 9_000, Urgent));
        line.0.push_shared(1, 9_000, [1; _], vec![[2; _]]);
        line.push(2, 100, Bulk);
        line.0.forget([1; _]);
        assert_eq!(Vec::from_iter(line.map(|(flow, _)| flow).filter(|it| *it != 9)), [1, 2]);
    }

    #[test]
    fn tokens_that_fill_the_line_leave_half_of_it_to_a_prompt() {
        let mut line = Line::new();
        (0..1_000).for_each(|_| line.push(2, 9_000, Urgent));
        line.push(1, 1_000_000, Bulk);
        line.find(|(flow, part)| (*flow, part.end) == (1, 1_000_000));
        assert!((1_900 * MS..2_100 * MS).contains(&line.1), "{:?}", line.1);
    }

    #[test]
    fn a_short_prompt_passes_most_of_a_long_one_and_neither_is_cut_into_the_other() {
        let mut line = Line::new();
        (0..100).for_each(|_| line.push(1, 20_000, Bulk));
        line.by_ref().filter(|(_, part)| part.start == 0).nth(60);
        let then = line.1;
        (0..10).for_each(|_| line.push(2, 20_000, Bulk));
        let (mut begun, mut ended) = (Some(1), 0);
        while ended < 10 {
            let (flow, part) = line.next().unwrap();
            assert_eq!(*begun.get_or_insert(flow), flow);
            ended += u32::from(begun.take_if(|_| part.end == 20_000) == Some(2));
        }
        assert!((220 * MS..260 * MS).contains(&(line.1 - then)), "{:?}", line.1 - then);
    }

    #[test]
    fn a_replay_hardly_waits_for_new_prompts_which_still_go_on() {
        let mut line = Line::new();
        for _ in 0..50 {
            line.push(1, 20_000, Pressing);
            [2, 3].into_iter().for_each(|flow| line.push(flow, 20_000, Bulk));
        }
        line.by_ref().filter(|(flow, part)| (*flow, part.end) == (1, 20_000)).nth(49);
        assert!((1_100 * MS..1_300 * MS).contains(&line.1), "{:?}", line.1);
    }

    #[test]
    fn what_went_past_it_is_paid_back_without_a_standstill() {
        let mut line = Line::new();
        line.0.handle_unpaced(line.1, 2_000_000);
        line.push(1, 1_000_000, Bulk);
        let mut before = line.1;
        while line.next().is_some() {
            assert!(line.1 - std::mem::replace(&mut before, line.1) < 50 * MS);
        }
        assert!((2_950 * MS..3_010 * MS).contains(&line.1), "{:?}", line.1);
    }

    #[test]
    fn a_forgotten_flow_ends_with_the_message_that_has_begun() {
        let mut line = Line::new();
        (0..3).for_each(|_| line.push(1, 50_000, Bulk));
        let (_, first) = line.next().unwrap();
        line.0.forget([1; _]);
        assert_eq!(first.len() + line.map(|(_, part)| part.len()).sum::<usize>(), 50_000);
    }
}
