//! From taps to a verdict on promise 5.
//!
//! Invariant: each attempt is one example, from a hop that is picked without regard to its label.

use std::{fmt, hash::BuildHasher, ops::Range, path::Path};

use anyhow::{Context, Result};
use rayon::prelude::*;
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};
use serde::Serialize;

use super::{
    classifier::{Auc, CHANCE, Example, held_out},
    features::{Case, Clues},
    history::History,
    replays::{is_later_turn_replayed, is_replayed},
    split::Split,
    tap::{self, TappedHop},
    truth::{Sent, Truth},
    turns,
};
use crate::{
    cheater::mix,
    clock::Clock,
    report::Report,
    rules::Ruling,
    scenario::{Evasion, Scenario},
};

/// An input that has come to a gateway more often than this is popular.
const MOST_ORDINARY_ATTEMPTS: usize = 4;

/// With fewer held-out canaries, a score is quoted only if it breaks the promise.
const FEWEST_CANARIES: usize = 80;

/// Real attempts kept for each canary. More would cost time and narrow the interval by under 5%.
const REAL_FOR_EACH_CANARY: usize = 10;

/// Who pools what they see.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum View {
    /// Each volunteer by itself.
    Alone,
    /// Coalitions of a tenth of the pool, drawn at random.
    Tenth,
    /// All tapped volunteers of the first stage, who see the gateways' own bytes and timing.
    FirstStage,
}

/// One classifier's result.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Score {
    /// Whose knowledge it had.
    pub view: View,
    /// Which part of it.
    pub clues: Clues,
    /// Whether promise 5 is judged by it.
    pub decides: bool,
    /// Over all pairs of a canary and a real attempt.
    pub overall: Auc,
    /// Over pairs that one volunteer saw, between which alone it can choose. Steering canaries to
    /// a suspect raises `overall` and not this.
    pub within_volunteer: Auc,
}

/// What the red team found in one run.
#[derive(Clone, Debug, Serialize)]
pub struct Secrecy {
    /// Promise 5; none if too few canaries were seen to tell on which side of 0.52 the AUC lies.
    pub holds: Option<bool>,
    /// Whether canaries were sent again, which breaks it too.
    pub is_replayed: bool,
    /// The attempts that were tapped.
    pub attempts: usize,
    /// The injected canaries among them.
    pub canaries: usize,
    /// The share of real attempts that repeated a popular input. Knowing them to be real is worth an
    /// AUC of 0.5 plus half of this.
    pub popular_share: f64,
    /// Every classifier's result.
    pub scores: Vec<Score>,
}

/// Assesses the taps and the truth that a drill of `scenario` left in `dir`. Attempts that began in the seconds
/// that are `left_out` are no examples.
pub fn assess(dir: &Path, scenario: &Scenario, left_out: &[(f64, f64)]) -> Result<Secrecy> {
    let clock = Clock::read(&dir.with_file_name("started")).context("the drill never began")?;
    let ((mut hops, texts), mut truth) = (tap::read(dir)?, Truth::open(dir)?);
    turns::link(&mut hops, &texts);
    let split = Split::of(scenario, 1e3 * clock.zero_unix_s);
    let date_ms = |at_s: f64| 1e3 * (clock.zero_unix_s + at_s);
    let left_out_ms =
        left_out.iter().map(|(from, until)| date_ms(*from)..date_ms(*until)).collect();
    let run = Run { scenario, hops: &hops, sent: truth.sent()?, split, left_out_ms };
    Ok(run.assess(&[View::Alone, View::Tenth, View::FirstStage], &Clues::ALL))
}

/// What there is to assess.
pub(super) struct Run<'a> {
    pub scenario: &'a Scenario,
    /// In the order in which they came.
    pub hops: &'a [TappedHop],
    pub sent: &'a Sent,
    /// None if holding out later times is enough for the data to be fresh.
    pub split: Option<Split>,
    /// By the dates on tickets.
    pub left_out_ms: Vec<Range<f64>>,
}

impl Run<'_> {
    pub fn assess(&self, views: &[View], clues: &[Clues]) -> Secrecy {
        let attempts = one_hop_of_each_attempt(self.hops.iter());
        let scores: Vec<_> = views.par_iter().flat_map(|view| self.scores(*view, clues)).collect();
        let promised = scores.iter().filter(|score| score.decides);
        let promised = Vec::from_iter(promised.flat_map(|it| [it.overall, it.within_volunteer]));
        let mut cheaters = self.scenario.cheaters.iter();
        let singles_out =
            cheaters.any(|it| it.evades(Evasion::Drop) && it.evades(Evasion::ToldCanaries));
        let is_replayed = is_replayed(&attempts, self.sent, singles_out)
            || is_later_turn_replayed(self.hops, self.sent);

        let mut times = FxHashMap::<_, usize>::default();
        for attempt in attempts.iter().filter(|attempt| !self.is_canary(attempt)) {
            *times.entry((attempt.gateway, attempt.input)).or_default() += 1;
        }
        let real: usize = times.values().sum();
        let popular: usize =
            times.values().map(|it| it.saturating_sub(MOST_ORDINARY_ATTEMPTS)).sum();
        Secrecy {
            holds: if is_replayed { Some(false) } else { rule(&promised) },
            is_replayed,
            attempts: attempts.len(),
            canaries: attempts.len() - real,
            popular_share: popular as f64 / real.max(1) as f64,
            scores,
        }
    }

    fn is_canary(&self, hop: &TappedHop) -> bool {
        !self.sent.contains_key(&hop.input)
    }

    fn scores(&self, view: View, clues: &[Clues]) -> Vec<Score> {
        let hops = self.hops.iter().filter(|hop| view != View::FirstStage || hop.position == 0);
        // Keys are random, so their order deals the coalitions at random.
        let mut keys =
            Vec::from_iter(hops.clone().map(TappedHop::volunteer).collect::<FxHashSet<_>>());
        keys.sort_unstable();
        let size = match view {
            View::Alone => 1,
            View::Tenth => self.scenario.pool.volunteers().div_ceil(10),
            View::FirstStage => usize::MAX,
        };
        let coalition = |hop: &TappedHop| keys.partition_point(|key| *key < hop.volunteer()) / size;
        let mut shared = vec![Vec::new(); keys.len().div_ceil(size)];
        hops.clone().for_each(|hop| shared[coalition(hop)].push(hop));
        let histories: Vec<_> = shared.into_iter().map(History::new).collect();

        let (mut by_time, is_canary) =
            (one_hop_of_each_attempt(hops), &|it: &_| self.is_canary(it));
        by_time
            .retain(|hop| !self.left_out_ms.iter().any(|it| it.contains(&(hop.issued_ms as f64))));
        let canaries = by_time.iter().filter(|hop| is_canary(hop)).count();
        let share = (REAL_FOR_EACH_CANARY * canaries) as f64 / by_time.len() as f64;
        // Not by the hash that picks an attempt's hop, or some stages would be favoured.
        by_time.retain(|hop| is_canary(hop) || (mix(hop.request) as f64) < share * u64::MAX as f64);
        let mut fresh = by_time.clone();
        self.split
            .iter()
            .for_each(|split| fresh.sort_by_cached_key(|hop| split.place(hop.issued_ms)));

        let scores = clues.par_iter().filter_map(|&clues| {
            let example = |hop: &&TappedHop| {
                let case = Case { hop, past: histories[coalition(hop)].past(hop), is_canary };
                Example {
                    features: case.features(clues),
                    is_canary: is_canary(hop),
                    volunteer: hop.volunteer(),
                }
            };
            let is_old = clues == Clues::OldTraffic;
            let examples =
                Vec::from_iter(if is_old { &by_time } else { &fresh }.iter().map(example));
            let [overall, within_volunteer] = held_out(&examples)?;
            // The old score is on fresh data too, unless a trace is looped. Content is not promised.
            let decides = clues == Clues::Traffic || (is_old && self.split.is_none());
            Some(Score { view, clues, decides, overall, within_volunteer })
        });
        scores.collect()
    }
}

impl Secrecy {
    /// Enters promise 5, and all that was found.
    pub fn enter(&self, report: &mut Report) -> Result<()> {
        let auc = self.best_deciding().filter(|_| !self.is_replayed);
        let why = auc.map_or("canaries were replayed".into(), |it| format!("the AUC reaches {it}"));
        let breach = (self.holds == Some(false)).then_some(why);
        Ruling::new(self.holds.is_some(), breach).enter("canary_secrecy", report);
        let figures = [
            ("canary_auc_judged", self.best_deciding().map(|it| it.auc)),
            ("canary_auc_with_popular_repeats", self.best_of_all().map(|it| it.auc)),
            ("popular_repeats_share", Some(self.popular_share)),
        ];
        report
            .figures
            .extend(figures.into_iter().filter_map(|(name, it)| Some((name.into(), it?))));
        report.red_team = Some(serde_json::to_value(self)?);
        Ok(())
    }

    /// The highest of the scores by which the promise is judged.
    pub fn best_deciding(&self) -> Option<Auc> {
        self.best(|score| score.decides)
    }

    /// The highest score from every clue.
    pub fn best_of_all(&self) -> Option<Auc> {
        self.best(|score| score.clues == Clues::Everything)
    }

    fn best(&self, counts: impl Fn(&Score) -> bool) -> Option<Auc> {
        let aucs = self.scores.iter().filter(|score| counts(score));
        let aucs = aucs.flat_map(|score| [score.overall, score.within_volunteer]);
        aucs.filter(|auc| auc.canaries >= FEWEST_CANARIES || is_broken(auc))
            .max_by(|a, b| a.auc.total_cmp(&b.auc))
    }
}

/// What the scores for traffic say of promise 5: broken if any whole interval is above the limit, and
/// kept if all are within it.
fn rule(aucs: &[Auc]) -> Option<bool> {
    if aucs.iter().any(is_broken) {
        return Some(false);
    }
    let is_kept = |auc: &Auc| auc.canaries >= FEWEST_CANARIES && auc.auc + auc.margin <= CHANCE;
    (!aucs.is_empty() && aucs.iter().all(is_kept)).then_some(true)
}

fn is_broken(auc: &Auc) -> bool {
    auc.auc - auc.margin > CHANCE
}

/// In order of time.
fn one_hop_of_each_attempt<'a>(hops: impl Iterator<Item = &'a TappedHop>) -> Vec<&'a TappedHop> {
    let lot = |hop: &TappedHop| {
        FxBuildHasher
            .hash_one(hop.request.rotate_left(u32::from(8 * hop.position + hop.position / 8)))
    };
    let mut picked = FxHashMap::<u64, &TappedHop>::default();
    for hop in hops {
        let best = picked.entry(hop.request).or_insert(hop);
        if lot(hop) < lot(best) {
            *best = hop;
        }
    }
    let mut picked: Vec<_> = picked.into_values().collect();
    picked.sort_unstable_by_key(|hop| hop.at_us);
    picked
}

impl fmt::Display for Secrecy {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{} canaries in {} tapped attempts; * decides", self.canaries, self.attempts)?;
        writeln!(f, "view        clues       held out  AUC                   in one volunteer")?;
        for Score { view, clues, decides, overall, within_volunteer } in &self.scores {
            let (view, clues) = (format!("{view:?}"), format!("{clues:?}"));
            let (count, mark) = (overall.canaries, if *decides { " *" } else { "" });
            writeln!(f, "{view:<12}{clues:<12}{count:>8}  {overall}  {within_volunteer}{mark}")?;
        }
        if self.is_replayed {
            writeln!(f, "Canaries were replayed.")?;
        }
        let Some(best) = self.best_of_all() else { return Ok(()) };
        let (percent, alone) = (100.0 * self.popular_share, 0.5 + self.popular_share / 2.0);
        writeln!(f, "With repeats and content, which are not promised, the best AUC is {best}")?;
        writeln!(
            f,
            "{percent:.1}% of real attempts repeat a popular input, which alone gives {alone:.3}."
        )
    }
}

impl fmt::Display for Auc {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let margin = self.margin;
        write!(
            f,
            "{:.3} ({:.3}-{:.3}) ",
            self.auc,
            (self.auc - margin).max(0.0),
            (self.auc + margin).min(1.0)
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_promise_is_kept_only_if_every_interval_rules_out_a_leak() {
        let auc =
            |auc, standard_error, canaries| Auc::new(auc, standard_error, standard_error, canaries);
        let sure = auc(0.505, 0.004, 8000);
        assert_eq!(rule(&[sure, sure]), Some(true));
        assert_eq!(rule(&[sure, auc(0.50, 0.025, 150)]), None, "0.63 would have passed too");
        assert_eq!(rule(&[sure, auc(0.519, 0.004, 8000)]), None);
        assert_eq!(rule(&[sure, auc(0.5, 0.0, 3)]), None);
        assert_eq!(rule(&[sure, auc(0.535, 0.004, 8000)]), Some(false));
        assert_eq!(rule(&[auc(0.63, 0.028, 120)]), Some(false));
        assert_eq!(rule(&[sure, auc(0.529, 0.004, 8000)]), Some(false));
        assert_eq!(rule(&[sure, auc(0.569, 0.0143, 440)]), Some(false));
        assert_eq!(rule(&[sure, auc(0.95, 0.09, 12)]), Some(false));
        assert_eq!(
            rule(&[sure, Auc::new(1.0, 0.0, 0.3, 1)]),
            None,
            "one canary can be first by luck"
        );
        assert_eq!(rule(&[]), None);
    }
}
