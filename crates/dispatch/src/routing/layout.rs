//! A cell's pipelines as they are now. They are worked out when they are next needed, so a crowd of losses that
//! come together costs one mending.

use std::sync::OnceLock;

use hearthmesh_protocol::{Seats, Share, VolunteerId};
use rustc_hash::FxHashMap;

use super::{
    Followers, Nearness, Pipelines, Region, dealing::Dealer, lending::Lending, pipelines::Pipeline,
};

/// So much of each volunteer's room is divided among all gateways, so that any can borrow it at once.
const ROOM_FOR_BORROWERS: f64 = 0.25;

#[derive(Debug, Default)]
pub(crate) struct Layout {
    dealer: Dealer,
    lending: Lending,
    /// How many attempts the gateway had begun when that was worked out, and the same for the very next one. It
    /// goes by earlier attempts too, which would mislead a burst.
    for_next: (u64, Lending),
    followers: Followers,
    dealt: OnceLock<Vec<Pipeline>>,
    mended: OnceLock<Pipelines>,
    /// This gateway's part of the work of each region's volunteers.
    parts: OnceLock<FxHashMap<Option<Region>, f64>>,
}

impl Layout {
    pub(crate) fn set_secret(&mut self, secret: [u8; 32]) {
        if std::mem::replace(&mut self.dealer.secret, secret) != secret {
            self.deal_again();
        }
    }

    pub(crate) fn set_followers(&mut self, followers: Followers) {
        if self.followers != followers {
            self.followers = followers;
            self.deal_again();
        }
    }

    /// A seat has changed hands.
    pub(crate) fn deal_again(&mut self) {
        self.dealt.take();
        self.mend_again();
    }

    /// It has changed who can work.
    pub(crate) fn mend_again(&mut self) {
        self.mended.take();
        self.parts.take();
    }

    pub(crate) fn handle_time(&mut self, judge_ms: u64) {
        if self.dealer.handle_time(judge_ms) {
            self.deal_again();
        }
    }

    /// `regions` has that of each gateway of the cell, by its index in the pool file.
    pub(crate) fn handle_nearness(
        &mut self,
        now_ms: u64,
        nearness: &Nearness,
        regions: &[Option<Region>],
    ) {
        let named = || regions.iter().flatten();
        let is_spread = named().min() != named().max();
        let count = named().max().filter(|_| is_spread).map_or(1, |last| u64::from(*last) + 1);
        let near = if is_spread { nearness.near(regions) } else { FxHashMap::default() };
        if (count, &near) != (self.dealer.regions, &self.dealer.near) {
            (self.dealer.regions, self.dealer.near) = (count, near);
            self.deal_again();
        }
        let lending = |with_earlier| {
            let (own, others) = nearness.loads(now_ms, regions, with_earlier);
            Lending::new(count, own, &others)
        };
        (self.lending, self.for_next) = (lending(false), (nearness.attempts(), lending(true)));
        self.parts.take();
    }

    /// For the attempt that follows so many `attempts`.
    pub(super) fn lending(&self, attempts: u64) -> &Lending {
        if attempts == self.for_next.0 { &self.for_next.1 } else { &self.lending }
    }

    /// Those of the ledger's `seats` that can work, in whole pipelines as far as they go.
    pub(crate) fn pipelines(
        &self,
        stages: usize,
        seats: Seats,
        can_work: impl Fn(VolunteerId) -> bool,
    ) -> &Pipelines {
        self.mended.get_or_init(|| {
            let dealt = self.dealt.get_or_init(|| self.dealer.deal(stages, seats, &self.followers));
            Pipelines::mend(dealt, &self.followers, can_work)
        })
    }

    /// This gateway's share of a volunteer's room, if it has that `share` of the whole cell's.
    pub(crate) fn share_of(&self, pipelines: &Pipelines, id: VolunteerId, share: Share) -> Share {
        let parts = self.parts.get_or_init(|| self.lending.parts(pipelines).collect());
        let part = parts.get(&pipelines.home(id));
        part.map_or(share, |it| Share::new(0.0, it + ROOM_FOR_BORROWERS * (share.size() - it)))
    }
}
