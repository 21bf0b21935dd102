//! Which hops get audited: the secret draw, canaries, quarantine and look-back.
//!
//! Invariant: the draw is made once every hop has signed, and nothing a volunteer did lowers its odds.

use hearthmesh_judge::{Budget, coverage};
use hearthmesh_protocol::{Cause, Orders, Stage, StageSet, VolunteerId, message::Scope};
use rand::Rng;
use rustc_hash::{FxHashMap, FxHashSet};

use super::{order::AuditOrder, recheck::neighbours};
use crate::{
    attempts::{Departure, Ended, Ending},
    log::Log,
    volunteers::Volunteers,
};

/// The most settled hops of one volunteer that a look-back covers; well within what a volunteer keeps.
const LOOK_BACK_HOPS: usize = 256;

#[derive(Debug)]
pub(crate) struct Draw {
    budget: Budget,
    /// The chance that a hop is drawn, by the hits that its volunteer has had.
    coverages: FxHashMap<u32, f64>,
    /// The serials of the attempts whose audits are [extra](Self::is_extra).
    extra: FxHashSet<u64>,
}

impl Draw {
    pub(crate) fn new(budget: Budget) -> Self {
        Self { budget, coverages: FxHashMap::default(), extra: FxHashSet::default() }
    }

    fn coverage(&mut self, hits: u32) -> f64 {
        *self.coverages.entry(hits).or_insert_with(|| coverage(&self.budget, hits))
    }

    /// Whether this attempt of a language model is audited only because it is a canary. Its later turns are canaries
    /// too, so its volunteers must not be asked to keep it. Promise 2 does not count on such an audit.
    pub(crate) fn is_extra(&self, serial: u64) -> bool {
        self.extra.contains(&serial)
    }

    /// Forgets the extra audits that have ended.
    pub(crate) fn tidy(&mut self, attempts: &Log<Ended>) {
        self.extra.retain(|serial| attempts.get(*serial).is_some_and(|it| it.audits.open > 0));
    }

    /// Whatever audit an attempt is due that has just ended, with these stages in quarantine.
    pub(crate) fn draw(
        &mut self,
        serial: u64,
        attempt: &Ended,
        quarantined: StageSet,
        volunteers: &Volunteers,
        rng: &mut impl Rng,
    ) -> Option<(Scope, Cause)> {
        let (route, ran, coverage) = (&attempt.departure.route, attempt.ran(), self.coverage(0));
        let is_drawn = rng.random_bool(coverage) || attempt.is_long && attempt.audited;
        // A hop that the draw passed over has a second chance, which makes up its volunteer's coverage.
        let drawn_alone = volunteers.on(route, |_, it| {
            let Orders { drawn, hits, .. } = it.orders;
            drawn
                || hits > 0 && rng.random_bool((self.coverage(hits) - coverage) / (1.0 - coverage))
        });
        let alone = drawn_alone.union(quarantined).intersection(ran);
        let is_finite = !matches!(attempt.ending, Ending::NotFinite { .. });
        let Departure { payload, is_early, .. } = attempt.departure;
        // Volunteers see the audits of a coarse route, and a canary's later turns are canaries too.
        let would_show = self.budget.has_later_turns() && !attempt.departure.is_exact();
        let is_cut_short = !is_finite || is_early && attempt.audited;
        let is_passed_over = !is_drawn && !payload.is_drawn && !is_cut_short && alone.is_empty();
        let is_drawn = is_drawn || payload.is_drawn || payload.canary && !would_show;
        let hops = if is_drawn || is_cut_short { ran } else { alone };
        if hops.is_empty() && is_finite {
            return None;
        }
        self.extra.extend((is_passed_over && self.budget.has_later_turns()).then_some(serial));
        let cause = if payload.canary {
            Cause::Injected
        } else if !quarantined.is_empty() && attempt.is_whole() {
            Cause::Quarantine
        } else if !is_drawn && (is_cut_short || !quarantined.is_empty()) {
            Cause::Unfinished
        } else {
            Cause::Drawn
        };
        let openers = if hops == ran {
            // The odd or the even stages hold all the tensors between them.
            let parity = rng.random_range(0..2);
            hops.iter().filter(|stage| stage.position() % 2 == parity).collect()
        } else {
            neighbours(hops, route.len())
        };
        // That takes only the gateway's own two tensors, so no volunteer sees more openings for it.
        let is_watched = !volunteers.on(route, |_, it| it.orders.answers).is_empty();
        let answer = (hops == ran || is_watched) && is_finite;
        Some((Scope { answer, ..Scope::new(hops, openers, true) }, cause))
    }
}

/// The audits of the recent hops of `volunteer` that have had none, newest first. All of those that
/// are not below `settled_below` are among them, and are due.
pub(crate) fn look_back(
    attempts: &Log<Ended>,
    (volunteer, stage): (VolunteerId, Stage),
    settled_below: u64,
) -> Vec<AuditOrder> {
    let own =
        attempts.since(0).rev().filter(|(_, it)| it.departure.route[stage.position()] == volunteer);
    let recent = own
        .enumerate()
        .take_while(|(count, (serial, _))| *count < LOOK_BACK_HOPS || *serial >= settled_below);
    let unclaimed =
        recent.filter(|(_, (_, it))| it.ran().without(it.audits.claimed).contains(stage));
    let order = |(_, (serial, attempt)): (usize, (u64, &Ended))| {
        one_hop(serial, attempt, stage, attempt.audited && serial >= settled_below)
    };
    unclaimed.map(order).collect()
}

/// The look-back on one hop.
pub(crate) fn one_hop(serial: u64, attempt: &Ended, stage: Stage, is_due: bool) -> AuditOrder {
    let hops = StageSet::only(stage);
    let openers = neighbours(hops, attempt.departure.route.len());
    AuditOrder::new(serial, Scope::new(hops, openers, is_due), Cause::LookBack)
}
