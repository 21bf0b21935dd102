//! Who may use an invitation: at a gateway, an auditor, the relay, a download and the ledger alike.

use crate::{
    Binding, Invitation, Pool, PublicKey, Register, Rules, Serial, Terms, message::Refusal,
};

impl Register {
    /// Whether the holder of `key` may use `invitation` at this date.
    /// A binding outlasts the date and the issuer's key, so neither puts a member out.
    pub fn admit(
        &self,
        pool: &Pool,
        (invitation, key): (&Invitation, Option<PublicKey>),
        date_ms: u64,
    ) -> Result<Terms, Refusal> {
        let (terms, binding) = (invitation.terms, self.bound.get(&invitation.terms.serial));
        let is_own = binding.is_some_and(|it| (it.terms, Some(it.key)) == (terms, key));
        if binding.is_some_and(|it| it.terms == terms && it.is_contested()) {
            Err(Refusal::Contested)
        } else if !is_own && !invitation.is_from(pool) && !self.is_move(pool, invitation) {
            Err(Refusal::ForeignInvitation)
        } else if self.revoked.contains_key(&Serial::Invitation(terms.serial)) {
            Err(Refusal::Revoked)
        } else if binding.is_some() && !is_own {
            Err(Refusal::SpentInvitation)
        } else {
            let is_use_bound = terms.link_use().map_or(Ok(false), |it| self.admit_use(it))?;
            let is_in_time = is_own || is_use_bound || date_ms / 1000 < invitation.expires_s;
            is_in_time.then_some(terms).ok_or(Refusal::Expired)
        }
    }

    /// Whether `invitation` is to another stage for a machine that has joined by its link.
    fn is_move(&self, pool: &Pool, invitation: &Invitation) -> bool {
        let Some(own) = invitation.terms.link_use() else { return false };
        self.rules >= Rules::V3
            && self.uses_of(own.link).any(|(it, _)| it == own)
            && self.was_issued(pool, invitation)
    }

    /// Whether any issuer of `pool` signed `invitation`, though its key may have been replaced since.
    pub fn was_issued(&self, pool: &Pool, invitation: &Invitation) -> bool {
        let saved = self.pool.iter().map(|it| it.issuer);
        let mut issuers = pool.issuers_ever().chain(saved).chain(self.unnamed_issuers.clone());
        invitation.root == pool.root && issuers.any(|key| invitation.is_signed_by(key))
    }

    /// Whether a stranger's `binding` is one that a restore has lost. The verifiers' shared key may be in a thief's
    /// hands, so the issuer's `invitation` has to come with it.
    pub fn has_lost(&self, pool: &Pool, invitation: &Invitation, binding: &Binding) -> bool {
        let is_free = !self.bound.contains_key(&binding.terms.serial);
        let lost_keys =
            self.restored.and_then(|it| pool.former_evidence.get(it.evidence_keys_before..));
        // Neither a shared link, which may be public, nor a replaced key gives the right to contest a member's binding.
        let counts = || match binding.is_from(pool.evidence) {
            true => is_free || !binding.terms.is_shared(),
            false => is_free && lost_keys.unwrap_or_default().iter().any(|it| binding.is_from(*it)),
        };
        // Format 2 may have replaced an issuer that this ledger never saw. No routine one counts as stolen.
        let is_of_format_2 = || {
            pool.last_edition_before_format_3() > 0
                && pool.routine_keys.iter().any(|key| invitation.is_signed_by(*key))
        };
        self.lacks(binding)
            && binding.terms == invitation.terms
            && counts()
            && (self.was_issued(pool, invitation) || is_of_format_2())
    }
}
