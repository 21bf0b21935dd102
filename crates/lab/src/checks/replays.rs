//! What the replays after a fault must take on the uplinks that it has left.

use super::history::History;
use crate::{lines::Lines, machines, record::AppliedFault, scenario::Node};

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
    let mut left = machines::founders(history.scenario);
    left.retain(|it| !is_hit(it.name));
    let lines = Lines::new(&history.scenario.pool, history.record.width);
    1e3 * replayed.sum::<usize>() as f64 / lines.rows_per_s(&left)
}
