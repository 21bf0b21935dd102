//! Audits of the past of a volunteer that has been hit or stopped.

use hearthmesh_protocol::{Stage, VolunteerId};

use super::Dispatcher;
use crate::{attempts::Ended, audits::draw};

impl Dispatcher {
    pub(super) fn look_back(&mut self, volunteer: VolunteerId) {
        let Some(member) = self.roster().members.get(&volunteer) else { return };
        let (seat, settled_below) =
            ((volunteer, member.name.stage), self.settlement.below(volunteer));
        let stopped_ms = self.roster().stops.get(&member.holder()).copied().unwrap_or(0);
        for order in draw::look_back(&self.attempts, seat, settled_below) {
            self.queue.push(order, &mut self.attempts);
        }
        let known = self.volunteers.get_mut(volunteer);
        if known.is_some_and(|it| std::mem::replace(&mut it.stopped_ms, stopped_ms) != stopped_ms) {
            self.doubt_past(seat);
        }
    }

    /// Whether an attempt is unsettled, and each of its hops is audited whose volunteer has been stopped since it began.
    pub fn audits_stopped_hops(&self, serial: u64) -> bool {
        let attempt = self.attempts.get(serial).filter(|_| serial >= self.finished_below());
        attempt.is_some_and(|it| {
            let stopped = self.volunteers.on(&it.departure.route, |_, volunteer| {
                volunteer.stopped_ms >= it.departure.begun_after_ms.max(1)
            });
            stopped.intersection(it.ran()).without(it.audits.claimed).is_empty()
        })
    }

    /// Asks for every hop of a stopped volunteer that has not passed, and that must still be held.
    fn doubt_past(&mut self, (volunteer, stage): (VolunteerId, Stage)) {
        for serial in self.attempts.serials().rev() {
            let is_own = |it: &&Ended| it.departure.route[stage.position()] == volunteer;
            let Some(attempt) = self.attempts.get(serial).filter(is_own) else { continue };
            if attempt.ran().without(attempt.audits.claimed).contains(stage)
                && attempt.departure.is_held(&self.volunteers)
            {
                self.queue.push(draw::one_hop(serial, attempt, stage, false), &mut self.attempts);
            }
            self.doubted.entry(serial).or_default().insert(stage);
            self.review_doubt(serial);
        }
    }

    /// Ends the doubt on an attempt, if it is decided or no audit is left to decide it.
    pub(super) fn review_doubt(&mut self, serial: u64) -> Option<()> {
        let (doubted, attempt) = (self.doubted.get(&serial)?, self.attempts.get(serial)?);
        let is_decided = attempt.audits.is_tainted
            || doubted.intersection(attempt.ran()).without(attempt.audits.cleared).is_empty();
        if is_decided || !self.has_auditor || !self.queue.has(serial) {
            self.doubted.remove(&serial);
            if !is_decided {
                self.write_off_one(serial);
            }
        }
        Some(())
    }
}
