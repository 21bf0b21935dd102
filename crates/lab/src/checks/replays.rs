//! What the replays after a fault must take on the uplinks that it has left.

use hearthmesh_model::Class;
use hearthmesh_protocol::Stage;

use super::history::History;
use crate::{
    lines::{Lines, with_headers},
    machines,
    record::AppliedFault,
    scenario::Node,
};

/// Each stream that lost a volunteer sends all its rows so far through every stage again. This is the time for that
/// at the narrowest stage, if its founders' uplinks carry nothing else and all finish together.
pub fn roofline_ms(history: &History, fault: &AppliedFault) -> f64 {
    let is_hit = |name| fault.nodes.contains(&Node::Volunteer(name));
    let replayed = history.record.answers().filter_map(|(_, answer)| {
        let stream = answer.stream.as_ref()?;
        let given = stream.times_s.partition_point(|at_s| *at_s < fault.start_s());
        let was_open = (1..stream.times_s.len()).contains(&given);
        (was_open && answer.route.iter().copied().any(is_hit))
            .then_some(stream.prompt.len() + given)
    });
    let (pool, founders) = (&history.scenario.pool, machines::founders(history.scenario));
    let row_bytes = with_headers(Lines::new(pool, history.record.width).row_bytes(Class::Exact));
    let bytes_per_s = |stage: Stage| {
        let left = founders.iter().filter(|it| it.name.stage == stage && !is_hit(it.name));
        left.map(|it| it.uplink_bytes_per_s.unwrap_or(f64::INFINITY)).sum::<f64>()
    };
    let served = Stage::all(pool.stages).map(bytes_per_s).filter(|speed| *speed > 0.0);
    1e3 * (replayed.sum::<usize>() * row_bytes) as f64 / served.fold(f64::INFINITY, f64::min)
}
