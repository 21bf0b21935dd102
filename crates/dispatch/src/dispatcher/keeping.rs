//! Which attempts the gateway remembers, and which hops it asks volunteers to keep.

use std::collections::BTreeMap;

use hearthmesh_protocol::{Route, VolunteerId};

use super::Dispatcher;
use crate::{
    attempts::Ended,
    audits::Kind,
    volunteers::{HOPS_COUNTED_ON, KEEP_EVERY, Keep},
};

impl Dispatcher {
    /// The next volunteer to ask to keep hops that others are about to push off its disk. It is told of
    /// no draw before the log has it: until then all attempts are named alike.
    pub fn poll_keep(&mut self) -> Option<Keep> {
        while let Some(volunteer) = self.keeps_due.pop_first() {
            let begun = self.volunteers.get(volunteer).map_or(0, |it| it.begun);
            let is_audited = |it: &u64| self.attempts.get(*it).is_some_and(|it| it.audited);
            let due = self.queue.under_way(Kind::Due).filter(|it| !self.draw.is_extra(*it));
            let asked = due.filter(is_audited).chain(self.awaited());
            let asked = asked.filter(|it| !self.draws.is_unlogged(*it) || !is_audited(it));
            let unlogged = self.draws.logged.attempts_below.max(self.finished_below());
            let asked = asked.chain((unlogged..self.attempts.serials().end).filter(is_audited));
            let asked = asked.filter_map(|serial| Some(&self.attempts.get(serial)?.departure));
            let old = self.out.values().chain(asked).filter_map(|it| {
                let since = it.kept_since(&self.volunteers, volunteer)?;
                (since + KEEP_EVERY <= begun).then_some((it.request, since))
            });
            let hops = Vec::from_iter(BTreeMap::from_iter(old));
            if !hops.is_empty() {
                return Some(Keep { volunteer, begun, hops });
            }
        }
        None
    }

    /// Its volunteer has answered.
    pub fn handle_kept(&mut self, keep: &Keep) {
        self.volunteers.update(&[keep.volunteer], |_, it| it.handle_kept(keep));
    }

    /// Those of its hops that cannot wait for the next regular [`Keep`] get one at once.
    pub(super) fn keep_if_old(&mut self, serial: u64) {
        let Some(Ended { departure, .. }) = self.attempts.get(serial) else { return };
        let cannot_wait = self.volunteers.on(&departure.route, |id, it| {
            let since = departure.kept_since(&self.volunteers, id);
            since.is_some_and(|since| it.begun + KEEP_EVERY > since + HOPS_COUNTED_ON)
        });
        self.keeps_due.extend(cannot_wait.iter().map(|stage| departure.route[stage.position()]));
    }

    /// The attempts that an audit may yet ask for, however old they are.
    pub(super) fn awaited(&self) -> impl Iterator<Item = u64> {
        self.rechecks().chain(self.postponed.serials()).chain(self.draws.serials())
    }

    /// Whether an audit that promise 2 relies on may yet ask for the gateway's tensors of an attempt.
    pub fn needs_tensors(&self, serial: u64) -> bool {
        self.attempts.get(serial).is_some_and(|it| {
            let is_unsettled = |id: &VolunteerId| serial >= self.settlement.below(*id);
            it.audits.open > 0 || it.audited && it.departure.route.iter().any(is_unsettled)
        })
    }

    /// Who served an attempt, if it is remembered.
    pub fn route_of(&self, serial: u64) -> Option<Route> {
        Some(self.attempts.get(serial)?.departure.route)
    }

    /// Whether this attempt is remembered.
    pub fn remembers(&self, serial: u64) -> bool {
        self.attempts.get(serial).is_some()
    }

    /// The attempts below this are forgotten, but for those that an audit may yet ask for.
    pub fn forgotten_below(&self) -> u64 {
        self.attempts.serials().start
    }
}
