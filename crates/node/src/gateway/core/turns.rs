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
use crate::gateway::reference::Kept;

/// The most attempts and rows: of one user, so that it cannot push out the others', and of all.
const OWN_MAX: (usize, usize) = (32, 1 << 15);
const ALL_MAX: (usize, usize) = (2_048, 1 << 17);
/// Of the memory that is spare at the start, for their tensors; and of that, for one user's.
const MEMORY_PART: usize = 16;
const OWN_PART: usize = 4;

/// Attempts, rows and bytes.
type Size = [usize; 3];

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
    /// And the reference's caches of its user's answer, until it is too old.
    pub(super) kept: Option<Kept>,
    /// The turns of its conversation that came before it.
    pub(super) turns: u32,
    pub(super) exchange: Box<Exchange>,
}

impl Drop for Parked {
    fn drop(&mut self) {
        self.exchange.tell(ToVolunteer::Close);
    }
}

pub(super) struct Turns {
    /// Oldest first, each with the bytes of its tensors. Those may have many more rows than can be reused.
    all: VecDeque<(Parked, usize)>,
    bytes_max: usize,
}

impl Turns {
    pub(super) fn new(spare_bytes: Option<usize>) -> Self {
        Self { all: VecDeque::new(), bytes_max: spare_bytes.unwrap_or(usize::MAX) / MEMORY_PART }
    }

    /// The attempt of `user` that has the most rows in common with `prompt`, and how many. One that
    /// shares under half of its own prompt is another conversation, and is left for that one's next turn.
    pub(super) fn take(&mut self, user: Owner, prompt: &[u32]) -> Option<(Parked, u32)> {
        let (rows, at) = self.find(user, prompt)?;
        Some((self.all.remove(at)?.0, rows))
    }

    /// How many rows that attempt has in common, if it is not too old to be followed. It stays here.
    pub(super) fn reusable_rows(&self, user: Owner, prompt: &[u32]) -> usize {
        let fresh =
            self.find(user, prompt).filter(|(_, at)| self.all[*at].0.exchange.serial.is_some());
        fresh.map_or(0, |(rows, _)| rows as usize)
    }

    /// Those rows, and its place.
    fn find(&self, user: Owner, prompt: &[u32]) -> Option<(u32, usize)> {
        // The last row has to be sent, for a token to come of it.
        let (_, prompt) = prompt.split_last()?;
        let own = self.all.iter().map(|(it, _)| it).enumerate().filter(|(_, it)| it.user == user);
        let alike = own.filter_map(|(at, it)| {
            let rows = it.tokens.iter().zip(prompt).take_while(|(a, b)| a == b).count();
            let is_sound = !it.exchange.transcript.taint.load(Relaxed);
            (is_sound && rows >= REUSED_ROWS_MIN.max(it.prompt / 2)).then_some((rows as u32, at))
        });
        alike.max()
    }

    pub(super) fn park(&mut self, parked: Parked) {
        if parked.turns + 1 >= TURNS_MAX {
            return;
        }
        let (user, bytes) = (parked.user.0, parked.exchange.transcript.tensor_bytes());
        self.all.push_back((parked, bytes));
        self.keep_newest([OWN_MAX.0, OWN_MAX.1, self.bytes_max / OWN_PART], |it| it.user.0 == user);
        self.keep_newest([ALL_MAX.0, ALL_MAX.1, self.bytes_max], |_| true);
    }

    /// Their tokens stay, so that a canary's conversation still goes on as one.
    pub(super) fn tidy(&mut self, dispatcher: &Dispatcher) {
        for (Parked { exchange, kept, .. }, bytes) in &mut self.all {
            if exchange.serial.take_if(|it| dispatcher.is_too_old_to_follow(*it)).is_some() {
                exchange.transcript.drop_tensors();
                (*bytes, *kept) = (0, None);
                exchange.tell(ToVolunteer::Close);
            }
        }
    }

    fn keep_newest(&mut self, most: Size, counts: impl Fn(&Parked) -> bool) {
        let mut left = Some(most);
        let is_too_much = |(it, bytes): &(Parked, usize)| {
            left = left.and_then(|[count, rows, room]| {
                let rows = rows.checked_sub(it.tokens.len())?;
                Some([count.checked_sub(1)?, rows, room.checked_sub(*bytes)?])
            });
            left.is_none()
        };
        let mut going = self
            .all
            .iter()
            .rev()
            .filter(|it| counts(&it.0))
            .map(is_too_much)
            .filter(|it| *it)
            .count();
        self.all.retain(|(it, _)| {
            let goes = going > 0 && counts(it);
            going -= usize::from(goes);
            !goes
        });
    }
}

#[cfg(test)]
mod tests {
    use hearthmesh_dispatch::{Config, Departure, Payload};
    use hearthmesh_model::{Class, Element, Matrix};
    use hearthmesh_protocol::{
        Address, Change, Member, Name, PublicKey, Roster, Stage, Standing, VolunteerId,
    };

    use super::*;

    const MIB: usize = 1 << 20;

    fn departure() -> Departure {
        let mut roster = Roster::default();
        for (stage, id) in Stage::all(2).zip([0, 1].map(VolunteerId)) {
            let member = Member {
                name: Name { stage, index: 0 },
                key: PublicKey([0; 32]),
                invitation: id.0.into(),
                class: Class::Exact,
                address: Address::Tcp(String::new()),
                standing: Standing::Serving,
                orders: Default::default(),
            };
            roster.apply(Change::Member(id, member));
            roster.apply(Change::Seat(stage, 0, Some(id)));
        }
        let (gateway, incarnation, budget, slow_row_time, seed) = Default::default();
        let (gateways, stages, verification) = (1, 2, false);
        let config = Config {
            gateway,
            gateways,
            stages,
            incarnation,
            verification,
            budget,
            slow_row_time,
            seed,
        };
        let mut dispatcher = Dispatcher::new(config, roster);
        (0..2).for_each(|id| dispatcher.handle_reachable(VolunteerId(id), true));
        dispatcher.start(0, &mut Payload { rows: 1, ..Payload::default() }, &[]).unwrap()
    }

    #[test]
    fn parked_tensors_are_limited_in_bytes_however_few_of_their_rows_can_be_reused() {
        let (mut turns, departure) = (Turns::new(Some(MEMORY_PART * 64 * MIB)), departure());
        let output = Tensor::round(&Matrix::zeros(256, 4_096), Element::F32);
        let park = |turns: &mut Turns, user, token| {
            let exchange = Exchange::with_output(departure, output.clone()).into();
            let (user, tokens, prompt) = ((user, 0), vec![token; REUSED_ROWS_MIN], 1);
            turns.park(Parked {
                user,
                tokens,
                prompt,
                made_up: None,
                kept: None,
                turns: 0,
                exchange,
            });
            turns.all.iter().map(|(it, _)| it.exchange.transcript.tensor_bytes()).sum::<usize>()
        };
        let has = |turns: &mut Turns, user, token| turns.take((user, 0), &[token; 99]).is_some();
        let own = park(&mut turns, 0, 0);
        assert_eq!((0..30).map(|token| park(&mut turns, 1, token)).max(), Some(own + 16 * MIB));
        assert!(has(&mut turns, 0, 0) && has(&mut turns, 1, 29) && !has(&mut turns, 1, 0));
        assert_eq!((2..99).map(|user| park(&mut turns, user, 0)).max(), Some(64 * MIB));
        assert!(has(&mut turns, 98, 0) && !has(&mut turns, 2, 0));
    }
}
