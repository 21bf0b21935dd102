//! Once a flag is committed, each answer that its volunteer really served reads `tainted`. If that volunteer took over
//! half way, the ledger has to hear of that first, and does unless every disk that saved it is lost. Until then the
//! answer is neither good nor `expired`. Only a restore that loses the flag lets that volunteer serve anew.

use std::collections::{BTreeMap, BTreeSet};

use hearthmesh_protocol::{PublicKey, Standing};
use hearthmesh_trust::Label;

use crate::history::{Answer, Event, History, Moment, News, Source, is_good};

pub fn check(history: &History) -> Result<(), String> {
    none_is_ever_good_again(history)?;
    all_read_tainted(history)
}

/// One volunteer's part in an answer.
struct Part {
    volunteer: PublicKey,
    since: Moment,
    /// What the ledger has to hear, if the volunteer is not on the first route.
    moved: Option<News>,
}

fn all_read_tainted(history: &History) -> Result<(), String> {
    let mut parts = BTreeMap::<Answer, Vec<Part>>::new();
    let mut moves = BTreeMap::new();
    // Since when the present ledger has had each.
    let (mut flags, mut taken) = (BTreeMap::new(), BTreeMap::new());
    for (at, event) in history.iter() {
        match *event {
            Event::Restored(_) => (flags, taken) = Default::default(),
            Event::Moved { answer, volunteer, news } => _ = moves.insert((answer, volunteer), news),
            Event::Served { answer, hop, .. } => {
                let moved = moves.get(&(answer, hop.volunteer)).copied();
                let part = Part { volunteer: hop.volunteer, since: at, moved };
                parts.entry(answer).or_default().push(part);
            }
            Event::MoveTaken(news) => _ = taken.insert(news, at),
            Event::CaseChanged(case) if case.standing == Some(Standing::Flagged) => {
                flags.entry(case.volunteer).or_insert(at);
            }
            Event::Shown(shown) if shown.source != Source::Response => {
                let is_earlier = |at: Option<&Moment>| at.is_some_and(|at| *at < shown.asked);
                for part in parts.get(&shown.answer).into_iter().flatten() {
                    if part.since < shown.asked && is_earlier(flags.get(&part.volunteer)) {
                        let is_known = part.moved.is_none_or(|it| is_earlier(taken.get(&it)));
                        require!(fits(shown.label, is_known), "{shown:?}, though a flag taints it");
                    }
                }
            }
            _ => {}
        }
    }
    let surviving = BTreeSet::from_iter(history.surviving_news().into_iter().map(|it| it.1));
    for (answer, parts) in parts {
        // With no entry since the answer began, the observer has seen no label.
        let Some(label) = history.final_label(answer) else { continue };
        for part in parts.iter().filter(|it| flags.contains_key(&it.volunteer)) {
            let is_known = part.moved.is_none_or(|it| surviving.contains(&it));
            require!(fits(label, is_known), "a flag taints {answer}, which ends as {label:?}");
        }
    }
    for news in surviving.iter().filter(|it| matches!(it, News::Move { .. })) {
        require!(taken.contains_key(news), "a disk has {news:?}, and the ledger ends without it");
    }
    Ok(())
}

/// Whether an answer through a flagged volunteer may have this `label`, if that part of its route `is_known` or not.
fn fits(label: Label, is_known: bool) -> bool {
    label == Label::Tainted || !is_known && matches!(label, Label::Unverified | Label::NotEnded)
}

fn none_is_ever_good_again(history: &History) -> Result<(), String> {
    let mut flagged = BTreeMap::new();
    let mut served = Vec::new();
    // For each answer, since when a volunteer of it has been flagged.
    let mut bad_since = BTreeMap::new();
    for (at, event) in history.iter() {
        match *event {
            Event::Restored(_) => flagged.clear(),
            Event::Served { answer, hop, .. } => {
                served.push((answer, hop.volunteer));
                if flagged.contains_key(&hop.volunteer) {
                    bad_since.entry(answer).or_insert(at);
                }
            }
            Event::CaseChanged(case) if case.standing == Some(Standing::Flagged) => {
                flagged.insert(case.volunteer, at);
                for (answer, _) in served.iter().filter(|(_, key)| *key == case.volunteer) {
                    bad_since.entry(*answer).or_insert(at);
                }
            }
            Event::Shown(shown) if shown.source != Source::Response && is_good(shown.label) => {
                let since = bad_since.get(&shown.answer).filter(|since| **since < shown.asked);
                require!(since.is_none(), "{shown:?}, though a flag taints it since {since:?}");
            }
            _ => {}
        }
    }
    Ok(())
}
