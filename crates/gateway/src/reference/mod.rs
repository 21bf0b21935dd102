//! The reference, for the answers whose place a canary took, and for private ones. Auditors run its stages, and the gateway its head.
//!
//! Invariants:
//! - The floors hear of auditors' best speed, and of the trip to them, only from roll calls. Those are
//!   due at fixed times, whichever way the coins fall.
//! - No one user books much over half of its room for KV caches, and one who has little never waits to book.
//! - It takes any number of answers, so no coin is ever ignored.

mod kept;
mod made_up;
#[cfg(test)]
mod pipeline_tests;
mod seat;
#[cfg(test)]
pub(super) mod tests;
mod trace;

use std::{
    collections::{BTreeMap, HashSet},
    sync::Arc,
    time::Duration,
};

use async_trait::async_trait;
use futures::future::join_all;
use hearthmesh_dispatch::floor::{Costs, TICK, UnderWay};
use hearthmesh_model::{Language, Matrix, Tensor};
use hearthmesh_protocol::{
    Stage, StageSet,
    displaced::{AnswerStep, Roll, RollCall, Speed},
};
use parking_lot::Mutex;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep_until};

use self::kept::{Leg, Rows, Wanted};
pub use self::{
    kept::Kept,
    trace::{LastRows, Trace},
};
pub(super) use self::{
    kept::{MOVED_FOR, MovedCaches},
    seat::{Earlier, Seat},
};
use crate::floor::Floors;

/// The room for KV caches is so many rows, or so many whole contexts if that is more.
const ROOM_ROWS: usize = 1 << 18;
const CONTEXTS_MIN: usize = 4;
/// Each answer counts as at least one part in so many of the room.
const ANSWERS_MAX: usize = 128;
/// A user who has booked under one part in so many of the room is let in, whatever others have booked.
const SURE_PART: usize = 8;
/// Each chunk of a declared prefix, which nobody waits for.
const PREFIX_DUE_IN: Duration = Duration::from_secs(20);
const ROLL_EVERY: Duration = Duration::from_millis(250);
const ROLL_TIMEOUT: Duration = Duration::from_secs(2);
/// The trip is the shortest of late. It may grow so many times at each roll call.
const TRIP_GROWTH: f64 = 1.1;
/// Answers go to auditors whose trip is within so many times the nearest one's, and so many seconds more. Floors count
/// a wider circle, since an answer stays where it began while trips vary.
const USED: (f64, f64) = (1.5, 0.005);
const COUNTED: (f64, f64) = (2.0, 0.015);
const HEAD_TIMINGS: usize = 5;

/// The pool's auditors, as the reference needs them.
#[async_trait]
pub(super) trait Stages: Send + Sync {
    /// The stages that each is ready for.
    fn held(&self) -> Vec<StageSet>;

    /// How many gateways they work for.
    fn gateways(&self) -> usize;

    /// None if the one at that `seat` fails, or takes over `limit`.
    async fn step(&self, seat: usize, step: AnswerStep, limit: Duration) -> Option<Tensor>;

    /// Likewise.
    async fn call_roll(&self, seat: usize, call: RollCall, limit: Duration) -> Option<Roll>;
}

pub(super) struct Reference {
    auditors: Arc<dyn Stages>,
    stages: usize,
    head_s: f64,
    /// For each auditor.
    known: Mutex<Vec<Known>>,
    pub(super) floors: Arc<Floors>,
    /// In rows.
    room: usize,
    /// Oldest first.
    seats: Mutex<BTreeMap<u64, Taken>>,
    wanted: Mutex<Wanted>,
}

/// What roll calls have shown of an auditor.
#[derive(Clone, Copy, Default)]
struct Known {
    /// With the seconds of a round trip.
    speed: Option<(Speed, f64)>,
    /// How often it has begun to miss calls. It may have lost its caches each time.
    absences: u64,
    is_away: bool,
    /// The caches that have had to give way there.
    losses: u64,
    /// Its steps that are past their time. That steers new answers, and has no bearing on any floor.
    overdue: usize,
}

struct Taken {
    answer: UnderWay,
    /// The rows that it may come to have.
    booked: usize,
}

impl Reference {
    /// For this `share` of sessions of up to `context` rows. Times the head, and so blocks.
    pub(super) fn new(
        auditors: Arc<dyn Stages>,
        language: &Language,
        context: usize,
        share: f64,
    ) -> Arc<Self> {
        let row = Matrix::zeros(1, language.manifest().width);
        let time_head = |_| (std::time::Instant::now(), language.logits(&row)).0.elapsed();
        Arc::new(Self {
            stages: language.manifest().stages.len(),
            head_s: (0..HEAD_TIMINGS).map(time_head).min().unwrap_or_default().as_secs_f64(),
            known: vec![Known::default(); auditors.held().len()].into(),
            auditors,
            floors: Floors::new(share),
            room: ROOM_ROWS.max(CONTEXTS_MIN * context),
            seats: Mutex::default(),
            wanted: Wanted { numbers: HashSet::new(), next: rand::random::<u64>() / 2 }.into(),
        })
    }

    /// By the slowest auditor of each stage. None while some stage has none.
    pub(super) fn costs(&self) -> Option<Costs> {
        let (ready, mut costs) =
            (self.ready(), Costs { head: self.head_s, stages: self.stages, ..Costs::default() });
        for stage in Stage::all(self.stages) {
            let holders = || ready.iter().filter(|it| it.0.contains(stage));
            let most = |of: fn(&Speed) -> f64| holders().map(|it| of(&it.1)).reduce(f64::max);
            costs.row += most(|it| it.row)?;
            costs.lone_row += most(|it| it.lone_row)?;
            costs.attention += most(|it| it.attention)?;
            // One trip serves for all of an auditor's stages.
            costs.trips +=
                holders().map(|it| it.2 / it.0.iter().count() as f64).reduce(f64::max)?;
        }
        let most = ready.iter().map(|it| it.0.iter().count()).max()?.min(self.stages);
        Some(Costs { overlap: 1.0 - most as f64 / self.stages as f64, ..costs })
    }

    /// How often an auditor may have lost its caches.
    pub(super) fn failures(&self) -> u64 {
        self.known.lock().iter().map(|it| it.absences).sum()
    }

    /// How many caches have had to give way to others.
    pub(super) fn losses(&self) -> u64 {
        self.known.lock().iter().map(|it| it.losses).sum()
    }

    /// Whether auditors are too few: the floor is as high as it goes, and canaries are late all the same.
    pub(super) fn is_at_cap(&self) -> bool {
        self.floors.steering.lock().is_at_cap()
    }

    /// Whether auditors have time for the canaries among the open prompts. No one user, and no coin, changes that.
    pub(super) fn has_time(&self) -> bool {
        self.floors.prompts.lock().has_time()
    }

    /// Whether `user` has booked little, or less than is free. Every session needs that before its coin
    /// is tossed: a canary that was skipped or refused afterwards would give the others away.
    pub(super) fn has_room(&self, user: u64) -> bool {
        let seats = self.seats.lock();
        let own: usize =
            seats.values().filter(|it| it.answer.user == user).map(|it| it.booked).sum();
        own < self.room / SURE_PART
            || own + seats.values().map(|it| it.booked).sum::<usize>() < self.room
    }

    /// Has auditors compute a prefix that `user` declared, behind all answers that somebody waits for.
    pub(super) async fn compute(self: &Arc<Self>, user: u64, prefix: &[u32]) -> Option<Kept> {
        let (kept, costs) = (Kept::new(self, user, None), self.costs()?);
        let steps = costs.chunks(0..prefix.len()).map(|chunk| Rows {
            position: chunk.start,
            tokens: &prefix[chunk],
            fork_of: None,
            due: Some(Instant::now() + PREFIX_DUE_IN),
            wants_all: false,
        });
        kept.compute(steps).await?;
        Some(kept)
    }

    /// For ever, tells each auditor which caches to keep, learns how fast it is, and steers the floor.
    pub(super) async fn keep(self: &Arc<Self>) {
        let keep_steering = async {
            let mut ticks = interval(TICK);
            ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
            loop {
                ticks.tick().await;
                self.floors.steer();
            }
        };
        tokio::join!(self.keep_calling(), keep_steering, self.keep_making_up());
    }

    /// Only the roll calls of that.
    pub(super) async fn keep_calling(&self) {
        let keep_calling = async |seat| {
            loop {
                let began = Instant::now();
                self.call_roll(seat).await;
                sleep_until(began + ROLL_EVERY).await;
            }
        };
        join_all((0..self.auditors.held().len()).map(keep_calling)).await;
    }

    /// Gives the speed of the auditor at `seat`, and the seconds that it took to answer.
    async fn ask_roll(&self, seat: usize) -> Option<(Speed, f64)> {
        let call = {
            let Wanted { numbers, next } = &*self.wanted.lock();
            RollCall { wanted: numbers.iter().copied().collect(), next: *next }
        };
        let sent = Instant::now();
        let Some(Roll { lost, speed }) = self.auditors.call_roll(seat, call, ROLL_TIMEOUT).await
        else {
            let known = &mut self.known.lock()[seat];
            known.absences += u64::from(!std::mem::replace(&mut known.is_away, true));
            return None;
        };
        lost.iter().for_each(|number| _ = self.wanted.lock().numbers.remove(number));
        let known = &mut self.known.lock()[seat];
        known.is_away = false;
        known.losses += lost.len() as u64;
        Some((speed, sent.elapsed().as_secs_f64()))
    }

    async fn call_roll(&self, seat: usize) {
        let before = self.known.lock()[seat].speed;
        // The first call has to dial, which takes many times a trip.
        if before.is_none() && self.ask_roll(seat).await.is_none() {
            return;
        }
        let Some((speed, took_s)) = self.ask_roll(seat).await else { return };
        let trip_s = before.map_or(f64::MAX, |it| TRIP_GROWTH * it.1).min(took_s);
        self.known.lock()[seat].speed = Some((speed, trip_s));
        self.costs().into_iter().for_each(|costs| self.floors.set_costs(costs));
    }

    /// For the stage that has fewest. At least 1.
    fn gateways_per_auditor(&self) -> f64 {
        let ready = self.ready();
        let holders = |stage| ready.iter().filter(|it| it.0.contains(stage)).count();
        let auditors = Stage::all(self.stages).map(holders).min().unwrap_or(0);
        (self.auditors.gateways() as f64 / auditors.max(1) as f64).max(1.0)
    }

    /// The stages, speed and round trip of each auditor that is ready, and near enough to count.
    fn ready(&self) -> Vec<(StageSet, Speed, f64)> {
        let (held, known) = (self.auditors.held(), self.known.lock());
        let is_near =
            |seat: usize| held[seat].iter().any(|it| is_near((&held, &known), seat, it, COUNTED));
        let ready = (0..held.len()).filter(|seat| is_near(*seat));
        ready.filter_map(|seat| known[seat].speed.map(|it| (held[seat], it.0, it.1))).collect()
    }

    /// Auditors for all stages. Each `turn` begins its search at another. One that has stalled is passed over long
    /// before its pings fail.
    fn legs(&self, turn: usize) -> Option<Vec<Leg>> {
        let (held, mut legs, mut start) = (self.auditors.held(), Vec::new(), 0);
        let known = self.known.lock();
        while start < self.stages {
            let stage = Stage::at(start)?;
            let round = (0..held.len()).map(|step| (turn % held.len() + step) % held.len());
            let leg = round
                .map(|seat| (seat, held[seat].run_from(start)))
                .filter(|it| !it.1.is_empty())
                .min_by_key(|(seat, _)| {
                    let is_far = !is_near((&held, &known), *seat, stage, USED);
                    (known[*seat].is_away, is_far, known[*seat].overdue)
                })?;
            start = leg.1.end;
            legs.push(leg);
        }
        Some(legs)
    }

    fn absences(&self, legs: &[Leg]) -> Vec<u64> {
        let known = self.known.lock();
        legs.iter().map(|(seat, _)| known[*seat].absences).collect()
    }

    fn take_seat(&self, taken: Taken) -> u64 {
        let mut seats = self.seats.lock();
        let number = seats.last_key_value().map_or(0, |(last, _)| last + 1);
        seats.insert(number, Taken { booked: taken.booked.max(self.room / ANSWERS_MAX), ..taken });
        number
    }
}

/// Whether the auditor at `seat` is within this `circle`, beside each that has answered of late and holds that `stage`.
fn is_near(
    (held, known): (&[StageSet], &[Known]),
    seat: usize,
    stage: Stage,
    circle: (f64, f64),
) -> bool {
    let others = held.iter().zip(known).filter(|(held, it)| held.contains(stage) && !it.is_away);
    let mut trips_s = others.filter_map(|(_, it)| Some(it.speed?.1));
    known[seat].speed.is_some_and(|(_, own_s)| trips_s.all(|it| own_s <= circle.0 * it + circle.1))
}
