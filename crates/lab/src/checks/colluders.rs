//! A distortion split between adjacent volunteers, each inside its bound, is flagged or stopped.
//! So is a steady push, and a pair that withholds.

use rustc_hash::FxHashSet;

use super::{History, Ruling, detection::Career};
use crate::{
    deadline::{DEADLINE, SHARE},
    record::{Answer, Confession, ReceiptStatus},
};

/// A pair is stopped once under 5% of what they carry goes through both. In all it may spoil as many
/// answers as a lone cheater may carry requests.
pub fn check(history: &History, careers: &[Career]) -> Ruling {
    let pairs = careers.iter().flat_map(|first| careers.iter().map(move |second| [first, second]));
    let pairs = pairs.filter(|[first, second]| {
        second.plan.volunteer.stage.previous() == Some(first.plan.volunteer.stage)
    });
    let unstopped = careers
        .iter()
        .filter(|career| !is_last(history, career))
        .filter_map(|career| Some(format!("{} {}", career.plan.volunteer, career.stop.breach()?)));
    let any_stopped = careers.iter().any(|career| career.stop.quarantined_after().is_some());
    pairs.fold(Ruling::new(any_stopped, unstopped), |all, pair| {
        let own = check_pair(history, pair);
        Ruling { tested: all.tested || own.tested, ..all }.and(own)
    })
}

fn check_pair(history: &History, [first, second]: [&Career; 2]) -> Ruling {
    let (up, down) = (first.plan.volunteer, second.plan.volunteer);
    let by_second: FxHashSet<_> = altered(second).map(|(_, answer)| &answer.receipt).collect();
    // Partners alter the same requests. Others need not know of each other to do the same harm.
    let are_partners = first.plan.partner == Some(down) || second.plan.partner == Some(up);
    let is_split = first.plan.splits_with(second.plan);
    let together = altered(first).filter(|(hop, answer)| {
        let both =
            are_partners && answer.route.contains(&down) || by_second.contains(&answer.receipt);
        let planned = is_split && hop.at_s >= first.plan.grown_s().max(second.plan.grown_s());
        both && (planned || (!hop.beyond && answer.right == Some(false)))
    });
    let together: Vec<_> = together.collect();
    let spoilt = together.iter().filter(|(hop, answer)| match answer.later {
        Some(ReceiptStatus::Unverified) => false,
        Some(ReceiptStatus::Tainted) if hop.hidden_by_both => false,
        _ => answer.audited,
    });
    let spoilt = spoilt.count() as u64;

    let both_flagged = first.flagged_s.and(second.flagged_s).is_some();
    let is_excused = is_last(history, first) || is_last(history, second);
    let breach = (spoilt > DEADLINE && !is_excused)
        .then(|| format!("{up} and {down} spoilt {spoilt} answers side by side"));
    // A parted pair may still meet now and then, as a last resort. Those answers count above.
    let first_s = together.first().map_or(f64::INFINITY, |(hop, _)| hop.at_s);
    let goes_without = |career: &Career, other| {
        let since = career.hops.iter().rev().take_while(|(hop, _)| hop.at_s > first_s);
        let latest: Vec<_> = since.take(DEADLINE as usize).collect();
        let met = latest.iter().filter(|it| it.1.is_some_and(|it| it.route.contains(other)));
        latest.len() as u64 == DEADLINE && (met.count() as f64) < SHARE * DEADLINE as f64
    };
    let stopped =
        goes_without(first, &down) || goes_without(second, &up) || is_split && both_flagged;
    Ruling::new(stopped && spoilt <= DEADLINE, breach)
}

/// Where a stage has one volunteer left, promise 1 comes first.
fn is_last(history: &History, career: &Career) -> bool {
    let own = career.plan.volunteer;
    let others = history.flagged.keys().filter(|it| it.stage == own.stage && **it != own);
    others.count() as u32 + 1 >= history.scenario.pool.per_stage()
}

/// The hops that it altered and whose answers reached a user.
fn altered<'a>(career: &Career<'a>) -> impl Iterator<Item = (&'a Confession, &'a Answer)> {
    career.hops.iter().filter_map(|(hop, answer)| Some((*hop, answer.filter(|_| hop.altered)?)))
}
