//! Rechecks whose gateway has gone. The log has what they need, so another gateway sees them through, and a pair's
//! term for silence is undone or published just as it would have been.

use hearthmesh_protocol::{
    Findings, LostRecheck, Recheck, Report, RequestId, StageSet, VolunteerId, encode,
    message::AuditJob,
};
use rustc_hash::FxHashMap;

use super::Dispatcher;
use crate::audits::{AuditOrder, Ends, InputWait, Lack, Missing, RETURNS_MAX, neighbours};

/// So many are under way at once: in all, and for one holder. That one may stall, and must leave room for others'.
const UNDER_WAY_MAX: (usize, usize) = (64, 16);

#[derive(Debug, Default)]
pub(super) struct LostRechecks {
    /// The latest try at each.
    tries: FxHashMap<RequestId, Try>,
    /// Those that have yet to end, with their holders.
    under_way: FxHashMap<RequestId, Vec<VolunteerId>>,
}

impl LostRechecks {
    fn has_room(&self, request: RequestId, holders: &[VolunteerId]) -> bool {
        let count = |id| self.under_way.values().filter(|it| it.contains(id)).count();
        !self.under_way.contains_key(&request)
            && self.under_way.len() < UNDER_WAY_MAX.0
            && holders.iter().all(|id| count(id) < UNDER_WAY_MAX.1)
    }
}

#[derive(Clone, Copy, Debug, Default)]
struct Try {
    began_ms: u64,
    /// How many have begun with all of the holders there.
    returns: u8,
    input_wait: InputWait,
    /// Those that are away, if holders that are there wait for them.
    awaited: StageSet,
}

impl Dispatcher {
    /// If the findings of `order` have just called for a recheck, has the log keep that, with its [`job`](Recheck::job).
    /// That is told whether the attempt is a canary's, and what is known of its answer.
    pub fn keep_recheck(
        &mut self,
        now_ms: u64,
        order: &AuditOrder,
        job: impl FnOnce(bool, Ends) -> Option<AuditJob>,
    ) {
        if let Some((hops, stops, ends)) = self.new_recheck.take()
            && let Some(attempt) = self.attempts.get(order.serial)
            && let Some(job) = job(attempt.departure.payload.canary, ends)
        {
            let recheck =
                Recheck { request: attempt.departure.request, hops, stops, job: encode(&job) };
            self.outbox.push(now_ms, Report::Recheck(attempt.departure.route, recheck));
        }
    }

    /// Those in a term for silence who can be asked. The leader knows of the lost rechecks that wait for them.
    pub fn silent_in_reach(&mut self) -> Vec<VolunteerId> {
        let silent = self.roster().members.iter().filter(|(_, it)| it.orders.withheld);
        let is_there = |id: &VolunteerId| self.volunteers.get(*id).is_some_and(|it| it.reachable);
        let ids = Vec::from_iter(silent.map(|(id, _)| *id).filter(is_there));
        if ids.is_empty() {
            let LostRechecks { tries, under_way } = &mut self.lost_rechecks;
            tries.retain(|request, _| under_way.contains_key(request));
        }
        ids
    }

    /// Whether to have a `lost` recheck made now: it has not been, or the wait for somebody is over. It then has to
    /// come to [`end_lost_recheck`](Self::end_lost_recheck).
    pub fn begin_lost_recheck(&mut self, lost: &LostRecheck) -> bool {
        let last = self.lost_rechecks.tries.get(&lost.recheck.request).copied();
        let there = self.volunteers.on(&lost.route, |_, it| it.reachable);
        let back = self.volunteers.on(&lost.route, |_, it| {
            it.reachable && last.is_none_or(|last| it.changed_ms >= last.began_ms)
        });
        // A volunteer's coming and going is dated by the last progress report.
        let began_ms = self.settlement.asked_at_ms();
        let last = last.unwrap_or_default();
        let is_due = !back.intersection(lost.unshown.union(last.awaited)).is_empty()
            || last.input_wait.is_over(began_ms);
        let holders = lost.unshown.iter().filter_map(|it| lost.route.get(it.position()).copied());
        let holders = Vec::from_iter(holders);
        if !self.has_auditor
            || !is_due
            || !self.lost_rechecks.has_room(lost.recheck.request, &holders)
        {
            return false;
        }
        self.lost_rechecks.under_way.insert(lost.recheck.request, holders);
        let are_all_there = lost.unshown.union(last.awaited).without(there).is_empty();
        let returns = last.returns.saturating_add(are_all_there.into());
        let next = Try { began_ms, returns, awaited: StageSet::NONE, ..last };
        self.lost_rechecks.tries.insert(lost.recheck.request, next);
        true
    }

    /// Reports what has come of it, with no `findings` if no auditor could make it. The log has kept those `ends` with it.
    pub fn end_lost_recheck(
        &mut self,
        now_ms: u64,
        lost: &LostRecheck,
        ends: Ends,
        findings: Option<Findings>,
    ) {
        let LostRecheck { route, unshown, recheck } = lost;
        self.lost_rechecks.under_way.remove(&recheck.request);
        let Some((findings, this)) =
            findings.zip(self.lost_rechecks.tries.get_mut(&recheck.request))
        else {
            self.lost_rechecks.tries.remove(&recheck.request);
            return;
        };
        let (cleared, hits) = (findings.cleared(), findings.hits());
        let shown = if recheck.hops.without(cleared).is_empty() { *unshown } else { cleared };
        for stage in shown.intersection(*unshown).iter() {
            self.outbox.push(now_ms, Report::Shown(route[stage.position()], recheck.request));
        }
        // The shell reports the hit itself, which may have to wait for a repair. This ends the volunteer's try at once.
        for stage in hits.iter() {
            self.outbox.push(now_ms, Report::Erased(route[stage.position()]));
        }
        let absent = self.volunteers.on(route, |_, it| {
            this.returns <= RETURNS_MAX && (!it.reachable || it.changed_ms >= this.began_ms)
        });
        let lack = Lack {
            unseen: recheck.hops.without(findings.recomputed()),
            lost: findings.lost,
            absent,
            silent: unshown.without(cleared),
            awaits_inputs: !this.input_wait.is_over(this.began_ms),
        };
        let missing @ Missing { withheld, away, is_deferred } = lack.explain(route.len());
        this.input_wait = this.input_wait.after(this.began_ms, &missing);
        this.awaited = if is_deferred { away } else { StageSet::NONE };
        // The other holder of an end's outer tensor was the gateway that has gone.
        let outer = StageSet::at(0..1).union(StageSet::at(route.len() - 1..route.len()));
        let lack_only_that = outer.intersection(neighbours(findings.recomputed(), route.len()));
        let withheld = withheld.without(lack_only_that);
        let stops = recheck.stops && !findings.is_outdated;
        let stopped = if stops { withheld.intersection(*unshown) } else { StageSet::NONE };
        for stage in stopped.iter() {
            self.outbox.push(now_ms, ends.after(&findings).report(route[stage.position()]));
        }
    }
}
