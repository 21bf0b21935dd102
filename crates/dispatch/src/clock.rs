//! The leader's side of settlement: it stamps each gateway's progress, and tells every gateway how
//! far all of them have got. Each cell has its own clock, which knows only that cell's gateways.
//!
//! Invariants:
//! - A mark that is given out is no later than the mark of any gateway that may hold a lease.
//! - A gateway that asks for no lease holds nobody up.
//! - The open draws of a gateway that falls silent or starts again hold the marks, until the log has them closed.
//! - Nothing else is logged. A new leader knows no gateway's marks, so it gives out no mark until every
//!   gateway has reported or has been silent for long enough to have lost its lease.

mod absences;
mod marks;

use hearthmesh_judge::ECHOES_MAX;
use hearthmesh_protocol::{
    LoggedDraws, OpenDraw, Progress, RosterUpdate, Settled, Share, Stamp, Waiting,
};
use rustc_hash::FxHashMap;

pub use self::absences::ABSENCES_EVERY_MS;
use self::{absences::Absent, marks::MergedMarks};
use crate::{
    settlement::{LEASE_MS, MAJORITY_LEASE_MS},
    shares::{Claim, Claims, least_quota},
};

/// After this silence a gateway's lease has run out, even one from a deposed leader, and it has
/// reported its unsettled answers as unverified. The rest is slack for clocks that run unevenly.
pub const GIVE_UP_MS: u64 = MAJORITY_LEASE_MS + LEASE_MS + 100;

/// More than a gateway has open, unless its key is stolen.
pub(crate) const ORPHANS_PER_GATEWAY_MAX: usize = 2_048;

/// The settlement clock of one cell, in one term of one leader.
#[derive(Debug)]
pub struct Clock {
    now: Stamp,
    /// The indices of the cell's gateways in the pool file. The next two lists are in the same order.
    indices: Vec<u16>,
    gateways: Vec<Heard>,
    absent: Vec<Absent>,
    marks: MergedMarks,
}

#[derive(Clone, Debug)]
struct Heard {
    at_ms: u64,
    progress: Progress,
}

impl Clock {
    /// For a replica that has become leader in `term`, in a pool of one cell with so many `gateways`.
    pub fn new(term: u64, gateways: usize, now_ms: u64) -> Self {
        Self::of_cell(term, (0..gateways as u16).collect(), now_ms)
    }

    /// The same for the cell whose gateways have these `indices` in the pool file.
    pub fn of_cell(term: u64, indices: Vec<u16>, now_ms: u64) -> Self {
        let unknown = Progress { pace_ms: u32::MAX, ..Progress::default() };
        let gateways = vec![Heard { at_ms: now_ms, progress: unknown }; indices.len()];
        let (absent, marks) = (vec![Absent::default(); indices.len()], MergedMarks::default());
        Self { now: Stamp { term, tick: 0 }, indices, gateways, absent, marks }
    }

    fn place_of(&self, gateway: u16) -> Option<usize> {
        self.indices.iter().position(|index| *index == gateway)
    }

    /// The term that it was made for.
    pub fn term(&self) -> u64 {
        self.now.term
    }

    /// Takes a gateway's progress and answers it, with the judge's time and the `roster` changes that it lacks. The
    /// `draws` are the ledger's. None if the cell has no such gateway.
    pub fn handle(
        &mut self,
        now_ms: u64,
        progress: Progress,
        (judge_ms, roster): (u64, RosterUpdate),
        draws: &LoggedDraws,
    ) -> Option<Settled> {
        let own = self.place_of(progress.gateway)?;
        let heard = &mut self.gateways[own];
        let is_late = heard.progress.incarnation == progress.incarnation
            && heard.progress.number > progress.number;
        let (mut early_turns, mut dealt) = (Vec::new(), None);
        if progress.wants_lease && !is_late {
            *heard = Heard { at_ms: now_ms, progress: progress.clone() };
            early_turns = self.allow_early_turns(now_ms, own);
            dealt = Some(self.deal(now_ms, own));
        }
        let gateways = self.gateways.len();
        let (quota, share) =
            dealt.unwrap_or((least_quota(gateways), Share::new(0.0, 1.0 / gateways as f64)));
        self.now.tick += 1;
        let orphans = self.orphans(now_ms, draws);

        let live = self.gateways.iter().filter(|heard| now_ms < heard.at_ms + GIVE_UP_MS);
        let live =
            live.map(|heard| &heard.progress).chain((!progress.wants_lease).then_some(&progress));
        Some(Settled {
            stamp: self.now,
            marks: self.marks.get(live.clone().map(|progress| &progress.marks), &orphans)?,
            everyone_has: live.clone().map(|progress| progress.roster_version).min()?,
            waiting: live.clone().map(|it| it.waiting).fold(Waiting::Nobody, Waiting::and),
            has_auditor: live.clone().any(|it| it.has_auditor && it.gateway != progress.gateway),
            pace_ms: live.map(|progress| progress.pace_ms).min()?,
            orphans,
            early_turns,
            quota,
            share,
            judge_ms,
            ledger: None,
            majority_age_ms: MAJORITY_LEASE_MS,
            roster,
            signature: None,
        })
    }

    /// Whether this is a `run` of one of its gateways that is known to hold no lease.
    pub fn is_gone(&self, now_ms: u64, gateway: u16, run: u64) -> bool {
        let heard = self.indices.iter().zip(&self.gateways).find(|(index, _)| **index == gateway);
        heard.is_some_and(|(_, Heard { at_ms, progress, .. })| {
            now_ms >= at_ms + GIVE_UP_MS || progress.wants_lease && progress.incarnation != run
        })
    }

    /// The `draws` of runs that hold no lease.
    fn orphans(&self, now_ms: u64, draws: &LoggedDraws) -> Vec<OpenDraw> {
        let of_gateway = |(gateway, heard): (u16, &Heard)| {
            let is_live = now_ms < heard.at_ms + GIVE_UP_MS;
            // Until a gateway has reported to a new leader, any of its runs may have a lease. No mark moves meanwhile.
            let is_awaited = is_live && !heard.progress.wants_lease;
            let orphans = draws.orphans(gateway, is_live.then_some(heard.progress.incarnation));
            orphans.take(if is_awaited { 0 } else { ORPHANS_PER_GATEWAY_MAX })
        };
        self.indices.iter().copied().zip(&self.gateways).flat_map(of_gateway).copied().collect()
    }

    /// The quota and the share of the gateway at the place `own`, which has just reported.
    fn deal(&mut self, now_ms: u64, own: usize) -> (u32, Share) {
        let is_live = |heard: &&Heard| now_ms < heard.at_ms + GIVE_UP_MS;
        let claim = |Heard { progress, .. }: &Heard| Claim {
            load: progress.load,
            quota_held: progress.wants_lease.then_some(progress.quota_held),
        };
        let claims = Claims {
            live: self.gateways.iter().filter(is_live).map(claim).collect(),
            own: self.gateways[..own].iter().filter(is_live).count(),
            gateways: self.gateways.len(),
        };
        let (quota, held) = (claims.quota(), &mut self.gateways[own].progress.quota_held);
        *held = quota.max(*held);
        (quota, claims.share())
    }

    /// Deals out what the gateways' even shares leave of each volunteer's [`ECHOES_MAX`]. Gives the serials
    /// of the turns for which `gateway` has leave from now on.
    fn allow_early_turns(&mut self, now_ms: u64, gateway: usize) -> Vec<u64> {
        let live = self.gateways.iter().filter(|heard| now_ms < heard.at_ms + GIVE_UP_MS);
        let asks = self.gateways[gateway].progress.early_turns.iter().any(|it| !it.has_leave);
        // One that has yet to report may have an earlier leader's leave.
        if !asks || live.clone().any(|heard| !heard.progress.wants_lease) {
            return Vec::new();
        }
        let mut taken = FxHashMap::<_, usize>::default();
        let allowed = live.flat_map(|heard| &heard.progress.early_turns).filter(|it| it.has_leave);
        allowed.flat_map(|it| it.through).for_each(|id| *taken.entry(id).or_default() += 1);
        let (left_over, mut serials) = (ECHOES_MAX as usize % self.gateways.len(), Vec::new());
        for turn in &mut self.gateways[gateway].progress.early_turns {
            let has_room = |id| taken.get(id).copied().unwrap_or(0) < left_over;
            if !turn.has_leave && turn.through.iter().all(has_room) {
                turn.through.into_iter().for_each(|id| *taken.entry(id).or_default() += 1);
                turn.has_leave = true;
                serials.push(turn.serial);
            }
        }
        serials
    }
}
