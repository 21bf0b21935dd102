//! The pool that one schedule runs on. Each seed draws its own, so that rare mixes are common in some.

use std::ops::Range;

use hearthmesh_host::operator::Role;
use rand::{Rng, seq::IndexedRandom};

use crate::history::NodeId;

pub const STAGES: usize = 2;

#[derive(Clone, Debug)]
pub struct Plan {
    pub verifiers: Range<NodeId>,
    pub gateways: Range<NodeId>,
    pub auditors: Range<NodeId>,
    /// Whether a hit needs two auditors' signatures from the start.
    pub two_auditors: bool,
    /// How long an answer can be looked up.
    pub retention_ms: u64,
    /// One way, for most messages.
    pub delay_ms: u64,
    /// The share of requests that are drawn on top of the usual ones.
    pub drawn_share: f64,
    /// The share of answers whose users ask for a full check.
    pub checked_share: f64,
    /// Whether some volunteer withholds its tensors.
    pub has_withholder: bool,
    /// Whether somebody keeps delivering records that were sent before.
    pub replays_records: bool,
}

impl Plan {
    pub fn draw(rng: &mut impl Rng) -> Self {
        let verifiers = 0..one_of(&[1, 1, 3, 3, 3, 3, 3, 3, 3, 5], rng);
        let gateways = verifiers.end..verifiers.end + one_of(&[1, 2, 2, 2, 3], rng);
        let auditors = gateways.end..gateways.end + one_of(&[1, 2], rng);
        Self {
            two_auditors: auditors.len() > 1 && rng.random_ratio(1, 3),
            verifiers,
            gateways,
            auditors,
            retention_ms: if rng.random_ratio(1, 10) { 8_000 } else { 3_600_000 },
            delay_ms: one_of(&[1, 2, 10, 60], rng),
            drawn_share: one_of(&[0.0, 0.2, 0.6], rng),
            checked_share: one_of(&[0.1, 0.5], rng),
            has_withholder: rng.random_ratio(1, 4),
            replays_records: rng.random_ratio(1, 4),
        }
    }

    pub fn nodes(&self) -> Range<NodeId> {
        0..self.auditors.end
    }

    /// A node's role, and its seat among those of that role.
    pub fn seat_of(&self, node: NodeId) -> (Role, usize) {
        if self.verifiers.contains(&node) {
            (Role::Verifier, node)
        } else if self.gateways.contains(&node) {
            (Role::Gateway, node - self.gateways.start)
        } else {
            (Role::Auditor, node - self.auditors.start)
        }
    }
}

pub fn one_of<T: Copy>(choices: &[T], rng: &mut impl Rng) -> T {
    *choices.choose(rng).expect("there is a choice")
}
