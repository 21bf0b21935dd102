//! Users' conversations. A later turn is sent only once the one before it has ended.

use std::collections::{VecDeque, hash_map::Entry};

use rustc_hash::FxHashMap;

use super::attempt::Job;

/// Those that have a turn under way or to come, by their numbers.
#[derive(Default)]
pub struct Conversations(FxHashMap<usize, Conversation>);

#[derive(Default)]
struct Conversation {
    /// The prompt of its latest turn, and the tokens that were answered to it.
    rows: usize,
    is_under_way: bool,
    /// The turns that are due, oldest first.
    waiting: VecDeque<Job>,
}

impl Conversations {
    /// A `job` is due. Gives it back if it may be sent now.
    pub fn handle_due(&mut self, job: Job) -> Option<Job> {
        if !job.is_in_conversation() {
            return Some(job);
        }
        let conversation = self.0.entry(job.turn.conversation).or_default();
        conversation.waiting.push_back(job);
        conversation.next_turn(job.due_us)
    }

    /// A `job` has ended, with an answer of so many `tokens` or with none. Gives the turn to send now, if any.
    pub fn handle_end(&mut self, now_us: u64, job: &Job, tokens: usize) -> Option<Job> {
        let Entry::Occupied(mut entry) = self.0.entry(job.turn.conversation) else { return None };
        if !job.turn.goes_on {
            entry.remove();
            return None;
        }
        let conversation = entry.get_mut();
        (conversation.rows, conversation.is_under_way) = (job.input.rows + tokens, false);
        conversation.next_turn(now_us)
    }
}

impl Conversation {
    fn next_turn(&mut self, now_us: u64) -> Option<Job> {
        let mut job = self.waiting.pop_front_if(|_| !self.is_under_way)?;
        job.input.rows = job.turn.added.map_or(job.input.rows, |added| self.rows + added.rows);
        self.is_under_way = true;
        Some(Job { due_us: now_us, ..job })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::arrivals::{Addition, InputPlan, Turn};

    #[test]
    fn a_later_turn_waits_for_the_answer_before_it_and_holds_what_came_of_that() {
        let job = |due_us, added: Option<usize>, goes_on| Job {
            due_us,
            input: InputPlan { rows: 10, ..InputPlan::default() },
            turn: Turn {
                conversation: 7,
                added: added.map(|rows| Addition { rows, seed: 0 }),
                goes_on,
            },
            ..Job::default()
        };
        let mut all = Conversations::default();
        let first = all.handle_due(job(0, None, true)).unwrap();
        assert!(all.handle_due(job(5, Some(3), true)).is_none());
        let second = all.handle_end(9, &first, 20).unwrap();
        assert_eq!((second.due_us, second.input.rows), (9, 33));
        assert!(all.handle_end(12, &second, 0).is_none());
        let third = all.handle_due(job(15, Some(4), false)).unwrap();
        assert_eq!((third.due_us, third.input.rows), (15, 37));
        assert!(all.handle_end(20, &third, 1).is_none() && all.0.is_empty());
    }
}
