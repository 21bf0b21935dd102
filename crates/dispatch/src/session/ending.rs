//! How attempts are closed and come to their draw, and how a session ends.

use super::{Action, Phase, Session, SessionError, State};
use crate::{
    attempts::Ending,
    dispatcher::{Dispatcher, Release},
};

impl Session {
    pub(super) fn fail(&mut self, dispatcher: &mut Dispatcher, at: usize, ending: Ending) {
        self.avoid(at);
        self.close(dispatcher, at, ending);
    }

    /// Of the open attempts, so many are `kept`: the one that is furthest into the prompt, and the newest.
    pub(super) fn close_all_but(&mut self, dispatcher: &mut Dispatcher, kept: usize) {
        let attempts = &self.attempts;
        let open = (0..attempts.len()).rev().filter(|at| attempts[*at].phase.is_open());
        let mut open = Vec::from_iter(open);
        let furthest = open.iter().copied().max_by_key(|at| (attempts[*at].progress(), *at));
        open.sort_by_key(|at| Some(*at) != furthest);
        for at in open.into_iter().skip(kept) {
            self.close(dispatcher, at, Ending::BrokenOff);
        }
    }

    /// An attempt that gave nothing has nothing to audit, unless it broke the numbers.
    pub(super) fn close(&mut self, dispatcher: &mut Dispatcher, at: usize, ending: Ending) {
        let attempt = &mut self.attempts[at];
        if !attempt.phase.is_open() {
            return;
        }
        self.actions.push_back(Action::Close(attempt.departure.request));
        if !attempt.has_given && ending == Ending::BrokenOff {
            attempt.phase = Phase::Over;
            return dispatcher.abandon(&attempt.departure);
        }
        attempt.phase = Phase::Ending(ending);
        if attempt.departure.has_released && ending == Ending::BrokenOff {
            attempt.phase = Phase::SetAside;
            dispatcher.set_aside(&attempt.departure);
        }
        // The stages after the one that broke the numbers are no longer part of its trail.
        let stages = attempt.departure.route.len();
        let is_cut = matches!(ending, Ending::NotFinite { ran } if ran < stages);
        self.is_covered &= !(attempt.departure.has_released && is_cut);
        if attempt.has_given && ending != Ending::Complete {
            self.rewind();
        }
    }

    /// Ends an attempt that was set aside, once its request has ended or that harms nobody.
    pub(super) fn review_set_aside(&mut self, dispatcher: &mut Dispatcher, at: usize) {
        let attempt = &mut self.attempts[at];
        if attempt.phase != Phase::SetAside {
            return;
        }
        // A leaver stays until its attempts have ended, and the next may have to go through it.
        let keeps_leaver = self.unrouted.is_some()
            && attempt.departure.route.iter().any(|id| dispatcher.volunteers().can_finish(*id));
        if matches!(self.state, State::Stopped(_))
            || !keeps_leaver && dispatcher.may_end_early(self.now_ms, &attempt.departure)
        {
            attempt.phase = Phase::Ending(Ending::BrokenOff);
            self.end(dispatcher, at);
        }
    }

    /// Ends a closed attempt at the dispatcher, if there is room.
    pub(super) fn end(&mut self, dispatcher: &mut Dispatcher, at: usize) {
        let attempt = &mut self.attempts[at];
        let Phase::Ending(ending) = attempt.phase else { return };
        // It may have waited so long that the others of its route have dropped it. One token is cheap
        // to make again, and is then audited.
        let is_cheap = ending == Ending::Complete && (self.picked, self.tries) == (1, 1);
        if is_cheap
            && !attempt.departure.is_held(dispatcher.volunteers())
            && dispatcher.is_auditing(self.now_ms)
        {
            dispatcher.abandon(&attempt.departure);
            return self.discard(at);
        }
        // While another attempt serves the user, nobody waits for this one. So it does not give up on
        // its audit when a mass of them, broken off together, has held settlement up.
        let is_replaced = self.state == State::Running && self.unrouted.is_none();
        if is_replaced && dispatcher.lacks_room(self.now_ms, &attempt.departure) {
            return;
        }
        // An answer that took many steps is worth a short wait, if that keeps it audited.
        if ending == Ending::Complete && self.picked > 1 {
            self.election_ends_ms = dispatcher.election_ends_ms(self.now_ms, self.began_ms);
            if self.election_ends_ms.is_some() {
                return;
            }
        }
        attempt.departure.is_early = attempt.departure.has_released
            && ending != Ending::Complete
            && self.finished_ms != Some(self.now_ms)
            && (self.is_paused || !matches!(self.state, State::Stopped(Err(_))));
        let ended = dispatcher.end(self.now_ms, &attempt.departure, ending);
        let Some((serial, release)) = ended else { return };
        self.actions.push_back(Action::Ended(attempt.departure.request, serial));
        match release {
            _ if ending != Ending::Complete => attempt.phase = Phase::Over,
            Release::Now => self.finish(at),
            Release::AfterAudit => attempt.phase = Phase::Held(serial),
            Release::Never => self.discard(at),
        }
    }

    pub(super) fn finish(&mut self, at: usize) {
        self.release(at, self.picked);
        self.attempts[at].phase = Phase::Over;
        (self.state, self.finished_ms) = (State::Stopped(Ok(())), Some(self.now_ms));
    }

    /// Drops the held tokens of an attempt that ended whole, and goes on from those released.
    pub(super) fn discard(&mut self, at: usize) {
        self.avoid(at).phase = Phase::Over;
        (self.state, self.moved_ms) = (State::Running, self.now_ms);
        self.rewind();
    }

    pub(super) fn stop(&mut self, dispatcher: &mut Dispatcher, why: SessionError) {
        self.close_all_but(dispatcher, 0);
        self.rewind();
        (self.state, self.unrouted) = (State::Stopped(Err(why)), None);
        for at in 0..self.attempts.len() {
            let attempt = &mut self.attempts[at];
            if matches!(attempt.phase, Phase::Ending(Ending::Complete) | Phase::SetAside) {
                attempt.phase = Phase::Ending(Ending::BrokenOff);
            }
            self.end(dispatcher, at);
            let attempt = &mut self.attempts[at];
            match attempt.phase {
                Phase::Ending(_) if attempt.departure.has_released && self.is_paused => {}
                // For its user the request has ended already, ahead of its place in the order.
                Phase::Ending(_) if attempt.departure.has_released => self.is_covered = false,
                Phase::Ending(_) => {
                    attempt.phase = Phase::Over;
                    dispatcher.abandon(&attempt.departure);
                }
                _ => attempt.phase = Phase::Over,
            }
        }
    }
}
