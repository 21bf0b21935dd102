//! Who serves a term in `exact` now, with every hop checked. Anyone who chooses inputs can get an honest volunteer a term,
//! so there are only so many places, and they are held in turns.
//!
//! Invariants:
//! - In a pool of [`LARGE_PIPELINES`] or more, those with places serve at most [`PLACES_PPM`] of its hops,
//!   or are only one.
//! - Some places go strictly in the order of the queue, so nobody waits for ever, whoever else is in it.

use std::cmp::Reverse;

use hearthmesh_protocol::{Roster, Stage, VolunteerId};

use crate::quarantine::Claim;

/// Promise 1 limits what attackers can do to a pool of this size.
const LARGE_PIPELINES: usize = 20;
/// In millionths. That leaves 1% of the 5% for cases and dead disks.
const PLACES_PPM: usize = 40_000;
/// In a smaller pool: enough for a whole route.
const PLACES_IF_SMALL: usize = 8;
/// One place in so many goes to whoever has waited longest, whatever its claim.
const PLACES_PER_UNRANKED: usize = 4;
/// A turn lasts while the average volunteer begins so many hops: enough to convict one that goes on
/// altering 5% of them. The holder's own hops cannot be the clock, since it may stall.
pub(crate) const TURN_HOPS: u64 = 512;

/// Says of each in the `queue`, which has the time at which it joined, whether it gets a place.
pub(crate) fn deal(
    mut queue: Vec<(u64, VolunteerId, Claim)>,
    roster: &Roster,
) -> Vec<(VolunteerId, bool)> {
    if queue.is_empty() {
        return Vec::new();
    }
    let stages = roster.stages_joined();
    let sizes_in = |cell| {
        let size = |stage| roster.seats_in(cell).at(stage).iter().flatten().count();
        Vec::from_iter(Stage::all(stages).map(size))
    };
    let sizes = Vec::from_iter(roster.cells().map(sizes_in));
    let seated: usize = sizes.iter().flatten().sum();
    let is_large = roster.all_pipelines() >= LARGE_PIPELINES;
    let places = match is_large {
        true => (seated * PLACES_PPM / 1_000_000).max(1),
        false => PLACES_IF_SMALL,
    };
    queue.sort_unstable();
    let unranked = places.div_ceil(PLACES_PER_UNRANKED).min(queue.len());
    queue[unranked..].sort_by_key(|(.., claim)| Reverse(*claim));
    let mut taken_ppm = 0;
    let dealt = queue.into_iter().enumerate().map(|(rank, (_, id, _))| {
        // Each volunteer of a thin stage serves more of its cell's hops. Cells are taken to be busy by their size.
        let member = &roster.members[&id];
        let in_cell = &sizes[roster.cell_of(member).index()];
        let cell_ppm = 1_000_000 * in_cell.iter().sum::<usize>() / seated;
        let with_it_ppm = taken_ppm + cell_ppm / (in_cell[member.name.stage.position()] * stages);
        let fits = if is_large { rank == 0 || with_it_ppm <= PLACES_PPM } else { rank < places };
        taken_ppm = if fits { with_it_ppm } else { taken_ppm };
        (id, fits)
    });
    dealt.collect()
}
