//! Who keeps which rows: their giver, and the next gateway in the pool file. No I/O.

use super::Kind;

/// A node that keeps copies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Keeper {
    /// The gateway with this seat.
    Gateway(u16),
    /// A verifier, in a pool with one gateway.
    Spare,
}

/// A gateway's place among all.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ring {
    /// Its index in the pool file.
    pub seat: u16,
    /// How many that file lists.
    pub gateways: u16,
}

impl Ring {
    /// The seats that keep this `giver`'s rows. One that has left the pool file counts on round the ring, so its rows
    /// have two keepers again.
    pub fn keepers_of(self, giver: u16) -> [u16; 2] {
        [0, 1].map(|step| ((u32::from(giver) + step) % u32::from(self.gateways.max(1))) as u16)
    }

    /// The other gateway that keeps this one's rows, if there is any.
    pub fn next(self) -> Option<Keeper> {
        let [_, next] = self.keepers_of(self.seat);
        (next != self.seat).then_some(Keeper::Gateway(next))
    }

    pub(super) fn is_kept_by(self, keeper: Keeper, kind: Kind, giver: u16) -> bool {
        match keeper {
            Keeper::Gateway(seat) => kind == Kind::Usage || self.keepers_of(giver).contains(&seat),
            Keeper::Spare => self.gateways == 1 && kind != Kind::Responses,
        }
    }

    /// Whether this gateway and that `keeper` have any rows in common.
    pub(super) fn shares_with(self, keeper: Keeper, kind: Kind) -> bool {
        let is_before =
            matches!(keeper, Keeper::Gateway(seat) if self.keepers_of(seat).contains(&self.seat));
        is_before || self.is_kept_by(keeper, kind, self.seat)
    }
}
