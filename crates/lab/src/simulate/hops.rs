//! A step of an attempt, on its way through the volunteers.
//!
//! Honest volunteers that no fault can hit are passed at once, so most steps cost one event.

use hearthmesh_dispatch::{Dispatcher, Event as News};
use hearthmesh_protocol::Stage;

use super::{
    attempt::Attempt,
    cheaters::Visit,
    events::{GatewayId, Step, Task},
    pool::Pool,
};
use crate::{attack::ROWS_KEPT, cheater::Move, scenario::Attack};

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
        let left_us = self.serve(position, now_us + late_us);
        let Some(refusal) = refusal else { return self.go_on(position + 1, left_us) };
        let next = self.attempt.route.get(position + 1);
        let detour_us = next.map_or(0, |it| 2 * self.pool.volunteers[*it].delay_us);
        self.tell(left_us + detour_us, refusal);
    }

    /// Takes the step to the stage at `from`, and past all who need no event of their own.
    pub fn go_on(&mut self, from: usize, mut at_us: u64) {
        for position in from..self.attempt.route.len() {
            let volunteer = &self.pool.volunteers[self.attempt.route[position]];
            at_us += volunteer.delay_us;
            if self.pool.hop_by_hop || volunteer.cheater.is_some() {
                return self.pool.events.plan(self.gateway, at_us, Task::Hop(self.step, position));
            }
            at_us = self.serve(position, at_us);
        }
        self.tell(at_us, News::Returned(self.step.request));
    }

    /// Gives the time at which the output has left the volunteer's own link.
    fn serve(&mut self, position: usize, at_us: u64) -> u64 {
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
        done_us + volunteer.delay_us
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
