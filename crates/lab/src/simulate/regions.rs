//! What gateways find out about regions: each measures its volunteers, and hears from the others of its cell.

use std::time::Duration;

use hearthmesh_dispatch::{Nearness, Region};

use super::{events::GatewayId, gateway::Gateway, pool::Pool};
use crate::scenario::Node;

/// What each gateway knows, in its present life.
#[derive(Default)]
pub struct Regions(Vec<(GatewayId, Nearness)>);

impl Regions {
    /// The `gateways` that are well measure, talk, and deal by the result.
    pub fn talk(&mut self, pool: &Pool, gateways: &mut [Gateway]) {
        let (plan, now_ms) = (&pool.scenario.pool, pool.events.now_ms());
        let fresh = |id: GatewayId| (id, Nearness::new(id.index));
        self.0.extend(gateways[self.0.len()..].iter().map(|it| fresh(it.sessions.id)));
        let well = Vec::from_iter((0..gateways.len()).filter(|it| gateways[*it].faults == 0));
        let cell_of = |index| plan.cell_of(Node::Gateway(index));
        for &own in &well {
            let (sessions, region) =
                (&mut gateways[own].sessions, plan.region_of(Node::Gateway(own)));
            if self.0[own].0 != sessions.id {
                self.0[own] = fresh(sessions.id);
            }
            for &other in well.iter().filter(|it| **it != own && cell_of(**it) == cell_of(own)) {
                let news = self.0[other].1.news(&self.0[own].1.versions());
                self.0[own].1.handle_news(now_ms, other as u16, news);
            }
            for id in sessions.dispatcher.volunteers().seats().holders() {
                let volunteer = &pool.volunteers[id];
                let is_near = plan.region_of(Node::Volunteer(volunteer.name)) == region;
                let apart_us = if is_near { 0 } else { (1e3 * plan.region_delay_ms) as u64 };
                if volunteer.answers() {
                    let round_trip = Duration::from_micros(2 * (volunteer.delay_us + apart_us));
                    self.0[own].1.handle_round_trip(id, round_trip);
                }
            }
            let region_of = |index| {
                (cell_of(index) == cell_of(own))
                    .then(|| plan.region_of(Node::Gateway(index)) as Region)
            };
            let regions = Vec::from_iter((0..plan.gateways).map(region_of));
            sessions.dispatcher.handle_nearness(now_ms, &mut self.0[own].1, &regions);
        }
    }
}
