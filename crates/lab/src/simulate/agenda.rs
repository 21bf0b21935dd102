//! Virtual time, and what is to happen in it.
//!
//! Invariant: events come in order of time, and those of one moment in the order of planning.

use std::{cmp::Reverse, collections::BinaryHeap};

/// Microseconds in a millisecond.
pub const MS: u64 = 1_000;
/// Microseconds in a second.
pub const SECOND: u64 = 1_000_000;

pub struct Agenda<E> {
    now_us: u64,
    planned: u64,
    /// Time, number and place of each event, in one word that is quick to compare and move.
    order: BinaryHeap<Reverse<u128>>,
    events: Vec<Option<E>>,
    free: Vec<usize>,
}

const PLACE_BITS: u32 = 24;

impl<E> Agenda<E> {
    pub fn new() -> Self {
        Self {
            now_us: 0,
            planned: 0,
            order: BinaryHeap::new(),
            events: Vec::new(),
            free: Vec::new(),
        }
    }

    pub fn now_us(&self) -> u64 {
        self.now_us
    }

    pub fn now_ms(&self) -> u64 {
        self.now_us / MS
    }

    /// One that was never given before.
    pub fn fresh_number(&mut self) -> u64 {
        self.planned += 1;
        self.planned
    }

    /// Plans `event`; for now, if `at_us` has passed.
    pub fn at(&mut self, at_us: u64, event: E) {
        let place = self.free.pop().unwrap_or_else(|| {
            assert!(self.events.len() < 1 << PLACE_BITS, "too much is under way at once");
            self.events.push(None);
            self.events.len() - 1
        });
        self.events[place] = Some(event);
        self.planned += 1;
        let rank = self.planned << PLACE_BITS | place as u64;
        self.order.push(Reverse(u128::from(at_us.max(self.now_us)) << 64 | u128::from(rank)));
    }

    pub fn after(&mut self, wait_us: u64, event: E) {
        self.at(self.now_us + wait_us, event);
    }

    /// Moves to the next event, or to `until_us` if there is none before.
    pub fn next_before(&mut self, until_us: u64) -> Option<E> {
        let next = self.order.peek().map(|Reverse(key)| ((key >> 64) as u64, *key as usize));
        let Some((at_us, rank)) = next.filter(|(at_us, _)| *at_us < until_us) else {
            self.now_us = self.now_us.max(until_us);
            return None;
        };
        self.order.pop();
        self.now_us = at_us;
        let place = rank & ((1 << PLACE_BITS) - 1);
        self.free.push(place);
        self.events[place].take()
    }
}
