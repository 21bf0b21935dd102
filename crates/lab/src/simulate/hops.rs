//! A step of an attempt, on its way through the volunteers.
//!
//! Honest volunteers that no fault can hit are passed at once, so most steps cost one event.

use hearthmesh_dispatch::Event as News;
use hearthmesh_protocol::{Route, Stage};

use super::{
    career::Visit,
    scores::Made,
    trips::{Trip, TripId},
    world::{Chore, Event, World},
};
use crate::{attack::ROWS_KEPT, cheater::Move, scenario::Attack};

impl World<'_> {
    /// Sends a step to its first stage.
    pub fn set_out(&mut self, id: TripId, route: Route) {
        let first = &self.volunteers[route[0]];
        let arrives_us = self.agenda.now_us() + first.delay_us;
        match self.hop_by_hop || first.career.is_some() {
            true => self.agenda.at(arrives_us, Event::Hop(id, 0)),
            false => self.pass_on(id, 0, arrives_us),
        }
    }

    /// The step has just reached the stage at `position`.
    pub fn travel(&mut self, id: TripId, position: usize) {
        let gateway = &mut self.gateways[usize::from(id.gateway.index)];
        let trip = gateway.open.get_mut(&id.request).filter(|_| gateway.id == id.gateway);
        let is_held_up = |trip: &Trip| trip.lost_at.is_some_and(|at| usize::from(at) <= position);
        let Some(trip) = trip.filter(|trip| !is_held_up(trip)) else { return };
        let volunteer = &mut self.volunteers[trip.route[position]];
        // The sender can tell that a process is dead, but not that it is frozen or cut off.
        if volunteer.is_dead() {
            return self.end_at(
                id,
                0,
                News::Failed(id.request, Stage::at(position.saturating_sub(1))),
            );
        }
        if !volunteer.answers() {
            return self.lose(id, position);
        }
        let Some(index) = volunteer.career else {
            return self.pass_on(id, position, self.agenda.now_us());
        };

        let now_us = self.agenda.now_us();
        if !volunteer.begins(trip, id.gateway.index) {
            return match self.careers[index].hangs_up(trip, id.first_row) {
                true => self.lose(id, position),
                false => self.pass_on(id, position, now_us),
            };
        }
        let counts = gateway.counted_from_us <= now_us
            && gateway.dispatcher.is_auditing(self.agenda.now_ms());
        let career = &mut self.careers[index];
        let partner = career.plan().partner.map(|name| name.stage.position());
        let partner = partner
            .filter(|at| Some(self.volunteers[trip.route[*at]].name) == career.plan().partner);
        let member = gateway.dispatcher.roster().members.get(&trip.route[position]);
        let orders = member.map(|member| member.orders).unwrap_or_default();
        let tipped_off = self.settings.tips_off && orders.escrow;
        let gateway = id.gateway.index;
        let visit =
            Visit { now_us, gateway, partner, counts, quarantined: orders.escrow, tipped_off };
        let chosen = career.handle_hop(trip, visit);
        match chosen {
            Move::Behave => {}
            Move::Drop => return self.lose(id, position),
            Move::Alter(_)
                if career.plan().attack == Attack::Forget && trip.job.input.rows <= ROWS_KEPT => {}
            Move::Alter(strength) => {
                let hands = self.volunteers.hands(trip);
                let Made { beyond, finite } =
                    self.bench.alter(trip, &hands, (index, &mut self.careers), strength);
                let career = &mut self.careers[index];
                career.handle_altered(beyond);
                // The next stage refuses a bad receipt, and sends back what is not finite.
                let ending = match career.plan().attack {
                    Attack::BadReceipt => Some(News::Failed(id.request, Stage::at(position))),
                    _ if !finite => Some(News::NotFinite(id.request, position + 1)),
                    _ => None,
                };
                if let Some(ending) = ending {
                    let next = trip.route.get(position + 1);
                    let detour_us = next.map_or(0, |next| 2 * self.volunteers[*next].delay_us);
                    let volunteer = &mut self.volunteers[trip.route[position]];
                    let left_us =
                        volunteer.serve(now_us, id.rows as usize, trip.is_exact(position));
                    return self.end_at(id, left_us + detour_us, ending);
                }
            }
        }
        self.pass_on(id, position, now_us);
    }

    /// Lets the stage at `from` serve the trip, and then all who need no event of their own.
    fn pass_on(&mut self, id: TripId, from: usize, mut at_us: u64) {
        let steps = self.steps();
        let gateway = &mut self.gateways[usize::from(id.gateway.index)];
        let trip = gateway.open.get_mut(&id.request).expect("it is under way");
        let stages = trip.route.len();
        for position in from..stages {
            let volunteer = &mut self.volunteers[trip.route[position]];
            if position > from {
                at_us += volunteer.delay_us;
                if self.hop_by_hop || volunteer.career.is_some() {
                    return self.agenda.at(at_us, Event::Hop(id, position as u8));
                }
            }
            volunteer.begins(trip, id.gateway.index);
            let arrived_us = at_us;
            at_us = volunteer.serve(at_us, id.rows as usize, trip.is_exact(position));
            if let Some(cost_us) = volunteer.own_up(arrived_us, id.first_row == 0, steps) {
                let word = Chore::Behind(trip.route[position], cost_us);
                self.agenda.at(arrived_us + volunteer.delay_us, Event::Gateway(id.gateway, word));
            }
            if id.first_row + id.rows == trip.sent_rows {
                trip.passed_on_us.push(at_us - volunteer.delay_us);
            }
        }
        self.end_at(id, at_us, News::Returned(id.request));
    }

    /// Nothing more comes of the trip. Its gateway finds that out by its timeouts.
    fn lose(&mut self, id: TripId, position: usize) {
        let gateway = &mut self.gateways[usize::from(id.gateway.index)];
        let trip = gateway.open.get_mut(&id.request).expect("it is under way");
        trip.lost_at = Some(position as u8);
        if !gateway.requests.contains_key(&trip.number) {
            gateway.open.remove(&id.request);
        }
    }

    fn end_at(&mut self, id: TripId, at_us: u64, news: News) {
        self.agenda.at(at_us, Event::Gateway(id.gateway, Chore::Hear(id.request, news)));
    }
}
