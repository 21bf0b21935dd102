//! What the judge tells gateways to do about one volunteer.

use serde::{Deserialize, Serialize};

/// How gateways are to treat a volunteer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredOrders", into = "StoredOrders")]
pub struct Orders {
    /// It is in quarantine: each of its hops is recomputed, and an answer that is not streamed waits for that.
    pub quarantined: bool,
    /// That is for a tensor that it did not show, and is served in `exact`.
    pub withheld: bool,
    /// It serves in `exact`, whatever it declared: in quarantine, or while it waits for a place there.
    pub exact: bool,
    /// If it does not, it still serves these users in `exact`. A sign has shown on their requests alone.
    pub exact_for: FewUsers,
    /// Every hop of it is drawn. That holds no answer back.
    pub drawn: bool,
    /// With each of those the answer is tested too, since some that passed it have moved.
    pub answers: bool,
    /// Its hits so far, erased ones too. Each gave it another try at the draw, so more of its hops are drawn.
    pub hits: u32,
    /// Whenever this grows, every gateway audits all of its hops that it still has a trail for.
    pub look_backs: u32,
}

impl Orders {
    /// Whether it is to serve in `exact` for any reason. A hop in `exact` is judged by its hash, so a
    /// volunteer that withholds tensors can hide nothing there.
    pub fn is_held_in_exact(&self) -> bool {
        self.exact || self.withheld
    }

    /// The same for a request of this `user`.
    pub fn is_exact_for(&self, user: Option<u64>) -> bool {
        self.is_held_in_exact() || user.is_some_and(|it| self.exact_for.contains(UserTag::of(it)))
    }
}

/// Stands for a user in the judge's records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UserTag(u32);

impl UserTag {
    /// For the `user` that an audit names.
    pub fn of(user: u64) -> Self {
        Self((user ^ user >> 32) as u32)
    }
}

/// Too few to rule out that one hostile user is behind what shows on their requests.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FewUsers([Option<UserTag>; 2]);

impl FewUsers {
    /// Those and this `user`. None if they are then several.
    pub fn with(mut self, user: UserTag) -> Option<Self> {
        *self.0.iter_mut().find(|it| it.is_none_or(|it| it == user))? = Some(user);
        Some(self)
    }

    /// Whether this `user` is one of them.
    pub fn contains(&self, user: UserTag) -> bool {
        self.0.contains(&Some(user))
    }

    /// In the order in which they came.
    pub fn iter(&self) -> impl Iterator<Item = UserTag> {
        self.0.into_iter().flatten()
    }
}

/// Some users. Formats 1 and 2 stored the first two as a `bool`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Whose {
    /// None that is known by name.
    #[default]
    Nobodys,
    /// Too many to name.
    Everybodys,
    /// At least one.
    Only(FewUsers),
}

impl Whose {
    /// Those and this `user`.
    pub fn with(self, user: UserTag) -> Self {
        match self {
            Self::Everybodys => self,
            _ => self.few().with(user).map_or(Self::Everybodys, Self::Only),
        }
    }

    /// Those that it names.
    pub fn few(self) -> FewUsers {
        if let Self::Only(users) = self { users } else { FewUsers::default() }
    }
}

#[derive(Serialize, Deserialize)]
struct StoredOrders {
    quarantined: bool,
    withheld: bool,
    exact: Whose,
    drawn: bool,
    answers: bool,
    hits: u32,
    look_backs: u32,
}

impl From<Orders> for StoredOrders {
    fn from(orders: Orders) -> Self {
        let Orders { quarantined, withheld, exact, exact_for, drawn, answers, hits, look_backs } =
            orders;
        let exact = match exact {
            true => Whose::Everybodys,
            false if exact_for == FewUsers::default() => Whose::Nobodys,
            false => Whose::Only(exact_for),
        };
        Self { quarantined, withheld, exact, drawn, answers, hits, look_backs }
    }
}

impl From<StoredOrders> for Orders {
    fn from(stored: StoredOrders) -> Self {
        let StoredOrders { quarantined, withheld, exact, drawn, answers, hits, look_backs } =
            stored;
        let (exact, exact_for) = (exact == Whose::Everybodys, exact.few());
        Self { quarantined, withheld, exact, exact_for, drawn, answers, hits, look_backs }
    }
}
