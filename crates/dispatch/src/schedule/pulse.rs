//! Measures what the pool does for this gateway: how late its tokens are, and how many rows of prompts it answers.
//!
//! Invariants:
//! - A token is late only beside what its own volunteers have been seen to do, so long lines are no lateness.
//! - Nor are lines that have become longer since, if all volunteers' pongs show that.
//! - A trip that was only ever seen in a crowd has a batch and a queue in it, so less is allowed on top of it.
//! - The median counts, so a few slow volunteers make no overload.
//! - What is known of an unloaded trip expires, but not while this gateway keeps the pool full: the queue would then
//!   pass for a part of the trip, and grow each time.

use std::{collections::VecDeque, time::Duration};

use hearthmesh_protocol::{Route, VolunteerId};
use rustc_hash::{FxHashMap, FxHashSet};

/// Users are content with a token in this time.
const ON_TIME_S: f32 = 0.2;
/// A route is far if its trip takes so long, and its lines half of that. A queue gains nothing there, and a token may take
/// only so many times its unloaded trip.
const FAR: (f32, f32) = (0.08, 1.18);
/// Elsewhere a trip is mostly arithmetic, which a larger batch shares. That may take so many times as long as for one
/// session. Beside the trip of a crowd it is less, by the root of the crowd's size, but no less than the second.
const BATCHED: (f32, f32) = (8.0, 2.0);
/// A period lasts so many trips, within these bounds.
const PERIOD: (f32, [u64; 2]) = (1.5, [250, 3_000]);
/// About so many of a period's tokens are looked at.
const SAMPLES: u32 = 256;
/// The pongs of so many periods show how much longer all lines have become.
const PONG_PERIODS: usize = 2;
/// A busy machine holds pongs up by less.
const LONGER_MIN_S: f32 = 0.015;
/// An unloaded trip is the quickest of this epoch and the last.
const EPOCH_MS: u64 = 60_000;

/// What one period has shown.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Pulse {
    /// How long it lasted.
    pub period_ms: u64,
    /// None if no token came but first ones.
    pub tokens: Option<Tokens>,
    /// The rows of prompts that came back, or that caches saved.
    pub prompt_rows: u64,
    /// None in an outage.
    pub audits: Option<Audits>,
}

/// How auditors have kept up in a period.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Audits {
    /// How many more sessions they are done with.
    pub passed: f32,
    /// Those that wait for them, as a share of as many as may.
    pub backlog: f32,
}

/// The median token of a period.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Tokens {
    /// What it took.
    pub took_s: f32,
    /// That, as a share of what it may.
    pub lateness: f32,
    /// What it would have taken in an idle pool.
    pub unloaded_s: f32,
    /// What its row took on one uplink.
    pub sending_s: f32,
    /// Its trip is mostly spent on lines.
    pub is_far: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Meter {
    known: FxHashMap<VolunteerId, Known>,
    epoch_began_ms: u64,
    began_ms: u64,
    trip_s: f32,
    /// One token in so many is looked at, and so many have come.
    stride: u32,
    count: u32,
    samples: Vec<Tokens>,
    prompt_rows: u64,
    /// For each of the latest periods that had pongs, the least by which any exceeded its volunteer's quickest.
    longer_s: VecDeque<f32>,
    /// The same for this one.
    least_excess_s: Option<f32>,
    /// Those whose pongs it wants, and whether a late token's are among them.
    to_ping: FxHashSet<VolunteerId>,
    has_late_route: bool,
    /// The attempts that auditors were done with as the period began.
    pub(crate) audited_below: u64,
    /// When they last ended a due audit.
    pub(crate) audited_ms: u64,
}

/// The least that was seen of one volunteer, in this epoch and the last.
#[derive(Clone, Copy, Debug, Default)]
struct Known {
    round_trip_s: [Option<f32>; 2],
    quickest: [Option<Quickest>; 2],
}

impl Known {
    fn round_trip_s(&self) -> Option<f32> {
        self.round_trip_s.into_iter().flatten().reduce(f32::min)
    }
}

/// Of all trips through it.
#[derive(Clone, Copy, Debug)]
struct Quickest {
    trip_s: f32,
    /// What one took beyond its lines. That carries over to routes with other neighbours.
    rest_s: f32,
    /// The sessions of the busiest volunteer on one's route.
    crowd: f32,
}

impl Quickest {
    fn each(self, other: Self, pick: fn(f32, f32) -> f32) -> Self {
        Self {
            trip_s: pick(self.trip_s, other.trip_s),
            rest_s: pick(self.rest_s, other.rest_s),
            crowd: pick(self.crowd, other.crowd),
        }
    }
}

impl Meter {
    /// A token after the first `took` so long on `route`. The `details` are the time that its step spent sending,
    /// and the sessions of that route's busiest volunteer.
    pub(crate) fn handle_token(
        &mut self,
        route: &Route,
        took: Duration,
        details: impl FnOnce() -> (Duration, u32),
    ) {
        self.count += 1;
        if !self.count.is_multiple_of(self.stride.max(1)) {
            return;
        }
        if self.samples.len() >= 2 * SAMPLES as usize {
            let mut is_kept = true;
            self.samples.retain(|_| (is_kept, is_kept = !is_kept).0);
            self.stride = self.stride.max(1).saturating_mul(2);
        }
        let round_trip_s = |id| self.known.get(id).and_then(Known::round_trip_s);
        let (round_trips, took_s) = (route.iter().map(round_trip_s), took.as_secs_f32());
        let is_timed = round_trips.clone().all(|it| it.is_some());
        let (sending, crowd) = details();
        let sending_s = sending.as_secs_f32();
        let lines_s = round_trips.flatten().sum::<f32>() + sending_s;
        let rest_s = if is_timed { took_s - lines_s } else { took_s };
        let seen = Quickest { trip_s: took_s, rest_s, crowd: crowd as f32 };
        let mut slowest = Quickest { trip_s: 0.0, rest_s: f32::MIN, crowd: 1.0 };
        for id in route {
            let Known { round_trip_s, quickest: [now, before] } =
                self.known.entry(*id).or_default();
            if round_trip_s[0].is_none() {
                self.to_ping.insert(*id);
            }
            let own = *now.insert(now.map_or(seen, |it| it.each(seen, f32::min)));
            slowest = slowest.each(before.map_or(own, |it| it.each(own, f32::min)), f32::max);
        }
        let least_s = slowest.trip_s.max((slowest.rest_s + lines_s).min(took_s));
        let is_far = slowest.trip_s >= FAR.0 && lines_s >= slowest.trip_s / 2.0;
        let batched = (BATCHED.0 / slowest.crowd.sqrt()).max(BATCHED.1);
        let batched_s = if is_far { 0.0 } else { least_s + (batched - 1.0) * (least_s - lines_s) };
        let longer_s =
            self.longer_s.iter().copied().reduce(f32::min).filter(|it| *it >= LONGER_MIN_S);
        let added_s = longer_s.unwrap_or(0.0) * route.len() as f32;
        let allowed_s = ON_TIME_S.max(FAR.1 * (least_s + added_s)).max(batched_s);
        self.samples.push(Tokens {
            // Times are in whole milliseconds.
            took_s: took_s.max(0.001),
            lateness: took_s / allowed_s,
            unloaded_s: (least_s + added_s).max(0.001),
            sending_s: sending_s / route.len() as f32,
            is_far,
        });
        if (took_s > allowed_s || longer_s.is_some()) && !self.has_late_route {
            self.has_late_route = true;
            self.to_ping.extend(route);
        }
    }

    /// So many `rows` of a prompt have come back, or need not go.
    pub(crate) fn handle_prompt_rows(&mut self, rows: u32) {
        self.prompt_rows += u64::from(rows);
    }

    pub(crate) fn handle_pong(&mut self, volunteer: VolunteerId, round_trip: Duration) {
        let (took_s, known) = (round_trip.as_secs_f32(), self.known.entry(volunteer).or_default());
        let excess_s = known.round_trip_s().map(|least_s| (took_s - least_s).max(0.0));
        known.round_trip_s[0] = Some(known.round_trip_s[0].map_or(took_s, |it| it.min(took_s)));
        self.least_excess_s = self.least_excess_s.into_iter().chain(excess_s).reduce(f32::min);
    }

    /// Ends the period, if it is time to, of a pool that `is_full` or not. Gives those whose pongs it wants, too.
    pub(crate) fn poll(&mut self, now_ms: u64, is_full: bool) -> Option<(Pulse, Vec<VolunteerId>)> {
        let (period_ms, (trips, [least_ms, most_ms])) = (now_ms - self.began_ms, PERIOD);
        if period_ms < ((trips * self.trip_s * 1e3) as u64).clamp(least_ms, most_ms) {
            return None;
        }
        let middle = self.samples.len() / 2;
        let tokens = (!self.samples.is_empty()).then(|| {
            *self.samples.select_nth_unstable_by(middle, |a, b| a.lateness.total_cmp(&b.lateness)).1
        });
        self.trip_s = tokens.map_or(self.trip_s, |it| it.unloaded_s);
        self.samples.clear();
        (self.began_ms, self.stride) = (now_ms, std::mem::take(&mut self.count) / SAMPLES);
        if let Some(excess_s) = self.least_excess_s.take() {
            self.longer_s.truncate(PONG_PERIODS - 1);
            self.longer_s.push_front(excess_s);
        }
        if is_full {
            self.epoch_began_ms = now_ms;
        } else if now_ms >= self.epoch_began_ms + EPOCH_MS {
            self.begin_epoch(now_ms);
        }
        self.has_late_route = false;
        let prompt_rows = std::mem::take(&mut self.prompt_rows);
        let pulse = Pulse { period_ms, tokens, prompt_rows, audits: None };
        Some((pulse, self.to_ping.drain().collect()))
    }

    fn begin_epoch(&mut self, now_ms: u64) {
        self.epoch_began_ms = now_ms;
        self.known.retain(|_, it| {
            (it.round_trip_s, it.quickest) = ([None, it.round_trip_s[0]], [None, it.quickest[0]]);
            it.quickest[1].is_some()
        });
    }
}
