//! A step of an attempt, on its way through the volunteers.
//!
//! Honest volunteers that no fault can hit are passed at once, so most steps cost one event. With limited
//! uplinks every hop is an event.

use hearthmesh_dispatch::{Dispatcher, Event as News};
use hearthmesh_protocol::Stage;

use super::{
    attempt::Attempt,
    cheaters::Visit,
    events::{Event, GatewayId, Step, Task},
    pool::Pool,
    uplink::Upload,
};
use crate::{
    attack::ROWS_KEPT,
    cheater::Move,
    lines::with_headers,
    scenario::{Attack, Node},
};

/// About what a step's frame holds beside its rows: the ticket's own fields, its entry for each stage, and
/// each signed hop so far.
const TICKET_BYTES: usize = 130;
const WAYPOINT_BYTES: usize = 50;
const SIGNED_HOP_BYTES: usize = 130;

pub struct Journey<'a, 'b> {
    pub pool: &'a mut Pool<'b>,
    pub gateway: GatewayId,
    pub attempt: &'a mut Attempt,
    pub step: Step,
}

impl Journey<'_, '_> {
    /// The step has just reached the stage at `position`. Its gateway `counts` for promise 2 or not.
    pub fn arrive(&mut self, position: usize, dispatcher: &mut Dispatcher, counts: bool) {
        let (Pool { volunteers, cheaters, events, settings, .. }, attempt) =
            (&mut *self.pool, &mut *self.attempt);
        let (now_us, request, id) = (events.now_us, attempt.request, attempt.route[position]);
        if attempt.lost_at.is_some_and(|at| at <= position) {
            return;
        }
        // The sender can tell that a process is dead, but not that it is frozen or cut off.
        if volunteers[id].is_dead() {
            return self.tell(0, News::Failed(request, Stage::at(position.saturating_sub(1))));
        }
        let cheater = volunteers[id].cheater;
        let chosen = match cheater {
            _ if !volunteers[id].answers() => Move::Drop,
            None => Move::Behave,
            Some(index) if !volunteers[id].begins(attempt, self.gateway.index.into()) => {
                cheaters.0[index].handle_later_step(attempt, self.step.first_row)
            }
            Some(index) => {
                let partner = cheaters.0[index].mind.plan().partner;
                let member = dispatcher.roster().members.get(&id);
                let quarantined = member.is_some_and(|member| member.orders.quarantined);
                let visit = Visit {
                    gateway: self.gateway.index,
                    partner: attempt
                        .route
                        .iter()
                        .position(|it| Some(volunteers[*it].name) == partner),
                    counts: counts && dispatcher.is_auditing(events.now_ms()),
                    quarantined,
                    tipped_off: quarantined && settings.tips_off,
                };
                cheaters.0[index].carried += 1;
                attempt.cheaters.push((index, cheaters.0[index].carried));
                cheaters.0[index].handle_hop(events, attempt, visit)
            }
        };
        let refusal = match chosen {
            // Nothing more comes of the attempt. Its gateway finds that out by its timeouts.
            Move::Drop => return attempt.lost_at = Some(position),
            Move::Behave => None,
            Move::Alter(strength) => self.alter(position, strength),
        };
        let late_us =
            self.attempt.altered_at(position).map_or(0, |_| self.pool.settings.altering_us);
        let (done_us, bytes) = self.serve(position, now_us + late_us);
        let Some(refusal) = refusal else { return self.pass_on(position, done_us, bytes) };
        let next = self.attempt.route.get(position + 1);
        let detour_us = next.map_or(0, |it| self.pool.volunteers[*it].delay_us);
        self.tell(done_us + self.delay_us(position + 1) + detour_us, refusal);
    }

    /// Takes a step that sets out at `at_us` to the stage at `from`, and past all who need no event of
    /// their own.
    pub fn go_on(&mut self, from: usize, mut at_us: u64) {
        for position in from..self.attempt.route.len() {
            let volunteer = &self.pool.volunteers[self.attempt.route[position]];
            at_us += self.delay_us(position);
            if self.pool.hop_by_hop || volunteer.cheater.is_some() || volunteer.uplink.is_some() {
                return self.pool.events.plan(self.gateway, at_us, Task::Hop(self.step, position));
            }
            at_us = self.serve(position, at_us).0;
        }
        self.tell(
            at_us + self.delay_us(self.attempt.route.len()),
            News::Returned(self.step.request),
        );
    }

    /// The stage at `position` sends its output, a frame of so many `bytes`.
    fn pass_on(&mut self, position: usize, at_us: u64, bytes: usize) {
        let (id, next, request) = (self.attempt.route[position], position + 1, self.step.request);
        let is_inner = self
            .pool
            .scenario
            .pool
            .are_one_machine(self.end(Some(position)).0, self.end(Some(next)).0);
        if self.pool.volunteers[id].uplink.is_none() || is_inner {
            return self.go_on(next, at_us);
        }
        let task = match next < self.attempt.route.len() {
            true => Task::Hop(self.step, next),
            false => Task::Hear(request, News::Returned(request)),
        };
        let arrival = Some((self.delay_us(next), Event::Gateway(self.gateway, task)));
        let upload = Upload { to: self.end(Some(next)).0, bytes: bytes as f64, arrival };
        self.pool.events.at(at_us, Event::Upload(id, upload.into()));
    }

    /// One way, from whoever comes before to the stage at `position`, or past the last to the gateway.
    fn delay_us(&self, position: usize) -> u64 {
        let [(from, out_us), (to, in_us)] =
            [position.checked_sub(1), Some(position)].map(|it| self.end(it));
        match self.pool.scenario.pool.are_one_machine(from, to) {
            true => 0,
            false => out_us + self.pool.apart_us(from, to) + in_us,
        }
    }

    /// The volunteer at `position`, or else the gateway, with the delay of its own line.
    fn end(&self, position: Option<usize>) -> (Node, u64) {
        let volunteer =
            position.and_then(|at| self.attempt.route.get(at)).map(|id| &self.pool.volunteers[*id]);
        let gateway = (Node::Gateway(self.gateway.index.into()), 0);
        volunteer.map_or(gateway, |it| (Node::Volunteer(it.name), it.delay_us))
    }

    /// Gives the time at which the output is ready, and what it takes on the line.
    fn serve(&mut self, position: usize, at_us: u64) -> (u64, usize) {
        let (Step { first_row, rows, .. }, id) = (self.step, self.attempt.route[position]);
        let first = (first_row == 0).then_some(self.pool.steps());
        let volunteer = &mut self.pool.volunteers[id];
        volunteer.begins(self.attempt, self.gateway.index.into());
        let (done_us, cost_us) =
            volunteer.serve(at_us, rows, self.attempt.is_exact(position), first);
        if let Some(cost_us) = cost_us.filter(|_| !self.pool.settings.keep_quiet) {
            let heard_us = at_us + volunteer.delay_us;
            let told_us = cost_us.min(self.pool.settings.cost_told_max_us.unwrap_or(cost_us));
            self.pool.events.plan(self.gateway, heard_us, Task::Behind(id, told_us));
        }
        if first_row + rows == self.attempt.sent_rows {
            self.attempt.passed_on_us.push(done_us);
        }
        let rows_bytes = rows as usize * self.pool.row_bytes(id, self.attempt.is_exact(position));
        let stages = self.attempt.route.len();
        let ticket_bytes =
            if position + 1 < stages { TICKET_BYTES + stages * WAYPOINT_BYTES } else { 0 };
        let bytes = with_headers(ticket_bytes + (position + 1) * SIGNED_HOP_BYTES + rows_bytes);
        self.pool.scorecard.handle_sent(bytes, rows);
        (done_us, bytes)
    }

    /// The next stage refuses a bad signed hop, and sends back what is not finite.
    fn alter(&mut self, position: usize, strength: f32) -> Option<News> {
        let (Pool { volunteers, cheaters, meter, .. }, attempt) =
            (&mut *self.pool, &mut *self.attempt);
        let cheater = &mut cheaters.0[volunteers[attempt.route[position]].cheater?];
        let (plan, request) = (cheater.mind.plan(), attempt.request);
        if plan.attack == Attack::Forget && attempt.job.input.rows <= ROWS_KEPT {
            return None;
        }
        let arithmetics = volunteers.arithmetics(attempt);
        let made = meter.alter(attempt, &arithmetics, plan, strength, &mut cheater.tamperer);
        let refusal = match plan.attack {
            Attack::BadReceipt => Some(News::Failed(request, Stage::at(position))),
            _ => (!made.finite).then_some(News::NotFinite(request, position + 1)),
        };
        cheater.handle_altered(made.beyond);
        attempt.alterations.push(made);
        refusal
    }

    fn tell(&mut self, at_us: u64, news: News) {
        self.pool.events.plan(self.gateway, at_us, Task::Hear(self.step.request, news));
    }
}
