//! Where a cell's volunteers are, and where its load comes in, as its gateways tell each other.
//!
//! Nearness can be proved and distance cannot: an answer may be held back, but not given before its question has
//! come. So a volunteer is in the region of the gateway that has had its answer soonest, if that was within [`NEAR`].
//!
//! Invariants:
//! - Only a gateway's own measurements count, and never a volunteer's word.
//! - A gateway's survey outlives it at the others, and goes back to it after a restart. So the loss of a gateway
//!   moves nobody to another region.

use std::{collections::BTreeMap, time::Duration};

use hearthmesh_protocol::{Roster, VolunteerId};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

/// A region's place among those in the pool file.
pub type Region = u8;

/// Where a gateway is, and how many attempts it has lately begun.
pub(super) type Load = (Option<Region>, f64);

/// The longest round trip that proves anything. A slow home line takes 70 ms by itself.
pub const NEAR: Duration = Duration::from_millis(80);
/// A gateway's load is the attempts that it has begun, each of which counts for about so long.
const LOAD_MS: f64 = 10_000.0;
/// A cell with less load than this makes it up from earlier attempts, since a few say nothing of where users are.
const REMEMBERED: f64 = 50.0;
/// One that has not been heard for so long has none.
const SILENT_MS: u64 = 2_500;

/// One gateway's quickest round trip, in microseconds, to each volunteer that is near it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Survey {
    /// Grows with each change.
    version: u64,
    round_trips: BTreeMap<VolunteerId, u32>,
}

/// What one gateway knows of that.
#[derive(Debug, Default)]
pub struct Nearness {
    gateway: u16,
    surveys: BTreeMap<u16, Survey>,
    /// What it has measured since it started, near or not. That beats what an earlier run did.
    measured: FxHashMap<VolunteerId, Duration>,
    /// Each gateway's latest, and when that was.
    loads: BTreeMap<u16, (f64, u64)>,
    /// What has faded from each of those, as far as it is [`REMEMBERED`].
    earlier: BTreeMap<u16, f64>,
    attempts: u64,
}

impl Nearness {
    /// For the gateway with this index in the pool file.
    pub fn new(gateway: u16) -> Self {
        Self { gateway, ..Self::default() }
    }

    /// The quickest answer so far on a volunteer's present link has taken so long.
    pub fn handle_round_trip(&mut self, volunteer: VolunteerId, round_trip: Duration) {
        self.measured.insert(volunteer, round_trip);
    }

    /// The gateway has begun so many `attempts` in all. Brings its own load and survey up to date.
    pub(crate) fn review(&mut self, now_ms: u64, attempts: u64, roster: &Roster) {
        let (load, at_ms) = self.loads.entry(self.gateway).or_default();
        let fading = (-(now_ms.saturating_sub(*at_ms) as f64) / LOAD_MS).exp();
        let begun = attempts - std::mem::replace(&mut self.attempts, attempts);
        (*load, *at_ms) = (*load * fading + begun as f64, now_ms);
        self.remember(now_ms, 1.0 - fading);

        let own = self.surveys.entry(self.gateway).or_default();
        let mut round_trips = own.round_trips.clone();
        round_trips.extend(self.measured.iter().map(|(id, it)| (*id, it.as_micros() as u32)));
        // A gateway that has just started has no roster yet.
        let is_member = |id: &_| roster.version == 0 || roster.members.contains_key(id);
        round_trips.retain(|id, it| u128::from(*it) <= NEAR.as_micros() && is_member(id));
        self.measured.retain(|id, _| is_member(id));
        if round_trips != own.round_trips {
            *own = Survey { version: own.version + 1, round_trips };
        }
    }

    /// Keeps that `faded` part of each gateway's load, in place of the oldest.
    fn remember(&mut self, now_ms: u64, faded: f64) {
        let mut room = REMEMBERED;
        for gateway in self.loads.keys() {
            let (load, earlier) = (self.heard(now_ms, *gateway), self.earlier.entry(*gateway));
            let earlier = earlier.or_default();
            *earlier = load.map_or(0.0, |it| *earlier + it * faded);
            room -= load.unwrap_or(0.0);
        }
        let all: f64 = self.earlier.values().sum();
        let kept = (room / all.max(f64::MIN_POSITIVE)).clamp(0.0, 1.0);
        self.earlier.values_mut().for_each(|it| *it *= kept);
    }

    /// The load of a `gateway` that has lately been heard.
    fn heard(&self, now_ms: u64, gateway: u16) -> Option<f64> {
        self.loads.get(&gateway).filter(|(_, at_ms)| now_ms < at_ms + SILENT_MS).map(|it| it.0)
    }

    /// The versions of the surveys that it has.
    pub fn versions(&self) -> BTreeMap<u16, u64> {
        self.surveys.iter().map(|(gateway, it)| (*gateway, it.version)).collect()
    }

    /// Its load, and the surveys that are news to a gateway which has these `versions`.
    pub fn news(&self, versions: &BTreeMap<u16, u64>) -> (f64, Vec<(u16, Survey)>) {
        let is_news = |(gateway, it): &(&u16, &Survey)| Some(&it.version) != versions.get(gateway);
        let news = self.surveys.iter().filter(is_news).map(|(gateway, it)| (*gateway, it.clone()));
        (self.loads.get(&self.gateway).map_or(0.0, |it| it.0), news.collect())
    }

    /// Takes the [`news`](Self::news) of another `gateway`.
    pub fn handle_news(&mut self, now_ms: u64, gateway: u16, news: (f64, Vec<(u16, Survey)>)) {
        self.loads.insert(gateway, (news.0.clamp(0.0, u32::MAX.into()), now_ms));
        for (surveyor, survey) in news.1 {
            let known = self.surveys.entry(surveyor).or_default();
            if survey.version > known.version {
                *known = survey;
            }
        }
    }

    /// The region of each volunteer that is near any gateway, given the region of each of those.
    pub(crate) fn near(&self, regions: &[Option<Region>]) -> FxHashMap<VolunteerId, Region> {
        let mut soonest = FxHashMap::<VolunteerId, (u32, Region)>::default();
        for (gateway, survey) in &self.surveys {
            let Some(&Some(region)) = regions.get(usize::from(*gateway)) else { continue };
            for (id, round_trip) in &survey.round_trips {
                let found = (*round_trip, region);
                soonest.entry(*id).and_modify(|it| *it = found.min(*it)).or_insert(found);
            }
        }
        soonest.into_iter().map(|(id, (_, region))| (id, region)).collect()
    }

    /// Its own region and load, and those of the other gateways that have lately been heard.
    pub(super) fn loads(
        &self,
        now_ms: u64,
        regions: &[Option<Region>],
        with_earlier: bool,
    ) -> (Load, Vec<Load>) {
        let load = |gateway: &u16| {
            let earlier = self.earlier.get(gateway).filter(|_| with_earlier).unwrap_or(&0.0);
            let load = self.heard(now_ms, *gateway).map_or(0.0, |it| it + earlier);
            (regions.get(usize::from(*gateway)).copied().flatten(), load)
        };
        (
            load(&self.gateway),
            self.loads.keys().filter(|it| **it != self.gateway).map(load).collect(),
        )
    }

    /// How many attempts its gateway had begun at the latest review.
    pub(super) fn attempts(&self) -> u64 {
        self.attempts
    }
}
