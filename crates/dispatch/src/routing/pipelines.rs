//! The pipelines that routes are drawn from: those that were dealt, mended where somebody is missing.
//!
//! Steps are computed, signed and sent in batches only as far as their routes agree. So the survivors of broken
//! pipelines form as many whole ones as they can, once for all streams.
//!
//! Invariants:
//! - Each volunteer that can work is in exactly one pipeline, so drawing those evenly gives each its share.
//! - A pipeline that is whole as it was dealt stays as it is.
//! - The result depends only on the seats and on who can work. So a cell's gateways mend alike without a word,
//!   whatever the order in which they hear of losses.
//! - One more loss or return moves only a few volunteers.

use hearthmesh_protocol::{Stage, VolunteerId};

/// 2^64 over the golden ratio. Its multiples spread any run of numbers evenly.
const GOLDEN: u64 = 0x9e37_79b9_7f4a_7c15;

/// Who works in each pipeline. They form a ring, in which those that stay incomplete lie far apart, so that
/// each has other neighbours to take its stand-ins from.
#[derive(Debug, PartialEq)]
pub(crate) struct Pipelines {
    /// One for each stage, all of one length.
    rows: Vec<Vec<Option<VolunteerId>>>,
}

impl Pipelines {
    /// `rows` has each stage's seats, with none for whoever cannot work.
    pub(crate) fn mend(mut rows: Vec<Vec<Option<VolunteerId>>>) -> Self {
        let dealt = rows.iter().map(Vec::len).max().unwrap_or(0);
        rows.iter_mut().for_each(|row| row.resize(dealt, None));
        let broken = (0..dealt).filter(|at| rows.iter().any(|row| row[*at].is_none()));
        let broken = Vec::from_iter(broken);
        rows.iter_mut().for_each(|row| close_gaps(row, &broken));
        let left = (0..dealt).filter(|at| rows.iter().any(|row| row[*at].is_some()));
        let mut ring = Vec::from_iter(left);
        if broken.len() > 1 {
            ring.sort_unstable_by_key(|at| (*at as u64).wrapping_mul(GOLDEN));
        }
        Self { rows: rows.iter().map(|row| ring.iter().map(|at| row[*at]).collect()).collect() }
    }

    /// How many have anybody in them.
    pub(crate) fn count(&self) -> usize {
        self.rows.first().map_or(0, Vec::len)
    }

    pub(crate) fn holder(&self, stage: Stage, pipeline: usize) -> Option<VolunteerId> {
        *self.rows[stage.position()].get(pipeline)?
    }

    /// Everybody in `pipeline`, from the first stage on.
    pub(crate) fn members(&self, pipeline: usize) -> impl Iterator<Item = VolunteerId> {
        Stage::all(self.rows.len()).filter_map(move |stage| self.holder(stage, pipeline))
    }

    /// Whether `other` has somebody for each empty seat of `pipeline`.
    pub(crate) fn completes(&self, other: usize, pipeline: usize) -> bool {
        self.rows.iter().all(|row| row[pipeline].or(row[other]).is_some())
    }

    /// `pipeline` itself, and then all others, the nearest in the ring first.
    pub(crate) fn around(&self, pipeline: usize) -> impl Iterator<Item = usize> + Clone + use<> {
        let count = self.count();
        let offsets =
            (1..=count).map(move |step| if step % 2 == 1 { step / 2 } else { count - step / 2 });
        offsets.map(move |offset| (pipeline + offset) % count)
    }
}

/// Moves one stage's survivors from the last of the `broken` pipelines into the gaps of the first.
///
/// Each takes the gap that it ranks highest, as in rendezvous hashing. If they were paired off in order, one
/// more gap would shift them all.
fn close_gaps(row: &mut [Option<VolunteerId>], broken: &[usize]) {
    let survivors = broken.iter().filter(|at| row[**at].is_some()).count();
    let (kept, dissolved) = broken.split_at(survivors);
    let mut gaps = Vec::from_iter(kept.iter().copied().filter(|at| row[*at].is_none()));
    for &from in dissolved.iter().rev() {
        let Some(survivor) = row[from].take() else { continue };
        let best = (0..gaps.len()).max_by_key(|index| rank(from, gaps[*index]));
        row[gaps.swap_remove(best.expect("there is a gap for each"))] = Some(survivor);
    }
}

/// A number that looks random, and differs for each pair of seats. No volunteer has a say in it.
fn rank(from: usize, to: usize) -> u64 {
    let mixed = ((from as u64) << 32 | to as u64).wrapping_mul(GOLDEN);
    (mixed ^ mixed >> 32).wrapping_mul(GOLDEN)
}
