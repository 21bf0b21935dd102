//! Invitations that leave the stage to the pool, and that several machines may share.
//!
//! The issuer signs a *link*, which allows so many *uses*. A machine fills in a use's number, a secret of its
//! own and a stage, and so has an invitation like any other, with its own serial, key and name. A machine that
//! moves has one name in each stage that it has served.
//!
//! Invariants:
//! - A use belongs to the first secret that it is bound with. Only trusted nodes see that secret. If a restore gives
//!   it a second, a shared link admits both machines, and a link for one machine neither.
//! - A use serves under one name at a time. A name with anything on its record keeps the use at that stage.
//! - A machine that serves several stages has a [`LinkUse`] for each. On a shared link they may all have one number,
//!   and then no two serve one stage, and none is added while any has something on its record.
//! - A flag or a revocation of one name ends all uses of its machine.

mod machines;

use std::{collections::BTreeSet, str::FromStr};

use hearthmesh_model::STAGES_MAX;

pub use self::machines::Machines;
use crate::{
    Binding, CELLS_MAX, Cell, Garbled, Invitation, Member, Orders, Register, Revoked, Roster,
    Rules, Serial, Stage, Standing, Terms, VolunteerId, digest_of, message::Refusal,
};

/// A shared link takes no more newcomers once so many of its machines are flagged.
pub const FLAGS_TO_CLOSE: usize = 3;
/// So many of the first hops of each name from a shared link are all audited.
pub const PROBATION_HOPS: u64 = 200;
/// The most uses of one link.
pub const USES_MAX: u16 = (1 << USE_BITS) - 1;

// Stored and signed `Terms` keep their shape, so all this is packed into two of their fields, from the top bit down:
// `index` is a mark (1), the cell (6), the secret's upper part (13) and the uses (12);
// `serial` is the secret's lower part (28), the stage (4), the link's id (20) and the use's number (12).
const MARK: u32 = 1 << 31;
const USE_BITS: u32 = 12;
const ID_BITS: u32 = 20;
const SECRET_BITS: u32 = 41;
const SECRET_BITS_IN_SERIAL: u32 = 28;
const BITS_BELOW_CELL: u32 = SECRET_BITS - SECRET_BITS_IN_SERIAL + USE_BITS;
/// The secret's last bits tell one machine's uses apart.
const OFFSET_MASK: u64 = STAGES_MAX as u64 - 1;

/// What the issuer signs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct LinkTerms {
    id: u32,
    /// How many machines may join.
    pub uses: u16,
    /// The cell that they work for.
    pub cell: Cell,
}

/// One machine's share of a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct LinkUse {
    /// Of which link.
    pub link: LinkTerms,
    /// From 1. It is 0 until the pool has given one out.
    pub number: u16,
    secret: u64,
}

impl LinkTerms {
    /// A new link. Its id has the top bit set, which keeps it clear of names that were counted out.
    pub fn new(random: u32, uses: u16) -> Self {
        Self {
            id: (random | MARK) >> (u32::BITS - ID_BITS),
            uses: uses.min(USES_MAX),
            cell: Cell::FIRST,
        }
    }

    /// The same link, to another `cell` than the first.
    pub fn in_cell(self, cell: Cell) -> Self {
        Self { cell, ..self }
    }

    /// Whether it is for several people, whom the pool cannot tell apart.
    pub fn is_shared(self) -> bool {
        self.uses > 1
    }

    /// As they are signed, listed and revoked. Nobody can join on these.
    pub fn terms(self) -> Terms {
        LinkUse { link: self, number: 0, secret: 0 }.terms(Stage::FIRST)
    }

    /// The use, as yet with no number, of the machine whose key file holds `seed`.
    pub fn claim(self, seed: [u8; 32]) -> LinkUse {
        let digest = digest_of("hearthmesh use of a link", &(seed, self.id));
        let bits = u64::from_le_bytes(*digest.first_chunk().expect("a digest has 32 bytes"));
        LinkUse { link: self, number: 0, secret: bits >> (u64::BITS - SECRET_BITS) }.at_offset(0)
    }
}

impl LinkUse {
    /// Those of its invitation to `stage`.
    pub fn terms(self, stage: Stage) -> Terms {
        let upper_secret = (self.secret >> SECRET_BITS_IN_SERIAL) as u32;
        let cell = (self.link.cell.index() as u32) << BITS_BELOW_CELL;
        let index = MARK | cell | upper_secret << USE_BITS | u32::from(self.link.uses);
        let serial = self.secret << (u64::BITS - SECRET_BITS_IN_SERIAL)
            | (stage.position() as u64) << u32::BITS
            | u64::from(self.link.id << USE_BITS | u32::from(self.number));
        Terms { serial, stage, index: Some(index), formerly: None }
    }

    /// How many stages it lies after the first that its machine serves.
    pub fn offset(self) -> usize {
        (self.secret & OFFSET_MASK) as usize
    }

    /// The same machine's use at that `offset`, as yet with no number.
    pub fn at_offset(self, offset: usize) -> Self {
        Self { number: 0, secret: self.secret & !OFFSET_MASK | offset as u64 & OFFSET_MASK, ..self }
    }

    /// The same machine's use, under that `number`.
    pub fn numbered(self, number: u16) -> Self {
        Self { number, ..self }
    }

    /// What all uses of its machine have in common.
    fn machine(self) -> Self {
        self.at_offset(0)
    }

    /// Whether `other` is for another stage of the same machine, under the same number.
    fn is_beside(self, other: Self) -> bool {
        other != self
            && other.machine().numbered(other.number) == self.machine().numbered(self.number)
    }

    /// Whether `other` is a use of the same machine. A link for one machine has no other, whatever secret comes.
    fn shares_machine(self, other: Self) -> bool {
        let is_use = other.link == self.link && (1..=self.link.uses).contains(&other.number);
        is_use && (!self.link.is_shared() || other.machine() == self.machine())
    }
}

impl Terms {
    /// None if the operator chose the stage.
    pub fn link_use(&self) -> Option<LinkUse> {
        let index = self.index.filter(|index| index & MARK != 0)? & !MARK;
        let cell = Cell::in_turn((index >> BITS_BELOW_CELL) as usize, CELLS_MAX);
        let index = index % (1 << BITS_BELOW_CELL);
        let link =
            LinkTerms { id: self.serial as u32 >> USE_BITS, uses: index as u16 & USES_MAX, cell };
        let secret = u64::from(index >> USE_BITS) << SECRET_BITS_IN_SERIAL
            | self.serial >> (u64::BITS - SECRET_BITS_IN_SERIAL);
        Some(LinkUse { link, number: self.serial as u16 & USES_MAX, secret })
    }

    /// Whether they come from a link for several people.
    pub fn is_shared(&self) -> bool {
        self.link_use().is_some_and(|it| it.link.is_shared())
    }

    /// Whether they allow no class but `exact`.
    pub fn is_exact_only(&self) -> bool {
        self.formerly.is_some() || self.is_shared()
    }

    /// What nodes ration connections by: the serial, less a use's secret, of which anybody can make up any number.
    pub fn ration(&self) -> u64 {
        let plain = |own| LinkUse { secret: 0, ..own }.terms(self.stage).serial;
        self.link_use().map_or(self.serial, plain)
    }

    /// What the issuer must have signed: for a use that is rightly filled in, its link.
    pub(crate) fn as_signed(&self) -> Self {
        let is_right = |it: &LinkUse| it.number <= it.link.uses && it.terms(self.stage) == *self;
        self.link_use().filter(is_right).map_or(*self, |it| it.link.terms())
    }
}

impl Register {
    /// All that came of `link`.
    pub fn uses_of(&self, link: LinkTerms) -> impl Iterator<Item = (LinkUse, &Binding)> {
        self.uses_by_serial(link.terms().serial).filter(move |(it, _)| it.link == link)
    }

    /// All that came of the link with this `serial`.
    pub fn uses_by_serial(&self, serial: u64) -> impl Iterator<Item = (LinkUse, &Binding)> {
        let uses = self.bound.values().filter_map(|it| Some((it.terms.link_use()?, it)));
        uses.filter(move |(it, _)| it.link.terms().serial == serial)
    }

    /// Those of the machine with these `terms`, by any of its uses. They outlast its members.
    pub fn bindings_of_machine(&self, terms: Terms) -> impl Iterator<Item = &Binding> {
        let is_on = |machine| move |it: &&Binding| it.terms.machine() == Some(machine);
        terms.machine().into_iter().flat_map(move |it| self.bound.values().filter(is_on(it)))
    }

    /// Whether any of `revoked` puts out the holder of these `terms`: that of any name of its machine, or of a link for
    /// one machine. That holds even if a restore has lost the name's binding.
    pub fn puts_out(&self, revoked: &Revoked, terms: Terms) -> bool {
        let is_revoked = |it: Terms| revoked.contains_key(&Serial::Invitation(it.serial));
        let Some(own) = terms.link_use().filter(|_| self.rules >= Rules::V3) else {
            return is_revoked(terms);
        };
        let is_own_name = |serial: &Serial| {
            let Serial::Invitation(serial) = *serial else { return false };
            // A serial alone lacks part of the secret, so its binding has the last word.
            let is_own = |it: Terms| it.link_use().is_some_and(|it| own.shares_machine(it));
            is_own(Terms { serial, ..terms })
                && self.bound.get(&serial).is_none_or(|it| is_own(it.terms))
        };
        is_revoked(terms)
            || !own.link.is_shared() && is_revoked(own.link.terms())
            || revoked.range(Serial::Invitation(0)..).any(|(serial, _)| is_own_name(serial))
    }

    /// Whether `own` is bound already, in any stage. Fails if it is another machine's, or withdrawn.
    /// Withdrawing a shared link stops only its newcomers.
    pub fn admit_use(&self, own: LinkUse) -> Result<bool, Refusal> {
        if self.rules == Rules::V2 {
            return self.admit_use_v2(own);
        }
        let holders = self.uses_of(own.link).map(|(it, _)| it).filter(|it| it.number == own.number);
        let mut others = BTreeSet::from_iter(holders);
        let is_bound = others.remove(&own);
        let has_number =
            self.has_one_use_a_machine(own.link) && others.iter().any(|it| own.is_beside(*it));
        let is_closed = self.revoked.contains_key(&Serial::Invitation(own.link.terms().serial));
        if !is_bound && !has_number && !others.is_empty() {
            Err(Refusal::SpentInvitation)
        } else if self.puts_out(&self.revoked, own.terms(Stage::FIRST)) || is_closed && !is_bound {
            Err(Refusal::Revoked)
        } else if !own.link.is_shared() && !others.is_empty() {
            Err(Refusal::Contested)
        } else if own.number == 0 {
            Err(Refusal::LinkClosed)
        } else {
            Ok(is_bound)
        }
    }

    /// Whether all stages of a machine take one use of `link` between them.
    pub fn has_one_use_a_machine(&self, link: LinkTerms) -> bool {
        self.rules >= Rules::V4 && link.is_shared()
    }

    fn admit_use_v2(&self, own: LinkUse) -> Result<bool, Refusal> {
        let is_revoked = |it: Terms| self.revoked.contains_key(&Serial::Invitation(it.serial));
        let mut is_bound = false;
        for (other, binding) in self.uses_of(own.link).filter(|(it, _)| it.number == own.number) {
            if other != own {
                return Err(Refusal::SpentInvitation);
            }
            if is_revoked(binding.terms) {
                return Err(Refusal::Revoked);
            }
            is_bound = true;
        }
        match is_bound {
            true if own.link.is_shared() => Ok(true),
            _ if is_revoked(own.link.terms()) => Err(Refusal::Revoked),
            false if own.number == 0 => Err(Refusal::LinkClosed),
            _ => Ok(is_bound),
        }
    }
}

impl Orders {
    /// Whether another name would be a way out of something.
    pub fn is_marked(&self) -> bool {
        self.quarantined
            || self.is_held_in_exact()
            || self.exact_for.iter().next().is_some()
            || self.hits > 0
    }
}

impl Roster {
    /// The members that the machine with these `terms` has been in other stages.
    pub fn other_names(&self, terms: Terms) -> impl Iterator<Item = (VolunteerId, &Member)> {
        let own = terms.link_use();
        let uses = own.into_iter().flat_map(|own| self.register.uses_of(own.link));
        uses.filter(move |(it, binding)| Some(*it) == own && binding.terms != terms)
            .filter_map(|(_, it)| Some((it.member, self.members.get(&it.member)?)))
    }

    /// All members that the machine with these `terms` has been, by any of its uses.
    pub fn names_of_machine(&self, terms: Terms) -> impl Iterator<Item = (VolunteerId, &Member)> {
        let bindings = self.register.bindings_of_machine(terms);
        bindings.filter_map(|it| Some((it.member, self.members.get(&it.member)?)))
    }

    /// Whether a machine may serve on these `terms` now, given its other names and its link's flags.
    pub fn admit_use(&self, terms: Terms) -> Result<(), Refusal> {
        if let Some((_, flagged)) = self.names_of_machine(terms).find(|it| self.is_flagged(it.0)) {
            return Err(Refusal::Flagged(flagged.name));
        }
        let Some(own) = terms.link_use() else { return Ok(()) };
        let others = || self.other_names(terms).map(|(_, member)| member);
        let flags = self.register.uses_of(own.link).filter(|(_, it)| self.is_flagged(it.member));
        let flagged = match self.register.rules {
            Rules::V2 => flags.count(),
            Rules::V3 | Rules::V4 => BTreeSet::from_iter(flags.map(|(it, _)| it.machine())).len(),
        };
        let is_bound = self.register.admit_use(own)?;
        if !is_bound && flagged >= FLAGS_TO_CLOSE {
            return Err(Refusal::LinkClosed);
        }
        let binding = self.register.bound.get(&terms.serial);
        let member = binding.and_then(|it| self.members.get(&it.member));
        let is_marked = member.is_some_and(|it| it.orders.is_marked());
        let holds_it =
            |it: &Member| it.standing == Standing::Serving || it.orders.is_marked() && !is_marked;
        let beside = self.register.uses_of(own.link).filter(|(it, _)| own.is_beside(*it));
        let mut beside = beside.filter_map(|(_, it)| self.members.get(&it.member));
        let is_in_the_way = |it: &Member| {
            it.name.stage == terms.stage && holds_it(it) || !is_bound && it.orders.is_marked()
        };
        let is_crowded = self.register.has_one_use_a_machine(own.link) && beside.any(is_in_the_way);
        if others().any(holds_it) || is_crowded { Err(Refusal::NotYet) } else { Ok(()) }
    }
}

/// All that a volunteer needs to join. The invitation is the URL's fragment, which no browser sends.
#[derive(Clone, Debug, derive_more::Display)]
#[display("{}/#{invitation}", url.trim_end_matches('/'))]
pub struct JoinLink {
    /// A gateway's.
    pub url: String,
    /// To a stage, or to wherever the pool needs the machine.
    pub invitation: Invitation,
}

impl FromStr for JoinLink {
    type Err = Garbled;

    fn from_str(text: &str) -> Result<Self, Garbled> {
        let (url, word) = text.trim().split_once('#').ok_or(Garbled)?;
        Ok(Self { url: url.trim_end_matches('/').into(), invitation: word.parse()? })
    }
}
