//! An answer that passed only through honest volunteers is right, and is this request's own.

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
    let wrong = honest(history).filter(|(_, answer)| answer.right == Some(false)).map(
        |(exchange, answer)| {
            let route =
                answer.route.iter().map(|name| name.to_string()).collect::<Vec<_>>().join(",");
            format!("the answer at {:.2} s by {route} is wrong", exchange.done_s)
        },
    );
    let mut receipts = FxHashSet::default();
    let answers = history.record.answers().filter(|_| history.scenario.pool.verification);
    let shared = answers.filter(|(_, answer)| !receipts.insert(&answer.receipt));
    let shared =
        shared.map(|(_, answer)| format!("two answers have the receipt {}", answer.receipt));
    Ruling::new(honest(history).any(|(_, answer)| answer.right.is_some()), wrong.chain(shared))
}
