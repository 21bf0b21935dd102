//! The attempts whose volunteers have parked their KV caches, for the next turn of a conversation.
//! A client sends its whole conversation each time, so a later turn is known by its first tokens.
//!
//! Invariants:
//! - A prompt is compared only with its own user's earlier ones, so neither an answer nor its timing
//!   tells what another has sent.
//! - A cache goes to one later turn. One that is given up here is closed at its volunteers.
//! - No tensors and no caches are kept for an attempt that is too old for a later turn. A tainted one's are
//!   kept as long, or a cheater would learn of its hit.

use std::{collections::VecDeque, sync::atomic::Ordering::Relaxed};

use hearthmesh_dispatch::{Dispatcher, canary::TURNS_MAX};
use hearthmesh_model::Tensor;
use hearthmesh_protocol::message::ToVolunteer;

use super::exchange::{Exchange, REUSED_ROWS_MIN};

/// The most attempts and rows: of one user, so that it cannot push out the others', and of all.
const OWN_MAX: (usize, usize) = (32, 1 << 15);
const ALL_MAX: (usize, usize) = (2_048, 1 << 17);

/// A user, and the key of its caches.
pub(super) type Owner = (u64, u64);

/// An attempt that has ended.
pub(super) struct Parked {
    pub(super) user: Owner,
    /// The token of each row, and how many of those were its prompt's.
    pub(super) tokens: Vec<u32>,
    pub(super) prompt: usize,
    /// If it was a canary: the tokens that were sent in place of those, and its first row, which may be
    /// no token's.
    pub(super) made_up: Option<(Vec<u32>, Tensor)>,
    /// The turns of its conversation that came before it.
    pub(super) turns: u32,
    pub(super) exchange: Box<Exchange>,
}

impl Drop for Parked {
    fn drop(&mut self) {
        self.exchange.tell(ToVolunteer::Close);
    }
}

/// Oldest first.
#[derive(Default)]
pub(super) struct Turns(VecDeque<Parked>);

impl Turns {
    /// The attempt of `user` that has the most rows in common with `prompt`, and how many. One that
    /// shares under half of its own prompt is another conversation, and is left for that one's next turn.
    pub(super) fn take(&mut self, user: Owner, prompt: &[u32]) -> Option<(Parked, u32)> {
        // The last row has to be sent, for a token to come of it.
        let (_, prompt) = prompt.split_last()?;
        let own = self.0.iter().enumerate().filter(|(_, it)| it.user == user);
        let alike = own.filter_map(|(at, it)| {
            let rows = it.tokens.iter().zip(prompt).take_while(|(a, b)| a == b).count();
            let is_sound = !it.exchange.transcript.taint.load(Relaxed);
            (is_sound && rows >= REUSED_ROWS_MIN.max(it.prompt / 2)).then_some((rows as u32, at))
        });
        let (rows, at) = alike.max()?;
        Some((self.0.remove(at)?, rows))
    }

    pub(super) fn park(&mut self, parked: Parked) {
        if parked.turns + 1 >= TURNS_MAX {
            return;
        }
        let user = self.0.push_back_mut(parked).user.0;
        self.keep_newest(OWN_MAX, |it| it.user.0 == user);
        self.keep_newest(ALL_MAX, |_| true);
    }

    /// Their tokens stay, so that a canary's conversation still goes on as one.
    pub(super) fn tidy(&mut self, dispatcher: &Dispatcher) {
        for Parked { exchange, .. } in &mut self.0 {
            if exchange.serial.take_if(|it| dispatcher.is_too_old_to_follow(*it)).is_some() {
                exchange.transcript.drop_tensors();
                exchange.tell(ToVolunteer::Close);
            }
        }
    }

    fn keep_newest(&mut self, most: (usize, usize), counts: impl Fn(&Parked) -> bool) {
        let counted = self.0.iter().filter(|it| counts(it));
        let mut left =
            counted.fold((0, 0), |(count, rows), it| (count + 1, rows + it.tokens.len()));
        while (left.0 > most.0 || left.1 > most.1)
            && let Some(oldest) = self.0.iter().position(&counts).and_then(|at| self.0.remove(at))
        {
            left = (left.0 - 1, left.1 - oldest.tokens.len());
        }
    }
}
