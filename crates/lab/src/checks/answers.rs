//! An answer that passed only through honest volunteers is right, and is this request's own. So is
//! an exact one that the pool calls `checked`.

use rustc_hash::FxHashSet;

use super::{History, Ruling};
use crate::record::{Answer, Exchange};

/// The answers from routes with no cheater.
pub fn honest<'a>(history: &History<'a>) -> impl Iterator<Item = (&'a Exchange, &'a Answer)> {
    let cheaters: FxHashSet<_> = history.scenario.cheaters.iter().map(|it| it.volunteer).collect();
    let answers = history.record.answers();
    answers.filter(move |(_, answer)| !answer.route.iter().any(|name| cheaters.contains(name)))
}

pub fn check(history: &History) -> Ruling {
    let certified = history.record.answers().filter(|(_, answer)| answer.is_certified());
    let wrong = honest(history)
        .chain(certified)
        .filter(|(_, answer)| answer.right == Some(false))
        .map(|(exchange, answer)| {
            let route =
                answer.route.iter().map(|name| name.to_string()).collect::<Vec<_>>().join(",");
            format!("the answer at {:.2} s by {route} is wrong", exchange.done_s)
        });
    let mut receipts = FxHashSet::default();
    let answers = history.record.answers().filter(|_| history.scenario.pool.verification);
    let shared = answers.filter(|(_, answer)| !receipts.insert(&answer.receipt));
    let shared =
        shared.map(|(_, answer)| format!("two answers have the receipt {}", answer.receipt));
    // A stream that was cancelled at a gateway that is gone has no known route.
    let mut known = honest(history).filter(|(_, answer)| !answer.route.is_empty()).peekable();
    let tested = known.peek().is_some() && known.all(|(_, answer)| answer.right.is_some());
    Ruling::new(tested, wrong.chain(shared))
}
