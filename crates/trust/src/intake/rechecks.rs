//! The rechecks that are still to decide a term for silence, kept so that they outlive their gateways.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use hearthmesh_judge::Judge;
use hearthmesh_protocol::{LostRecheck, Recheck, RequestId, Route, Stage, StageSet, VolunteerId};
use serde::{Deserialize, Serialize};

/// For each gateway. Beyond that the oldest is given up, and if its gateway goes, its volunteers serve their terms.
const KEPT_MAX: usize = 1_024;
/// Stands for a run that has gone. Real ones are random.
const NO_RUN: u64 = u64::MAX;
/// So many are given out at a time.
const PAGE: usize = 16;

/// For each gateway, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Rechecks(BTreeMap<u16, VecDeque<Kept>>);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Kept {
    run: u64,
    route: Route,
    recheck: Recheck,
}

impl Rechecks {
    pub fn add(&mut self, (gateway, run): (u16, u64), route: Route, recheck: Recheck) {
        if recheck.job.len() <= Recheck::JOB_BYTES_MAX {
            let all = self.0.entry(gateway).or_default();
            all.drain(..all.len().saturating_sub(KEPT_MAX - 1));
            all.push_back(Kept { run, route, recheck });
        }
    }

    /// The ledger was restored from a backup. A run that lives on may have reported its rechecks since that was taken,
    /// and will not do so again. So any gateway is to make them. Their hops may have been shown and rightly
    /// dropped since, so they can undo a term, and stop nobody.
    pub fn handle_loss(&mut self) {
        for kept in self.0.values_mut().flatten() {
            (kept.run, kept.recheck.stops) = (NO_RUN, false);
        }
    }

    /// The hops that stop their volunteers unless they are shown.
    pub fn owed_hops(&self, judge: &Judge) -> BTreeSet<(VolunteerId, RequestId)> {
        let mut hops = BTreeSet::new();
        for kept in self.0.values().flatten().filter(|it| it.recheck.stops) {
            let stages = kept.unshown(judge).intersection(kept.recheck.hops);
            hops.extend(stages.iter().map(|it| (kept.route[it.position()], kept.recheck.request)));
        }
        hops
    }

    /// The gateway and the run whose attempt this `request` was, if its recheck is kept.
    pub fn owner_of(&self, request: RequestId) -> Option<(u16, u64)> {
        self.0.iter().find_map(|(gateway, all)| {
            all.iter().find(|it| it.recheck.request == request).map(|it| (*gateway, it.run))
        })
    }

    /// Drops those through `volunteer` that are decided.
    pub fn tidy(&mut self, judge: &Judge, volunteer: VolunteerId) {
        for all in self.0.values_mut() {
            all.retain(|it| !it.route.contains(&volunteer) || !it.unshown(judge).is_empty());
        }
    }

    /// See [`Intake::lost_rechecks`](super::Intake::lost_rechecks).
    pub fn lost(
        &self,
        judge: &Judge,
        (in_reach, after): (&[VolunteerId], Option<RequestId>),
        is_gone: impl Fn(u16, u64) -> bool,
    ) -> Vec<LostRecheck> {
        let mut lost = BTreeMap::new();
        for (gateway, all) in &self.0 {
            for kept in all.iter().filter(|it| Some(it.recheck.request) > after) {
                let (unshown, route) = (kept.unshown(judge), kept.route);
                let can_show =
                    |stage: Stage| in_reach.binary_search(&route[stage.position()]).is_ok();
                if is_gone(*gateway, kept.run) && unshown.iter().any(can_show) {
                    let recheck = kept.recheck.clone();
                    lost.insert(recheck.request, LostRecheck { route, unshown, recheck });
                }
            }
        }
        lost.into_values().take(PAGE).collect()
    }
}

impl Kept {
    /// The stages whose volunteers' terms it has yet to decide.
    fn unshown(&self, judge: &Judge) -> StageSet {
        let awaits =
            |stage: &Stage| judge.awaits_hop(self.route[stage.position()], self.recheck.request);
        Stage::all(self.route.len()).filter(awaits).collect()
    }
}
