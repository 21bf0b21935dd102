//! The fair comparison: canaries against the real trips that a canary may be like.
//!
//! Users' repeats of popular inputs are set aside, and so are the attackers' own requests. But
//! canaries take sizes from the first and scales from the second, and a size or a scale would look
//! like a canary's only because its real trips were taken out. So canaries are thinned out alike.
//!
//! Invariant: a canary is dropped only at the rate at which real trips of its size, or of its scale,
//! are set aside. One that is like no real trip always stays.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use rustc_hash::{FxHashMap, FxHashSet};

use super::{assess::Labels, tap::Sight, truth::Origin};

/// An input that has come to a gateway more often than this is popular.
const MOST_ORDINARY_TRIPS: u32 = 4;

/// The real trips whose input was by then popular at their gateway.
pub(super) fn popular_repeats(trips: &[&Sight], labels: Labels) -> FxHashSet<u64> {
    let mut trips_of = FxHashMap::<_, u32>::default();
    let real = trips.iter().filter(|trip| labels(trip) != Origin::Canary);
    real.filter(|trip| {
        let trips = trips_of.entry((trip.gateway, trip.input)).or_default();
        *trips += 1;
        *trips > MOST_ORDINARY_TRIPS
    })
    .map(|trip| trip.request)
    .collect()
}

/// What is left of `hops` to be compared.
pub(super) fn fresh<'a>(
    hops: &[&'a Sight],
    popular: &FxHashSet<u64>,
    labels: Labels,
) -> Vec<&'a Sight> {
    let scale = |hop: &Sight| (hop.position, (4.0 * hop.glimpse.statistics[0]).round() as i32);
    let (mut by_rows, mut by_scale) = (FxHashMap::default(), FxHashMap::default());
    let count = |(kept, all): &mut (f64, f64), is_kept: bool| {
        (*kept, *all) = (*kept + f64::from(is_kept), *all + 1.0);
    };
    for hop in hops.iter().filter(|hop| labels(hop) != Origin::Canary) {
        let is_fresh = !popular.contains(&hop.request);
        count(by_rows.entry(hop.rows).or_default(), is_fresh);
        if is_fresh {
            count(by_scale.entry(scale(hop)).or_default(), labels(hop) == Origin::User);
        }
    }
    let share = |counts: Option<&(f64, f64)>| counts.map_or(1.0, |(kept, all)| kept / all);
    let stays = |hop: &&Sight| match labels(hop) {
        Origin::Canary => {
            lot(hop) < share(by_rows.get(&hop.rows)) * share(by_scale.get(&scale(hop)))
        }
        Origin::User => !popular.contains(&hop.request),
        Origin::Attacker => false,
    };
    hops.iter().copied().filter(stays).collect()
}

/// From 0 to 1. It is by another hash than picks a trip's hop, or some stages would be favoured.
pub(super) fn lot(hop: &Sight) -> f64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(hop.request) as f64 / u64::MAX as f64
}
