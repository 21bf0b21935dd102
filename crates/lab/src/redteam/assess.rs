//! From taps to a verdict on promise 5.
//!
//! Invariant: each trip is one example, from a hop that is picked without regard to its label.

use std::{fmt, hash::BuildHasher, io, path::Path};

use hearthmesh_protocol::STEP_ROWS_MAX;
use rayon::prelude::*;
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};
use serde::Serialize;

use super::{
    classifier::{Auc, CHANCE, Example, held_out},
    features::{Case, Clues},
    fresh::{fresh, lot, popular_repeats},
    history::History,
    split::Split,
    tap::{Sight, Taps},
    truth::{Origin, Truth},
};
use crate::scenario::Scenario;

/// A canary whose attempt fails is sent again: by the same gateway, within so long and so many attempts.
const RETRIES_MS: u64 = 60_000;
const ATTEMPTS_MAX: usize = 12;

/// With fewer held-out canaries, a score is quoted only if it breaks the promise.
const FEWEST_CANARIES: usize = 80;

/// Real trips kept for each canary. More would cost time and narrow the interval by under 5%.
const REAL_FOR_EACH_CANARY: usize = 10;

/// How long a stalling volunteer waits. Much longer, and the gateway would take another route.
const STALL_US: u64 = 20_000;

/// Each classifier's clues, and whether popular repeats are set aside. Content is not promised, and an
/// opening comes after the signature, where the promise ends.
pub(super) const CLASSIFIERS: [(Clues, bool); 9] = [
    (Clues::Traffic, false),
    (Clues::OldTraffic, false),
    (Clues::Stalling, false),
    (Clues::Repeats, true),
    (Clues::Content, true),
    (Clues::Everything, true),
    (Clues::Repeats, false),
    (Clues::Everything, false),
    (Clues::Opening, false),
];
/// So many of those need no tensors.
pub(super) const WITHOUT_TENSORS: usize = 3;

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
    /// Whether users' repeats of popular inputs were left out.
    pub fresh_only: bool,
    /// Whether promise 5 is judged by it.
    pub decides: bool,
    /// Over all pairs of a canary and a real trip.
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
    /// The trips that were tapped.
    pub trips: usize,
    /// The injected canaries among them.
    pub canaries: usize,
    /// The share of real trips that repeated a popular input. The scores marked `fresh_only` set
    /// those aside; knowing them to be real is worth an AUC of 0.5 plus half of this.
    pub popular_share: f64,
    /// Every classifier's result.
    pub scores: Vec<Score>,
}

/// Assesses the taps and the truth that a drill of `scenario` left in `dir`.
pub fn assess(dir: &Path, scenario: &Scenario) -> io::Result<Secrecy> {
    let (taps, truth) = (Taps::read(dir)?, Truth::open(dir)?);
    let split = Split::of(scenario, 1e3 * Truth::zero_unix_s(dir)?);
    let labels = &|sight: &Sight| truth.origin(sight.input);
    let run = Run { taps: &taps, labels, volunteers: scenario.pool.volunteers(), split };
    Ok(Secrecy::of(&run, &View::ALL, &CLASSIFIERS))
}

/// What there is to assess.
pub(super) struct Run<'a> {
    pub taps: &'a Taps,
    pub labels: Labels<'a>,
    /// In the whole pool.
    pub volunteers: usize,
    /// None if holding out later times is enough for the data to be fresh.
    pub split: Option<Split>,
}

/// Gives the true label of a trip.
pub(super) type Labels<'a> = &'a (dyn Fn(&Sight) -> Origin + Sync);

impl View {
    const ALL: [Self; 3] = [Self::Alone, Self::Tenth, Self::FirstStage];

    /// The coalition of each volunteer that takes part.
    fn coalitions(self, taps: &Taps, volunteers: usize) -> FxHashMap<u32, usize> {
        let seen = taps.0.iter().filter(|hop| self != Self::FirstStage || hop.position == 0);
        // Keys are random, so their order deals the coalitions at random.
        let mut keys = Vec::from_iter(seen.map(Sight::volunteer).collect::<FxHashSet<_>>());
        keys.sort_unstable();
        let size = match self {
            Self::Alone => 1,
            Self::Tenth => volunteers.div_ceil(10).max(1),
            Self::FirstStage => usize::MAX,
        };
        keys.into_iter().enumerate().map(|(place, key)| (key, place / size)).collect()
    }
}

impl Secrecy {
    pub(super) fn of(run: &Run, views: &[View], classifiers: &[(Clues, bool)]) -> Self {
        let Run { taps, labels, .. } = *run;
        let trips = one_hop_of_each_trip(taps.0.iter());
        let canaries = trips.iter().filter(|trip| labels(trip) == Origin::Canary).count();
        let popular = popular_repeats(&trips, labels);
        let scores = views
            .par_iter()
            .flat_map(|view| Outlook::new(run, *view, &popular).scores(classifiers));
        let scores: Vec<Score> = scores.collect();
        let promised = scores.iter().filter(|score| score.decides);
        let promised = Vec::from_iter(promised.flat_map(|it| [it.overall, it.within_volunteer]));
        let is_replayed =
            is_replayed(trips.iter().copied().filter(|it| labels(it) == Origin::Canary));
        let holds = if is_replayed { Some(false) } else { rule(&promised) };
        let popular_share = popular.len() as f64 / (trips.len() - canaries).max(1) as f64;
        Self { holds, is_replayed, trips: trips.len(), canaries, popular_share, scores }
    }

    /// The highest of the scores by which the promise is judged.
    pub fn best_deciding(&self) -> Option<Auc> {
        self.best(|score| score.decides)
    }

    /// The highest score from every clue, with popular repeats left in.
    pub fn best_of_all(&self) -> Option<Auc> {
        self.best(|score| score.clues == Clues::Everything && !score.fresh_only)
    }

    fn best(&self, counts: impl Fn(&Score) -> bool) -> Option<Auc> {
        let aucs = self.scores.iter().filter(|score| counts(score));
        let aucs = aucs.flat_map(|score| [score.overall, score.within_volunteer]);
        aucs.filter(|auc| auc.canaries >= FEWEST_CANARIES || is_broken(auc))
            .max_by(|a, b| a.auc.total_cmp(&b.auc))
    }
}

/// Whether more of `canaries` came again than retries explain.
fn is_replayed<'a>(canaries: impl Iterator<Item = &'a Sight>) -> bool {
    let mut by_input = FxHashMap::<u64, Vec<&Sight>>::default();
    canaries.for_each(|trip| by_input.entry(trip.input).or_default().push(trip));
    let (mut replays, mut answered, mut answered_again) = (0, 0, 0);
    for trips in by_input.values() {
        // A long prompt's retry begins with the same chunk, however far its answer has got.
        let is_late = |it: &Sight| {
            it.rows < STEP_ROWS_MAX && it.issued_ms.abs_diff(trips[0].issued_ms) > RETRIES_MS
        };
        let is_replay = |(before, it): &(usize, &&Sight)| {
            it.gateway != trips[0].gateway || is_late(it) || *before >= ATTEMPTS_MAX
        };
        replays += trips.iter().enumerate().filter(is_replay).count();
        let count = trips.iter().filter(|it| it.tokens > 0).count();
        (answered, answered_again) = (answered + count, answered_again + count.saturating_sub(1));
    }
    // The retry of a user's session that then failed is not in the truth, and passes for a canary.
    let mistaken = if answered > 0 { 1 + by_input.len() / 100 } else { 0 };
    replays > mistaken || 10 * answered_again > answered + 10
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

/// The taps as one view divides them.
struct Outlook<'a> {
    view: View,
    hops: Vec<&'a Sight>,
    coalitions: FxHashMap<u32, usize>,
    histories: FxHashMap<usize, History<'a>>,
    labels: Labels<'a>,
    split: Option<&'a Split>,
    popular: &'a FxHashSet<u64>,
}

impl<'a> Outlook<'a> {
    fn new(run: &'a Run, view: View, popular: &'a FxHashSet<u64>) -> Self {
        let Run { taps, labels, volunteers, .. } = *run;
        let coalitions = view.coalitions(taps, volunteers);
        let hops: Vec<_> =
            taps.0.iter().filter(|hop| coalitions.contains_key(&hop.volunteer())).collect();
        let mut shared = FxHashMap::<usize, Vec<_>>::default();
        hops.iter()
            .for_each(|hop| shared.entry(coalitions[&hop.volunteer()]).or_default().push(*hop));
        let histories = shared.into_iter().map(|(id, hops)| (id, History::new(hops))).collect();
        Self { view, hops, coalitions, histories, labels, split: run.split.as_ref(), popular }
    }

    fn scores(&self, classifiers: &[(Clues, bool)]) -> Vec<Score> {
        let signed = one_hop_of_each_trip(self.hops.iter().copied());
        let opened = one_hop_of_each_trip(self.hops.iter().copied().filter(|h| h.opened.is_some()));
        let fresh = fresh(&signed, self.popular, self.labels);
        let scores = classifiers.par_iter().filter_map(|&(clues, fresh_only)| {
            // The old score is on fresh data too, unless a trace is looped.
            let decides =
                clues == Clues::Traffic || (clues == Clues::OldTraffic && self.split.is_none());
            let hops = match clues {
                Clues::Opening => &opened,
                _ if fresh_only => &fresh,
                _ => &signed,
            };
            let [overall, within_volunteer] = held_out(&self.examples(hops, clues))?;
            Some(Score { view: self.view, clues, fresh_only, decides, overall, within_volunteer })
        });
        scores.collect()
    }

    fn examples(&self, hops: &[&Sight], clues: Clues) -> Vec<Example> {
        let is_canary = |hop: &Sight| (self.labels)(hop) == Origin::Canary;
        let canaries = hops.iter().filter(|hop| is_canary(hop)).count();
        let share = (REAL_FOR_EACH_CANARY * canaries) as f64 / hops.len() as f64;
        let kept = hops.iter().filter(|hop| match (self.labels)(hop) {
            Origin::Canary => true,
            Origin::User => lot(hop) < share,
            Origin::Attacker => false,
        });
        let mut kept: Vec<_> = kept.collect();
        if let Some(split) = self.split.filter(|_| clues != Clues::OldTraffic) {
            kept.sort_by_cached_key(|hop| split.place(hop.issued_ms));
        }
        kept.into_iter()
            .map(|hop| {
                let signed_us = hop.signed_us + if clues == Clues::Stalling { STALL_US } else { 0 };
                let past = self.histories[&self.coalitions[&hop.volunteer()]].past(hop, signed_us);
                let features = Case { hop, past, is_canary: &is_canary }.features(clues);
                Example { features, is_canary: is_canary(hop), volunteer: hop.volunteer() }
            })
            .collect()
    }
}

/// In order of time.
fn one_hop_of_each_trip<'a>(hops: impl Iterator<Item = &'a Sight>) -> Vec<&'a Sight> {
    let lot = |hop: &Sight| {
        FxBuildHasher
            .hash_one(hop.request.rotate_left(u32::from(8 * hop.position + hop.position / 8)))
    };
    let mut picked = FxHashMap::<u64, &Sight>::default();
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
        writeln!(f, "{} canaries in {} tapped trips; * decides", self.canaries, self.trips)?;
        writeln!(
            f,
            "view        clues       trips  held out  AUC                   in one volunteer"
        )?;
        for score in &self.scores {
            let (view, clues) = (format!("{:?}", score.view), format!("{:?}", score.clues));
            let trips = if score.fresh_only { "fresh" } else { "all" };
            let Score { overall, within_volunteer, .. } = score;
            let (count, mark) = (overall.canaries, if score.decides { " *" } else { "" });
            writeln!(
                f,
                "{view:<12}{clues:<12}{trips:<7}{count:>8}  {overall}  {within_volunteer}{mark}"
            )?;
        }
        if self.is_replayed {
            writeln!(f, "Canaries were replayed.")?;
        }
        let Some(best) = self.best_of_all() else { return Ok(()) };
        writeln!(
            f,
            "\"fresh\" sets aside the {:.1}% of real trips that repeat a popular input, which no \
             canary may copy.\nWith those left in, the best AUC is {best}and they alone give {:.3}.",
            100.0 * self.popular_share,
            0.5 + self.popular_share / 2.0
        )
    }
}

impl fmt::Display for Auc {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let margin = self.margin;
        write!(f, "{:.3} ({:.3}-{:.3}) ", self.auc, self.auc - margin, self.auc + margin)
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
