//! The leader's side of settlement: it stamps each gateway's progress, and tells every gateway how
//! far all of them have got.
//!
//! Invariants:
//! - A mark that is given out is no later than the mark of any gateway that may hold a lease.
//! - A gateway that asks for no lease holds nobody up.
//! - The open draws of a gateway that falls silent or starts again hold the marks, until the log has them closed.
//! - Nothing else is logged. A new leader knows no gateway's marks, so it gives out no mark until every
//!   gateway has reported or has been silent for long enough to have lost its lease.

use hearthmesh_judge::ECHOES_MAX;
use hearthmesh_protocol::{
    LoggedDraws, Marks, OpenDraw, Progress, RosterUpdate, Settled, Stamp, Waiting,
};
use rustc_hash::FxHashMap;

use crate::settlement::LEASE_MS;

/// The leader answers gateways only if a majority acknowledged it this recently. Together with a
/// gateway's lease, that keeps within the 2 s in which promise 4 has results marked.
pub const MAJORITY_LEASE_MS: u64 = 700;

/// After this silence a gateway's lease has run out, even one from a deposed leader, and it has
/// reported its unsettled answers as unverified. The rest is slack for clocks that run unevenly.
pub const GIVE_UP_MS: u64 = MAJORITY_LEASE_MS + LEASE_MS + 100;

/// More than a gateway has open, unless its key is stolen.
pub(crate) const ORPHANS_PER_GATEWAY_MAX: usize = 2_048;

/// The settlement clock of one term of one leader.
#[derive(Debug)]
pub struct Clock {
    now: Stamp,
    gateways: Vec<Heard>,
}

#[derive(Clone, Debug)]
struct Heard {
    at_ms: u64,
    progress: Progress,
}

impl Clock {
    /// For a replica that has become leader in `term`, in a pool with so many `gateways`.
    pub fn new(term: u64, gateways: usize, now_ms: u64) -> Self {
        let unknown = Progress { pace_ms: u32::MAX, ..Progress::default() };
        let gateways = vec![Heard { at_ms: now_ms, progress: unknown }; gateways];
        Self { now: Stamp { term, tick: 0 }, gateways }
    }

    /// The term that it was made for.
    pub fn term(&self) -> u64 {
        self.now.term
    }

    /// Takes a gateway's progress and answers it, with the judge's time and the `roster` changes that it lacks. The
    /// `draws` are the ledger's. None if the pool has no such gateway.
    pub fn handle(
        &mut self,
        now_ms: u64,
        progress: Progress,
        (judge_ms, roster): (u64, RosterUpdate),
        draws: &LoggedDraws,
    ) -> Option<Settled> {
        let heard = self.gateways.get_mut(usize::from(progress.gateway))?;
        let is_late = heard.progress.incarnation == progress.incarnation
            && heard.progress.number > progress.number;
        let mut early_turns = Vec::new();
        if progress.wants_lease && !is_late {
            *heard = Heard { at_ms: now_ms, progress: progress.clone() };
            early_turns = self.allow_early_turns(now_ms, progress.gateway.into());
        }
        self.now.tick += 1;
        let orphans = self.orphans(now_ms, draws);

        let live = self.gateways.iter().filter(|heard| now_ms < heard.at_ms + GIVE_UP_MS);
        let live =
            live.map(|heard| &heard.progress).chain((!progress.wants_lease).then_some(&progress));
        Some(Settled {
            stamp: self.now,
            marks: earliest(live.clone().map(|progress| &progress.marks), &orphans)?,
            everyone_has: live.clone().map(|progress| progress.roster_version).min()?,
            waiting: live.clone().map(|it| it.waiting).fold(Waiting::Nobody, Waiting::and),
            has_auditor: live.clone().any(|it| it.has_auditor && it.gateway != progress.gateway),
            pace_ms: live.map(|progress| progress.pace_ms).min()?,
            orphans,
            early_turns,
            judge_ms,
            ledger: None,
            roster,
            signature: None,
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
        (0..).zip(&self.gateways).flat_map(of_gateway).copied().collect()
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

/// For each volunteer, the earliest of all gateways' marks and its `orphans`.
fn earliest<'a>(
    all: impl Iterator<Item = &'a Marks> + Clone,
    orphans: &[OpenDraw],
) -> Option<Marks> {
    let rest = all.clone().map(|marks| marks.rest).min()?;
    let held = orphans.iter().flat_map(|it| it.route.iter().map(|id| (*id, it.ended_after)));
    let laggards = all.flat_map(|marks| &marks.laggards).copied().chain(held);
    let mut laggards: Vec<_> = laggards.filter(|(_, mark)| *mark < rest).collect();
    laggards.sort_unstable();
    laggards.dedup_by_key(|(volunteer, _)| *volunteer);
    Some(Marks { rest, laggards })
}
