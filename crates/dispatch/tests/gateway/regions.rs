//! A cell with a gateway in each of five regions, whose volunteers have to be found.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use hearthmesh_dispatch::{Nearness, Region};
use hearthmesh_protocol::{Change, Route, VolunteerId};
use rand::{Rng, SeedableRng, rngs::StdRng};

use crate::pool::{Pool, REAL};

const REGIONS: usize = 5;

/// Each stage begins one region further on, so no pipeline of the ledger's lies in one.
fn true_region(id: VolunteerId) -> usize {
    (id.0 / 8 + id.0 % 8) as usize % REGIONS
}

/// Lines of 5 to 35 ms, and 30 ms between regions.
fn honestly(id: VolunteerId, gateway: usize) -> u64 {
    2 * (5 + u64::from(id.0 * 7 % 31)) + if true_region(id) == gateway { 0 } else { 60 }
}

struct Cell {
    pool: Pool,
    nearness: Vec<Nearness>,
    /// The gateways that are up.
    live: Vec<usize>,
}

impl Cell {
    fn new(pipelines: u32, round_trip_ms: impl Fn(VolunteerId, usize) -> u64) -> Self {
        let pool = Pool::new(pipelines, REGIONS, 1);
        let survey = |gateway: usize| {
            let mut nearness = Nearness::new(gateway as u16);
            for id in pool.roster.members.keys() {
                nearness.handle_round_trip(*id, Duration::from_millis(round_trip_ms(*id, gateway)));
            }
            nearness
        };
        let nearness = (0..REGIONS).map(survey).collect();
        let mut cell = Self { pool, nearness, live: (0..REGIONS).collect() };
        cell.talk();
        cell
    }

    /// A second passes, in which the gateways hear from each other.
    fn talk(&mut self) {
        self.pool.now_ms += 1_000;
        let (now_ms, regions) = (self.pool.now_ms, [0, 1, 2, 3, 4].map(Some::<Region>));
        for _ in 0..2 {
            for &own in &self.live {
                for &other in self.live.iter().filter(|it| **it != own) {
                    let news = self.nearness[other].news(&self.nearness[own].versions());
                    self.nearness[own].handle_news(now_ms, other as u16, news);
                }
                self.pool.gateways[own].handle_nearness(now_ms, &mut self.nearness[own], &regions);
            }
        }
    }

    fn route(&mut self, gateway: usize) -> Route {
        let (now_ms, gateway) = (self.pool.now_ms, &mut self.pool.gateways[gateway]);
        let attempt = gateway.start(now_ms, &mut { REAL }, &[]).unwrap();
        gateway.abandon(&attempt);
        attempt.route
    }

    /// The last 30 s of a minute in which each gateway has so many requests a second.
    fn serve(&mut self, rates: [usize; REGIONS]) -> Vec<(usize, Route)> {
        let mut routes = Vec::new();
        for second in 0..60 {
            for gateway in (0..REGIONS).flat_map(|it| vec![it; rates[it]]) {
                routes.extend(Some((gateway, self.route(gateway))).filter(|_| second >= 30));
            }
            self.talk();
        }
        routes
    }

    /// So many requests that come 20 s apart, each to the `gateway` of its number.
    fn trickle(&mut self, count: u64, gateway: impl Fn(u64) -> usize) -> Vec<(usize, Route)> {
        let lone = |gateway| {
            (0..20).for_each(|_| self.talk());
            (gateway, self.route(gateway))
        };
        (0..count).map(gateway).map(lone).collect()
    }

    fn pipelines(&self, gateway: usize) -> BTreeSet<Vec<VolunteerId>> {
        self.pool.gateways[gateway].volunteers().routes().map(|it| it.to_vec()).collect()
    }

    fn lose(&mut self, is_lost: impl Fn(VolunteerId) -> bool) {
        for id in self.pool.roster.members.keys().filter(|id| is_lost(**id)) {
            self.pool.gateways.iter_mut().for_each(|it| it.handle_reachable(*id, false));
        }
    }

    fn deal_by(&mut self, secret: u32) {
        let secret = std::array::from_fn(|at| secret.to_le_bytes()[at % 4]);
        self.pool.gateways.iter_mut().for_each(|it| it.handle_dealing_secret(secret));
    }
}

fn is_in_one_region(route: &[VolunteerId]) -> bool {
    route.iter().all(|id| true_region(*id) == true_region(route[0]))
}

fn share_at_home(routes: &[(usize, Route)]) -> f64 {
    let is_at_home =
        |(gateway, route): &&(usize, Route)| route.iter().all(|id| true_region(*id) == *gateway);
    routes.iter().filter(is_at_home).count() as f64 / routes.len() as f64
}

/// The least and the most work of so many `workers`, over the mean.
fn spread(routes: &[(usize, Route)], workers: usize) -> (f64, f64) {
    let mut loads = BTreeMap::<VolunteerId, f64>::new();
    let each = workers as f64 / (8 * routes.len()) as f64;
    routes.iter().flat_map(|it| it.1).for_each(|id| *loads.entry(id).or_default() += each);
    assert_eq!(loads.len(), workers);
    loads.values().fold((1.0, 1.0), |(least, most), it| (it.min(least), it.max(most)))
}

#[test]
fn all_gateways_deal_the_same_pipelines_and_each_keeps_to_those_of_its_region() {
    let mut cell = Cell::new(25, honestly);
    let dealt = cell.pipelines(0);
    assert!(dealt.len() == 25 && dealt.iter().all(|it| it.len() == 8 && is_in_one_region(it)));
    assert!((1..REGIONS).all(|it| cell.pipelines(it) == dealt));
    let routes = cell.serve([50; REGIONS]);
    assert!(
        share_at_home(&routes) > 0.98 && routes.iter().all(|it| dealt.contains(&it.1.to_vec()))
    );
}

#[test]
fn everybody_keeps_a_share_wherever_the_users_are() {
    for (rates, at_home) in [([250, 0, 0, 0, 0], 0.2), ([100, 100, 30, 20, 0], 0.6)] {
        let routes = Cell::new(25, honestly).serve(rates);
        let (least, most) = spread(&routes, 200);
        assert!(least > 0.8 && most < 1.2, "from {least} to {most} of the mean");
        assert!((share_at_home(&routes) - at_home).abs() < 0.03);
        assert!(routes.iter().all(|it| is_in_one_region(&it.1)));
    }
}

fn anywhere(request: u64) -> usize {
    StdRng::seed_from_u64(request).random_range(0..REGIONS)
}

#[test]
fn lone_requests_stay_at_home_if_users_are_in_all_regions() {
    let routes = Cell::new(5, honestly).trickle(500, anywhere);
    let ((least, most), at_home) = (spread(&routes, 40), share_at_home(&routes));
    assert!(at_home > 0.8, "{at_home}");
    assert!(least > 0.75 && most < 1.25, "from {least} to {most} of the mean");
}

#[test]
fn a_quiet_cell_shares_out_one_gateways_requests_and_at_once_its_burst() {
    let mut cell = Cell::new(5, honestly);
    cell.trickle(200, anywhere);
    let burst = Vec::from_iter((0..60).map(|_| (0, cell.route(0))));
    assert!(share_at_home(&burst) < 0.4);
    // The region that all users have just left is the last to be sent any.
    for gateway in 1..REGIONS {
        let (least, most) = spread(&cell.trickle(1_000, |_| gateway), 40);
        assert!(least > 0.7 && most < 1.5, "from {least} to {most} of the mean");
    }
}

#[test]
fn those_who_are_left_over_form_mixed_pipelines_and_keep_their_shares() {
    let mut cell = Cell::new(28, honestly);
    let dealt = cell.pipelines(0);
    assert!(dealt.len() == 28 && dealt.iter().all(|it| it.len() == 8));
    assert_eq!(dealt.iter().filter(|it| is_in_one_region(it)).count(), 25);
    let (least, most) = spread(&cell.serve([56; REGIONS]), 8 * 28);
    assert!(least > 0.8 && most < 1.2, "from {least} to {most} of the mean");

    let in_mixed = |secret| {
        cell.deal_by(secret);
        cell.pipelines(0).into_iter().filter(|it| !is_in_one_region(it)).flatten()
    };
    let unlucky = BTreeSet::from_iter((0..50).flat_map(in_mixed));
    assert_eq!(unlucky.len(), 8 * 3 * 6, "all of a stage and region that has one too many");
}

#[test]
fn a_lost_region_touches_no_other_pipeline_and_a_lost_gateway_none_at_all() {
    let mut cell = Cell::new(25, honestly);
    let mut dealt = cell.pipelines(0);
    cell.serve([50; REGIONS]);
    cell.live.pop();
    let routes = cell.serve([50, 50, 50, 50, 0]);
    assert!(cell.pipelines(0) == dealt && spread(&routes, 200).0 > 0.75);

    // It starts again, and nobody has dialled it yet.
    (cell.nearness[4], cell.live) = (Nearness::new(4), (0..REGIONS).collect());
    cell.talk();
    assert!((0..REGIONS).all(|it| cell.pipelines(it) == dealt));

    cell.live.pop();
    cell.lose(|id| true_region(id) == 4);
    dealt.retain(|it| true_region(it[0]) != 4);
    assert!(cell.pipelines(0) == dealt && share_at_home(&cell.serve([50, 50, 50, 50, 0])) > 0.98);
}

#[test]
fn the_survivors_of_any_fifth_are_mended_within_their_regions() {
    let mut cell = Cell::new(125, honestly);
    let is_lost = |id: VolunteerId| id.0.wrapping_mul(0x9e37_79b9) % 1_009 < 202;
    cell.lose(is_lost);
    let mended = cell.pipelines(0);
    let whole = mended.iter().filter(|it| it.len() == 8);
    assert!(whole.clone().filter(|it| is_in_one_region(it)).count() >= 80 && whole.count() >= 92);
    let workers = (0..1_000).filter(|id| !is_lost(VolunteerId(*id))).count();
    let (least, most) = spread(&cell.serve([150; REGIONS]), workers);
    assert!(least > 0.6 && most < 1.8, "from {least} to {most} of the mean");
}

#[test]
fn a_gateway_borrows_whole_pipelines_once_its_own_are_full() {
    let mut cell = Cell::new(25, honestly);
    cell.serve([50; REGIONS]);
    let (dealt, gateway) = (cell.pipelines(0), &mut cell.pool.gateways[0]);
    (0..200).for_each(|id| gateway.handle_sessions_max(VolunteerId(id), Some(100)));
    let start = |_| (0, gateway.start(cell.pool.now_ms, &mut { REAL }, &[]).unwrap().route);
    let routes = Vec::from_iter((0..330).map(start));
    assert!(share_at_home(&routes[..280]) > 0.95 && share_at_home(&routes[310..]) == 0.0);
    assert!(routes.iter().all(|it| dealt.contains(&it.1.to_vec())));
}

/// In a cell with no regions they would be neighbours once in 25 deals.
#[test]
fn accomplices_meet_no_more_often_by_seeming_far_away() {
    let pair = [VolunteerId(2), VolunteerId(8 * 4 + 3)];
    let meetings = |round_trip_ms: &dyn Fn(VolunteerId, usize) -> u64| {
        let mut cell = Cell::new(25, round_trip_ms);
        let meets = |secret: &u32| {
            cell.deal_by(*secret);
            cell.pipelines(0).iter().any(|it| it[2..4] == pair)
        };
        (0..1_000).filter(meets).count()
    };
    let held_back = |by_ms: [u64; REGIONS]| {
        move |id, gateway| {
            honestly(id, gateway) + if pair.contains(&id) { by_ms[gateway] } else { 0 }
        }
    };
    for by_ms in [[500; REGIONS], [500, 500, 80, 500, 500]] {
        let count = meetings(&held_back(by_ms));
        assert!(count <= 60, "{count} of 1,000");
    }
    let as_true_neighbours = meetings(&honestly);
    assert!((150..250).contains(&as_true_neighbours), "{as_true_neighbours} of 1,000");
}

#[test]
fn a_separated_pair_that_is_dealt_together_is_routed_round_within_its_region() {
    let mut cell = Cell::new(25, honestly);
    let dealt = cell.pipelines(0).pop_first().unwrap();
    cell.pool.roster.apply(Change::Separate(dealt[2], dealt[3]));
    cell.pool.sync_all();
    let routes = cell.serve([50; REGIONS]);
    assert!(routes.iter().all(|(_, it)| it[2..4] != dealt[2..4] && is_in_one_region(it)));
    assert!(spread(&routes, 200).0 > 0.75);
}

#[test]
fn one_who_leaves_for_good_changes_few_pipelines() {
    for id in (0..1_000).step_by(97).map(VolunteerId) {
        let mut cell = Cell::new(125, honestly);
        let before = cell.pipelines(0);
        let seat = hearthmesh_protocol::Pipeline::new(Default::default(), id.0 as usize / 8);
        cell.pool.roster.apply(Change::Seat(cell.pool.roster.members[&id].name.stage, seat, None));
        cell.pool.sync_all();
        let changed = before.difference(&cell.pipelines(0)).count();
        assert!((1..=10).contains(&changed), "{changed} of 125");
    }
}
