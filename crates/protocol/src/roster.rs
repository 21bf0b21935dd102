//! Who serves where, and under what orders. The ledger's state machine keeps it, and each gateway
//! follows it change by change. It shows open cases, so only trusted roles may see it whole.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use hearthmesh_model::Class;
use serde::{Deserialize, Serialize};

use crate::{
    Address, Binding, Flag, Holder, Name, Orders, Pipeline, PublicKey, Register, Serial, Signature,
    SignedPool, Stage, VolunteerId,
};

/// The pool's volunteers and pipelines.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Roster {
    /// How many changes it has had.
    pub version: u64,
    /// Everyone enrolled and not yet forgotten. The flagged are never forgotten.
    pub members: BTreeMap<VolunteerId, Member>,
    /// A row for each stage that a cell could have, cell after cell, as far as anyone has joined; read them with
    /// [`Roster::seats_in`]. Gateways fill an empty seat from nearby pipelines.
    pub seats: Vec<Vec<Option<VolunteerId>>>,
    /// Pairs, upstream first, that are not to be neighbours where there is any other way.
    pub separated: BTreeSet<(VolunteerId, VolunteerId)>,
    /// The date on which each was last stopped for withholding a tensor. The draw vouches for none of
    /// its work until then, since it may have been hiding hits. This outlasts the member. Each is listed under
    /// both kinds of [`Mark`](crate::Mark).
    pub stops: BTreeMap<Holder, u64>,
    /// One for each name of each flagged machine. The judge has no key, so they are added as its verdicts are signed.
    pub flags: Vec<Flag>,
    /// The part that is no secret from auditors and the relay.
    pub register: Arc<Register>,
}

/// An enrolled volunteer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Member {
    /// Its public name.
    pub name: Name,
    /// Its node key.
    pub key: PublicKey,
    /// The serial of the invitation that is bound to that key.
    pub invitation: u64,
    /// The class that it declared.
    pub class: Class,
    /// Where other volunteers dial it.
    pub address: Address,
    /// Public.
    pub standing: Standing,
    /// Secret.
    pub orders: Orders,
}

impl Member {
    /// Who it is to receipts and stops.
    pub fn holder(&self) -> Holder {
        Holder::new(self.name, self.key)
    }

    /// Who it is to answers of formats 1 and 2.
    pub fn holder_by_invitation(&self) -> Holder {
        Holder::by_invitation(self.name, self.invitation, self.key)
    }

    /// Whether `flag` is about it.
    pub fn has(&self, flag: &Flag) -> bool {
        self.key == flag.key
    }
}

/// What anyone may know of a volunteer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Standing {
    /// It gets work.
    Serving,
    /// It left or went silent, and may come back.
    Away,
    /// The operator withdrew its invitation. Not blame.
    Revoked,
    /// A verdict blames it. Final.
    Flagged,
}

/// One step from a roster to the next.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Change {
    /// Adds or replaces a member.
    Member(VolunteerId, Member),
    /// Drops a member that has long been gone.
    Forget(VolunteerId),
    /// Fills or empties the seat of a stage in a pipeline.
    Seat(Stage, Pipeline, Option<VolunteerId>),
    /// Keeps two volunteers apart, upstream first.
    Separate(VolunteerId, VolunteerId),
    /// Lets them be neighbours again.
    Reunite(VolunteerId, VolunteerId),
    /// Stops a volunteer on this date.
    Stop(Holder, u64),
    /// Adds the signature on a flag.
    Flag(Flag),
    /// Binds an invitation.
    Bind(Binding),
    /// Withdraws an invitation or a token.
    Revoke(Serial, Signature),
    /// Replaces the pool file.
    Pool(SignedPool),
}

impl Change {
    /// Whether it changes the register.
    pub fn is_of_register(&self) -> bool {
        matches!(self, Self::Bind(_) | Self::Revoke(..) | Self::Pool(_))
    }
}

/// Brings a follower's roster up to date.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RosterUpdate {
    /// The changes since the version that it has.
    Changes(Vec<Change>),
    /// All of it, when those changes are no longer kept.
    Whole(Box<Roster>),
}

impl RosterUpdate {
    /// The members of whom it may change anything, for a follower that has `old`.
    pub fn members_touched(&self, old: &Roster) -> Vec<VolunteerId> {
        let member_of = |change: &Change| match change {
            Change::Member(id, _) | Change::Forget(id) => Some(*id),
            _ => None,
        };
        match self {
            Self::Changes(changes) => changes.iter().filter_map(member_of).collect(),
            Self::Whole(new) => old.members.keys().chain(new.members.keys()).copied().collect(),
        }
    }
}

impl Roster {
    /// Takes one step.
    pub fn apply(&mut self, change: Change) {
        self.version += 1;
        match change {
            Change::Member(id, member) => {
                self.members.insert(id, member);
                if self.register.restored.is_some_and(|it| it.is_catching_up) {
                    Arc::make_mut(&mut self.register).end_catching_up();
                }
            }
            Change::Forget(id) => drop(self.members.remove(&id)),
            Change::Seat(stage, pipeline, holder) => self.set_seat(stage, pipeline, holder),
            Change::Separate(first, second) => drop(self.separated.insert((first, second))),
            Change::Reunite(first, second) => drop(self.separated.remove(&(first, second))),
            Change::Stop(holder, date_ms) => drop(self.stops.insert(holder, date_ms)),
            Change::Flag(flag) => self.flags.push(flag),
            Change::Bind(_) | Change::Revoke(..) | Change::Pool(_) => {
                Arc::make_mut(&mut self.register).apply(change);
            }
        }
    }

    /// Whether a verdict blames `volunteer`.
    pub fn is_flagged(&self, volunteer: VolunteerId) -> bool {
        self.members.get(&volunteer).is_some_and(|member| member.standing == Standing::Flagged)
    }
}
