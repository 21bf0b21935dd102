//! From taps to a verdict on promise 5.
//!
//! Invariant: each trip is one example, from a hop that is picked without regard to its label.

use std::{fmt, hash::BuildHasher, io, path::Path};

use hearthmesh_protocol::STEP_ROWS_MAX;
use rayon::prelude::*;
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};
use serde::Serialize;

use super::{
    classifier::{Auc, Example, held_out},
    features::{Case, Clues},
    fresh::{fresh, lot, popular_repeats},
    history::History,
    tap::{Sight, Taps},
    truth::{Origin, Truth},
};

/// The most that still counts as chance.
const CHANCE: f64 = 0.52;

/// The promise holds if the upper end of every 95% interval for traffic is within `CHANCE`.
/// All have to be, so their number needs no allowance.
const SURELY_BELOW: f64 = 1.96;

/// It is broken if the lower end of any is beyond. There are six, so these intervals are wider: over
/// 99.8% for all of them together.
const SURELY_ABOVE: f64 = 3.5;

/// A canary whose attempt fails is sent again: by the same gateway, within so long and so many attempts.
const RETRIES_MS: u64 = 60_000;
const ATTEMPTS_MAX: usize = 12;

/// With fewer held-out canaries, a standard error cannot be relied on.
const FEWEST_CANARIES: usize = 80;

/// Real trips kept for each canary. More would cost time and narrow the interval by under 5%.
const REAL_FOR_EACH_CANARY: usize = 10;

/// How long a stalling volunteer waits. Much longer, and the gateway would take another route.
const STALL_US: u64 = 20_000;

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

/// Assesses the taps and the truth in `dir`, from a pool of `volunteers`.
pub fn assess(dir: &Path, volunteers: usize) -> io::Result<Secrecy> {
    let (taps, truth) = (Taps::read(dir)?, Truth::open(dir)?);
    Ok(Secrecy::of(&taps, &|sight| truth.origin(sight.input), volunteers, &View::ALL))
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
    pub(super) fn of(taps: &Taps, labels: Labels, volunteers: usize, views: &[View]) -> Self {
        let trips = one_hop_of_each_trip(taps.0.iter());
        let canaries = trips.iter().filter(|trip| labels(trip) == Origin::Canary).count();
        let popular = popular_repeats(&trips, labels);
        let scores = views
            .par_iter()
            .flat_map(|view| Outlook::new(taps, *view, volunteers, labels, &popular).scores());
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
        aucs.filter(|auc| auc.canaries >= FEWEST_CANARIES).max_by(|a, b| a.auc.total_cmp(&b.auc))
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

/// What the scores for traffic say of promise 5.
fn rule(aucs: &[Auc]) -> Option<bool> {
    let end = |auc: &Auc, errors: f64| {
        (auc.canaries >= FEWEST_CANARIES).then_some(auc.auc + errors * auc.standard_error)
    };
    if aucs.iter().any(|auc| end(auc, -SURELY_ABOVE).is_some_and(|lower| lower > CHANCE)) {
        return Some(false);
    }
    let is_below = |auc| end(auc, SURELY_BELOW).is_some_and(|upper| upper <= CHANCE);
    (!aucs.is_empty() && aucs.iter().all(is_below)).then_some(true)
}

/// The taps as one view divides them.
struct Outlook<'a> {
    view: View,
    hops: Vec<&'a Sight>,
    coalitions: FxHashMap<u32, usize>,
    histories: FxHashMap<usize, History<'a>>,
    labels: Labels<'a>,
    popular: &'a FxHashSet<u64>,
}

impl<'a> Outlook<'a> {
    fn new(
        taps: &'a Taps,
        view: View,
        volunteers: usize,
        labels: Labels<'a>,
        popular: &'a FxHashSet<u64>,
    ) -> Self {
        let coalitions = view.coalitions(taps, volunteers);
        let hops: Vec<_> =
            taps.0.iter().filter(|hop| coalitions.contains_key(&hop.volunteer())).collect();
        let mut shared = FxHashMap::<usize, Vec<_>>::default();
        hops.iter()
            .for_each(|hop| shared.entry(coalitions[&hop.volunteer()]).or_default().push(*hop));
        let histories = shared.into_iter().map(|(id, hops)| (id, History::new(hops))).collect();
        Self { view, hops, coalitions, histories, labels, popular }
    }

    fn scores(&self) -> Vec<Score> {
        let signed = one_hop_of_each_trip(self.hops.iter().copied());
        let opened = one_hop_of_each_trip(self.hops.iter().copied().filter(|h| h.opened.is_some()));
        let fresh = fresh(&signed, self.popular, self.labels);
        // Content is not promised, and an opening comes after the signature, where the promise ends.
        let tests = [
            (Clues::Traffic, false, true),
            (Clues::Repeats, true, false),
            (Clues::Content, true, false),
            (Clues::Everything, true, false),
            (Clues::Stalling, false, false),
            (Clues::Repeats, false, false),
            (Clues::Everything, false, false),
            (Clues::Opening, false, false),
        ];
        let scores = tests.into_par_iter().filter_map(|(clues, fresh_only, decides)| {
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
        kept.map(|hop| {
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
            "view        clues       trips  held out  AUC (95%)             in one volunteer"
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
        let margin = 1.96 * self.standard_error;
        write!(f, "{:.3} ({:.3}-{:.3}) ", self.auc, self.auc - margin, self.auc + margin)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_promise_is_kept_only_if_every_interval_rules_out_a_leak() {
        let auc = |auc, standard_error, canaries| Auc { auc, standard_error, canaries };
        let sure = auc(0.505, 0.004, 8000);
        assert_eq!(rule(&[sure, sure]), Some(true));
        assert_eq!(rule(&[sure, auc(0.50, 0.025, 150)]), None, "0.63 would have passed too");
        assert_eq!(rule(&[sure, auc(0.519, 0.004, 8000)]), None);
        assert_eq!(rule(&[sure, auc(0.5, 0.0, 3)]), None);
        assert_eq!(rule(&[sure, auc(0.535, 0.004, 8000)]), Some(false));
        assert_eq!(rule(&[auc(0.63, 0.028, 120)]), Some(false));
        assert_eq!(rule(&[]), None);
    }
}
