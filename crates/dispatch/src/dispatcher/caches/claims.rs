//! The line for a volunteer's KV caches, across the gateways of a cell.
//!
//! An answer can need more of a volunteer than its gateway's share, and others' requests may never leave that free.
//! So one that keeps finding a volunteer full *claims* its rows there. Each other gateway reserves its share of those,
//! as for a paused answer of its own.
//!
//! Invariants:
//! - An answer has its number in line before anybody hears of its claim. So no two wait for each other.
//! - A claim lapses soon after its gateway has stopped repeating it.

use std::collections::BTreeMap;

use hearthmesh_protocol::VolunteerId;

use super::Dispatcher;
use crate::cache::{CLAIMS_EVERY_MS, CacheClaim, Place};

const CLAIM_HOLDS_MS: u64 = 3 * CLAIMS_EVERY_MS;

#[derive(Debug, Default)]
pub(super) struct Claims {
    own: Vec<CacheClaim>,
    /// With the gateway that has made each.
    others: BTreeMap<(u16, CacheClaim), Heeded>,
}

#[derive(Debug)]
struct Heeded {
    place: Place,
    until_ms: u64,
}

impl Dispatcher {
    /// The answer with this `number` in line claims so many `rows` of a `volunteer`, until it withdraws.
    pub(crate) fn claim(&mut self, number: u64, volunteer: VolunteerId, rows: u64) {
        let claim = CacheClaim { number, volunteer, rows };
        if !self.cache_line.claims.own.contains(&claim) {
            self.cache_line.claims.own.push(claim);
        }
    }

    pub(crate) fn withdraw_claims(&mut self, number: u64) {
        self.cache_line.claims.own.retain(|it| it.number != number);
    }

    /// Lets other gateways' old claims lapse, and gives this one's own. Due once in [`CLAIMS_EVERY_MS`].
    pub fn review_claims(&mut self, now_ms: u64) -> Vec<CacheClaim> {
        let lapsed = self.cache_line.claims.others.extract_if(.., |_, it| now_ms >= it.until_ms);
        for ((_, claim), Heeded { place, .. }) in lapsed {
            self.volunteers.update(&[claim.volunteer], |_, it| it.cache.cancel(place));
        }
        self.cache_line.claims.own.clone()
    }

    /// Another `gateway` makes or repeats these `claims`.
    pub fn handle_claims(&mut self, now_ms: u64, gateway: u16, claims: &[CacheClaim]) {
        let until_ms = now_ms + CLAIM_HOLDS_MS;
        for &claim in claims {
            if let Some(heeded) = self.cache_line.claims.others.get_mut(&(gateway, claim)) {
                heeded.until_ms = until_ms;
                continue;
            }
            let place = Place { is_newcomer: false, number: self.next_number_in_line() };
            let share = self.volunteers.share_of(claim.volunteer).size();
            let Some(volunteer) = self.volunteers.get(claim.volunteer) else { continue };
            let rows = claim.rows.min(self.volunteers.cache_rows(volunteer)).min(u32::MAX.into());
            let rows = (rows as f64 * share).ceil() as u64;
            self.volunteers.update(&[claim.volunteer], |_, it| it.cache.reserve(place, rows));
            self.cache_line.claims.others.insert((gateway, claim), Heeded { place, until_ms });
        }
    }
}
