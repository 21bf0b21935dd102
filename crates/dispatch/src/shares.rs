//! How the gateways of a cell divide what they have together: the unsettled attempts that promise 2
//! allows each volunteer, and the volunteers' and auditors' room.
//!
//! Each gateway has a floor, and the leader deals out the rest by load. The floors of all but one gateway
//! add up to a half. So a busy gateway can have half of every limit, however many others there are.
//!
//! Invariant: the quotas that gateways with a lease hold add up to [`UNSETTLED_MAX`] at most. What one gives
//! up goes to another only once it has reported that its earlier attempts have settled.

use hearthmesh_judge::UNSETTLED_MAX;
use hearthmesh_protocol::{Settled, Share};

/// Spread over all gateways, so that a few requests in a quiet cell move no share far.
const IDLE_LOAD: f64 = 4.0;
/// All loads above this part of the highest count alike. A quota is of no use while it changes hands, so
/// gateways that are about equally busy keep even shares.
const ALIKE_FROM: f64 = 0.8;
/// A gateway's load is its mean over about so long.
const LOAD_MEAN_MS: f64 = 2_000.0;

/// The part of the whole that each of so many `gateways` has, whatever its load.
fn floor(gateways: usize) -> f64 {
    if gateways > 1 { 0.5 / (gateways - 1) as f64 } else { 1.0 }
}

/// The quota for which one of so many `gateways` need not ask.
pub(crate) fn least_quota(gateways: usize) -> u32 {
    (UNSETTLED_MAX / (2 * gateways.saturating_sub(1)).max(1) as u32).max(1)
}

/// What the leader knows of one live gateway.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Claim {
    pub(crate) load: u32,
    /// None until it has reported to this leader. It may hold anything from an earlier one.
    pub(crate) quota_held: Option<u32>,
}

/// The claims of a cell's live gateways, as one of them asks.
pub(crate) struct Claims {
    pub(crate) live: Vec<Claim>,
    /// The place among those of the one that asks.
    pub(crate) own: usize,
    /// How many the cell has, live or not.
    pub(crate) gateways: usize,
}

impl Claims {
    /// A gateway that is down has no share: using too much room for a moment costs only a retry.
    pub(crate) fn share(&self) -> Share {
        let (floor, (before, part)) = (floor(self.live.len()), self.by_load());
        let dealt = 1.0 - floor * self.live.len() as f64;
        Share::new(floor * self.own as f64 + dealt * before, floor + dealt * part)
    }

    /// A gateway that is down keeps its least quota, so that it can serve as soon as it is back.
    pub(crate) fn quota(&self) -> u32 {
        let (least, own) = (least_quota(self.gateways), self.live[self.own]);
        let dealt = UNSETTLED_MAX.saturating_sub(least * self.gateways as u32);
        let (before, part) = self.by_load();
        let due = Share::new(before, part).of_places(dealt, 1);
        let extra = |claim: &Claim| Some(claim.quota_held?.saturating_sub(least).min(dealt));
        let others = self.live[..self.own].iter().chain(&self.live[self.own + 1..]);
        let free = match others.map(extra).sum::<Option<u32>>() {
            Some(taken) => dealt.saturating_sub(taken),
            None => extra(&own).unwrap_or(0),
        };
        least + due.min(free)
    }

    /// The part of all load that the gateways before the one that asks have, and its own part.
    fn by_load(&self) -> (f64, f64) {
        let highest = f64::from(self.live.iter().map(|it| it.load).max().unwrap_or(0));
        let weight = |claim: &Claim| {
            f64::from(claim.load).min(ALIKE_FROM * highest) + IDLE_LOAD / self.live.len() as f64
        };
        let sum = |claims: &[Claim]| claims.iter().map(weight).sum::<f64>();
        let all = sum(&self.live);
        (sum(&self.live[..self.own]) / all, weight(&self.live[self.own]) / all)
    }
}

/// What one gateway has been dealt.
#[derive(Debug)]
pub(crate) struct Quota {
    least: u32,
    present: u32,
    /// Larger quotas that it had before, each with the serial of the first attempt to end after it.
    earlier: Vec<(u32, u64)>,
    load: f64,
    load_at_ms: u64,
}

impl Quota {
    pub(crate) fn new(gateways: usize) -> Self {
        let least = least_quota(gateways);
        Self { least, present: least, earlier: Vec::new(), load: 0.0, load_at_ms: 0 }
    }

    /// How many of the gateway's attempts through one volunteer may be unsettled.
    pub(crate) fn get(&self) -> u32 {
        self.present
    }

    /// Takes the leader's answer, which holds from the attempt with the `next_serial` on.
    pub(crate) fn handle(&mut self, settled: &Settled, next_serial: u64) {
        if settled.quota < self.present {
            self.earlier.retain(|(quota, _)| *quota > self.present);
            self.earlier.push((self.present, next_serial));
        }
        self.present = settled.quota;
    }

    /// The lease has run out, so nothing is unsettled, and the leader may have dealt the quota to others.
    pub(crate) fn handle_lapse(&mut self) {
        self.present = self.least;
        self.earlier.clear();
    }

    /// The quota to report as held, now that the attempts below this serial have settled.
    pub(crate) fn held(&mut self, settled_below: u64) -> u32 {
        self.earlier.retain(|(_, until)| *until > settled_below);
        self.earlier.iter().map(|(quota, _)| *quota).fold(self.present, u32::max)
    }

    /// The load to report, now that so many `attempts` are under way or unsettled.
    pub(crate) fn load(&mut self, now_ms: u64, attempts: u64) -> u32 {
        let since_ms = now_ms.saturating_sub(std::mem::replace(&mut self.load_at_ms, now_ms));
        self.load += (attempts as f64 - self.load) * (since_ms as f64 / LOAD_MEAN_MS).min(1.0);
        self.load.round() as u32
    }
}
