//! Virtual time, and what is to happen in it.
//!
//! Invariant: events come in order of time, and those of one moment in the order of planning.

use std::{cmp::Reverse, collections::BinaryHeap};

use hearthmesh_dispatch::{AuditOrder, Event as News};
use hearthmesh_protocol::{Findings, Name, RequestId, VolunteerId};
use slab::Slab;

use super::{attempt::Job, uplink::Upload};
use crate::{
    machines::{Departure, Machine},
    scenario::{Fault, Harm, Node, Quirk},
};

/// Times are in microseconds.
pub const MS: u64 = 1_000;
pub const SECOND: u64 = 1_000_000;
/// The pool enrols before the traffic begins.
const TRAFFIC_BEGINS_US: u64 = 3 * SECOND;
const PLACE_BITS: u32 = 24;

pub enum Event {
    /// Something that a gateway has to see to, if it has not been killed since.
    Gateway(GatewayId, Task),
    /// A user tries another gateway.
    Resend(Box<Job>),
    /// A turn of a conversation has ended, with an answer of so many tokens or with none.
    TurnEnded(Box<Job>, usize),
    /// A volunteer hands a frame to its uplink.
    Upload(VolunteerId, Box<Upload<Event>>),
    /// A frame may have left that uplink.
    Uploaded(VolunteerId),
    /// A volunteer asks to be enrolled, or to be taken back; if true, under a new key.
    Apply(Box<Machine>, bool),
    /// Gateways find out whether a volunteer answers, or any auditor.
    Notice(VolunteerId),
    NoticeAuditors,
    /// A volunteer that is still silent is taken off the roster.
    GiveUpOn(VolunteerId),
    /// A volunteer has had time to get over a fault.
    Recovered(VolunteerId),
    /// A volunteer leaves, and then a newcomer applies.
    Churn(Box<Departure>),
    /// A volunteer whose time is up tries again to leave.
    Leave(Name),
    /// A leaver goes, if nothing needs it any more.
    Drain(VolunteerId),
    Election,
    /// Gateways tell each other who is near them.
    Talk,
    Quirk(Box<Quirk>),
    Fault(Box<Fault>),
    Heal(Node, Harm),
}

/// One life of one gateway: from a start until it is killed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct GatewayId {
    pub index: u16,
    pub life: u16,
}

pub enum Task {
    /// A step reaches the stage at this position.
    Hop(Step, usize),
    /// Word of an attempt has come.
    Hear(RequestId, News),
    /// The session with this number may be due a tick.
    Alarm(u64),
    /// A volunteer says what an attempt costs it.
    Behind(VolunteerId, u32),
    /// An audit has ended.
    Findings(Box<(AuditOrder, Option<Findings>)>),
    /// A recheck asks again, and may go on doing so until this time.
    Recheck(Box<AuditOrder>, u64),
    /// A progress report may be due, or a batch.
    Progress,
    Batch,
    /// The batch that is on its way reaches the ledger.
    Saved,
}

/// So many `rows` of an attempt's input, from `first_row`.
#[derive(Clone, Copy)]
pub struct Step {
    pub request: RequestId,
    pub first_row: u32,
    pub rows: u32,
}

#[derive(Default)]
pub struct Events {
    pub now_us: u64,
    planned: u64,
    /// Time, number and place of each event, in one word that is quick to compare and move.
    order: BinaryHeap<Reverse<u128>>,
    events: Slab<Event>,
}

/// The virtual time of a moment of the scenario.
pub fn moment(at_s: f64) -> u64 {
    TRAFFIC_BEGINS_US.saturating_add((at_s * SECOND as f64) as u64).min(u64::MAX / 2)
}

impl Events {
    pub fn now_ms(&self) -> u64 {
        self.now_us / MS
    }

    /// Seconds since the traffic began.
    pub fn now_s(&self) -> f64 {
        (self.now_us as f64 - TRAFFIC_BEGINS_US as f64) / SECOND as f64
    }

    /// Plans `event`; for now, if `at_us` has passed.
    pub fn at(&mut self, at_us: u64, event: Event) {
        let place = self.events.insert(event) as u64;
        assert!(place < 1 << PLACE_BITS, "too much is under way at once");
        self.planned += 1;
        let rank = self.planned << PLACE_BITS | place;
        self.order.push(Reverse(u128::from(at_us.max(self.now_us)) << 64 | u128::from(rank)));
    }

    pub fn after(&mut self, wait_us: u64, event: Event) {
        self.at(self.now_us + wait_us, event);
    }

    pub fn plan(&mut self, gateway: GatewayId, at_us: u64, task: Task) {
        self.at(at_us, Event::Gateway(gateway, task));
    }

    /// Moves to the next event, or to `until_us` if there is none before.
    pub fn next_before(&mut self, until_us: u64) -> Option<Event> {
        let next = self.order.peek().map(|Reverse(key)| ((key >> 64) as u64, *key as usize));
        let Some((at_us, rank)) = next.filter(|(at_us, _)| *at_us < until_us) else {
            self.now_us = self.now_us.max(until_us);
            return None;
        };
        self.order.pop();
        self.now_us = at_us;
        Some(self.events.remove(rank % (1 << PLACE_BITS)))
    }
}
