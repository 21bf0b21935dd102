//! Everything that one gateway decides. `handle_*` takes events, `poll_*` gives work, and time is
//! an argument: milliseconds on any clock that does not jump.
//!
//! Invariants:
//! - Through each volunteer, at most this gateway's quota of [`UNSETTLED_MAX`] audited attempts are
//!   unsettled. An attempt that would be one more waits to end, or if settlement is stuck behind one
//!   long audit, ends unverified.
//! - The same holds for one whose user has no room for its tensors among those that are kept for audits.
//! - A session whose audit may take that long is always drawn, and gives way to those that lack room: it
//!   becomes unverified itself. With no draw to lose, that lets no undrawn answer of a cheater stand.
//!   A length that most other users' sessions have is exempt, but no user can make its own length that.
//! - Whether any other attempt is audited is decided before its draw, and so tells nothing of it.
//! - An attempt stays audited only while the gateway has had a lease and an auditor ever since it
//!   ended, or until it is settled.
//! - An audit that promise 2 relies on is never dropped without writing off all unsettled attempts.
//!   It is then made when an auditor is back, from whatever the volunteers still hold.
//! - Volunteers are asked to keep the hops of each attempt that is out, or whose audit is to be answered.
//! - Once a volunteer is stopped, each remembered hop of its past passes an audit, is a hit, or has its
//!   attempt written off.

mod auditing;
mod caches;
mod ending;
mod failures;
mod findings;
mod keeping;
mod long_sessions;
mod look_backs;
mod lost_rechecks;
mod measuring;
mod members;
mod reports;
mod room;
mod set_aside;
mod settling;
mod starting;
mod stopping;
mod turns;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use hearthmesh_judge::Budget;
use hearthmesh_protocol::{Cell, RequestId, Roster, Share, StageSet, VolunteerId};
use rand::{SeedableRng, rngs::StdRng};
use rustc_hash::{FxHashMap, FxHashSet};

pub(crate) use self::caches::Reservation;
pub use self::turns::{HAND_ON_WITHIN_MS, MovedTurn, Unmoved};
use self::{caches::CacheLine, turns::Turns};
use crate::{
    attempts::{Departure, Ended},
    audits::{Durations, Ends, OpenDraws, Postponed, Queue, draw::Draw},
    holdings::Holdings,
    log::Log,
    outbox::Outbox,
    probes::Probes,
    routing::Router,
    schedule::Meter,
    settlement::Settlement,
    shares::Quota,
    timeouts::TimeoutEstimator,
    volunteers::Volunteers,
};

/// Which gateway a [`Dispatcher`] decides for.
#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// Its index in the pool file.
    pub gateway: u16,
    /// How many gateways its cell has.
    pub gateways: usize,
    /// How many stages it has.
    pub stages: usize,
    /// Random for each start.
    pub incarnation: u64,
    /// When false nothing is audited.
    pub verification: bool,
    /// The judge's, from which the odds of the draw follow.
    pub budget: Budget,
    /// See `Model::slow_row_time`.
    pub slow_row_time: Duration,
    /// The secret behind draws, routes and ids.
    pub seed: [u8; 32],
}

/// What may be done with the output of an attempt that came back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Release {
    /// Give it to the user.
    Now,
    /// Wait for the [`Conclusion`] of its audit.
    AfterAudit,
    /// It is no answer; try another route.
    Never,
}

/// One gateway's decisions.
#[derive(Debug)]
pub struct Dispatcher {
    config: Config,
    rng: StdRng,
    volunteers: Volunteers,
    router: Router,
    cache_line: CacheLine,
    /// That of routes in `exact` comes second: their speed may be far from the others'.
    pub(crate) timeouts: [TimeoutEstimator; 2],
    pub(crate) probes: Probes,
    meter: Meter,
    attempts: Log<Ended>,
    draw: Draw,
    queue: Queue,
    durations: Durations,
    holdings: Holdings,
    /// When a request last found no room among those.
    lacked_memory_ms: Option<u64>,
    /// The attempts that are long only beside other users', and whose due audits have yet to end.
    long_for_others: Vec<u64>,
    /// Each attempt that is out, as of its last step that has come back.
    out: FxHashMap<RequestId, Departure>,
    /// Those of them that have been closed.
    set_aside: FxHashSet<RequestId>,
    /// The gateway is about to exit, so no session may go on.
    pub(crate) is_stopping: bool,
    /// The volunteers that may be due a [`Keep`].
    keeps_due: BTreeSet<VolunteerId>,
    draws: OpenDraws,
    settlement: Settlement,
    quota: Quota,
    outbox: Outbox,
    has_auditor: bool,
    /// Whether its unsettled attempts could still settle as audited, so that the loss of that is noticed once.
    was_auditing: bool,
    written_off: Vec<u64>,
    /// The hops that a stop has cast doubt on, and that have yet to pass, by attempt.
    doubted: BTreeMap<u64, StageSet>,
    postponed: Postponed,
    /// The hops of the recheck that the latest findings have called for, whether it can stop anybody, and what
    /// is known of its answer.
    new_recheck: Option<(StageSet, bool, Ends)>,
    lost_rechecks: lost_rechecks::LostRechecks,
    turns: Turns,
}

impl Dispatcher {
    /// Starts with no lease, and with the last `roster` that the gateway knew.
    pub fn new(config: Config, roster: Roster) -> Self {
        let even_share = Share::new(0.0, 1.0 / config.gateways as f64);
        Self {
            config,
            rng: StdRng::from_seed(config.seed),
            volunteers: Volunteers::new(config.stages, roster, even_share),
            router: Router::default(),
            cache_line: CacheLine::default(),
            timeouts: [config.slow_row_time; 2].map(TimeoutEstimator::new),
            probes: Probes::default(),
            meter: Meter::default(),
            attempts: Log::default(),
            draw: Draw::new(config.budget),
            queue: Queue::default(),
            durations: Durations::default(),
            holdings: Holdings::default(),
            lacked_memory_ms: None,
            long_for_others: Vec::new(),
            out: FxHashMap::default(),
            set_aside: FxHashSet::default(),
            is_stopping: false,
            keeps_due: BTreeSet::new(),
            draws: OpenDraws::default(),
            settlement: Settlement::default(),
            quota: Quota::new(config.gateways),
            outbox: Outbox::new(config.gateway, config.incarnation),
            has_auditor: false,
            was_auditing: false,
            written_off: Vec::new(),
            doubted: BTreeMap::new(),
            postponed: Postponed::default(),
            new_recheck: None,
            lost_rechecks: Default::default(),
            turns: Turns::default(),
        }
    }

    /// Has it route through the volunteers of `cell`, and not those of the first.
    pub fn serve_cell(&mut self, cell: Cell) {
        self.volunteers.serve_cell(cell);
    }

    /// Has one hop in `exact` make its whole route so. A converted model needs that: its `exact` and its
    /// coarse classes have different references, and an answer that mixed them would be near neither.
    pub fn keep_classes_apart(&mut self) {
        self.volunteers.keeps_classes_apart = true;
    }
}
