//! Promise 1: honest volunteers are seldom in quarantine.

use std::collections::BTreeMap;

use hearthmesh_protocol::Name;

use super::{History, Ruling, health::Spans};
use crate::{limits::is_quarantine_rare, record::Record};

/// One that is listed is taken to be in quarantine until the gateways are next asked, with some slack.
const LISTED_FOR_S: f64 = 1.5;

/// One volunteer's time in quarantine.
pub struct Terms {
    pub spans: Spans,
    /// The least that it had there, as a share of its usual speed.
    pub speed: f64,
}

impl Terms {
    pub fn of_all(record: &Record) -> BTreeMap<Name, Self> {
        let terms = |listed: &[(f64, f64)]| Self {
            spans: Spans::new(listed.iter().map(|(at_s, _)| (*at_s, at_s + LISTED_FOR_S))),
            speed: listed.iter().map(|(_, speed)| *speed).fold(1.0, f64::min),
        };
        record.quarantines.iter().map(|(name, listed)| (*name, terms(listed))).collect()
    }
}

/// The share of the honest hops in users' answers that were in quarantine, and the ruling on it.
pub fn check(history: &History) -> (f64, Ruling) {
    let (mut quarantined, mut all) = (0.0, 0.0);
    for (exchange, answer) in history.record.answers() {
        for name in answer.route.iter().filter(|name| history.scenario.cheater(**name).is_none()) {
            all += 1.0;
            quarantined += f64::from(history.is_quarantined(*name, exchange.done_s));
        }
    }
    let held = is_quarantine_rare(history.scenario, quarantined, all);
    let breach = (held == Some(false))
        .then(|| format!("{quarantined} of {all} honest hops were in quarantine"));
    (quarantined / f64::max(all, 1.0), Ruling::new(held.is_some(), breach))
}
