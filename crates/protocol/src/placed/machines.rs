//! Which names are one machine. A machine with several stages has a name and a key for each, and is one node to the judge.
//!
//! Invariants:
//! - Nobody can join another's machine, or add a stranger to its own. Names are one machine only if the issuer has
//!   signed that, or if each was bound with the same secret of a shared link, which only trusted nodes see.
//! - Which machine a name belongs to never changes.

use std::{collections::BTreeMap, sync::Arc};

use crate::{Name, Roster, Rules, Standing, Terms, VolunteerId, placed::LinkUse};

// A serial that names a machine is, from the top bit down: this mark (24), the machine's number (32) and the stage (8).
const NUMBERED: u64 = 0x6d_6163;
const BITS_BELOW_MARK: u32 = 40;

/// What the invitations of one machine have in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Machine {
    OfLink(LinkUse),
    /// By the issuer.
    Numbered(u32),
}

impl Name {
    /// The serial of its invitation, if that is to say that it is a stage of the `machine` with this number.
    pub fn serial_on_machine(self, machine: u32) -> u64 {
        NUMBERED << BITS_BELOW_MARK | u64::from(machine) << 8 | self.stage.position() as u64
    }
}

impl Terms {
    /// None if its holder can have no other name.
    pub(super) fn machine(&self) -> Option<Machine> {
        let numbered = (self.serial >> BITS_BELOW_MARK == NUMBERED)
            .then_some(Machine::Numbered((self.serial >> 8) as u32));
        self.link_use().map(|it| Machine::OfLink(it.machine())).or(numbered)
    }

    /// Whether its holder may have other names, now or later.
    pub fn is_of_machine(&self) -> bool {
        self.machine().is_some()
    }

    /// Tells a machine's stages apart. One that moves has had several names in each slot, one at a time.
    fn slot(&self) -> usize {
        self.link_use().map_or(self.stage.position(), LinkUse::offset)
    }
}

/// The machines of a roster that have several stages. It holds until a member is next bound.
#[derive(Clone, Debug, Default)]
pub struct Machines {
    /// For each of their names, all of its machine's, by slot.
    slots: BTreeMap<VolunteerId, Arc<[Vec<VolunteerId>]>>,
    /// The register's version and rules that it was made from.
    made_from: (u64, Rules),
}

/// It follows from the roster, so it adds nothing to a comparison.
impl PartialEq for Machines {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Machines {
    /// Up to version 3, each name stood alone.
    pub fn of(Roster { register, .. }: &Roster) -> Self {
        let mut machines = BTreeMap::<_, BTreeMap<_, Vec<_>>>::new();
        for binding in register.bound.values().filter(|_| register.rules >= Rules::V4) {
            let Some(machine) = binding.terms.machine() else { continue };
            let slots = machines.entry(machine).or_default();
            slots.entry(binding.terms.slot()).or_default().push(binding.member);
        }
        let mut slots = BTreeMap::new();
        for own in machines.into_values().filter(|it| it.len() > 1) {
            let own: Arc<[_]> = own.into_values().collect();
            slots.extend(own.iter().flatten().map(|id| (*id, own.clone())));
        }
        Self { slots, made_from: (register.version, register.rules) }
    }

    /// Catches up with a later state of the same `roster`.
    pub fn follow(&mut self, roster: &Roster) {
        if self.made_from != (roster.register.version, roster.register.rules) {
            *self = Self::of(roster);
        }
    }

    /// All names that the machine of `id` has had, that one among them.
    pub fn names(&self, id: VolunteerId) -> impl Iterator<Item = VolunteerId> + '_ {
        let others = self.slots.get(&id).into_iter().flat_map(|it| it.iter().flatten());
        [id].into_iter().chain(others.copied().filter(move |it| *it != id))
    }

    /// That name, and the one under which its machine serves, or last served, each of its other stages.
    pub fn present_names(&self, roster: &Roster, id: VolunteerId) -> Vec<VolunteerId> {
        let slots = self.slots.get(&id).into_iter().flat_map(|it| it.iter());
        let present = slots.filter(|slot| !slot.contains(&id)).filter_map(|slot| {
            let members = slot.iter().filter_map(|id| Some((roster.members.get(id)?, *id)));
            members.map(|(it, id)| (it.standing == Standing::Serving, id)).max()
        });
        [id].into_iter().chain(present.map(|(_, id)| id)).collect()
    }

    /// Each name whose machine serves the next stage too, with its name there, unless the two are to be kept apart.
    pub fn followers(&self, roster: &Roster) -> impl Iterator<Item = (VolunteerId, VolunteerId)> {
        let stage_of = |id| {
            let member = roster.members.get(&id).filter(|it| it.standing == Standing::Serving);
            member.map(|it| it.name.stage.position())
        };
        let pairs = self.slots.keys().flat_map(|id| self.names(*id).map(|next| (*id, next)));
        pairs.filter(move |pair| {
            stage_of(pair.0).is_some_and(|at| stage_of(pair.1) == Some(at + 1))
                && !roster.separated.contains(pair)
        })
    }
}
