//! Late and failed steps, which lead to route penalties and never to blame.

use std::time::Duration;

use hearthmesh_protocol::{Route, Stage, StageSet, VolunteerId};

use super::Dispatcher;
use crate::attempts::Ending;

impl Dispatcher {
    /// A step has come all the way back, waited for or not. It was sent at `sent_ms`.
    pub fn handle_passage(&mut self, now_ms: u64, sent_ms: u64) {
        let took = Duration::from_millis(now_ms - sent_ms);
        self.timeouts.iter_mut().for_each(|timeouts| timeouts.note_return(sent_ms, took));
    }

    /// A chunk of a prompt has come back through `route`.
    pub(crate) fn handle_chunk(&mut self, now_ms: u64, route: &Route) {
        self.volunteers.update(route, |_, it| it.chunk_ms = now_ms);
    }

    /// Since when every volunteer of `route` has passed on a chunk of somebody's prompt.
    pub(crate) fn all_worked_since_ms(&self, route: &Route) -> u64 {
        let latest = route.iter().map(|id| self.volunteers.get(*id).map_or(0, |it| it.chunk_ms));
        latest.min().unwrap_or(0)
    }

    /// What `stage` of `route` passed on was not taken. That is a route penalty, and no blame.
    pub fn handle_falling_out(&mut self, now_ms: u64, route: Route, stage: Stage) {
        self.router.handle_failure(now_ms, &mut self.volunteers, route, stage);
    }

    /// A volunteer fell silent or hung up while attempts through it were out.
    pub fn handle_desertion(&mut self, now_ms: u64, volunteer: VolunteerId) {
        self.router.penalties.fail_alone(now_ms, volunteer);
        self.volunteers.update(&[volunteer], |_, it| it.sessions_borne = 0);
    }

    /// A step is still late, and these stages say that they `passed_on` their part. Any of them may
    /// lie, but wherever a yes is followed by a no, one of those two has failed, unless the second has
    /// owned to being behind.
    pub fn handle_trace(&mut self, now_ms: u64, route: Route, passed_on: StageSet) {
        let behind = self.volunteers.on(&route, |_, it| it.pace.holds(now_ms));
        let stopped = StageSet::first(route.len()).without(passed_on);
        if let Some(holder) = stopped.iter().next().filter(|stage| behind.contains(*stage)) {
            return self.handle_desertion(now_ms, route[holder.position()]);
        }
        let senders = passed_on
            .iter()
            .filter(|it| it.next(route.len()).is_none_or(|next| stopped.contains(next)));
        for stage in senders.chain(stopped.contains(Stage::FIRST).then_some(Stage::FIRST)) {
            self.handle_falling_out(now_ms, route, stage);
        }
    }

    /// A step has taken far longer than the pool has been seen to need, though it is not late. Gives
    /// whether to trace it, and to try another route. It costs nothing to own to being a little behind,
    /// so that is no excuse once another attempt has been quick since this step was sent.
    pub(crate) fn may_probe(&mut self, now_ms: u64, route: &Route, sent_ms: u64) -> bool {
        let is_explained = self.probes.quick_ms <= sent_ms
            && !self.volunteers.on(route, |_, it| it.pace.holds(now_ms)).is_empty();
        !is_explained && self.volunteers.have_choice() && self.probes.take()
    }

    /// Whether the uplinks of `route` have so much booked that all of a prompt's `rows` would pass twice as soon
    /// on another, with `margin` to spare.
    pub(crate) fn has_quicker_uplinks(
        &self,
        now_ms: u64,
        route: &Route,
        rows: u32,
        margin: Duration,
    ) -> bool {
        let booked =
            route.iter().filter_map(|id| Some(self.volunteers.get(*id)?.uplink.time_with(0)));
        let excess = booked.max().unwrap_or_default().saturating_sub(margin);
        !excess.is_zero() && self.router.could_send(&self.volunteers, now_ms, rows, excess / 2)
    }

    /// An overflow may be nobody's fault, but it costs what declining the step would have.
    pub(super) fn penalise_if_not_finite(&mut self, now_ms: u64, route: Route, ending: Ending) {
        if let Ending::NotFinite { ran } = ending {
            let sender = Stage::at(ran.saturating_sub(2)).unwrap_or(Stage::FIRST);
            self.handle_falling_out(now_ms, route, sender);
        }
    }
}
