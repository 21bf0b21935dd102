//! Members that the ledger lost in a restore, and that come back by their signed bindings.

use std::sync::Arc;

use hearthmesh_protocol::{
    Address, Binding, BindingState, Change, Flag, Name, PublicKey, Rules, Standing, VolunteerId,
};

use super::{Enrolled, Membership};

/// The most ids that are left out to give a lost member its own. Each takes room for good.
const IDS_SKIPPED_MAX: u32 = 1 << 16;
/// So many ids are left out after a restore. No finding depends on this, since records name keys. It spares
/// a gateway that runs through the restore from seeing an id change hands.
const IDS_RESERVED: u32 = 1 << 12;

impl Membership {
    /// Keeps newcomers off the ids that may have been given out since a backup, whose members may come back.
    pub(crate) fn reserve_ids(&mut self) {
        self.reserved.extend((self.enrolled..self.enrolled + IDS_RESERVED).map(VolunteerId));
        self.enrolled += IDS_RESERVED;
        // It is no step of the roster, since each follower takes the whole of a restored one.
        Arc::make_mut(&mut self.roster.register).handle_restore();
    }

    /// Makes a member, which is away, of the key of a `lost` binding. The caller has seen that it is none.
    /// If the invitation is bound to another key, nothing shows which is the rightful one, so both are put out.
    pub(crate) fn take_back(&mut self, lost: &Binding) -> Enrolled {
        let present = self.roster.register.bound.get(&lost.terms.serial).copied();
        if present.is_none() && self.bound_keys.contains(&lost.key) {
            return Enrolled::Refused;
        }
        let id = self.free_id(lost.member).unwrap_or(VolunteerId(self.enrolled));
        let enrolled = self.add_lost(id, lost);
        if let Some(present) = present.filter(|it| it.key != lost.key || it.is_contested()) {
            self.change(Change::Bind(Binding { state: BindingState::Contested, ..present }));
            self.expel(present.member, Standing::Revoked);
            self.expel(id, Standing::Revoked);
        }
        if let Some(own) = lost.terms.link_use().filter(|_| self.rules() >= Rules::V3) {
            self.to_flag.insert(id);
            self.stand_down_other_names(id);
            // Another machine may have taken a link for one meanwhile.
            let rivals = self.roster.register.uses_of(own.link).filter(|_| !own.link.is_shared());
            for rival in Vec::from_iter(rivals.map(|(_, it)| it.member)) {
                self.stand_down_other_names(rival);
            }
        }
        enrolled
    }

    /// Puts a lost `flag` back. Its key is out whether it is a member now or becomes one later.
    pub(crate) fn take_back_flag(&mut self, flag: Flag) {
        let (register, name) = (&self.roster.register, flag.holder.name);
        let is_on_drift =
            register.pool.iter().flat_map(|it| it.evidence_keys()).any(|key| flag.is_on_drift(key));
        let is_successor =
            |it: &Binding| (it.terms.stage, it.terms.formerly) == (name.stage, Some(name.index));
        if is_on_drift && !register.bound.values().any(is_successor) {
            self.may_return.insert(name);
        }
        self.change(Change::Flag(flag));
        if let Some((&id, _)) = self.roster.members.iter().find(|(_, it)| it.key == flag.key) {
            self.expel(id, Standing::Flagged);
            self.stand_down_other_names(id);
            self.to_flag.extend((self.rules() >= Rules::V3).then_some(id));
        }
    }

    /// Whether a flag names this `key`.
    pub(super) fn has_flag(&self, key: PublicKey) -> bool {
        self.roster.flags.iter().any(|it| it.key == key)
    }

    /// The rule for `Report::Bound`, which only the log of version 1 has. Also gives an older id of that member, now forgotten.
    pub(crate) fn take_back_v1(&mut self, lost: &Binding) -> (Enrolled, Option<VolunteerId>) {
        let is_reserved = self.reserved.contains(&lost.member);
        let free = self.free_id(lost.member);
        let earlier = self.roster.register.bound.get(&lost.terms.serial).copied();
        let older = earlier.map(|it| it.member).filter(|it| self.member(*it).is_some());
        let is_away = |id| self.member(id).is_some_and(|it| it.standing == Standing::Away);
        let is_lost = match earlier {
            Some(earlier) => {
                let is_later = lost.key == earlier.key && lost.member > earlier.member;
                free.is_some() && is_later && older.is_none_or(is_away) && !earlier.is_contested()
            }
            None => !self.bound_keys.contains(&lost.key),
        };
        if !is_lost {
            if let Some(present) = earlier.filter(|it| is_reserved && it.key == lost.key) {
                self.new_ids.insert(lost.member, present.member);
            }
            return (Enrolled::Refused, None);
        }
        if let Some(older) = older {
            self.gone.retain(|(_, gone)| *gone != older);
            self.change(Change::Forget(older));
        }
        (self.add_lost(free.unwrap_or(VolunteerId(self.enrolled)), lost), older)
    }

    /// The id that version 1 read a lost one as.
    pub(crate) fn new_id_v1(&self, id: VolunteerId) -> VolunteerId {
        self.new_ids.get(&id).copied().unwrap_or(id)
    }

    /// Gives the `wanted` id, unless it has been given out.
    fn free_id(&mut self, wanted: VolunteerId) -> Option<VolunteerId> {
        let is_ahead = wanted.0.checked_sub(self.enrolled).is_some_and(|it| it <= IDS_SKIPPED_MAX);
        (self.reserved.remove(&wanted) || is_ahead).then_some(wanted)
    }

    fn add_lost(&mut self, id: VolunteerId, lost: &Binding) -> Enrolled {
        let Binding { terms, key, name, class, .. } = *lost;
        let register = &self.roster.register;
        let is_revoked = register.puts_out(&register.revoked, terms);
        // Its signed binding shows that it was rightly invited back, though the verdicts on that may be lost.
        let lacks_verdict =
            self.rules() >= Rules::V3 && !register.bound.contains_key(&terms.serial);
        let standing = if self.has_flag(key) {
            Standing::Flagged
        } else if is_revoked {
            Standing::Revoked
        } else {
            Standing::Away
        };
        let name = register.bound.get(&terms.serial).map(|it| it.name).unwrap_or_else(|| {
            let index = self.indices[terms.stage.position()].take(Some(name.index), terms.serial);
            Name { index, ..name }
        });
        // It gives its address when it is back.
        self.add(id, terms, name, (key, class, Address::Tcp(String::new())), standing);
        if standing != Standing::Flagged {
            self.gone.push_back((self.now_ms, id));
        }
        let former = terms.formerly.map(|index| Name { stage: terms.stage, index });
        match former.filter(|it| self.may_return.remove(it) || lacks_verdict) {
            Some(former) => Enrolled::Readmitted(id, former),
            None => Enrolled::Newcomer(id),
        }
    }
}
