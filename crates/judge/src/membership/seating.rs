//! Seats: giving them out, closing gaps, and dealing them again; and which pairs gateways keep apart.
//!
//! Each round draws a fresh order of the pipelines, and shuffles them a few at a time, stage by
//! stage. So nobody keeps or picks a neighbour, each cell mixes within a few rounds, and the
//! handshakes for new links are spread evenly over time.
//!
//! Invariant: a volunteer only ever sits in the cell of its invitation.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use hearthmesh_model::Class;
use hearthmesh_protocol::{Cell, Change, Pipeline, Rules, Stage, VolunteerId};
use serde::{Deserialize, Serialize};

use super::Membership;

/// Each pipeline is dealt once in this time. A new pool sits as it was named for as long.
pub(super) const ROUND_MS: u64 = 300_000;
/// Pipelines that are shuffled together; the last group of a round takes what is left over too.
const GROUP: usize = 4;
/// After a gap in the batches, dealing carries on where it was instead of catching up.
const CATCH_UP_MS: u64 = 10_000;
/// A seat is a place in an array, so a founder with a larger index sits wherever there is room.
const FOUNDING_PIPELINES: usize = 1 << 14;
pub(super) const SEPARATION_MS: u64 = 30 * 24 * 3_600_000;
const SEPARATIONS_KEPT: usize = 1 << 14;

type Pair = (VolunteerId, VolunteerId);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Seating {
    seats: BTreeMap<VolunteerId, (Stage, Pipeline)>,
    /// Seats that were given up while the pool was new.
    vacated: BTreeSet<(Stage, Pipeline)>,
    /// When the next group is dealt; none until somebody has a seat.
    next_deal_ms: Option<u64>,
    /// Whether the first round has begun.
    dealing: bool,
    /// The pipelines of this round that are yet to be dealt, cell by cell.
    undealt: Vec<Pipeline>,
    /// With the time of each, oldest first.
    pub(super) separations: VecDeque<(u64, Pair)>,
}

impl Membership {
    /// How many serve.
    pub(crate) fn seated(&self) -> usize {
        self.seating.seats.len()
    }

    /// Keeps two volunteers, upstream first, from being neighbours where there is any other way.
    /// Returns whether that is news.
    pub fn separate(&mut self, upstream: VolunteerId, downstream: VolunteerId) -> bool {
        if self.roster.separated.contains(&(upstream, downstream)) {
            return false;
        }
        self.seating.separations.push_back((self.now_ms, (upstream, downstream)));
        self.change(Change::Separate(upstream, downstream));
        self.leave_half(downstream, |pair| pair.0 == upstream);
        self.leave_half(upstream, |pair| pair.1 == downstream);
        true
    }

    /// Ends the oldest of one volunteer's separations, those that are `its_own`, while they keep it
    /// from more than half of the stage of `other`. Users can bring separations about, and with half
    /// left on every side everybody can still have work.
    fn leave_half(&mut self, other: VolunteerId, its_own: impl Fn(&Pair) -> bool) {
        let Some(member) = self.member(other) else { return };
        let row = self.roster.seats_in(self.roster.cell_of(member)).at(member.name.stage);
        let seated = row.iter().flatten().count();
        let Seating { separations, seats, .. } = &self.seating;
        let own = separations.iter().rev().map(|(_, pair)| *pair).filter(its_own);
        let in_force =
            own.filter(|pair| seats.contains_key(&pair.0) && seats.contains_key(&pair.1));
        let ended: Vec<_> = in_force.skip((seated / 2).max(1)).collect();
        for pair in ended {
            self.seating.separations.retain(|(_, kept)| *kept != pair);
            self.change(Change::Reunite(pair.0, pair.1));
        }
    }

    /// While the pool is new: the seat of its name if that was given up, or else any that was, or
    /// else the seat of its name. Failing those, and ever after, the first that is empty. Names are counted
    /// over all cells, so they give no seat in a pool that has several.
    pub(super) fn seat(&mut self, volunteer: VolunteerId) {
        let member = &self.roster.members[&volunteer];
        let (name, cell) = (member.name, self.roster.cell_of(member));
        let (row, at) = (self.roster.seats_in(cell).at(name.stage), |it| Pipeline::new(cell, it));
        let in_row = (name.stage, at(0))..(name.stage, at(Pipeline::PER_CELL));
        let vacated = self.seating.vacated.range(in_row).next();
        let is_only_cell = cell.is_first()
            && self.roster.cells().count() <= 1
            && self.roster.register.pool.as_ref().is_none_or(|it| it.cells().count() == 1);
        // In a new pool the other gaps are kept for founders that have not enrolled yet.
        let index = name.index as usize;
        let named = (is_only_cell && !self.seating.dealing && index < FOUNDING_PIPELINES)
            .then(|| at(index))
            .filter(|it| self.holder(name.stage, *it).is_none());
        let own = named.filter(|it| self.seating.vacated.contains(&(name.stage, *it)));
        let pipeline = own
            .or(vacated.map(|(_, pipeline)| *pipeline))
            .or(named)
            .unwrap_or_else(|| at(row.iter().position(Option::is_none).unwrap_or(row.len())));
        self.seating.next_deal_ms.get_or_insert(self.now_ms + ROUND_MS);
        self.put(name.stage, pipeline, volunteer);
        self.separate_from_own_machine(volunteer);
    }

    /// Two names of one machine would be both holders of the tensor between them, and lose it together. That does no
    /// harm where their routes are audited from tokens.
    pub(super) fn separate_from_own_machine(&mut self, volunteer: VolunteerId) {
        let Some(terms) = self.terms(volunteer) else { return };
        let is_exact = |id| self.member(id).is_some_and(|it| it.class == Class::Exact);
        let pool = self.roster.register.pool.as_ref();
        let may_be_neighbours = self.rules() >= Rules::V4
            && is_exact(volunteer)
            && pool.is_some_and(|it| it.exact || !it.manifest.is_empty());
        let names = self.roster.names_of_machine(terms);
        let names =
            names.filter(|(id, _)| self.is_serving(*id) && !(may_be_neighbours && is_exact(*id)));
        for (other, stage) in Vec::from_iter(names.map(|(id, it)| (id, it.name.stage))) {
            if terms.stage.previous() == Some(stage) {
                self.separate(other, volunteer);
            } else if stage.previous() == Some(terms.stage) {
                self.separate(volunteer, other);
            }
        }
    }

    pub(super) fn unseat(&mut self, volunteer: VolunteerId) {
        let Some((stage, pipeline)) = self.seating.seats.remove(&volunteer) else { return };
        self.change(Change::Seat(stage, pipeline, None));
        if !self.seating.dealing {
            self.seating.vacated.insert((stage, pipeline));
        }
    }

    pub(super) fn tend_seats(&mut self, entropy: &[u8; 32]) {
        while let Some(&(at_ms, (upstream, downstream))) = self.seating.separations.front()
            && (self.now_ms - at_ms >= SEPARATION_MS
                || self.seating.separations.len() > SEPARATIONS_KEPT)
        {
            self.seating.separations.pop_front();
            self.change(Change::Reunite(upstream, downstream));
            if self.now_ms - at_ms >= SEPARATION_MS && self.is_serving(upstream) {
                self.separate_from_own_machine(upstream);
            }
        }
        let Some(due_ms) = self.seating.next_deal_ms.filter(|due_ms| *due_ms <= self.now_ms) else {
            return;
        };
        self.seating.dealing = true;
        self.seating.vacated.clear();
        let stages = self.roster.stages_joined();
        for cell in self.roster.cells() {
            Stage::all(stages).for_each(|stage| self.close_gaps(cell, stage));
        }
        let mut due_ms = due_ms.max(self.now_ms.saturating_sub(CATCH_UP_MS));
        let mut dice = Dice::new(entropy);
        while due_ms <= self.now_ms {
            due_ms += self.deal_group(&mut dice);
        }
        self.seating.next_deal_ms = Some(due_ms);
    }

    /// Moves the last of a stage into its empty seats, so that the pipelines before are whole.
    fn close_gaps(&mut self, cell: Cell, stage: Stage) {
        loop {
            let row = self.roster.seats_in(cell).at(stage);
            let (Some(gap), Some(&Some(last))) = (row.iter().position(Option::is_none), row.last())
            else {
                return;
            };
            self.unseat(last);
            self.put(stage, Pipeline::new(cell, gap), last);
        }
    }

    /// Deals the next few pipelines, and returns their share of the round in milliseconds.
    fn deal_group(&mut self, dice: &mut Dice) -> u64 {
        let pipelines = self.roster.all_pipelines();
        let undealt = &mut self.seating.undealt;
        if undealt.is_empty() {
            for cell in self.roster.cells() {
                let (first, own) = (undealt.len(), 0..self.roster.seats_in(cell).pipelines());
                undealt.extend(own.map(|index| Pipeline::new(cell, index)));
                dice.shuffle(&mut undealt[first..]);
            }
        }
        let cell = undealt.last().map(|it| it.cell());
        let of_others = undealt.partition_point(|it| Some(it.cell()) < cell);
        let is_last_group = undealt.len() - of_others < 2 * GROUP;
        let rest = if is_last_group { of_others } else { undealt.len() - GROUP };
        let group = undealt.split_off(rest);
        for stage in Stage::all(self.roster.stages_joined()) {
            let taken = group.iter().filter_map(|&at| Some((at, self.holder(stage, at)?)));
            let (seats, mut holders): (Vec<_>, Vec<_>) = taken.unzip();
            dice.shuffle(&mut holders);
            seats.into_iter().zip(holders).for_each(|(at, holder)| self.put(stage, at, holder));
        }
        (ROUND_MS * group.len().max(1) as u64).div_ceil(pipelines.max(group.len()).max(1) as u64)
    }

    fn holder(&self, stage: Stage, pipeline: Pipeline) -> Option<VolunteerId> {
        *self.roster.seats_in(pipeline.cell()).at(stage).get(pipeline.index())?
    }

    fn put(&mut self, stage: Stage, pipeline: Pipeline, volunteer: VolunteerId) {
        if self.holder(stage, pipeline) != Some(volunteer) {
            self.seating.seats.insert(volunteer, (stage, pipeline));
            self.seating.vacated.remove(&(stage, pipeline));
            self.change(Change::Seat(stage, pipeline, Some(volunteer)));
        }
    }
}

/// Randomness from a batch's entropy. Spelled out here because a library's shuffle may change
/// between versions, and replicas of any version must deal alike.
struct Dice(blake3::OutputReader);

impl Dice {
    fn new(entropy: &[u8; 32]) -> Self {
        Self(blake3::Hasher::new_keyed(entropy).update(b"hearthmesh deal").finalize_xof())
    }

    fn shuffle<T>(&mut self, items: &mut [T]) {
        for last in (1..items.len()).rev() {
            let mut bytes = [0; 8];
            self.0.fill(&mut bytes);
            items.swap(last, (u64::from_le_bytes(bytes) % (last as u64 + 1)) as usize);
        }
    }
}
