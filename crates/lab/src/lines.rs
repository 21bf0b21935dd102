//! The arithmetic of volunteers' lines: what a frame weighs there, what they alone take over a request,
//! and so whether an answer was on time. Drills and simulations share it.

use hearthmesh_model::{Class, Element};
use hearthmesh_protocol::Stage;
pub use hearthmesh_transport::frame::with_headers;

use crate::{
    machines::Machine,
    scenario::{Node, PoolPlan},
};

/// An answer is on time with these waits, or with so many times what the lines alone take.
const ON_TIME: Waits = Waits { first_token_ms: 2_000.0, gap_ms: 200.0 };
const TIMES_THE_LINES: f64 = 1.3;

/// How long a user waits. The stand-in's answer is its first token.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Waits {
    /// From when the request was due.
    pub first_token_ms: f64,
    /// The longest between two tokens.
    pub gap_ms: f64,
}

impl Waits {
    /// Whether they are on time, for a request over which the lines `alone` take so long.
    pub fn are_on_time(self, alone: Self) -> bool {
        self.first_token_ms <= ON_TIME.first_token_ms.max(TIMES_THE_LINES * alone.first_token_ms)
            && self.has_gaps_on_time(alone)
    }

    /// The same, whenever the first token came.
    pub fn has_gaps_on_time(self, alone: Self) -> bool {
        self.gap_ms <= ON_TIME.gap_ms.max(TIMES_THE_LINES * alone.gap_ms)
    }
}

/// The lines of one pool.
#[derive(Clone, Copy)]
pub struct Lines<'a> {
    pool: &'a PoolPlan,
    /// The values in a row, as the lines see it.
    width: usize,
}

/// One request's way through the pool.
pub struct Trip<R> {
    /// Where it begins and ends.
    pub gateway: usize,
    /// Its volunteers, in order.
    pub route: R,
    /// Those of its prompt that have to travel.
    pub rows: usize,
    /// Whether it asks for `exact`.
    pub exact: bool,
}

impl<'a> Lines<'a> {
    /// For a model that really has rows of `width` values.
    pub fn new(pool: &'a PoolPlan, width: usize) -> Self {
        Self { pool, width: width.max(pool.wire_width) }
    }

    /// The bytes of a row that is computed in `class`.
    pub fn row_bytes(&self, class: Class) -> usize {
        let is_integers = class == Class::Exact && self.pool.is_converted();
        if is_integers { Element::Int8 } else { class.element() }.row_bytes(self.width)
    }

    /// The most rows in `exact` that the uplinks of these `machines` carry in a second, at their narrowest stage.
    pub fn rows_per_s(&self, machines: &[Machine]) -> f64 {
        let bytes_per_s = |stage| {
            let own = machines.iter().filter(|it| it.name.stage == stage);
            own.map(|it| it.uplink_bytes_per_s.unwrap_or(f64::INFINITY)).sum::<f64>()
        };
        let served = Stage::all(self.pool.stages).map(bytes_per_s).filter(|speed| *speed > 0.0);
        served.fold(f64::INFINITY, f64::min) / with_headers(self.row_bytes(Class::Exact)) as f64
    }

    /// What distance adds one way between two nodes, beyond their own lines.
    pub fn apart_ms(&self, from: Node, to: Node) -> f64 {
        let is_near =
            self.pool.regions == 1 || self.pool.region_of(from) == self.pool.region_of(to);
        if is_near { 0.0 } else { self.pool.region_delay_ms }
    }

    /// The least that `trip` can take: idle lines that carry only its rows, and no arithmetic. A prompt's rows
    /// follow each other one by one, so all but the first wait only for the slowest line. The stand-in's
    /// travel together.
    pub fn alone(&self, trip: Trip<impl IntoIterator<Item = Machine>>) -> Waits {
        let (gateway, mut delay_ms) = (Node::Gateway(trip.gateway), 0.0);
        let (mut last, mut row_ms, mut slowest_ms) = (gateway, 0.0, 0f64);
        for machine in trip.route {
            let node = Node::Volunteer(machine.name);
            // Its first stage has stood for its line.
            if self.pool.are_one_machine(last, node) {
                continue;
            }
            delay_ms += self.apart_ms(last, node) + 2.0 * machine.delay_ms;
            let class = if trip.exact { Class::Exact } else { machine.arithmetic.class };
            let bytes = with_headers(self.row_bytes(class)) as f64;
            let upload_ms = machine.uplink_bytes_per_s.map_or(0.0, |speed| 1e3 * bytes / speed);
            (last, row_ms, slowest_ms) = (node, row_ms + upload_ms, slowest_ms.max(upload_ms));
        }
        let gap_ms = delay_ms + self.apart_ms(last, gateway) + row_ms;
        let further_row_ms = if self.pool.model.is_some() { slowest_ms } else { row_ms };
        Waits {
            first_token_ms: gap_ms + further_row_ms * trip.rows.saturating_sub(1) as f64,
            gap_ms,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{machines, scenario::Scenario};

    #[test]
    fn a_frame_has_the_headers_of_its_records_and_packets() {
        assert_eq!([100, 32_768].map(with_headers), [174, 32_768 + 2 * 22 + 23 * 52]);
    }

    #[test]
    fn lines_alone_take_their_delays_and_the_slowest_uplinks_time() {
        let alone = |model: &str| {
            let scenario = Scenario::parse(&format!(
                "[pool]\n{model}\nstages = 2\nclasses = {{ fp32 = 1 }}\nlink_delay_ms = [5, 5]
                uplink_mbit = [8, 8]\nwire_width = 8192\nregions = 2\nregion_delay_ms = 30"
            ));
            let scenario = scenario.unwrap();
            let mut route = machines::founders(&scenario)[..2].to_vec();
            route[1].uplink_bytes_per_s = Some(2e6);
            Lines::new(&scenario.pool, 128).alone(Trip {
                gateway: 0,
                route,
                rows: 101,
                exact: false,
            })
        };
        // Four times 5 ms, two borders, and 34,008 bytes at 1 MB/s and at 2.
        let gap_ms = 20.0 + 60.0 + 34.008 + 17.004;
        for (model, further_ms) in [("model = 'tiny'", 3400.8), ("", 5101.2)] {
            let waits = alone(model);
            assert!((waits.gap_ms - gap_ms).abs() < 1e-6, "{waits:?}");
            assert!((waits.first_token_ms - gap_ms - further_ms).abs() < 1e-6, "{waits:?}");
        }
    }

    #[test]
    fn slow_lines_allow_longer_waits_and_quick_ones_no_shorter() {
        let waits = |first_token_ms, gap_ms| Waits { first_token_ms, gap_ms };
        let each = [waits(2000.0, 200.0), waits(2001.0, 1.0), waits(1.0, 201.0)];
        assert_eq!(each.map(|it| it.are_on_time(waits(10.0, 10.0))), [true, false, false]);
        let each = [waits(13_000.0, 1300.0), waits(13_001.0, 1.0), waits(1.0, 1301.0)];
        assert_eq!(each.map(|it| it.are_on_time(waits(10_000.0, 1000.0))), [true, false, false]);
    }
}
