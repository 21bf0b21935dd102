//! Who may use an invitation: at a gateway, an auditor, the relay, a download and the ledger alike.

use crate::{Invitation, Pool, PublicKey, Register, Serial, Terms, message::Refusal};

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
        } else if !is_own && !invitation.is_from(pool) {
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
}
