//! Who is in the pool and where each sits: the only writer of the [`Roster`].
//!
//! Invariants:
//! - An invitation is bound for good to the first key that uses it, and that key to it. If a restore
//!   gives it a second key, it is good for neither.
//! - A name belongs to its invitation for good. Unless two invitations ask for one, it does not depend
//!   on who enrolled first, so a ledger that was restored gives it out alike. A link's machine asks for none, and
//!   gets one at random.
//! - Ids are never reused, and the flagged and the revoked never serve again.
//! - One that was flagged on drift alone may have one successor, which only ever serves in `exact`.
//! - A member has a seat exactly when it is serving.
//! - Time and randomness come only from the log, so replicas agree bit for bit.

mod lost;
mod names;
mod seating;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use hearthmesh_model::{Class, STAGES_MAX};
use hearthmesh_protocol::{
    Address, Binding, BindingState, Change, Enrolment, Flag, Holder, Identity, Member, Name,
    Notice, Orders, PublicKey, Roster, RosterUpdate, Rules, Serial, Signature, SignedPool,
    Standing, Terms, VolunteerId, message::Refusal, placed::Machines,
};
use serde::{Deserialize, Serialize};

use self::{
    names::{Indices, wanted_index},
    seating::Seating,
};
use crate::Grounds;

/// A follower further behind than this gets the whole roster.
const CHANGES_KEPT: usize = 8192;
/// Long enough for a machine that is switched off overnight to keep its name.
const FORGET_AFTER_MS: u64 = 24 * 3_600_000;
/// The most of an absence or a separation that passes with one batch. Or a date that leaps would end
/// all separations, and make it forget a leaver whose last hops are still being audited.
const STEP_MS_MAX: u64 = 3_600_000;
/// Under heavy churn the roster keeps no more of the gone than this, or than there are seated.
const GONE_KEPT: usize = 1024;

/// The roster, and all that is needed to keep it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Membership {
    roster: Roster,
    /// The latest changes, the last of which made the roster's version.
    log: VecDeque<Change>,
    /// The judge's time.
    now_ms: u64,
    enrolled: u32,
    /// The bindings of the members before this one are signed.
    signed: u32,
    /// The ids that were left out after a restore, and that no lost member has claimed yet.
    reserved: BTreeSet<VolunteerId>,
    /// By their lost ids, the members that enrolled again before their bindings came back, under version 1.
    new_ids: BTreeMap<VolunteerId, VolunteerId>,
    indices: [Indices; STAGES_MAX],
    bound_keys: BTreeSet<PublicKey>,
    /// Those flagged on drift alone who have not been invited back.
    may_return: BTreeSet<Name>,
    /// The members that may be forgotten, with the times at which they stopped serving, oldest first.
    gone: VecDeque<(u64, VolunteerId)>,
    seating: Seating,
    /// Those whose machines may have a name that lacks its flag. Empty once the present entry is signed.
    #[serde(skip)]
    to_flag: BTreeSet<VolunteerId>,
    #[serde(skip)]
    machines: Machines,
}

/// What came of an [`Enrolment`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Enrolled {
    /// It has a new id. So has a member that comes back after it was forgotten, under its old name.
    Newcomer(VolunteerId),
    /// As `Newcomer`, in place of the flagged volunteer with this name.
    Readmitted(VolunteerId, Name),
    /// It was a member already, and keeps its id, name and orders.
    Known(VolunteerId),
    /// As `Known`, but it now declares another class.
    Reclassed(VolunteerId),
    /// The invitation is spent or withdrawn, or its holder is flagged; or it does not allow this return.
    Refused,
}

impl Enrolled {
    /// The member's, unless it was refused.
    pub(crate) fn id(self) -> Option<VolunteerId> {
        match self {
            Self::Newcomer(id)
            | Self::Readmitted(id, _)
            | Self::Known(id)
            | Self::Reclassed(id) => Some(id),
            Self::Refused => None,
        }
    }
}

impl Membership {
    /// The roster as it stands.
    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    pub(crate) fn rules(&self) -> Rules {
        self.roster.register.rules
    }

    pub(crate) fn follow(&mut self, rules: Rules) {
        if self.rules() != rules {
            Arc::make_mut(&mut self.roster.register).rules = rules;
        }
    }

    /// One member, unless it is unknown or forgotten.
    pub fn member(&self, volunteer: VolunteerId) -> Option<&Member> {
        self.roster.members.get(&volunteer)
    }

    /// All names that the machine of `volunteer` has had, that one first.
    pub(crate) fn names(&mut self, volunteer: VolunteerId) -> impl Iterator<Item = VolunteerId> {
        self.machines.follow(&self.roster);
        self.machines.names(volunteer)
    }

    /// Those of them on which a case or a term of that one falls.
    pub(crate) fn present_names(&mut self, volunteer: VolunteerId) -> Vec<VolunteerId> {
        self.machines.follow(&self.roster);
        self.machines.present_names(&self.roster, volunteer)
    }

    pub(crate) fn is_serving(&self, volunteer: VolunteerId) -> bool {
        self.member(volunteer).is_some_and(|it| it.standing == Standing::Serving)
    }

    /// What a follower that has `version` lacks.
    pub fn since(&self, version: u64) -> RosterUpdate {
        let behind = self.roster.version.checked_sub(version).filter(|_| version > 0);
        let known = behind.and_then(|behind| (self.log.len() as u64).checked_sub(behind));
        // Gateways pass updates on, and those that a stolen key of evidence has signed are now good for nothing.
        let may_follow_theft =
            |it: &Change| matches!(it, Change::Pool(pool) if !pool.former_evidence.is_empty());
        let changes = known.map(|known| self.log.range(known as usize..));
        match changes.filter(|it| !it.clone().any(may_follow_theft)) {
            Some(changes) => RosterUpdate::Changes(changes.cloned().collect()),
            None => RosterUpdate::Whole(Box::new(self.roster.clone())),
        }
    }

    /// What a follower that has `version` of the register lacks, unless those changes are no longer kept.
    pub fn register_since(&self, version: u64) -> Option<Vec<Change>> {
        let behind = self.roster.register.version.checked_sub(version).filter(|_| version > 0)?;
        let latest = self.log.iter().rev().filter(|it| it.is_of_register());
        let mut changes = Vec::from_iter(latest.take(behind as usize).cloned());
        changes.reverse();
        (changes.len() as u64 == behind).then_some(changes)
    }

    /// Lets time pass: call it with each batch, before its reports. Deals the seats that are due,
    /// and returns the members that it forgot, whose ids will never be seen serving again.
    pub fn advance(&mut self, time_ms: u64, entropy: &[u8; 32]) -> Vec<VolunteerId> {
        let leap_ms = time_ms.saturating_sub(self.now_ms + STEP_MS_MAX);
        if leap_ms > 0 {
            self.gone.iter_mut().for_each(|(at_ms, _)| *at_ms += leap_ms);
            self.seating.separations.iter_mut().for_each(|(at_ms, _)| *at_ms += leap_ms);
        }
        self.now_ms = self.now_ms.max(time_ms);
        self.tend_seats(entropy);
        std::iter::from_fn(|| self.forget_one()).collect()
    }

    /// Takes a volunteer in, or back. Doing it twice changes nothing. No volunteer may know the `entropy`.
    pub fn enrol(&mut self, enrolment: &Enrolment, entropy: &[u8; 32]) -> Enrolled {
        let Enrolment { invitation, key, class, address } = enrolment;
        let (terms, register) = (invitation.terms, &self.roster.register);
        let binding = register.bound.get(&terms.serial).copied();
        let bound_elsewhere =
            binding.map_or(self.bound_keys.contains(key), |b| b.key != *key || b.is_contested());
        if bound_elsewhere || register.revoked.contains_key(&Serial::Invitation(terms.serial)) {
            return Enrolled::Refused;
        }
        if self.has_flag(*key) {
            return Enrolled::Refused;
        }
        if self.roster.admit_use(terms).is_err() || terms.is_shared() && *class != Class::Exact {
            return Enrolled::Refused;
        }
        if let Some(index) = terms.formerly {
            let former = Name { stage: terms.stage, index };
            match (class, binding) {
                (Class::Exact, Some(_)) => {}
                (Class::Exact, None) if self.may_return.remove(&former) => {
                    return Enrolled::Readmitted(self.admit(enrolment, entropy), former);
                }
                _ => return Enrolled::Refused,
            }
        }
        let Some((id, known)) = binding.and_then(|b| Some((b.member, self.member(b.member)?)))
        else {
            return Enrolled::Newcomer(self.admit(enrolment, entropy));
        };
        if known.standing == Standing::Flagged {
            return Enrolled::Refused;
        }
        let outcome = if known.class == *class { Enrolled::Known } else { Enrolled::Reclassed };
        self.amend(id, |member| {
            (member.class, member.address) = (*class, address.clone());
            member.standing = Standing::Serving;
        });
        if outcome(id) == Enrolled::Reclassed(id) && self.rules() >= Rules::V4 {
            self.separate_from_own_machine(id);
        }
        outcome(id)
    }

    /// A serving member is away from now on. Its orders wait for it.
    pub fn leave(&mut self, volunteer: VolunteerId) {
        self.amend(volunteer, |member| {
            if member.standing == Standing::Serving {
                member.standing = Standing::Away;
            }
        });
    }

    /// Casts doubt on a member's work until this date.
    pub fn stop(&mut self, id: VolunteerId, date_ms: u64) {
        let Some(member) = self.member(id) else { return };
        let by_key = (self.rules() >= Rules::V3).then(|| member.holder());
        for holder in [member.holder_by_invitation()].into_iter().chain(by_key) {
            let earlier_ms = self.roster.stops.get(&holder).copied().unwrap_or(0);
            self.change(Change::Stop(holder, date_ms.max(earlier_ms + 1)));
        }
    }

    /// Does what the operator says, unless it is old news.
    pub fn take_notice(&mut self, notice: &Notice) {
        match notice {
            Notice::Revoke(serial, signature) => self.revoke(*serial, *signature),
            Notice::Pool(next) => {
                let follows = |pool: &SignedPool| match self.rules() {
                    Rules::V2 => next.is_later_than(pool) && next.keeps_cells_of(pool),
                    Rules::V3 | Rules::V4 => next.succeeds(pool),
                };
                if self.roster.register.pool.as_ref().is_none_or(follows) {
                    self.change(Change::Pool(next.clone()));
                }
            }
        }
    }

    /// Withdraws a token, or an invitation, used or not. A flagged holder stays flagged.
    fn revoke(&mut self, serial: Serial, signature: Signature) {
        if self.roster.register.revoked.contains_key(&serial) {
            return;
        }
        self.change(Change::Revoke(serial, signature));
        let Serial::Invitation(serial) = serial else { return };
        let register = &self.roster.register;
        let members: Vec<_> = match self.rules() {
            Rules::V2 => {
                let placed = register.uses_by_serial(serial).filter(|(it, _)| !it.link.is_shared());
                let named = register.bound.get(&serial).into_iter();
                named.chain(placed.map(|(_, it)| it)).map(|it| it.member).collect()
            }
            Rules::V3 | Rules::V4 => {
                let news = [(Serial::Invitation(serial), signature)].into();
                let out = register.bound.values().filter(|it| register.puts_out(&news, it.terms));
                out.map(|it| it.member).collect()
            }
        };
        for member in members {
            self.expel(member, Standing::Revoked);
            self.stand_down_other_names(member);
        }
    }

    /// Records that a verdict blames `volunteer`. Final for its key and its name.
    pub fn flag(&mut self, volunteer: VolunteerId, grounds: Grounds) {
        let name = self.member(volunteer).map(|member| member.name);
        self.may_return.extend(name.filter(|_| grounds == Grounds::Drift));
        self.present_names(volunteer).into_iter().for_each(|id| self.expel(id, Standing::Flagged));
        self.stand_down_other_names(volunteer);
    }

    /// Signs that with the pool's `evidence` key, under every name that its machine has had. So answers through
    /// any of those are tainted.
    pub(crate) fn sign_flag(&mut self, volunteer: VolunteerId, evidence: &Identity) {
        let Some(member) = self.member(volunteer) else { return };
        let register = &self.roster.register;
        let others =
            self.terms(volunteer).into_iter().flat_map(|it| register.bindings_of_machine(it));
        let others = others.filter(|it| it.key != member.key);
        let holder = |name, terms: Terms, key| match self.rules() {
            Rules::V2 => Holder::by_invitation(name, terms.serial, key),
            Rules::V3 | Rules::V4 => Holder::for_flag(name, terms, key),
        };
        let own = self.terms(volunteer).map(|terms| holder(member.name, terms, member.key));
        let own = (own.unwrap_or(member.holder_by_invitation()), member.key);
        let others = others.map(|it| (holder(it.name, it.terms, it.key), it.key));
        let names = Vec::from_iter([own].into_iter().chain(others));
        for (holder, key) in names {
            let flag = match self.rules() >= Rules::V3 && self.may_return.contains(&holder.name) {
                true => Flag::on_drift(evidence, holder, key),
                false => Flag::new(evidence, holder, key),
            };
            if !self.roster.flags.iter().any(|it| (it.holder, it.key) == (flag.holder, flag.key)) {
                self.change(Change::Flag(flag));
            }
        }
    }

    /// The same for the names that a flag has missed, since a restore had lost either them or the flag.
    pub(crate) fn sign_missing_flags(&mut self, evidence: &Identity) {
        for id in std::mem::take(&mut self.to_flag) {
            let Some(terms) = self.terms(id) else { continue };
            if self.roster.register.bindings_of_machine(terms).any(|it| self.has_flag(it.key)) {
                self.sign_flag(id, evidence);
            }
        }
    }

    /// Signs the bindings that were made since the last call.
    pub(crate) fn sign_bindings(&mut self, evidence: &Identity) {
        let from = VolunteerId(std::mem::replace(&mut self.signed, self.enrolled));
        let Roster { members, register, .. } = &self.roster;
        let new = members.range(from..).filter_map(|(_, it)| register.bound.get(&it.invitation));
        let new = new.filter(|it| it.state == BindingState::Unsigned);
        for binding in Vec::from_iter(new.map(|it| it.signed(evidence))) {
            self.change(Change::Bind(binding));
        }
    }

    /// Replaces a member's orders.
    pub fn set_orders(&mut self, volunteer: VolunteerId, orders: Orders) {
        if self.member(volunteer).is_some_and(|member| member.orders != orders) {
            self.amend(volunteer, |member| member.orders = orders);
            // An audit can end after its machine has moved. The machine then has to come back.
            if orders.is_marked() {
                self.stand_down_other_names(volunteer);
            }
        }
    }

    /// What a member joined on.
    pub(crate) fn terms(&self, volunteer: VolunteerId) -> Option<Terms> {
        Some(self.roster.register.bound.get(&self.member(volunteer)?.invitation)?.terms)
    }

    /// Takes the work from the same machine's names in other stages, if they may serve no longer.
    fn stand_down_other_names(&mut self, volunteer: VolunteerId) {
        let Some(terms) = self.terms(volunteer) else { return };
        for id in Vec::from_iter(self.roster.names_of_machine(terms).map(|(id, _)| id)) {
            match self.terms(id).map(|it| self.roster.admit_use(it)) {
                Some(Err(Refusal::Revoked | Refusal::Contested)) if self.rules() >= Rules::V3 => {
                    self.expel(id, Standing::Revoked);
                }
                Some(Err(_)) => self.leave(id),
                _ => {}
            }
        }
    }

    fn admit(&mut self, enrolment: &Enrolment, entropy: &[u8; 32]) -> VolunteerId {
        let Enrolment { invitation, key, class, address } = enrolment.clone();
        let terms = invitation.terms;
        let index = match self.roster.register.bound.get(&terms.serial) {
            Some(earlier) => earlier.name.index,
            None => {
                let wanted = wanted_index(&self.roster.register, &terms, entropy);
                self.indices[terms.stage.position()].take(wanted, terms.serial)
            }
        };
        let name = Name { stage: terms.stage, index };
        let id = VolunteerId(self.enrolled);
        self.add(id, terms, name, (key, class, address), Standing::Serving);
        self.seat(id);
        id
    }

    fn add(
        &mut self,
        id: VolunteerId,
        terms: Terms,
        name: Name,
        (key, class, address): (PublicKey, Class, Address),
        standing: Standing,
    ) {
        let (invitation, orders) = (terms.serial, Orders::default());
        (self.enrolled, self.signed) = (self.enrolled.max(id.0 + 1), self.signed.min(id.0));
        self.bound_keys.insert(key);
        let state = BindingState::Unsigned;
        self.change(Change::Bind(Binding { terms, key, member: id, name, class, state }));
        let member = Member { name, key, invitation, class, address, standing, orders };
        self.change(Change::Member(id, member));
    }

    fn expel(&mut self, volunteer: VolunteerId, standing: Standing) {
        self.amend(volunteer, |member| {
            if member.standing != Standing::Flagged {
                member.standing = standing;
            }
        });
    }

    /// Edits a member, and brings its seat and its time to be forgotten into line.
    fn amend(&mut self, id: VolunteerId, edit: impl FnOnce(&mut Member)) {
        let Some(before) = self.member(id).cloned() else { return };
        let mut after = before.clone();
        edit(&mut after);
        if after == before {
            return;
        }
        let standing = after.standing;
        // A follower never sees a seat held by one who is not serving.
        if standing != Standing::Serving {
            self.unseat(id);
        }
        self.change(Change::Member(id, after));
        if standing != before.standing {
            self.gone.retain(|(_, gone)| *gone != id);
            match standing {
                Standing::Serving => self.seat(id),
                Standing::Flagged => {}
                Standing::Away | Standing::Revoked => self.gone.push_back((self.now_ms, id)),
            }
        }
    }

    fn forget_one(&mut self) -> Option<VolunteerId> {
        // A machine that could move keeps a marked name on the roster, or waiting would free it.
        while let Some(&(_, id)) = self.gone.front()
            && self.terms(id).is_some_and(|it| it.is_of_machine())
            && self.member(id).is_some_and(|it| it.orders.is_marked())
        {
            self.gone.pop_front();
        }
        let &(at_ms, id) = self.gone.front()?;
        let crowded = self.gone.len() > GONE_KEPT.max(self.seated());
        if !crowded && self.now_ms - at_ms < FORGET_AFTER_MS {
            return None;
        }
        self.gone.pop_front();
        self.change(Change::Forget(id));
        Some(id)
    }

    fn change(&mut self, change: Change) {
        if self.log.len() == CHANGES_KEPT {
            self.log.pop_front();
        }
        self.log.push_back(change.clone());
        self.roster.apply(change);
    }
}
