//! Who serves a term in `exact` now. Anyone who chooses inputs can get an honest volunteer a term,
//! so there are only so many places, and they are held in turns.
//!
//! Invariants:
//! - In a pool of [`LARGE_PIPELINES`] or more, those with places serve at most [`PLACES_PPM`] of its hops,
//!   or are only one.
//! - Some places go strictly in the order of the queue, so nobody waits for ever, whoever else is in it.

use std::cmp::Reverse;

use hearthmesh_protocol::VolunteerId;

use super::{Judge, Verdict, VerdictKind};

/// Promise 1 limits what attackers can do to a pool of this size.
const LARGE_PIPELINES: usize = 20;
/// In millionths. That leaves 1% of the 5% for cases and dead disks.
const PLACES_PPM: usize = 40_000;
/// In a smaller pool: enough for a whole route.
const PLACES_IF_SMALL: usize = 8;
/// One place in so many goes to whoever has waited longest, whatever its claim.
const PLACES_PER_UNRANKED: usize = 4;
/// A turn lasts while the average volunteer begins so many hops: enough to convict one that goes on
/// altering 5% of them. The holder's own hops cannot be the clock, since it may stall.
const TURN_HOPS: u64 = 512;

impl Judge {
    /// Runs after every batch.
    pub(super) fn give_places(&mut self, verdicts: &mut Vec<Verdict>) {
        let records = &self.records;
        self.with_terms
            .retain(|id| records.get(*id).is_some_and(|it| it.quarantine.term.is_some()));
        let (now, seated) = (self.hops_begun, self.membership.seated());
        // Those who are away need no place, and keep their orders: leaving is no way out.
        let serving = self.with_terms.iter().filter(|id| self.membership.is_serving(**id));
        let waiting = serving.filter_map(|id| {
            let quarantine = &mut self.records.get_mut(*id)?.quarantine;
            let wants_place = quarantine.wants_place();
            let term = quarantine.term.as_mut().filter(|_| wants_place)?;
            if term.placed_at.is_some_and(|at| now - at >= TURN_HOPS * seated as u64) {
                (term.queued_at, term.placed_at) = (now, Some(now));
            }
            Some((term.queued_at, *id, term.claim))
        });
        let mut queue: Vec<_> = waiting.collect();
        let is_large = self.roster().pipelines() >= LARGE_PIPELINES;
        let places =
            if is_large { (seated * PLACES_PPM / 1_000_000).max(1) } else { PLACES_IF_SMALL };
        queue.sort_unstable();
        let unranked = places.div_ceil(PLACES_PER_UNRANKED).min(queue.len());
        queue[unranked..].sort_by_key(|(.., claim)| Reverse(*claim));
        let mut taken_ppm = 0;
        for (rank, (_, volunteer, _)) in queue.into_iter().enumerate() {
            let with_it_ppm = taken_ppm + self.share_ppm(volunteer);
            let fits =
                if is_large { rank == 0 || with_it_ppm <= PLACES_PPM } else { rank < places };
            taken_ppm = if fits { with_it_ppm } else { taken_ppm };
            verdicts.extend(self.place(volunteer, fits));
        }
    }

    /// Its share of the pool's hops, which is larger in a thin stage.
    fn share_ppm(&self, volunteer: VolunteerId) -> usize {
        let (roster, member) = (self.roster(), self.membership.member(volunteer));
        let peers = member.map_or(0, |it| roster.seats_of(it.name.stage).iter().flatten().count());
        1_000_000 / (peers * roster.seats.len()).max(1)
    }

    /// Gives the verdict that a volunteer is stopped, when hits that convict nobody first take it to `exact`.
    fn place(&mut self, volunteer: VolunteerId, has_place: bool) -> Option<Verdict> {
        let term = self.records.get_mut(volunteer)?.quarantine.term.as_mut()?;
        let is_news = has_place && term.claim.has_hits && !term.is_published;
        term.is_published |= is_news;
        if has_place != term.placed_at.is_some() {
            term.placed_at = has_place.then_some(self.hops_begun);
            self.give_orders(volunteer);
        }
        is_news.then(|| self.verdict(VerdictKind::Stopped, volunteer, None))?
    }
}
