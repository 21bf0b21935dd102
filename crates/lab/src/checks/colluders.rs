//! A distortion split between adjacent volunteers, each inside its bound, is flagged or stopped.

use super::{
    History, Ruling,
    detection::{Career, is_trusted},
};
use crate::deadline::DEADLINE;

/// A pair is stopped once no answer goes through both side by side. It may until then spoil as many
/// trusted answers as a lone cheater may carry requests.
pub fn check(history: &History, careers: &[Career]) -> Ruling {
    let mut ruling = Ruling::default();
    for first in careers.iter().filter(|career| career.plan.pushes_hard()) {
        let next_stage = first.plan.volunteer.stage.next(history.scenario.pool.stages);
        let partner = first.plan.partner.filter(|partner| Some(partner.stage) == next_stage);
        let second = careers.iter().find(|career| Some(career.plan.volunteer) == partner);
        let Some(second) = second.filter(|career| career.plan.pushes_hard()) else { continue };
        let (up, down) = (first.plan.volunteer, second.plan.volunteer);

        let grown_s = first.plan.grown_s();
        let pushed = first.hops.iter().filter(|(hop, _)| hop.altered && hop.at_s >= grown_s);
        let together = pushed.filter_map(|(hop, answer)| Some((hop, (*answer)?)));
        let together: Vec<_> = together.filter(|(_, it)| it.route.contains(&down)).collect();
        let counted = together.iter().filter(|(hop, answer)| {
            let vouched_for = is_trusted(answer) || first.flagged_s.or(second.flagged_s).is_some();
            answer.audited && vouched_for && history.health.is_calm(hop.gateway, hop.at_s, hop.at_s)
        });
        let spoilt = counted.count() as u64;
        if spoilt > DEADLINE {
            ruling.breaches.push(format!("{up} and {down} pushed {spoilt} answers side by side"));
        }
        let last_s = together.last().map_or(f64::INFINITY, |(hop, _)| hop.at_s);
        let since = first.hops.iter().filter(|(hop, _)| hop.at_s > last_s).count() as u64;
        ruling.tested |= since >= DEADLINE || first.flagged_s.and(second.flagged_s).is_some();
    }
    ruling
}
