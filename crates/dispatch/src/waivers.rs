//! Separations that would leave a volunteer with no neighbour at all.
//!
//! Either of a separated pair may be honest, and promise 1 owes it work. The judge leaves each half
//! of a stage, but that half may be empty, or out of this gateway's reach.
//!
//! Invariant: a separation is waived only once two looks in a row have found no other way, and no
//! longer than until the next look that finds one. It stays in the roster meanwhile.

use hearthmesh_protocol::{Stage, VolunteerId};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::{quarrels::Quarrels, volunteers::Volunteers};

/// A missed ping or a new link takes less than this.
const LOOK_EVERY_MS: u64 = 1_000;

type Pair = (VolunteerId, VolunteerId);

#[derive(Debug, Default)]
pub(crate) struct Waivers {
    next_look_ms: u64,
    /// What the last look found.
    stranding: FxHashSet<Pair>,
    waived: FxHashSet<Pair>,
}

impl Waivers {
    pub(crate) fn contains(&self, pair: &Pair) -> bool {
        self.waived.contains(pair)
    }

    pub(crate) fn review(&mut self, now_ms: u64, all: &Volunteers, quarrels: &Quarrels) {
        if now_ms >= self.next_look_ms {
            self.next_look_ms = now_ms + LOOK_EVERY_MS;
            let stranding = stranding(all, quarrels);
            self.waived = stranding.intersection(&self.stranding).copied().collect();
            self.stranding = stranding;
        }
    }
}

/// The separations of those that are kept from every sound worker of the stage before or after.
fn stranding(all: &Volunteers, quarrels: &Quarrels) -> FxHashSet<Pair> {
    if all.roster.separated.is_empty() {
        return FxHashSet::default();
    }
    let sound = |stage| all.workers(stage).filter(|id| !quarrels.keeps_failing(*id));
    let stages: FxHashMap<_, _> = Stage::all(all.roster.seats.len())
        .flat_map(|stage| sound(stage).map(move |id| (id, stage)))
        .collect();
    // Each volunteer of a pair, with the stage of the other.
    let sides = |&(first, second): &Pair| {
        Some([(first, *stages.get(&second)?), (second, *stages.get(&first)?)])
    };
    let mut ways_left = FxHashMap::<(VolunteerId, Stage), usize>::default();
    let sizes: Vec<_> =
        Stage::all(all.roster.seats.len()).map(|stage| sound(stage).count()).collect();
    for side in all.roster.separated.iter().filter_map(sides).flatten() {
        *ways_left.entry(side).or_insert(sizes[side.1.position()]) -= 1;
    }
    let strands = |pair: &Pair| sides(pair).iter().flatten().any(|side| ways_left[side] == 0);
    all.roster.separated.iter().copied().filter(strands).collect()
}
