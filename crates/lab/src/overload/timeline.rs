//! A trial as it went, for whoever has to find out why a figure was missed.

use std::collections::BTreeMap;

use super::{
    figures::median,
    pool::Running,
    users::{Asked, End},
};
use crate::{clock::Clock, progress::say, report::ByRole};

const ROW_S: f64 = 5.0;
/// Rarer errors than the first so many are left out.
const ERRORS_SHOWN: usize = 6;

/// Adds each role's processor time to `cpu_s` at the edge of every row, until it is dropped.
pub async fn watch(pool: &Running, clock: Clock, cpu_s: &mut Vec<ByRole>) {
    loop {
        clock.reach(ROW_S * cpu_s.len() as f64).await;
        cpu_s.push(pool.cpu_s());
    }
}

pub fn print(asked: &[Asked], cpu_s: &[ByRole]) {
    say(
        "      s   sent failed  open   work/s | median first, gap | cores: gateways volunteers auditors",
    );
    for (row, cpu_s) in cpu_s.windows(2).enumerate() {
        let span = ROW_S * row as f64..ROW_S * (row + 1) as f64;
        let due = || asked.iter().filter(|it| span.contains(&it.due_s));
        let failed = due().filter(|it| it.answer().is_none()).count();
        let open = asked.iter().filter(|it| (it.heard_s()..it.done_s).contains(&span.end)).count();
        let tokens = asked.iter().map(|it| it.work(&span)).sum::<usize>();
        let first_s = median(due().filter_map(|it| Some(it.times_s.first()? - it.due_s)));
        let gaps = asked.iter().flat_map(|it| it.times_s.windows(2));
        let gap_s = median(gaps.filter(|it| span.contains(&it[1])).map(|it| it[1] - it[0]));
        let [gateways, volunteers, auditors] =
            ["gateway", "volunteer", "auditor"].map(|it| (cpu_s[1][it] - cpu_s[0][it]) / ROW_S);
        say(format!(
            "  {:5} {:6} {failed:6} {open:5} {:8.0} | {first_s:10.2} {gap_s:6.3} | \
             {gateways:15.2} {volunteers:10.2} {auditors:8.2}",
            span.start,
            due().count(),
            tokens as f64 / ROW_S,
        ));
    }
    let mut errors = BTreeMap::<String, (usize, &str)>::new();
    for asked in asked {
        if let End::Refused(why) | End::Failed(why) = &asked.end {
            errors.entry(why.replace(char::is_numeric, "")).or_insert((0, why)).0 += 1;
        }
    }
    let mut errors: Vec<_> = errors.into_values().collect();
    errors.sort();
    for (count, why) in errors.into_iter().rev().take(ERRORS_SHOWN) {
        say(format!("  {count:7} times {why}"));
    }
}
