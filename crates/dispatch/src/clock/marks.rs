//! The marks of a cell's gateways, merged at a cost for each report that does not grow with their number.
//!
//! Marks that are a little old are still true: attempts that were finished stay so.

use hearthmesh_protocol::{Marks, OpenDraw};

/// The marks are merged about so many times while each live gateway reports once, and for every report
/// in a small cell.
const MERGES_PER_ROUND: usize = 4;
/// The merged marks name at most so many volunteers, those furthest behind. One mark serves for the rest.
const LAGGARDS_MAX: usize = 1_024;

#[derive(Debug, Default)]
pub(super) struct MergedMarks {
    marks: Marks,
    /// How many reports have been answered with them.
    uses: usize,
}

impl MergedMarks {
    /// The marks for one answer. None if no gateway is `live`.
    pub(super) fn get<'a>(
        &mut self,
        live: impl Iterator<Item = &'a Marks> + Clone,
        orphans: &[OpenDraw],
    ) -> Option<Marks> {
        if self.uses >= live.clone().count() / MERGES_PER_ROUND {
            *self = Self { marks: earliest(live, orphans)?, uses: 0 };
        }
        self.uses += 1;
        Some(self.marks.clone())
    }
}

/// For each volunteer, the earliest of all gateways' marks and its `orphans`, or an earlier one.
fn earliest<'a>(
    all: impl Iterator<Item = &'a Marks> + Clone,
    orphans: &[OpenDraw],
) -> Option<Marks> {
    let mut rest = all.clone().map(|marks| marks.rest).min()?;
    let held = orphans.iter().flat_map(|it| it.route.iter().map(|id| (*id, it.ended_after)));
    let laggards = all.flat_map(|marks| &marks.laggards).copied().chain(held);
    let mut laggards: Vec<_> = laggards.filter(|(_, mark)| *mark < rest).collect();
    // Each gateway's are sorted already, which the stable sort makes use of.
    laggards.sort();
    laggards.dedup_by_key(|(volunteer, _)| *volunteer);
    if laggards.len() > LAGGARDS_MAX {
        let (_, first_left_out, _) = laggards.select_nth_unstable_by_key(LAGGARDS_MAX, |it| it.1);
        rest = first_left_out.1;
        laggards.truncate(LAGGARDS_MAX);
    }
    Some(Marks { rest, laggards })
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use hearthmesh_protocol::{Stamp, VolunteerId};
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn however_many_are_behind_the_answer_is_short_and_passes_nobodys_mark() {
        let (mut rng, at) = (StdRng::seed_from_u64(1), |tick| Stamp { term: 1, tick });
        let mut laggard =
            |_| (VolunteerId(rng.random_range(0..4_000)), at(rng.random_range(0..900)));
        let of_gateway =
            |_| Marks { rest: at(1_000), laggards: (0..256).map(&mut laggard).collect() };
        let all = Vec::from_iter((0..16).map(of_gateway));
        let merged = earliest(all.iter(), &[]).unwrap();
        let named = BTreeMap::from_iter(merged.laggards);
        assert_eq!(named.len(), LAGGARDS_MAX);
        for (id, mark) in all.iter().flat_map(|it| &it.laggards) {
            assert!(named.get(id).unwrap_or(&merged.rest) <= mark);
        }
    }
}
