//! Who sits where, cell by cell.

use hearthmesh_model::STAGES_MAX;

use crate::{Cell, Member, Pipeline, Roster, Stage, VolunteerId};

/// The seats of one cell.
#[derive(Clone, Copy, Debug)]
pub struct Seats<'a>(&'a [Vec<Option<VolunteerId>>]);

impl<'a> Seats<'a> {
    /// Who sits at `stage`, by pipeline.
    pub fn at(self, stage: Stage) -> &'a [Option<VolunteerId>] {
        self.0.get(stage.position()).map_or(&[], Vec::as_slice)
    }

    /// The length of the longest row.
    pub fn pipelines(self) -> usize {
        self.0.iter().map(Vec::len).max().unwrap_or_default()
    }

    /// All who have a seat.
    pub fn holders(self) -> impl Iterator<Item = VolunteerId> + 'a {
        self.0.iter().flatten().flatten().copied()
    }
}

impl Roster {
    /// The seats of `cell`.
    pub fn seats_in(&self, cell: Cell) -> Seats<'_> {
        Seats(self.seats.chunks(STAGES_MAX).nth(cell.index()).unwrap_or_default())
    }

    /// The cells up to the last in which anybody has had a seat.
    pub fn cells(&self) -> impl Iterator<Item = Cell> + Clone + use<> {
        Cell::all(self.seats.len().div_ceil(STAGES_MAX))
    }

    /// The stages up to the last that anybody has joined.
    pub fn stages_joined(&self) -> usize {
        let rows = self.seats.iter().enumerate();
        let joined = rows.filter(|(at, row)| !row.is_empty() || at + 1 == self.seats.len());
        joined.map(|(at, _)| at % STAGES_MAX + 1).max().unwrap_or(0)
    }

    /// Those of all cells together.
    pub fn all_pipelines(&self) -> usize {
        self.cells().map(|cell| self.seats_in(cell).pipelines()).sum()
    }

    /// The cell that `member` works for.
    pub fn cell_of(&self, member: &Member) -> Cell {
        self.register.bound.get(&member.invitation).map_or(Cell::FIRST, |it| it.terms.cell())
    }

    /// Those who work for `cell`, or did.
    pub fn members_in(&self, cell: Cell) -> impl Iterator<Item = (VolunteerId, &Member)> {
        let members = self.members.iter().map(|(id, member)| (*id, member));
        members.filter(move |(_, member)| self.cell_of(member) == cell)
    }

    pub(crate) fn set_seat(
        &mut self,
        stage: Stage,
        pipeline: Pipeline,
        holder: Option<VolunteerId>,
    ) {
        let row = pipeline.cell().index() * STAGES_MAX + stage.position();
        self.seats.resize(self.seats.len().max(row + 1), Vec::new());
        let seats = &mut self.seats[row];
        seats.resize(seats.len().max(pipeline.index() + 1), None);
        seats[pipeline.index()] = holder;
        while seats.pop_if(|seat| seat.is_none()).is_some() {}
    }
}
